# The E2B gateway lost variables, refused a second write, and renamed files

**All three came from passing a request through `sh` or through an upload's header. Each took only plain use.**

A tester of the clients (a model) found them.

| how it showed | cause | fix |
|---|---|---|
| `discovery.type` and `MY-FLAG` never reached a command, and `USER` was overwritten. | dash drops such names, and the prelude sets `USER`. | They are set after the prelude, by `env` if need be. |
| A user's second write to a file in /tmp failed. | `fs.protected_regular` binds root too. | The file is root's while it is written. |
| `write_files` wrote a tab in a name as `%09`. | Only `%22` was decoded. | Control characters are too. |

The SDK sends a literal `%22` as it sends a quote, so that name cannot be told apart. The manual says so.

`tests/adapters/e2b_sandboxes.py` has a case for each. The tester's script showed all three without the fixes.
