#pragma once

#include <memory>
#include <vector>

#include "machine/devices/agent_port.h"
#include "machine/devices/balloon.h"
#include "machine/devices/block.h"
#include "machine/devices/faulty_block.h"
#include "machine/devices/net.h"
#include "machine/devices/rng.h"

namespace coppice {

// The virtio devices that every board has, side by side in one range of addresses, and then
// the data disks of this machine.
class VirtioDevices {
 public:
  // `registers` is an architecture's Registers, and `now_cycles` its clock.
  template <typename Registers>
  VirtioDevices(Registers& registers, const uint64_t& now_cycles, GuestRam& ram, PageTree& disk,
                Outbox& outbox, uint32_t machine_version)
      : block_(registers.virtio[kBlockSlot], ram, disk, registers.disk_capacity_bytes),
        net_(registers.virtio[kNetSlot], ram, now_cycles, registers.cycles_per_ns(), registers.mac,
             outbox, machine_version),
        rng_(registers.virtio[kRngSlot], ram, registers.random),
        balloon_(registers.virtio[kBalloonSlot], ram),
        agent_(registers.virtio[kAgentSlot], ram, outbox) {
    uint64_t start_bytes = disk.size_bytes() - registers.data_disks.capacity_bytes();
    for (DataDisk& each : registers.data_disks.all) {
      data_disks_.push_back(std::make_unique<FaultyBlockDevice>(
          each, ram, disk, start_bytes, registers.random,
          FaultyBlockDevice::Clock{now_cycles, registers.cycles_per_ns()}));
      start_bytes += each.capacity_bytes;
    }
  }
  VirtioDevices(const VirtioDevices&) = delete;
  VirtioDevices& operator=(const VirtioDevices&) = delete;

  NetDevice& net() { return net_; }
  AgentPort& agent() { return agent_; }

  // Whether a device has its registers at this offset from the first's.
  bool Has(uint64_t offset) const {
    return offset < kVirtioBytes + data_disks_.size() * kVirtioSlotBytes;
  }
  // Returns the CPU's cycles that it took.
  uint64_t ServeDueDisks(const Stalls& stalls) {
    uint64_t cycles = 0;
    for (const auto& disk : data_disks_) cycles += disk->ServeIfDue(stalls);
    return cycles;
  }

  // As in VirtioDevice. They require Has(offset).
  std::optional<uint64_t> Load(uint64_t offset, unsigned bytes) const {
    return At(offset).Load(offset % kVirtioSlotBytes, bytes);
  }
  std::optional<uint64_t> Store(uint64_t offset, unsigned bytes, uint32_t value,
                                const Stalls& stalls) {
    return At(offset).Store(offset % kVirtioSlotBytes, bytes, value, stalls);
  }

 private:
  VirtioDevice& At(uint64_t offset) const {
    const uint64_t slot = offset / kVirtioSlotBytes;
    return slot < kSlotCount ? *slots_[slot] : *data_disks_[slot - kSlotCount];
  }

  BlockDevice block_;
  NetDevice net_;
  RngDevice rng_;
  BalloonDevice balloon_;
  AgentPort agent_;
  const std::array<VirtioDevice*, kSlotCount> slots_ = {&block_, &net_, &rng_, &balloon_, &agent_};
  std::vector<std::unique_ptr<FaultyBlockDevice>> data_disks_;
};

}  // namespace coppice
