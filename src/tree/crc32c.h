#pragma once

#include <nmmintrin.h>

#include <cstdint>
#include <cstring>
#include <string_view>

namespace coppice::tree {

// The CRC-32C of some bytes whose own is `so_far`, and then these.
[[gnu::target("sse4.2")]] inline uint32_t Crc32c(uint32_t so_far, std::string_view bytes) {
  uint32_t crc = ~so_far;
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    crc = static_cast<uint32_t>(_mm_crc32_u64(crc, word));
  }
  for (const char byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return ~crc;
}

}  // namespace coppice::tree
