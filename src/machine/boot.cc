#include "machine/boot.h"

#include "base/invariant.h"
#include "machine/riscv/boot.h"
#include "machine/x86/boot.h"

namespace coppice {
namespace {

// A panic becomes a warm reset and a reboot a cold one, which is how the firmware tells them apart.
constexpr std::string_view kOwnArguments = "console=ttyS0 panic=-1 reboot=panic_warm ";
constexpr size_t kMaxArgumentBytes = 1023;  // The kernel cuts off what is longer.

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

absl::Status CheckCpus(const Image& image, const MachineConfig& config) {
  if (config.cpus == 1) return absl::OkStatus();
  if (config.cpus < 1 || config.cpus > kMaxCpus) {
    return absl::InvalidArgumentError(
        fmt::format("a machine has 1 to {} CPUs, not {}", kMaxCpus, config.cpus));
  }
  if (image.architecture != Architecture::kAmd64 || config.version < 7) {
    return absl::InvalidArgumentError(fmt::format(
        "several CPUs need amd64 and machine version 7, and this cluster would be {} of version {}",
        NameOf(image.architecture), config.version));
  }
  if (config.cpu_slice < kMinCpuSlice || config.cpu_slice > kMaxCpuSlice) {
    return absl::InvalidArgumentError(fmt::format("a CPU's slice must be {} to {} ns, not {}",
                                                  kMinCpuSlice.count(), kMaxCpuSlice.count(),
                                                  config.cpu_slice.count()));
  }
  return absl::OkStatus();
}

absl::StatusOr<DataDisks> MakeDataDisks(const MachineConfig& config) {
  DataDisks disks;
  for (const auto& [name, bytes] : config.data_disks) {
    if (config.version < 7) {
      return absl::InvalidArgumentError(fmt::format(
          "further disks need machine version 7, and this cluster would have {}", config.version));
    }
    if (!DataDisk::IsName(name) || disks.Find(name) != nullptr || bytes > kMaxDiskBytes ||
        disks.all.size() == DataDisks::kMax) {
      return absl::InvalidArgumentError(
          fmt::format("the machine cannot have the disk \"{}\"", name));
    }
    DataDisk& disk = disks.all.emplace_back();
    name.copy(disk.padded_name.data(), name.size());
    disk.capacity_bytes = PagesFor(bytes) * kPageBytes;
  }
  return disks;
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

template <typename Registers>
absl::StatusOr<MachineState> Assemble(const Image& image, const MachineConfig& config) {
  RETURN_IF_ERROR(Registers::CheckRunnable(config.version));
  Registers registers{};
  ASSIGN_OR_RETURN(registers.data_disks, MakeDataDisks(config));
  const BootRequest request = {image.kernel,
                               image.initramfs,
                               config.memory_bytes,
                               config.cpu_gigahertz,
                               std::string(kOwnArguments) + config.kernel_arguments,
                               config.version,
                               config.cpus,
                               config.data_disks.size()};
  ASSIGN_OR_RETURN(const std::vector<PageTree> files, PlanBoot(request, registers.boot));

  PageTree disk = image.disk;
  disk.Grow(std::max(PagesFor(config.disk_bytes), image.disk.page_count()));
  registers.disk_capacity_bytes = disk.size_bytes();
  registers.random.seed = config.seed;
  registers.mac = config.mac;
  registers.extra_cycles_per_ns = config.cpu_gigahertz - 1;
  if constexpr (std::same_as<Registers, x86::Registers>) {
    if (config.cpus > 1) registers.Populate(config.cpus, config.cpu_slice);
  }
  for (const PageTree& file : files) Append(file, disk);
  disk.Grow(disk.page_count() + PagesFor(registers.data_disks.capacity_bytes()));

  MachineState state{PageTree(image.kernel.pool(), PagesFor(config.memory_bytes)), std::move(disk),
                     registers, config.version};
  Reboot(state);
  return state;
}

template <typename Registers>
void LoadBootFiles(Registers& registers, const PageTree& disk, PageTree& memory) {
  memory.Discard(PageIndex{0}, memory.page_count());
  uint64_t disk_page = PagesFor(registers.disk_capacity_bytes);
  for (const BootFile& file : registers.boot.files()) {
    SharePages(disk, disk_page, memory, (file.address - Registers::kRamBase) / kPageBytes,
               file.page_count);
    disk_page += file.page_count;
  }
  std::array<uint64_t, kBootSeedBytes / 8> seed;
  for (uint64_t& word : seed) word = registers.random.Next();
  memory.Write(registers.boot.seed_address() - Registers::kRamBase, std::as_bytes(std::span(seed)));
}

}  // namespace

absl::StatusOr<MachineState> PowerOn(const Image& image, const MachineConfig& config) {
  RETURN_IF_ERROR(CheckMachineVersion(config.version));
  RETURN_IF_ERROR(CheckSizes(image, config));
  RETURN_IF_ERROR(CheckCpuSpeed(config));
  RETURN_IF_ERROR(CheckCpus(image, config));
  return image.architecture == Architecture::kAmd64 ? Assemble<x86::Registers>(image, config)
                                                    : Assemble<riscv::Registers>(image, config);
}

Image ImageOf(const MachineState& state) {
  const auto image_of = [&](const auto& registers) -> Image {
    uint64_t disk_page = PagesFor(registers.disk_capacity_bytes);
    const auto next_file = [&](uint64_t page_count) {
      PageTree file(state.disk.pool(), page_count);
      SharePages(state.disk, disk_page, file, 0, page_count);
      disk_page += page_count;
      return file;
    };
    // A tree cannot shrink, so the disk keeps these files too, past the end of its file system.
    return {.kernel = KernelFileOf(registers.boot, next_file(registers.boot.kernel.page_count)),
            .initramfs = next_file(registers.boot.initramfs.page_count),
            .disk = state.disk,
            .architecture = ArchitectureOf(state)};
  };
  return std::visit(image_of, state.registers);
}

Architecture ArchitectureOf(const MachineState& state) {
  return std::holds_alternative<x86::Registers>(state.registers) ? Architecture::kAmd64
                                                                 : Architecture::kRiscv64;
}

void WriteOverDisk(const PageTree& contents, MachineState& state) {
  INVARIANT(contents.size_bytes() <= state.disk_capacity_bytes());
  state.disk.Discard(PageIndex{0}, PagesFor(state.disk_capacity_bytes()));
  SharePages(contents, 0, state.disk, 0, contents.page_count());
  const uint64_t data_pages = PagesFor(state.data_disks().capacity_bytes());
  state.disk.Discard(PageIndex{state.disk.page_count() - data_pages}, data_pages);
  for (DataDisk& disk : state.data_disks().all) {
    disk.fault = {};
    disk.set_room_pages(std::nullopt);
  }
}

void Reboot(MachineState& state) {
  std::visit(
      [&](auto& registers) {
        LoadBootFiles(registers, state.disk, state.memory);
        registers.Reset();
        registers.power = Power::kOn;
      },
      state.registers);
}

}  // namespace coppice
