// A pool paging from a real store.

#include <set>
#include <thread>

#include "base/fault_point.h"
#include "pages/recount.h"
#include "pages/testing/model.h"
#include "store/checkpoints.h"
#include "store/copier.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

using absl::OkStatus;
using PagingTest = StoreFixture;

TEST_F(PagingTest, ACheckpointIsNamedByItsDigestAndOpensLazily) {
  const std::string bytes = Noise(8_MiB);
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  EXPECT_EQ(checkpoint, Digest(FilesOf(bytes)));
  Restart();

  StateFiles files = pager_->Open(checkpoint).value();
  EXPECT_EQ(Digest(files), checkpoint);
  EXPECT_EQ(pool_.frame_count(), 0);
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes.substr(0, 1)), OkStatus());
  EXPECT_EQ(pool_.frame_count(), 1);
  // A scan is read ahead of, by as much as it has covered.
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes.substr(0, 8 * kPageBytes)), OkStatus());
  EXPECT_EQ(pool_.frame_count(), 15);
  EXPECT_EQ(MemoryOf(files).pages_allocated(), 15);
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes), OkStatus());
}

TEST_F(PagingTest, WarmingFillsATreeUpToALimit) {
  const std::string bytes = Noise(8_MiB + kPageBytes);
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  Restart();
  StateFiles files = pager_->Open(checkpoint).value();

  const std::array<const PageTree*, 2> twice = {&MemoryOf(files), &MemoryOf(files)};
  pager_->Warm(twice, {.limit_bytes = 2_MiB});
  EXPECT_GT(pool_.frame_count(), PagesFor(1_MiB));
  EXPECT_LT(pool_.frame_count(), PagesFor(4_MiB));
  const uint64_t unfetched = PagesFor(bytes.size()) - pool_.frame_count();
  const uint64_t fetched = pager_->counts().fetched_pages;
  pager_->Warm(twice, {.threads = 4});
  EXPECT_EQ(pager_->counts().fetched_pages - fetched, unfetched);
  EXPECT_EQ(pool_.frame_count(), PagesFor(bytes.size()));
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes), OkStatus());
  EXPECT_EQ(MemoryOf(files).pages_allocated(), 0);
}

TEST_F(PagingTest, WarmingFetchesNoMorePagesThanItMay) {
  const Hash checkpoint = pager_->Save(FilesOf(Noise(8_MiB))).value();
  Restart();
  StateFiles files = pager_->Open(checkpoint).value();
  const PageTree* tree = &MemoryOf(files);
  pager_->Warm({&tree, 1}, {.max_pages = 8});
  EXPECT_EQ(pool_.frame_count(), 8);
}

TEST_F(PagingTest, WarmingWhatWasTracedSparesEveryFault) {
  const Hash checkpoint = pager_->Save(FilesOf(Noise(8_MiB))).value();
  const auto use = [](PageTree& sibling) {
    std::byte byte{};
    for (const uint64_t page : {1500, 3, 700}) sibling.Read(page * kPageBytes, {&byte, 1});
    sibling.Write(2000 * kPageBytes, {&byte, 1});
  };
  std::string patch;
  {
    StateFiles files = pager_->Open(checkpoint).value();
    PageTree unbuilt = MemoryOf(files);
    unbuilt.TakeTrace();
    PageTree scout = std::move(unbuilt);  // As a machine's is, when it first runs.
    use(scout);
    std::vector<uint64_t> traced;
    for (const PageIndex page : scout.TakeTrace()) traced.push_back(static_cast<uint64_t>(page));
    const std::array<const PageTree*, 1> trees = {&MemoryOf(files)};
    patch = pager_->MakePatch({trees}, PlacesOfPages(trees, {&traced, 1}), false);
  }
  Restart();
  StateFiles files = pager_->Open(checkpoint).value();
  const PageTree* tree = &MemoryOf(files);
  ASSERT_TRUE(pager_->ApplyPatch({{&tree, 1}}, patch).ok());
  EXPECT_EQ(pool_.frame_count(), 4);
  const uint64_t faults = pager_->counts().faults;
  use(MemoryOf(files));
  EXPECT_EQ(pager_->counts().faults, faults);
}

