#pragma once

#include "machine/devices/agent_port.h"
#include "machine/devices/balloon.h"
#include "machine/devices/block.h"
#include "machine/devices/net.h"
#include "machine/devices/rng.h"

namespace coppice {

// The virtio devices that every board has, side by side in one range of addresses.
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
        agent_(registers.virtio[kAgentSlot], ram, outbox) {}
  VirtioDevices(const VirtioDevices&) = delete;
  VirtioDevices& operator=(const VirtioDevices&) = delete;

  NetDevice& net() { return net_; }
  AgentPort& agent() { return agent_; }

  // As in VirtioDevice. `offset` is below kVirtioBytes.
  std::optional<uint64_t> Load(uint64_t offset, unsigned bytes) const {
    return slots_[offset / kVirtioSlotBytes]->Load(offset % kVirtioSlotBytes, bytes);
  }
  std::optional<uint64_t> Store(uint64_t offset, unsigned bytes, uint32_t value,
                                const Stalls& stalls) {
    return slots_[offset / kVirtioSlotBytes]->Store(offset % kVirtioSlotBytes, bytes, value,
                                                    stalls);
  }

 private:
  BlockDevice block_;
  NetDevice net_;
  RngDevice rng_;
  BalloonDevice balloon_;
  AgentPort agent_;
  const std::array<VirtioDevice*, kSlotCount> slots_ = {&block_, &net_, &rng_, &balloon_, &agent_};
};

}  // namespace coppice
