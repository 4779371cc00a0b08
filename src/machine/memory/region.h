#pragma once

#include <cstdint>

namespace coppice {

// A range of physical addresses.
struct Region {
  uint64_t base;
  uint64_t bytes;

  constexpr bool Contains(uint64_t address) const { return address - base < bytes; }
  constexpr uint64_t end() const { return base + bytes; }
};

}  // namespace coppice
