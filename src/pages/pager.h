#pragma once

#include <functional>
#include <span>
#include <stdexcept>

#include "base/mutex.h"
#include "base/status.h"
#include "pages/blob_store.h"
#include "pages/patch.h"
#include "pages/state_files.h"

namespace coppice {

// Thrown by a PageTree whose page is neither in RAM nor to be had from the blob store. The tree is
// still sound, but whatever was using it stopped halfway: a cluster must be dropped, and rebuilt by
// replay. It is the one exception in Coppice, because a load instruction has no way to return an
// error, and because a caller that forgets it stops the process rather than run on wrong bytes.
class PageUnavailable : public std::runtime_error {
 public:
  explicit PageUnavailable(const absl::Status& status)
      : std::runtime_error(std::string(status.message())), status_(status) {}

  // DATA_LOSS if the store lacks the page, or else the store's own error.
  const absl::Status& status() const { return status_; }

 private:
  absl::Status status_;
};

// Makes a pool a cache of a blob store. Checkpoints, spilling and remote pages are all this one
// mechanism: Save gives pages a copy, Evict drops those that have one, and use brings them back.
// Compress does the same with a copy that stays in RAM.
//
// Thread-safe. A pool has at most one, which outlives all use of its trees. Calls block, and the
// caller must hold no Pool::Access. Nobody may be writing a tree that is passed in: pass a copy.
class Pager {
 public:
  struct Counts {
    std::atomic<uint64_t> merged_pages{0};
    std::atomic<uint64_t> saved_pages{0};
    std::atomic<uint64_t> evicted_pages{0};
    std::atomic<uint64_t> fetched_pages{0};
    std::atomic<uint64_t> faults{0};  // Times that the user of a tree had to wait for the store.
    std::atomic<uint64_t> compressed_pages{0};
    std::atomic<uint64_t> decompressed_pages{0};
  };

  Pager(Pool& pool, BlobStore& store);
  ~Pager();

  // Frees the pages that are zero, or equal to one that was merged before, also for the trees that
  // share them. It costs what changed since the last merge, and needs no disk.
  absl::Status Merge(const StateFiles& files, int threads = 1);

  // Merges, and leaves the cold pages only as compressed copies, also for the trees that share
  // them. A page that is used gets its frame back and keeps its copy. Saving, hashing, comparing
  // and peeking do not count as use. It needs no disk, and gives up with CANCELLED.
  struct Compression {
    // Each page is compressed against the one at the same index here. The result does not depend on
    // this tree's staying alive or in RAM.
    const PageTree* similar = nullptr;
    uint16_t spared_ticks = 0;  // A page that was used in these is not cold.
    std::function<bool()> wanted;
  };
  absl::Status Compress(const PageTree& tree, const Compression& how);

  // The two halves of Compress, for trees whose originals are still being written. A page that was
  // used in the last `spared_ticks` is not hashed, and its owner can go on writing it in place.
  absl::Status MergeCold(std::span<const PageTree> trees, uint16_t spared_ticks,
                         const std::function<bool()>& wanted = {});
  absl::Status CompressMerged(std::span<const PageTree> trees, uint16_t spared_ticks,
                              const std::function<bool()>& wanted = {});

  // Merges, and sends the store what it lacks. Returns the checkpoint's name, which is the Digest.
  // Even if it fails, the pages that were sent can be evicted.
  absl::StatusOr<Hash> Save(const StateFiles& files);
  // The same for what is in RAM. It makes no checkpoint, so pages on other hosts stay there.
  // It gives up with CANCELLED once `wanted` is false.
  absl::Status Spill(const StateFiles& files, std::function<bool()> wanted = {});

  // Merges, so that another pool can Open the files without their being saved. For as long as they
  // are held, each of their blobs is `loose`, or comes from Peek, or else is in the store.
  struct Shared {
    Hash checkpoint;
    std::vector<std::string> loose;
    // The duplicates that the merge found. To free them waits for each running machine's step.
    std::shared_ptr<const void> replaced;
  };
  absl::StatusOr<Shared> Share(const StateFiles& files, int threads);
  // One blob for each hash, which is empty unless it is merged and in RAM.
  std::vector<std::string> Peek(std::span<const Hash> hashes);

  // Patches (patch.h), of trees that have been shared. These throw PageUnavailable.
  // The places of the pages in RAM that differ from the bases', those that any tree used last
  // first. Each follows the branches above it.
  struct Changes {
    std::vector<NodePlace> places;
    std::vector<uint32_t> hash_prefixes;  // Of the node at each.
  };
  Changes ListChanges(const BasedTrees& based, size_t max_pages);
  // Of up to kMaxPlacesInPatch. A node that is the same as its base's is only named, so that the
  // receiver brings it into RAM from its own store. With `little_noise`, pages of noise are left
  // out, unless they are few among the places.
  std::string MakePatch(const BasedTrees& based, std::vector<NodePlace> places, bool little_noise);
  // Puts in RAM those of the patch's nodes that have the right hash. INVALID_ARGUMENT if it is
  // malformed. A branch that this and earlier patches lack is fetched as for any fault.
  struct Patched {
    uint64_t installed_nodes = 0;
    uint64_t rejected_nodes = 0;
  };
  absl::StatusOr<Patched> ApplyPatch(const BasedTrees& based, std::string_view patch);

