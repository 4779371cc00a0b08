#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "coppice/peer.pb.h"
#include "host/blobs/async_store.h"
#include "host/rpc/rpc_server.h"
#include "host/transfer/base_cuts.h"
#include "host/transfer/incarnation.h"
#include "host/transfer/patch_stream.h"

namespace coppice {

// The sending side of cut replicas (see CutReplicas): the cuts that this host holds for others to
// copy, straight from the engine's pool. An offer is only a shortcut, and may be withdrawn at any
// time. It lasts while a stream of it is open, and for a few seconds after its last use.
class CutOffers {
 public:
  // `find_bases` lists earlier cuts of a cluster's lineage that this host has, the nearest first.
  using FindBases =
      std::function<std::vector<std::string>(const tree::ClusterId&, const tree::Position&)>;
  CutOffers(const tree::Journal& journal, Peers& peers, AsyncStore& storage, BaseCuts& base_cuts,
            FindBases find_bases)
      : journal_(journal),
        peers_(peers),
        storage_(storage),
        base_cuts_(base_cuts),
        find_bases_(std::move(find_bases)) {}

  // Lets other hosts ask for the cut. It does not wait.
  void Offer(const tree::ClusterId& id, const LoadedCut& cut) { Find(id, cut); }

  struct Terms {
    peer::PrepareRequest::Level level = peer::PrepareRequest::HOT;
    bool urgent = false;              // New siblings wait for it.
    WallClock::duration expiry = {};  // How long the host should keep it if nothing uses it.
    WallClock::duration limit = {};   // Of the call. Zero for none.
    std::function<bool()> still_wanted;
  };
  // Offers the cut, and returns once `host` has it to that level, with the bytes that this took.
  absl::StatusOr<uint64_t> Prepare(const tree::ClusterId& id, const LoadedCut& cut,
                                   const std::string& host, const Terms& terms);
  // Prepares the hosts of a new group, while the journal records it. It does not wait. `holders`
  // are thought to have this very cut. If it is `to_be_checkpointed`, siblings inherit no replay
  // cost.
  void PrepareGroup(const tree::ClusterId& id, const LoadedCut& cut,
                    const std::set<std::string>& hosts, const std::set<std::string>& holders,
                    bool to_be_checkpointed);

  // A cut whose blobs peers can fetch by hash for as long as this lasts. No client waits for it.
  struct Held {
    std::string manifest;
    uint64_t replay_cost_ns = 0;
    uint32_t machine_version = 0;
    std::shared_ptr<const void> open;
  };
  // The caller must keep the cut, and have an AsyncStore::Hold.
  absl::StatusOr<Held> Hold(const LoadedCut& cut);

  // Another host's call. NOT_FOUND unless the cut is on offer. After the last part it stays open,
  // and so keeps the offer, until the caller ends it.
  absl::Status Stream(const peer::StreamCutRequest& request, const Writer<peer::CutPart>& write,
                      Call& call);

  // Lets go of the cuts that nobody needs.
  void Sweep();
  size_t size() const { return offers_.size(); }
  // Whether the engine's pool may have blobs that other hosts have been told of.
  bool has_any() const { return !offers_.empty() || held_.use_count() > 1; }

 private:
  using CutName = std::pair<tree::ClusterId, tree::PositionKey>;
  struct Offered {
    tree::ClusterId cluster;
    LoadedCut cut;
    Incarnation incarnation;
    uint64_t max_replay_cost_ns = UINT64_MAX;  // It falls if the cut is saved while on offer.
    WallClock::time_point lapses;
    int streams = 0;
    bool is_withdrawn = false;
    bool is_described = false;  // That has begun.
    std::optional<absl::StatusOr<peer::CutDescription>> description;
    std::shared_ptr<const HeldCut> base;
    std::optional<PatchStream> patches;
    Condition changed;
  };

  std::shared_ptr<Offered> Find(const tree::ClusterId& id, const LoadedCut& cut);
  // These begin their work unless that has been done, and do not wait.
  void StartDescribing(const std::shared_ptr<Offered>& offered, bool urgent);
  void StartScouting(const std::shared_ptr<Offered>& offered, bool urgent);
  absl::StatusOr<peer::CutDescription> Describe(Offered& offered, bool urgent);
  absl::Status SendParts(const std::shared_ptr<Offered>& offered,
                         const peer::StreamCutRequest& request, const Writer<peer::CutPart>& write);

  const tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  BaseCuts& base_cuts_;
  const FindBases find_bases_;
  std::map<CutName, std::shared_ptr<Offered>> offers_;
  const std::shared_ptr<const void> held_ = std::make_shared<char>();  // Each Held has a copy.
};

}  // namespace coppice
