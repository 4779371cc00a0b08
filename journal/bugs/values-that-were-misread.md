# Ordinary spellings of a value were taken for another value

**A value is now understood or refused, in one place for each interface: `arguments.py`, `command_line.cc` and `Table`. Durations have one parser, in `base`.**

| written | was taken for | now |
|---|---|---|
| `--ttl 1h30` | an hour and 30 seconds | Refused. `1d`, `1h 30m` and `2Gi` work. |
| `-n ""`, `-n true`, `--rate ""` | a default, or 1 | Refused. |
| `exec -e NAME` | an empty variable | Refused, since Docker's users mean their own value. |
| `mode = 644` | 0o1204 | 0o644, as `"0644"` is. |
| `on = []` | no machine, in silence | Refused. |
| bytes, or an enum of strings, as a word | its `repr`, or its name | Its text. `None` and lists are refused. |
| `timeout=numpy.int32(5)` | 0.7 s, by overflow | 5 s. |
| `write(path, None)` | an empty file | Refused. |
| `max_output=0`, `advance(None)`, `fork(True)` | 16 MiB, 0 and 1 | Refused. |

The hard case is a mode in decimal. People write 644, and programs that make TOML write 420, which meant 0o644 before. To read all as octal would have changed 420 in silence.
So a number is taken only if one reading is possible: 493 has no octal reading, and 600 to 777 would have the sticky bit, which means nothing for a file. 400 and 420 are refused.
Python cannot see how a number was written, so it refuses only 512 to 777, where the digits are octal.

**Cost.** Programs that relied on a coercion now get `InvalidRequest`.

**Tests.** `tests/test_values.py`, `quantities_test.cc`, and `AModeIsUnderstoodOrRefused`.

## A `ready` entry waited for its background
Its check ran inside `$(...)`, which waits for all that hold the pipe. A scratch file was tried first, but a chatty daemon would have filled the disk through it.
Attempts now write to `/dev/null`, and one more, once the time is up, shows its output.
