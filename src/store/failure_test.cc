// What the store keeps when reads fail, for a while or for good.

#include "base/file.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using absl::OkStatus;

class FailureTest : public StoreFixture {
 protected:
  // Its pages are in two packs, and its branches and manifest in the last.
  FailureTest() {
    EXPECT_EQ(Packs().size(), 2);
    Restart({.lasting_failure = {}});
  }

  // A folder can be opened, but not read.
  void MakeUnreadable(const fs::path& pack) {
    TakeAway(pack);
    fs::create_directory(pack);
  }
  void TakeAway(const fs::path& pack) { fs::rename(pack, root_.path() / pack.filename()); }
  void PutBack(const fs::path& pack) {
    fs::remove(pack);
    fs::rename(root_.path() / pack.filename(), pack);
  }
  static void Flip(const fs::path& pack, size_t bytes_from_end) {
    std::string content = ReadFile(pack).value();
    content[content.size() - bytes_from_end] ^= 1;
    ASSERT_EQ(WriteFile(pack, content), OkStatus());
  }
  void AddGarbage() { ASSERT_EQ(pager_->Save(FilesOf(Noise(1_MiB))).status(), OkStatus()); }
  static fs::path SetAside(fs::path pack) { return pack.replace_extension(".damaged"); }

  void ExpectWholeAfterARestart() {
    EXPECT_EQ(Collect({checkpoint_}), OkStatus());
    Restart();
    EXPECT_EQ(ReadBack(checkpoint_, bytes_), OkStatus());
  }

  const std::string bytes_ = Noise(5_MiB);
  const Hash checkpoint_ = pager_->Save(FilesOf(bytes_)).value();
  const fs::path pages_ = Packs().front();
  const fs::path branches_ = Packs().back();
};

// The parameter says whether the store is opened while the failure lasts.
class RestartTest : public FailureTest, public testing::WithParamInterface<bool> {
 protected:
  void MaybeRestart() {
    if (GetParam()) Restart({.lasting_failure = {}});
  }
};
INSTANTIATE_TEST_SUITE_P(, RestartTest, testing::Bool());

TEST_P(RestartTest, ACollectionThatCannotReadFreesNothing) {
  AddGarbage();
  MakeUnreadable(branches_);
  MaybeRestart();
  const std::vector<fs::path> packs = Packs();
  EXPECT_TRUE(absl::IsUnavailable(Collect({checkpoint_})));
  EXPECT_TRUE(absl::IsUnavailable(ReadBack(checkpoint_, bytes_)));
  EXPECT_TRUE(absl::IsUnavailable(store_->Find(checkpoint_)));
  EXPECT_EQ(Packs(), packs);

  PutBack(branches_);
  store_->Recheck();
  EXPECT_EQ(store_->Find(checkpoint_), OkStatus());
  EXPECT_EQ(store_->Doubt(), OkStatus());
  EXPECT_EQ(store_->usage().damaged_blobs, 0);
  ExpectWholeAfterARestart();
  EXPECT_EQ(Packs().size(), 2);
}

TEST_P(RestartTest, CollectionGoesOnAroundALastingFailure) {
  MakeUnreadable(branches_);
  MaybeRestart();
  EXPECT_TRUE(absl::IsUnavailable(Collect({checkpoint_})));
  store_->Recheck();
  EXPECT_EQ(store_->usage().damaged_packs, 1);
  EXPECT_EQ(store_->ScrubIfSuspect(), OkStatus());
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  EXPECT_GT(store_->usage().pinned_bytes, 4_MiB);

  AddGarbage();
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  EXPECT_EQ(Packs(), std::vector({pages_, branches_}));
  EXPECT_TRUE(absl::IsUnavailable(store_->Find(checkpoint_)));

  PutBack(branches_);
  store_->Recheck();
  EXPECT_EQ(store_->usage().damaged_packs, 0);
  ExpectWholeAfterARestart();
}

TEST_P(RestartTest, DamageIsSetAsideOnceNothingNeedsIt) {
  Flip(branches_, 10);
  MaybeRestart();
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(store_->Find(checkpoint_)));
  EXPECT_TRUE(fs::exists(pages_) && fs::exists(branches_));

  EXPECT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(Packs(), std::vector{SetAside(branches_)});
  EXPECT_EQ(store_->usage().set_aside_bytes, BytesOnDisk());
  EXPECT_EQ(store_->usage().pinned_bytes, 0);
  fs::remove(SetAside(branches_));
  EXPECT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(store_->usage().set_aside_bytes, 0);
}

