#include "pages/merkle.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/test_seed.h"
#include "pages/page_tree.h"
#include "pages/sha256_lanes.h"

namespace coppice {
namespace {

std::vector<std::byte> RandomBytes(size_t count, std::mt19937_64& random) {
  std::vector<std::byte> bytes(count);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

// The stored format's definition of a subtree's hash, which uses nothing that nodes remember.
Hash DefinedHash(Pool& pool, Node* node) {
  if (node == nullptr) return kHoleHash;
  const Pool::Access access(pool);
  std::array<Hash, kFanout> hashes;
  std::span<const std::byte> body = std::as_bytes(std::span(hashes));
  if (node->level == 0) {
    body = {pool.FrameOf(*node), kPageBytes};
  } else {
    for (size_t i = 0; Node * child : pool.ChildrenOf(*node))
      hashes[i++] = DefinedHash(pool, child);
  }
  return IsAllZero(body) ? kHoleHash : HashOfBlob(NodeBlob(node->level, body));
}

TEST(Sha256Lanes, EveryMethodAgreesWithOpenSslForAnyNumberOfMessages) {
  std::mt19937_64 random(TestSeed());
  for (const size_t body_bytes : {64, 128, 1024, 4096}) {
    std::vector<std::vector<std::byte>> contents;
    std::vector<const std::byte*> bodies;
    while (bodies.size() <= 2 * kMostSha256Lanes) {
      bodies.push_back(contents.emplace_back(RandomBytes(body_bytes, random)).data());
      const PrefixedMessages messages{static_cast<uint8_t>(random()), bodies, body_bytes};
      std::vector<Hash> expected(bodies.size());
      for (size_t i = 0; i < bodies.size(); ++i) {
        expected[i] = HashOfBlob(NodeBlob(messages.prefix, contents[i]));
      }
      for (const Sha256Method method : SupportedSha256Methods()) {
        std::vector<Hash> hashes(bodies.size());
        Sha256Each(messages, hashes, method);
        ASSERT_EQ(hashes, expected) << "method " << static_cast<int>(method) << ", " << body_bytes;
      }
    }
  }
}

TEST(Merkle, TreesThatShareUnhashedNodesGetTheirDefinedHashesOnSeveralThreads) {
  std::mt19937_64 random(TestSeed());
  Pool pool;
  for (const uint64_t span_pages : {1, 40, 1000, 1 << 20}) {
    PageTree tree(pool, span_pages);
    std::vector<PageTree> copies;
    for (int copy = 0; copy < 4; ++copy) {
      for (uint64_t writes = random() % 600; writes > 0; --writes) {
        std::vector<std::byte> bytes = RandomBytes(8, random);
        if (random() % 4 == 0) bytes.assign(8, std::byte{0});
        tree.Write(random() % (tree.size_bytes() - 7), bytes);
        if (random() % 8 != 0) continue;
        tree.ShareFrom(tree, PageIndex{random() % span_pages}, PageIndex{random() % span_pages});
      }
      copies.push_back(tree);
    }
    {
      std::vector<std::jthread> threads;
      threads.reserve(copies.size());
      for (const PageTree& copy : copies) threads.emplace_back([&copy] { copy.RootHash(); });
    }
    for (const PageTree& copy : copies) {
      EXPECT_EQ(HashOf(pool, copy.root()), DefinedHash(pool, copy.root())) << span_pages;
    }
  }
}

TEST(Merkle, ASliceHashesAMebibyteAtMost) {
  Pool pool;
  PageTree tree(pool, 2560);
  tree.Write(0, std::vector(tree.size_bytes(), std::byte{1}));
  int slices = 1;
  while (!tree.HashSlice()) ++slices;
  EXPECT_EQ(slices, 11);
}

TEST(Merkle, ThreadsThatHashThePartsLeaveOneSlice) {
  Pool pool;
  PageTree tree(pool, 1 << 19);
  for (uint64_t page = 0; page < tree.page_count(); page += 97) {
    tree.Write(page * kPageBytes, std::as_bytes(std::span(&page, 1)));
  }
  {
    std::array<std::jthread, PageTree::kHashParts> threads;
    for (unsigned part = 0; part < threads.size(); ++part) {
      threads[part] = std::jthread([&tree, part] {
        while (!tree.HashSliceOfPart(part)) continue;
      });
    }
  }
  EXPECT_TRUE(tree.HashSlice());
  EXPECT_EQ(HashOf(pool, tree.root()), DefinedHash(pool, tree.root()));
}

}  // namespace
}  // namespace coppice
