# A group's call was refused though some members had had it

**An Exec, an Advance or an Inject is refused only while none of its clusters has had it.
After that, every member that can take it gets it, a pruned one is passed over or has its own error,
and any other failure of an advance or a fault is `Unavailable`, which a retry settles.**

## How it showed
One member of a group was pruned during the call, and the call was then tried again, because another member moved or a host restarted.
`exec` raised `NotFound` though the healthy members had run the command, or gave healthy members the pruned one's error.
`advance(8)` raised `NotFound` having run two siblings for 0.369 and 8 s. `partition` raised `NotFound` with one sibling partitioned and one not.
With a quarantined member on another host, `advance` and `partition` raised `Quarantined` though the others had had them.

In a run of `tests/audit` (4700657, seed 204), one member of three took a delay, was forked and was pruned before the others' owner had begun. The call raised `NotFound` and the other two had no delay, but the forks kept it.

## The cause
Every retry was checked as if it were a new request. An advance or a fault was checked by each owner for its own share only,
and the first owner's refusal was returned whatever the others had done. And the evidence that a request had begun went with the clusters that had had it.

## The fix
[`api/group_calls.h`](../../src/host/api/group_calls.h) has the rule.

- Each owner is shown the whole request (`alongside`, now for Advance and Inject too). It checks it under the request's turn, and only if none of its own clusters has the request's id.
- So a refusal from an owner says that its share is untouched. If all refuse, the request is refused. If some took their shares, whoever shared it out (a host, or the Python client) sends the rest again with `begun`.
  The evidence is in the clusters, so this holds for a retry from a new process too, which a flag on the client's retries would not have covered.
- A pruned member's effects live on only in its forks. So a fork's record has hashes of the requests that its parent has had since it was last forked, written in the fork's own transaction.
  An owner that finds a member pruned looks there. The record lasts for ten minutes at least, whatever is pruned.
- Pruned clusters no longer fail the routing. A relay also used to wait for a hung owner after a failover, if one of its share was pruned.
- In Python, a group's faults take a `request_id`, so that `Unavailable` can be settled. An error while a large output is fetched is that machine's own.

An advance that a pause, a deadline or a cancellation ends still says so, with how far it got. Those are not refusals.

## The test
`tests/test_group_calls.py`. The cases for the forks of a pruned member are `..._only_a_pruned_member_had_begun` and `..._lives_on_in_a_forks_fork_...`.

## What it costs
- Protocol: the fields `alongside` and `begun`. No digest changes. An owner of an earlier release ignores them, so during an upgrade its share behaves as before, and it may take an advance or a fault that the others would have refused.
- Format: `Group.parent_requests`, 8 bytes for each request, and at most the latest 16,384 inputs' worth. A fork goes through the requests that its parent remembers, if there are new ones.
  A call that names a pruned cluster goes through the tree's requests. A fork made by an earlier release leaves no such record.
- A group with a pruned member is refused only once the other members' owners have answered, so that waits for a failover or a recovery.
- A share that was refused at first starts only when the other shares have ended.
- An advance or a fault that has begun is `Unavailable`, for the client's whole patience, while one member is quarantined or its host has no room for the input.

Found by the review of commit 3105860 that covered the promises, under faults, and the one that covered the API and the clients.
