#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "host/cluster/loaded_cut.h"
#include "host/transfer/incarnation.h"
#include "host/transfer/part_log.h"
#include "pages/hash.h"

namespace coppice {

// The sending side of cut replicas (see CutReplicas): the cuts that this host holds for others to
// copy, straight from the engine's pool. An offer is only a shortcut, and may be withdrawn at any
// time. It lasts while a stream of it is open, and for a few seconds after its last use.
//
// This class makes the decisions, and is given its clock and all else that it acts on.
class CutOffers {
 public:
  using StillWanted = std::function<bool()>;

  // One offered cut in the engine. All but IsLost and NoteFault suspend the fiber.
  class Source {
   public:
    virtual ~Source() = default;
    virtual bool IsLost() const = 0;  // Its engine has ended.
    // Each of these two is called once at most, and the second only beside or after the first.
    virtual absl::StatusOr<peer::CutDescription> Describe(bool urgent) = 0;
    virtual void Scout(bool urgent) = 0;
    // Every reader is given the same parts, in the same order.
    virtual void ReadPatches(const TakePart& take) = 0;
    virtual void NoteFault(const Hash& hash) = 0;
  };

  // The journal's mirror, the other hosts and the engine. Only Prepare suspends the fiber.
  class Surroundings {
   public:
    virtual ~Surroundings() = default;
    // Empty if the journal has forgotten the cluster.
    virtual Incarnation IncarnationOf(const tree::Life& life) const = 0;
    virtual std::unique_ptr<Source> SourceOf(const tree::ClusterId& id, const LoadedCut& cut) = 0;
    virtual absl::StatusOr<peer::Prepared> Prepare(const std::string& host,
                                                   const peer::PrepareRequest& request,
                                                   WallClock::duration limit,
                                                   const StillWanted& still_wanted) = 0;
  };

  CutOffers(Clock& clock, Surroundings& surroundings)
      : clock_(clock), surroundings_(surroundings) {}

  // Lets other hosts ask for the cut. It does not wait.
  void Offer(const tree::Life& life, const LoadedCut& cut) { Find(life, cut); }

  // The hosts that are sent a cut together form a tree, in which each passes the stream on to so
  // many others. So no link carries more copies than this, however large the group.
  static constexpr size_t kRelayFanout = 2;

  struct Terms {
    peer::PrepareRequest::Level level = peer::PrepareRequest::HOT;
    bool urgent = false;              // New siblings wait for it.
    WallClock::duration expiry = {};  // How long a host should keep it if nothing uses it.
    WallClock::duration limit = {};   // Of each call. Zero for none.
    StillWanted still_wanted;
  };
  // Offers the cut, and returns once each host has it to that level or has failed.
  std::vector<absl::StatusOr<peer::Prepared>> Prepare(const tree::Life& life, const LoadedCut& cut,
                                                      std::span<const std::string> hosts,
                                                      const Terms& terms);
  // Prepares the hosts of a new group, while the journal records it. The first are served first.
  // It does not wait. If the cut is `to_be_checkpointed`, siblings inherit no replay cost.
  struct GroupHosts {
    std::vector<std::string> lacking;
    std::vector<std::string> holding;  // They are thought to have this very cut.
  };
  void PrepareGroup(const tree::Life& life, const LoadedCut& cut, const GroupHosts& hosts,
                    bool to_be_checkpointed);

  // Another host's call. NOT_FOUND unless the cut is on offer. One that wants nothing stays open,
  // and so keeps the offer, while it is `still_wanted`.
  absl::Status Stream(const peer::StreamCutRequest& request, const TakePart& send,
                      const StillWanted& still_wanted);

  // Says that a machine on another host is waiting for this blob, so that streams can send what it
  // will need next. It does not wait.
  void NoteFault(const Hash& hash);

  // Lets go of the cuts that nobody needs.
  void Sweep();
  size_t size() const { return offers_.size(); }

 private:
  using CutName = std::pair<tree::ClusterId, tree::PositionKey>;
  struct Offered {
    tree::Life life;
    tree::Position position;
    Incarnation incarnation;
    std::unique_ptr<Source> source;
    uint64_t max_replay_cost_ns = UINT64_MAX;  // It falls if the cut is saved while on offer.
    WallClock::time_point lapses;
    int streams = 0;
    bool is_withdrawn = false;
    bool is_described = false;  // These two say that it has begun.
    bool is_scouted = false;
    std::optional<absl::StatusOr<peer::CutDescription>> description;
    Condition changed;
  };
  using OfferedPtr = std::shared_ptr<Offered>;

  OfferedPtr Find(const tree::Life& life, const LoadedCut& cut);
  std::vector<absl::StatusOr<peer::Prepared>> PrepareTree(const Offered& offered,
                                                          std::span<const std::string> hosts,
                                                          const Terms& terms);
  // These begin their work unless that has been done, and do not wait.
  void StartDescribing(const OfferedPtr& offered, bool urgent);
  static void StartScouting(const OfferedPtr& offered, bool urgent);
  absl::Status SendParts(const OfferedPtr& offered, const peer::StreamCutRequest& request,
                         const TakePart& send);

  Clock& clock_;
  Surroundings& surroundings_;
  std::map<CutName, OfferedPtr> offers_;
};

}  // namespace coppice
