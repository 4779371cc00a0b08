#pragma once

#include <cstdlib>

#include "base/architecture.h"

namespace coppice {

// That of the machines in a test that suits either: $COPPICE_ARCH, or else riscv64.
inline Architecture TestArchitecture() {
  const char* name = std::getenv("COPPICE_ARCH");
  return name != nullptr && *name != '\0' ? ParseArchitecture(name).value()
                                          : Architecture::kRiscv64;
}

}  // namespace coppice
