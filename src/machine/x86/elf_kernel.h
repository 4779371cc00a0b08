#pragma once

#include "base/status.h"
#include "pages/page_tree.h"

namespace coppice::x86 {

// A kernel as it lies in memory. The addresses are physical.
struct ElfKernel {
  PageTree pages;
  uint64_t address;
  uint64_t entry_address;
};

// Lays out the segments of a vmlinux, sharing the file's pages. They lie between the first MiB and
// the devices. Nothing in the file is trusted.
absl::StatusOr<ElfKernel> ReadElfKernel(const PageTree& file);

// The reverse: a file of one segment, which shares the kernel's pages.
PageTree WriteElfKernel(const ElfKernel& kernel);

}  // namespace coppice::x86
