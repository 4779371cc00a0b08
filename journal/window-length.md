# How long is a window?

## The problem

Members may run independently for only as long as no frame sent by one can reach another. So the
window is the link latency, and one number sets three things: how fast the guests' network seems, how
often members must meet, and how long a command waits for the next grid instant. Short is
better for the first and the last, and long for the second.

## What we measured

`build/bench/bench-windows` takes one cut of the swarm and runs the same jobs from it with different windows,
on one thread and with a thread for each member. Both must end with the same fingerprint. Windows and
guest times are exact, and were the same in both of our runs. The wall times, given for both runs, are
not: the host had a load of 35 to 50 on 32 cores, so a difference of less than about twice means little.

| job | window, µs | windows run | guest ms | wall ms, 1 thread | wall ms, 5 threads |
|---|---|---|---|---|---|
| idle for 5 s | 10 | 49,267 | 5,002 | 770, 1,086 | 1,443, 1,193 |
| | 50 | 13,592 | 5,002 | 1,801, 867 | 1,470, 1,151 |
| | 200 | 5,597 | 5,002 | 2,082, 733 | 2,755, 1,149 |
| | 500 | 3,620 | 5,003 | 1,219, 1,082 | 850, 770 |
| `docker node ls` | 10 | 7,317 | 73.2 | 223, 177 | 332, 221 |
| | 50 | 1,464 | 73.2 | 182, 183 | 240, 213 |
| | 200 | 366 | 73.2 | 190, 140 | 173, 174 |
| | 500 | 147 | 73.5 | 220, 184 | 254, 164 |
| 200 pings, one after another | 10 | 1,920 | 19.2 | 63, 53 | 115, 67 |
| | 50 | 704 | 35.2 | 56, 38 | 76, 81 |
| | 200 | 477 | 95.4 | 51, 82 | 99, 54 |
| | 500 | 432 | 216.0 | 125, 71 | 126, 67 |
| all five compute | 10 | 123,162 | 1,232 | 2,285, 3,650 | 13,996, 15,304 |
| | 50 | 24,655 | 1,233 | 2,373, 1,963 | 4,631, 3,155 |
| | 200 | 6,163 | 1,233 | 2,091, 1,841 | 3,064, 1,673 |
| | 500 | 2,466 | 1,233 | 1,904, 1,855 | 1,782, 1,516 |

## What it showed

We expected short windows to be dear everywhere. On one thread they are not: with twenty times as many
windows, the cost is within the noise or near it. Windows without work are skipped, and so are idle
members, so an idle swarm runs 5,597 of the 25,000 windows in 5 s, with 1.4 members in each on average.
In a profile of it, no function of `src/cluster` is among the first twenty. The time goes to the guests'
own instructions.

Threads are what short windows ruin. At 10 µs, five threads are four to six times slower than one. Even
at 200 µs they gained nothing on this crowded host: a member's window is then some 60 µs of work, and
waking a thread for it costs about as much. So a cluster should run on one thread whenever the host has
other clusters to keep its cores busy, and spread out only onto cores that are idle.

In the other direction, only work that is nothing but round trips notices the latency. `docker node ls`
does not.

## The choice

200 µs. A ping between members then takes 0.42 ms, as in a data centre, so nothing in the guests needs
tuning for it. It is the shortest that we tried at which threads are not clearly a loss. 500 µs would
make threads cheaper, but would more than double the guest time of chatty work.
An environment can choose otherwise, with `link_latency_us`.

A frame arrives exactly one latency after it was sent, and not at the next grid instant. The latter
would be simpler, but the latency would then depend on the sender's phase, from nothing to a whole
window, and guests would see our grid in their round-trip times.
