// The way into a pool. The way out is in pager_save.cc and pager_evict.cc.

#include "pages/pager.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/invariant.h"

namespace coppice {
namespace {

constexpr size_t kPagesThatShowAScan = 8;

absl::Status Lost(const Hash& hash) {
  return absl::DataLossError(fmt::format("blob {} is missing or damaged", ToHex(hash)));
}

}  // namespace

Pager::Pager(Pool& pool, BlobStore& store) : pool_(pool), store_(store) {
  INVARIANT(pool.pager_ == nullptr);
  pool.pager_ = this;
}

Pager::~Pager() { pool_.pager_ = nullptr; }

absl::StatusOr<StateFiles> Pager::Open(const Hash& checkpoint) try {
  const Epochs::Reader transfer(transfers_);
  ASSIGN_OR_RETURN(const std::vector<std::string> blobs, store_.Get({&checkpoint, 1}));
  if (blobs.size() != 1 || HashOfBlob(blobs[0]) != checkpoint) return Lost(checkpoint);
  ASSIGN_OR_RETURN(const Manifest manifest, ParseManifest(blobs[0]));

  StateFiles files;
  for (const ManifestFile& file : manifest) {
    const uint64_t pages = PagesFor(file.size_bytes);
    PageTree tree(pool_, pages, StoredNode(file.root, PageTree::HeightFor(pages)));
    if (IsWholePages(file.size_bytes)) {
      files.emplace(file.name, std::move(tree));
    } else {
      std::string bytes(file.size_bytes, '\0');
      tree.Read(0, std::as_writable_bytes(std::span(bytes)));
      files.emplace(file.name, std::move(bytes));
    }
  }
  return files;
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

Node* Pager::StoredNode(const Hash& hash, int level) {
  if (hash == kHoleHash) return nullptr;
  const HeldNode absent(pool_, new (pool_.nodes_.Allocate()) Node{
                                   .flags = Node::kHashing | Node::kHashed,
                                   .level = static_cast<uint8_t>(level),
                                   .hash = hash,
                               });
  Node* node = pool_.index_.FindOrInsert(*absent.get());
  // One that is in RAM may be the only copy, which the host that named it has yet to fetch from us.
  if (!node->IsInRam() || BugPlanted("pages.drop_lent_page")) node->flags |= Node::kStored;
  return node;
}

void* Pager::Fetch(Node& node) {
  void* frame = Decompress(node);
  if (frame != nullptr) return frame;
  ++counts_.faults;
  return FetchAll(std::array{&node});
}

// Most faults are scattered, and a page costs about as much to fetch as the round trip does. So it
// reads ahead only of a scan, up or down, by as many pages as the scan has just used.
uint64_t Pager::FetchAround(const PageTree& tree, PageIndex index, const Children& siblings) {
  const uint64_t slot = SlotOf(index, 1);
  Node& page = *siblings[slot];  // It is indexed, so no merge has replaced it.
  if (Decompress(page) != nullptr) return 1;
  ++counts_.faults;
  const auto sibling = [&](int64_t distance) {
    return slot + distance < kFanout ? siblings[slot + distance].load() : nullptr;
  };
  absl::InlinedVector<Node*, kFanout> wanted = {&page};
  for (const int64_t direction : {1, -1}) {
    for (int64_t step = direction;; step += direction) {
      const Node* behind = sibling(-step);
      if (behind == nullptr || !behind->IsResident() || AgeOf(*behind) > 1) break;
      Node* ahead = sibling(step);
      if (ahead != nullptr && !ahead->IsInRam()) wanted.push_back(ahead);
    }
  }
  if (wanted.size() > kPagesThatShowAScan) ReadAheadOf(tree, index);
  absl::InlinedVector<Hash, kFanout> neighbours;
  for (int64_t distance = 1; distance < int64_t{kFanout}; ++distance) {
    for (const Node* near : {sibling(distance), sibling(-distance)}) {
      if (near != nullptr && !near->IsInRam()) neighbours.push_back(near->hash);
    }
  }
  FetchAll(wanted, neighbours);
  return wanted.size();
}

void* Pager::FetchAll(std::span<Node* const> nodes, std::span<const Hash> neighbours) {
  const Epochs::Reader transfer(transfers_);
  absl::InlinedVector<Hash, kFanout> hashes;
  for (const Node* node : nodes) hashes.push_back(node->hash);
  const auto blobs = store_.GetNear(hashes, neighbours);
  if (!blobs.ok()) throw PageUnavailable(blobs.status());

  void* first_body = nullptr;
  for (size_t i = 0; i < std::min(nodes.size(), blobs->size()); ++i) {
    Node& node = *nodes[i];
    const std::string& blob = (*blobs)[i];
    if (!IsNodeBlob(blob, node.level) || HashOfBlob(blob) != node.hash) {
      // Should a replay produce these bytes again, they will be the only copy.
      node.flags &= ~Node::kStored;
      continue;
    }
    node.flags |= Node::kStored;
    void* body = Install(pool_.NoteUse(node), BodyFromBytes(node.level, BodyOfBlob(blob)));
    if (i == 0) first_body = body;
    if (node.level == 0) ++counts_.fetched_pages;
  }
  if (first_body == nullptr) throw PageUnavailable(Lost(hashes[0]));
  return first_body;
}

void* Pager::BodyFromBytes(int level, std::span<const std::byte> bytes) {
  void* body = pool_.NewBody(level);
  if (level == 0) return std::memcpy(body, bytes.data(), kPageBytes);
  for (uint64_t slot = 0; slot < kFanout; ++slot) {
    Hash hash;
    std::memcpy(hash.data(), &bytes[slot * sizeof(Hash)], sizeof(Hash));
    (*static_cast<Children*>(body))[slot] = StoredNode(hash, level - 1);
  }
  return body;
}

void* Pager::Install(Node& node, void* body) {
  pool_.ledger().NoteFetched(node, body);
  if (node.Is(Node::kReadingAhead)) node.flags &= ~Node::kReadingAhead;
  void* present = nullptr;
  if (node.body.compare_exchange_strong(present, body)) return body;
  pool_.FreeBody(node.level, body);
  return present;
}

// Whatever the pool comes to rely on after the wait, the store hears of by a Get, Has or Put.
absl::Status Pager::KeepStored() {
  transfers_.Advance();
  std::vector<Hash> hashes;
  for (size_t shard = 0; shard < NodeIndex::kShards; ++shard) {
    pool_.index_.VisitShard(shard, [&](Node& node) {
      if (!node.IsInRam() || node.Is(Node::kStored)) hashes.push_back(node.hash);
    });
    const bool last = shard + 1 == NodeIndex::kShards;
    while (hashes.size() > (last ? 0 : BlobStore::kMaxHashesPerCall)) {
      const size_t count = std::min(hashes.size(), BlobStore::kMaxHashesPerCall);
      RETURN_IF_ERROR(store_.Has(std::span(hashes).last(count)).status());
      hashes.resize(hashes.size() - count);
    }
  }
  return absl::OkStatus();
}

}  // namespace coppice
