#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/architecture.h"
#include "base/status.h"
#include "machine/state.h"

namespace coppice {

// What a machine boots. Machines made from one image share its pages.
struct Image {
  PageTree kernel;     // An Image file for riscv64, and an ELF vmlinux for amd64.
  PageTree initramfs;  // May be empty.
  PageTree disk;       // May be empty.
  Architecture architecture = Architecture::kRiscv64;
};

struct MachineConfig {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;     // If larger than the image's disk, that is extended with zeros.
  uint64_t cpu_gigahertz = 1;  // Instructions in each nanosecond. More than 1 needs version 4.
  MacAddress mac = {};
  uint64_t seed = 0;
  // Follows the arguments that choose the console and make a panic known to us.
  std::string kernel_arguments;
  MachineVersion version = kNewestMachineVersion;
  uint64_t cpus = 1;  // More need amd64, and version 7.
  GuestDuration cpu_slice = kDefaultCpuSlice;
  // Their names and sizes in bytes. They need version 7.
  std::vector<std::pair<std::string, uint64_t>> data_disks;
};

// A machine at guest time zero, about to run the kernel's first instruction.
absl::StatusOr<MachineState> PowerOn(const Image& image, const MachineConfig& config);

// The kernel and initramfs that it boots, and its disk as it is now.
Image ImageOf(const MachineState& state);

Architecture ArchitectureOf(const MachineState& state);

// Makes all of the disk that the guest sees hold `contents`, and then zeros. They must fit.
// Its data disks become as new.
void WriteOverDisk(const PageTree& contents, MachineState& state);

// Puts a machine back at that first instruction. Its disk, clock and random stream carry on.
void Reboot(MachineState& state);

}  // namespace coppice
