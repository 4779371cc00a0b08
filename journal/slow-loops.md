# The costliest loops of instructions

**Decision:** make each slow path fast where that is invisible, and from machine version 3 charge guest time for what the guest itself decides.
The worst loop fell from 40,000 host seconds a guest second to about 1,000, stores across a page from 142 to 14, and subnormal divides from 65 to 15.
The goal of 20 is still missed by loops that miss the TLB at nearly every instruction, since a miss is invisible and cannot be charged for.
