// The way out of a pool: merging and saving.

#include <absl/container/flat_hash_set.h>

#include <list>
#include <thread>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "base/watchdog.h"
#include "pages/merkle.h"
#include "pages/pager.h"

namespace coppice {
namespace {

absl::Status Unwanted() { return absl::CancelledError("the save is no longer wanted"); }

}  // namespace

// Points the branches of trees at the pool's one node for each hash, from the bottom up. No byte
// that any tree shows changes, so it is safe in branches that running machines share.
class Pager::Merger {
 public:
  explicit Merger(Pager& pager, std::function<bool()> wanted = {}, uint16_t spared_ticks = 0)
      : pager_(pager),
        pool_(pager.pool_),
        wanted_(std::move(wanted)),
        spared_ticks_(spared_ticks) {}
  ~Merger() { ReleaseReplaced(); }

  // The indexed node with the same bytes, or a hole. A page that was used in the spared ticks is
  // returned as it is, and so is every branch above it.
  HeldNode Merge(Node* node) {
    if (node == nullptr || node->Is(Node::kIndexed)) return {pool_, Pool::Acquire(node)};
    // Hashing gigabytes takes seconds, and keeps them in RAM after their owner has gone.
    if (node->level == 2 && wanted_ && !wanted_()) throw PageUnavailable(Unwanted());
    const bool may_merge =
        node->level > 0 ? MergeChildren(*node) : pager_.AgeOf(*node) >= spared_ticks_;
    if (!may_merge) return {pool_, Pool::Acquire(node)};
    if (HashOf(pool_, node) == kHoleHash) return {pool_, nullptr};
    HeldNode indexed(pool_, pool_.index_.FindOrInsert(*node));
    if (indexed.get() == node) return indexed;
    Reconcile(*indexed.get(), *node);
    if (node->level == 0) pool_.ledger().NoteMerged(*indexed.get());
    return indexed;
  }

  // A release waits for every running machine to end its step, so threads that merge side by side
  // leave theirs to one that began before them.
  void TakeOverReplaced(Merger& later) {
    std::ranges::copy(std::exchange(later.replaced_, {}), std::back_inserter(replaced_));
  }

 private:
  // Each batch has every machine look through its TLB.
  static constexpr size_t kMaxReplaced = 4096;

  // Returns whether none was spared.
  bool MergeChildren(Node& branch) {
    const HeldChildren children(pool_, &branch);
    bool all_merged = true;
    for (uint64_t slot = 0; slot < kFanout; ++slot) {
      Node* child = children[slot];
      HeldNode indexed = Merge(child);
      all_merged &= indexed.get() == nullptr || indexed->Is(Node::kIndexed);
      if (indexed.get() == child) continue;
      const Pool::Access access(pool_);
      if (!pool_.ChildrenOf(branch)[slot].compare_exchange_strong(child, indexed.get())) continue;
      indexed.release();
      replaced_.push_back(child);
      if (child->level == 0) ++pager_.counts_.merged_pages;
    }
    if (replaced_.size() >= kMaxReplaced) ReleaseReplaced();
    return all_merged;
  }

  // Compares the bytes of two nodes with one hash. If the indexed one is not in RAM, it gets those
  // of the other, which is how a replay brings back a page that the store has lost.
  void Reconcile(Node& indexed, Node& twin) {
    const Pool::Access access(pool_);
    const void* body = indexed.body.load();
    if (pager_.AgeOf(twin) < pager_.AgeOf(indexed)) indexed.used_at = twin.used_at.load();
    if (body == nullptr && indexed.IsInRam()) return;  // It stays compressed.
    if (body == nullptr) body = pager_.Install(indexed, CopyOfBody(twin));
    // The twin may have brought nodes below it into RAM, which no save has marked as stored.
    if (twin.level > 0 && indexed.Is(Node::kMarked)) indexed.flags &= ~Node::kMarked;
    if (twin.level == 0) INVARIANT(std::memcmp(body, pool_.FrameOf(twin), kPageBytes) == 0);
  }

