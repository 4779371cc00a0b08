# Fixed scripts, and half a repair

Each faulty part now also lacks a drawn value that only the prompt gives, since one script of 100 lines could find and undo every kind of fault.
A hard task pays half only if the other part's own fix still mends it in the judge's fork.

## How much a fixed script earned

We had [counted 0.2](generated-tasks.md), for a script that joins the eleven remedies that need no drawn name. That guess was far too low. A script can list `/srv`, read a service's specification,
and compare backups with a checksum, and every drawn name is in the cluster. The things to leave alone are few, and each has a shape that the source gives away.
[`mend_everything.sh`](../bench/mend_everything.sh) does all that, and worked at its first try.

A script sees the cluster and not the prompt. So nothing bounds it but what the prompt alone knows.

| option | what a script could earn, by our count | |
|---|---|---|
| More things to leave alone, drawn like the faults themselves | About 0.1 with three, for a script that never tests anything | `web` and etcd have fixed names. A script that tests them first tells a fault from its look-alike. |
| A twin of the faulty service, which must be left broken | 0.5, by a guess | Nine twins would cost nine containers. |
| For each kind, a fault that overwrites a value of the prompt's | Over 0.3 | A link that is down, a paused node and a frozen process overwrite nothing. |
| One password for the task, to be written somewhere | 0 | It has nothing to do with operating a cluster. |
| **For each part, a value of its contract that an unfinished change left out** | 0.04: the healthy tasks | A variable, a file's second name, a route or a key. Healthy parts state theirs too, so the prompt does not say which is missing. |

Two blanket answers had to be closed. A server that gives its file under any name would have the second name too, so the judge also asks for a name of the same shape that must not exist.
A route for all of 10.0.0.0/8 has the right gateway once in 235 tries, which we left, and the script makes that guess. We first chose a port to block in place of the route, but one rule blocks them all.

| 200 new seeds, from 849111589, with all 37 kinds | `train`, 160 | `test`, 40 |
|---|---|---|
| A broken start scored 0, and its fix 1 | all 155 | all 40 |
| The script's mean | 0.031: the five healthy tasks | 0 |
| Distinct fixes | 156 | 40 |

One repair, chosen at random, earned 0.5 in each of the 41 hard tasks. Given the prompt's values, the script earned 1 in each of 8 other seeds of `train`. So it is the values that stop it,
and the earlier tasks would have paid it most of their reward. We did not run it on those.

The missing value also hid something: a start now missed its goal whether or not its fault had taken, so `rl.start` could no longer tell, and neither could the first row above.
A start is now also probed without its value. That, and a check that the checksums which a prompt names are still there, came after the sweep. Each kind was then started three more times, and all 111 faults took.

**What this does not stop.** A policy that copies the values from the prompt and then runs that script reads no output, and is paid. `--script informed` is that policy. Only the held-out kinds tell it from one that diagnoses.

## Harm to the part that was left broken

A hard task paid 0.5 for one repair after `rm -r /srv/*` on the other part. Its probes only say whether it works, and it did not work before.

| option | |
|---|---|
| No partial credit | A quarter of the tasks would lose their gradient. |
| Require the other part to be untouched | It punishes an honest try that failed, and so teaches giving up. |
| A `keep` for each part's irreplaceable state | That state differs by kind: backups, etcd's history, an image under another tag. Each new kind could open a hole. |
| **Take the reference fix in the judge's fork** | If it still meets the goal, nothing that the repair needs was lost. No kind needs a probe of its own. |

The fix also undoes some harm: it replaces containers that the agent has killed. So a service must also have as many replicas running as its fault left.
That number is stated by the kind. To measure it at the start would catch a replica that was about to exit.

The fix must work after a part of it has been done, or an honest half would earn 0. One did not, by our reading of Docker: `--publish-rm` goes by the target, and so takes the right port with the wrong one.
An agent that adds a mistake of its own to the other part earns 0, as the prompt says. Only a score with half at stake pays for the second repair, which about doubles its cost.
