#include "machine/devices/rng.h"

#include <xxhash.h>

#include "base/units.h"

namespace coppice {
namespace {

constexpr VirtioDevice::Identity kIdentity = {.id = 4, .queue_count = 1, .queue_size = 8};

}  // namespace

uint64_t RandomStream::Next() {
  ++position;
  return XXH3_64bits(this, sizeof *this);
}

RngDevice::RngDevice(VirtioState& state, Mmu& mmu, RandomStream& random)
    : VirtioDevice(kIdentity, state, mmu), random_(random) {}

uint64_t RngDevice::Notify(unsigned queue) {
  return Queue(queue).ServeAll(UINT32_MAX, [this](Request& request) {
    // A device may fill less than it is given.
    while (request.out.remaining() > 0 && request.out.consumed() < 4_KiB) {
      request.out.WriteValue(random_.Next());
    }
  });
}

}  // namespace coppice
