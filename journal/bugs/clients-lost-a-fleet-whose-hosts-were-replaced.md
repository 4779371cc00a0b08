# Clients lost a fleet whose hosts were replaced

**Once every host in `endpoints` had been drained and stopped, a trainer got `Unavailable` from a sound fleet, though the new host had just answered it.
Clients now remember the hosts that the fleet names to them, and turn to those when no listed one responds.**

**Found by** a model that tested the operator's tools.

**The cause.** Both clients fell back on the file alone.

**The fix.** The addresses in the replies to a fork, a listing or `hosts` go into `learned-endpoints` in the fleet's folder, if `endpoints` lacks them. `drain` asks for them too.
A file is needed because each run of the command line is a new client. `endpoints` itself is the operator's, and may name tunnels, so it is never rewritten and always comes first.
A host must show the fleet's certificate, but two fleets can share one. So the list is void once `endpoints` names other hosts. The latest 256 are kept.

**What it costs.** One small write for each new host. During an outage, each round of the listed hosts takes up to 0.25 s more.

**What remains.** A client that was told of no new host before the last old one stopped has nobody to ask. If the folder is read-only, only a running Python program remembers.

**The test.** `test_replaced_hosts.py`.
