# A port that a rare match closed earned nothing

**`firewall` paid 0 if the console was closed only by `iprange`, `u32` or `bpf`.
The proof now follows all three.** It is what remained of K22 of ee228749's list.

**Who found it.** The model that fixed the judges.

**The cause.** A match that the proof does not know may go either way, so it cannot be what drops a packet.

**The fix.** All three compute a number from bits of a header, and compare it with ranges. The proof keeps where each bit came from, and decides the comparison for every packet that it stands for.
A rule that takes the port from a fixed offset still earns 0, rightly: an option of IP's moves the port.

**What it costs.** Nothing, without such rules. Only the first 32 are followed, which bounds the trainer's time.

**What remains.** Classic BPF's scratch memory and arithmetic count as unknown. So does any other match that is not listed in `xtables.py`.

**The test.** `test_closed_port.py`, `rare_match`, with five rules that close the port and six that nearly do.
