#pragma once

#include "base/status.h"
#include "base/units.h"
#include "machine/registers.h"
#include "machine/version.h"
#include "pages/page_tree.h"
#include "pages/state_files.h"

namespace coppice {

// Everything about a machine that its guest can observe. This is the working state, not a saved
// form of it, so a clone is a copy and no field can be forgotten.
struct MachineState {
  PageTree memory;
  PageTree disk;  // Ends with the kernel and initramfs, past the capacity that the guest is told.
  Registers registers;
  MachineVersion version = kNewestMachineVersion;  // It never changes.

  // Rounded down, if a run was broken off between two cycles of one nanosecond.
  GuestTime now() const;
  // The clock must not be run past this: 146 years at 1 GHz, and less for a faster CPU.
  GuestTime end_of_time() const;
  // The part of `registers` that this version has, as it is saved and hashed.
  std::string_view register_bytes() const;
};

// The files "memory", "disk", "clock" and "registers", each with `prefix` before its name.
void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files);
absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix);

}  // namespace coppice