  void* CopyOfBody(Node& node) {
    void* body = pool_.NewBody(node.level);
    if (node.level == 0) return std::memcpy(body, pool_.FrameOf(node), kPageBytes);
    for (uint64_t slot = 0; slot < kFanout; ++slot) {
      (*static_cast<Children*>(body))[slot] = Pool::Acquire(pool_.ChildrenOf(node)[slot]);
    }
    return body;
  }

  void ReleaseReplaced() {
    if (replaced_.empty()) return;
    pool_.epochs_.Advance([&](uint64_t epoch) {
      RetiredFrames& retired = *pool_.retired_frames_;
      // A branch's pages live on in its twin, unless that has been evicted in the meantime.
      if (!retired.CanTell(std::exchange(since_epoch_, epoch + 1), epoch)) retired.NoteAll(epoch);
      for (const Node* node : replaced_) {
        if (node->level == 0) retired.Note(node->body.load(), epoch);
      }
    });
    for (Node* node : replaced_) pool_.Release(node);
    replaced_.clear();
  }

  Pager& pager_;
  Pool& pool_;
  const std::function<bool()> wanted_;
  const uint16_t spared_ticks_;
  uint64_t since_epoch_ = Pool::Access(pool_).epoch();
  std::vector<Node*> replaced_;  // Each has a reference, since a CPU may still be reading it.
};

// Sends the store what it lacks of some merged trees. It asks from the top down, a level at a time,
// and so goes only where something changed; and it sends from the bottom up.
class Pager::Saver {
 public:
  // What to do about a node that is neither in RAM nor in the store's own keeping.
  enum class Absent { kGather, kLeave };

  Saver(Pager& pager, Absent absent, std::function<bool()> wanted)
      : pager_(pager), pool_(pager.pool_), absent_(absent), wanted_(std::move(wanted)) {}

  const std::function<bool()>& wanted() const { return wanted_; }

  void Add(Node* node) {
    if (node == nullptr) return;
    std::vector<HeldNode>& unasked = unasked_.at(node->level);
    unasked.emplace_back(pool_, Pool::Acquire(node));
  }

  absl::Status Send(std::string manifest) {
    for (int level = kLevels - 1; level >= 0; --level) RETURN_IF_ERROR(Descend(level));
    for (const std::vector<HeldNode>& level : lacking_) {
      for (const HeldNode& node : level) RETURN_IF_ERROR(Queue(*node.get()));
    }
    if (lost_.ok() && absent_ == Absent::kGather) blobs_.push_back(std::move(manifest));
    RETURN_IF_ERROR(Flush());
    return lost_;
  }

 private:
  absl::Status Descend(int level) {
    const std::vector<HeldNode> nodes = std::exchange(unasked_[level], {});
    for (size_t first = 0; first < nodes.size(); first += BlobStore::kMaxHashesPerCall) {
      RETURN_IF_ERROR(Ask(std::span(nodes).subspan(
          first, std::min(nodes.size() - first, BlobStore::kMaxHashesPerCall))));
    }
    return absl::OkStatus();
  }

  absl::Status Ask(std::span<const HeldNode> nodes) {
    std::vector<Hash> hashes;
    for (const HeldNode& node : nodes) hashes.push_back(node->hash);
    ASSIGN_OR_RETURN(std::vector<bool> has, pager_.store_.Has(hashes));
    INVARIANT(has.size() == hashes.size());
    if (absent_ == Absent::kGather) RETURN_IF_ERROR(GatherAbsent(nodes, has));
    for (size_t i = 0; i < nodes.size(); ++i) {
      Node& node = *nodes[i].get();
      if (has[i]) {
        MarkStored(node);
      } else if (seen_.insert(&node).second) {
        RETURN_IF_ERROR(NoteLacking(node));
      }
    }
    return absl::OkStatus();
  }

