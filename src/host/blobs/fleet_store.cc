#include "host/blobs/fleet_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "base/fault_point.h"
#include "base/units.h"
#include "host/blobs/environment_cache.h"
#include "pages/node.h"

namespace coppice {
namespace {

constexpr size_t kReadAhead = 7;  // More saved no round trips, and cost bytes.
// With this much waiting for the disk, fetches wait for it too.
constexpr uint64_t kMaxArrivedBytes = 160_MiB;
constexpr uint64_t kPackBytes = 8_MiB;  // Before compression.
constexpr int kBatchesThatFillALink = 4;

// Long enough for the store to decide whether a failure lasts. Giving up costs the cluster a
// replay.
constexpr std::chrono::seconds kWaitForDisk{20};
constexpr std::chrono::milliseconds kReadAgainAfter{100};
constexpr std::chrono::milliseconds kLongestYield{200};

void AddAnswers(PeerBlobs::Fetched more, PeerBlobs::Fetched& all) {
  if (more.lacking.empty()) return;
  all.lacking.insert(all.lacking.end(), more.lacking.begin(), more.lacking.end());
  all.failing.merge(more.failing);
  all.unheard.merge(more.unheard);
}

}  // namespace

absl::StatusOr<std::vector<std::string>> FleetStore::GetNear(std::span<const Hash> hashes,
                                                             std::span<const Hash> neighbours) {
  std::vector<std::string> blobs(hashes.size());
  Lacking lacking = Fill(hashes, &Store::ReadBlobs, &FramedBlob::blob, blobs);
  if (lacking.hashes.empty()) return blobs;

  ++traffic_.waits;
  const int batches = lacking.hashes.size() > kFanout ? 1 : 0;
  const auto count_batches = [this](int more) {
    const Lock lock(mutex_);
    engine_batches_ += more;
    if (more < 0) landed_.notify_all();
  };
  count_batches(batches);
  const absl::Cleanup landed = [&] { count_batches(-batches); };
  neighbours = neighbours.first(std::min(neighbours.size(), kReadAhead));
  lacking.hashes.insert(lacking.hashes.end(), neighbours.begin(), neighbours.end());
  const WallClock::time_point deadline = WallClock::now() + kWaitForDisk;
  while (true) {
    PeerBlobs::Fetched all;
    for (std::span rest(lacking.hashes); !rest.empty();) {
      const std::span batch = rest.first(std::min(rest.size(), kMaxBlobsPerFetch));
      rest = rest.subspan(batch.size());
      PeerBlobs::Fetched fetched = AskPeers(batch, "").fetched;
      traffic_.inherited_bytes += fetched.bytes;
      traffic_.demand_bytes += fetched.bytes;
      AddAnswers(std::move(fetched), all);
    }
    lacking = FillFetched(hashes, std::move(all), blobs);
    const bool is_overdue = WallClock::now() > deadline;
    // A host that does not answer is not waited for, since a replay brings its pages back.
    if (lacking.doubt.ok() || is_overdue) {
      FillFromCache(hashes, blobs, lacking);
      if (!lacking.hashes.empty()) lacking.doubt.Update(MendFromRam());
    }
    if (ClaimFlush()) RunOnSpareThread([this] { FlushClaimed().IgnoreError(); });
    if (lacking.doubt.ok()) return blobs;
    if (is_overdue) return lacking.doubt;
    std::this_thread::sleep_for(kReadAgainAfter);
  }
}

void FleetStore::FillFromCache(std::span<const Hash> hashes, std::vector<std::string>& blobs,
                               Lacking& lacking) {
  if (lacking.hashes.empty()) return;
  // With a sound disk, they are a lost host's pages, and a search would only delay the replay.
  const Store::Usage disk = own_.usage();
  if (disk.damaged_blobs + disk.failed_reads == 0) return;
  FillAndAccept(hashes, environment_cache::FindBlobs(lacking.hashes), blobs, lacking);
}

void FleetStore::FillFromRam(std::span<const Hash> hashes, std::vector<std::string>& blobs,
                             Lacking& lacking) {
  if (lacking.hashes.empty() || !peek_) return;
  std::vector<FramedBlob> found;
  for (const std::string& blob : peek_(lacking.hashes)) {
    if (!blob.empty()) found.push_back({HashOfBlob(blob), blob, FrameOfBlob(blob)});
  }
  FillAndAccept(hashes, std::move(found), blobs, lacking);
}

void FleetStore::FillAndAccept(std::span<const Hash> hashes, std::vector<FramedBlob> more,
                               std::vector<std::string>& blobs, Lacking& lacking) {
  absl::flat_hash_map<Hash, std::string_view> found;
  for (const FramedBlob& each : more) found[each.hash] = each.blob;
  for (size_t i = 0; i < hashes.size(); ++i) {
    if (found.contains(hashes[i])) blobs[i] = found[hashes[i]];
  }
  std::erase_if(lacking.hashes, [&](const Hash& hash) { return found.contains(hash); });
  if (lacking.hashes.empty()) lacking.doubt = absl::OkStatus();
  Accept(std::move(more));
}

absl::Status FleetStore::MendFromRam() {
  const Lock lock(mending_);
  if (!peek_ || own_.usage().damaged_blobs == mended_damage_) return absl::OkStatus();
  own_.ScrubIfSuspect().IgnoreError();  // The damage that is known is mended in any case.
  const uint64_t damage = own_.usage().damaged_blobs;
  const std::vector<Hash> unsound = own_.ListUnsound();
  for (std::span rest(unsound); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kMaxBlobsPerCall));
    rest = rest.subspan(batch.size());
    std::vector<std::string> blobs = peek_(batch);
    std::erase(blobs, "");
    if (const absl::Status written = own_.Put(blobs); !written.ok()) {
      return absl::UnavailableError(written.message());
    }
  }
  mended_damage_ = damage;
  return absl::OkStatus();
}

