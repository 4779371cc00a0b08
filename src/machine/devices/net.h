#pragma once

#include "machine/devices/outbox.h"
#include "machine/devices/virtio.h"

namespace coppice {

using MacAddress = std::array<uint8_t, 6>;

// What became of a frame that a machine was offered.
enum class Delivery {
  kNoBuffer = 0,  // Nothing has changed, and it can be offered again.
  kDelivered,
  kTooLong,  // For the buffers that this driver gives, so it is lost.
};

// The Ethernet card. It holds no frames: one is either in the guest's RAM, or outside the machine.
class NetDevice final : public VirtioDevice {
 public:
  NetDevice(VirtioState& state, GuestRam& ram, const uint64_t& now_cycles, uint64_t cycles_per_ns,
            const MacAddress& mac, Outbox& outbox, uint32_t machine_version);

  // From machine version 5, a frame takes as many buffers as it needs, if the driver agrees.
  Delivery Deliver(std::string_view frame);

 private:
  std::string Configuration() const override { return BytesOf(mac_); }
  uint64_t Notify(unsigned queue) override;

  const uint64_t& now_cycles_;
  const uint64_t cycles_per_ns_;
  const MacAddress& mac_;
  Outbox& outbox_;
  const uint64_t offered_features_;
};

}  // namespace coppice
