# Statements that disagreed at commit 3105860

**Listing [every promise](../docs/promises.md) showed 23 places where one document contradicted another, or the code.
The list keeps the stronger statement of each pair, and a build that breaks it has a bug.**

The first table is the record of that commit.

| | one place says | another says |
|---|---|---|
| C1 | A refused drain leaves the host drained until `--undo` (cli.md). | The host takes clusters again (fleet.md, Draining). The code does this. |
| C2 | A refused request has changed nothing (P37). | A refused drain has moved clusters (fleet.md). A refused request keeps its id's claim (tree-journal.md). `Paused` ends an `advance` that has run part of the way (host.md, What ends a call). |
| C3 | One machine's failure does not spoil a group's other results (P38). | If one cluster is paused or pruned on the way, all of "its owner's results carry that error" (fleet.md, Who answers). |
| C4 | A node with an old or empty disk catches up before it votes (P9). | Without a quorum, an old disk votes first (limits.md, The fleet), and so does an empty one with `--stand-in` (deployment.md). |
| C5 | A ready fork survives the loss of its host (README), and any two disks may be wiped (P66). | One host has one copy (limits.md). With one host of three down, creates and large inputs are confirmed on two disks (pages-between-hosts.md, With too few hosts). |
| C6 | A retry happens once and gets the same answer, with no limit named (api.md, connect and exec; cli.md, Scripts). | Ids are forgotten after ten minutes, and results after 10 s if they pass 1 MiB. The retry then gets `NotFound` (host.md, Retries), which otherwise means that nothing happened. |
| C7 | A command's id is kept for ten minutes after it ended (host.md, Retries). | After its result was last asked for (tree-journal.md, Request ids). |
| C8 | A failure never costs a right answer (P8). | A replay's difference in memory or disk since the last digest is not found (row 26). |
| C9 | A failing disk tells no client of a loss (P69). | A disk that gives wrong bytes three times is believed, and its clusters may be `DataLoss` (pages-and-store.md, Limits). |
| C10 | A move only makes calls wait a moment (api.md, move), and every call ends (P93). | A fork of the past begins again at each move, and need never end (fleet.md, Moving; audit.md, finding 3). |
| C11 | Waiting forks are first come, first served (P99). | Only among parents on one host (fleet.md, Admission). Nothing is said of a parent that moves. |
| C12 | On a full disk, forks "need only etcd" (host.md, When something is wrong). | A fork is `BudgetExceeded` or `Overloaded` if the disks lack room (fleet.md, Admission). |
| C13 | No guest can stop its neighbours (P104). | One that fills the disk stops their checkpoints, exports and large inputs, and they may stall (SECURITY.md, What remains open). limits.md says this is on its host, and SECURITY.md "for everyone". |
| C14 | Inputs cannot fill etcd, and others go on (P72). | Many clusters can halt everyone (SECURITY.md), and a host counts only the inputs that it wrote since it started (tree-journal.md). |
| C15 | A host keeps to its budget (P95). | An import can take 3 GiB of the daemon (fuzzing.md, Findings). |
| C16 | A host that hangs is restarted (P86). | The threads of the journal, the store and gRPC are not watched (host.md, Hangs), nor is a checkpoint that spins (SECURITY.md). |
| C17 | A fork equals its parent at the cut (P1). | With a connection open, forks "differ from the parent" by its reset (real-clients.md, Ports). |
| C18 | A host that is cut off answers nothing (row 35). | It answers `Hosts` and `/metrics`, and passes requests on (fleet.md; operations.md). |
| C19 | An input stays in etcd up to 64 KiB (tree-journal.md, Limits). | Over 16 KiB it goes to the store (pages-between-hosts.md; host.md). |
| C20 | A fork of the past is cut at most 200 µs late (understanding-a-rollout.md). | A window is as long as the link's latency, which may be 500 µs (cluster.md; environments.md). |
| C21 | Every connection is mutual TLS (SECURITY.md). | A forwarded port needs no certificate (real-clients.md), and `coppice web` only a secret (operations.md). Both are on loopback. |
| C22 | Forks take a few milliseconds (README), and the target is a p99 of 200 ms (P12). | On thirty hosts p99 was 351 ms and 1.2 s, and in a write storm up to 349 ms (README, Measured). |
| C23 | `clock_ns` is each machine's guest time (api.md), and the audits checked P4 on it (audit.md, check 21). | The host reports the cluster's one instant for every machine (src/host/api/inspect.cc), so that check cannot fail. Only an export's `clock` files, or the guests, show P4. |

## How each was settled

| | |
|---|---|
| The code was mended | C3 (W02), C6 (W01: a result is kept ten minutes, and one that is gone is `ResultLost`), C10 (H14), C15 (S07). In C16 the journal's threads and the store's disk are now watched (H05), and gRPC's are not. |
| One document was wrong, and now says what the code does | C1, C7, C12, C19, C20. In C22 the README no longer says "a few milliseconds". |
| A summary left out a limit of the design that another document stated. It now names it. | C5 (one host has one copy), C18 (`Hosts`), C21 (loopback). |
| A limit of the design, stated where it applies | C17: a connection has one outer end, so it cannot be copied. The siblings are identical. C2: a drain is many moves, and its error says that it failed part-way; an `advance` that a pause ended says where. |
| A check that could not fail | C23: see [the audit](../docs/audit.md). |
| Bugs with entries of their own, and in the README's known issues while any part is open | C4 (B03), C8 (replays), C9 (L11), C11 (the order of forks), C13 (S08), C14 (S10). |