TEST_F(PagingTest, AScanIsReadAheadOfAndScatteredReadsAreNot) {
  const std::string bytes = Noise(32_MiB);
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  Restart();
  int regions = 0;
  std::vector<HeldNode> ahead;
  pager_->OnScan([&](std::vector<HeldNode> nodes) {
    ++regions;
    for (HeldNode& node : nodes) ahead.push_back(std::move(node));
  });
  StateFiles files = pager_->Open(checkpoint).value();
  std::string page(kPageBytes, '\0');
  const auto read = [&](uint64_t index) {
    MemoryOf(files).Read(index * kPageBytes, std::as_writable_bytes(std::span(page)));
    ASSERT_EQ(page, bytes.substr(index * kPageBytes, kPageBytes));
    pager_->Warm(std::exchange(ahead, {}), {});
  };
  for (uint64_t index = 0; index < bytes.size() / kPageBytes; index += 1001) read(index);
  EXPECT_EQ(regions, 0);

  const uint64_t faults = pager_->counts().faults;
  for (uint64_t index = 0; index < bytes.size() / kPageBytes; ++index) read(index);
  EXPECT_LT(pager_->counts().faults - faults, 40) << "without it there are about 1,800";
}

TEST_F(PagingTest, ADiskThatIsReadInOrderIsReadAheadOf) {
  constexpr uint64_t kPages = PagesFor(32_MiB);
  const std::string bytes = Noise(32_MiB);
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  Restart();
  std::vector<HeldNode> ahead;
  pager_->OnScan([&](std::vector<HeldNode> nodes) {
    for (HeldNode& node : nodes) ahead.push_back(std::move(node));
  });
  StateFiles files = pager_->Open(checkpoint).value();
  PageTree memory(pool_, kPages);
  const auto read = [&](uint64_t page) {
    memory.ShareFrom(MemoryOf(files), PageIndex{page}, PageIndex{page});
    pager_->Warm(std::exchange(ahead, {}), {.reads_ahead = true});
  };
  for (uint64_t page = 0; page < kPages; page += kFanout) read(page);
  EXPECT_EQ(pool_.frame_count(), 0);

  for (uint64_t page = 0; page < kPages; ++page) read(page);
  EXPECT_EQ(pool_.frame_count(), kPages);
  EXPECT_EQ(ReadBack(memory, bytes), OkStatus());
}

TEST_F(PagingTest, SiblingsThatScanTheSamePagesShareOneReadAhead) {
  const Hash checkpoint = pager_->Save(FilesOf(Noise(8_MiB))).value();
  Restart();
  StateFiles files = pager_->Open(checkpoint).value();
  bool accepts = false;
  size_t offered = 0;
  std::vector<HeldNode> accepted;
  pager_->OnScan([&](std::vector<HeldNode>&& nodes) {
    offered += nodes.size();
    if (accepts) accepted = std::move(nodes);
  });
  const auto offered_to_a_sibling = [&] {
    const PageTree disk = MemoryOf(files);
    PageTree memory(pool_, 1);
    for (uint64_t page = 0; page < 300; ++page)
      memory.ShareFrom(disk, PageIndex{page}, PageIndex{});
    return std::exchange(offered, 0);
  };
  offered_to_a_sibling();  // This brings in the branches that every sibling reads.
  const size_t declined = offered_to_a_sibling();
  ASSERT_GT(declined, 0);
  accepts = true;
  EXPECT_EQ(offered_to_a_sibling(), declined);
  EXPECT_EQ(offered_to_a_sibling(), 0);
}

