# Served answers were changed on their way

**`serve` joined cookies, passed on redirects to its own address, cut gzip streams short, and failed at a 103. A block also stopped serving when one within it ended.**

A tester of the clients (a model) found these.

| cause | fix |
|---|---|
| Repeated headers were joined with commas, which `Set-Cookie` does not allow. | Each cookie keeps its line. |
| A server that adds a slash redirects to the address at which it was asked. | That address is replaced by the served origin. |
| Only a gzip stream's first member was read. | All are. |
| Python's client passes over status 100, but no other interim one. | It passes over all. |
| A host keeps one server for each origin, and lets each server's id begin only once. | When the inner block ends, the outer one begins again with a new id. |

The first fix of that made a copy of the outer block each time. A tester (a model) showed that the copies piled up, and that forks were left unserved.

`tests/test_served_answers.py` has a case for each. The tester's script showed all five without the fixes.
