# A call that waited for a failed one left marks

**Making later calls wait for [a failed call's task](a-failed-call-undid-a-later-one.md) parted stepped siblings by 2 ms, and made `diff` blame a command that they shared.**

A tester of that fix (a model) found both within ten minutes.

| how it showed | cause | fix |
|---|---|---|
| After a host's crash, a fork waited for a command at wall pace. 9 siblings of 16 then had other digests. | The pacer outlived the wait for a moment, and a visit in that moment skipped idle time by it. Until then only clusters that could differ anyway had kept wall pace. | Idle time is skipped only while the cluster keeps wall pace. |
| `diff` named a shared command as where two siblings parted, if one call had a deadline. | An input now records its deadline, and `diff` compared whole records. | Those fields stay out of an input's blob, and `diff` leaves them out. |

`tests/test_marks_of_waiting.py` has both. The first case depends on a race when the bug is there: it failed in two runs of three without the fix.
