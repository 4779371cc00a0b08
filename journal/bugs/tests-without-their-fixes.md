# The tests of rewards, packaging and values, without their fixes

**Each of these bugs of 207145a was put back, and its test was seen to fail for that reason. Three fixes could be taken out unnoticed, one had no test, and one test failed only on its wording. All five are mended.**

The tests had been written with the fixes, and only seen to pass. `tests/mutants.py NAME` repeats a named row; the edits are in [removed_fixes.py](../../tests/removed_fixes.py).

## What was wrong with the tests

| test | why it showed nothing | now |
|---|---|---|
| `test_installed_client.py: leaves_a_frozen_host` | Since [failover on suspicion](../failing-over-on-suspicion.md), another host tells the client within a second, so no ping has to time out. | A second test freezes a fleet's only host. |
| `WhatIsNoImageInAnOciArchiveIsPassedOver`, for a chart and for a signature | They had the real image's name, so they were dropped as another platform of it. | Each has a name of its own, as in a registry. |
| `test_values.py: the_command_line`, for whole numbers | It failed, but CLI11 refuses its three examples too, in other words. | It also gives an empty `--machine-version`, which CLI11 takes for 0. |
| MCP's `write_file` keeps a file's mode | Only the client under it was tested. | `test_mcp.py` rewrites a private file. |

The command line's test also gave `exec -e NAME` no command, so it would have failed without its fix, but on the missing command. It now gives one.

## [Rewards and observations](rewards-and-observations.md)

| put back | test | what it then saw |
|---|---|---|
| All of 207145a's `rl/`, with `seed=` ignored | `test_tasks.py: its_repair_alone`, for `firewall` and `disk-full` | 1 for "repair for 20 s", "shut customers out", "serve an empty console" and "replace the guest agent". 0 for "close the console by a mark". |
| `score-an-action-cut-short`, `score-an-mcp-exec-cut-short` | `test_fleet_failures_in_training.py: merely_slow` | `submit`, and `score`, gave no error. |
| `overlook-gyms-wrappers` | `test_gymnasium.py: own_step_limit` | Truncated with 0, not 1. |
| `hide-a-flood` | `test_episodes.py: what_the_command_printed` | Only `[killed for writing over 1048576 bytes]`. |
| `glue-the-streams` | the same | `2001 warning` |
| `act-in-dash` | `test_episodes.py: bash_that_remembers` | `up`, after `false &>/dev/null`. |
| `hide-a-flood-from-mcp`, `exec-in-dash-for-mcp` | `test_mcp.py: forks_and_uses` | An error with no output; `[[` failed. |
| `reset-the-mode-for-mcp` | the same | 644, not 600. |
| `reset-the-mode` | `test_true_reports.py: keeps_its_mode` | 644, not 600. |

## [Packaging](the-client-that-pip-installs.md)

| put back | test in `test_installed_client.py` | what it then saw |
|---|---|---|
| 207145a's `pyproject.toml` | `a_git_url` | pip succeeded, and then `No module named 'coppice'`. |
| `wait-a-minute-for-a-ping` | `no_other_can_say_so` | It was still waiting at its deadline of 50 s. |

## [Values](values-that-were-misread.md) and [images](image-names-collided.md)

| put back | test | what it then saw |
|---|---|---|
| `take-a-repr-for-a-word` | `test_values.py: as_their_text` | `b'bytes'` and `Colour.RED`. |
| `overflow-numpys-numbers` | `every_kind_of_number` | `sleep 4.5` was killed by a timeout of 5. |
| `write-none-as-nothing`, `take-no-bytes-for-the-default`, `take-a-decimal-mode-in-python`, `advance-by-none`, `fork-true-ways` | `no_clear_meaning` | Nothing was raised. |
| `let-cli11-read-integers`, `let-cli11-read-fractions`, `take-a-name-for-a-variable` | `the_command_line` | `--machine-version ""`, `--rate ""` and `-e NAME` each exited with 0. |
| `wait-for-a-ready-entrys-background` | `a_ready_entry` | The entry timed out. |
| `end-a-duration-in-seconds`, `know-no-days`, `know-no-gi` | `quantities_test` | `1h30` was taken; `1d` and `2Gi` were refused. |
| `take-a-decimal-mode` | `environment_test: AModeIs…` | 755, not 0755. |
| `run-on-no-machine` | `ErrorsNameTheLine` | `on = []` was taken. |
| `cut-an-images-name-at-its-dot` | `AnOciImageIsNamed…` | `app-1:latest` |
| `let-images-share-a-name` | `ANameThatDockerWouldRefuse…` | Both were taken as `app:latest`. |
| `hold-a-bill-of-materials` | `OnlySoMuchOfAnArchivesJsonIsHeld` | A sound archive was refused for its size. |
| `need-every-configuration` | `WhatIsNoImage…` | "its manifests are damaged" |
| `take-a-chart-for-an-image`, `take-a-signature-for-an-image` | the same | The archive was refused, since that entry is for no platform. |
| `load-a-platform-twice`, `count-an-image-for-each-name` | the same | "it holds 2 images" |
| `refuse-null-for-nothing` | `ANameThatDockerWouldRefuse…` | "its manifests are damaged" |
| `keep-a-plus-in-a-tag`, `keep-a-digest-in-a-name` | `AnOciImageIsNamed…` | `app.v3:1.0+b5` and `web:2@sha256:abc` were refused as names. |
