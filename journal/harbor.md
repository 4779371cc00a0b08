# Harbor's tasks

**A task becomes a Compose project, `coppice init --from` converts that, and each trial forks the result.** An early trial of 23 lines ran commands straight in a machine and ignored the task's Dockerfile, so no real task could pass.

| choice | options | why |
|---|---|---|
| Making the start | Write an `environment.toml` in Python, or reuse the converter. | Tasks have sidecars, mounts and health checks, which the converter already carries. It costs a need for Compose on the client, which Harbor's users have. |
| Reaching a container | Harbor's own layer over `docker compose`, or our own over `docker exec`. | A `true` took 0.42 and 0.33 s. That gain did not pay for a second copy of Harbor's transfers and sidecar calls. |
| A task that asks for the internet | Run it, warn, or refuse. | That is Harbor's default, and a test that cannot download its tools writes the reward 0. So such a trial is refused until the user says that it needs none. |
| A failure of the fleet | Raise it once, or at every later call. | Harbor runs the verifier after an agent's exception: a mistake in our own test agent earned a plain 0. So the failure is kept, and the verifier meets it too. |
| Sharing a start | The cache of `coppice.rl`, or one for each process. | That cache needs a quick create and a key that covers everything. Harbor's hash leaves out modes and links, and a cold create takes minutes. The environments' cache already makes a second process's start cheap. |

Two first tries were wrong. Refusing in the constructor ended Harbor's whole job, not one trial. And Harbor asks for logs even after a failed start, which needed an error of its own.
The check of promises then found agents' keys in `coppice history`, because Harbor passes variables as arguments.

## Measured

This ran once, on nine cores shared with other work, with an image of Debian 12 and tmux pulled from a registry on loopback. Harbor's Terminus 2, given a scripted model that types `sleep 3; …` and waits 6 s, earned 1 in four trials of four, in 89 s with the cold start.

| | seconds |
|---|---|
| a later job's start, from the cache | 6.6 |
| uploading one byte | 0.29 |
| uploading 50 MiB; downloading it | 1.5; 2.7 |

No published task was run, since their base images could not be had. Harbor 0.26 is the newest release whose requirements could be installed.
