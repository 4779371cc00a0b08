#pragma once

#include "base/status.h"
#include "base/units.h"
#include "machine/registers.h"
#include "pages/page_tree.h"
#include "pages/state_files.h"

namespace coppice {

// Everything about a machine that its guest can observe. This is the working state, not a saved
// form of it, so a clone is a copy and no field can be forgotten.
struct MachineState {
  PageTree memory;
  PageTree disk;  // Ends with the kernel and initramfs, past the capacity that the guest is told.
  Registers registers;

  GuestTime now() const;
};

// The files "memory", "disk", "clock" and "registers", each with `prefix` before its name.
void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files);
absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix);

// Changes whenever the same state and inputs could lead to a different future.
inline constexpr uint32_t kMachineVersion = 2;

}  // namespace coppice
