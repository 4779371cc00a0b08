// Who pays for a pool's pages as they are written, shared, evicted and fetched.

#include "store/store_fixture.h"

namespace coppice {
namespace {

using Account = Ledger::Account;

constexpr uint64_t kBytes = 8_MiB;
constexpr double kNodesBytes = kBytes / 32;  // At most.

class ChargingTest : public StoreFixture {
 protected:
  StateFiles WriteAs(const Account& account, std::string_view bytes) {
    const Account::Scope scope(account);
    return FilesOf(bytes);
  }
  void ReadAs(const Account& account, StateFiles& files) {
    const Account::Scope scope(account);
    pager_->Tick();
    EXPECT_EQ(ReadBack(MemoryOf(files), bytes_), absl::OkStatus());
  }
  void EvictAll(const Pager::MayTake& may_take = {}) {
    while (pager_->Evict(UINT64_MAX, 0, may_take) > 0) continue;
  }

  const std::string bytes_ = Noise(kBytes);
  const Account first_{pool_.ledger()};
  const Account second_{pool_.ledger()};
};

TEST_F(ChargingTest, AWriterPaysUntilThePagesAreFreed) {
  StateFiles files = WriteAs(first_, bytes_);
  EXPECT_EQ(first_.balance().private_bytes, pool_.used_bytes());
  MemoryOf(files).Discard(PageIndex{0}, PagesFor(kBytes / 2));
  EXPECT_EQ(first_.balance().private_bytes, pool_.used_bytes());
  files.clear();
  EXPECT_EQ(first_.balance().private_bytes, 0);
}

TEST_F(ChargingTest, AForkPaysOnlyForWhatItWrites) {
  StateFiles parent = WriteAs(first_, bytes_);
  StateFiles child = parent;
  ReadAs(second_, child);
  EXPECT_EQ(second_.balance().private_bytes, 0);
  EXPECT_EQ(first_.balance().shared_bytes, pool_.used_bytes());

  const Account::Scope scope(second_);
  MemoryOf(child).Write(0, AsBytes(Noise(kBytes / 2)));
  EXPECT_EQ(second_.balance().private_bytes + first_.balance().shared_bytes, pool_.used_bytes());
  EXPECT_NEAR(second_.balance().private_bytes, kBytes / 2, kNodesBytes);
}

TEST_F(ChargingTest, PagesThatTwoWroteAlikeCountAgainstOneOfThem) {
  StateFiles firsts = WriteAs(first_, bytes_);
  StateFiles seconds = WriteAs(second_, bytes_);
  ASSERT_TRUE(pager_->Spill(firsts).ok());
  ASSERT_TRUE(pager_->Spill(seconds).ok());
  for (int round = 0; round < 2; ++round) {
    ReadAs(first_, firsts);
    ReadAs(second_, seconds);
    EXPECT_NEAR(first_.balance().private_bytes, kBytes, kNodesBytes);
    EvictAll();
  }
}

TEST_F(ChargingTest, APrunedParentsPagesPassToTheForkThatUsesThem) {
  StateFiles child = WriteAs(Account(pool_.ledger()), bytes_);
  const Account later(pool_.ledger());
  EXPECT_EQ(later.balance().private_bytes, 0);
  ReadAs(first_, child);
  EXPECT_EQ(first_.balance().private_bytes, pool_.used_bytes());
}

TEST_F(ChargingTest, SpilledPagesAreCountedThoughTheirBranchesAreEvictedToo) {
  StateFiles files = WriteAs(first_, bytes_);
  ASSERT_TRUE(pager_->Spill(files).ok());
  for (int round = 0; round < 2; ++round) {
    EvictAll();
    EXPECT_LT(pool_.node_count(), 4);
    EXPECT_EQ(first_.balance().private_bytes, 0);
    EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
    ReadAs(first_, files);
    EXPECT_NEAR(first_.balance().private_bytes, kBytes, kNodesBytes);
    EXPECT_EQ(first_.balance().spilled_bytes, 0);
  }
  EvictAll();
  files.clear();
  EXPECT_EQ(first_.balance().spilled_bytes, 0);
}

TEST_F(ChargingTest, SpilledPagesStayCountedWhenAnOlderCopyOfTheirBranchesIsFreed) {
  StateFiles files = WriteAs(first_, bytes_);
  StateFiles older = files;
  ASSERT_TRUE(pager_->Spill(older).ok());
  {
    const Account::Scope scope(first_);
    MemoryOf(files).Write(0, AsBytes(Noise(kPageBytes)));
  }
  EvictAll();
  older.clear();
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes - kPageBytes);

