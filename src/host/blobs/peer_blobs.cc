#include "host/blobs/peer_blobs.h"

#include <algorithm>

#include "store/delta.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A slow host is passed over at first, in case another has the blobs, and waited for only if none
// has. The second round also finds a blob that moved while the first went by. It is patient, since
// a blob that is given up for lost costs a replay, which a busy fleet can least afford.
constexpr std::array<WallClock::duration, 2> kLimitOfRound = {250ms, 4s};
// A batch may queue behind those of several other hosts, and one that is given up on is sent twice.
constexpr auto kLimitForEachBlob = 8ms;
constexpr size_t kFewBlobs = 16;
constexpr size_t kMaxSuggested = 8;

}  // namespace

const PeerBlobs::Base& PeerBlobs::BaseOf(const Hash& hash, const Bases& bases) {
  static const Base none;
  const auto found = bases.find(hash);
  return found == bases.end() ? none : found->second;
}

void PeerBlobs::Suggest(const std::string& host) {
  const Lock lock(mutex_);
  std::erase(suggested_, host);
  suggested_.push_front(host);
  if (suggested_.size() > kMaxSuggested) suggested_.pop_back();
}

std::vector<std::string> PeerBlobs::suggested() const {
  const Lock lock(mutex_);
  return {suggested_.begin(), suggested_.end()};
}

void PeerBlobs::NoteSender(std::span<const FramedBlob> blobs, const std::string& host) {
  for (const FramedBlob& framed : blobs) {
    const absl::StatusOr<std::vector<Hash>> named = ReferencesOf(framed.blob);
    if (named.ok() && !named->empty()) location_hints_.Note(*named, host);
  }
}

PeerBlobs::Fetched PeerBlobs::Fetch(std::vector<Hash> hashes, const std::string& first,
                                    const Bases* bases) {
  Fetched found;
  std::set<std::string> heard;
  const std::string likeliest =
      first.empty() && !hashes.empty() ? location_hints_.Guess(hashes.front()) : first;
  for (const WallClock::duration limit : kLimitOfRound) {
    for (const std::string& host : Candidates(likeliest)) {
      if (hashes.empty()) return found;
      if (!heard.contains(host)) found.unheard.insert(host);
      if (WouldBeSilent(host, limit)) continue;
      const size_t found_before = found.blobs.size();
      const WallClock::time_point began = WallClock::now();
      if (Ask(host, limit, bases, hashes, found)) {
        heard.insert(found.unheard.extract(host));
        NoteSender(std::span(found.blobs).subspan(found_before), host);
        if (first.empty() && found.blobs.size() > found_before) Suggest(host);
      } else if (WallClock::now() - began >= limit / 2) {
        peers_.health().NoteSilence(host, limit);
      }
    }
  }
  found.lacking = std::move(hashes);
  return found;
}

bool PeerBlobs::Ask(const std::string& host, WallClock::duration limit, const Bases* bases,
                    std::vector<Hash>& wanted, Fetched& found) {
  peer::FetchRequest request;
  request.set_hashes(std::string(HashesBytes(wanted)));
  request.set_bulk(bases != nullptr);
  const bool wants_delta = bases != nullptr && !bases->empty();
  for (size_t i = 0; wants_delta && i < wanted.size(); ++i) {
    request.mutable_bases()->append(HashBytes(BaseOf(wanted[i], *bases).hash));
  }
  // A machine is waiting for so few, and they must not queue behind megabytes.
  const auto lane = wanted.size() <= kFewBlobs ? Peers::Lane::kControl : Peers::Lane::kBulk;
  absl::StatusOr<peer::Frames> reply =
      peers_.Call(host, &PeerStub::AsyncFetch, request,
                  {.limit = limit + kLimitForEachBlob * wanted.size(),
                   .lane = lane,
                   .patient = limit == kLimitOfRound.back()});
  if (!reply.ok()) return false;

  if (reply->in_doubt()) found.failing.insert(host);
  if (reply->has_delta() && wants_delta) {
    // Plain frames depend on nothing else, so they tell a bad blob from a bad base.
    return TakeDelta(reply->delta(), *bases, wanted, found) ||
           Ask(host, limit, nullptr, wanted, found);
  }
  if (std::cmp_not_equal(reply->frames_size(), wanted.size())) return false;
  TakeFrames(*reply, wanted, found);
  return true;
}

void PeerBlobs::TakeFrames(peer::Frames& reply, std::vector<Hash>& wanted, Fetched& found) {
  std::vector<Hash> lacking;
  for (int i = 0; std::string & frame : *reply.mutable_frames()) {
    const Hash& hash = wanted[i++];
    traffic_.fetched_bytes += frame.size();
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (blob && !frame.empty() && HashOfBlob(*blob) == hash) {
      ++traffic_.fetched_blobs;
      found.bytes += frame.size();
      found.blobs.push_back({hash, *std::move(blob), std::move(frame)});
    } else {
      if (!frame.empty()) ++traffic_.rejected_blobs;
      lacking.push_back(hash);
    }
  }
  wanted = std::move(lacking);
}

bool PeerBlobs::TakeDelta(const peer::Delta& delta, const Bases& bases, std::vector<Hash>& wanted,
                          Fetched& found) {
  traffic_.fetched_bytes += delta.frame().size();
  if (std::cmp_not_equal(delta.sizes_bytes_size(), wanted.size()) ||
      delta.used_base_size() != delta.sizes_bytes_size()) {
    return false;
  }
  std::string prefix;
  for (int i = 0; const Hash& hash : wanted) {
    if (delta.used_base(i++)) prefix += BaseOf(hash, bases).blob;
  }
  std::optional<std::vector<std::string>> blobs =
      DecodeDelta(delta.frame(), {delta.sizes_bytes().data(), wanted.size()}, prefix);
  if (!blobs) return false;

  bool all_sound = true;
  const size_t found_before = found.blobs.size();
  std::vector<Hash> lacking;
  for (size_t i = 0; i < wanted.size(); ++i) {
    std::string& blob = (*blobs)[i];
    if (!blob.empty() && HashOfBlob(blob) == wanted[i]) {
      ++traffic_.fetched_blobs;
      traffic_.delta_blobs += delta.used_base(static_cast<int>(i));
      std::string frame = FrameOfBlob(blob);
      found.blobs.push_back({wanted[i], std::move(blob), std::move(frame)});
    } else {
      all_sound &= blob.empty();
      traffic_.rejected_blobs += !blob.empty();
      lacking.push_back(wanted[i]);
    }
  }
  if (found.blobs.size() > found_before) found.bytes += delta.frame().size();
  wanted = std::move(lacking);
  return all_sound;
}

std::vector<std::string> PeerBlobs::Candidates(const std::string& first) const {
  std::vector<std::string> likely = suggested();
  likely.insert(likely.begin(), first);
  std::vector<std::string> hosts = peers_.Others();
  std::ranges::stable_sort(hosts, {}, [&](const std::string& host) {
    return std::ranges::find(likely, host) - likely.begin();
  });
  return hosts;
}

bool PeerBlobs::WouldBeSilent(const std::string& host, WallClock::duration limit) const {
  if (limit < kLimitOfRound.back() && peers_.IsSuspected(host)) return true;
  return peers_.health().WouldBeSilent(host, limit);
}

}  // namespace coppice
