#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <type_traits>
#include <vector>

#include "base/status.h"
#include "machine/devices/data_disks.h"
#include "machine/devices/fields_fill.h"
#include "machine/devices/firmware.h"
#include "machine/devices/generation_id.h"
#include "machine/devices/net.h"
#include "machine/devices/power.h"
#include "machine/devices/rng.h"
#include "machine/devices/uart.h"
#include "machine/x86/cpu/cpu_state.h"
#include "machine/x86/system/io_apic.h"
#include "machine/x86/system/system_state.h"
#include "machine/x86/system/turns.h"

namespace coppice::x86 {

// What the firmware loads at each boot.
struct BootPlan {
  BootFile kernel;
  BootFile initramfs;
  BootFile tables;  // See boot.cc.
  uint64_t entry_address;

  std::array<BootFile, 3> files() const { return {kernel, initramfs, tables}; }
  uint64_t seed_address() const;
};

// All of an x86-64 machine's state but its memory and disk. Its layout is a stored format
// (docs/machine-versions.md).
struct Registers {
  static constexpr uint32_t kMagic = 0x3436'3858;  // "X864"
  static constexpr uint64_t kRamBase = 0;

  // A reset clears these,
  CpuState cpu;
  SystemState system;
  LocalApic local_apic;
  IoApic io_apic;
  Uart uart;
  std::array<VirtioState, kSlotCount> virtio;

  // and keeps these.
  RandomStream random;
  BootPlan boot;
  uint64_t disk_capacity_bytes;
  MacAddress mac;
  Power power;
  uint64_t extra_cycles_per_ns;  // The CPU's speed in GHz, less one.

  // A later machine version adds its state here, and nowhere above. Older versions leave it zero.
  GenerationId generation_id;  // Since version 5. A reset clears it.

  // Since version 7. These are saved only if there are several CPUs. Then `cpu`, `system` and
  // `local_apic` are the current one's, and its own entry here is stale.
  Turns turns;
  std::vector<ParkedCpu> parked;  // By number. It is empty if there is one CPU.
  DataDisks data_disks;           // Since version 7. They are saved apart.

  // Gives it several CPUs, from its next Reset.
  void Populate(uint64_t cpus, GuestDuration slice);
  std::string SaveOtherCpus() const;
  // False if they are damaged. ArePossible checks the rest.
  bool LoadOtherCpus(std::string_view bytes);
  uint64_t cpu_count() const { return parked.empty() ? 1 : parked.size(); }
  bool IsStarted(uint64_t id) const { return turns.started >> id & 1; }
  LocalApic& ApicOf(uint64_t id) {
    return id == turns.current ? local_apic : parked[id].local_apic;
  }
  // As NextActivityCycles, for one CPU, and for all but the current one.
  uint64_t WakeCycles(uint64_t id) const;
  uint64_t OthersWakeCycles() const;

  uint64_t cycles_per_ns() const { return 1 + extra_cycles_per_ns; }
  uint64_t now_cycles() const { return cpu.now_cycles; }
  uint64_t idle_cycles() const { return system.idle_cycles; }
  // When a CPU will next do anything, unless a device interrupts first. It may be kNever.
  uint64_t NextActivityCycles() const;
  void IdleUntil(uint64_t time_cycles);
  void StallUntil(uint64_t time_cycles);

  // Call after anything that may have changed a device's interrupt line.
  void RouteInterrupts();

  // Puts the CPU at the kernel's first instruction, and resets the devices. The firmware
  // (boot.cc) defines this and ArePossible.
  void Reset();
  // Stops the CPU and the devices until the next Reset.
  void Halt();
  // Whether all holds that this architecture's code takes for granted.
  bool ArePossible() const;
  // Whether this host can run such a machine, of a version that CheckMachineVersion accepts.
  static absl::Status CheckRunnable(uint32_t machine_version);

  // How many of the struct's leading bytes a version has. A released version's count never changes.
  static constexpr size_t BytesOf(uint32_t machine_version);
};

constexpr size_t Registers::BytesOf(uint32_t machine_version) {
  return machine_version <= 4 ? offsetof(Registers, generation_id) : offsetof(Registers, turns);
}

// They are hashed and exported as they lie in memory, so every byte must be a field's.
static_assert(FieldsFill<CpuState, SystemState, LocalApic, IoApic, Uart,
                         decltype(Registers::virtio), RandomStream, BootPlan, uint64_t, MacAddress,
                         Power, uint64_t, GenerationId>(offsetof(Registers, turns)));

}  // namespace coppice::x86