  ASSERT_TRUE(pager_->Spill(files).ok());
  EvictAll();
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
  EXPECT_LT(pool_.node_count(), 4);
}

TEST_F(ChargingTest, SpilledPagesStayCountedWhenSomethingElseHeldThemDuringEviction) {
  StateFiles files = WriteAs(first_, bytes_);
  ASSERT_TRUE(pager_->Spill(files).ok());
  PageTree holder(pool_, PagesFor(kBytes));
  for (uint64_t page = 0; page < PagesFor(kBytes); ++page) {
    holder.ShareFrom(MemoryOf(files), PageIndex{page}, PageIndex{page});
  }
  EvictAll();
  EXPECT_EQ(pool_.frame_count(), 0);
  holder = PageTree(pool_, 1);
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
  EvictAll();
  EXPECT_FALSE(MemoryOf(files).root()->IsResident());
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
}

// Two trees of one account that have nearly all their pages in common, in different branches.
class TwoHoldersTest : public ChargingTest,
                       public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  TwoHoldersTest() {
    const Account::Scope scope(first_);
    if (std::get<0>(GetParam())) {
      // Each branch is copied, as a running cluster's are after a cut.
      second_files_ = first_files_;
      for (uint64_t page = 0; page < PagesFor(kBytes); page += kFanout) {
        MemoryOf(second_files_).Write(page * kPageBytes, AsBytes(Noise(kPageBytes)));
      }
    } else {
      // The pages are shared one by one, as between a memory and a disk.
      for (uint64_t page = 0; page < PagesFor(kBytes); ++page) {
        MemoryOf(second_files_)
            .ShareFrom(MemoryOf(first_files_), PageIndex{page},
                       PageIndex{PagesFor(kBytes) - 1 - page});
      }
    }
    EXPECT_TRUE(pager_->Spill(first_files_).ok());
    EXPECT_TRUE(pager_->Spill(second_files_).ok());
    EvictAll();
  }

  StateFiles& one() { return std::get<1>(GetParam()) ? first_files_ : second_files_; }
  StateFiles& other() { return std::get<1>(GetParam()) ? second_files_ : first_files_; }

  StateFiles first_files_ = WriteAs(first_, bytes_);
  StateFiles second_files_ = WriteAs(first_, std::string(kBytes, '\0'));
};
INSTANTIATE_TEST_SUITE_P(, TwoHoldersTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(TwoHoldersTest, SpilledPagesStayCountedWhicheverIsFreed) {
  one().clear();
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
  EvictAll();
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
  EXPECT_LT(pool_.node_count(), 4);
  other().clear();
  EXPECT_EQ(first_.balance().spilled_bytes, 0);
}

TEST_P(TwoHoldersTest, PagesThatAreReadThroughEitherAreCountedOnce) {
  const uint64_t unshared_bytes = std::get<0>(GetParam()) ? kBytes / kFanout : 0;
  const uint64_t spilled_bytes = kBytes + unshared_bytes;
  EXPECT_EQ(first_.balance().spilled_bytes, spilled_bytes);
  {
    const Account::Scope scope(first_);
    MemoryOf(one()).ForEachPage([](PageIndex, std::span<const std::byte>) {});
  }
  EXPECT_EQ(first_.balance().spilled_bytes, spilled_bytes - kBytes);
  EvictAll();
  EXPECT_EQ(first_.balance().spilled_bytes, spilled_bytes);
}

TEST_F(ChargingTest, SpilledPagesStayCountedInABranchThatHasOutlivedItsCopy) {
  StateFiles files = WriteAs(first_, bytes_);
  ASSERT_TRUE(pager_->Spill(files).ok());
  PageTree holder(pool_, PagesFor(kBytes));
  {
    const Account::Scope scope(first_);
    PageTree copy = MemoryOf(files);
    for (uint64_t page = 0; page < PagesFor(kBytes); ++page) {
      holder.ShareFrom(copy, PageIndex{page}, PageIndex{page});
      copy.Write(page * kPageBytes, AsBytes("x"));
    }
  }
  EvictAll();
  holder = PageTree(pool_, 1);
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
}

TEST_F(ChargingTest, PagesThatAreWrittenAgainAfterTheirBranchWasEvictedCanBeEvicted) {
  const StateFiles firsts = WriteAs(first_, bytes_);
  // The second time, it finds that the store has all that is below the root.
  for (int round = 0; round < 2; ++round) ASSERT_TRUE(pager_->Spill(firsts).ok());
  EvictAll();
  const StateFiles seconds = WriteAs(second_, bytes_);
  ASSERT_TRUE(pager_->Spill(seconds).ok());
  EvictAll();
  EXPECT_EQ(pool_.frame_count(), 0);
}

TEST_F(ChargingTest, APageThatWasOnlyReadIsNotCountedAsSpilled) {
  const Hash checkpoint = pager_->Save(FilesOf(bytes_)).value();
  StateFiles files = pager_->Open(checkpoint).value();
  ReadAs(first_, files);
  EXPECT_NEAR(first_.balance().private_bytes, kBytes, kNodesBytes);
  EvictAll();
  EXPECT_EQ(first_.balance().private_bytes + first_.balance().spilled_bytes, 0);
}

TEST_F(ChargingTest, EvictionCanTakeOneAccountsPagesAndSpareThoseThatItShares) {
  StateFiles shared = WriteAs(first_, bytes_);
  ReadAs(second_, shared);
  const StateFiles own = WriteAs(first_, Noise(kBytes));
  const StateFiles others = WriteAs(second_, Noise(kBytes));
  for (const StateFiles& files : {shared, own, others}) ASSERT_TRUE(pager_->Spill(files).ok());
  EvictAll([&](AccountId user, uint16_t) { return user == first_.id(); });
  EXPECT_EQ(pager_->counts().evicted_pages, PagesFor(kBytes));
  EXPECT_EQ(first_.balance().spilled_bytes, kBytes);
}

}  // namespace
}  // namespace coppice
