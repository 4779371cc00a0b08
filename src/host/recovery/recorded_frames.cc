#include "host/recovery/recorded_frames.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/fault_point.h"
#include "store/frame.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// One of them may be the owner, and one may have joined since.
constexpr size_t kLikelyHolders = 3;
// Clusters whose members talk a great deal must not fill the host's link.
constexpr uint64_t kMaxUnconfirmedBytes = 4_MiB;
constexpr uint64_t kMaxReadBytes = 32_MiB;
constexpr auto kLongestSend = 5s;
constexpr auto kLongestRead = 400ms;
constexpr uint64_t kPlantEvery = 3;

// Logs travel and are held compressed.
void CompressLogs(peer::FrameBatch& batch) {
  for (peer::FrameChunk& chunk : *batch.mutable_chunks()) chunk.set_log(FrameOfBlob(chunk.log()));
}

// One that does not expand is left as a gap.
void ExpandLogs(peer::FrameBatch& batch) {
  for (peer::FrameChunk& chunk : *batch.mutable_chunks()) {
    std::optional<std::string> log = BlobOfFrame(chunk.log());
    if (!log) chunk.set_to_ns(0);
    chunk.set_log(std::move(log).value_or(""));
  }
}

void PlantFaultsIn(peer::FrameBatch& batch) {
  auto& chunks = *batch.mutable_chunks();
  for (uint64_t count = 0; peer::FrameChunk & chunk : chunks) {
    std::string& log = *chunk.mutable_log();
    if (log.empty() || count++ % kPlantEvery != 0) continue;
    if (BugPlanted("frames.wrong_byte")) log.back() ^= 1;
    if (BugPlanted("frames.truncated")) log.pop_back();
    if (BugPlanted("frames.emptied")) log.clear();
    if (BugPlanted("frames.missing")) chunk.set_to_ns(0);
  }
}

}  // namespace

std::vector<std::string> RecordedFrames::LikelyHolders(const tree::Tree& tree,
                                                       const tree::Node& node) const {
  // Siblings share a holder, so that a host sends few batches.
  const std::string& key = node.group_id().empty() ? node.id() : node.group_id();
  std::vector<std::pair<size_t, const std::string*>> ranked;
  for (const auto& [name, host] : tree.hosts()) {
    if (tree.IsAlive(name)) ranked.emplace_back(std::hash<std::string>()(key + name), &name);
  }
  std::ranges::sort(ranked);
  std::vector<std::string> holders;
  for (const auto& [hash, name] : ranked) {
    if (!peers_.IsSuspected(*name) && !tree.accused().contains(*name)) holders.push_back(*name);
    if (holders.size() == kLikelyHolders) break;
  }
  return holders;
}

absl::Status RecordedFrames::Send(EngineLink& engine, std::span<const LoadedClusterPtr> clusters) {
  if (clusters.empty() || peers_.Others().empty()) return absl::OkStatus();
  std::unordered_map<uint64_t, const LoadedCluster*> by_engine_id;
  for (const LoadedClusterPtr& cluster : clusters) by_engine_id[cluster->engine_id()] = &*cluster;
  engine::Request request;
  for (const auto& [id, cluster] : by_engine_id) request.mutable_take_frames()->add_clusters(id);
  ASSIGN_OR_RETURN(engine::Reply reply, engine.Call(std::move(request)));

  std::map<std::string, peer::FrameBatch> batches;
  uint64_t bytes = unconfirmed_bytes_;
  journal_.Read([&](const tree::Tree& tree) {
    for (engine::RecordedFrames& frames : *reply.mutable_recorded_frames()) {
      const auto cluster = by_engine_id.find(frames.cluster());
      if (cluster == by_engine_id.end() || !cluster->second->is_open()) continue;
      const tree::Node* node = tree::Find(tree, cluster->second->life());
      if (node == nullptr || bytes + frames.log().size() > kMaxUnconfirmedBytes) continue;
      std::vector<std::string> holders = LikelyHolders(tree, *node);
      std::erase(holders, journal_.host().name());
      if (holders.empty()) continue;
      bytes += frames.log().size();
      peer::FrameChunk& chunk = *batches[holders.front()].add_chunks();
      chunk.set_cluster(node->id());
      chunk.set_epoch(node->epoch());
      chunk.set_from_ns(frames.from_ns());
      chunk.set_to_ns(frames.to_ns());
      chunk.set_cpu_ns(frames.cpu_ns());
      chunk.set_log(std::move(*frames.mutable_log()));
    }
  });
  for (auto& entry : batches) {
    const uint64_t batch_bytes = entry.second.ByteSizeLong();
    unconfirmed_bytes_ += batch_bytes;
    Spawn([this, holder = entry.first, batch = std::move(entry.second), batch_bytes]() mutable {
      const uint64_t compressed_bytes = Blocking([&] {
        CompressLogs(batch);
        return batch.ByteSizeLong();
      });
      const Peers::Terms terms{.limit = kLongestSend, .lane = Peers::Lane::kBulk};
      if (peers_.Call(holder, &PeerStub::AsyncHoldFrames, batch, terms).ok()) {
        sent_bytes_ += compressed_bytes;
      }
      unconfirmed_bytes_ -= batch_bytes;
    });
  }
  return absl::OkStatus();
}

