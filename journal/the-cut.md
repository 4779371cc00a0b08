# The cut

## The problem

A fork copies five machines that are in the middle of talking. If they are copied at different moments,
or the frames between them are not copied, the copy is a cluster that never existed: a message was
received that nobody sent, or sent and never received. TCP would hide most such damage by
retransmitting, and that is the danger. A copy would then stall for a retransmission timeout that its
parent never saw, or hold an election, and an agent would be rewarded or punished for our mistake.

So we asked for more than "the connections survive". Every frame is delivered exactly once in every
copy, at the same guest instant as in the parent, and the parent cannot tell that it was cut.

## What we took from whom

The classic algorithms assume that there is no shared clock and that nobody can be stopped. We own the
clock, so most of their machinery falls away. What remains is their account of what a correct cut is.

| work | its idea | what we took | what we left |
|---|---|---|---|
| Chandy and Lamport, 1985 | A global state is the processes' states plus the channels' contents. Markers sent down FIFO channels divide before from after. | The definition. Frames in flight are state: they are in the cut, the digest and the export. | The markers. A grid instant divides every channel at once. Their snapshot is a state that the system could have been in; ours is one that it was in. |
| Lai and Yang, 1987 | Colour each message by whether it was sent before or after its sender's snapshot. No control messages, and no FIFO. | The colour is a timestamp: each frame carries the instant at which it was sent. Our test guests audit their tokens this way, without pausing trade. | Keeping message histories to work out what was in flight. |
| Mattern, 1993 | Count what was sent and received before the cut, to know when the last message in flight has been caught. | The counters, as a check. The two ends of each link count separately, and a cut fails unless sent = delivered + in flight + dropped. | Waiting for stragglers: the switch holds them all already. |
| Koo and Toueg, 1987 | Checkpoints are tentative until all have been taken, and then made permanent. Nobody sends in between. | All or nothing. A cut is tentative until its group's journal transaction. | Blocking until the commit. A cut is immutable, so the parent runs on at once. Also the search for who must take part: all do, since it is so cheap. |
| Emulab (Burtsev and others, 2009) | Suspend all machines at an agreed time, stop their clocks with them, and save the packets held in the network's delay nodes. | Nearly all of it. Time is counted in instructions, so no pause of any length can trip a timeout. | Their residual skew, which comes from synchronizing real clocks. Ours is zero by construction. |
| VNsnap (Kangarlou and others, 2009) | Snapshot unmodified VMs at different moments, and have the virtual switches drop frames that would cross from after to before. | The place: the switch, below unmodified guests. And the warning that skew between members makes TCP back off. | Dropping frames and trusting TCP. Raft heartbeats, gossip and WireGuard would all see it. |

## The options

**Drain the network, then copy.** Hold new frames back until the links are empty. But a member that
runs while its frames are held sees a slower network, so the cut changes the parent's future, and a
replay without the cut would differ. And the links are seldom empty: see the count below. We did not
build it.

**Markers.** They suit members that run freely on their own clocks. But then the order in which frames
arrive depends on the host's threads, and siblings drift apart under the same commands. We wanted
windows for that reason anyway, and given windows, markers have nothing left to do.

**Stop at the grid.** Members already meet at the end of every window ([window length](window-length.md)).
There, every clock reads the same, and every frame that has been sent is either delivered or in its
receiver's queue. The cut is then a copy of some structs. We chose this. The coordination that a cut
needs has been paid for before anyone asks for one.

That left one wait, for the window in progress to end, and we had assumed that it was short. It is short
in guest time only: a guest that dirties a new page with every store can make one window take a large
part of a second. So a slow window is now run in steps, after each of which the members are level, and a
cut may fall between two. The frames sent so far in that window are then state too. All else happens at
the same instants as before, so the guests cannot tell.

On the running five-machine swarm (`build/bench/bench-windows`; two runs of 1,000, on a host that was
overloaded with other work):

| | p50 | p99 | max |
|---|---|---|---|
| take a cut, and check its counters | 12 and 13 µs | 31 and 43 µs | 94 and 260 µs |
| start a cluster from it | 1.7 and 1.8 µs | 4.6 and 5.9 µs | 31 and 75 µs |

A request first waits for the step in progress to end, which these figures leave out. A new cluster
makes its caches when it first runs, so that cost is not here either.

## What turned out to be state

The machines and the frames were the obvious part. The rest we found by asking what would differ between
a parent and a child that was made from files alone.

- **Our end of the agent's channel.** A command that is running at the cut has half a frame parsed,
  input not yet sent, credit and a deadline. All are in the cut.
- **Commands' names.** The daemon wanted to choose them. But a name goes into guest memory, so two
  siblings given the same commands would have had different digests. Each machine numbers its own.
- **A reader's speed.** If credit followed the client's reading, a slow client would change when the
  guest's `write` returns. So a plain command gets credit by a fixed rule, up to a cap; and a stream gets
  it only from inputs, which are logged.
- **When a refused frame is offered again.** "Whenever the machine next stops" would be natural, but a
  machine also stops when the host is short of pages, which is no part of the cluster's history. The
  rule is: at each grid instant, and at each arrival.

Some things are deliberately not state: the count of inputs (a late credit for a command that has ended
must not change a digest), the clock mode, and which idle members have had their clocks brought up to date.

## How we know

`exactly_once_test` runs bare-metal guests that pass tokens in numbered frames. They panic at a gap, a
repeat, a frame that comes early, or an audit whose total has changed. After each cut one side, parent
or child, runs through an audit and is dropped, and the other is cut again.
Half the cuts fall at any nanosecond of a window. In one run,
**782,198 of 1,000,000 cuts had frames in flight**, 2,568,726 frames in all, not counting those yet to be
switched, in clusters of 2 to 16 members. No guest complained. An earlier million, all on the grid, had
942,972.

A frame dropped at the cut, a frame doubled, and one member cut a window late are each caught three
separate ways: by the numbers alone, by the audits alone, and by the cut's own counters and clocks.

`cluster_test` makes one history of guests that stir everything they receive, and when, into their
choices. It gets the same digest and outputs on five threads, with the translator, broken off at every
page allocated, replaced by a fork at every grid instant, passed through files at every grid instant,
and replayed from its log.

We made one mistake in the planted bugs themselves. At first they spoiled every cut, and left the
counters wrong. So they also spoiled the replay that a fork is compared with, in the same way, and a
test that expected a failure could be satisfied by an unrelated refusal to load a checkpoint. They now
spoil only a fork's cut, and make the counters agree, so that it is the guests that have to notice.