  // In bulk, and without passing through RAM.
  absl::Status GatherAbsent(std::span<const HeldNode> nodes, std::vector<bool>& has) {
    std::vector<size_t> places;
    std::vector<Hash> hashes;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (has[i] || nodes[i]->IsInRam()) continue;
      places.push_back(i);
      hashes.push_back(nodes[i]->hash);
    }
    if (hashes.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const std::vector<bool> gathered, pager_.store_.Gather(hashes));
    INVARIANT(gathered.size() == hashes.size());
    for (size_t i = 0; i < places.size(); ++i) has[places[i]] = gathered[i];
    return absl::OkStatus();
  }

  absl::Status NoteLacking(Node& node) {
    node.flags &= ~Node::kStored;
    if ((absent_ == Absent::kLeave && !node.IsInRam()) || IsLost(node)) return absl::OkStatus();
    lacking_[node.level].emplace_back(pool_, Pool::Acquire(&node));
    if (node.level == 0) return absl::OkStatus();
    const HeldChildren children(pool_, &node);
    for (uint64_t slot = 0; slot < kFanout; ++slot) Add(children[slot]);
    const bool full = unasked_[node.level - 1].size() + kFanout > BlobStore::kMaxHashesPerCall;
    return full ? Descend(node.level - 1) : absl::OkStatus();
  }

  // The rest is still sent, or one lost page would keep a whole cluster in RAM.
  bool IsLost(Node& node) try {
    const Pool::Access access(pool_);
    if (!node.IsInRam()) pool_.BodyOf(node);
    return false;
  } catch (const PageUnavailable& unavailable) {
    if (!absl::IsDataLoss(unavailable.status())) throw;
    lost_ = unavailable.status();
    return true;
  }

  void MarkStored(Node& node) {
    if (node.Is(Node::kStored) && node.Is(Node::kMarked)) return;
    if (node.level > 0 && node.IsResident()) {
      const HeldChildren children(pool_, &node);
      for (uint64_t slot = 0; slot < kFanout; ++slot) {
        if (children[slot] != nullptr) MarkStored(*children[slot]);
      }
    }
    node.flags |= Node::kStored | Node::kMarked;
  }

  absl::Status Queue(Node& node) {
    if (node.Is(Node::kStored)) return absl::OkStatus();  // Another save came first.
    blobs_.push_back(BlobOf(pool_, node));
    queued_.push_back(&node);
    return blobs_.size() == BlobStore::kMaxBlobsPerCall ? Flush() : absl::OkStatus();
  }

  // The accounts are only for show and for admission, so a failure here does not fail the save.
  void ChargeForQueued() {
    std::vector<Hash> hashes;
    hashes.reserve(queued_.size());
    for (const Node* node : queued_) hashes.push_back(node->hash);
    const absl::StatusOr<std::vector<uint32_t>> sizes = pager_.store_.StoredSizes(hashes);
    if (!sizes.ok() || sizes->size() != queued_.size()) return;
    for (size_t i = 0; i < queued_.size(); ++i) pool_.ledger().NoteStored(*queued_[i], (*sizes)[i]);
  }

  absl::Status Flush() {
    if (wanted_ && !wanted_()) return Unwanted();
    RETURN_IF_ERROR(pager_.store_.Put(blobs_));
    FaultPoint("checkpoint.sent_batch");
    ChargeForQueued();
    for (Node* node : queued_) {
      node->flags |= Node::kStored;
      if (node->level == 0) ++pager_.counts_.saved_pages;
    }
    blobs_.clear();
    queued_.clear();
    return absl::OkStatus();
  }

  Pager& pager_;
  Pool& pool_;
  const Absent absent_;
  const std::function<bool()> wanted_;
  std::array<std::vector<HeldNode>, kLevels> unasked_;
  std::array<std::vector<HeldNode>, kLevels> lacking_;
  absl::flat_hash_set<Node*> seen_;
  std::vector<std::string> blobs_;
  std::vector<Node*> queued_;
  absl::Status lost_;
};

