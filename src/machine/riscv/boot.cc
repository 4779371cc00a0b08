#include "machine/riscv/boot.h"

#include "machine/devices/limits.h"
#include "machine/riscv/device_tree.h"
#include "pages/state_files.h"

namespace coppice::riscv {
namespace {

struct KernelHeader {
  static constexpr uint32_t kMagic = 0x05435352;  // "RSC\5"

  uint64_t code_and_offset[2];
  uint64_t memory_bytes;  // With the zeroed data that follows the file.
  uint64_t unused[4];
  uint32_t magic;
};

absl::StatusOr<uint64_t> KernelMemoryBytes(const PageTree& kernel) {
  KernelHeader header = {};
  if (kernel.page_count() > 0) kernel.Read(0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.magic != KernelHeader::kMagic || header.memory_bytes > kMaxMemoryBytes) {
    return absl::InvalidArgumentError(
        "the kernel is not a RISC-V Image; it must be for riscv64, not compressed, and not ELF");
  }
  return std::max(header.memory_bytes, kernel.size_bytes());
}

}  // namespace

// The kernel goes low, and the device tree and initramfs at the top.
absl::StatusOr<std::vector<PageTree>> PlanBoot(const BootRequest& request, BootPlan& plan) {
  ASSIGN_OR_RETURN(const uint64_t kernel_bytes, KernelMemoryBytes(request.kernel));
  const uint64_t top_bytes = kPageBytes + request.initramfs.size_bytes();
  const uint64_t needed_bytes = kKernelAddress - kRamBase + kernel_bytes + top_bytes;
  if (needed_bytes > request.memory_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("the kernel and initramfs need {} KiB of memory, and the machine has {} KiB",
                    needed_bytes / 1_KiB, request.memory_bytes / 1_KiB));
  }
  const uint64_t end = kRamBase + request.memory_bytes;
  plan = {.kernel = {kKernelAddress, request.kernel.page_count()},
          .initramfs = {end - top_bytes, request.initramfs.page_count()},
          .device_tree = {end - kPageBytes, 1}};
  const DeviceTree device_tree = MakeDeviceTree(request, plan.initramfs);
  plan.seed_offset = device_tree.seed_offset;
  return std::vector{request.kernel, request.initramfs,
                     TreeOfBytes(request.kernel.pool(), device_tree.bytes)};
}

}  // namespace coppice::riscv
