# Eight stalled readers block every export on their host

**A client may stall for as long as it likes, unless another call is waiting for its slot. Then it is cut off after 20 s.**

## How it showed

With eight `coppice capture C - | less` open, an export of another cluster had not begun after 150 s.

## Cause

Exports, captures and `diff --files` share eight slots, and held one while they waited for their client, without limit. Creates did the same with their 16 during an
upload. A call that waited for a slot did not notice that its own client had gone.

## Fix

[`StreamSlots`](../../src/host/rpc/stream_slots.h) knows how long each holder has waited for its client to take or send one message. While a call waits for a slot, the holder that has
stalled longest is cancelled once that passes 20 s. Its client sees a broken stream, as after a crash of the host.

Giving up the slot during the wait would not do: a stalled export keeps a spare thread, and a capture a running copy of its cluster, which is what the slots bound.

## Test

`test_stalled_readers_do_not_block_other_captures` in [test_transfer_limits.py](../../tests/test_transfer_limits.py), which times out on 3105860. It also checks that each stalled reader gets
all its bytes or an error.

## Cost

On a host with all slots taken, a reader that pauses for over 20 s must ask again.

Found by the review of commit 3105860 that covered the API and the clients.
