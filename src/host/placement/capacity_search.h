#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "base/status.h"
#include "host/placement/admission.h"
#include "host/placement/placement.h"

namespace coppice {

// Whether a search found too little room on the hosts that answered, while another was silent.
bool WasForSilence(const absl::Status& outcome);

// The rounds of asking hosts for room for one group. It reaches the fleet only through Hosts, and
// reads no clock, so a simulation can drive it.
class CapacitySearch {
 public:
  using Duration = std::chrono::steady_clock::duration;

  struct Question {
    std::string host;
    peer::ReserveRequest request;
    absl::StatusOr<peer::ReserveReply> reply = absl::UnavailableError("it was not asked");
  };
  class Hosts {
   public:
    virtual ~Hosts() = default;
    // Asks them all at once, and fills in the replies.
    virtual void Reserve(std::span<Question> questions, Duration limit) = 0;
    // Null if the host has not reported it within `age`, or has lost a cluster since. It lasts
    // until the next call of any of these.
    virtual const peer::Headroom* HeadroomOf(const std::string& host, Duration age) = 0;
    // Learns of every prune that has been acknowledged. Then asks for the headroom of those hosts
    // for which HeadroomOf would be null.
    virtual absl::Status Refresh(std::span<const Candidate> hosts, Duration age) = 0;
  };

  struct Group {
    uint32_t count = 0;
    peer::ReserveRequest each;  // What every host is told, but for the clusters and the ceiling.
    std::function<std::string()> new_id;
    Packing packing = Packing::kLevel;
    double claimed_cores = 0;   // What the planner's own host would count for each, if live.
    double cut_disk_bytes = 0;  // What a host that lacks the cut must store of it.
    uint64_t count_on_absent_hosts = 0;  // The most that those which are down could take.
  };
  struct Block {
    std::string host;
    std::vector<std::string> ids;
  };

  CapacitySearch(Group group, Hosts& hosts, absl::BitGenRef random)
      : group_(std::move(group)), hosts_(hosts), random_(random), wanted_(group_.count) {}

  // Each returns OK if all have room. Otherwise it is BudgetExceeded or Overloaded, with a Retry,
  // or Unavailable if a host did not answer. `slow` are asked only if the rest have too little.
  absl::Status Anywhere(std::vector<Candidate> prompt, std::vector<Candidate> slow);
  absl::Status EvenlyOn(std::span<const std::string> hosts);
  // The room that is held, whatever the outcome.
  std::vector<Block> TakeBlocks() { return std::move(blocks_); }

  // A host that takes longer is passed over, and is waited for only if nobody else has room.
  static constexpr std::chrono::milliseconds kPromptly{50};
  static constexpr std::chrono::seconds kPatiently{3};
  // New clusters may be refused once so many of the likeliest hosts have no room for them.
  static constexpr size_t kMostCandidates = 128;

 private:
  // Leaves out most of a large fleet, so that no fork's cost grows with the fleet.
  void Sample(std::vector<Candidate>& candidates);
  void Fill(std::vector<Candidate> candidates, Duration limit);
  // Returns the candidates that are worth asking again, with what is now known of them.
  std::vector<Candidate> Ask(std::vector<Candidate> candidates, std::span<const uint32_t> counts,
                             std::optional<double> ceiling, Duration limit);
  // Moves the candidates that this round should plan with to the front, and returns them.
  std::span<const Candidate> Shortlist(std::vector<Candidate>& candidates, int round) const;
  bool RefuseByReports(std::vector<Candidate>& candidates);
  void EstimateRoom(Candidate& candidate);
  // What is left of a host's headroom beside the room that this search holds there.
  std::optional<peer::Headroom> HeadroomAt(const std::string& name, Duration age);
  // The clusters that are still wanted, as a host with this headroom would see them.
  AdmissionRequest ApplicantsAt(const peer::Headroom& host) const;
  void NoteRefusal(const std::string& host, Verdict verdict);
  // `needed` must fit on the hosts that refused, once they are empty, for waiting to be of use.
  absl::Status Outcome(uint32_t needed) const;

  const Group group_;
  Hosts& hosts_;
  absl::BitGenRef random_;

  uint32_t wanted_;
  std::vector<Block> blocks_;
  std::vector<Candidate> slow_;
  absl::Status silence_;
  bool refreshed_ = false;
  uint64_t unasked_room_ = 0;    // On hosts that were refused by their reports.
  uint64_t count_if_empty_ = 0;  // Over the hosts that refused.
  // The refusal that the client is told of.
  std::string refusing_host_;
  Verdict refusal_;
};

}  // namespace coppice
