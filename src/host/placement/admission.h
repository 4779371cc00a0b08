#pragma once

// How many new clusters a host's CPUs and disk admit. A host asks this of its own headroom, and a
// planner of what other hosts have reported. The engine's budget decides about memory. Nothing here
// waits or reads a clock.

#include <optional>
#include <string>

#include "coppice/peer.pb.h"

namespace coppice {

struct AdmissionRequest {
  uint32_t count = 0;
  peer::Demand each;
  std::optional<double> claimed_cores;  // By each, if they can be refused for lack of CPU.
  bool need_disk = false;               // Whether they can be refused for lack of it.
  bool stepped = false;
  std::string user;
  double share = 1;
};

struct Verdict {
  uint32_t count = 0;           // It takes this many now.
  uint32_t count_if_empty = 0;  // It could take this many once its other clusters had gone.
  // The rest are set only if it takes fewer than all.
  std::string refusal;
  bool overloaded = false;  // What it lacks is claimed by clusters in use, and not yet taken.
  double retry_after_seconds = 0;
};

// `claimed_cores` counts only if the request says that they are live.
AdmissionRequest AdmissionRequestOf(const peer::ReserveRequest& request, uint32_t count,
                                    double claimed_cores);

// The cores that the user could claim in all, if every other user were held to its share. What one
// of those does not claim is divided among the rest. Claims of no listed user count as one user's.
double FairCores(const peer::Headroom& host, const std::string& user, double share);

// A user is admitted to what nobody claims, and otherwise up to its FairCores. The engine then
// slows the users who have more than theirs.
Verdict Admit(const peer::Headroom& host, const AdmissionRequest& admission);
// Verdict::count alone, which costs far less.
uint32_t CountAdmitted(const peer::Headroom& host, const AdmissionRequest& admission);

// Adds the claims of `count` clusters that have been admitted.
void Claim(peer::Headroom& host, const AdmissionRequest& admission, double count);

// What admitted clusters are still expected to write: their checkpoints, or else what memory will
// not hold.
double ClaimedDiskBytes(const peer::Headroom& host);

}  // namespace coppice
