# A baseline was read in an outage

**A server failed while `rl.start` read `keep`. The baseline became the gateway's 502, and every right repair later earned 0.**

A tester of rewards (a model) found it (ar-4). A status shows a server's failure only once an agent acts. Before that the next command is told, but a probe that used `start` and `wait` ran no next command.

The copies that are probed with no agent are now asked for their `requests()` before they are pruned, and a failed one raises `OutsideUnavailable`.
That covers the baseline, the checks of a start, and the healthy cluster that a score makes again. It costs one call for each such fork.
To call `set_agent_acts` in those copies would not do, since an offline miss would then be an answer.

`test_downloads_at_a_start.py` shows it.
