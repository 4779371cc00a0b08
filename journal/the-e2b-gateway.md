# A gateway for E2B's API

Trainers such as slime call E2B's SDK, and cannot be given another sandbox without a patch.
A gateway now answers that SDK from a fleet. A template is a stepped cluster, a sandbox is a live fork, and every call in a sandbox is a shell script under `chroot`.
It has been tested with the SDK, and with no real trainer.

## Where an image's commands run

| | why not |
|---|---|
| `docker exec`, as in Harbor's adapter | A kill would end Docker's client and leave the command running. Each call would also start a Go program in the emulator. |
| `nsenter` into a running container | It takes only numeric users, and a policy that kills the container's first process would end the sandbox. |
| Unpacking the image into a folder | It writes every file a second time. |
| **`chroot` into the image's mounted layers** | Chosen. Docker mounts them once, and is then stopped. |

We built only the last. It is also what E2B does, where an image is a machine's root. An environment's sandbox is the same with `/` as its root, so there is one mechanism.

Files go through scripts too, and not through `Machine.read`. Seen from outside the `chroot`, an absolute link in an image leads to the machine's own file.
Each script first prints its process id. So a trainer gets the guest's real id, and a wrong user or folder is an error, and not an exit code.

## What was wrong at first

- **We meant to keep all state in labels.** They hold 1 KiB, which an image's variables can fill. Those are now in a file in the guest, which forks inherit.
- **We assumed that a streamed command ends as `OutsideUnavailable` after a failed download.** Only an awaited one does, and the first test of an outage got exit code 0.
  Attaching every command would not do: a server in the background would take the failure, and tell of it only at its own end. So the gateway runs `true` after each command, and keeps any failure for good.
- **Each `create` renewed its template's time to live.** Four at once collided in the journal and were sent again. A template is now renewed once a minute.

A reader who had not written it then found four faults with the real SDK.

- The administrator's gateway listed every user's templates, and could delete them.
- `set_timeout` on a paused sandbox had it pruned.
- A background server blocked in a fork, or after a restart of the gateway, once its output filled the window. A label now lists lasting commands, and the gateway reads them there too.
- An image's `LD_PRELOAD` reached `chroot`, whose warning broke the answer to `stat`.

## Speed

The SDK called sandboxes of `minimal`, in the testing build, on four cores of a machine whose load was 96 on 32. These are medians, with the worst in brackets.

| | n | through the gateway, ms | the client itself, ms |
|---|---|---|---|
| `create` and `kill` | 20 | 25 (42) | |
| `true`, in a login shell | 20 | 33 (129) | 16 (21) |
| Writing a small file, and reading it | 20 | 27 (36), and 19 (24) | |
| Writing 32 MiB | 3 | 838 (841) | 519 (616) |
| Reading 32 MiB | 3 | 752 (806) | 503 (564) |
| 48 at once: create, `true` and kill | 3 | 1,133 (1,201) | |

We did not time the probe for failures alone, nor a sandbox of an image.

## What is left

The SDK keeps a command's timeout by the trainer's clock, so an outage of the fleet can look like a slow policy. The gateway cannot mend that.
`get_host` gives plain HTTP, and a trainer that puts `https://` before it needs a change.
