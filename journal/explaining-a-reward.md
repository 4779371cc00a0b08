# Rewards on the web page

Each score writes its trajectory to a file in the fleet's folder, and `coppice web` serves those files itself. So a pruned episode can still be read, and no host does any work for it.
One script, `web/rewards.js`, draws both that page and `coppice eval`'s report.

## The problem

After 48 scored rollouts the page showed a box of dots, and after `keep(2)` it showed two. No host knows a reward, since the judge runs in the trainer. The steps are on the judge's machine, inside the guest.

| where to keep a scored episode | why not |
|---|---|
| Labels | A cluster has 1 KiB of them, each score would write to etcd, and they go when it is pruned. With `keep=2` the losers are pruned as they are scored, and they are what one wants to read. |
| The judge's machine | To read it is an input, so the page would have to fork, and it promises to change nothing. It goes with the cluster too. |
| The cluster's history | It has the commands, but no outputs or reasons. |
| A new kind of object in the hosts' stores | Every client would see it. It needs an API, retention and replication, for data that the trainer already has. Not built. |
| **Files beside the client's certificates** | The page shows only what was scored with that folder. Trainers on several machines need a shared one. |

A file for each group would have needed locks between processes, and has no bound, since a fixed task's start may be forked for ever. So each episode has one file, whose first line is all that the list reads.
A group is a fork of several. Episodes that were started one by one, as most trainers do, are grouped by their task and seed.

The files first ended in `.jsonl`, and the oldest were removed. `COPPICE_EPISODES=results` would then have deleted an evaluation's trajectories. They now have an ending of their own.

A full or read-only folder costs a warning and not the score, since programs that scored before must go on doing so.

## One page, twice

The hosts' policy allows no inline script, and a page that is opened as a file may not import modules. So the report pastes in the two modules without their `import` lines. The package holds links to them.

## What it costs

Once each, on a loaded machine: to save an episode of six steps takes 1 ms of the trainer's CPU. With 2,030 saved, the list is 280 kB and takes 53 to 78 ms, and a click redraws it in 111 ms without a GPU.
