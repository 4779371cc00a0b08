# One cut link between hosts spoilt a group's calls

**W14 of ee228749's list. With one link between two hosts cut, a sibling's `group.exec` was killed as abandoned, `advance`, `digests` and `pause` were `Unavailable`, and `doctor` called healthy hosts down.
A host now tells the client when an owner is up but out of its reach, and the client goes to each owner itself.**

**Found by** a model that tested cut and slow links.

**The cause.** Hosts took every silent peer for one that was about to fail over, so they retried alone. A host that is cut off only from its peers keeps its lease and its clusters, so nothing ended that.

**The fix.**

- `Router` marks an error `owner_out_of_reach` once the owner has been silent for 5 s, and has renewed its lease meanwhile. Such an error interrupts the call's other shares, as an overtaken one does.
- The Python client then lists the clusters, and [divides the call](../../python/coppice/aio/shares.py) by owner: commands, advances, faults, digests and cancellations.
  A pause or a resumption must happen to all or none, so it is prepared at every owner before any records it.
- `Hosts` says which hosts hold a lease but did not answer. `doctor`, `status`, `hosts`, `fleet.hosts()` and `fleet.activity()` ask those directly.

A model that tried to break this found that one pruned member kept the client from listing the rest. It now halves the list until it can.

Dividing every call from the start would be simpler, but it adds a thread and a connection for each owner to every advance and digest. A detour through a third host would not help a host that is cut from all its peers.

**What it costs.** Nothing while links are whole. The first call after a cut waits 5 s beyond the time that it takes to notice the silence. Listing the hosts takes up to 2 s more while one is frozen and still has its lease.

The command line [followed later](the-command-line-did-not-go-round-a-cut-link.md).

**The test.** `test_cut_links.py`.
