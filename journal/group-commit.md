# Journal before you answer, without a write for each answer

No result may leave a host before the inputs that caused it, and the guest time that it reveals, are
durable. A `group.exec` has 48 or 240 results, and one write to etcd takes over a millisecond.

## Three ways

From two runs of `build/bench/bench-journal` on a busy machine, 100 rounds each, taking turns:

| a command for each of 48 clusters | p50 | p99 |
|---|---|---|
| a write for each, one after another | 110, 67 ms | 246, 94 ms |
| 48 callers at once, who share whatever write is next | 10.9, 7.7 ms | 33, 18 ms |
| one caller queues all 48, and waits once | 3.4, 3.0 ms | 13, 6.5 ms |

The middle row includes starting 48 threads. The last costs about twice a single command (1.7 and
1.4 ms). So the interface is split: `Append` and `Reveal` only queue, and `Sync` waits. A host has one
transaction under way at a time, and all that arrives meanwhile, forks included, shares the next. There
is no timer to tune: an idle host writes at once, and a busy one writes larger batches.

An input is not written when it enters, but when something first depends on it, or after about
100 ms. A short command therefore costs one write, not two. If the host dies before that, nobody has
seen a result, and the client's retry is the command's first run.

## A write whose reply never comes

If etcd is killed or slow, a transaction may or may not have happened, and it may yet happen. We saw
three choices.

- Report a failure. Then a fork that the client was told had failed can appear later.
- Read the keys back. That cannot tell "never" from "not yet", and a late copy of a batch could bring
  back the inputs of a cluster that has since been collected.
- Make the transaction safe to repeat, and repeat it until etcd answers.

We took the third. Each transaction compares the host's fence key with the value that the last one
wrote, and writes a new one. If the comparison fails, etcd returns the fence, and the value says which
it was: ours already (an earlier attempt went through), unchanged (a conflict on another key), or
someone else's (we are deposed). This needs one transaction at a time, which group commit gave us anyway.
The cost is that the one request that is under way when etcd stops must wait until it is back. Those
behind it are refused, truthfully, since they were never sent.

## What we got wrong

At first, a request that kept meeting conflicts was refused on the spot, and so was one that timed out
while it waited to be planned again. Writing the model showed the hole: an earlier attempt can still be
in the network, the fence has not moved, and if the contested key goes away again, that attempt commits
after its caller was told that it never would. Now a refusal also waits for a transaction that moves the
fence. The mistake lives on in `model/commit.pml`, as `refuse_without_commit`.

We also retried only writes. The first run of `journal_fault_test`, which kills etcd under six clients,
failed on a recipe whose read met a closed connection. Reads now have the same patience.

## What the models cover

`commit.pml` has 255,522 states. `tree.pml` grew faster than we guessed: with four clusters it passed
4 million states in one tick of guest time, with no end in sight. Two changes made it tractable. We
stopped tracking what each client had seen, and assumed the worst: that they have seen all that is
durable. And we run several shapes that each stretch one bound. Two clusters, three ticks and two
commands are 27.7 million states, which is too slow for every test run, and showed no error. Three
clusters with two ticks passed 48 million states and 10 GiB, also with none, before we stopped it. So
that case is not proven.
