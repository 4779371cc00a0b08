#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "base/status.h"
#include "machine/devices/data_disks.h"
#include "machine/devices/fields_fill.h"
#include "machine/devices/firmware.h"
#include "machine/devices/generation_id.h"
#include "machine/devices/net.h"
#include "machine/devices/rng.h"
#include "machine/devices/uart.h"
#include "machine/devices/virtio_state.h"
#include "machine/riscv/cpu/hart_state.h"
#include "machine/riscv/layout.h"
#include "machine/riscv/plic.h"

namespace coppice::riscv {

// What the firmware loads at each boot.
struct BootPlan {
  BootFile kernel;
  BootFile initramfs;
  BootFile device_tree;
  uint64_t seed_offset;  // In the device tree, of the bytes that seed the kernel's generator.

  std::array<BootFile, 3> files() const { return {kernel, initramfs, device_tree}; }
  uint64_t seed_address() const { return device_tree.address + seed_offset; }
};

// All of a RISC-V machine's state but its memory and disk.
struct Registers {
  static constexpr uint32_t kMagic = 0x3436'5652;  // "RV64"
  static constexpr uint64_t kRamBase = riscv::kRamBase;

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
  GenerationId generation_id;    // Since version 5. A reset clears it.
  DataDisks data_disks;          // Since version 7. They are saved apart.

  uint64_t cycles_per_ns() const { return 1 + extra_cycles_per_ns; }
  uint64_t now_cycles() const { return hart.now_cycles; }
  uint64_t idle_cycles() const { return hart.idle_cycles; }
  // When the next instruction will run, unless a device interrupts first. It may be kNever.
  uint64_t NextActivityCycles() const;
  void IdleUntil(uint64_t time_cycles);
  void StallUntil(uint64_t time_cycles);

  uint32_t InterruptLines() const;  // Of the PLIC.
  // Call after anything that may have changed a device's interrupt line.
  void RouteInterrupts();

  // Puts the CPU at the kernel's first instruction, and resets the devices.
  void Reset();
  // Stops the CPU and the devices until the next Reset.
  void Halt();
  // Whether all holds that this architecture's code takes for granted.
  bool ArePossible() const;
  // Whether this host can run such a machine, of a version that CheckMachineVersion accepts.
  static absl::Status CheckRunnable(uint32_t /*machine_version*/) { return absl::OkStatus(); }

  // How many of the struct's leading bytes a version has. A released version's count never changes.
  static constexpr size_t BytesOf(uint32_t machine_version);
};

constexpr size_t Registers::BytesOf(uint32_t machine_version) {
  constexpr size_t kVersion2Bytes = 1936;
  static_assert(offsetof(Registers, power) + sizeof(Power) == kVersion2Bytes);
  constexpr size_t kVersion4Bytes = 1944;
  static_assert(offsetof(Registers, generation_id) == kVersion4Bytes);
  if (machine_version <= 3) return kVersion2Bytes;
  return machine_version == 4 ? kVersion4Bytes : offsetof(Registers, data_disks);
}

// They are hashed and exported as they lie in memory, so every byte must be a field's.
static_assert(
    FieldsFill<HartState, Plic, Uart, decltype(Registers::virtio), RandomStream, BootPlan, uint64_t,
               MacAddress, Power, uint64_t, GenerationId>(offsetof(Registers, data_disks)));
static_assert(std::endian::native == std::endian::little);

}  // namespace coppice::riscv
