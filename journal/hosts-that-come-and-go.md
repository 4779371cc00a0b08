# Hosts that come and go

An ephemeral host runs clusters, and no copy on its disk counts. The fleet forgets it a minute after it is down and its clusters have gone.
Before, three spot machines that vanished together could take all three copies of a checkpoint, and each had to be drained by hand.

| option | why not, or why |
|---|---|
| Put all spot machines in one rack | An object would have one copy among them, and so only two that last. A rack is also a preference, and gives way when other hosts are slow. |
| Drain a host when it gets notice | A machine can vanish with no notice, and a drain's copying has no bound. |
| Leave them out of every count of copies | Kept. A drained host's copies were already left out, so the change is mostly to tell hosts that take clusters from hosts that keep copies. |

- An ephemeral host sends each checkpoint to three hosts, where another sends it to two. The other hosts take all of that traffic and disk. We have not measured how many ephemeral hosts three of them can serve.
- Its stored objects are in the care of the hosts that stay. So its coming and going starts no count of copies.
- Failover waits 15 s longer if most hosts are missing, since they may be restarting. Ephemeral hosts do not count as missing.
- A host cannot become ephemeral by a restart. Its copies would stop counting at once, and it would then be forgotten, perhaps with a last copy.
- It keeps a checkpoint that it made for as long as the journal names it, although that copy does not count. Nothing trims those.

The goal that a host's clusters wait at most 2 s after 30 s of notice was not measured. The hand-over is that of any host, which last gave waits of up to 4.1 s on thirty hosts.
