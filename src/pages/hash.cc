#include "pages/hash.h"

// OpenSSL's newer interface takes a lock for each hash, and reads a configuration file, which the
// engine may not.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <fmt/format.h>
#include <openssl/sha.h>

namespace coppice {

Hash Sha256(std::span<const std::byte> bytes, std::span<const std::byte> more) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Update(&context, more.data(), more.size());
  Hash hash;
  SHA256_Final(hash.data(), &context);
  return hash;
}

std::string ToHex(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

std::optional<Hash> HashFromBytes(std::string_view bytes) {
  Hash hash;
  if (bytes.size() != hash.size()) return std::nullopt;
  std::memcpy(hash.data(), bytes.data(), hash.size());
  return hash;
}

std::vector<Hash> HashesFromBytes(std::string_view bytes) {
  std::vector<Hash> hashes(bytes.size() / sizeof(Hash));
  if (!hashes.empty()) std::memcpy(hashes.data(), bytes.data(), hashes.size() * sizeof(Hash));
  return hashes;
}

bool IsAllZero(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace coppice
