#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "host/cluster/loaded_cut.h"
#include "host/transfer/incarnation.h"
#include "host/transfer/part_log.h"

namespace coppice {

// This host's replicas of other hosts' cuts, each of which spares it a replay. A replica rises
// through three levels:
//
//   open     The engine has its registers and roots. A machine fetches each page that it needs.
//   hot      The pages of a first command are in RAM. The others that differ from the environment's
//            follow on the same stream.
//   stored   It is whole in this host's store, so its owner is no longer needed.
//
// The stream comes from the cut's owner, or from a *relay*: another receiver, which passes on each
// part as it arrives. If that fails or falls silent, the owner is asked for the remaining parts.
//
// A replica is only a cache of the journal: whatever fails here, a replay reaches the same cut.
// This class makes the decisions, and is given its clock and all else that it acts on.
class CutReplicas {
 public:
  using StillWanted = std::function<bool()>;

  // One replica's cut in the engine. All but the const methods suspend the fiber.
  class OpenCut {
   public:
    virtual ~OpenCut() = default;
    virtual const LoadedCut& cut() const = 0;
    virtual const std::string& manifest() const = 0;
    virtual bool IsLost() const = 0;   // Its engine has ended.
    virtual bool IsInUse() const = 0;  // A copy of cut() exists.
    // Puts the part's pages in RAM. After a failure, later parts are of no use.
    virtual absl::Status Apply(const peer::CutPart& part, bool urgent) = 0;
    // Makes it whole in the store, and returns the bytes that this fetched.
    virtual absl::StatusOr<uint64_t> Store(const StillWanted& still_wanted) = 0;
    virtual void Warm() = 0;  // Brings its memory into RAM, if there is plenty of room.
    virtual void LowerReplayCost(uint64_t cost_ns) = 0;
  };

  // The journal's mirror, the other hosts and the engine. Only the const methods never suspend.
  class Surroundings {
   public:
    virtual ~Surroundings() = default;
    // Its owner, if that is another host, and alive.
    virtual std::optional<std::string> RemoteOwnerOf(const tree::ClusterId& id) const = 0;
    virtual Incarnation IncarnationOf(const tree::ClusterId& id) const = 0;
    // Whether it is unpruned, or has a descendant that is.
    virtual bool IsLive(const tree::ClusterId& id) const = 0;
    virtual bool IsPruned(const tree::ClusterId& id) const = 0;
    virtual bool HasDiskToSpare() = 0;

    // Returns when the stream breaks, or soon after `still_wanted` or `take` is false.
    virtual absl::Status Stream(const std::string& host, const peer::StreamCutRequest& request,
                                const StillWanted& still_wanted, const TakePart& take) = 0;
    // It fails unless the description is of the cut at the request's position.
    virtual absl::StatusOr<std::unique_ptr<OpenCut>> Open(
        const std::string& owner, const peer::StreamCutRequest& request,
        const peer::CutDescription& description) = 0;
    // Replays the cut and saves it.
    virtual absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                                   const StillWanted& still_wanted) = 0;
  };

  // How many it keeps for forks that may come depends on the host's memory budget.
  CutReplicas(Clock& clock, Surroundings& surroundings, uint64_t budget_bytes);

  // The owner's call, which may be repeated. It returns once the replica has the level. One that is
  // not urgent is RESOURCE_EXHAUSTED if this host is busy with others, or its disk is nearly full.
  absl::StatusOr<peer::Prepared> Prepare(const peer::PrepareRequest& request,
                                         const StillWanted& still_wanted);

  // Another receiver's call. NOT_FOUND unless this host is being sent that stream, or just was.
  // Two trees for one cut could make hosts wait for each other. So one that has nothing to pass on
  // yet also refuses a caller that is no further from the owner than itself.
  absl::Status Relay(const peer::StreamCutRequest& request, const TakePart& send);

  // For a group that has just been recorded, before Acquire. The journal may be quicker than the
  // owner's Prepare, which names the relay, so this waits a moment for that.
  void AwaitPrepare(const tree::ClusterId& id, const tree::Position& position);

  // The cut of another host's cluster at this position, if this host has it or it is on offer.
  // `siblings` will start from it, so it waits a moment for the level hot, and goes on to stored
  // while they live. One that has started from it before has lost a page, and is given nothing.
  std::optional<LoadedCut> Acquire(const tree::ClusterId& id, const tree::Position& position,
                                   std::span<const tree::ClusterId> siblings = {});

  // The replicas' manifests. The next generation's cut will share most of its pages with one of
  // them, so the store keeps them even if no cluster here does.
  std::set<std::string> Roots() const;
  // Of that cut, if it is one of those. Else empty.
  std::string ManifestOf(const tree::ClusterId& id, const tree::Position& position) const;
  // Lets go of what is unlikely to be used again. Call it every second or so.
  void Sweep();

  struct Phase {
    uint64_t microseconds = 0;
    uint64_t bytes = 0;
  };
  // Sums over all replicas.
  struct Totals {
    uint64_t acquired = 0;          // Once for each fork.
    uint64_t acquired_stored = 0;   // This very cut was stored already.
    uint64_t acquired_earlier = 0;  // Another cut of the cluster was.
    uint64_t relayed_bytes = 0;
    uint64_t relays_lost = 0;  // Streams that a relay did not finish.
    Phase opening;             // Until it was open.
    Phase first;               // From then until it was hot.
    Phase streaming;           // From then until the stream's last part.
    Phase storing;
  };
  const Totals& totals() const { return totals_; }
  size_t CountNeedingOwner() const;
  size_t CountPreloaded() const;

  static constexpr std::chrono::minutes kLongestExpiry{10};

 private:
  struct Replica;
  using ReplicaPtr = std::shared_ptr<Replica>;
  using Wanted = peer::StreamCutRequest::Wanted;

  // Null if there is no owner to ask, or the cut must not be used for these siblings.
  ReplicaPtr FindOrAdd(const tree::ClusterId& id, const tree::Position& position,
                       std::span<const tree::ClusterId> siblings, Wanted wanted, bool urgent,
                       const std::string& relay = "", uint32_t relays_above = 0);
  void Receive(Replica& replica, PartLog& parts);
  absl::Status ReadParts(Replica& replica, PartLog& parts, const std::string& relay);
  bool Open(Replica& replica, const peer::CutDescription& description);
  void ApplyParts(Replica& replica, PartLog& parts);
  void KeepOnOffer(Replica& replica);
  void StartStoring(const ReplicaPtr& replica);
  void Store(Replica& replica);
  void CountAcquired(Replica& replica);
  void NoteHot(Replica& replica);
  void EndPhase(Replica& replica, Phase& phase);
  bool HasLiveSiblings(const Replica& replica) const;
  bool NeedsOwner(const Replica& replica) const;

  Clock& clock_;
  Surroundings& surroundings_;
  const size_t max_preloaded_;

  std::deque<ReplicaPtr> replicas_;  // The latest to be used comes first.
  Condition added_;
  int preloads_under_way_ = 0;
  Totals totals_;
};

}  // namespace coppice
