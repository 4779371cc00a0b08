# Two tasks were judged too soon

**`firewall` and `power-cut` look again for about 28 guest seconds, unless waiting plainly cannot help. Found by a tester of the clients.**

## How it showed
`power-cut` paid 0 for `systemctl enable docker; reboot`, and `firewall` for the right rule followed by `systemctl restart docker`. Both scored 1 after 20 idle guest seconds.

## The cause
`power-cut` looked once, while m4 was shutting down. `firewall` looked for 3.5 s, and Swarm takes longer to replace a replica.

## The fix
Both have more looks. `firewall` stops if m3's rules are as the fault left them, and `power-cut` unless [a machine is booting](bug-new-the-judge-gave-up-during-a-boot.md).

## The tests
The repairs "enable, and reboot" and "repair, and restart Docker" in `tests/task_attempts.py`.

## What it costs
An attempt at `firewall` that changes the rules and fails is looked at four times, and not twice.
