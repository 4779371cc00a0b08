#include "host/storage/sources.h"

#include <algorithm>

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A slow host is passed over at first, in case another has the blobs, and waited for only if none
// has. The second round also finds a blob that moved while the first went by.
constexpr std::array<WallClock::duration, 2> kLimitOfRound = {250ms, 4s};
constexpr auto kRememberSilence = 2s;
constexpr size_t kFewBlobs = 16;
constexpr size_t kMaxSuggested = 8;

}  // namespace

void Sources::Suggest(const std::string& host) {
  const Lock lock(mutex_);
  std::erase(suggested_, host);
  suggested_.push_front(host);
  if (suggested_.size() > kMaxSuggested) suggested_.pop_back();
}

std::vector<std::string> Sources::suggested() const {
  const Lock lock(mutex_);
  return {suggested_.begin(), suggested_.end()};
}

void Sources::NoteSender(std::span<const FramedBlob> blobs, const std::string& host) {
  for (const FramedBlob& framed : blobs) {
    const absl::StatusOr<std::vector<Hash>> named = ReferencesOf(framed.blob);
    if (named.ok() && !named->empty()) whereabouts_.Note(*named, host);
  }
}

std::vector<FramedBlob> Sources::Fetch(std::vector<Hash> hashes, const std::string& first) {
  std::vector<FramedBlob> found;
  const std::string likeliest =
      first.empty() && !hashes.empty() ? whereabouts_.Guess(hashes.front()) : first;
  for (const WallClock::duration limit : kLimitOfRound) {
    for (const std::string& host : Candidates(likeliest)) {
      if (hashes.empty()) return found;
      if (WouldBeSilent(host, limit)) continue;
      const size_t found_before = found.size();
      const WallClock::time_point began = WallClock::now();
      if (Ask(host, limit, hashes, found)) {
        NoteSender(std::span(found).subspan(found_before), host);
        if (first.empty() && found.size() > found_before) Suggest(host);
      } else if (WallClock::now() - began >= limit / 2) {
        const Lock lock(mutex_);
        silences_[host] = {WallClock::now(), limit};
      }
    }
  }
  return found;
}

bool Sources::Ask(const std::string& host, WallClock::duration limit, std::vector<Hash>& wanted,
                  std::vector<FramedBlob>& found) {
  peer::FetchRequest request;
  request.set_hashes(std::string(HashesBytes(wanted)));
  // A machine is waiting for so few, and they must not queue behind megabytes.
  const auto lane = wanted.size() <= kFewBlobs ? Peers::Lane::kControl : Peers::Lane::kBulk;
  absl::StatusOr<peer::Frames> reply =
      peers_.Call(host, &PeerStub::AsyncFetch, request, {.limit = limit, .lane = lane});
  if (!reply.ok() || std::cmp_not_equal(reply->frames_size(), wanted.size())) return false;

  if (reply->in_doubt()) ++traffic_.replies_in_doubt;
  std::vector<Hash> lacking;
  for (int i = 0; std::string & frame : *reply->mutable_frames()) {
    const Hash& hash = wanted[i++];
    traffic_.fetched_bytes += frame.size();
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (blob && !frame.empty() && HashOfBlob(*blob) == hash) {
      ++traffic_.fetched_blobs;
      found.push_back({hash, *std::move(blob), std::move(frame)});
    } else {
      if (!frame.empty()) ++traffic_.rejected_blobs;
      lacking.push_back(hash);
    }
  }
  wanted = std::move(lacking);
  return true;
}

std::vector<std::string> Sources::Candidates(const std::string& first) const {
  std::vector<std::string> likely = suggested();
  likely.insert(likely.begin(), first);
  std::vector<std::string> hosts = peers_.Others();
  std::ranges::stable_sort(hosts, {}, [&](const std::string& host) {
    return std::ranges::find(likely, host) - likely.begin();
  });
  return hosts;
}

bool Sources::WouldBeSilent(const std::string& host, WallClock::duration limit) const {
  const Lock lock(mutex_);
  const auto found = silences_.find(host);
  return found != silences_.end() && found->second.limit >= limit &&
         WallClock::now() < found->second.at + kRememberSilence;
}

}  // namespace coppice
