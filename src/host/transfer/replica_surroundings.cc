#include "host/transfer/replica_surroundings.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/units.h"
#include "machine/version.h"
#include "tree/versions.h"

namespace coppice {
namespace {

constexpr size_t kStoringThreads = 8;  // Enough to fill a link, while others hash and write.
constexpr uint64_t kLeastFreeDiskBytes = 1_GiB;

// Their hashes are computed, so a wrong one is merely a blob that nothing names.
std::vector<FramedBlob> LooseBlobs(const peer::CutDescription& description) {
  std::vector<FramedBlob> blobs;
  for (const std::string& frame : description.frames()) {
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (!blob || !ReferencesOf(*blob).ok()) continue;
    const Hash hash = HashOfBlob(*blob);
    blobs.push_back({hash, *std::move(blob), frame});
  }
  return blobs;
}

}  // namespace

class ReplicaSurroundings::RemoteCut final : public CutReplicas::OpenCut {
 public:
  RemoteCut(ReplicaSurroundings& host, std::string owner, tree::ClusterId id,
            const peer::CutDescription& description, LoadedCut cut,
            std::shared_ptr<const CutHandle> base)
      : host_(host),
        owner_(std::move(owner)),
        id_(std::move(id)),
        manifest_(description.manifest()),
        earlier_cuts_(description.bases().begin(), description.bases().end()),
        cut_(std::move(cut)),
        base_(std::move(base)),
        patch_base_(description.patch_base()) {}

  const LoadedCut& cut() const override { return cut_; }
  const std::string& manifest() const override { return manifest_; }
  bool IsLost() const override { return cut_.cut->engine() != host_.engine_; }
  bool IsInUse() const override { return cut_.cut.use_count() > 1; }

  absl::Status Apply(const peer::CutPart& part, bool urgent) override {
    if (part.patch().empty()) return absl::OkStatus();
    absl::Status status = ApplyPatch(part, urgent);
    if (!status.ok()) {
      spdlog::info("takes no more patches of a cut of {} from {}: {}", id_, owner_,
                   std::string(status.message()));
    }
    return status;
  }

  // What the patches brought is written from RAM, so only the remainder crosses the network.
  absl::StatusOr<uint64_t> Store(const StillWanted& still_wanted) override {
    AsyncStore& storage = host_.storage_;
    const AsyncStore::Hold hold = storage.TakeHold();
    const LoadedCut cut = cut_;
    engine::Request request;
    request.mutable_save()->set_cut(cut.cut->id());
    request.mutable_save()->set_background(true);
    request.mutable_save()->set_only_from_ram(true);
    cut.cut->engine()->Call(std::move(request)).IgnoreError();  // The pull makes up for it.

    Pulling how{.from = owner_, .still_wanted = still_wanted, .threads = kStoringThreads};
    for (const std::string& base : earlier_cuts_) {
      const std::optional<Hash> hash = HashFromBytes(base);
      if (!hash || base == manifest_ || !storage.store().Contains(*hash)) continue;
      how.base = *hash;
      break;
    }
    ASSIGN_OR_RETURN(const uint64_t bytes, storage.Pull(manifest_, std::move(how)));
    storage.fleet().traffic().inherited_bytes += bytes;
    return bytes;
  }

  void Warm() override { coppice::Warm(LoadedCut(cut_), engine::Warm::ALL_AHEAD); }

  // The engine takes a cut's cost when it loads it. The new cut shares every node with the old.
  void LowerReplayCost(uint64_t cost_ns) override {
    if (cost_ns >= cut_.taken.replay_cost_ns() || IsInUse()) return;
    const AsyncStore::Hold hold = host_.storage_.TakeHold();
    absl::StatusOr<LoadedCut> cheaper = LoadCut(std::shared_ptr(cut_.cut->engine()), manifest_,
                                                cut_.position.inputs(), cut_.tasks, cost_ns, id_);
    if (cheaper.ok() && !IsInUse()) cut_ = *std::move(cheaper);
  }

