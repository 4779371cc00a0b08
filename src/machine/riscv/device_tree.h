#pragma once

#include <string>

#include "machine/riscv/registers.h"

namespace coppice::riscv {

struct DeviceTree {
  std::string bytes;     // At most a page.
  uint64_t seed_offset;  // Where kBootSeedBytes of zeros wait to be replaced at each boot.
};

// Describes the board of layout.h to the kernel.
DeviceTree MakeDeviceTree(const BootRequest& request, const BootFile& initramfs);

}  // namespace coppice::riscv
