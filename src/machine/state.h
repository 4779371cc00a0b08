#pragma once

#include <optional>
#include <variant>

#include "base/status.h"
#include "base/units.h"
#include "machine/devices/limits.h"
#include "machine/riscv/registers.h"
#include "machine/version.h"
#include "machine/x86/system/registers.h"
#include "pages/page_tree.h"
#include "pages/state_files.h"

namespace coppice {

// Each architecture's are saved as they lie in memory, so they share no base. They have the same
// methods, and the same names for the devices that they share.
using AnyRegisters = std::variant<riscv::Registers, x86::Registers>;

// Everything about a machine that its guest can observe. This is the working state, not a saved
// form of it, so a clone is a copy and no field can be forgotten.
struct MachineState {
  PageTree memory;
  PageTree disk;  // Past the capacity that the guest is told lie its boot files and data disks.
  AnyRegisters registers;
  MachineVersion version = kNewestMachineVersion;  // It never changes.

  // Rounded down, if a run was broken off between two cycles of one nanosecond.
  GuestTime now() const;
  // The clock must not be run past this: 146 years at 1 GHz, and less for a faster CPU.
  GuestTime end_of_time() const;
  // The part of `registers` that this version has, as it is saved and hashed.
  std::string_view register_bytes() const;
  // What follows those if it has several CPUs. Otherwise it is empty.
  std::string other_cpus_bytes() const;

  DataDisks& data_disks();
  const DataDisks& data_disks() const { return const_cast<MachineState*>(this)->data_disks(); }
  uint64_t cycles_per_ns() const;
  uint64_t disk_capacity_bytes() const;
  Power power() const;
  uint64_t random_seed() const;
  // As AgentPort::StalledAt.
  std::optional<uint16_t> AgentStalledAt() const;

  // For code that knows the machine's architecture.
  riscv::Registers& riscv() { return std::get<riscv::Registers>(registers); }
  const riscv::Registers& riscv() const { return std::get<riscv::Registers>(registers); }
};

// The files "memory", "disk", "clock", "registers" and, if it has any, "data-disks", each with
// `prefix` before its name.
void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files);
absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix);

}  // namespace coppice
