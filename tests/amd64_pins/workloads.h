#pragma once

// Fixed guests whose digests stand for the behaviour of an amd64 machine, as those of
// machine_versions/workloads.h do for riscv64. The switch and virtio are pinned there.

#include "machine_versions/workloads.h"

namespace coppice::pins {

// The start of the name of each workload whose results the host's floating-point units compute, or
// which has reserved bits. Only those could differ between two sound processors.
inline constexpr std::string_view kBorrowed = "borrowed/";

// Whole machines.
Digests RunAmd64Workloads(const Setting& setting);
// Every form of every instruction, on the interpreter alone.
Digests RunAmd64Instructions();

}  // namespace coppice::pins
