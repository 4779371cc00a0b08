// What the store promises about disk use, and when the disk is damaged or full.

#include "store/store.h"

#include <sys/resource.h>

#include <csignal>

#include "base/file.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using absl::OkStatus;
using StoreTest = StoreFixture;

TEST_F(StoreTest, Compresses) {
  std::string text;
  for (int line = 0; text.size() < 4_MiB; ++line) text += fmt::format("this is line {}\n", line);
  ASSERT_EQ(pager_->Save(FilesOf(text)).status(), OkStatus());
  EXPECT_LT(BytesOnDisk(), 1_MiB);
  EXPECT_EQ(store_->usage().disk_bytes, BytesOnDisk());
}

TEST_F(StoreTest, FramesThatAreExaminedTogetherHaveTheHashesOfTheirBlobs) {
  std::vector<std::string> blobs;
  std::vector<std::string> frames;
  while (blobs.size() < 60) {
    const uint64_t kind = random_() % 8;
    blobs.push_back(kind == 0 ? "" : kind == 1 ? Noise(100) : '\0' + Noise(kPageBytes));
    frames.push_back(kind == 0 ? "no frame" : FrameOfBlob(blobs.back()));
    const auto contents =
        ExamineFrames(std::vector<std::string_view>(frames.begin(), frames.end()));
    for (size_t i = 0; i < blobs.size(); ++i) {
      ASSERT_EQ(contents[i].has_value(), !blobs[i].empty());
      if (blobs[i].empty()) continue;
      const FrameContents found = contents[i].value_or(FrameContents());
      EXPECT_EQ(found.hash, HashOfBlob(blobs[i]));
      EXPECT_EQ(found.unless_page, IsNodeBlob(blobs[i], 0) ? "" : blobs[i]);
    }
  }
}

TEST_F(StoreTest, DiskUseStaysLevelAsCheckpointsComeAndGo) {
  std::string bytes = Noise(2_MiB);
  StateFiles files = FilesOf(bytes);
  Hash checkpoint;
  for (int round = 0; round < 100; ++round) {
    for (int write = 0; write < 30; ++write) {
      const uint64_t offset = 100 + random_() % (bytes.size() - 100);
      MemoryOf(files).Write(offset, AsBytes({&++bytes[offset], 1}));
    }
    checkpoint = pager_->Save(files).value();
    ASSERT_EQ(Collect({checkpoint}), OkStatus());
    ASSERT_LT(BytesOnDisk(), 2_MiB * 1.6);
    ASSERT_LT(Packs().size(), 30);
  }
  files.clear();
  Restart();
  EXPECT_EQ(ReadBack(checkpoint, bytes), OkStatus());
  EXPECT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(BytesOnDisk(), 0);
  EXPECT_EQ(store_->usage().memory_bytes, 0);
}

TEST_F(StoreTest, CollectionKeepsSpilledPagesAndHeldCheckpoints) {
  const std::string spilled_bytes = Noise(1_MiB);
  StateFiles spilled = FilesOf(spilled_bytes);
  ASSERT_EQ(pager_->Save(spilled).status(), OkStatus());
  pager_->Evict(UINT64_MAX);

  // The held checkpoint writes nothing: it is made of what was garbage until then.
  const std::string held_bytes = Noise(1_MiB);
  ASSERT_EQ(pager_->Save(FilesOf(held_bytes)).status(), OkStatus());
  Store::Hold hold = store_->TakeHold();
  const Hash held = pager_->Save(FilesOf(held_bytes)).value();

  ASSERT_EQ(Collect({}), OkStatus());
  EXPECT_EQ(ReadBack(MemoryOf(spilled), spilled_bytes), OkStatus());
  EXPECT_EQ(ReadBack(held, held_bytes), OkStatus());
  hold.reset();
  ASSERT_EQ(Collect({}), OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(store_->Find(held)));
}

TEST_F(StoreTest, RefusesWhatIsNotABlob) {
  for (const std::string& blob : {std::string(), std::string(4097, 1), std::string(9, '\xff')}) {
    EXPECT_TRUE(absl::IsInvalidArgument(store_->Put({&blob, 1})));
  }
}

TEST_F(StoreTest, NoFlippedBitIsEverServed) {
  const std::string bytes = Noise(kPageBytes) + std::string(kPageBytes, 'a');
  const Hash checkpoint = pager_->Save(FilesOf(bytes)).value();
  const fs::path pack = Packs().at(0);
  const std::string sound = ReadFile(pack).value();
  int detected = 0;
  int tried = 0;
  for (size_t offset = 0; offset < sound.size(); offset += 1 + random_() % 32, ++tried) {
    std::string flipped = sound;
    flipped[offset] ^= 1 << random_() % 8;
    ASSERT_EQ(WriteFile(pack, flipped), OkStatus());
    Restart();
    const absl::Status read = ReadBack(checkpoint, bytes);
    ASSERT_TRUE(read.ok() || absl::IsDataLoss(read)) << read;
    ASSERT_EQ(store_->Find(checkpoint).ok(), read.ok());
    detected += !read.ok();
  }
  // A few bits of a zstd frame mean nothing.
  EXPECT_GT(detected, tried * 0.9);
}

