# Jumbo frames vanished, and were counted as delivered

**W07 of ee228749's list. After `ip link set eth0 mtu 9000`, every frame over 1,518 bytes was lost, yet `links` counted it as delivered and `capture` showed it received.
From machine version 5 the network card spreads a frame over as many buffers as it needs.**

**Found by** a model that tested the tools that explain a rollout.

**How it showed.** Twenty pings of 8,000 bytes got no answer, and the receiver's kernel counted no packet, drop or error.

**The cause.** The card stated no MTU, so Linux allowed any, but gave it buffers of 1,518 bytes. `Deliver` returned a `bool`, whose `true` meant both "delivered" and "discarded".

**The fix.** The card offers virtio's merged buffers. `Deliver` tells three outcomes apart, and a frame that a driver can never take counts as dropped. One frame reads at most two tables' worth of descriptors, however the driver has chained them.
Stating an MTU of 1,500 would have been less code, but it refuses what real networks allow.

**What it costs.** A new machine version, so each environment is booted again. Linux receives by another path of its driver.

**What remains.** The counts are part of a cut, so clusters of versions 2 to 4 went on counting such a frame as delivered, [until later](old-machines-counted-lost-frames-as-delivered.md). Their receiver's capture now leaves it out.

**The tests.** `test_injected_faults.py: jumbo`, on both architectures, and `net_test.cc`. The pin is `board/merged-buffers`.
