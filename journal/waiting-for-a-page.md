# Waiting for a page

**A thread that waits for a page keeps its slot for 1 ms, and lends it only then. A starved task that has to give way keeps the rest of its turn.
In a trial on a saturated host, keeping the slot took a local fault from 1.7 ms to 0.22.**

## The problem

A fault lent its slot at once. On a busy host another thread took the slot and the CPU, and the first then had to win a CPU back from the kernel.
99% of a far sibling's faults are served by the local disk, so nearly all of their time was that wait.

Each return also made one thread too many, and the first to finish a step gave up its slot. That ended the turn of a starved command too, and the turn counted as had.
With thousands of faults a second, a command that was assured of half of an equal share got next to nothing.

## Options

- **Never lend.** That was the trial. A dead peer would then hold a slot for each thread that asks it.
- **The alarm thread takes the slot away.** Every fault would have to wake that thread to set its timer.
- **The waiting thread polls its socket with a deadline.** It costs one `ppoll`, which the engine's filter now allows. We built this.

The first millisecond is charged to the cluster, since it held the slot. A fetch from a peer wastes that millisecond of a CPU.
Lending at once after a slow fetch would save it, but a wait that has lent its slot includes winning a CPU back, so every later wait would look slow too. We did not build it.

## The starved turn

Exempting starved turns from the excess of threads would have mended one cause. Requests end such turns as well, so the turn is now kept whatever interrupts it:
the task is queued again at the same rank, until it has had its 20 ms. Beside eight rollouts that took 11,700 faults a second on two threads,
a command had 1.8 s of CPU time in 30 s, where half of an equal share is 3.3 s. Other programs were using the same two cores, and we ran it once.

## Paused clusters that are advanced

An advance ran all of its paused clusters at once, on reservations of 64 KiB a machine. The TLBs of 480 then took a whole budget of 1 GiB, and they made no progress in 90 s.

Refusing the call would have broken programs that work with fewer. Reserving for real would have let an advance refuse other clients' forks. So a paused cluster borrows room,
and a loan counts against other loans alone. It passes on after a second, so that one client's long advance does not hold up another's short one.
The 480 now take 22 s at once, and 26 s in batches of 16 (one run).