namespace {

// Divides what is new in a tree into parts of up to 4 MiB.
void AddUnmerged(Pool& pool, Node* node, std::vector<HeldNode>& parts) {
  if (node == nullptr || node->Is(Node::kIndexed)) return;
  if (node->level <= 2) return parts.push_back({pool, Pool::Acquire(node)});
  const HeldChildren children(pool, node);
  for (uint64_t slot = 0; slot < kFanout; ++slot) AddUnmerged(pool, children[slot], parts);
}

}  // namespace

std::shared_ptr<const void> Pager::MergeFiles(const StateFiles& files, int threads) {
  std::vector<Node*> roots;
  std::vector<HeldNode> parts;
  for (const auto& [name, file] : files) {
    if (const auto* tree = std::get_if<PageTree>(&file)) {
      roots.push_back(tree->root());
      if (threads > 1) AddUnmerged(pool_, tree->root(), parts);
    }
  }
  const auto merger = std::make_shared<Merger>(*this);
  std::atomic<size_t> next = 0;
  std::list<Merger> mergers;
  std::vector<std::jthread> workers;
  while (workers.size() < std::min<size_t>(threads, parts.size())) {
    workers.emplace_back([&, own = &mergers.emplace_back(*this)] {
      WatchThisThread("merging", SignOfLife::kCpuTime);
      try {
        for (size_t i = next++; i < parts.size(); i = next++) own->Merge(parts[i].get());
      } catch (const PageUnavailable&) {
        next = parts.size();  // The pass below reports it, if it lasts.
      }
    });
  }
  workers.clear();
  for (Merger& finished : mergers) merger->TakeOverReplaced(finished);

  for (Node* root : roots) merger->Merge(root);
  return merger;
}

absl::Status Pager::Merge(const StateFiles& files, int threads) try {
  MergeFiles(files, threads);
  return absl::OkStatus();
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

void Pager::MergeUnder(Node* root, const std::function<bool()>& wanted) {
  Merger(*this, wanted).Merge(root);
}

absl::Status Pager::MergeCold(std::span<const PageTree> trees, uint16_t spared_ticks,
                              const std::function<bool()>& wanted) try {
  Merger merger(*this, wanted, spared_ticks);
  for (const PageTree& tree : trees) merger.Merge(tree.root());
  return absl::OkStatus();
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<std::string> Pager::Prepare(const StateFiles& files, Saver& saver) {
  Manifest manifest;
  Merger merger(*this, saver.wanted());
  for (const auto& [name, file] : files) {
    const PageTree tree = TreeOf(pool_, file);
    const HeldNode root = merger.Merge(tree.root());
    manifest.push_back({name, SizeOf(file), HashOf(pool_, root.get())});
    saver.Add(root.get());
  }
  std::string blob = ManifestBlob(manifest);
  RETURN_IF_ERROR(ParseManifest(blob).status());
  return blob;
}

absl::Status Pager::Spill(const StateFiles& files, std::function<bool()> wanted) try {
  Saver saver(*this, Saver::Absent::kLeave, std::move(wanted));
  ASSIGN_OR_RETURN(const std::string blob, Prepare(files, saver));
  const Epochs::Reader transfer(transfers_);
  return saver.Send(blob);
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<Hash> Pager::Save(const StateFiles& files) try {
  Saver saver(*this, Saver::Absent::kGather, {});
  ASSIGN_OR_RETURN(const std::string blob, Prepare(files, saver));
  const Hash checkpoint = HashOfBlob(blob);

  const Epochs::Reader transfer(transfers_);
  RETURN_IF_ERROR(saver.Send(blob));
  ASSIGN_OR_RETURN(const std::vector<bool> whole, store_.Has({&checkpoint, 1}));
  if (whole != std::vector{true}) {
    return absl::UnavailableError(
        "the store lost part of a checkpoint as it was written; try again");
  }
  return checkpoint;
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

}  // namespace coppice