TEST_F(PagingTest, WarmingItsOwnLeavesWhatAnotherTreeShares) {
  std::string bytes = Noise(8_MiB);
  const Hash first = pager_->Save(FilesOf(bytes)).value();
  for (const uint64_t page : {3, 700, 2000}) ++bytes[page * kPageBytes];
  const Hash second = pager_->Save(FilesOf(bytes)).value();
  Restart();
  StateFiles running = pager_->Open(first).value();
  for (uint64_t offset = 0; offset < bytes.size(); offset += kFanout * kPageBytes) {
    std::byte byte{};
    MemoryOf(running).Read(offset, {&byte, 1});
  }
  const uint64_t resident = pool_.frame_count();
  ASSERT_LT(resident, PagesFor(7_MiB));

  StateFiles files = pager_->Open(second).value();
  const PageTree* tree = &MemoryOf(files);
  pager_->Warm({&tree, 1}, {.max_parents = 1});
  EXPECT_EQ(pool_.frame_count(), resident + 3);
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes), OkStatus());
}

TEST_F(PagingTest, ASaveCostsWhatChangedAndRestoredTreesShareAgain) {
  std::string bytes = Noise(8_MiB);
  const Hash first = pager_->Save(FilesOf(bytes)).value();
  Restart();
  const uint64_t before = BytesOnDisk();
  Hash second;
  {
    StateFiles files = pager_->Open(first).value();
    MemoryOf(files).Write(1_GiB, AsBytes("x"));
    second = pager_->Save(files).value();
    EXPECT_EQ(pager_->counts().saved_pages, 1);
    EXPECT_LT(BytesOnDisk() - before, 2_KiB);
  }
  Restart();

  StateFiles left = pager_->Open(first).value();
  StateFiles right = pager_->Open(second).value();
  EXPECT_EQ(Diff(left, right).at(0).first_offset_bytes, 1_GiB);
  EXPECT_EQ(ReadBack(MemoryOf(left), bytes), OkStatus());
  EXPECT_EQ(ReadBack(MemoryOf(right), bytes), OkStatus());
  EXPECT_EQ(pool_.frame_count(), PagesFor(8_MiB) + 1);
}

TEST_F(PagingTest, MergingFreesZeroAndEqualPagesForAllWhoShareThem) {
  const std::string bytes = Noise(1_MiB);
  StateFiles left = FilesOf(bytes + bytes);
  StateFiles right = FilesOf(bytes);
  MemoryOf(right).Write(1_GiB, AsBytes("x"));
  MemoryOf(right).Write(1_GiB, AsBytes(std::string(1, '\0')));
  const StateFiles running = right;

  EXPECT_EQ(pager_->Merge(left), OkStatus());
  EXPECT_EQ(pager_->Merge(right), OkStatus());
  EXPECT_EQ(pool_.frame_count(), PagesFor(1_MiB));
  MemoryOf(right).Write(0, AsBytes("no other tree may see this"));
  EXPECT_EQ(ReadBack(MemoryOf(left), bytes + bytes), OkStatus());
  EXPECT_EQ(ReadBack(std::get<PageTree>(running.at("memory")), bytes), OkStatus());
}

TEST_F(PagingTest, EvictionTakesOnlySavedPagesAndTheColdOnesFirst) {
  const std::string hot_bytes = Noise(4_MiB);
  StateFiles hot = FilesOf(hot_bytes);
  const StateFiles cold = FilesOf(Noise(16_MiB));
  EXPECT_EQ(pager_->Evict(UINT64_MAX), 0);
  ASSERT_EQ(pager_->Save(hot).status(), OkStatus());
  ASSERT_EQ(pager_->Save(cold).status(), OkStatus());

  pager_->Tick();
  EXPECT_EQ(ReadBack(MemoryOf(hot), hot_bytes), OkStatus());
  EXPECT_GE(pager_->Evict(4_MiB), 4_MiB);
  EXPECT_GE(pool_.frame_count(), PagesFor(15_MiB));
  pager_->Evict(UINT64_MAX, /*spared_ticks=*/1);
  EXPECT_EQ(pool_.frame_count(), PagesFor(4_MiB));
  EXPECT_EQ(ReadBack(MemoryOf(hot), hot_bytes), OkStatus());
  EXPECT_EQ(pager_->counts().fetched_pages, 0);

  // The branches go too, and one node is left for each tree.
  while (pager_->Evict(UINT64_MAX) != 0) {
  }
  EXPECT_EQ(pool_.frame_count(), 0);
  EXPECT_EQ(pool_.node_count(), 2);
}

