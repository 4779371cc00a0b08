#include "pages/pool.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/units.h"
#include "pages/footprint.h"
#include "pages/recount.h"
#include "pages/testing/model.h"

namespace coppice {
namespace {

TEST(PoolTest, TreesAgreeWithPlainArraysAcrossThreadsAndLeaveNothing) {
  Pool pool;
  {
    ModelRun run(pool, [&](ModelledTree&, std::mt19937_64& random) {
      if (random() % 64 == 0) pool.Trim(0);
    });
    run.Run(/*threads=*/6, /*steps_each=*/30'000);
    EXPECT_EQ(Recount(pool, run.trees()).status(), absl::OkStatus());
    EXPECT_EQ(PrivateBytes(run.trees()), pool.used_bytes());
    EXPECT_EQ(ReachableBytes(run.trees()), pool.used_bytes());
  }
  EXPECT_EQ(pool.used_bytes(), 0);
  pool.Trim(0);
  EXPECT_EQ(pool.resident_bytes(), 0);
}

TEST(PoolTest, RecountFindsLeaksWrongCountsAndStaleHashes) {
  Pool pool;
  PageTree tree(pool, 100);
  const Pool::Access access(pool);
  std::byte* page = tree.WritablePage(PageIndex{7});
  EXPECT_EQ(Recount(pool, std::array{&tree}).status(), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(Recount(pool, {}).status()));
  {
    const HeldNode extra(pool, Pool::Acquire(tree.root()));
    EXPECT_TRUE(absl::IsDataLoss(Recount(pool, std::array{&tree}).status()));
  }
  tree.RootHash();
  *page = std::byte{1};
  EXPECT_TRUE(absl::IsDataLoss(Recount(pool, std::array{&tree}).status()));
}

// Real references to make up the count would take 43 GB.
TEST(PoolTest, ACountThatWouldWrapLeavesItsPageSharedAndAlive) {
  Pool pool;
  {
    PageTree memory(pool, 1);
    memory.Write(0, AsBytes(std::string_view("a")));
    const HeldChildren pages(pool, memory.root());
    pages[0]->references = UINT32_MAX - 1;

    PageTree disk(pool, 3);
    for (uint64_t page = 0; page < 3; ++page) disk.ShareFrom(memory, PageIndex{0}, PageIndex{page});
    memory.Write(0, AsBytes(std::string_view("b")));
    disk.Discard(PageIndex{0}, 2);
    const Pool::Access access(pool);
    ASSERT_EQ(*disk.ReadablePage(PageIndex{2}), std::byte{'a'});
    EXPECT_EQ(Recount(pool, std::array{&memory, &disk}).status(), absl::OkStatus());
  }
  EXPECT_EQ(pool.frame_count(), 1);
  EXPECT_EQ(Recount(pool, {}).status(), absl::OkStatus());
}

double AnonymousBytes() {
  std::ifstream rollup("/proc/self/smaps_rollup");
  std::string word;
  while (rollup >> word && word != "Anonymous:") {
  }
  double kib = 0;
  rollup >> kib;
  return kib * 1024;
}

TEST(PoolTest, AccountsMatchTheKernels) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  GTEST_SKIP() << "the sanitizer's shadow memory is resident too";
#endif
  Pool pool;
  const double before = AnonymousBytes();
  const auto expect_match = [&] {
    EXPECT_NEAR(AnonymousBytes() - before, pool.resident_bytes(), 256_KiB);
  };
  const auto fill = [&](PageTree& tree) {
    const Pool::Access access(pool);
    for (uint64_t page = 0; page < tree.page_count(); ++page) tree.WritablePage(PageIndex{page});
  };

  pool.Prefault(64_MiB);
  EXPECT_GE(pool.resident_bytes(), 64_MiB);
  expect_match();

  PageTree tree(pool, PagesFor(256_MiB));
  fill(tree);
  EXPECT_LT(pool.resident_bytes(), pool.used_bytes() + 8_MiB);
  expect_match();

  // No chunk falls empty, and still the memory goes back.
  for (uint64_t page = 0; page < tree.page_count(); page += 4) tree.Discard(PageIndex{page}, 3);
  pool.Trim(0);
  EXPECT_LT(pool.resident_bytes(), 64_MiB + 10_MiB);  // Nodes and branches take four chunks.
  expect_match();

  fill(tree);
  expect_match();
  tree.Discard(PageIndex{0}, tree.page_count());
  pool.Trim(0);
  EXPECT_EQ(pool.resident_bytes(), 0);
  expect_match();
}

}  // namespace
}  // namespace coppice
