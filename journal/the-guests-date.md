# The guests' date, and moving their clocks

Every cluster lived in 2030, so a real benchmark's oracles failed a healthy node ("still skewed by 93911607s"), and fresh certificates had expired inside.
An environment now chooses its date, and jumps and skews are inputs. The host keeps one number for each machine, and init and the agent add it to the wall clock.

## Which date

| option | for | against |
|---|---|---|
| The host's time at each create | Closest to kind. | No two creates are alike, and no boot can be cached. |
| Boot once, and jump to today at each create | Cached, and nearly current. | Two creates differ again. A Swarm's node certificates last 90 days and kubeadm's a year, so an old cache would break in silence. |
| **The day of the first build, pinned** | Cached, the same for colleagues, and near today. | It falls behind. The user can `jump`. |

An environment with a `base` keeps the base's date. Otherwise each user's first build would boot Kubernetes again, which costs about 30 core-minutes, for a difference of days.

The client writes the pin, because the folder is the client's. The host only reads it. A lock without a date was written by an earlier release, and a built folder without a lock too, so both keep 2030.
An older environment with neither cannot be told from a new one, and moves to today.

The image used to be configured on 2029-12-31, so its accounts and certificates would all have been from the future. It is now configured on 2026-01-01.
`make-images` in `kubernetes` clamped file times to 2029-12-30, which did nothing on an earlier date. It now resets the times of just the files that were made since the boot.

Two parts of the daemon had the epoch as a constant: the times in a capture, and `diff --files`, which hashes the files that changed since the clusters parted. The engine now tells them.
One generated task expired a database role with `VALID UNTIL '2029-12-31'`, which would have been no fault at all in 2027.

## How a shift reaches a guest

| option | why not |
|---|---|
| A real-time clock device | Linux reads it only at boot, so the agent would be needed anyway. It would be a driver and a device on two boards. |
| The client runs `date -s` | It loses the time between reading and setting, is cured by a reboot, and fails on a machine that is off. |
| Send each shift as a difference | An agent that dies loses it, or its successor makes it twice. |
| Set the clock to date + guest time + shifts | It can be repeated safely, but a jump would undo a model's own repair of a skew. |
| **Send the sum, and let the guest add what it lacks** | |

The guest has to remember what it has added in this boot. A file in `/run` would not survive `rm -rf`, so it is in System V shared memory.
`adjtimex` with `ADJ_SETOFFSET` adds in one step, so no error builds up.

The host sends the sum whenever there has ever been a shift, even if it is zero. With "only if it is not zero", a skew of +1 h and then -1 h, with the agent killed in between, would leave the hour in place.

systemd resets a clock that is before its own release, or more than 15 years after it. The agent starts too late to undo that, since other services start with it.
A generator runs after the reset and before any unit, so init installs the agent as one. The test skews by -4,000 and +9,000 days, and reads the date in the first unit.
