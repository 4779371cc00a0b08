# Testing what followed fc7e6b33

**Three testers (models) who had written none of it tried the work that followed 0.2.0, for about an hour, on 15cfd8ef. They found 31 bugs, nearly all in its new parts.**

| part | what held | finds |
|---|---|---|
| The fleet | 8,783 calls under 74 faults, with 265 uses of cold clusters and 1,444 batched forks, gave no wrong state, digest, list or event. That was on the testing build, and the checker was not tried on a planted bug. | 6, on the release build |
| The operator's tools | 8 runs of 16 steps matched fc7e6b33 bit for bit, on both architectures. 5 upgrades under the old client and 24 random migrations of etcd lost nothing. Two more migrations failed, apparently in the harness, and passed when they were run again. | 9 |
| The clients and connectors | 594 episodes with looks, 808 downloads and 198 attaches under 30 faults. 450 served requests and 135 rounds of E2B under 16 faults. | 16 |

Random faults found nothing. Reading the code, and then staging the case, found everything. [The list of bugs](README.md#bugs-of-fc7e6b33) has the fixes, and [the known issues](../docs/known-issues.md) have the rest.

## The fixes were attacked too

Three new testers (models) then had under half an hour each with the merged fixes, and found 15 more bugs.

| part | finds | what became of them | not attacked |
|---|---|---|---|
| Episodes, downloads and `serve` | 9 | 7 are fixed. Offline siblings are fixed in part, and a cached start still outlives its recording. | The adapters, the bundled tasks, the web page, crashes during a score, and two users |
| Failed calls, leaving hosts and receipts | 4 | 2 are fixed. A killed `coppice exec` can still undo a later write, and closing a connection can delay the next call. | The object store, lost checkpoints, and relays during outages |
| Backups, the journal's writer and etcd's logs | 2 | Both are open: restored siblings' downloads, and `restore --all` at the limit on answers. | Restores over lost cold objects, refused transactions, and logs of gigabytes |

18 rounds of SIGTERM under load lost nothing, with every disk wiped whose host had exited with 0. Nobody has attacked the fixes of those 15.

They also read the existing tests that the fixes had changed. One was weaker, since it no longer saw a pruned backup shrink, and that check is back. The new cold archive has AMD's signature, so `rebind` of cold clusters is tested only on other processors.

## Not tried by the first three

Streams, forwards and exposed ports under faults; S3; sick hosts; old Swarm and Kubernetes episodes; hosts and etcd upgraded as separate services; revocation, fair shares and quotas of memory; E2B's images and ports.

## Leads

All but the first were only read.

- With a folder store that hangs, `coppice check` had not ended after 20 s, and `doctor` was content. Such a store has no timeouts.
- A thaw writes to etcd without asking for room, and a prune needs a thaw. So a full etcd may be unable to shed cold clusters.
- An environment whose clusters are all cold may be forgotten after three days.
- A drain of the last ordinary host may drop the only recordings, if every cluster is cold.
- `preload` of a cold cluster waits for the fetch.
- A fork and a restore keep their source's `cold_at`, which `--accept-loss` reads.
- An unrecorded fork may be pruned when its parent's host dies before it has all its pages.
- An E2B policy may be able to cause exceptions that look like the fleet's.
- A user's `doctor` and `environments` count other users' clusters.

## What that work promises

A tester of the fleet (a model) listed these from the documents alone. Each line is one promise, with its page. Figures of speed are left out. docs/promises.md has nine of them as P162 to P170, and rewords P99 and P130.

### Cold clusters

- Q1 A cold cluster takes none of a host's memory or disk, and any use brings it back as it was, with its history (cold-clusters.md; P168).
- Q2 A cluster goes cold when it is protected, its clock stands still, it has been unused for 15 minutes and all its children are cold. One with a time to live stays until that ends (cold-clusters.md).
- Q3 An environment goes cold 15 minutes after its clusters, and the next `create` fetches it (cold-clusters.md).
- Q4 A checkpoint takes only the pages that its environment and nearest saved ancestor lack, and clusters in one state share an object (cold-clusters.md).
- Q5 A list or a get shows a cold cluster as before, with `cold` true, and leaves it cold (cold-clusters.md; P168).
- Q6 Labelling, protecting or pruning a cold cluster does not fetch its pages (cold-clusters.md).
- Q7 Going cold and coming back are not events, and a cold cluster counts against its user's quota (cold-clusters.md).
- Q8 A pruned cluster's objects are deleted within seconds, unless another cluster needs them (cold-clusters.md).
- Q9 While the store is slow, down, full, unmounted or the wrong one, clusters stay on the hosts, calls for cold ones are `Unavailable`, and lists go on (cold-clusters.md; P168).
- Q10 Every object is read back before a host drops its copy, and every page is checked when it is fetched (cold-clusters.md).
- Q11 `coppice check` names a lost object, and a host that has the wrong store or clock. The clusters work again once the object is put back, and `prune(force=True)` removes them (cold-clusters.md).
- Q12 A store can be added to a fleet that has none, moved by copying its folder, and shared by several fleets (cold-clusters.md).
- Q13 A host never asks a metadata service for keys (cold-clusters.md).
- Q14 After `--accept-loss`, cold clusters come back by the same rules as others. One whose earlier data was deleted comes back as it last went cold (cold-clusters.md).
- Q15 A backup and an export take cold clusters like any other (cold-clusters.md).

### Forks and hosts

- Q16 An unrecorded fork answers as a recorded one does (concepts.md; P162).
- Q17 If its host or engine stops, an unrecorded fork is pruned and its calls raise `ClusterNotFound`. It never comes back in an earlier state (concepts.md; P162).
- Q18 An unrecorded fork cannot be protected. Its own forks are recorded, and so is it once it has moved (concepts.md; P162).
- Q19 Concurrent calls of `fork(1)` on one parent share a cut. Each is made once, with its own id, labels, time to live and answer (hosts.md; P163).
- Q20 Calls that `coppice.aio` sends together each keep their own answer, deadline and cancellation (python.md).
- Q21 Waiting forks are cut in turn. A single copy may pass only forks that came up to a second earlier (python.md; P99).
- Q22 `preload(n)` returns at once, sends nothing while the clock runs, and keeps at most four parents on a host (api.md).
- Q23 No copy on an ephemeral host counts, so any number of them can vanish at once and nothing saved is lost (hosts.md; P130).
- Q24 An ephemeral host moves its clusters away on SIGTERM. The fleet forgets it a minute after it is down and its clusters have gone, and it may then join as a new host (hosts.md).
- Q25 A host that joined without `--ephemeral` is refused with it (hosts.md).
- Q26 A host is sick after about five seconds of pauses, stolen CPU, a slow link or a slow disk, or after an early crash. It then gets new clusters only if others have no room, and `doctor` names the cause (hosts.md).
- Q27 A host with `pauses` moves away the clusters in use. A sick host is well 10 to 160 s after its last failure, and none is avoided if over a third are sick (hosts.md).
- Q28 A host with no `--memory` plans on half of its tightest control group's limit (CHANGELOG.md).
- Q29 A checkpoint does not let a command enter a live cluster that has yet to catch up with the wall clock (CHANGELOG.md).
- Q30 `import_` of a cluster of the same fleet makes the root that its export would (api.md).

### etcd, and going back in time

- Q31 Each member upgrades an etcd 3.4 folder in one transaction, and may be killed meanwhile. No `etcd` on `PATH` is used, and a host waits while its etcd is an earlier one (deployment.md).
- Q32 After `--accept-loss`, a fork with no checkpoint of its own comes back at its nearest ancestor's, as a root (failures.md).
- Q33 A history that was given up is never used once a cluster has gone on, even if a host returns with notes of it (failures.md).
- Q34 A damaged database that etcd sent to a lagging member is audited, and is not a second witness (CHANGELOG.md).

### Saved files, backups and environments by name

- Q35 A saved file is whole or absent, is on the disk when `save` returns, and holds every result given before (sharing.md; P169).
- Q36 `load` makes a cluster with the same digest, labels, clock, pause and episode. A short or changed file makes nothing (sharing.md; P169).
- Q37 Only its owner may read a saved file (sharing.md).
- Q38 `create NAME` makes an environment that the fleet keeps, and `NAME@VERSION` is refused if the fleet has another version (sharing.md).
- Q39 A backup has every recording, and whose each cluster is (backup.md, users.md).
- Q40 A backup does not take a fleet for another after that backup was restored into it (backup.md).

### Users

- Q41 A user can neither read nor change another's cluster. Such a call raises `PermissionDenied` and changes nothing (users.md; P170).
- Q42 Lists, labels, events, the web page, request ids, cached starts, recordings and folders' environments are each user's own (users.md).
- Q43 Forks belong to their parent's user, even if the administrator makes them (users.md).
- Q44 Any user may get and fork a shared cluster. Those forks are the forker's, and outlast `unshare` and the owner's recursive prune (users.md).
- Q45 A revoked credential is refused once a host hears from etcd, and its open calls end within a second. Its clusters run on (users.md).
- Q46 A quota is exact across hosts, and refuses a fork, create or resume whole and at once. Lowering one prunes nothing, and a restore ignores quotas (users.md; P170).
- Q47 A single stepped copy is never refused for cores or memory (users.md).
- Q48 Users who want more CPU time than there is get it in proportion to their shares (users.md).
- Q49 The hosts' HTTPS port and etcd accept no user's certificate (SECURITY.md).

### The outside

- Q50 No guest time passes while a server works, and each answer is an input that no recovery, move or fork of the past asks for again (outside.md; P165).
- Q51 A request that is neither served nor allowed gets status 403 (outside.md).
- Q52 Keys in `headers` never reach the fleet, and are masked in answers (outside.md).
- Q53 A fork that is made through the same connection of a served cluster is served too, and an open request is asked once for each (outside.md).
- Q54 If the serving process dies, the clock waits until another takes over, and `status` says so after 3 s (outside.md).
- Q55 A recording's first answer is every cluster's, and its body is on three hosts before a guest sees it. Only a refusal is asked for again, and only by later clusters (outside.md; P167).
- Q56 Hosts fetch nothing without `--outside`. With `public`, they refuse loopback, private, link-local and the fleet's own addresses at every redirect (outside.md).
- Q57 A host sends on only the method, the URL, `Accept` and git's body (outside.md).
- Q58 An import of a recording checks the whole folder first, and keeps an answer that the fleet has. No cluster's past depends on a recording (outside.md).
- Q59 A server's failure ends the waiting or the next command as `OutsideUnavailable`, in forks too, and is never scored (outside.md; P165).
- Q60 While an agent acts, what it asks for cannot void its episode, but for the listed known issues (outside.md).
- Q61 apt, pip, uv, npm, git, curl, Helm, Docker, a kubelet, Python, Node.js and Java work through the gateway unchanged (outside.md).
- Q62 Past each limit of size or number, the guest gets the listed status (outside.md).

### Machines

- Q63 Jumps, skews, disk faults, reimages and several CPUs are saved, replayed and alike in siblings (P166).
- Q64 A jump or skew moves only wall clocks, outlasts reboots, and comes before any later command. Machines with no skew agree within 1 ms (faults.md).
- Q65 A disk's faults outlast reboots and `heal()`, and root cannot undo them. A failed request reads or writes nothing (faults.md).
- Q66 A filled disk still takes reads and writes to blocks that hold data, and a discard gives room back (faults.md).
- Q67 A reimaged machine has its first disk, and keeps its name, address, sizes and skew. A destroyed one refuses `reboot` and `reimage` (faults.md).
- Q68 With up to eight CPUs, a race ends alike in every ordinary fork, and reseeded forks try other schedules that replay (amd64.md).
- Q69 A cluster can have 64 machines, each with its own sizes and zone, and one may start off (environments.md).
- Q70 A cluster is powered on at its environment's date, which `environment.lock` pins (environments.md).
- Q71 The bundled Kubernetes enforces NetworkPolicy, and gives LoadBalancer services an address (kubernetes.md).

### Training

- Q72 A look leaves no trace and takes no guest time. Siblings that share looks, actions and scores get what they would alone (training.md; P164).
- Q73 An episode that moves keeps its id and labels. One that is protected, paused, attached or given other inputs never moves (training.md).
- Q74 A look that raises does not void its episode (training.md).
- Q75 If a host is lost while it judges, the judge begins again (CHANGELOG.md).
- Q76 A reward that is lost only to a `keep` value that changes by itself is an error (writing-a-task.md).
- Q77 `check-task` finds a goal that the fault does not break, a fault that heals, a fix that fails, and dependence on chance (writing-a-task.md).
- Q78 A task can start from a saved file, an export, a kept environment or a stopped cluster, which it does not change (writing-a-task.md).
- Q79 A replay on another build of the environment says so before its first step (evaluation.md).
- Q80 A right repair of the Swarm's mesh earns 1 whenever it is made. A program, link or folder that was changed through the raw disk earns 0 (CHANGELOG.md).
- Q81 Each older task's name gives the task that it gave. `zones`, `kubernetes-policies` and the level `diagnosis` are new (training.md).
- Q82 In `kubeconfig` and `docker_host`, a tool that sleeps finds that as much guest time has passed, within half a second. Leaving the block raises `Overloaded` past `max_lag`, and any failure of the fleet (real-clients.md).
- Q83 A guest cannot have the user's kubectl run a program (real-clients.md).
- Q84 Each phase of a Harbor trial has the task's network policy, and the agent gets a dummy in place of its key. A model's outage leaves no reward (adapters.md).

### Gateways and deployment

- Q85 E2B's SDK works unchanged for the listed calls, and any other gets status 501 (e2b.md).
- Q86 Through that gateway a failure of the fleet is an exception, never an exit code. Sandboxes and built templates outlast the gateway (e2b.md).
- Q87 The gateway needs a key, reaches only its own sandboxes, and gives tokens that are good for one sandbox (e2b.md).
- Q88 `coppice job` restores the last job's protected clusters with their ids, labels and digests, and saves them every ten minutes and at the end (slurm.md).
- Q89 A job refuses a second one on the same folder, stops at a damaged save, keeps an earlier save if nothing is protected, and exits with the listed codes (slurm.md).
- Q90 The package runs on glibc 2.34 with no root or home, from a read-only folder (deployment.md).
- Q91 The Helm chart's pods need no root or capabilities, and installing again goes on from the volumes (helm.md).
