#pragma once

// Fixed workloads for what machine version 7 added to a cluster: its date, zones, machines that
// start off, 64 members, data disks and their faults, shifted clocks, reimages, and the gateway.
//
// They are apart from machine_versions/, since that folder must also build within commit 2e434e9.

#include "machine_versions/workloads.h"

namespace coppice::pins {

inline constexpr uint32_t kFirstVariedVersion = 7;

Digests RunVariedClusters(const Setting& setting);

}  // namespace coppice::pins
