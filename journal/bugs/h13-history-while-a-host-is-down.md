# `history` and `diff` never answered while any host was down

**Whether a large input has been collected is read from the journal, which names every blob that is kept.
The store is asked only for those that are still named.
So a host that is down matters only if it has the only copy of one.**

## How it showed
With one idle host of four down, `history` and `diff` of a healthy cluster were `Unavailable` for as long as it stayed down. An ancestor had had an input of over 16 KiB.

## The cause
History lists such an input after its bytes have gone. It learned that they had from the store's `DataLoss`, which the store gives only when every host has answered.

## The fix
`Recall` looks for the input's blob in the mirror, and catches up before it believes that there is none.

## The test
`test_history_and_diff_answer_without_an_unrelated_host`, in `tests/test_lost_host.py`.

## What it costs
One read of etcd for each collected input that is listed, in place of a question to every host. Such an input is shown as no longer kept from the moment the journal drops it, and not from the store's next collection.

Found by the review of commit 3105860 that covered the storage path.
