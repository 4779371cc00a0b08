#include "machine/devices/rng.h"

#define XXH_INLINE_ALL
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

RngDevice::RngDevice(VirtioState& state, GuestRam& ram, RandomStream& random)
    : VirtioDevice(kIdentity, state, ram), random_(random) {}

uint64_t RngDevice::Notify(unsigned queue) {
  return Queue(queue).ServeAll(UINT32_MAX, [this](Request& request) {
    // A device may fill less than it is given.
    std::array<uint64_t, 4_KiB / 8> words;
    const auto drawn =
        std::span(words).first(std::min(words.size(), (request.out.remaining() + 7) / 8));
    for (uint64_t& word : drawn) word = random_.Next();
    request.out.Write(std::as_bytes(drawn));
  });
}

}  // namespace coppice