void FleetStore::YieldToEngine() {
  const auto deadline = std::chrono::steady_clock::now() + kLongestYield;
  Lock lock(mutex_);
  while (engine_batches_ >= kBatchesThatFillALink && std::chrono::steady_clock::now() < deadline) {
    lock.WaitUntil(landed_, deadline);
  }
}

bool FleetStore::ClaimFlush() {
  return arrived_bytes() >= kPackBytes && !flush_claimed_.exchange(true);
}

absl::Status FleetStore::FlushClaimed() {
  const absl::Cleanup done = [this] { flush_claimed_ = false; };
  return Flush();
}

Store::Reading FleetStore::OwnFrames(std::span<const Hash> hashes) {
  Store::Reading frames{.parts = std::vector<std::string>(hashes.size())};
  frames.doubt = Fill(hashes, &Store::ReadFrames, &FramedBlob::frame, frames.parts).doubt;
  return frames;
}

Store::Reading FleetStore::OwnBlobs(std::span<const Hash> hashes) {
  Store::Reading blobs{.parts = std::vector<std::string>(hashes.size())};
  blobs.doubt = Fill(hashes, &Store::ReadBlobs, &FramedBlob::blob, blobs.parts).doubt;
  return blobs;
}

FleetStore::Lacking FleetStore::FillFetched(std::span<const Hash> hashes,
                                            PeerBlobs::Fetched fetched,
                                            std::vector<std::string>& blobs) {
  Lacking lacking = Fill(hashes, &Store::ReadBlobs, &FramedBlob::blob, blobs);
  if (lacking.hashes.empty()) return lacking;
  const absl::flat_hash_set<Hash> denied(fetched.lacking.begin(), fetched.lacking.end());
  std::vector<Hash> unasked = lacking.hashes;
  std::erase_if(unasked, [&](const Hash& hash) { return denied.contains(hash); });
  for (std::span rest(unasked); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kMaxBlobsPerFetch));
    rest = rest.subspan(batch.size());
    PeerBlobs::Fetched more = sources_.Fetch({batch.begin(), batch.end()}, "");
    FillAndAccept(hashes, std::exchange(more.blobs, {}), blobs, lacking);
    AddAnswers(std::move(more), fetched);
  }
  if (lacking.hashes.empty()) return lacking;
  if (!fetched.failing.empty()) {
    lacking.doubt.Update(absl::UnavailableError(
        fmt::format("another host's disk fails to read blob {}", ToHex(lacking.hashes.front()))));
  }
  lacking.unheard = std::move(fetched.unheard);
  return lacking;
}

