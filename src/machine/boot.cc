#include "machine/boot.h"

#include "machine/device_tree.h"

namespace coppice {
namespace {

// A panic becomes a warm reset and a reboot a cold one, which is how the firmware tells them apart.
constexpr std::string_view kOwnArguments = "console=ttyS0 panic=-1 reboot=panic_warm ";
constexpr size_t kMaxArgumentBytes = 1023;  // The kernel cuts off what is longer.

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

absl::Status CheckSizes(const Image& image, const MachineConfig& config) {
  if (config.memory_bytes < kMinMemoryBytes || config.memory_bytes > kMaxMemoryBytes ||
      config.memory_bytes % kPageBytes != 0) {
    return absl::InvalidArgumentError(fmt::format(
        "a machine's memory must be a multiple of 4 KiB from {} MiB to {} GiB, not {} bytes",
        kMinMemoryBytes / 1_MiB, kMaxMemoryBytes / 1_GiB, config.memory_bytes));
  }
  if (const uint64_t bytes = std::max(config.disk_bytes, image.disk.size_bytes());
      bytes > kMaxDiskBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "a machine's disk can be at most {} GiB, not {} bytes", kMaxDiskBytes / 1_GiB, bytes));
  }
  if (const size_t most = kMaxArgumentBytes - kOwnArguments.size();
      config.kernel_arguments.size() > most) {
    return absl::InvalidArgumentError(fmt::format("the kernel arguments are {} bytes, and {} fit",
                                                  config.kernel_arguments.size(), most));
  }
  return absl::OkStatus();
}

absl::Status CheckCpuSpeed(const MachineConfig& config) {
  if (config.cpu_gigahertz < 1 || config.cpu_gigahertz > kMaxCpuGigahertz) {
    return absl::InvalidArgumentError(fmt::format("a CPU's speed must be 1 to {} GHz, not {}",
                                                  kMaxCpuGigahertz, config.cpu_gigahertz));
  }
  if (config.cpu_gigahertz > 1 && config.version < 4) {
    return absl::InvalidArgumentError(
        fmt::format("a CPU faster than 1 GHz needs machine version 4, and this cluster would have "
                    "version {}. Upgrade every host, or leave out cpu_speed",
                    config.version));
  }
  return absl::OkStatus();
}

// The kernel goes low, and the device tree and initramfs at the top.
absl::StatusOr<BootPlan> PlanBoot(const Image& image, uint64_t memory_bytes) {
  ASSIGN_OR_RETURN(const uint64_t kernel_bytes, KernelMemoryBytes(image.kernel));
  const uint64_t top_bytes = kPageBytes + image.initramfs.size_bytes();
  const uint64_t needed_bytes = kKernelAddress - kRamBase + kernel_bytes + top_bytes;
  if (needed_bytes > memory_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("the kernel and initramfs need {} KiB of memory, and the machine has {} KiB",
                    needed_bytes / 1_KiB, memory_bytes / 1_KiB));
  }
  const uint64_t end = kRamBase + memory_bytes;
  return BootPlan{.kernel = {kKernelAddress, image.kernel.page_count()},
                  .initramfs = {end - top_bytes, image.initramfs.page_count()},
                  .device_tree = {end - kPageBytes, 1}};
}

void SharePages(const PageTree& source, uint64_t from, PageTree& target, uint64_t to,
                uint64_t count) {
  for (uint64_t i = 0; i < count; ++i) {
    target.ShareFrom(source, PageIndex{from + i}, PageIndex{to + i});
  }
}

void Append(const PageTree& file, PageTree& disk) {
  const uint64_t start = disk.page_count();
  disk.Grow(start + file.page_count());
  SharePages(file, 0, disk, start, file.page_count());
}

}  // namespace

absl::StatusOr<MachineState> PowerOn(const Image& image, const MachineConfig& config) {
  RETURN_IF_ERROR(CheckMachineVersion(config.version));
  RETURN_IF_ERROR(CheckSizes(image, config));
  RETURN_IF_ERROR(CheckCpuSpeed(config));
  ASSIGN_OR_RETURN(BootPlan plan, PlanBoot(image, config.memory_bytes));
  const DeviceTree device_tree =
      MakeDeviceTree(config.memory_bytes, config.cpu_gigahertz, plan.initramfs,
                     std::string(kOwnArguments) + config.kernel_arguments);
  plan.seed_offset = device_tree.seed_offset;

  Pool& pool = image.kernel.pool();
  MachineState state{PageTree(pool, PagesFor(config.memory_bytes)), image.disk, Registers{},
                     config.version};
  state.disk.Grow(std::max(PagesFor(config.disk_bytes), image.disk.page_count()));
  state.registers.disk_capacity_bytes = state.disk.size_bytes();
  state.registers.random.seed = config.seed;
  state.registers.boot = plan;
  state.registers.mac = config.mac;
  state.registers.extra_cycles_per_ns = config.cpu_gigahertz - 1;

  Append(image.kernel, state.disk);
  Append(image.initramfs, state.disk);
  Append(TreeOfBytes(pool, device_tree.bytes), state.disk);
  Reboot(state);
  return state;
}

void Reboot(MachineState& state) {
  Registers& registers = state.registers;
  const BootPlan& plan = registers.boot;

  state.memory.Discard(PageIndex{0}, state.memory.page_count());
  uint64_t disk_page = PagesFor(registers.disk_capacity_bytes);
  for (const BootPlan::File& file : plan.files()) {
    SharePages(state.disk, disk_page, state.memory, (file.address - kRamBase) / kPageBytes,
               file.page_count);
    disk_page += file.page_count;
  }
  std::array<uint64_t, kBootSeedBytes / 8> seed;
  for (uint64_t& word : seed) word = registers.random.Next();
  state.memory.Write(plan.device_tree.address - kRamBase + plan.seed_offset,
                     std::as_bytes(std::span(seed)));

  registers.hart = {.pc = plan.kernel.address,
                    .now_cycles = registers.hart.now_cycles,
                    .idle_cycles = registers.hart.idle_cycles};
  registers.hart.x[kA1] = plan.device_tree.address;
  registers.plic = {};
  registers.uart = {};
  registers.virtio = {};
  registers.power = Power::kOn;
}

}  // namespace coppice
