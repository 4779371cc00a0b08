# A gateway machine

Guests could not download or call a model, except through `expose`, which made siblings differ.
A hidden member now ends their TCP and TLS, and whole requests hold the cluster's clock until inputs answer them.
Siblings have one digest through apt, pip, `docker run`, a kubelet's pull, a host's crash and a move.

## Where the connections end

A trial with a stand-in came first. It compared three designs.

| | a fork in mid-download | frozen in a machine version | siblings |
|---|---|---|---|
| The host ends TLS | It must copy a TLS library's state. | A TCP stack and that library | Three digests of three, through `expose` |
| Bytes pass through | One server cannot go on with two connections. | A TCP stack | Their ClientHellos differed after `ls /` and `ls -l /etc`. |
| A gateway machine | All the state is in the cut. | Two messages | One digest |

The trial expected every bundled environment to be booted again, since a member cannot join a saved cluster. That was wrong, because a spare machine joins one already.
So the gateway is added to a booted cut. It has a fixed address and MAC, is in nobody's list of names, and boots the first machine's kernel and disk with one more archive after the initramfs.
No image changed, and `base = "kubernetes"` with `[outside]` starts from the cached base. It is always the last member, so machines keep their numbers. A spare that comes later changes places with it.

The program is linked against stubs of OpenSSL, and uses the copy on that disk, which systemd brings. So riscv64 needs no cross-built library.

## The clock's rule

The first plan had each answer enter 20 ms after its own request. There were two ways to do that, and both fail.

- Take the answer whenever it comes, and release it later. Then a stepped sibling whose command ends in between has a digest that depends on the server's speed.
- Keep the answer in the daemon until then. It is not journaled meanwhile, and each request needs a hold of its own.

So a cluster runs to 20 ms after its oldest open request, and only then tells of all that are open. Their answers enter at that instant in any order, and are released together.
They touch only the gateway, so they commute with any client's input of that instant. The engine tells of a hold only when it would otherwise run on. Without that, an `advance` that ends exactly there would race with the answers.

## Who serves a fork

The served origins could have been in the cut. But then a fork that outlives the `serve` block, such as a judge's, would wait for ever, and a server's id would be in the digest.
They are in the task log, which recoveries and moves keep and forks do not. The list of allowed names is in the cut, since forks, exports and backups must keep it.
The price is that a live fork of a served cluster gets status 403 unless it is forked paused.

## Whose fault a failure is

At first only the `serve` block raised an error as it ended. An episode that was scored inside the block had its reward by then.
Now the failure is in the journaled answer, and ends each awaited command as `OutsideUnavailable`. With no such command it passes to the next, and forks inherit that, so a judge meets it. `coppice.rl` needed no change.

The first version also asked a served server again after status 502 or 504. A review pointed out that it may have acted by then.

For downloads, [fetch.h](../src/host/outside/fetch.h) has the test that tells a broken address from an outage. The trial's rule recorded any failure of an origin that only a wildcard allows.
A host with no network at all would then have recorded status 502 for everything, for good and in silence. So some other origin must answer first.
The trial also followed every redirect. An open redirect on an allowed host would then lead anywhere, so each host on the way must be allowed. A recorded answer lists those hosts, and is checked again under each later list.

## Beast, and not libcurl

The daemon and the command are one program. Loading libcurl added 30 libraries and 11 MB, and took `coppice --version` from 37 and 36 ms of CPU time to 47 and 39 (means of 30 runs, on a busy machine).
Beast and OpenSSL were linked already, and dialling by hand makes the check of addresses a plain loop. We lose proxies, HTTP/2 and the reuse of connections.

## Large bodies

A body is stored in pieces of 4 MiB, each a root in the store. It enters a cluster a piece at a time, as ordinary large inputs, and the gateway asks for the next with a *sequel* that the host wrote.
So memory is bounded at any size, and no cluster's past depends on a recording. Each sibling still copies each byte through the engine and the gateway's port.
The pieces are whole pages, so a later `Answer` could name a piece's tree and have the engine graft it onto a disk of the gateway's. That was not tried.

## What it costs

`bench/outside.py --threads 4`, three rounds, on five amd64 machines. This was the testing build, on 4 cores of a machine with a load of 48, so every figure is high and noisy.
CPU time is the daemon's and the engine's, for each of four siblings. It includes the guest's `curl`, which writes to memory, and the digest of the result.

| | the three rounds | goal |
|---|---|---|
| A recorded download of 64 MiB over HTTPS, CPU s | 2.9, 2.6, 3.2 | 1.2: missed |
| The first such download, for one cluster, CPU s | 4.9, 3.8, 3.7 | |
| 50 recorded downloads of 20 kB, CPU ms | 503, 478, 430 | |
| 50 served calls of 20 kB, CPU ms | 1,045, 678, 615 | |
| *Usable* for 48 with a gateway, median of seven, ms | 480, 578, 534 | 1.1 times that without |
| The same without | 481, 476, 534 | |

So *usable* took 1.0, 1.2 and 1.0 times as long, which does not settle that goal.

## Where a large download's time goes

We later profiled that download with `perf`, on the testing build and a machine with a load of 55 to 100. Bodies that are not shared pages were the smaller part.

| share of the CPU time | at first | with pieces shared in the daemon |
|---|---|---|
| The engine's threads that run guests | 59% | 71% |
| The daemon's threads that read, hash and store pieces | 23% | 8% |
| The rest, which is mostly copying to the engine | 18% | 21% |
| CPU s for each of four siblings, without `perf` | 3.6 | 2.8 |

Each sibling used to read each piece from the store, and then hash and store it again as its input. [SharedPieces](../src/host/outside/shared_pieces.h) now does both once for a host.
The last row is one run of each under different loads, so trust the shares more.

The engine alone took 1.9 s for `curl` over HTTPS into `/dev/null`, 1.25 s over plain HTTP, and 0.25 s for a HEAD. So TLS costs 0.7 s, and moving the bytes through the gateway's port and two emulated TCP stacks costs 1.0 s.
Grafting pages could remove only the daemon's part and the port's, which would still miss the goal of 1.2 s. Larger frames or segmentation offload, between the gateway and a machine, are the next thing to try.
