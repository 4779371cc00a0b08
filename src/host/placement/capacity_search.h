#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <functional>
#include <optional>

#include "base/status.h"
#include "host/placement/admission.h"
#include "host/placement/placement.h"

namespace coppice {

// Whether a search found too little room on the hosts that answered, while another was silent.
bool WasForSilence(const absl::Status& outcome);

// Finds room for one group, nearly always in one round of calls. It plans from reports, and asks
// the planned hosts and a few spare ones at once. Each holds what it admits, and says how full it
// is. The search keeps the best of that room, and gives back the rest.
//
// A host answers from what it knows, which may miss a prune or count room that a rival is about to
// give back. So before the group is refused, the hosts that said no are asked again, carefully.
//
// It reaches the fleet only through Hosts, and reads no clock, so a simulation can drive it.
class CapacitySearch {
 public:
  using Duration = std::chrono::steady_clock::duration;

  struct Question {
    std::string host;
    peer::ReserveRequest request;
    std::optional<absl::StatusOr<peer::ReserveReply>> reply;  // Empty while it is awaited.
  };
  // Room that a host holds. It knows the block by its first id.
  struct Block {
    std::string host;
    std::vector<std::string> ids;
  };
  // A host's report, beside what the planner knows of it now.
  struct Report {
    peer::Headroom headroom;
    int64_t running_machines = 0;  // By the mirror.
    int64_t asked_machines = 0;    // That the planner's other searches want there.

    bool has_lost_a_cluster() const { return running_machines < headroom.machines(); }
  };

  class Hosts {
   public:
    virtual ~Hosts() = default;
    // Asks them all at once, and fills in the replies. It may return as soon as `suffices` holds,
    // and then gives back whatever the others grant. `suffices` is told whether they are late.
    virtual void Reserve(std::span<Question> questions, Duration limit,
                         absl::FunctionRef<bool(bool late)> suffices) = 0;
    virtual void Release(const Block& block) = 0;
    // Empty if the host has not reported within `age`.
    virtual std::optional<Report> ReportOf(const std::string& host, Duration age) = 0;
    // Learns of every prune that has been acknowledged. Then asks for new reports from those of
    // `hosts` that have none within `age`, or that have lost a cluster since.
    virtual absl::Status Refresh(std::span<const std::string> hosts, Duration age) = 0;
  };

  struct Group {
    uint32_t count = 0;
    peer::ReserveRequest each;  // What every host is told, but for the clusters.
    std::function<std::string()> new_id;
    Packing packing = Packing::kLevel;
    bool is_urgent = false;     // Whether to ask spare hosts.
    double claimed_cores = 0;   // What the planner's own host would count for each, if live.
    double cut_disk_bytes = 0;  // What a host that lacks the cut must store of it.
    uint64_t count_on_absent_hosts = 0;  // The most that those which are down could take.
    std::optional<uint64_t> base;        // See NoteWarmth.
  };

  CapacitySearch(Group group, Hosts& hosts, absl::BitGenRef random)
      : group_(std::move(group)), hosts_(hosts), random_(random) {}

  // Each gives room for all, or holds none. An error is BudgetExceeded or Overloaded, with a Retry,
  // or Unavailable if a host did not answer. `slow` are asked only if the rest have too little.
  absl::StatusOr<std::vector<Block>> Anywhere(std::vector<Candidate> prompt,
                                              std::vector<Candidate> slow);
  absl::StatusOr<std::vector<Block>> EvenlyOn(std::span<const std::string> hosts);

  // How long after a round began its silent hosts are late, so that spares replace them.
  // `answered_after` has the times of the answers so far, in order.
  static Duration LateAfter(Duration limit, size_t asked, std::span<const Duration> answered_after);
  // A host that takes longer is passed over, and is waited for only if nobody else has room.
  static constexpr std::chrono::milliseconds kPromptly{50};
  static constexpr std::chrono::seconds kPatiently{3};
  // New clusters may be refused once so many of the likeliest hosts have no room for them.
  static constexpr size_t kMostCandidates = 128;

 private:
  // One host's part in the search. Its load and its room leave out what it holds for this group.
  struct Offer : Candidate {
    std::vector<std::string> held;
    std::optional<Verdict> refusal;  // If it took fewer than it was last asked to.
    bool is_silent = false;
  };
  using Counts = std::vector<uint32_t>;  // For each of `offers_`.

  // Leaves out most of a large fleet, so that no fork's cost grows with the fleet.
  void Sample();
  // Returns each host's share, or nothing if the hosts that answer promptly seem to lack room.
  std::optional<Counts> AskQuickly();
  // Asks those that `may_have_more` for all that is lacking, if anything is.
  void AskCarefully(bool (*may_have_more)(const Offer&), Duration limit);
  Plan PlanRound(int round);
  std::vector<size_t> ChooseSpares(const Plan& plan);
  Counts WithSpares(const Plan& plan);
  Counts Sweep() const;
  // Has each host hold its count, unless it does already. Once there is room for all, it waits only
  // until `is_good` holds or the rest are late.
  void Ask(const Counts& counts, Duration limit, bool carefully, absl::FunctionRef<bool()> is_good);
  void NoteReply(Offer& offer, const Question& question);
  bool Fulfils(const Plan& plan) const;
  // Shares the group out over the room that is held. Unless `desperate`, it avoids full disks.
  Plan ChooseAmongHeld(bool desperate);
  uint32_t CountHeld() const;

  bool RefuseByReports();
  void EstimateRoom(Offer& offer, const std::optional<Report>& report) const;
  // The group, as a host with this headroom would see it.
  AdmissionRequest AdmissionRequestAt(const peer::Headroom& host) const;
  uint64_t CountIfEmpty() const;

  // Keeps these shares, and gives back the rest.
  std::vector<Block> Keep(const Counts& counts);
  // Gives back everything. Waiting is of use only if `needed` fit on the hosts that refused, once
  // they are empty.
  absl::Status GiveUp(uint32_t found, uint32_t needed);

  const Group group_;
  Hosts& hosts_;
  absl::BitGenRef random_;

  std::vector<Offer> offers_;
  absl::Status silence_;
  bool refreshed_ = false;
  bool passed_over_ = false;               // The last round ended without some host's answer.
  std::optional<uint32_t> reported_room_;  // If the group was refused by reports.
};

}  // namespace coppice
