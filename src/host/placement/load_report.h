#pragma once

// What one host tells another of its load, and what that implies a moment later. Nothing here waits
// or reads a clock.

#include <chrono>

#include "coppice/peer.pb.h"
#include "host/placement/admission.h"
#include "tree/tree.h"

namespace coppice {

// An older report says less than the tree does.
inline constexpr std::chrono::seconds kReportLasts{5};

// What placement may fill. The disk is left out, since only its own host knows that.
peer::Demand CapacityOf(const tree::Host& host);

// A fixed cost for each running machine, whatever it does.
peer::Demand NominalDemand(tree::Tree::Tally running);
// Stands for a report of a host that has not been heard from.
peer::LoadReport EmptyReport(const tree::Host& host);

// Those of a report's machines that the host had only promised, and that have yet to be among the
// `machines` that it runs.
int64_t MachinesStillToCome(const peer::LoadReport& report, int64_t machines);

// A host's load now that it runs `machines`. Those that have gone since the report took an equal
// part of its load along, and each that has come is taken to need `per_machine`.
peer::Load Extrapolate(const peer::LoadReport& report, int64_t machines,
                       const peer::Demand& per_machine);
// The same for its claims. Each `machines_each` that have come claim what one of `admission` does.
peer::Headroom Extrapolate(peer::Headroom reported, int64_t machines,
                           const AdmissionRequest& admission, uint32_t machines_each);

}  // namespace coppice
