# Promises that ee228749 narrowed

**A model that compared the manuals of 207145a and ee228749 found 16 promises narrowed, and 26 pairs of statements that disagree.
Most of the narrowing came from shortening the list, and those words are back. This has a verdict on each.**

| narrowed | verdict |
|---|---|
| P10, P12, P26, P44, P48, P57, P69, P71, P74, P77, P79, P81, P82, P137 | Restored. The manual or tests/PROMISES.md still said each. No real power cut has been tried. |
| P66, any two disks | Restored for hosts' stores. It cannot hold for three members of etcd, since a write is confirmed by two. |
| P102, rolling back; P103, exposed ports; new clusters' version | Deliberate: [one protocol](one-protocol.md) and [calling out](calling-out.md). |
| P37, `ResultLost` | It cannot be restored. A fleet must forget requests in the end, and then it cannot say what became of one. |
| P41, mounted files | It cannot be restored. A container's mount holds the old inode, so only a write in place reaches it. |
| P64, any replay that differs | Open, and a known issue. |
| P96, every host asked | The limit of 128 hosts was there at 207145a. It binds only in a larger fleet. |
| P105, an engine that lies | It cannot be restored. A well-formed wrong reply shows only by running the guest again. |
| P113, any cheat | It cannot be restored while root can patch the kernel that the judge asks. |

| disagreement | verdict |
|---|---|
| A cancelled request's reason; what of a folder is sent | The wrong statement is corrected. |
| Machine version 3; unchecked replays; all folders going back; a lone member's damage; a disk that lies for a while; budgets and full disks; a back door in the kernel | The promise stands, and each is a bug: see docs/known-issues.md for those that are open. |
| A request overtaken eight times | Fixed. |
| `kill -9` and a last copy in RAM; one host, one copy | The promise needs a disk that still has the data. |
| A fork's connections are reset; a process from `start` outlives its client; a fork with a `request_id` is kept; cached starts stay; `pack` and `build` read the client's files; loopback servers have no TLS; Inspect and Harbor default to a live clock; tasks are the same within a release | Each is what its caller asked for, and its page says so. |
| A `Start`'s deadline after a recovery | The stronger holds, as `test_wall_timers.py` shows. The API's comment was out of date. |
| A fault that only some members can take | The stronger holds for every outcome that is final: after a refusal no member has had it, and after a success all that are left have. `Unavailable` leaves it open, and a repeat finishes it. To take effect at one moment, members on sound hosts would have to wait for a dead one. |
| `resume` without room | It is never refused for CPU or disk. It must be for memory, or a host could not keep to its budget. docs/limits.md now says which. |
| Results beyond 256 MiB | Guests can write output faster than three disks can keep ten minutes of it, so some bound is needed. To refuse the next command instead would part siblings whose clients had asked at different times. docs/limits.md now names the bound. The command never runs twice. |
| A refused drain | No cluster's state or settings change, and the host takes clusters again. Where a cluster runs cannot be put back for certain, since a move back can be refused too, and the room that a cluster needs is known only once it has moved and rested. The error says that those which have left stay away. |
| *Usable* at p99 | Not settled. It is a matter of speed. |