TEST_F(FailureTest, WritingOffDamageFreesWhatWasKeptForIt) {
  Flip(branches_, 10);
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  const uint64_t damaged_blobs = store_->usage().damaged_blobs;
  EXPECT_FALSE(store_->WriteOffDamage(damaged_blobs - 1));
  EXPECT_TRUE(store_->WriteOffDamage(damaged_blobs));
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  EXPECT_FALSE(fs::exists(pages_));
  EXPECT_TRUE(fs::exists(SetAside(branches_)));
}

TEST_F(FailureTest, ADiskThatReadsNothingIsNeverTakenForDamaged) {
  MakeUnreadable(pages_);
  MakeUnreadable(branches_);
  EXPECT_EQ(store_->Scrub().value(), 0);
  store_->Recheck();
  EXPECT_EQ(store_->usage().packs_in_doubt, 2);
  EXPECT_TRUE(absl::IsUnavailable(store_->ScrubIfSuspect()));
  PutBack(pages_);
  PutBack(branches_);
  EXPECT_EQ(store_->ScrubIfSuspect(), OkStatus());
  ExpectWholeAfterARestart();
}

TEST_F(FailureTest, APackThatComesBackHasLostNothing) {
  TakeAway(branches_);
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  PutBack(branches_);
  ExpectWholeAfterARestart();
}

TEST_F(FailureTest, APackThatWasNotListedIsNeitherReplacedNorOverlooked) {
  TakeAway(branches_);
  Restart();
  PutBack(branches_);
  EXPECT_TRUE(absl::IsUnavailable(pager_->Save(FilesOf(Noise(1_MiB))).status()));
  AddGarbage();
  ExpectWholeAfterARestart();
}

TEST_F(FailureTest, WhatAPackThatWasMissingAtTheStartLeadsToIsKept) {
  TakeAway(branches_);
  Restart({.pin_found_packs = true});
  AddGarbage();
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  EXPECT_EQ(Packs(), std::vector{pages_});

  PutBack(branches_);
  ExpectWholeAfterARestart();
  Restart({.pin_found_packs = true});
  store_->UnpinFoundPacks();
  EXPECT_EQ(Collect({}), OkStatus());
  EXPECT_TRUE(Packs().empty());
}

TEST_F(FailureTest, NoNewPackTakesTheNameOfAMissingOne) {
  const Store::Options options = {.numbers_file = root_.path() / "numbers"};
  Restart(options);
  AddGarbage();
  const fs::path newest = Packs().back();
  TakeAway(newest);
  Restart(options);
  AddGarbage();
  EXPECT_GT(Packs().back(), newest);
}

TEST_F(FailureTest, AStoreTouchesNothingOnceItsFolderIsAnothers) {
  bool is_replaced = false;
  const auto check_folder = [&] {
    return is_replaced ? absl::FailedPreconditionError("it is another's") : OkStatus();
  };
  const fs::path aside = root_.path() / "aside";
  fs::rename(folder(), aside);
  Restart({.check_folder = check_folder});
  fs::rename(aside, folder());
  is_replaced = true;

  const std::vector<fs::path> packs = Packs();
  EXPECT_TRUE(absl::IsFailedPrecondition(Collect({})));
  EXPECT_TRUE(absl::IsFailedPrecondition(Collect({})));
  EXPECT_TRUE(absl::IsFailedPrecondition(pager_->Save(FilesOf(Noise(1_MiB))).status()));
  EXPECT_EQ(Packs(), packs);
}

TEST_F(FailureTest, VerifyingFindsDamageThatNothingHasMetUnlessTheBaseSharesIt) {
  const Hash longer = pager_->Save(FilesOf(bytes_ + Noise(1_MiB))).value();
  EXPECT_EQ(store_->Verify(longer), OkStatus());
  Flip(pages_, 100);
  EXPECT_EQ(store_->Find(longer), OkStatus());
  EXPECT_EQ(store_->Verify(longer, checkpoint_), OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(store_->Verify(longer)));
}

TEST_F(FailureTest, RewritingDeletesNoPackThatItMisread) {
  const std::string few = bytes_.substr(0, 4 * kPageBytes);
  const Hash kept = pager_->Save(FilesOf(few)).value();
  const std::string sound = ReadFile(pages_).value();
  Flip(pages_, sound.size() - sound.find(few.substr(kPageBytes, 100)));
  EXPECT_EQ(Collect({kept}), OkStatus());

  ASSERT_TRUE(fs::exists(pages_));
  ASSERT_EQ(WriteFile(pages_, sound), OkStatus());
  store_->Recheck();
  EXPECT_EQ(Collect({kept}), OkStatus());
  EXPECT_LT(BytesOnDisk(), 1_MiB);
  EXPECT_EQ(ReadBack(kept, few), OkStatus());
}

}  // namespace
}  // namespace coppice
