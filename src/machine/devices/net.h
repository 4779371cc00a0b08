#pragma once

#include "machine/devices/outbox.h"
#include "machine/devices/virtio.h"

namespace coppice {

using MacAddress = std::array<uint8_t, 6>;

// The Ethernet card. It holds no frames: one is either in the guest's RAM, or outside the machine.
class NetDevice final : public VirtioDevice {
 public:
  NetDevice(VirtioState& state, GuestRam& ram, const uint64_t& now_cycles, uint64_t cycles_per_ns,
            const MacAddress& mac, Outbox& outbox);

  // False if the guest has no buffer. A frame that is longer than the buffer is taken and lost.
  bool Deliver(std::string_view frame);

 private:
  std::string Configuration() const override { return BytesOf(mac_); }
  uint64_t Notify(unsigned queue) override;

  const uint64_t& now_cycles_;
  const uint64_t cycles_per_ns_;
  const MacAddress& mac_;
  Outbox& outbox_;
};

}  // namespace coppice
