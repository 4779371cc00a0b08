# An interrupted `fork` left its group behind if another host had just died

**The client undoes it through any host that responds, for about 30 s. It gives up once none has responded for 2 s.**

## How it showed
Found by a tester of the clients, who killed one host of three and cancelled a fork on another. Eight clusters stayed, with no time to live.

## The cause and the fix
`undo` in [connection.py](../../python/coppice/aio/connection.py) made one attempt, at the host that had last answered. It now goes round the hosts.

## The test
`test_ctrl_c_prunes_a_fork_though_the_host_that_last_answered_is_gone` in `tests/test_interruptions.py`.

## What it costs
Ctrl-C in a `fork` or a `create` takes 2 s more while the whole fleet is down, and up to 30 s while hosts respond and cannot serve. A second Ctrl-C ends that wait.
