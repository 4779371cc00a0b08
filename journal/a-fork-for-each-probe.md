# A fork for each probe

**The judge has one copy of an episode, in which it only lets time pass, and runs each probe in a fork of that copy.
This replaces one fork for all probes, which [charged the agent with what a probe had done](bugs/probes-saw-what-other-probes-had-done.md).**

## The problem

The manual said that a probe may write to its cluster, reboot it or partition it. But all the probes of a score shared that cluster, so a verdict depended on which probes had run before.
The second fork of [a judge that never gives up](a-judge-that-never-gives-up.md) did not help, since it ran them in the same order.

## The options

| | verdict | cost |
|---|---|---|
| Read `keep` before the goals. | Goals still disturb each other, and so do audits. Damage during the watch is missed. | None. |
| A fork for every run of every probe. | Right. | A fork and a prune for each run. |
| With `harmless_looks`, one fork for the goals and their watches, beside an untouched copy for `keep`. | Right if the task's word is. | The time to settle and to watch is computed twice. |
| Run harmless looks in the judge's own copy, and fork everything else from that. | Right only if the looks change nothing that is kept. | Almost none. |

A task gets the second by default, and the third with `harmless_looks`. That field had only promised that no look hinders a repair, and a test order in a kept table keeps that promise.

The bundled tasks cannot take the second. Some of their looks must last: `power-cut` is watched after its cut, and a look waits once for Docker's gossip.
We first gave them the third, and expected the forks to be the cost. They were not: the twelve forks of a repaired `bad-deploy` took 1.9 CPU seconds with their probes, and the untouched copy took 7.8, to repeat what the shared fork had done in 9.5.
So they take the fourth. Their looks write only secret pages and keys, which nothing keeps. One corner stays: `power-cut` reboots m4 before `keep` is read, so damage to m4 that a reboot heals is not counted.
A task that is derived from a bundled one takes the third.

## What it costs

These are the engine's CPU seconds for one score, three times each, with the seed 1. The machine was crowded, at a load of 60 to 90.
The first two columns ran side by side. The last ran twenty minutes later, so it shows only that the fourth option costs about what one fork did.

| | one fork for all | the third option | the fourth |
|---|---|---|---|
| `bad-deploy`, untouched | 5.9, 6.0, 5.5 | 6.2, 5.8, 5.6 | 4.5, 3.9, 3.3 |
| `bad-deploy`, just repaired | 17.0, 16.6, 14.8 | 28.2, 26.3, 20.3 | 12.8, 11.8, 12.7 |
| `swarm-train-7-medium`, untouched | 4.0, 3.7, 3.8 | 4.3, 4.0, 4.0 | 4.0, 4.6, 4.1 |
| `swarm-train-7-medium`, just repaired | 12.2, 12.9, 15.5 | 19.6, 18.3, 18.3 | 13.3, 12.9, 12.4 |

A score now needs room for up to three forks. Judges that each held one could wait for each other for ever. So a judge that finds no room for a probe's fork waits only as long as it has worked.
It then gives up its copies, and begins again once there is room for all that it needs. The second judgement after a failure, which only `harmless_looks` had spared, is gone.

## Two details

A `keep` probe that gives another value is run twice, since a reset may have broken it off. Two forks of one instant would fail alike, so the second run has a new fork, a moment later.
In the same fork, a probe that adds a row and counts the rows would make up for a row that the agent had deleted. We first thought that a probe that gave no answer could stay there, and [were wrong](bugs/a-probe-of-keep-mended-its-own-damage.md). Only a bundled task's does.

Secret numbers are drawn from the seed, the probe's name and the number of the look. Those of `keep` leave out the look, so they are the ones that its baseline drew.
