# Episodes for trainers

An episode's steps, seed and baseline are files on [the judge's machine](a-judge-out-of-reach.md), so `rl.attach` needs no store of its own. That costs one more
input for each step, and 1.2 CPU seconds for each start, to boot that machine (0.1 before, in `minimal`).

## Where the record lives

| place | why not |
|---|---|
| A file on the trainer's disk | Another machine can't read it, and nothing deletes it when the cluster expires. |
| Labels | A step can have 32 KB, and every host holds every label. Forks do not inherit them. |
| The cluster's history | It has the inputs and not the outputs, and only for 600 guest seconds. |
| One of the agent's machines | The agent could read the seed, and edit the baseline. |

The baseline is stored as `repr` and read with `literal_eval`. A pickle would take any value, and would let any client of the fleet run code in a trainer.

Reading the record is an input, which would part the episode from its siblings, so `attach` reads a fork.

## An action that was cut short

A trainer that dies with hundreds of rollouts in flight has some in the middle of an action. We first meant to declare those void. But the history shows where the last
record was written, and `fork(at=)` can go back there. The copy has the same digest as a sibling that never began the action, which the test checks.

## asyncio

The rest of the client is written for asyncio, and the blocking one is generated. That won't do here, because users' probes and faults are plain functions of a
blocking cluster. So `rl.aio` runs each blocking call in a new thread. A pool would deadlock: a rollout's threads wait for a policy on the loop, which awaits `act`.

## One episode's error

`rollout` leaves such an episode out. It does not give it a reward of 0 or NaN, which would be trained on. If over half fail, the cause is not one episode's, and it raises.

## The reply parser

An unfenced `df -h` can't be told from `reboot is what I would try`, so a reply's command must name its machine or be in a `bash` fence. Text after the action is refused
too, since in `m4: df -h`, newline, `This shows the space`, the second line could be a command or prose.
