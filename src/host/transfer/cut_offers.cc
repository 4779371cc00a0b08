#include "host/transfer/cut_offers.h"

#include "base/fault_point.h"
#include "tree/versions.h"

namespace coppice {
namespace {

// A receiver whose stream breaks has this long to open another.
constexpr std::chrono::seconds kOfferLasts{8};
// As long as a host keeps room for siblings that the journal has yet to give it.
constexpr std::chrono::seconds kForkExpiry{5};

}  // namespace

std::shared_ptr<CutOffers::Offered> CutOffers::Find(const tree::ClusterId& id,
                                                    const LoadedCut& cut) {
  std::shared_ptr<Offered>& offered = offers_[{id, tree::KeyOf(cut.position)}];
  const Incarnation incarnation = IncarnationOf(journal_, id);
  if (offered == nullptr || offered->cut.cut->engine() != cut.cut->engine() ||
      offered->incarnation != incarnation || !IsAt(offered->cut, cut.position)) {
    if (offered != nullptr) {
      offered->is_withdrawn = true;
      offered->changed.Notify();
    }
    offered = std::make_shared<Offered>(id, cut, incarnation);
  }
  offered->lapses = WallClock::now() + kOfferLasts;
  if (cut.taken.has_position()) {
    offered->max_replay_cost_ns = std::min(offered->max_replay_cost_ns, cut.taken.replay_cost_ns());
  }
  return offered;
}

absl::StatusOr<uint64_t> CutOffers::Prepare(const tree::ClusterId& id, const LoadedCut& cut,
                                            const std::string& host, const Terms& terms) {
  peer::PrepareRequest request;
  request.set_cluster(id);
  *request.mutable_position() = cut.position;
  request.set_level(terms.level);
  request.set_urgent(terms.urgent);
  request.set_expiry_ms(terms.expiry / std::chrono::milliseconds(1));
  request.set_max_replay_cost_ns(Find(id, cut)->max_replay_cost_ns);
  ASSIGN_OR_RETURN(const peer::Prepared prepared,
                   peers_.Call(host, &PeerStub::AsyncPrepare, request,
                               {.limit = terms.limit, .still_wanted = terms.still_wanted}));
  return prepared.fetched_bytes();
}

void CutOffers::PrepareGroup(const tree::ClusterId& id, const LoadedCut& cut,
                             const std::set<std::string>& hosts,
                             const std::set<std::string>& holders, bool to_be_checkpointed) {
  const std::shared_ptr<Offered> offered = Find(id, cut);
  if (to_be_checkpointed) offered->max_replay_cost_ns = 0;
  if (!std::ranges::includes(holders, hosts)) {
    StartDescribing(offered, /*urgent=*/true);
    StartScouting(offered, /*urgent=*/true);
  }
  for (const std::string& host : hosts) {
    // A host that misses this asks for the cut when the journal gives it the siblings.
    Spawn([this, offered, host] {
      Prepare(offered->cluster, offered->cut, host,
              {.urgent = true, .expiry = kForkExpiry, .limit = kForkExpiry})
          .IgnoreError();
    });
  }
}

void CutOffers::StartDescribing(const std::shared_ptr<Offered>& offered, bool urgent) {
  if (std::exchange(offered->is_described, true)) return;
  Spawn([this, offered, urgent] {
    offered->description = Describe(*offered, urgent);
    offered->lapses = WallClock::now() + kOfferLasts;
    offered->changed.Notify();
  });
}

void CutOffers::StartScouting(const std::shared_ptr<Offered>& offered, bool urgent) {
  if (offered->patches) return;
  const int machines = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(offered->cluster);
    return node == nullptr ? 0 : node->machines_size();
  });
  const auto await_base = [&owner = *offered]() -> absl::StatusOr<std::shared_ptr<const HeldCut>> {
    owner.changed.Await([&] { return owner.description.has_value(); });
    RETURN_IF_ERROR(owner.description->status());
    return owner.base;
  };
  offered->patches.emplace(offered->cut, offered->cluster, machines, await_base);
  Spawn([this, offered, urgent] {
    const std::string base = base_cuts_.ManifestFor(offered->cluster);
    const peer::HotPlaces hot = offered->patches->Scout(urgent, base_cuts_.HotPlacesOf(base));
    if (hot.machines_size() > 0) base_cuts_.NoteHotPlaces(base, hot);
  });
}