// In the order in which a blob moves, so that it cannot slip between the two.
FleetStore::Lacking FleetStore::Fill(std::span<const Hash> hashes, Read read,
                                     std::string FramedBlob::*part,
                                     std::vector<std::string>& parts) {
  std::vector<size_t> places;
  std::vector<Hash> rest;
  {
    const Lock lock(mutex_);
    for (size_t i = 0; i < hashes.size(); ++i) {
      if (!parts[i].empty()) continue;
      if (const auto found = arrived_.find(hashes[i]); found != arrived_.end()) {
        parts[i] = *found->second.*part;
      } else {
        places.push_back(i);
        rest.push_back(hashes[i]);
      }
    }
  }
  auto [stored, doubt] = (own_.*read)(rest);
  Lacking lacking{.doubt = std::move(doubt)};
  for (size_t i = 0; i < rest.size(); ++i) {
    if (stored[i].empty()) lacking.hashes.push_back(rest[i]);
    parts[places[i]] = std::move(stored[i]);
  }
  return lacking;
}

bool FleetStore::Contains(const Hash& hash) {
  const Lock lock(mutex_);
  return arrived_.contains(hash) || own_.Contains(hash);
}

FleetStore::Asking FleetStore::AskPeers(std::span<const Hash> hashes, const std::string& from,
                                        const PeerBlobs::Bases* bases) {
  if (arrived_bytes() > kMaxArrivedBytes) Flush().IgnoreError();
  std::vector<Hash> ours;
  {
    const Lock lock(mutex_);
    for (const Hash& hash : hashes) {
      if (arrived_.contains(hash) || own_.Contains(hash)) continue;
      if (in_flight_.insert(hash).second) ours.push_back(hash);
    }
  }
  Asking asking;
  if (!ours.empty()) {
    if (BugPlanted("data.fetch_twice")) sources_.Fetch(ours, from, bases);
    asking.fetched = sources_.Fetch(ours, from, bases);
    for (const FramedBlob& blob : asking.fetched.blobs) asking.plain_bytes += blob.frame.size();
    Accept(std::exchange(asking.fetched.blobs, {}));
  }

  Lock lock(mutex_);
  for (const Hash& hash : ours) in_flight_.erase(hash);
  if (!ours.empty()) landed_.notify_all();
  for (const Hash& hash : hashes) {
    while (in_flight_.contains(hash)) lock.Wait(landed_);
  }
  return asking;
}

void FleetStore::Accept(std::vector<FramedBlob> blobs) {
  const Lock lock(mutex_);
  for (FramedBlob& blob : blobs) {
    Arrival& arrival = arrived_[blob.hash];
    if (arrival != nullptr) continue;
    arrived_bytes_ += blob.blob.size();
    arrival = std::make_shared<FramedBlob>(std::move(blob));
  }
}

uint64_t FleetStore::arrived_bytes() const {
  const Lock lock(mutex_);
  return arrived_bytes_;
}

// They go even if the disk refuses them, since they can be fetched again.
absl::Status FleetStore::Flush() {
  const Lock flushing(flushing_);
  std::vector<const FramedBlob*> blobs;
  {
    const Lock lock(mutex_);
    for (const auto& [hash, arrival] : arrived_) blobs.push_back(arrival.get());
  }
  absl::Status status = own_.PutFrames(blobs);
  if (!blobs.empty()) last_write_ = status;
  std::vector<Arrival> written;
  const Lock lock(mutex_);
  for (const FramedBlob* blob : blobs) {
    arrived_bytes_ -= blob->blob.size();
    written.push_back(std::move(arrived_.extract(blob->hash).mapped()));
  }
  return status;
}

absl::StatusOr<std::vector<bool>> FleetStore::Has(std::span<const Hash> hashes) {
  return own_.Has(hashes);
}

absl::StatusOr<std::vector<bool>> FleetStore::Gather(std::span<const Hash> hashes) {
  const absl::Status pulled = Pull(hashes, {.is_for_engine = true}).status();
  if (!absl::IsDataLoss(pulled) && !IsBlobUnheld(pulled)) RETURN_IF_ERROR(pulled);
  return own_.Has(hashes);
}

}  // namespace coppice
