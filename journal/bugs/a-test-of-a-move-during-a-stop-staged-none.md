# The test of a move during a stop often staged none

`test_a_host_stops_cleanly_though_a_cluster_moves_meanwhile` failed now and then. The test was at fault.
A stop cancels a client's move within 100 ms, and the test took the adoption that followed for the move.

It froze the receiving host in the move's first round, and woke it once the other had begun to stop. Unless all the remaining rounds were quick, the move was dropped.
The stopping host's disk then hung for 20 s, so it gave up its lease, and was deposed. Whether it still stopped cleanly was a race.

A planted wait, `move.await_pause`, now holds the move after its last round, where nothing cancels it, until the stop has paused the cluster. The test requires the move in the log.

Two first attempts were wrong, and running each many times on few cores showed it.

- Waiting only until the caller had gone let the cluster leave, it seems, before the stop had listed it. With the product's fix taken out, one run of three still passed.
- One crowded run of six never moved. We take it that its rounds were slow, so that the move wanted another cut, from the disk that hung. The wait now also forgets the rounds.

With the fix taken out, the five runs that moved all failed. With it, twenty of twenty passed, four at a time on four cores of a busy machine.
