// Planning, making and applying patches (patch.h).
//
// A patch is a sequence of zstd frames, each behind its length. The first has its entries, highest
// level first. Each other has the bodies of the next entries of one level, up to kBodiesInFrame.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/invariant.h"
#include "base/units.h"
#include "pages/merkle.h"
#include "pages/pager.h"
#include "pages/sha256_lanes.h"

namespace coppice {
namespace {

// So many pages stay in a core's cache from their XOR until they are compressed.
constexpr size_t kBodiesInFrame = 64;
constexpr int kPatchCompressionLevel = 1;
// About a twentieth of a Swarm's changed pages look like noise, and commands need them as much as
// any. Where there are many more, they are a large file, which few siblings will read at once.
constexpr size_t kPlacesForEachNoisyPage = 8;

// How an entry's node travels. It is in the top bits of the entry, above its NodePlace.
enum class Coding : uint64_t { kSameAsBase, kPlain, kXor };
constexpr int kCodingShift = 56;

using Body = std::array<std::byte, kPageBytes>;  // A branch's hashes fill only the start.

size_t WireBytesAt(int level) { return level == 0 ? kPageBytes : kFanout * sizeof(Hash); }

absl::Status BadPatch() { return absl::InvalidArgumentError("the patch is malformed"); }

struct PatchScratch {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> expander{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::vector<std::byte> bodies = std::vector<std::byte>(kBodiesInFrame * kPageBytes);
  std::vector<char> frame = std::vector<char>(ZSTD_compressBound(bodies.size()));

  static PatchScratch& OfThisThread() {
    thread_local PatchScratch scratch;
    return scratch;
  }

  void AppendFrame(std::span<const std::byte> bytes, std::string& patch) {
    const size_t size = ZSTD_compressCCtx(compressor.get(), frame.data(), frame.size(),
                                          bytes.data(), bytes.size(), kPatchCompressionLevel);
    INVARIANT(!ZSTD_isError(size));
    const auto length = static_cast<uint32_t>(size);
    patch += AsText(std::as_bytes(std::span(&length, 1)));
    patch.append(frame.data(), size);
  }

