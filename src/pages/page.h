#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace coppice {

inline constexpr int kPageShift = 12;
inline constexpr uint64_t kPageBytes = uint64_t{1} << kPageShift;

// A page's position in a tree.
enum class PageIndex : uint64_t {};

constexpr PageIndex PageAt(uint64_t offset_bytes) { return PageIndex{offset_bytes >> kPageShift}; }
constexpr uint64_t OffsetOf(PageIndex index) { return static_cast<uint64_t>(index) << kPageShift; }
constexpr uint64_t PagesFor(uint64_t bytes) { return (bytes + kPageBytes - 1) >> kPageShift; }

// SHA-256.
using Hash = std::array<uint8_t, 32>;

}  // namespace coppice
