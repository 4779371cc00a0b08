#pragma once

#include <string>

#include "machine/registers.h"

namespace coppice {

struct DeviceTree {
  std::string bytes;     // At most a page.
  uint64_t seed_offset;  // Where kBootSeedBytes of zeros wait to be replaced at each boot.
};

// Describes the board of layout.h to the kernel.
DeviceTree MakeDeviceTree(uint64_t memory_bytes, uint64_t cpu_gigahertz,
                          const BootPlan::File& initramfs, const std::string& kernel_arguments);

}  // namespace coppice
