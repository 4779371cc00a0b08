# Compressing resting clusters in RAM

**When memory is short, a cluster that has rested for 10 s is compressed a page at a time, by zstd, against its nearest relative's page.**
A page then takes 360 bytes, against 648 by zstd alone and 909 by LZ4. It costs 6.5 µs to compress, and 2.6 to restore with its base at hand.