absl::StatusOr<peer::CutDescription> CutOffers::Describe(Offered& offered, bool urgent) {
  const LoadedCut& cut = offered.cut;
  const std::string base = base_cuts_.ManifestFor(offered.cluster);
  absl::StatusOr<engine::Reply> reply;
  InParallel(2, [&](size_t i) {
    if (i == 1) {
      offered.base = base_cuts_.Open(cut.cut->engine(), base);
      return;
    }
    engine::Request request;
    request.mutable_share()->set_cut(cut.cut->id());
    request.mutable_share()->set_urgent(urgent);
    reply = cut.cut->engine()->Call(std::move(request));
  });
  RETURN_IF_ERROR(reply.status());
  const engine::Shared& shared = reply->shared();

  peer::CutDescription description;
  description.set_manifest(shared.checkpoint());
  description.set_machine_version(tree::VersionTag(reply->machine_version()));
  description.set_replay_cost_ns(shared.replay_cost_ns());
  if (offered.base != nullptr) description.set_patch_base(base);
  for (const std::string& host : storage_.fleet().sources().suggested()) {
    description.add_sources(host);
  }
  for (const std::string& each : find_bases_(offered.cluster, cut.position)) {
    description.add_bases(each);
  }
  // A replica starts only new clusters. One that moves has a standby.
  ASSIGN_OR_RETURN(*description.mutable_tasks(), cut.tasks.Inherited().Serialize().ToString());
  return Blocking([&] {
    for (const std::string& blob : shared.loose()) description.add_frames(FrameOfBlob(blob));
    return std::move(description);
  });
}

absl::StatusOr<CutOffers::Held> CutOffers::Hold(const LoadedCut& cut) {
  engine::Request request;
  request.mutable_share()->set_cut(cut.cut->id());
  request.mutable_share()->set_background(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));
  const engine::Shared& shared = reply.shared();
  const std::vector<std::string> loose(shared.loose().begin(), shared.loose().end());
  RETURN_IF_ERROR(Blocking([&] { return storage_.store().Put(loose); }));
  return Held{shared.checkpoint(), shared.replay_cost_ns(), reply.machine_version(), held_};
}

absl::Status CutOffers::Stream(const peer::StreamCutRequest& request,
                               const Writer<peer::CutPart>& write, Call& call) {
  const auto found = offers_.find({request.cluster(), tree::KeyOf(request.position())});
  if (found == offers_.end() || BugPlanted("data.never_lend")) {
    return absl::NotFoundError("that cut is not on offer");
  }
  const std::shared_ptr<Offered> offered = found->second;
  ++offered->streams;
  const absl::Cleanup closed = [&] {
    --offered->streams;
    offered->lapses = WallClock::now() + kOfferLasts;
  };
  if (request.wanted() != peer::StreamCutRequest::NOTHING) {
    RETURN_IF_ERROR(SendParts(offered, request, write));
  }
  call.Await(offered->changed, [&] { return offered->is_withdrawn; });
  return absl::NotFoundError("that cut is no longer on offer");
}

absl::Status CutOffers::SendParts(const std::shared_ptr<Offered>& offered,
                                  const peer::StreamCutRequest& request,
                                  const Writer<peer::CutPart>& write) {
  const bool wants_pages = request.wanted() == peer::StreamCutRequest::PAGES;
  const LinkScheduler::Priority priority =
      request.urgent() ? storage_.link().Prioritize() : nullptr;
  StartDescribing(offered, request.urgent());
  if (wants_pages) StartScouting(offered, request.urgent());
  offered->changed.Await([&] { return offered->description.has_value(); });
  RETURN_IF_ERROR(offered->description->status());
  if (offered->incarnation != IncarnationOf(journal_, offered->cluster)) {
    return absl::NotFoundError("that cut is no longer on offer");
  }

  const auto send = [&](const peer::CutPart& part) {
    if (!request.urgent()) storage_.link().YieldToForks();
    storage_.fleet().traffic().sent_bytes += part.ByteSizeLong();
    const bool is_open = write(part);
    FaultPoint("fleet.part_sent");
    return is_open;
  };
  peer::CutPart first;
  peer::CutDescription& description = *first.mutable_description() = **offered->description;
  description.set_replay_cost_ns(
      std::min(description.replay_cost_ns(), offered->max_replay_cost_ns));
  if (send(first) && wants_pages) offered->patches->Read(send);
  peer::CutPart last;
  last.set_kind(peer::CutPart::END);
  write(last);
  return absl::OkStatus();
}

void CutOffers::Sweep() {
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(offers_, [&](const auto& entry) {
      Offered& offered = *entry.second;
      const bool is_busy = offered.streams > 0 || (offered.is_described && !offered.description);
      offered.is_withdrawn =
          tree.Find(offered.cluster) == nullptr || (!is_busy && offered.lapses < WallClock::now());
      if (offered.is_withdrawn) offered.changed.Notify();
      return offered.is_withdrawn;
    });
  });
}

}  // namespace coppice
