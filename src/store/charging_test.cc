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
