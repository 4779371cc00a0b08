#include "host/transfer/blob_service.h"

#include "base/fault_point.h"
#include "host/rpc/background.h"
#include "store/delta.h"
#include "tree/versions.h"

namespace coppice {
namespace {

std::vector<Hash> Unread(std::span<const Hash> hashes, std::span<const std::string> parts) {
  std::vector<Hash> unread;
  for (size_t i = 0; i < hashes.size(); ++i) {
    if (parts[i].empty()) unread.push_back(hashes[i]);
  }
  return unread;
}

}  // namespace

void BlobService::Sweep() {
  if (offers_.size() == 0) made_.Clear();
}

absl::Status BlobService::StreamCut(const peer::StreamCutRequest& request,
                                    const Writer<peer::CutPart>& write, Call& call) {
  using enum LinkScheduler::Priority;
  const bool is_awaited = request.urgent() && request.wanted() != peer::StreamCutRequest::NOTHING;
  LinkScheduler::Priority priority = is_awaited ? kFirstPages : kBulk;
  LinkScheduler::Claim claim = storage_.link().Begin(priority);
  const auto send = [&](const peer::CutPart& part) {
    if (priority == kFirstPages && part.kind() == peer::CutPart::REST) {
      priority = kLaterPages;
      claim = storage_.link().Begin(priority);
    }
    if (!part.patch().empty()) storage_.link().Yield(priority);
    storage_.fleet().traffic().sent_bytes += part.ByteSizeLong();
    const bool is_open = write(part);
    if (part.kind() != peer::CutPart::HEARTBEAT) FaultPoint("fleet.part_sent");
    return is_open;
  };
  return request.relayed() ? replicas_.Relay(request, send)
                           : offers_.Stream(request, send, call.still_wanted());
}

absl::StatusOr<BlobService::Held> BlobService::Hold(
    const tree::ClusterId& id, const LoadedCut& cut,
    const std::optional<engine::Share::Diff>& diff) {
  engine::Request request;
  engine::Share& share = *request.mutable_share();
  share.set_cut(cut.cut->id());
  share.set_background(true);
  const auto holder = std::make_shared<CutHandle>(cut.cut->engine(), id);
  if (diff) {
    *share.mutable_diff() = *diff;
    share.mutable_diff()->set_holder(holder->id());
  }
  const absl::StatusOr<engine::Reply> reply = cut.cut->engine()->Call(std::move(request));
  if (!reply.ok()) return diff ? Hold(id, cut, std::nullopt) : reply.status();
  const engine::Shared& shared = reply->shared();
  const std::vector<std::string> loose(shared.loose().begin(), shared.loose().end());
  RETURN_IF_ERROR(Blocking([&] { return storage_.store().Put(loose); }));

  ++held_cuts_;
  Held held{.replay_cost_ns = shared.replay_cost_ns(),
            .open = {nullptr, [this, holder](const void*) { --held_cuts_; }}};
  *held.record.mutable_position() = cut.position;
  held.record.set_manifest(shared.checkpoint());
  held.record.set_machine_version(tree::VersionTag(reply->machine_version()));
  held.record.set_is_diff(diff.has_value());
  return held;
}

absl::StatusOr<peer::Frames> BlobService::Fetch(const peer::FetchRequest& request) {
  const std::vector<Hash> hashes = HashesFromBytes(request.hashes());
  if (hashes.size() > FleetStore::kMaxBlobsPerFetch) {
    return absl::InvalidArgumentError("too many blobs in one call");
  }
  if (!request.bulk()) {
    if (!hashes.empty()) Post([this, awaited = hashes[0]] { offers_.NoteFault(awaited); });
    return FetchFrames(hashes);
  }
  OnLoop([this] { storage_.link().Yield(LinkScheduler::Priority::kBulk); });
  const std::vector<Hash> bases = HashesFromBytes(request.bases());
  return InBackground(
      [&] {
        return bases.size() == hashes.size() ? FetchAsDelta(hashes, bases) : FetchFrames(hashes);
      },
      ThreadRole::kBulk);
}

// The store comes first, since its frames are ready to send.
peer::Frames BlobService::FetchFrames(std::span<const Hash> hashes) {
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

peer::Frames BlobService::FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases) {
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

engine::Peeked BlobService::Peek(std::span<const Hash> hashes) {
  if (offers_.size() == 0 && held_cuts_ == 0) return {};
  engine::Request request;
  request.mutable_peek()->set_hashes(std::string(HashesBytes(hashes)));
  absl::StatusOr<engine::Reply> reply = engine_->Call(std::move(request));
  return reply.ok() ? std::move(*reply->mutable_peeked()) : engine::Peeked();
}

}  // namespace coppice