enum class Damage { kFlipData, kFlipTable, kTruncate, kEmpty, kDelete };

class DamageTest : public StoreFixture,
                   public testing::WithParamInterface<std::tuple<Damage, bool>> {
 protected:
  // Opening a checkpoint reads its strings, so they get the first pack and are left unharmed.
  Hash SaveStringsThenAll() {
    EXPECT_EQ(pager_->Save({{"registers", bytes_.substr(0, 100)}}).status(), OkStatus());
    return pager_->Save(FilesOf(bytes_)).value();
  }

  // To a pack of the memory's pages.
  void Inflict() {
    const fs::path pack = Packs().at(1);
    std::string content = ReadFile(pack).value();
    switch (std::get<Damage>(GetParam())) {
      case Damage::kFlipData: content[content.size() - 100] ^= 1; break;
      case Damage::kFlipTable: content[100] ^= 1; break;
      case Damage::kTruncate: content.resize(content.size() / 2); break;
      case Damage::kEmpty: content.clear(); break;
      case Damage::kDelete: fs::remove(pack); return;
    }
    ASSERT_EQ(WriteFile(pack, content), OkStatus());
  }
  bool restart() const { return std::get<bool>(GetParam()); }
  // The catalog in memory has all that the table said.
  bool harmless() const { return std::get<Damage>(GetParam()) == Damage::kFlipTable && !restart(); }

  const std::string bytes_ = Noise(5_MiB);
  const Hash checkpoint_ = SaveStringsThenAll();
};

TEST_P(DamageTest, IsFoundByUseAndRepairedByMakingTheSameBytesAgain) {
  Inflict();
  if (restart()) Restart();
  {
    StateFiles opened = pager_->Open(checkpoint_).value();
    EXPECT_EQ(absl::IsDataLoss(ReadBack(MemoryOf(opened), bytes_)), !harmless());
    EXPECT_EQ(store_->Find(checkpoint_).ok(), harmless());
    EXPECT_EQ(pager_->Save(opened).ok(), harmless());

    EXPECT_EQ(pager_->Save(FilesOf(bytes_)).value(), checkpoint_);
    pager_->Evict(UINT64_MAX);
    EXPECT_EQ(ReadBack(MemoryOf(opened), bytes_), OkStatus());
  }
  if (harmless()) return;
  Restart();
  EXPECT_EQ(ReadBack(checkpoint_, bytes_), OkStatus());
}

TEST_P(DamageTest, IsFoundByAScrubAndGoneAfterACollection) {
  Inflict();
  if (restart()) Restart();
  ASSERT_EQ(store_->Scrub().status(), OkStatus());
  EXPECT_TRUE(store_->usage().damaged_blobs > 0 || restart());
  EXPECT_EQ(store_->Find(checkpoint_).ok(), harmless());

  EXPECT_EQ(pager_->Save(FilesOf(bytes_)).value(), checkpoint_);
  EXPECT_EQ(Collect({checkpoint_}), OkStatus());
  Restart();
  EXPECT_EQ(store_->Scrub().value(), 0);
  EXPECT_EQ(store_->usage().damaged_blobs, 0);
  EXPECT_EQ(ReadBack(checkpoint_, bytes_), OkStatus());
}

INSTANTIATE_TEST_SUITE_P(, DamageTest,
                         testing::Combine(testing::Values(Damage::kFlipData, Damage::kFlipTable,
                                                          Damage::kTruncate, Damage::kEmpty,
                                                          Damage::kDelete),
                                          testing::Bool()));

TEST_F(StoreTest, AWriteThatFailsHalfwayLeavesNothingAndCanBeTriedAgain) {
  const std::string bytes = Noise(2_MiB);
  const StateFiles files = FilesOf(bytes);
  rlimit unlimited;
  getrlimit(RLIMIT_FSIZE, &unlimited);
  const rlimit limited{1_MiB, unlimited.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limited);
  const absl::Status refused = pager_->Save(files).status();
  setrlimit(RLIMIT_FSIZE, &unlimited);

  EXPECT_TRUE(absl::IsResourceExhausted(refused)) << refused;
  EXPECT_EQ(BytesOnDisk(), 0);
  EXPECT_EQ(pager_->Evict(UINT64_MAX), 0);
  const Hash checkpoint = pager_->Save(files).value();
  pager_->Evict(UINT64_MAX);
  EXPECT_EQ(ReadBack(checkpoint, bytes), OkStatus());
}

}  // namespace
}  // namespace coppice
