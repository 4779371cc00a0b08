# What a handler may use, and what the manual says

**Decision:** `api/` and `operations/` are libraries below the daemon, and each family of handlers gets a struct of references to the parts that it uses. No handler sees `Host`, which has about 60 members.
**The manual says each thing once.** Thirteen pages lost about 4,000 words, most of them by that rule.

## Layers

`Hosts`, `Check`, the web page and the metrics took the whole `Host`, and each of the two folders included the other. Nothing could forbid that while they were one library.

| option | |
|---|---|
| A script that reads includes (*not built*) | A second list of the layers, beside CMake's. |
| An interface for each part (*not built*) | Each would have one implementation, and no test would use another. |
| Each handler names its parts as arguments (*not built*) | A fork uses more than ten, through five functions. |
| **A library for each folder, and a struct for each family** | Chosen. A library already sees only the headers of what it links, so an upward include fails to compile. |

A handler can still reach the other parts of its family. The `Hosts` call reports a counter of nearly every part, so it gets one callback, and `host_counters.cc` fills that in.

New libraries have new unity batches. One local `Describe` then hid an overload from a later file of its batch, and did not compile.

## Names

The types had been renamed, and their variables had not: a `LoadMonitor` was still `gauge`, and a `ClusterTask` `tenant`. One script changed about 110 files.

Listing the types that share a name found a latent fault. The engine and the daemon each defined a different `coppice::HeldCut`. A program that linked both would have kept one's destructor for the two.
The daemon's is now `CutHandle`. In `src/tree`, a `ReplayPlan` is still a *recipe*, and the `RollbackDetector` a *witness*.

Three places still recognize one of our own errors by its text: a lost page, a blob that no host has, and a replay that diverged. So do two in the start of etcd.
A payload would be lost in `WithContext` and on the engine's channel, so that change must begin there.

## The manual

It had shrunk from 63,000 words to 29,500 mostly by moving designs beside their code. What then remained to cut was repetition:

| page | before | after | it repeated |
|---|---|---|---|
| `python.md` | 1,916 | 900 | `api.md`, in a table of every call |
| `cli.md` | 1,465 | 770 | `coppice help`, and Python's rules for retries |
| `failures.md` | 1,579 | 1,170 | How failover and repair work, where an operator needs what to do |
| `operations.md` | 1,285 | 900 | Metrics' names, as their descriptions |

Comparing each name in backticks with the source found two that no longer existed. Reading found two rules for hosts of mixed builds, which no longer serve together, and a missing quota that had since been added.

## Trying it as typed

All with the testing build, once each, on 7 busy cores.

| | |
|---|---|
| The package, unpacked in a path with a space, with an empty cache | The README's program ran in 16 s, and in 12 s with a client from `pip install git+URL`. The tutorial, with groups of 48, took 50 s. |
| The examples of eight pages of 207145a's manual, with groups of 3 | All ran. `your-own-environment.md` was not tried. |
| Two hosts of 207145a, `down`, and this build's `up` | Equal digests, three members, and the old export imported. `up` wrongly said that an earlier build still ran, since it showed a host's log before the old leases had lapsed. |
| The demo with a budget of 8 GiB | 21 s, once the Swarm was booted. |
