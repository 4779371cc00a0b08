#pragma once

#include "machine/devices/virtio.h"

namespace coppice {

// A stream of random-looking words that depends on its seed alone. It is no secret from whoever
// knows the seed, or holds a sibling.
struct RandomStream {
  uint64_t seed = 0;
  uint64_t position = 0;

  uint64_t Next();
  void Reseed(uint64_t more) {
    seed = Next() ^ RandomStream { more }.Next();
  }
};

// The guest's source of entropy.
class RngDevice final : public VirtioDevice {
 public:
  RngDevice(VirtioState& state, GuestRam& ram, RandomStream& random);

 private:
  uint64_t Notify(unsigned queue) override;

  RandomStream& random_;
};

}  // namespace coppice
