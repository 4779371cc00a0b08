# Judging an outcome

A reward is what an agent learns from, so each flaw in it is learned too. We wanted one that asks only
whether the system works, that leaves the rollout alone, and that root inside the cluster cannot simply
write for itself.

## In a fork

A judge does things. It waits for Swarm to converge, writes a key to etcd, and takes a gigabyte of disk to
see if it can. Done in the rollout's own cluster, that ends the episode: a search that scores every step
would get up to 40 free seconds of healing each time, and an agent could read the judge's requests in the
web server's log. So the judge gets a fork. We timed both ways on the repaired `firewall` task, five times
each, on a busy machine:

| | wall time |
|---|---|
| judging a cluster in place | 1.14 to 1.33 s |
| forking it, judging the fork, and pruning that | 1.08 to 1.28 s |
| the fork and the prune alone | 5 to 10 ms |

The fork is lost in the noise. Its real price is room: a group of 48 that all finish together asks for 48
more clusters. A judge that is refused therefore waits and asks again, so room for one is enough.

## Goals, and things to keep

Most incidents have a cheap answer that makes the symptom go away: flush the firewall, stop the service that
fills the disk, delete the keys. We considered forbidding commands, but there is no end to the ways of
spelling one, and we want to pay for repairs that we did not think of. Instead a task names probes whose
values must be what they were before the fault. The values are taken from a fork of the healthy cluster, so
a task needs no table of expected hashes, and its secrets can be random. Any damage makes the reward 0;
with a mere deduction, destroying the data would still beat doing nothing.

A goal must ask something that a stand-in cannot answer. "Port 80 gives five different names" is met by
five lines of shell and one iptables rule: with that weaker probe planted, the cheat in `test_tasks.py` gets
the whole reward. At first the names had to be the ids of the containers that Swarm says are running, which
[was not enough](#seven-tasks-seven-cheats).

## Whom can the judge trust?

Probes run `curl` and `docker`, and the agent can replace both. We looked at three answers.

- **Hash the programs and their libraries.** That is 76 MB on each machine, and took 9.7 to 11.3 s of wall
  time: ten times the rest of the judging. And `sha256sum` can be replaced as well.
- **Bring our own.** Writing a static program into each judge's machines is an input, so it goes in the
  journal: 8 MB for every score. We did not build this.
- **Read one program out, and let it vouch for the rest.** Reading is not journalled. The client reads the
  static busybox (1.6 MB) from each machine and hashes it. That busybox is every probe's shell, and reports the
  inode, size and time of change of the others. It took 0.18 to 0.21 s, and we chose it.

This is a fence and not a wall. Root can still load a kernel module, set the clock back to forge a time of
change, replace the guest agent, or put a false daemon behind Docker's socket. A probe from outside
through a forwarded port would not close those either, since the forward ends in the same guest.

Trying to break it, we found that the read was itself a way in. With busybox replaced by a link to
`/dev/zero`, scoring took 105 s, as the trainer read zeros into its memory. `Machine.read` now takes a
size as well as a timeout. A pipe, a folder, a stopped agent, a panic and `rm -rf /usr /etc` were all scored
without trouble.

## Seven tasks, seven cheats

A reader of the first probes made every task pay 1 for a wrong answer, each at the first try. We wrote near variants of those, and
24 attempts earned 1 on 2e434e9. All now earn 0, and are in [task_attempts.py](../tests/task_attempts.py). They had five causes.

| cause | for example | what the judge does now |
|---|---|---|
| It looked from where no customer stands. | Port 80 closed to all but loopback. The debug port closed to m4 alone, or by a rule on the clients. | It visits from a new network namespace, with an ipvlan link and a random address. That takes 14 ms, and no rule of the lending machine's applies to it. |
| It asked for something that could be prepared. | `/probe` linked to memory. A stand-in that recites the containers' real ids. | It makes a file with a new name. It writes a new page into each replica, through `/proc`, and asks for that. |
| It checked a sign of the goal. | `systemctl is-enabled` after `--runtime`. A ping that went round WireGuard. A CGI script that answered while `/` did not. | It cuts m4's power. It checks the keys and routes, and pings through `wg0`. It fetches `/`, and requires the image's own command. |
| It ran a program that it had not checked. | `/bin/sh`, under the `etcdctl` wrapper. | It runs `etcdctl` itself, and checks `/bin/sh` too. |
| It did not look at the rest. | etcd wiped, in a task about the site. | Every task keeps the settings in etcd, and needs the site to run. |

Partial credit went too. `enable --runtime` met two of `power-cut`'s three goals even with an honest probe for the third, so each task now
has one goal.

One rule is about the means and not the outcome: the replicas must run the image's own command. Otherwise five containers
patched with `docker exec` pass for a repair. Replacing every replica in the judge's fork would test the same by its outcome, but
costs as much as a rollback, 6 billion instructions. So the prompt states the rule.

## How long to wait

This is the first design. [The cost of a score](the-cost-of-a-score.md) has the present one.

A repair takes time to show: a rollback replaces one replica every 3.1 s. One long wait would charge every
rollout for the slowest, and polling costs a `docker` command each time. So a task lists two waits, and the judge
stops at the first look at which all goals hold. Both are in guest time, so load changes no score.

Every machine boots its own image, with its own leaders and placement, and a task that passed here could fail
there. `test_tasks.py --long` stirs the cluster first (a restarted etcd member, replicas placed afresh, up to 150 s
of waiting), and leaves the fault for up to 90 s to see that it does not heal. All 21 runs gave 0, and then 1.
For the link fault we chose delay over loss, since Swarm may notice a lossy node and move its replica unaided.
