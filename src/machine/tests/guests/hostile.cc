// Each device, and the processor, abused.

#include <linux/virtio_blk.h>

#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/virtio.h"
#include "machine/tests/dice.h"
#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"

namespace bare {
namespace {

constexpr uint64_t kRamEnd = kRam + (64 << 20);
constexpr uint32_t kIndirectFeature = 1 << 28;

// Each of these spoils a good request to write the first sector.
void (*const kSpoilers[])(Queue&) = {
    [](Queue& q) { q.descriptors[1].next = 1; },
    [](Queue& q) { q.descriptors[2].flags |= Queue::kNext, q.descriptors[2].next = 2; },
    [](Queue& q) { q.descriptors[1].next = Queue::kSize; },
    [](Queue& q) { q.descriptors[1].address = 0; },
    [](Queue& q) { q.descriptors[1].address = kUart; },
    [](Queue& q) { q.descriptors[1].address = kRamEnd - 1; },
    [](Queue& q) { q.descriptors[1].address = -256; },
    [](Queue& q) { q.descriptors[1].bytes = -512; },
    [](Queue& q) { q.descriptors[1].bytes = 511; },
    [](Queue& q) { q.descriptors[2].address = kRamEnd; },
    [](Queue& q) { q.descriptors[2].bytes = 0; },
    [](Queue& q) { q.descriptors[2].flags = 0; },
    [](Queue& q) { q.descriptors[0].flags |= Queue::kDeviceWrites; },
    [](Queue& q) {
      q.descriptors[0] = {AddressOf(q.descriptors), 16, Queue::kIndirect};
    },
    [](Queue& q) {
      q.descriptors[0] = {kRamEnd - 8, 16, Queue::kIndirect};
    },
    [](Queue& q) {
      q.descriptors[0] = {kFreeMemory, 0, Queue::kIndirect};
    },
    [](Queue& q) { q.available.index += 1000; },
};

CASE(MalformedRequestWritesNothing) {
  static Queue queue;
  const Device disk(Slot::kBlock);
  for (const auto& spoil : kSpoilers) {
    virtio_blk_outhdr header = {.type = VIRTIO_BLK_T_OUT};
    uint8_t data[512] = {0xaa}, status = 0xff;
    disk.Start(kIndirectFeature & disk[VIRTIO_MMIO_DEVICE_FEATURES], {&queue});
    queue.descriptors[0] = {AddressOf(&header), sizeof(header), Queue::kNext, 1};
    queue.descriptors[1] = {AddressOf(data), sizeof(data), Queue::kNext, 2};
    queue.descriptors[2] = {AddressOf(&status), 1, Queue::kDeviceWrites};
    spoil(queue);
    queue.Publish(0);
    REQUIRE_EQ(status == VIRTIO_BLK_S_OK ? &spoil - kSpoilers : -1, -1);

    // After a reset it works again.
    disk.Start(0, {&queue});
    header.type = VIRTIO_BLK_T_IN;
    queue.Transact({ToDevice(&header, 16), FromDevice(data, 512), FromDevice(&status, 1)});
    REQUIRE_EQ(status, VIRTIO_BLK_S_OK);
    REQUIRE_EQ(data[0] != 0 ? &spoil - kSpoilers : -1, -1);
  }
}

CASE(RingThatLeavesMemoryIsRefused) {
  static Queue queue;
  const Device random(Slot::kRandom);
  for (uint32_t part :
       {VIRTIO_MMIO_QUEUE_DESC_LOW, VIRTIO_MMIO_QUEUE_AVAIL_LOW, VIRTIO_MMIO_QUEUE_USED_LOW}) {
    for (uint64_t address : {kRamEnd - 2, kRamEnd - 8, kRam - 8, uint64_t{0}}) {
      random.Start(0, {&queue});
      random[part] = address;
      queue.Offer({{kFreeMemory, 8, /*device_writes=*/true}});
      REQUIRE(random[VIRTIO_MMIO_STATUS] & VIRTIO_CONFIG_S_NEEDS_RESET);
      REQUIRE_EQ(At<uint64_t>(kFreeMemory), 0);
    }
  }
}

// Rings the disk's doorbell once, for as many large writes as fit in a ring. Their data is not
// aligned, so it has to be copied.
HOSTED_CASE(WriteAllAtOnce) {
  constexpr uint16_t kSize = 256;
  constexpr uint32_t kBytes = (4 << 20) - kPage;
  static Queue unused;
  static Queue::Descriptor descriptors[kSize];
  static uint16_t available[2 + kSize], used[2 + 4 * kSize];
  const Device disk(Slot::kBlock);
  disk.Start(0, {&unused});
  disk[VIRTIO_MMIO_QUEUE_NUM] = kSize;
  disk[VIRTIO_MMIO_QUEUE_DESC_LOW] = AddressOf(descriptors);
  disk[VIRTIO_MMIO_QUEUE_AVAIL_LOW] = AddressOf(available);
  disk[VIRTIO_MMIO_QUEUE_USED_LOW] = AddressOf(used);

  descriptors[0] = {kRamEnd - 1, 1, Queue::kDeviceWrites};
  for (uint16_t i = 1; i < kSize; ++i) {
    const uint64_t header = kFreeMemory + 16 * (i - 1);
    At<uint64_t>(header) = VIRTIO_BLK_T_OUT;
    At<uint64_t>(header + 8) = i * (kBytes / kSectorBytes) + 1;
    descriptors[i] = {header, 16 + kBytes, Queue::kNext, 0};
    available[2 + available[1]++] = i;
  }
  asm volatile("fence" ::: "memory");
  disk[VIRTIO_MMIO_QUEUE_NOTIFY] = 0;
}

// Offers nearly good requests to every device, and writes nearly good values to every register. It
// checks nothing: the host must survive it, and get the same state every time.
class Vandal {
 public:
  void Step() {
    const int slot = dice_.Below(5);
    const Device device{Slot(slot)};
    Queue* const q = queues_[slot];
    if (!started_[slot] || dice_.OneIn(6)) {
      device[VIRTIO_MMIO_DEVICE_FEATURES_SEL] = 0;
      const uint32_t offered = device[VIRTIO_MMIO_DEVICE_FEATURES];
      device.Start(dice_.OneIn(2) ? offered : offered & dice_.Bits(),
                   {&q[0], &q[1], &q[2], &q[3], &q[4], &q[5]});
      started_[slot] = true;
    }
    if (dice_.OneIn(4)) Poke(device);
    constexpr int kQueueCounts[] = {1, 2, 1, 3, 6};
    Request(q[dice_.Below(dice_.OneIn(10) ? 6 : kQueueCounts[slot])]);
  }

