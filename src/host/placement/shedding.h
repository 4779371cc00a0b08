#pragma once

// Which clusters an overloaded host should move, and where to. Nothing here waits or reads a clock.

#include <absl/random/bit_gen_ref.h>

#include <set>
#include <span>
#include <string>
#include <vector>

#include "coppice/peer.pb.h"

namespace coppice {

// A host that sheds goes down to this pressure, and takes no other above it. It begins only above
// 1, so a move never makes the next one due.
inline constexpr double kBalancedPressure = 0.9;

// A cluster in use, as its account has it.
struct ClusterNeed {
  std::string id;
  peer::Demand need;      // To keep pace, to stay in RAM, and for what it has still to write.
  double move_bytes = 0;  // About what a move would send.
  bool suffers = false;   // It is behind the wall clock, or stalled for memory.
  bool may_move = false;
  double seconds_here = 0;
  std::set<std::string> kin;       // The hosts that have most of the pages that it inherited.
  std::set<std::string> unsuited;  // Those whose processors cannot run it.
};

struct Receiver {
  std::string name;
  peer::Load load;
};

// Tells a lasting overload from a burst, which a live clock makes up for by itself.
class OverloadDetector {
 public:
  // Takes the pressure of the clusters that are to stay, `seconds` after the last call. Returns
  // whether the host should shed some.
  bool Update(double pressure, bool any_suffers, double seconds);

 private:
  double overloaded_seconds_ = 0;
};

struct PlannedMove {
  std::string id;
  std::string host;
};

// Up to `most` moves that bring `own` towards kBalancedPressure, those that relieve it most for
// each byte first. A cluster goes to its kin if it can, and else to about the emptiest host.
std::vector<PlannedMove> PlanMoves(peer::Load own, std::span<const ClusterNeed> clusters,
                                   std::vector<Receiver> receivers, size_t most,
                                   absl::BitGenRef random);

}  // namespace coppice
