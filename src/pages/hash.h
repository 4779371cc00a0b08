#pragma once

#include <cstddef>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pages/page.h"

namespace coppice {

// Stands for a page, or a whole subtree, that holds only zeros.
inline constexpr Hash kHoleHash{};

// Of `bytes`, and `more` after them.
Hash Sha256(std::span<const std::byte> bytes, std::span<const std::byte> more = {});

std::string ToHex(const Hash& hash);

// As 32 raw bytes, for a protobuf field.
inline std::string_view HashBytes(const Hash& hash) {
  return {reinterpret_cast<const char*>(hash.data()), hash.size()};
}
std::optional<Hash> HashFromBytes(std::string_view bytes);

// Many of them, end to end. A remainder is ignored.
inline std::string_view HashesBytes(std::span<const Hash> hashes) {
  return {reinterpret_cast<const char*>(hashes.data()), hashes.size_bytes()};
}
std::vector<Hash> HashesFromBytes(std::string_view bytes);

bool IsAllZero(std::span<const std::byte> bytes);

}  // namespace coppice
