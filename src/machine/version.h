#pragma once

#include <cstdint>

#include "base/status.h"

namespace coppice {

// Names one behaviour of the machine, the switch and the agent channel: which future a state and
// some inputs lead to, and how that state is saved. A machine gets a version at power-on and keeps
// it, as do its clones. A released version never changes, so a change that a guest could observe
// is made only for a new one. docs/machine-versions.md says how, and what each version added.
using MachineVersion = uint32_t;

// This build runs these two, and all between them.
inline constexpr MachineVersion kOldestMachineVersion = 2;
inline constexpr MachineVersion kNewestMachineVersion = 7;

// From commit 3fa088c until 853fde8, version 3 was a draft that still followed version 2's rules.
inline constexpr MachineVersion kVersionWithDraft = 3;
inline constexpr MachineVersion kBehaviourOfDraft = 2;

// InvalidArgument, with advice for the user, unless this build runs `version`.
absl::Status CheckMachineVersion(MachineVersion version);

}  // namespace coppice
