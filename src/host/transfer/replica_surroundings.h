#pragma once

#include "host/blobs/async_store.h"
#include "host/transfer/base_cuts.h"
#include "host/transfer/cut_replicas.h"
#include "tree/tree_view.h"

namespace coppice {

// What CutReplicas acts on in a real host.
class ReplicaSurroundings final : public CutReplicas::Surroundings {
 public:
  using StillWanted = CutReplicas::StillWanted;
  using Replay = std::function<absl::Status(const tree::ClusterId&, const tree::Position&,
                                            const StillWanted&)>;
  ReplicaSurroundings(const tree::TreeView& journal, Peers& peers, AsyncStore& storage,
                      BaseCuts& base_cuts, const std::shared_ptr<EngineLink>& engine,
                      Replay recompute)
      : journal_(journal),
        peers_(peers),
        storage_(storage),
        base_cuts_(base_cuts),
        engine_(engine),
        recompute_(std::move(recompute)) {}

  std::optional<std::string> RemoteOwnerOf(const tree::ClusterId& id) const override;
  Incarnation IncarnationOf(const tree::ClusterId& id) const override;
  bool IsLive(const tree::ClusterId& id) const override;
  bool IsPruned(const tree::ClusterId& id) const override;
  bool HasDiskToSpare() override;
  absl::Status Stream(const std::string& owner, const peer::StreamCutRequest& request,
                      const StillWanted& still_wanted, const TakePart& take) override;
  absl::StatusOr<std::unique_ptr<CutReplicas::OpenCut>> Open(
      const std::string& owner, const peer::StreamCutRequest& request,
      const peer::CutDescription& description) override;
  absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                         const StillWanted& still_wanted) override {
    return recompute_(id, position, still_wanted);
  }

 private:
  class RemoteCut;

  const tree::TreeView& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  BaseCuts& base_cuts_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  const Replay recompute_;
};

}  // namespace coppice
