#include "machine/devices/generation_id.h"

#include <algorithm>
#include <cstring>

namespace coppice {

uint64_t GenerationId::Load(uint64_t offset, unsigned bytes, const RandomStream& random) {
  if (offset == 0) unread_ = 0;
  RandomStream source = {.seed = ~random.seed};
  const std::array<uint64_t, kBytes / 8> id = {source.Next(), source.Next()};
  uint64_t value = 0;
  const auto rest = std::as_bytes(std::span(id)).subspan(offset);
  std::memcpy(&value, rest.data(), std::min<size_t>(bytes, rest.size()));
  return value;
}

}  // namespace coppice
