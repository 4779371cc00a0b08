# Two tasks were judged too soon

**`firewall` and `power-cut` look again for about 28 guest seconds, unless waiting plainly cannot help. Found by a tester of the clients.**

## How it showed
`power-cut` paid 0 for `systemctl enable docker; reboot`, and `firewall` for the right rule followed by `systemctl restart docker`. Both scored 1 after 20 idle guest seconds.

## The cause
`power-cut` looked once, while m4 was shutting down. `firewall` looked for 3.5 s, and Swarm takes longer to replace a replica.

## The fix
Both have more looks. `firewall` stops if m3's rules stay as the fault left them for 3 s, and `power-cut` unless [a machine is booting](new-the-judge-gave-up-during-a-boot.md).

A tester of the fix found two faults in its first form. It gave up at once on a repair that was a moment from happening.
And with more looks, a rule that dropped a tenth of the overlay's packets was paid in 23 tries of 24, up from 13. So the goal now also takes 249 requests through m3.

## The tests
The repairs "enable, and reboot", "repair, and restart Docker" and "repair in a moment" in `tests/task_attempts.py`, and the cheat "let most of the overlay through".

## What it costs
An attempt at `firewall` that changes the rules and fails is looked at four times, and not twice, and a good look makes 249 more requests.
