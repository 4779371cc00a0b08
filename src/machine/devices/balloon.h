#pragma once

#include "machine/devices/virtio.h"

namespace coppice {

// A balloon that never inflates. It is here for free-page reporting: what the guest says that it
// has freed turns back into holes.
class BalloonDevice final : public VirtioDevice {
 public:
  BalloonDevice(VirtioState& state, GuestRam& ram);

 private:
  uint64_t Notify(unsigned queue) override;
};

}  // namespace coppice