FrameChunks RecordedFrames::Fetch(const tree::Life& life, uint64_t from_ns, uint64_t to_ns) {
  const std::vector<std::string> holders = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree::Find(tree, life);
    return node != nullptr ? LikelyHolders(tree, *node) : std::vector<std::string>();
  });
  peer::ReadFramesRequest request;
  request.set_cluster(life.id);
  request.set_from_ns(from_ns);
  request.set_to_ns(to_ns);
  std::vector<peer::FrameChunk> found;
  InParallel(holders.size(), [&](size_t i) {
    absl::StatusOr<peer::FrameBatch> batch =
        holders[i] == journal_.host().name()
            ? Read(request)
            : peers_.Call(holders[i], &PeerStub::AsyncReadFrames, request, {.limit = kLongestRead});
    if (!batch.ok()) return;
    Blocking([&] {
      ExpandLogs(*batch);
      return true;
    });
    if (AnyBugPlanted()) PlantFaultsIn(*batch);
    std::ranges::move(*batch->mutable_chunks(), std::back_inserter(found));
  });
  // A holder may still have chunks of the id's earlier life.
  std::erase_if(found, [&](const peer::FrameChunk& chunk) { return chunk.epoch() <= life.number; });
  std::ranges::sort(found, {}, [](const peer::FrameChunk& chunk) {
    return std::tuple(chunk.epoch(), chunk.from_ns());
  });
  FrameChunks chunks;
  for (peer::FrameChunk& chunk : found) chunks.Add(std::move(chunk));
  return chunks;
}

void RecordedFrames::Hold(const peer::FrameBatch& batch) {
  for (const peer::FrameChunk& chunk : batch.chunks()) {
    FrameChunks& chunks = held_[chunk.cluster()];
    held_bytes_ -= chunks.bytes();
    chunks.Add(chunk);
    held_bytes_ += chunks.bytes();
  }
  while (held_bytes_ > limit_bytes_) {
    const auto largest =
        std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.bytes(); });
    held_bytes_ -= largest->second.bytes();
    held_.erase(largest);
  }
}

peer::FrameBatch RecordedFrames::Read(const peer::ReadFramesRequest& request) const {
  peer::FrameBatch batch;
  const auto found = held_.find(request.cluster());
  if (found == held_.end()) return batch;
  uint64_t bytes = 0;
  for (const peer::FrameChunk* chunk : found->second.Between(request.from_ns(), request.to_ns())) {
    bytes += BlobBytesOfFrame(chunk->log()).value_or(0);
    if (bytes > kMaxReadBytes) break;
    *batch.add_chunks() = *chunk;
  }
  return batch;
}

void RecordedFrames::Sweep() {
  held_bytes_ = 0;
  journal_.Read([&](const tree::Tree& tree) {
    for (auto& [id, chunks] : held_) {
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || (node->pruned() && tree.Children(id).empty())) chunks = {};
      if (const tree::Checkpoint* latest = tree.LatestCheckpoint(id)) {
        chunks.DropUpTo(latest->position().instant_ns());
      }
      if (const tree::Standby* standby = tree.FindStandby(id)) {
        chunks.DropUpTo(standby->cut().position().instant_ns());
      }
      held_bytes_ += chunks.bytes();
    }
  });
  std::erase_if(held_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace coppice
