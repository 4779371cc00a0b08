#pragma once

// The arithmetic of placement: how full a host is, and how a group is shared out. None of it waits.

#include <absl/random/bit_gen_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "coppice/peer.pb.h"

namespace coppice {

void Add(peer::Demand& total, const peer::Demand& each, double count = 1);

// The fullest of its CPUs, its memory and its disk. Above 1, clusters fall behind, spill or stall.
double Pressure(const peer::Load& load);
// How many more it can take without its pressure passing `ceiling`.
uint32_t CountWithin(const peer::Load& load, const peer::Demand& each, double ceiling);

struct Candidate {
  // The nearest of the group's ancestors whose pages it is likely to hold. A warm host has a
  // recent cut of the parent in RAM.
  enum Locality { kNone, kGrandparent, kParent, kWarm, kCut };

  std::string name;
  peer::Load load;
  Locality locality = kNone;
  uint32_t room = UINT32_MAX;  // The most that it is thought to admit, under any ceiling.
  bool is_guessed = false;     // It has not reported its load lately.
  bool is_cold = false;        // It has yet to fetch the group's environment, or to warm it.
  bool wins_ties = false;      // It is chosen unless another is emptier by more than noise.
};

// Sets `is_cold` from the host's report. `base` is the group's environment, if that matters. A host
// that holds any of its kin has that already.
void NoteWarmth(Candidate& candidate, const peer::LoadReport& report, std::optional<uint64_t> base);

struct Plan {
  std::vector<uint32_t> counts;   // For each candidate.
  double ceiling = 1;             // No host's pressure need pass this.
  bool within_room = true;        // False if the candidates' room was too little, and was ignored.
  bool needs_cold_hosts = false;  // The others have too little room below a pressure of 1.
};

enum class Packing {
  kLevel,  // Fills each host to a pressure of 1 before it uses another.
  // Then adds the least busy hosts, while each spares the group enough waiting for CPUs. A group
  // that leaves its parent's host anyway is also spread until its first commands can run at once.
  kSpread,
};

// Each host that is not the parent's must fetch the cut, so this uses no more than `packing` asks
// for, and the nearest kin first. It goes above a pressure of 1 only if it must, and then
// everywhere alike. Among hosts that are about as good it draws lots, so that planners who cannot
// see each other choose differently. No host gets more than the largest group, so some of a larger
// `count` may be left out. Cold hosts get none unless the others would pass a pressure of 1.
Plan ShareOut(uint32_t count, const peer::Demand& each, std::span<const Candidate> candidates,
              absl::BitGenRef random, Packing packing = Packing::kLevel);

}  // namespace coppice
