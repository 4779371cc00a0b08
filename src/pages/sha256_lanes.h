#pragma once

// SHA-256 of many messages of one size at once. A single hash is a chain of dependent rounds, which
// leaves most of a core idle. Every method gives the same hashes (journal/cheap-digests.md).

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "pages/page.h"

namespace coppice {

enum class Sha256Method {
  kOneByOne,       // OpenSSL, on any processor.
  kShaExtensions,  // Two interleaved.
  kAvx512,         // Sixteen, one in each lane.
};

// No method gains from being given more messages at once.
inline constexpr size_t kMostSha256Lanes = 16;

// Those that this processor has, slowest first.
const std::vector<Sha256Method>& SupportedSha256Methods();

// Each message is the byte `prefix`, and then one body.
struct PrefixedMessages {
  uint8_t prefix = 0;
  std::span<const std::byte* const> bodies;
  size_t body_bytes = 0;  // A positive multiple of 64.
};

// Fills in one hash for each message, by the fastest method for so many.
void Sha256Each(PrefixedMessages messages, std::span<Hash> hashes);
void Sha256Each(PrefixedMessages messages, std::span<Hash> hashes, Sha256Method method);

}  // namespace coppice
