# A group's first commands

**Decision:** a guest thread that finds another on its CPU moves to a free one, and short commands on several machines take threads from clusters that nobody waits for.
An 18-way fork on 6 cores is usable after 65 ms on average, against 76.
