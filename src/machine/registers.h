#pragma once

#include <cstdint>

namespace coppice {

enum class Power : uint64_t { kOn, kOff, kPanicked };

struct Registers {
  Power power;
};

}  // namespace coppice