 private:
  static constexpr uint64_t kPlayground = kRamEnd - (1 << 20);

  void Request(Queue& queue) {
    const uint16_t count = dice_.Between(1, 4), readable = dice_.Between(0, count);
    for (uint16_t i = 0; i < count; ++i) {
      const uint16_t flags = (i + 1 < count ? Queue::kNext : 0) | (i < readable ? 0 : 2);
      const uint32_t bytes = dice_.Pick({0, 1, 8, 16, 16, 512, 513, 4096, 8192, 70'000});
      queue.descriptors[i] = {Address(), Mostly(bytes), Mostly(flags), Mostly<uint16_t>(i + 1)};
      if (queue.descriptors[i].address - kPlayground < (1 << 20) - 16) {
        // It passes for the header of a disk request, a range to discard or a console message.
        auto* const words = &At<uint64_t>(queue.descriptors[i].address);
        words[0] =
            Mostly(dice_.Pick<uint64_t>({0, 1, 4, 8, 11, 13, 0x1'0003'0000'0001, 1ULL << 48}));
        words[1] = Mostly(dice_.Pick({0, 8, 32'760, 32'767}) + uint64_t{0});
      }
    }
    if (dice_.OneIn(8)) {
      queue.descriptors[8] = {AddressOf(queue.descriptors), Mostly(16U * count), Queue::kIndirect};
      return queue.Publish(8);
    }
    queue.available.index = Mostly(queue.available.index);
    queue.available.event = dice_.Below(4);
    queue.Publish(Mostly<uint16_t>(0));
  }

  void Poke(const Device& device) {
    const uint64_t code =
        dice_.Pick({CODE("sw a1, (a0)"), CODE("sw a1, (a0)"), CODE("sw a1, (a0)"),
                    CODE("lw a0, (a0)"), CODE("sb a1, (a0)"), CODE("lh a0, (a0)"),
                    CODE("sd a1, (a0)"), CODE("ld a0, (a0)"), CODE("amoadd.w a0, a1, (a0)")});
    const uint64_t address = dice_.Pick<uint64_t>(
        {device.base() + dice_.Pick({0x30, 0x38, 0x44, 0x50, 0x70, 0x80, 0x84, 0x90, 0xa0, 0xa4}),
         device.base() + dice_.Below(0x180), device.base() + 0xffc + dice_.Below(8),
         kUart + dice_.Below(12),
         kPlic + dice_.Pick({0, 0x1000, 0x2000, 0x200000}) + 4 * dice_.Below(40),
         kPlic + dice_.Below(64 << 20)});
    device[VIRTIO_MMIO_QUEUE_SEL] = Mostly<uint32_t>(dice_.Below(2));
    Attempt(code, {address, dice_.Pick({dice_.Edgy(), dice_.Below(40), Address()})});
  }

  uint64_t Address() {
    if (dice_.OneIn(30)) return dice_.Pick({kRamEnd, kRam, uint64_t{0}}) - dice_.Below(20);
    return kPlayground + (dice_.Below(1 << 20) & dice_.Pick({~0ULL, ~4095ULL}));
  }

  template <typename T>
  T Mostly(T value) {
    return dice_.OneIn(40) ? static_cast<T>(dice_.Edgy()) : value;
  }

  coppice::Dice dice_{NumberArgument("seed")};
  Queue queues_[5][6];
  bool started_[5] = {};
};

HOSTED_CASE(Vandalize) {
  static Vandal vandal;
  for (;;) vandal.Step();
}

// The host has put four pages of random instructions at kNoise. After each trap, this drops back in
// somewhere among them, in some mode, with some registers pointing at them.
HOSTED_CASE(RunNoise) {
  constexpr uint64_t kNoise = kFreeMemory + kMegapage;
  static coppice::Dice dice(NumberArgument("seed"));
  static AddressSpace space;
  space.Activate();
  OnTrap([](Trap& trap) {
    trap.status = dice.Pick({kAsUser, kAsSupervisor, kAsSupervisor | kInterruptsWereOn}) ^
                  dice.Pick({0, 0, 0, 1, 3}) << 13;
    const uint64_t base = trap.status & kWasSupervisor ? kNoise : ForUser(kNoise);
    trap.pc = base + 4 * dice.Below(kPage);
    for (int i = 0; i < 8; ++i) {
      // One in sixteen of these is in the code, and the rest beyond it.
      const uint64_t address = base + 8 * dice.Below(8 * kPage);
      trap.x[dice.Between(1, 31)] = dice.OneIn(4) ? dice.Edgy() : address;
    }
    CSR_CLEAR(sip, kSoftwareInterrupt);
    CSR_WRITE(sie, kTimerInterrupt | kSoftwareInterrupt);
    SetTimer(Now() + dice.Between(40, 300));
  });
  asm volatile("ebreak");
}

}  // namespace
}  // namespace bare
