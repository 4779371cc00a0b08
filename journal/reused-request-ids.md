# A request id that is used again

Every record of a request now has a 64-bit digest of its arguments, and an id that a user chose for a command is first
claimed in the tree. The claim took `exec(["true"])` from 6.6 to 8.9 ms on one host, and from 9.0 to 15.0 ms on three.
So the ids that our clients draw at random begin with `random:`, and skip it.

## The problem

`b.protect(request_id=X)` after `a.protect(request_id=X)` reported success and did nothing, and then b expired. The tree
compared only a request's kind and parent. A cluster compared nothing: a second command under an old id returned the
first command's output. A create under the id of a single prune returned the pruned cluster.

## Options

**A digest in each record, and no more.** That settles forks, creates, updates and prunes, since every host mirrors their
records. But commands are recorded only by the clusters that run them, so the same id on a cluster of another host would
simply run. That is no wrong answer, but whether a mistake was caught would depend on placement.

**A claim for every command.** One more transaction before each command, and one more mirrored key for ten minutes, on
every host. The figures above are its cost: medians of 300 commands each, alternated, on a stepped `minimal`, with the machine's
load at 40 on 32 cores. With several hosts it also includes a read, to catch up. A training step would pay that for
every command, to guard against a collision of 96 random bits.

**A claim in the same transaction as the input.** It would be free, but too late. An input enters its cluster before it is
written, and cannot be taken back if the claim then fails. Not built.

We chose the claim, for the ids that can collide. A prefix marks the others, where a new field would also have done, because
it shows in the logs and any client can adopt it without new stubs. Clusters keep the digest too, since they can remember a
request for longer than the tree keeps its claim.

## What a retry may change

- **Its deadline**, which includes the time already spent.
- **Its clusters, downwards.** A group command that meets a quarantined member is documented to be sent again without it, and
  hosts split a request among owners in ways that change when clusters move. So the digest leaves out the clusters, and the
  claim lists them. Only the host that the client called makes a claim: a 2e434e9 host forwards the parts of an advance without
  the whole, and two owners that each claimed their part would refuse each other.
- **Nothing, for an update or a prune**, but the order of the clusters.

An upload is named only by its folder's last component, so `early/export` and `late/export` were the same request. A create
therefore also keeps a digest of the folder. It reads only files up to 1 MiB, since an export is over a gigabyte, and
its clocks and registers are in small files.

## What it found

One of our own tests sent a command with a timeout of 60 s, and "retried" it with none.

A claim stays even if its request is then refused, so a corrected command needs a new id. It lapses once all its clusters
are pruned, which keeps the tree small under a trainer that names every command.
