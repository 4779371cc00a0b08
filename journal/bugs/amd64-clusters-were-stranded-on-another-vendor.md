# amd64 clusters were stranded once their machine had been replaced

**B2 of ee228749's list. On Intel, each call on an amd64 cluster that had been made on AMD waited 120 s, and then said that the fleet "did not answer".
Such a call is now refused at once, with the cause and a command, `coppice rebind`, that lets the cluster go on.**

**Found by** a model that ran CI on a new Intel machine, where `test_stored_data` failed five cases.

**The cause.** An owner that could not run a cluster said `Unavailable`, in the hope of handing it over, even if no host of the fleet had its signature.
The only way across vendors was a backup or an export, which needs the old machine.

**The fix.** `CheckSomeHostCanRun` tells a host that is down from one that does not exist. `Rebind` rewrites the signatures of a whole kind of cluster, pruned ancestors included.
It is refused while a host of the old kind is up, so that siblings never run on both kinds.

Hosts could have done that by themselves, as a restore does. We left it to the operator, because a rollout from before the change would then be compared with one from after it, unannounced.

On an Intel Xeon (model 207), every one of the amd64 machine's pins came out as on AMD, those that the processor computes included. `amd64_pinned_test` now holds Intel to them too.

**What it costs.** One more call in the API. Nothing on the path of a fork.

**What remains.** A command that was running when its host went gets the same `InvalidRequest`, though it has begun. A model that tried to break the fix found that. Its case is expected to fail.
If the new machine has a new name, the old host is merely down, so calls wait for it, and nothing suggests `rebind`.

**The tests.** The last cases of `test_amd64_hosts.py`. `test_stored_data.py` rebinds the stored AMD clusters on any other processor, and then requires the digests, past and future that AMD gave.