// Whether a frame is taken from under a thread that is reading it.
bool FreesAFrameInUse(Pool& pool, Pager& pager, const PageTree& saved, int patience_ms) {
  std::jthread evictor;
  const Pool::Access access(pool);
  saved.ReadablePage(PageIndex{0});
  const uint64_t evicted = pager.counts().evicted_pages;
  evictor = std::jthread([&] { pager.Evict(UINT64_MAX); });
  while (pager.counts().evicted_pages == evicted) std::this_thread::yield();
  while (pool.frame_count() != 0 && Pool::Access(pool).epoch() == access.epoch()) {
  }
  for (; patience_ms > 0 && pool.frame_count() != 0; --patience_ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return pool.frame_count() == 0;
}

TEST_F(PagingTest, AFrameOutlivesEveryAccessThatMayHoldIt) {
  StateFiles files = FilesOf(Noise(kPageBytes));
  ASSERT_EQ(pager_->Save(files).status(), OkStatus());
  EXPECT_FALSE(FreesAFrameInUse(pool_, *pager_, MemoryOf(files), 200));
  const PlantedBug bug("early_free");
  EXPECT_TRUE(FreesAFrameInUse(pool_, *pager_, MemoryOf(files), 60'000));
}

TEST_F(PagingTest, TreesAgreeWithPlainArraysWhileAllOfThatRaces) {
  {
    ModelRun run(pool_, [&](ModelledTree& modelled, std::mt19937_64& random) {
      const StateFiles files = {{"tree", modelled.tree}};
      if (random() % 2 == 0) {
        EXPECT_EQ(pager_->Merge(files), OkStatus());
        return;
      }
      const Store::Hold hold = store_->TakeHold();
      const absl::StatusOr<Hash> checkpoint = pager_->Save(files);
      ASSERT_EQ(checkpoint.status(), OkStatus());
      if (random() % 2 == 0) modelled.tree = TreeOf(pool_, pager_->Open(*checkpoint)->at("tree"));
    });
    std::jthread evictor([&](const std::stop_token& stop) {
      for (int turn = 0; !stop.stop_requested(); ++turn) {
        pager_->Evict(turn % 4 == 0 ? UINT64_MAX : 64_KiB);
        pager_->Tick();
        pool_.Trim(1_MiB);
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      }
    });
    std::jthread collector([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_EQ(Collect({}), OkStatus());
    });
    run.Run(/*threads=*/6, /*steps_each=*/10'000);
    evictor = {};
    collector = {};
    EXPECT_EQ(Recount(pool_, run.trees()).status(), OkStatus());
  }
  EXPECT_GT(pager_->counts().merged_pages, 1000);
  EXPECT_GT(pager_->counts().fetched_pages, 1000);
  EXPECT_EQ(store_->usage().damaged_blobs, 0);
  EXPECT_EQ(pool_.used_bytes(), 0);
  EXPECT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(BytesOnDisk(), 0);
}

TEST_F(PagingTest, CheckpointsRoundTripThroughFoldersAndOtherStores) {
  const std::string bytes = Noise(20_MiB);
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  ASSERT_EQ(ExportFolder(*store_, checkpoint, root_.path() / "export"), OkStatus());

  const auto other = Store::Open(root_.path() / "other").value();
  EXPECT_EQ(ImportFolder(*other, root_.path() / "export").value(), checkpoint);
  ASSERT_EQ(Collect({}), OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(ExportFolder(*store_, checkpoint, root_.path() / "export")));
  EXPECT_EQ(CopyCheckpoint(*other, *store_, checkpoint), OkStatus());
  EXPECT_EQ(ReadBack(checkpoint, bytes), OkStatus());
  ASSERT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(store_->CopyAllFrom(*other), OkStatus());
  EXPECT_EQ(ReadBack(checkpoint, bytes), OkStatus());

  for (const uint64_t size : {0, 1, 4096, 1'000'000}) {
    const std::string input = Noise(size);
    EXPECT_TRUE(GetBytes(*store_, PutBytes(*store_, input).value()).value() == input);
  }
}

}  // namespace
}  // namespace coppice
