// Kills a process at each of the store's fault points, and looks at what it left.

#include <csignal>

#include "store/store_fixture.h"

namespace coppice {
namespace {

using absl::OkStatus;

// A process reads its fault points only once, so the parent must reach none before it forks. That
// is why these tests are a program of their own, and why all the work is done in children.
class CrashTest : public StoreFixture, public testing::WithParamInterface<const char*> {
 protected:
  CrashTest() {
    for (uint64_t offset = 0; offset < new_.size(); offset += 4 * kPageBytes) {
      new_.replace(offset, kPageBytes, old_, offset, kPageBytes);
    }
  }

  void SaveOld() { ASSERT_EQ(pager_->Save(FilesOf(old_)).status(), OkStatus()); }

  void ReplaceOldWithNew() {
    Restart();
    const Hash checkpoint = pager_->Save(FilesOf(new_)).value();
    std::filesystem::create_directory(root_.path() / "new is saved");
    ASSERT_EQ(Collect({checkpoint}), OkStatus());
  }

  void CheckWhatIsLeft() {
    Restart();
    const bool saved = std::filesystem::exists(root_.path() / "new is saved");
    const std::string& promised = saved ? new_ : old_;
    const Hash checkpoint = Digest(FilesOf(promised));
    EXPECT_EQ(ReadBack(checkpoint, promised), OkStatus());
    EXPECT_EQ(store_->Scrub().value(), 0);

    ReplaceOldWithNew();
    EXPECT_LT(BytesOnDisk(), new_.size() * 1.5);
    EXPECT_EQ(Collect({}), OkStatus());
    EXPECT_TRUE(Packs().empty());
  }

  const std::string old_ = Noise(6_MiB);
  std::string new_ = Noise(6_MiB);
};

TEST_P(CrashTest, LosesNothingThatWasSavedAndLeaksNothing) {
  EXPECT_EXIT((SaveOld(), _exit(HasFailure())), testing::ExitedWithCode(0), "");
  EXPECT_EXIT((setenv("COPPICE_CRASH_AT", GetParam(), 1), ReplaceOldWithNew()),
              testing::KilledBySignal(SIGKILL), "crashing at fault point");
  EXPECT_EXIT((CheckWhatIsLeft(), _exit(HasFailure())), testing::ExitedWithCode(0), "");
}

// The third pack is the one that the collection writes.
INSTANTIATE_TEST_SUITE_P(, CrashTest,
                         testing::Values("store.pack_half_written", "store.pack_half_written:3",
                                         "store.pack_synced:2", "store.pack_synced:3",
                                         "store.pack_renamed", "store.pack_renamed:3",
                                         "checkpoint.sent_batch", "store.collect_swept",
                                         "store.collect_rewrote", "store.collect_deleted"));

}  // namespace
}  // namespace coppice
