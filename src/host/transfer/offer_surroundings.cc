#include "host/transfer/offer_surroundings.h"

#include "host/transfer/patch_stream.h"
#include "tree/versions.h"

namespace coppice {

class OfferSurroundings::OwnCut final : public CutOffers::Source {
 public:
  OwnCut(OfferSurroundings& host, const tree::ClusterId& id, const LoadedCut& cut,
         const tree::Node& node)
      : host_(host),
        id_(id),
        cut_(cut),
        patches_(cut, id, node.machines_size(), host.scouted_places_.Of(node.environment())) {}

  bool IsLost() const override { return cut_.cut->engine() != host_.engine_; }

  absl::StatusOr<peer::CutDescription> Describe(bool urgent) override {
    const std::string base_manifest = host_.base_cuts_.ManifestFor(id_);
    std::shared_ptr<const CutHandle> base;
    absl::StatusOr<engine::Reply> reply;
    InParallel(2, [&](size_t i) {
      if (i == 1) {
        base = host_.base_cuts_.Open(cut_.cut->engine(), base_manifest);
        return;
      }
      engine::Request request;
      request.mutable_share()->set_cut(cut_.cut->id());
      request.mutable_share()->set_urgent(urgent);
      reply = cut_.cut->engine()->Call(std::move(request));
    });
    patches_.NoteHashed(reply.ok(), base);
    RETURN_IF_ERROR(reply.status());
    const engine::Shared& shared = reply->shared();

    peer::CutDescription description;
    description.set_manifest(shared.checkpoint());
    description.set_machine_version(tree::VersionTag(reply->machine_version()));
    description.set_replay_cost_ns(shared.replay_cost_ns());
    if (base != nullptr) description.set_patch_base(base_manifest);
    for (const std::string& host : host_.storage_.fleet().sources().suggested()) {
      description.add_sources(host);
    }
    for (const std::string& each : host_.find_bases_(id_, cut_.position)) {
      description.add_bases(each);
    }
    // A replica starts only new clusters. One that moves has a standby.
    ASSIGN_OR_RETURN(*description.mutable_tasks(), cut_.tasks.Inherited().Serialize().ToString());
    return Blocking([&] {
      for (const std::string& blob : shared.loose()) description.add_frames(FrameOfBlob(blob));
      return std::move(description);
    });
  }

  void Scout(bool urgent) override { patches_.RunScout(urgent); }

  void ReadPatches(const TakePart& take) override { patches_.Read(take); }

  void NoteFault(const Hash& hash) override { patches_.NoteFault(hash); }

 private:
  OfferSurroundings& host_;
  const tree::ClusterId id_;
  const LoadedCut cut_;
  PatchStream patches_;
};

std::unique_ptr<CutOffers::Source> OfferSurroundings::SourceOf(const tree::ClusterId& id,
                                                               const LoadedCut& cut) {
  const tree::Node parent = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node == nullptr ? tree::Node() : *node;
  });
  return std::make_unique<OwnCut>(*this, id, cut, parent);
}

absl::StatusOr<peer::Prepared> OfferSurroundings::Prepare(
    const std::string& host, const peer::PrepareRequest& request, WallClock::duration limit,
    const CutOffers::StillWanted& still_wanted) {
  return peers_.Call(host, &PeerStub::AsyncPrepare, request,
                     {.limit = limit, .still_wanted = still_wanted});
}

}  // namespace coppice
