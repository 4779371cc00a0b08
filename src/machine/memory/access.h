#pragma once

#include <cstdint>

namespace coppice {

// RISC-V saves these values in its registers, so they never change.
enum class Privilege : uint64_t { kUser, kSupervisor };

enum class Access : uint8_t {
  kRead,
  kWrite,
  kFetch,
  kTranslated,  // A fetch whose entry leads not to the page, but to its translation.
};
inline constexpr unsigned kAccessKinds = 4;

}  // namespace coppice
