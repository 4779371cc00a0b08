#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pages/blob.h"

// Between hosts, a batch of blobs may travel as one zstd frame whose prefix is other blobs, its
// bases, which both hosts have. A blob's base is what an earlier cut has at the same place.
// A delta is never stored, so no stored blob depends on another's bytes.
namespace coppice {

// `bases` are end to end. Any of the blobs may be empty.
std::string EncodeDelta(std::span<const std::string> blobs, std::string_view bases);

// One blob for each size, or nothing if the frame does not fit those. With other bases than the
// encoder's the blobs may be wrong, so the caller checks their hashes.
std::optional<std::vector<std::string>> DecodeDelta(std::string_view frame,
                                                    std::span<const uint32_t> sizes_bytes,
                                                    std::string_view bases);

// A blob that another names, and what the other's base has in the same place, or else kHoleHash.
struct BasedHash {
  bool operator==(const BasedHash&) const = default;

  Hash hash;
  Hash base = kHoleHash;
};
// ReferencesOf, each with its base. `base` may be empty, or any blob at all.
absl::StatusOr<std::vector<BasedHash>> PairReferences(std::string_view blob, std::string_view base);

}  // namespace coppice
