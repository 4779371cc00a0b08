#include "host/transfer/cut_server.h"

#include "base/fault_point.h"
#include "store/delta.h"
#include "tree/versions.h"

namespace coppice {
namespace {

// Several of a borrower's renewals.
constexpr std::chrono::seconds kOfferLasts{8};

std::vector<Hash> Unread(std::span<const Hash> hashes, std::span<const std::string> parts) {
  std::vector<Hash> unread;
  for (size_t i = 0; i < hashes.size(); ++i) {
    if (parts[i].empty()) unread.push_back(hashes[i]);
  }
  return unread;
}

peer::Blobs ListAsAsked(const std::string& listed, const peer::ForecastRequest& request) {
  const std::vector<Hash> hashes = HashesFromBytes(listed);
  peer::Blobs blobs;
  if (request.short_hashes()) {
    std::vector<ShortHash> briefs(hashes.size());
    std::ranges::transform(hashes, briefs.begin(), ShortHash::Of);
    blobs.set_short_hashes(std::string(AsText(std::as_bytes(std::span(briefs)))));
  } else if (request.places().empty()) {
    blobs.set_hashes(listed);
  } else {
    for (const uint32_t place : request.places()) {
      if (place < hashes.size()) blobs.mutable_hashes()->append(HashBytes(hashes[place]));
    }
  }
  return blobs;
}

}  // namespace

Incarnation IncarnationOf(const tree::Journal& journal, const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) -> Incarnation {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return {};
    const auto owner = tree.hosts().find(node->owner());
    return {node->owner(), owner != tree.hosts().end() ? owner->second.epoch() : 0, node->epoch()};
  });
}

void CutServer::Offer(const tree::ClusterId& id, LoadedCut cut, Terms terms) {
  if (BugPlanted("data.never_lend")) return;
  uint64_t max_cost_ns = cut.taken.has_position() ? cut.taken.replay_cost_ns() : UINT64_MAX;
  if (terms.to_be_checkpointed) max_cost_ns = 0;
  std::shared_ptr<Offered>& offered = offers_[{id, tree::KeyOf(cut.position)}];
  const Incarnation incarnation = IncarnationOf(journal_, id);
  const bool is_new = offered == nullptr || offered->cut.cut->engine() != cut.cut->engine() ||
                      offered->incarnation != incarnation || !IsAt(offered->cut, cut.position);
  if (is_new) offered = std::make_shared<Offered>(std::move(cut), incarnation);
  offered->lapses = WallClock::now() + kOfferLasts;
  offered->max_replay_cost_ns = std::min(offered->max_replay_cost_ns, max_cost_ns);
  if (!is_new) return;
  Spawn([this, offered, id, terms] {
    absl::StatusOr<peer::Loan> loan = Describe(offered->cut, terms.urgent);
    if (loan.ok()) {
      for (const std::string& base : find_bases_(id, offered->cut.position)) loan->add_bases(base);
    }
    offered->loan = std::move(loan);
    offered->lapses = WallClock::now() + kOfferLasts;
    offered->hashed.Notify();
  });
}

void CutServer::StartForecast(const tree::ClusterId& id, const tree::Position& position) {
  const auto found = offers_.find({id, tree::KeyOf(position)});
  if (found == offers_.end() || found->second->forecast) return;
  const int machines = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node == nullptr ? 0 : node->machines_size();
  });
  found->second->forecast.emplace(found->second->cut, id, machines);
  Spawn([offered = found->second] {
    offered->forecast->Run([&] {
      offered->hashed.Await([&] { return offered->loan.has_value(); });
      return offered->loan->ok();
    });
  });
}

absl::StatusOr<peer::Loan> CutServer::Describe(const LoadedCut& cut, bool urgent) {
  engine::Request request;
  request.mutable_share()->set_cut(cut.cut->id());
  request.mutable_share()->set_urgent(urgent);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));
  const engine::Shared& shared = reply.shared();

  peer::Loan loan;
  loan.set_manifest(shared.checkpoint());
  loan.set_machine_version(tree::VersionTag(reply.machine_version()));
  loan.set_replay_cost_ns(shared.replay_cost_ns());
  for (const std::string& host : storage_.fleet().sources().suggested()) loan.add_sources(host);
  // A borrowed cut starts only new clusters. One that moves has a standby.
  ASSIGN_OR_RETURN(*loan.mutable_tasks(), cut.tasks.Inherited().Serialize().ToString());
  return Blocking([&] {
    for (const std::string& blob : shared.loose()) loan.add_frames(FrameOfBlob(blob));
    return std::move(loan);
  });
}

absl::StatusOr<CutServer::Exhibit> CutServer::Show(const LoadedCut& cut) {
  engine::Request request;
  request.mutable_share()->set_cut(cut.cut->id());
  request.mutable_share()->set_background(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));
  const engine::Shared& shared = reply.shared();
  const std::vector<std::string> loose(shared.loose().begin(), shared.loose().end());
  RETURN_IF_ERROR(Blocking([&] { return storage_.store().Put(loose); }));
  return Exhibit{shared.checkpoint(), shared.replay_cost_ns(), reply.machine_version(), exhibits_};
}

void CutServer::Sweep() {
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(offers_, [&](const auto& entry) {
      const auto& [name, offered] = entry;
      return tree.Find(name.first) == nullptr ||
             (offered->loan.has_value() && offered->lapses < WallClock::now());
    });
  });
  if (offers_.empty()) made_.Clear();
}

