// Hashes that are taken many at once, against OpenSSL's of one message at a time. First each method
// is given messages at any alignment. Then trees are written, shared and hashed in slices, and each
// root is compared with the hash that the stored format defines for its bytes. The input is a seed.

#include <map>

#include "fuzz/fuzz.h"
#include "machine/tests/dice.h"
#include "pages/blob.h"
#include "pages/merkle.h"
#include "pages/page_tree.h"
#include "pages/sha256_lanes.h"

namespace coppice {
namespace {

// Often nearly all zeros, since a page of zeros hashes as a hole.
std::vector<std::byte> AnyBytes(Dice& dice, size_t count) {
  std::vector<std::byte> bytes(count);
  if (dice.OneIn(2)) {
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(dice.Bits());
  } else if (dice.OneIn(2)) {
    bytes[dice.OneIn(2) ? count - 1 : dice.Below(count)] = std::byte{0x80};
  }
  return bytes;
}

// Each body ends where its allocation does, so a sanitizer sees any read past it.
void CheckLanes(Dice& dice) {
  const size_t body_bytes = 64 * (1 + dice.Below(dice.OneIn(2) ? 4 : 80));
  std::vector<std::vector<std::byte>> buffers(dice.Below(3 * kMostSha256Lanes));
  std::vector<const std::byte*> bodies;
  for (std::vector<std::byte>& buffer : buffers) {
    buffer = AnyBytes(dice, dice.Below(64) + body_bytes);
    const bool repeats = !bodies.empty() && dice.OneIn(8);
    bodies.push_back(repeats ? bodies.back() : &buffer[buffer.size() - body_bytes]);
  }
  const PrefixedMessages messages{static_cast<uint8_t>(dice.Bits()), bodies, body_bytes};
  std::vector<Hash> expected, hashes(bodies.size());
  expected.reserve(bodies.size());
  for (const std::byte* body : bodies) {
    expected.push_back(HashOfBlob(NodeBlob(messages.prefix, {body, body_bytes})));
  }
  Sha256Each(messages, hashes);
  Require(hashes == expected, "the chosen method differs for {} messages", bodies.size());
  for (const Sha256Method method : SupportedSha256Methods()) {
    hashes.assign(bodies.size(), {});
    Sha256Each(messages, hashes, method);
    Require(hashes == expected, "method {} differs for {} messages of {} bytes",
            static_cast<int>(method), bodies.size(), body_bytes);
  }
}

// A tree, and the same bytes with no sharing and no remembered hashes.
struct ModelledTree {
  PageTree tree;
  std::map<uint64_t, std::array<std::byte, kPageBytes>> pages;

  Hash DefinedHash(int level, uint64_t first) const {
    const auto page = pages.lower_bound(first);
    if (page == pages.end() || page->first >= first + PagesUnder(level)) return kHoleHash;
    std::array<Hash, kFanout> children;
    std::span<const std::byte> body = page->second;
    if (level > 0) {
      for (uint64_t slot = 0; slot < kFanout; ++slot) {
        children[slot] = DefinedHash(level - 1, first + slot * PagesUnder(level - 1));
      }
      body = std::as_bytes(std::span(children));
    }
    return IsAllZero(body) ? kHoleHash : HashOfBlob(NodeBlob(level, body));
  }

  void Check() const {
    const Hash defined = DefinedHash(PageTree::HeightFor(tree.page_count()), 0);
    Require(HashOf(tree.pool(), tree.root()) == defined, "a tree of {} pages has a wrong hash",
            tree.page_count());
  }
};

void Change(Dice& dice, ModelledTree& it) {
  const uint64_t count = it.tree.page_count();
  const uint64_t stride = dice.OneIn(2) ? 1 : 1 + dice.Below(2 * kFanout);
  uint64_t page = dice.Below(count);
  for (uint64_t left = dice.Below(dice.OneIn(8) ? 400 : 20); left > 0; --left) {
    const uint64_t before = std::exchange(page, (page + stride) % count);
    if (dice.OneIn(10)) {
      it.tree.Discard(PageIndex{page}, 1);
      it.pages.erase(page);
    } else if (dice.OneIn(10)) {
      it.tree.ShareFrom(it.tree, PageIndex{before}, PageIndex{page});
      it.pages[page] = it.pages[before];
    } else {
      const uint64_t offset = dice.OneIn(2) ? 0 : dice.Below(kPageBytes);
      const auto bytes = AnyBytes(dice, dice.OneIn(8) ? kPageBytes - offset : 1);
      it.tree.Write(page * kPageBytes + offset, bytes);
      std::ranges::copy(bytes, it.pages[page].begin() + offset);
    }
  }
}

}  // namespace

void Fuzz(std::string_view seed) {
  static Pool& pool = *new Pool;
  Dice dice(Tape(seed).Number(8));
  for (int round = 0; round < 10; ++round) CheckLanes(dice);

  const uint64_t page_count = dice.Pick({1, 32, 33, 1500, 1 << 20});
  std::vector<ModelledTree> trees(3, {PageTree(pool, page_count)});
  for (int round = 0; round < 60; ++round) {
    ModelledTree& it = trees[dice.Below(trees.size())];
    switch (dice.Below(8)) {
      case 0: it = ModelledTree(trees[dice.Below(trees.size())]); break;
      case 1: it.Check(); break;
      case 2:
      case 3:
        dice.OneIn(2) ? it.tree.HashSlice()
                      : it.tree.HashSliceOfPart(dice.Below(PageTree::kHashParts));
        break;
      default: Change(dice, it);
    }
  }
  for (const ModelledTree& each : trees) each.Check();
}

}  // namespace coppice
