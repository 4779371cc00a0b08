# A move that was not converging stopped its cluster for a long replay

**Fix:** a move hands over only after a round of replay of at most 500 ms. Otherwise rebalancing gives it up, and a drain or a client's move stops the cluster and sends its last cut.
In three loaded runs of 207145a, all 6 commands over 15 s (of 3,245) were this fault, and 14 of 63 moves stopped their cluster for over 5 s.

`Converge` ended its rounds when one was short, and also when one was no shorter than the last. It returned OK for both. The stop lasts for one more round, so rounds of 3.4 s and 29.7 s were followed by a stop of 42.3 s.
Those replays also lacked the rank that a recovery has, so every neighbour that lagged went before them. They now have it.

A first trial only gave such moves up, and its longest stop in 43 moves was under 0.8 s. But a drain must end. Its stop-and-copy sends one more cut while the cluster runs, so that the cut at the stop has few new pages. If that
last cut cannot be sent, the other host replays from the one before.

`test_a_move_that_is_not_converging_is_given_up` and `test_a_drain_that_is_not_converging_stops_the_cluster_and_copies_it` slow the other host's replays to a third of wall pace.
