#include "tree/checksum.h"

#include <algorithm>
#include <bit>

#include "coppice/tree.pb.h"
#include "tree/crc32c.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// Field 2047, and a varint of ten bytes whose first five hold the checksum.
constexpr std::string_view kEmptyField{"\xf8\x7f\x80\x80\x80\x80\x80\x80\x80\x80\x80\x00", 12};
constexpr size_t kTagBytes = 2;
constexpr size_t kChecksumBytes = 5;

std::string FieldFor(std::string_view key, std::string_view value) {
  std::string field(kEmptyField);
  uint32_t crc = Crc32c(Crc32c(0, key), value);
  for (size_t i = kTagBytes; crc != 0; ++i, crc >>= 7) field[i] = static_cast<char>(0x80 | crc);
  return field;
}

// Even with a flipped bit or two, which would otherwise leave a record unchecked.
bool IsField(std::string_view bytes) {
  int wrong_bits = 0;
  for (size_t i = 0; i < kEmptyField.size(); ++i) {
    const uint8_t fixed = i >= kTagBytes && i < kTagBytes + kChecksumBytes ? 0x80 : 0xff;
    wrong_bits += std::popcount(static_cast<uint8_t>((bytes[i] ^ kEmptyField[i]) & fixed));
  }
  return wrong_bits <= 2;
}

bool HoldsMessage(std::string_view key) {
  constexpr std::string_view kPrefixes[] = {
      keys::kNodes,        keys::kCheckpoints, keys::kStandbys,        keys::kRequests,
      keys::kEnvironments, keys::kHosts,       keys::kInputs,          keys::kHorizons,
      keys::kOrigins,      keys::kForgotten,   keys::kPendingStandbys, keys::kProcesses,
      keys::kRecorded,     keys::kHoldings,    keys::kColdClusters,    keys::kArchived,
      keys::kUsers,        keys::kTurns};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return key.starts_with(prefix); });
}

}  // namespace

std::string WithChecksum(std::string_view key, std::string_view value) {
  // The clock is read as far as its digits go.
  if (key == keys::kClock) return std::string(value).append(FieldFor(key, value));
  return HoldsMessage(key) ? FieldFor(key, value).append(value) : std::string(value);
}

bool LacksChecksum(std::string_view key, std::string_view value) {
  return HoldsMessage(key) && (value.size() < kEmptyField.size() || !IsField(value));
}

bool RemoveChecksum(std::string_view key, std::string& value) {
  if (value.size() < kEmptyField.size()) return true;
  const size_t at = key == keys::kClock ? value.size() - kEmptyField.size() : 0;
  const std::string field = value.substr(at, kEmptyField.size());
  if (!IsField(field)) return true;
  value.erase(at, field.size());
  return field == FieldFor(key, value);
}

}  // namespace coppice::tree
