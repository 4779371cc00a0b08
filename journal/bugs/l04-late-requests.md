# A request that was refused, or given up, was carried out later

**Each attempt at a request now carries when it was sent and where it arrived, and is void once it is late. The refusal of a repeat is recorded before the client hears of it.**
On 3105860 a paused host pruned clusters whose prune had raised `Protected`, and one that was cut off undid a later `protect` or `drain --undo`.
A refused repeat costs one more write to etcd, and a void attempt whose client still waits costs one retry.

## How it showed

- A host read a prune and was paused. The client asked another, was refused, and unprotected the cluster. The first host woke and pruned it.
- A host lost etcd as it sent an `unprotect`. The client repeated that elsewhere, and later protected the cluster. When the link came back, after the id had been forgotten, the first host unprotected it.
- The same with a drain, which has no id, and so needed no wait.
- An `unprotect` was held up in the network, and its client gave up. It arrived after a later `protect`, and undid it. So did a partition after its healing.
- A command that one host was passing on arrived after its repeat had been refused as `Paused`, and ran.

## The cause

Only a request that succeeded left a record. A host went on with a write after its caller had gone, and after a conflict planned it
afresh on the present tree. The fence did not stop it, since a host that owns nothing is never deposed.

## The fix

[attempt.h](../../src/tree/attempt.h) has the rule. An attempt is void, and ends as `Unavailable`:

| when | which stops |
|---|---|
| its caller has been answered, or has gone | a write that is planned again after an outage |
| the host that the client called has lost the lease under which it arrived | any long pause or partition, with no clock involved. The transaction compares the lease's key, so this holds for one that is already in the network |
| another attempt's refusal was recorded after it was sent, or has a higher number | a refused or withdrawn request's earlier attempts, however short their delay |
| it would overwrite what was changed since it was sent | an update, a prune, a move or a drain that was given up, whichever client made the later change |

No host can tell how long a request was on its way. So every reply carries the host's revision, in the trailer `coppice-seen`, and both clients send the latest back.
A client whose request is void for that is told so, and sends it again at once. So that none is starved, a request that has been overtaken eight times passes if the reply
that it quotes is under a second old. A request with no such header counts as sent when it arrived, and passes for a second. A lease's renewals have none, since they undo nothing.

The tree does not show a cluster's inputs, so its owner orders those. The Python client remembers one that it gave up with no answer, and withdraws it
ahead of its next call about that cluster, by a Cancel that names no cluster. That records a refusal. It ends no work and gives no input, so the request can still be settled under its id.

Clients number their repeats in a header. The refusal of a repeat, or of any change to the tree under a chosen id, is recorded under the request's
id for ten minutes. If an earlier attempt got through first, the client gets that one's answer instead. A request with a chosen id may still be sent anew.
A host that passes a call on passes its attempt too, and the owner checks it before it begins. A group's command that is already running in some members
renews its attempt for the rest, which would otherwise wait for those to end: the sixth test shows that. Every drain and undoing compares one
key, and a drain that was passed on no longer records itself a second time.

## The tests

The first five cases of `test_late_requests.py` fail on 3105860. `attempt_test.cc` has a case for each rule. The cases named `..._its_client_gave_up_on_the_way_...` fail without the header and the withdrawal.
The first of those replaces a case that sent a bare gRPC request, which no host can tell from a new one.

## What it costs

- One write for each refusal that is recorded. Such a refusal becomes `Unavailable` while etcd is out of reach.
- A host whose lease has lapsed changes nothing for clients until it has a new one, which takes up to a second.
- A change to a cluster that another has changed since the client's last reply is sent twice, and up to nine times or more under contention. Both clients do that by themselves.
- One more call and one write to etcd after a command or a fault that was given up with no answer.
- Format: `Group.refused_attempts`, the key `tree/drains`, three headers and two trailers. Earlier builds ignore them, so their hosts keep the bug, and refusals are not recorded while a host of 2e434e9 runs.

## Another client's later command

That is [an entry of its own](l04-a-late-input-followed-a-later-one.md). A request with no `coppice-seen`, such as an earlier release's, still counts as sent when it arrived: it has nothing else to go by.

Found by the review of commit 3105860 that covered the journal and etcd, and the one that covered what the documents already admitted.