  // Expands the next frame into `bodies`, and returns how many bytes that gave.
  absl::StatusOr<size_t> TakeFrame(std::string_view& patch) {
    uint32_t length = 0;
    if (patch.size() < sizeof length) return BadPatch();
    std::memcpy(&length, patch.data(), sizeof length);
    patch.remove_prefix(sizeof length);
    if (patch.size() < length) return BadPatch();
    const size_t size =
        ZSTD_decompressDCtx(expander.get(), bodies.data(), bodies.size(), patch.data(), length);
    patch.remove_prefix(length);
    if (ZSTD_isError(size)) return BadPatch();
    return size;
  }
};
static_assert(kMaxPlacesInPatch * sizeof(uint64_t) <= kBodiesInFrame * kPageBytes);

void XorInto(std::byte* __restrict into, const std::byte* __restrict other, size_t bytes) {
  for (size_t line = 0; line < bytes; line += 64) {
    for (size_t i = 0; i < 64; ++i) into[line + i] ^= other[line + i];
  }
}

size_t CountEqualBytes(const std::byte* left, const std::byte* right, size_t bytes) {
  size_t equal = 0;
  for (size_t line = 0; line < bytes; line += 128) {
    uint8_t in_line = 0;
    for (size_t i = 0; i < 128; ++i) in_line += left[line + i] == right[line + i] ? 1 : 0;
    equal += in_line;
  }
  return equal;
}

size_t CountZeros(const std::byte* body, size_t bytes) {
  static constexpr Body kZeros = {};
  return CountEqualBytes(body, kZeros.data(), bytes);
}

// A hole if the tree has no such place. It waits for any branch on the way that is not in RAM.
HeldNode NodeAt(Pool& pool, std::span<const PageTree* const> trees, NodePlace place) {
  const PageTree* tree = place.tree() < trees.size() ? trees[place.tree()] : nullptr;
  Node* node = tree == nullptr ? nullptr : tree->root();
  if (node == nullptr || place.level() > node->level ||
      place.number() >= PagesUnder(node->level - place.level())) {
    return {pool, nullptr};
  }
  const Pool::Access access(pool);
  const PageIndex first{place.number() * PagesUnder(place.level())};
  while (node != nullptr && node->level > place.level()) {
    node = pool.ChildrenOf(*node)[SlotOf(first, node->level)];
  }
  return {pool, HashOf(pool, node) == kHoleHash ? nullptr : Pool::Acquire(node)};
}

// The node's blob, less its first byte. It needs a Pool::Access.
const std::byte* WireBodyOf(Pool& pool, Node& node, Body& scratch) {
  if (node.level == 0) return pool.BytesOf(node, scratch).data();
  for (std::byte* next = scratch.data(); Node * child : pool.ChildrenOf(node)) {
    next = std::ranges::copy(std::as_bytes(std::span(HashOf(pool, child))), next).out;
  }
  return scratch.data();
}

// Appends the places from the root down to a page, but for those that are listed.
void ListPathTo(const PageTree& tree, size_t number, uint64_t page,
                absl::flat_hash_set<uint64_t>& listed, std::vector<NodePlace>& places) {
  for (int level = PageTree::HeightFor(tree.page_count()); level >= 0; --level) {
    const NodePlace place = NodePlace::Above(number, page, level);
    if (listed.insert(place.bits).second) places.push_back(place);
  }
}

}  // namespace

std::vector<NodePlace> PlacesOfPages(std::span<const PageTree* const> trees,
                                     std::span<const std::vector<uint64_t>> pages) {
  absl::flat_hash_set<uint64_t> listed;
  std::vector<NodePlace> places;
  for (size_t tree = 0; tree < std::min(trees.size(), pages.size()); ++tree) {
    for (const uint64_t page : pages[tree]) {
      if (page < trees[tree]->page_count()) ListPathTo(*trees[tree], tree, page, listed, places);
    }
  }
  return places;
}

Pager::Changes Pager::ListChanges(const BasedTrees& based, size_t max_pages) {
  struct Changed {
    uint16_t age;
    uint8_t tree;
    uint64_t page;
    uint32_t hash_prefix;
    auto operator<=>(const Changed&) const = default;
  };
  std::vector<Changed> changed;
  absl::flat_hash_map<uint64_t, uint32_t> branch_prefixes;
  // A guest can put one page in millions of places, so the walk is bounded too.
  size_t visits_left = 16 * max_pages;
  const auto visit = [&](const auto& self, uint8_t tree, Node* node, Node* base, uint64_t first) {
    if (node == nullptr || !node->IsInRam() || visits_left == 0) return;
    --visits_left;
    if (HashOf(pool_, node) == HashOf(pool_, base)) return;
    if (node->level == 0) {
      return changed.push_back({AgeOf(*node), tree, first, HashPrefix(node->hash)});
    }
    branch_prefixes[NodePlace::Above(tree, first, node->level).bits] = HashPrefix(node->hash);
    const HeldChildren children(pool_, node);
    const HeldChildren bases(pool_, base);
    for (uint64_t slot = 0; slot < kFanout; ++slot) {
      self(self, tree, children[slot], bases[slot], first + slot * PagesUnder(node->level - 1));
    }
  };
  for (size_t tree = 0; tree < based.trees.size(); ++tree) {
    Node* root = based.trees[tree]->root();
    if (root == nullptr) continue;
    const HeldNode base = NodeAt(pool_, based.bases, NodePlace::Above(tree, 0, root->level));
    visit(visit, tree, root, base.get(), 0);
  }
  std::ranges::sort(changed);
  changed.resize(std::min(changed.size(), max_pages));
  absl::flat_hash_set<uint64_t> listed;
  Changes changes;
  for (const Changed& page : changed) {
    ListPathTo(*based.trees[page.tree], page.tree, page.page, listed, changes.places);
    for (const NodePlace place : std::span(changes.places).subspan(changes.hash_prefixes.size())) {
      changes.hash_prefixes.push_back(place.level() == 0 ? page.hash_prefix
                                                         : branch_prefixes.at(place.bits));
    }
  }
  return changes;
}

void Pager::FetchAbsent(std::span<const HeldNode> nodes) {
  std::vector<HeldNode> absent;
  for (const HeldNode& node : nodes) {
    if (node.get() == nullptr || node->IsInRam()) continue;
    if (!absent.empty() && absent.back().get() == node.get()) continue;
    absent.emplace_back(pool_, Pool::Acquire(node.get()));
  }
  FetchInBatches(absent, {});
}

std::string Pager::MakePatch(const BasedTrees& based, std::vector<NodePlace> places,
                             bool little_noise) {
  INVARIANT(places.size() <= kMaxPlacesInPatch);
  std::ranges::sort(places, std::greater(), &NodePlace::bits);
  PatchScratch& scratch = PatchScratch::OfThisThread();
  std::vector<uint64_t> entries;
  std::string frames;
  for (std::span rest(places); !rest.empty();) {
    const int level = rest.front().level();
    const size_t bytes = WireBytesAt(level);
    std::vector<NodePlace> differing;
    std::vector<HeldNode> nodes, bases;
    for (; !rest.empty() && rest.front().level() == level; rest = rest.subspan(1)) {
      HeldNode node = NodeAt(pool_, based.trees, rest.front());
      if (node.get() == nullptr) continue;
      HeldNode base = NodeAt(pool_, based.bases, rest.front());
      if (HashOf(pool_, base.get()) == node->hash) {
        entries.push_back(rest.front().bits);
        continue;
      }
      differing.push_back(rest.front());
      nodes.push_back(std::move(node));
      bases.push_back(std::move(base));
    }
    FetchAbsent(nodes);
    FetchAbsent(bases);

    size_t held = 0;
    const auto flush = [&] {
      if (held > 0) scratch.AppendFrame(std::span(scratch.bodies).first(held * bytes), frames);
      held = 0;
    };
    const auto add = [&](size_t i, bool even_noise) {
      std::byte* body = &scratch.bodies[held * bytes];
      Coding coding = Coding::kPlain;
      {
        const Pool::Access access(pool_);
        Body other;
        std::memcpy(body, WireBodyOf(pool_, *nodes[i].get(), other), bytes);
        size_t zeros = CountZeros(body, bytes);
        if (bases[i].get() != nullptr && bases[i]->IsInRam()) {
          const std::byte* base = WireBodyOf(pool_, *bases[i].get(), other);
          if (const size_t equal = CountEqualBytes(body, base, bytes); equal > zeros) {
            XorInto(body, base, bytes);
            zeros = equal;
            coding = Coding::kXor;
          }
        }
        if (!even_noise && zeros < kPageBytes / 16) return false;
      }
      entries.push_back(differing[i].bits | static_cast<uint64_t>(coding) << kCodingShift);
      if (++held == kBodiesInFrame) flush();
      return true;
    };
    std::vector<size_t> noisy;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (!add(i, /*even_noise=*/!little_noise || level > 0)) noisy.push_back(i);
    }
    if (noisy.size() <= places.size() / kPlacesForEachNoisyPage) {
      for (const size_t i : noisy) add(i, /*even_noise=*/true);
    }
    flush();
  }
  std::string patch;
  scratch.AppendFrame(std::as_bytes(std::span(entries)), patch);
  return patch + frames;
}

absl::StatusOr<Pager::Patched> Pager::ApplyPatch(const BasedTrees& based, std::string_view patch) {
  PatchScratch& scratch = PatchScratch::OfThisThread();
  ASSIGN_OR_RETURN(const size_t entries_bytes, scratch.TakeFrame(patch));
  std::vector<uint64_t> entries(entries_bytes / sizeof(uint64_t));
  std::ranges::copy_n(scratch.bodies.begin(), std::ssize(std::as_bytes(std::span(entries))),
                      std::as_writable_bytes(std::span(entries)).begin());

  Patched patched;
  // A node that is rejected may be a branch, below which each node would be a fault.
  for (std::span rest(entries); !rest.empty() && patched.rejected_nodes == 0;) {
    const int level = NodePlace{rest.front()}.level();
    std::vector<HeldNode> unchanged, nodes, bases;
    for (; !rest.empty() && NodePlace{rest.front()}.level() == level; rest = rest.subspan(1)) {
      const NodePlace place{rest.front()};
      const auto coding = static_cast<Coding>(rest.front() >> kCodingShift);
      HeldNode node = NodeAt(pool_, based.trees, place);
      if (node.get() == nullptr || coding > Coding::kXor) return BadPatch();
      if (coding == Coding::kSameAsBase) {
        unchanged.push_back(std::move(node));
      } else if (node->IsInRam()) {
        nodes.emplace_back(pool_, nullptr);
        bases.emplace_back(pool_, nullptr);
      } else {
        nodes.push_back(std::move(node));
        bases.push_back(coding == Coding::kXor ? NodeAt(pool_, based.bases, place)
                                               : HeldNode(pool_, nullptr));
      }
    }
    FetchAbsent(bases);
    for (size_t first = 0; first < nodes.size(); first += kBodiesInFrame) {
      const size_t count = std::min(kBodiesInFrame, nodes.size() - first);
      ASSIGN_OR_RETURN(const size_t bytes, scratch.TakeFrame(patch));
      if (bytes != count * WireBytesAt(level)) return BadPatch();
      InstallBodies(std::span(nodes).subspan(first, count), std::span(bases).subspan(first, count),
                    std::span(scratch.bodies).first(bytes), patched);
    }
    FetchAbsent(unchanged);
  }
  return patched;
}

void Pager::InstallBodies(std::span<const HeldNode> nodes, std::span<const HeldNode> bases,
                          std::span<std::byte> bodies, Patched& patched) {
  const size_t bytes = bodies.size() / nodes.size();
  std::array<Node*, kBodiesInFrame> wanted;
  std::array<const std::byte*, kBodiesInFrame> wanted_bodies;
  size_t count = 0;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i].get() == nullptr) continue;
    if (bases[i].get() != nullptr) {
      const Pool::Access access(pool_);
      Body other;
      XorInto(&bodies[i * bytes], WireBodyOf(pool_, *bases[i].get(), other), bytes);
    }
    wanted[count] = nodes[i].get();
    wanted_bodies[count++] = &bodies[i * bytes];
  }
  if (count == 0) return;
  const uint8_t level = wanted[0]->level;
  std::array<Hash, kBodiesInFrame> hashes;
  Sha256Each({level, std::span(wanted_bodies).first(count), bytes}, std::span(hashes).first(count));

  const Epochs::Reader transfer(transfers_);
  for (size_t i = 0; i < count; ++i) {
    if (hashes[i] != wanted[i]->hash) {
      ++patched.rejected_nodes;
    } else if (!wanted[i]->IsInRam()) {
      Install(pool_.NoteUse(*wanted[i]), BodyFromBytes(level, {wanted_bodies[i], bytes}));
      ++patched.installed_nodes;
      if (level == 0) ++counts_.fetched_pages;
    }
  }
}

}  // namespace coppice