  // A diff stands for `files`, in a form that is cheap to send to a store which has `base` and
  // `dictionary` whole. Up to `max_pages` of the pages that differ from the base's become a few
  // compressed files. The others stay blobs: noise, those that are stored or in several places, and
  // those unused for longest. A diff is files like any others, and names all that it depends on.
  // It throws PageUnavailable.
  StateFiles MakeDiff(const StateFiles& files, const StateFiles& base, const StateFiles& dictionary,
                      size_t max_pages);
  // The files that a diff stands for, checked against their hashes.
  absl::StatusOr<StateFiles> ApplyDiff(StateFiles files, int threads);

  // Reads only the strings. The trees fill as they are used, and share what is already in the pool.
  absl::StatusOr<StateFiles> Open(const Hash& checkpoint);

  // Fills trees now, in batches, which costs far less than a fault for each page. A page that
  // cannot be had is left for whoever needs it to report.
  struct Warming {
    uint64_t limit_bytes = UINT64_MAX;  // It stops once the pool uses this much.
    size_t threads = 1;
    // What sets a tree apart was written lately. What others share and have not needed is cold.
    uint32_t max_parents = UINT32_MAX;
    uint64_t max_pages = UINT64_MAX;
    size_t batch_blobs = 128;
    bool reads_ahead = false;  // It shares out what is below the nodes with other read-aheads.
    std::function<void()> before_batch;  // If set, it may wait, on any of the threads.
  };
  void Warm(std::span<const PageTree* const> trees, const Warming& how);
  void Warm(std::vector<HeldNode> nodes, const Warming& how);

  // When a tree is being scanned, `read_ahead` is offered the nodes that are likely to come next.
  // It is called by the scanning thread, so it should have another thread Warm them. Nodes that it
  // moves out of the vector are not offered again, to spare it duplicates. Set it first.
  using ReadAhead = std::function<void(std::vector<HeldNode>&&)>;
  void OnScan(ReadAhead read_ahead) { read_ahead_ = std::move(read_ahead); }

  // Frees about `bytes` of saved pages and branches, those unused for longest, and none that was
  // used in the last `spared_ticks`. Returns how much. A branch goes in a later call than what is
  // under it, and a compressed copy in a later call than its page's frame, which need not be saved.
  // Each call that frees anything empties every TLB, so ask for megabytes at a time.
  //
  // With `may_take`, it frees only what that allows. `user` is as in Ledger::SoleUserOf.
  using MayTake = std::function<bool(AccountId user, uint16_t age_ticks)>;
  uint64_t Evict(uint64_t bytes, uint16_t spared_ticks = 0, const MayTake& may_take = {});
  // Moves on the time by which pages age.
  void Tick() { ++pool_.tick_; }

  // Tells the store of every blob that the pool relies on, as a garbage collection requires.
  absl::Status KeepStored();

  const Counts& counts() const { return counts_; }

 private:
  friend class Pool;
  class Compressor;
  class Merger;
  class Saver;
  struct NewPage;

  // The duplicates are freed with the result. It throws PageUnavailable.
  std::shared_ptr<const void> MergeFiles(const StateFiles& files, int threads);
  void MergeUnder(Node* root, const std::function<bool()>& wanted);
  // Merges the files, has `saver` queue them, and returns their manifest.
  absl::StatusOr<std::string> Prepare(const StateFiles& files, Saver& saver);

  void* Fetch(Node& node);
  // Gives a page its frame back, or returns null if it has no compressed copy.
  void* Decompress(Node& page);
  uint64_t FetchAround(const PageTree& tree, PageIndex index, const Children& siblings);
  void ReadAheadOf(const PageTree& tree, PageIndex index);
  // Returns the first node's body. The others are only wanted if they come easily.
  void* FetchAll(std::span<Node* const> nodes, std::span<const Hash> neighbours = {});
  void BeginBatch();
  void EndBatch();
  // False if it gave up.
  bool FetchInBatches(std::span<const HeldNode> nodes, const Warming& how);
  void FetchAbsent(std::span<const HeldNode> nodes);
  // Brings these into RAM in batches. A hole is null.
  std::vector<HeldNode> FetchPages(const PageTree& tree, std::span<const uint64_t> indexes);
  // Those that differ from the base's and are only in RAM, in order.
  std::vector<NewPage> NewPages(const PageTree& tree, const PageTree& base, size_t max_nodes);
  absl::Status ApplyDiffTo(PageTree& tree, const PageTree& diff, const PageTree& dictionary);
  // A null node is skipped, and a null base means that the body is not an XOR.
  void InstallBodies(std::span<const HeldNode> nodes, std::span<const HeldNode> bases,
                     std::span<std::byte> bodies, Patched& patched);
  void* BodyFromBytes(int level, std::span<const std::byte> bytes);  // A blob's, less its first.
  // Returns the node's body, which is another if it had one already.
  void* Install(Node& node, void* body);
  // A reference to the indexed node for something that the store has.
  Node* StoredNode(const Hash& hash, int level);

  // It wraps around, which at worst lets a cold page stay a little longer.
  uint16_t AgeOf(const Node& node) const;
  bool MayEvict(const Node& node, uint16_t least_age, const MayTake& may_take) const;
  uint16_t EstimateCutoffAge(uint64_t bytes, uint16_t spared_ticks, const MayTake& may_take);

  Pool& pool_;
  BlobStore& store_;
  // Each operation that learns what the store has is a reader, for KeepStored to wait for.
  Epochs transfers_;
  // Half of the sockets that faults come through, however many trees are being warmed.
  static constexpr int kMaxBatchesUnderWay = 6;
  Mutex batches_mutex_;
  std::condition_variable batch_ended_;
  int batches_ ABSL_GUARDED_BY(batches_mutex_) = 0;
  std::atomic<size_t> next_shard_{0};
  Counts counts_;
  ReadAhead read_ahead_;
};

}  // namespace coppice