absl::StatusOr<std::shared_ptr<CutServer::Offered>> CutServer::Extend(const peer::CutName& name) {
  const auto found = offers_.find({name.cluster(), {name.instant_ns(), name.inputs()}});
  if (found == offers_.end()) return absl::NotFoundError("that cut is not on offer");
  found->second->lapses = WallClock::now() + kOfferLasts;
  return found->second;
}

absl::StatusOr<std::shared_ptr<CutServer::Offered>> CutServer::AwaitHashed(
    const peer::CutName& name) {
  ASSIGN_OR_RETURN(std::shared_ptr<Offered> offered, Extend(name));
  offered->hashed.Await([&] { return offered->loan.has_value(); });
  RETURN_IF_ERROR(offered->loan->status());
  return offered;
}

absl::StatusOr<peer::Loan> CutServer::Borrow(const peer::CutName& name) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Offered> offered, AwaitHashed(name));
  if (offered->incarnation != IncarnationOf(journal_, name.cluster())) {
    return absl::NotFoundError("that cut is no longer on offer");
  }
  peer::Loan loan = **offered->loan;
  loan.set_replay_cost_ns(std::min(loan.replay_cost_ns(), offered->max_replay_cost_ns));
  storage_.fleet().traffic().sent_bytes += loan.ByteSizeLong();
  return loan;
}

absl::Status CutServer::SendForecast(const peer::ForecastRequest& request,
                                     const std::function<bool(const peer::Blobs&)>& write) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Offered> offered, AwaitHashed(request.cut()));
  StartForecast(request.cut().cluster(), offered->cut.position);
  if (!offered->forecast) return absl::NotFoundError("that cut is no longer on offer");
  const auto send = [&](const std::string& hashes) {
    const peer::Blobs blobs = ListAsAsked(hashes, request);
    storage_.fleet().traffic().sent_bytes += blobs.ByteSizeLong();
    return write(blobs);
  };
  if (request.period() == peer::ForecastRequest::FIRST_COMMAND) {
    offered->forecast->Follow(send);
  } else {
    send(offered->forecast->RecentlyUsed());
  }
  return absl::OkStatus();
}

void CutServer::Renew(const peer::CutName& name) { Extend(name).IgnoreError(); }

// The store comes first, since its frames are ready to send.
absl::StatusOr<peer::Frames> CutServer::Fetch(const peer::FetchRequest& request) {
  const std::vector<Hash> hashes = HashesFromBytes(request.hashes());
  if (hashes.size() > FleetStore::kMaxBlobsPerFetch) {
    return absl::InvalidArgumentError("too many blobs in one call");
  }
  if (request.bases().size() == request.hashes().size()) {
    return FetchAsDelta(hashes, HashesFromBytes(request.bases()));
  }
  auto [frames, doubt] = storage_.fleet().OwnFrames(hashes);
  std::vector<std::string> from_ram =
      made_.Get(Unread(hashes, frames), [this](std::span<const Hash> wanted) {
        const engine::Peeked peeked = OnLoop([&] { return Peek(wanted); });
        std::vector<std::string> made;
        for (const std::string& blob : peeked.blobs()) {
          made.push_back(blob.empty() ? "" : FrameOfBlob(blob));
        }
        return made;
      });

  peer::Frames reply;
  for (int next = 0; std::string & frame : frames) {
    if (frame.empty()) {
      frame = std::move(from_ram[next++]);
      if (!frame.empty()) FaultPoint("fleet.blob_lent");
    }
    if (!frame.empty() && BugPlanted("data.serve_wrong_bytes")) {
      frame = FrameOfBlob(NodeBlob(0, AsBytes(std::string(kPageBytes, 'x'))));
    }
    if (frame.empty() && !doubt.ok()) reply.set_in_doubt(true);
    storage_.fleet().traffic().sent_bytes += frame.size();
    reply.add_frames(std::move(frame));
  }
  return reply;
}

peer::Frames CutServer::FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases) {
  auto [blobs, doubt] = storage_.fleet().OwnBlobs(hashes);
  const std::vector<Hash> unsaved = Unread(hashes, blobs);
  engine::Peeked peeked;
  if (!unsaved.empty()) peeked = OnLoop([&] { return Peek(unsaved); });

  peer::Frames reply;
  peer::Delta& delta = *reply.mutable_delta();
  for (int next = 0; std::string & blob : blobs) {
    if (blob.empty() && next < peeked.blobs_size()) {
      blob = std::move(*peeked.mutable_blobs(next++));
      if (!blob.empty()) FaultPoint("fleet.blob_lent");
    }
    if (blob.empty() && !doubt.ok()) reply.set_in_doubt(true);
    delta.add_sizes_bytes(blob.size());
  }
  std::string prefix;
  for (const std::string& base : storage_.fleet().OwnBlobs(bases).parts) {
    delta.add_used_base(!base.empty());
    prefix += base;
  }
  if (BugPlanted("data.delta_against_wrong_bytes")) std::ranges::reverse(prefix);
  delta.set_frame(EncodeDelta(blobs, prefix));
  storage_.fleet().traffic().sent_bytes += delta.frame().size();
  return reply;
}

engine::Peeked CutServer::Peek(std::span<const Hash> hashes) {
  if (offers_.empty() && exhibits_.use_count() == 1) return {};
  engine::Request request;
  request.mutable_peek()->set_hashes(std::string(HashesBytes(hashes)));
  absl::StatusOr<engine::Reply> reply = engine_->Call(std::move(request));
  return reply.ok() ? std::move(*reply->mutable_peeked()) : engine::Peeked();
}

}  // namespace coppice
