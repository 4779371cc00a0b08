#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "machine/cpu/hart_state.h"
#include "machine/devices/net.h"
#include "machine/devices/plic.h"
#include "machine/devices/rng.h"
#include "machine/devices/uart.h"
#include "machine/devices/virtio_state.h"
#include "machine/layout.h"
#include "machine/version.h"

namespace coppice {

enum class Power : uint16_t { kOn, kOff, kPanicked };

// What the firmware loads at each boot. The files follow each other on the disk, past its capacity.
struct BootPlan {
  struct File {
    uint64_t address;
    uint64_t page_count;
  };
  File kernel;
  File initramfs;
  File device_tree;
  uint64_t seed_offset;  // In the device tree, of the bytes that seed the kernel's generator.

  std::array<File, 3> files() const { return {kernel, initramfs, device_tree}; }
};

// All of a machine's state but its memory and disk.
struct Registers {
  // A reset clears these,
  HartState hart;
  Plic plic;
  Uart uart;
  std::array<VirtioState, kSlotCount> virtio;

  // and keeps these.
  RandomStream random;
  BootPlan boot;
  uint64_t disk_capacity_bytes;
  MacAddress mac;
  Power power;

  // A later machine version adds its state here, and nowhere above. Older versions leave it zero.
  uint64_t extra_cycles_per_ns;  // Since version 4: the CPU's speed in GHz, less one.

  uint64_t cycles_per_ns() const { return 1 + extra_cycles_per_ns; }
};

// How many of the struct's leading bytes a version has. A released version's count never changes.
constexpr size_t RegisterBytesOf(MachineVersion version) {
  constexpr size_t kVersion2Bytes = 1936;
  static_assert(offsetof(Registers, power) + sizeof(Power) == kVersion2Bytes);
  return version <= 3 ? kVersion2Bytes : sizeof(Registers);
}

// They are hashed and exported as they lie in memory, so every byte must be a field's.
static_assert(std::has_unique_object_representations_v<Registers>);
static_assert(std::endian::native == std::endian::little);

}  // namespace coppice
