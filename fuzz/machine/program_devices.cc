// The statements of a driver that is mostly right, and transfers over its own code and tables.

#include "fuzz/machine/program.h"
#include "machine/riscv/cpu/csr.h"

namespace coppice::riscv {
namespace {

using namespace arena;

constexpr std::array<unsigned, kSlotCount> kQueueCounts = {1, 2, 1, 3, 6};
constexpr uint16_t kQueueSize = 16;
// Of each queue's three parts, together.
constexpr uint64_t kRingBytes = 512;
constexpr uint64_t kAvailable = 256;
constexpr uint64_t kUsed = 320;
constexpr int64_t kNotify = 0x50;

struct Descriptor {
  static constexpr uint16_t kHasNext = 1;
  static constexpr uint16_t kDeviceWrites = 2;

  uint64_t address;
  uint32_t bytes;
  uint16_t flags;
  uint16_t next;
};

uint64_t RegistersOf(unsigned slot) {
  return kDevices + kVirtioRegion.base + slot * kVirtioSlotBytes;
}

}  // namespace

// Leaves it as a driver would have, and returns its number among all queues.
uint64_t Program::StartQueue(unsigned slot, unsigned queue) {
  uint64_t number = queue;
  for (unsigned before = 0; before < slot; ++before) number += kQueueCounts[before];
  const uint64_t ring = kRamBase + kRings * kPageBytes + number * kRingBytes;
  VirtioState& device = state_.riscv().virtio[slot];
  device.status = VirtioState::kDriverOk | VirtioState::kFeaturesOk;
  device.queues[queue] = {ring, ring + kAvailable, ring + kUsed, kQueueSize, 1, 0};
  return number;
}

uint64_t Program::Buffer(uint64_t& bytes) {
  const uint64_t page =
      kRamBase + (dice_.OneIn(4) ? SomeEntry() / kPageBytes : Page()) * kPageBytes;
  switch (dice_.Below(12)) {
    case 0: bytes = dice_.Edgy(); return dice_.OneIn(2) ? page : dice_.Edgy();
    case 1: bytes = dice_.Below(2 * kPageBytes); return kRamBase + kMinMemoryBytes - kPageBytes;
    case 2:
    case 3:
    case 4: bytes = dice_.Below(100); return page + dice_.Between(-40, 40);
    case 5:
    case 6: bytes = 512 * dice_.Below(12); return page + 512 * dice_.Below(8);
    default: bytes = kPageBytes * dice_.Between(1, 2); return page;
  }
}

// Makes up the 32 bytes with which a request starts, and returns their address.
uint64_t Program::Header(unsigned slot) {
  const auto sector = [&] {
    return dice_.OneIn(8)   ? dice_.Edgy()
           : dice_.OneIn(4) ? dice_.Below(8 * kDiskPages)
                            : 8 * Page();
  };
  std::array<uint64_t, 4> words = {dice_.Pick<uint64_t>({0, 0, 0, 1, 1, 4, 8, 11, 13, 99}),
                                   sector(), sector(),
                                   dice_.OneIn(8) ? dice_.Edgy() : dice_.Below(40)};
  if (slot == kAgentSlot) {
    const uint64_t port = !dice_.OneIn(8), event = dice_.Pick({0, 3, 6, 6, 9});
    words[0] = port | event << 32 | uint64_t{!dice_.OneIn(8)} << 48;
  }
  const uint64_t offset = kHeaders * kPageBytes + headers_used_++ * sizeof words % kPageBytes;
  Put(state_, offset, words);
  return kRamBase + offset;
}

void Program::Submit() {
  const unsigned slot = dice_.Pick({kBlockSlot, kBlockSlot, kBlockSlot, kNetSlot, kRngSlot,
                                    kBalloonSlot, kAgentSlot, kAgentSlot, kAgentSlot});
  const unsigned queue = dice_.Below(kQueueCounts[slot]);
  const uint64_t number = StartQueue(slot, queue);
  const uint64_t ring = kRings * kPageBytes + number * kRingBytes;

  std::vector<Descriptor> chain;
  if (slot == kBlockSlot || dice_.OneIn(2))
    chain.push_back({Header(slot), dice_.Pick({16U, 16U, 32U})});
  const uint16_t direction = dice_.Below(2) * Descriptor::kDeviceWrites;
  for (uint64_t count = dice_.Below(3); count > 0; --count) {
    uint64_t bytes;
    const uint64_t address = Buffer(bytes);
    chain.push_back({address, static_cast<uint32_t>(bytes), direction});
  }
  if (slot == kBlockSlot || chain.empty()) {
    chain.push_back({kRamBase + (kHeaders + 1) * kPageBytes, 1, Descriptor::kDeviceWrites});
  }
  uint16_t& used = descriptors_used_[number];
  const uint16_t head = used % kQueueSize;
  for (Descriptor& descriptor : chain) {
    const uint64_t index = used++ % kQueueSize;
    descriptor.next = used % kQueueSize;
    if (&descriptor != &chain.back()) descriptor.flags |= Descriptor::kHasNext;
    Put(state_, ring + index * sizeof descriptor, descriptor);
  }

  code_.Set(kT0, kHome + ring + kAvailable);
  code_.OpImmediate("lhu", kA0, kT0, 2);
  code_.OpImmediate("andi", kT1, kA0, kQueueSize - 1);
  code_.Op("sh1add", kT1, kT1, kT0);
  code_.Set(kA1, head);
  code_.Store("sh", kA1, kT1, 4);
  code_.OpImmediate("addi", kA0, kA0, 1);
  code_.Store("sh", kA0, kT0, 2);
  if (dice_.OneIn(8)) return;
  code_.Set(kT0, RegistersOf(slot));
  code_.Set(kT1, queue);
  code_.Store("sw", kT1, kT0, kNotify);
  Mark();
}

void Program::ScribbleOnRing() {
  const uint64_t field = dice_.OneIn(2) ? dice_.Below(32) : kAvailable / 2 + dice_.Below(4);
  code_.Set(kT0, kHome + kRings * kPageBytes + dice_.Below(13) * kRingBytes + 2 * field);
  code_.Set(kT1, dice_.OneIn(2) ? dice_.Below(20) : dice_.Edgy());
  code_.Store(dice_.Pick({"sh", "sh", "sw", "sd"}), kT1, kT0);
}

void Program::DeviceRegister() {
  uint64_t address = RegistersOf(dice_.Below(kSlotCount)) + 4 * dice_.Below(80);
  if (dice_.OneIn(5)) address = kDevices + kUartRegion.base + dice_.Below(9);
  if (dice_.OneIn(4)) {
    address = kDevices + kPlicRegion.base +
              dice_.Pick<uint64_t>({4 * dice_.Below(12), 0x1000, 0x2000, 0x200000, 0x200004});
    code_.Set(kT0, kExternalInterrupt);
    code_.OpImmediate("csrrs", 0, kT0, isa::kSie);
  }
  code_.Set(kT0, address);
  code_.Set(kT1, dice_.Pick({dice_.Below(16), dice_.Edgy(), kRamBase + Page() * kPageBytes}));
  const Encoding& encoding = dice_.OneIn(8)   ? AnyOf(Encoding::kMemory)
                             : dice_.OneIn(3) ? Encoding::Named("lw")
                                              : Encoding::Named("sw");
  code_.Emit(encoding, {.rd = kT1, .rs1 = kT0, .rs2 = kT1});
  Fold(kT1);
}

void Program::Firmware() {
  code_.Set(kA7, dice_.Pick({0x10, 0x54494d45, 0x735049, 0x52464e43, 0x53525354, 0x4442434e}));
  code_.Set(kA6, dice_.Below(dice_.OneIn(2) ? 2 : 8));
  for (const uint32_t argument : {kA0, kA1, kA2}) {
    code_.Set(argument, dice_.Pick({dice_.Below(3), dice_.Edgy(), kRamBase + Page() * kPageBytes}));
  }
  code_.EmitRaw(Listing::kEcall);
  Fold(kA1);
}

}  // namespace coppice::riscv