 private:
  absl::Status ApplyPatch(const peer::CutPart& part, bool urgent) {
    if (base_ == nullptr && !patch_base_.empty()) {
      return absl::FailedPreconditionError("their base does not load");
    }
    const std::shared_ptr<const CutHandle> cut = cut_.cut;
    engine::Request request;
    request.mutable_patch()->set_cut(cut->id());
    request.mutable_patch()->set_base(base_ == nullptr ? 0 : base_->id());
    request.mutable_patch()->set_machine(part.machine());
    request.mutable_patch()->set_urgent(urgent);
    request.mutable_patch()->set_apply(part.patch());
    const absl::StatusOr<engine::Reply> reply = cut->engine()->Call(std::move(request));
    Traffic& traffic = host_.storage_.fleet().traffic();
    if (absl::IsInvalidArgument(reply.status())) ++traffic.rejected_blobs;
    RETURN_IF_ERROR(reply.status());
    traffic.patched_nodes += reply->patched().installed_nodes();
    traffic.rejected_blobs += reply->patched().rejected_nodes();
    if (reply->patched().rejected_nodes() == 0) return absl::OkStatus();
    return absl::DataLossError("a page had the wrong hash");
  }

  ReplicaSurroundings& host_;
  const std::string owner_;
  const tree::ClusterId id_;
  const std::string manifest_;
  const std::vector<std::string> earlier_cuts_;
  LoadedCut cut_;
  const std::shared_ptr<const CutHandle> base_;
  const std::string patch_base_;
};

std::optional<std::string> ReplicaSurroundings::RemoteOwnerOf(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) -> std::optional<std::string> {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr || node->owner() == journal_.host().name()) return std::nullopt;
    return tree.IsAlive(node->owner()) ? std::optional(node->owner()) : std::nullopt;
  });
}

Incarnation ReplicaSurroundings::IncarnationOf(const tree::ClusterId& id) const {
  return coppice::IncarnationOf(journal_, id);
}

bool ReplicaSurroundings::IsLive(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node != nullptr && (!node->pruned() || !tree.Children(id).empty());
  });
}

bool ReplicaSurroundings::IsPruned(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node == nullptr || node->pruned();
  });
}

bool ReplicaSurroundings::HasDiskToSpare() {
  return Blocking([&] { return storage_.store().FreeBytes(); }) >= kLeastFreeDiskBytes;
}

absl::Status ReplicaSurroundings::Stream(const std::string& owner,
                                         const peer::StreamCutRequest& request,
                                         const StillWanted& still_wanted, const TakePart& take) {
  Traffic& traffic = storage_.fleet().traffic();
  const auto may_go_on = [&] {
    return still_wanted() &&
           journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(owner); });
  };
  return peers_.Stream(owner, &PeerStub::AsyncStreamCut, request,
                       {.lane = Peers::Lane::kBulk, .still_wanted = may_go_on},
                       [&](const peer::CutPart& part) {
                         traffic.fetched_bytes += part.ByteSizeLong();
                         traffic.inherited_bytes += part.ByteSizeLong();
                         return take(part) && still_wanted();
                       });
}

absl::StatusOr<std::unique_ptr<CutReplicas::OpenCut>> ReplicaSurroundings::Open(
    const std::string& owner, const peer::StreamCutRequest& request,
    const peer::CutDescription& description) {
  RETURN_IF_ERROR(CheckMachineVersion(tree::MachineVersionOf(description)));
  const std::shared_ptr<EngineLink> engine = engine_;
  const AsyncStore::Hold hold = storage_.TakeHold();
  FleetStore& fleet = storage_.fleet();
  // The owner may itself be fetching some of it.
  for (const std::string& host : description.sources() | std::views::reverse) {
    fleet.sources().Suggest(host);
  }
  fleet.sources().Suggest(owner);
  fleet.Accept(Blocking([&] {
    std::vector<FramedBlob> blobs = LooseBlobs(description);
    fleet.sources().NoteSender(blobs, owner);
    return blobs;
  }));

  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks, TaskLog::Snapshot::Parse(description.tasks()));
  absl::StatusOr<LoadedCut> cut;
  std::shared_ptr<const CutHandle> base;
  InParallel(2, [&](size_t i) {
    if (i == 0) {
      cut = LoadCut(engine, description.manifest(), request.position().inputs(), tasks.Inherited(),
                    description.replay_cost_ns(), request.cluster());
    } else if (request.wanted() == peer::StreamCutRequest::PAGES) {
      base = base_cuts_.Open(engine, description.patch_base());
    }
  });
  RETURN_IF_ERROR(cut.status());
  if (!IsAt(*cut, request.position())) {
    return absl::DataLossError("it is not the cut that the journal records");
  }
  return std::make_unique<RemoteCut>(*this, owner, request.cluster(), description, *std::move(cut),
                                     std::move(base));
}

}  // namespace coppice
