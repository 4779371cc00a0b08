# Rightful requests were refused as reused ids

**A repeat of `exec_each` that left out a cluster, the new id `job/0/0` after `job`, and a write repeated across an upgrade were all refused.
Each is now taken. W08 of ee228749's list, with K16.**

**Found by** a model that tested the clients, and one that examined the known issues.

| request | cause | fix |
|---|---|---|
| `exec_each`, repeated in part | One digest covered every cluster's command. | A cluster records a digest of its own command. A claim has a short hash of that in each target's name, so a changed command is still refused before anything runs. |
| An advance, a fault or a signal whose id ends in `/N/N`, `/cancelled` or `/resize` | A cluster's log keeps another request's tasks under such keys. | Such an id's key gets the suffix `/input`, which no other kind has. |
| A write with `keep_mode`, first sent to 207145a | That host [left the field out of its digest](new-a-write-across-an-upgrade.md). | A repeat also matches the digest without it. |

Refusing ids with a slash, or changing the separator, would have broken programs or stored logs. So what earlier releases recorded still matches: `RequestDigests::earlier` lists their digests, and `KeyOfInput` finds their keys.

**Cost.** One small hash for each cluster of an `exec_each`, and nine bytes for each target of its claim.

**What remains.** A write that keeps the mode is taken for a repeat of the same write, with the same id, that set it. The file is the same either way.

**Tests.** `test_request_ids.py`: `may_leave_out_clusters` and `whatever_it_ends_with`. `request_ids_test.cc`: `IncludeThoseThatEarlierReleasesStored`.
