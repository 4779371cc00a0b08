#include "machine/devices/generation_id.h"

namespace coppice {

uint64_t GenerationId::Load(uint64_t offset, unsigned bytes, const RandomStream& random) {
  if (offset == 0) unread_ = 0;
  RandomStream source = {.seed = ~random.seed};
  const std::array<uint64_t, kBytes / 8> id = {source.Next(), source.Next()};
  uint64_t value = 0;
  AsText(std::as_bytes(std::span(id))).copy(reinterpret_cast<char*>(&value), bytes, offset);
  return value;
}

}  // namespace coppice
