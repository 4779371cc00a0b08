#pragma once

// What every architecture's firmware is given, and what it loads.

#include <string>

#include "pages/page_tree.h"

namespace coppice {

struct BootRequest {
  const PageTree& kernel;
  const PageTree& initramfs;
  uint64_t memory_bytes;
  uint64_t cpu_gigahertz;
  std::string kernel_arguments;
  uint32_t machine_version;
  uint64_t cpus = 1;
  uint64_t data_disks = 0;
};

// Pages that are loaded at each boot. Such files follow each other on the disk, past its capacity.
struct BootFile {
  uint64_t address;
  uint64_t page_count;
};

// So many random bytes seed the kernel's generator at each boot.
inline constexpr uint64_t kBootSeedBytes = 32;

}  // namespace coppice
