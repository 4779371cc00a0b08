#include "store/delta.h"

#include <gtest/gtest.h>

#include <random>

#include "base/units.h"
#include "pages/node.h"

namespace coppice {
namespace {

// A full batch of pages that cannot be compressed, and the same with one byte changed in each.
struct Batch {
  Batch() {
    std::mt19937 random(1);
    for (int i = 0; i < 256; ++i) {
      std::string page(kPageBytes, '\0');
      for (char& byte : page) byte = static_cast<char>(random());
      bases += NodeBlob(0, AsBytes(page));
      page[random() % kPageBytes] ^= 1;
      sizes_bytes.push_back(blobs.emplace_back(NodeBlob(0, AsBytes(page))).size());
    }
  }

  std::vector<std::string> blobs;
  std::string bases;
  std::vector<uint32_t> sizes_bytes;
};

TEST(Delta, CostsWhatHasChanged) {
  const Batch batch;
  const std::string frame = EncodeDelta(batch.blobs, batch.bases);
  EXPECT_LT(frame.size(), 32 * batch.blobs.size());
  EXPECT_TRUE(DecodeDelta(frame, batch.sizes_bytes, batch.bases) == batch.blobs);
}

TEST(Delta, BlobsAndBasesMayBeMissing) {
  const std::vector<std::string> blobs = {"", "abc", ""}, none(3);
  EXPECT_EQ(DecodeDelta(EncodeDelta(blobs, ""), {{0, 3, 0}}, ""), blobs);
  EXPECT_EQ(DecodeDelta(EncodeDelta(none, "abc"), {{0, 0, 0}}, "abc"), none);
}

TEST(Delta, AFrameThatDoesNotFitIsRefused) {
  Batch batch;
  const std::string frame = EncodeDelta(batch.blobs, batch.bases);
  EXPECT_FALSE(DecodeDelta(frame, batch.sizes_bytes, {}));
  EXPECT_FALSE(DecodeDelta(frame.substr(0, frame.size() - 1), batch.sizes_bytes, batch.bases));
  for (const uint32_t wrong_bytes : {0U, 4098U, UINT32_MAX}) {
    batch.sizes_bytes.back() = wrong_bytes;
    EXPECT_FALSE(DecodeDelta(frame, batch.sizes_bytes, batch.bases));
  }
}

Hash Named(uint8_t number) { return {std::bit_cast<Hash::value_type>(number)}; }

std::string Branch(int level, std::vector<Hash> children) {
  children.resize(kFanout);
  return NodeBlob(level, AsBytes(HashesBytes(children)));
}

TEST(Delta, ChildrenArePairedBySlotAndFilesByName) {
  using Pairs = std::vector<BasedHash>;
  const std::string branch = Branch(1, {kHoleHash, Named(1), Named(2)});
  EXPECT_EQ(*PairReferences(branch, Branch(1, {Named(3), Named(4)})),
            (Pairs{{Named(1), Named(4)}, {Named(2)}}));
  for (const std::string& unlike : {Branch(2, {Named(3), Named(4)}), std::string()}) {
    EXPECT_EQ(*PairReferences(branch, unlike), (Pairs{{Named(1)}, {Named(2)}}));
  }
  EXPECT_EQ(*PairReferences(ManifestBlob({{"a", 1, Named(1)}, {"b", 1, Named(2)}}),
                            ManifestBlob({{"b", 1, Named(3)}})),
            (Pairs{{Named(1)}, {Named(2), Named(3)}}));
}

}  // namespace
}  // namespace coppice
