#include "host/storage/fleet_store.h"

#include <algorithm>
#include <thread>

#include "base/fault_point.h"
#include "base/units.h"

namespace coppice {
namespace {

constexpr size_t kReadAhead = 7;        // More saved no round trips, and cost bytes.
constexpr uint64_t kPackBytes = 8_MiB;  // Before compression.
// With this much waiting for the disk, fetches wait for it too.
constexpr uint64_t kMaxArrivedBytes = 160_MiB;

// Long enough for the store to decide whether a failure lasts. Giving up costs the cluster a
// replay.
constexpr std::chrono::seconds kWaitForDisk{20};
constexpr std::chrono::milliseconds kReadAgainAfter{100};

std::vector<Hash> Column(std::span<const BasedHash> pairs, Hash BasedHash::*field) {
  std::vector<Hash> hashes;
  hashes.reserve(pairs.size());
  for (const BasedHash& pair : pairs) hashes.push_back(pair.*field);
  return hashes;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> FleetStore::GetNear(std::span<const Hash> hashes,
                                                             std::span<const Hash> neighbours) {
  std::vector<std::string> blobs(hashes.size());
  Lacking lacking = Fill(hashes, &Store::ReadBlobs, &FramedBlob::blob, blobs);
  if (lacking.hashes.empty()) return blobs;

  ++traffic_.waits;
  neighbours = neighbours.first(std::min(neighbours.size(), kReadAhead));
  lacking.hashes.insert(lacking.hashes.end(), neighbours.begin(), neighbours.end());
  const WallClock::time_point deadline = WallClock::now() + kWaitForDisk;
  while (true) {
    const uint64_t replies_in_doubt = traffic_.replies_in_doubt;
    for (std::span rest(lacking.hashes); !rest.empty();) {
      const std::span batch = rest.first(std::min(rest.size(), kMaxBlobsPerFetch));
      rest = rest.subspan(batch.size());
      traffic_.inherited_bytes += Prefetch(batch, "");
    }
    lacking = FillFetched(hashes, replies_in_doubt, blobs);
    if (lacking.doubt.ok()) return blobs;
    if (WallClock::now() > deadline) return lacking.doubt;
    std::this_thread::sleep_for(kReadAgainAfter);
  }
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

FleetStore::Lacking FleetStore::FillFetched(std::span<const Hash> hashes, uint64_t replies_in_doubt,
                                            std::vector<std::string>& blobs) {
  Lacking lacking = Fill(hashes, &Store::ReadBlobs, &FramedBlob::blob, blobs);
  if (!lacking.hashes.empty() && traffic_.replies_in_doubt != replies_in_doubt) {
    lacking.doubt.Update(absl::UnavailableError(
        fmt::format("another host's disk fails to read blob {}", ToHex(lacking.hashes.front()))));
  }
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

uint64_t FleetStore::Prefetch(std::span<const Hash> hashes, const std::string& from,
                              const Sources::Bases& bases) {
  if (arrived_bytes() > kMaxArrivedBytes) Flush().IgnoreError();
  std::vector<Hash> ours;
  {
    const Lock lock(mutex_);
    for (const Hash& hash : hashes) {
      if (arrived_.contains(hash) || own_.Contains(hash)) continue;
      if (in_flight_.insert(hash).second || BugPlanted("data.fetch_twice")) ours.push_back(hash);
    }
  }
  uint64_t bytes = 0;
  if (!ours.empty()) {
    Sources::Fetched fetched = sources_.Fetch(ours, from, bases);
    bytes = fetched.bytes;
    Accept(std::move(fetched.blobs));
  }

  Lock lock(mutex_);
  for (const Hash& hash : ours) in_flight_.erase(hash);
  if (!ours.empty()) landed_.notify_all();
  for (const Hash& hash : hashes) {
    while (in_flight_.contains(hash)) lock.Wait(landed_);
  }
  return bytes;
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
  const absl::Status pulled = Pull(hashes, "").status();
  if (!absl::IsDataLoss(pulled)) RETURN_IF_ERROR(pulled);
  return own_.Has(hashes);
}

// From the top down, so that it passes over whatever is whole here already, and deepest first, so
// that it has little to remember.
absl::StatusOr<uint64_t> FleetStore::Pull(std::span<const Hash> roots, const std::string& from,
                                          const std::function<bool()>& still_wanted,
                                          const Hash& base) {
  const Store::Hold hold = own_.TakeHold();
  uint64_t bytes = 0;
  absl::flat_hash_set<Hash> seen;
  std::vector<BasedHash> pending;
  for (const Hash& root : roots) pending.push_back({root, base});
  while (!pending.empty()) {
    if (still_wanted && !still_wanted()) return absl::CancelledError("it is no longer wanted");
    ASSIGN_OR_RETURN(const std::vector<BasedHash> batch, TakeBatch(pending));
    const std::vector<Hash> hashes = Column(batch, &BasedHash::hash);
    const Sources::Bases bases = ReadBases(batch);
    const uint64_t replies_in_doubt = traffic_.replies_in_doubt;
    bytes += Prefetch(hashes, from, bases);
    RETURN_IF_ERROR(Expand(hashes, bases, replies_in_doubt, seen, pending));
    if (arrived_bytes() >= kPackBytes) RETURN_IF_ERROR(Flush());
  }
  RETURN_IF_ERROR(Flush());
  for (const Hash& root : roots) RETURN_IF_ERROR(own_.Find(root));
  return bytes;
}

absl::StatusOr<std::vector<BasedHash>> FleetStore::TakeBatch(std::vector<BasedHash>& pending) {
  std::vector<BasedHash> batch;
  while (!pending.empty() && batch.size() < kMaxBlobsPerFetch) {
    const std::span next =
        std::span(pending).last(std::min(pending.size(), kMaxBlobsPerFetch - batch.size()));
    ASSIGN_OR_RETURN(const std::vector<bool> whole, own_.Has(Column(next, &BasedHash::hash)));
    for (size_t i = 0; i < next.size(); ++i) {
      if (!whole[i]) batch.push_back(next[i]);
    }
    pending.resize(pending.size() - next.size());
  }
  return batch;
}

Sources::Bases FleetStore::ReadBases(std::span<const BasedHash> batch) {
  std::vector<std::string> blobs = OwnBlobs(Column(batch, &BasedHash::base)).parts;
  Sources::Bases bases;
  for (size_t i = 0; i < batch.size(); ++i) {
    if (!blobs[i].empty()) bases[batch[i].hash] = {batch[i].base, std::move(blobs[i])};
  }
  return bases;
}

absl::Status FleetStore::Expand(std::span<const Hash> hashes, const Sources::Bases& bases,
                                uint64_t replies_in_doubt, absl::flat_hash_set<Hash>& seen,
                                std::vector<BasedHash>& pending) {
  std::vector<std::string> blobs(hashes.size());
  const auto [lacking, doubt] = FillFetched(hashes, replies_in_doubt, blobs);
  RETURN_IF_ERROR(doubt);
  if (!lacking.empty()) {
    return absl::DataLossError(
        fmt::format("no host that answers has blob {}", ToHex(lacking.front())));
  }
  for (size_t i = 0; i < hashes.size(); ++i) {
    ASSIGN_OR_RETURN(const std::vector<BasedHash> references,
                     PairReferences(blobs[i], Sources::BaseOf(hashes[i], bases).blob));
    if (references.empty() || !seen.insert(hashes[i]).second) continue;
    pending.insert(pending.end(), references.rbegin(), references.rend());
  }
  return absl::OkStatus();
}

}  // namespace coppice
