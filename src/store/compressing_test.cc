// Pages that are kept compressed in RAM, above a real store.

#include <thread>

#include "base/fault_point.h"
#include "machine/riscv/cpu/sv39.h"
#include "pages/footprint.h"
#include "pages/recount.h"
#include "pages/testing/model.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

using absl::OkStatus;

constexpr uint64_t kPages = 256;
constexpr uint64_t kBytes = kPages * kPageBytes;

class CompressingTest : public StoreFixture {
 protected:
  // Each page is a quarter noise, so it compresses to about that.
  std::string Compressible() {
    std::string bytes;
    while (bytes.size() < kBytes) bytes += Noise(kPageBytes / 4) + std::string(3072, 'x');
    return bytes;
  }

  // A copy with one word of each page changed. `bytes` is changed to match.
  StateFiles ChildOf(const StateFiles& parent, std::string& bytes) {
    StateFiles child = parent;
    for (uint64_t offset = 0; offset < kBytes; offset += kPageBytes) {
      bytes.replace(offset, 8, Noise(8));
      MemoryOf(child).Write(offset, AsBytes(bytes.substr(offset, 8)));
    }
    return child;
  }

  void Compress(StateFiles& files, StateFiles* similar = nullptr) {
    ASSERT_EQ(
        pager_->Compress(MemoryOf(files), {.similar = similar ? &MemoryOf(*similar) : nullptr}),
        OkStatus());
  }
  void EvictAll() {
    while (pager_->Evict(UINT64_MAX) > 0) continue;
  }
  absl::Status RecountOnly(StateFiles& files) {
    return Recount(pool_, std::array<const PageTree*, 1>{&MemoryOf(files)}).status();
  }
  uint64_t compressed_bytes() const { return pool_.compressed_pages().bytes(); }

  std::string bytes_ = Compressible();
};

TEST_F(CompressingTest, PagesComeBackOneByOneWithoutTheStore) {
  StateFiles files = FilesOf(bytes_ + bytes_);
  MemoryOf(files).Write(1_GiB, AsBytes("x"));
  MemoryOf(files).Write(1_GiB, AsBytes(std::string(1, '\0')));
  Compress(files);
  EXPECT_EQ(pool_.frame_count(), 0);
  EXPECT_EQ(pool_.compressed_pages().count(), kPages);  // None for the equal ones or the zero one.
  EXPECT_LT(pool_.used_bytes(), kBytes / 3);

  EXPECT_EQ(ReadBack(MemoryOf(files), bytes_.substr(0, 3 * kPageBytes)), OkStatus());
  EXPECT_EQ(pool_.frame_count(), 3);
  EXPECT_EQ(MemoryOf(files).pages_allocated(), 1 + 3);
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes_ + bytes_), OkStatus());
  EXPECT_EQ(RecountOnly(files), OkStatus());

  Compress(files);
  EXPECT_EQ(pool_.frame_count(), 0);
  EXPECT_EQ(pager_->counts().compressed_pages, kPages);  // The copies were kept.
  EXPECT_EQ(BytesOnDisk(), 0);
}

TEST_F(CompressingTest, WarmPagesAndNoiseKeepTheirFrames) {
  StateFiles files = FilesOf(bytes_ + Noise(kBytes));
  pager_->Tick();
  ASSERT_EQ(ReadBack(MemoryOf(files), bytes_.substr(0, 5 * kPageBytes)), OkStatus());
  const auto never = [] { return false; };
  EXPECT_TRUE(absl::IsCancelled(pager_->Compress(MemoryOf(files), {.wanted = never})));
  EXPECT_EQ(pool_.frame_count(), 2 * kPages);
  ASSERT_EQ(pager_->Compress(MemoryOf(files), {.spared_ticks = 1}), OkStatus());
  EXPECT_EQ(pool_.frame_count(), kPages + 5);
}

TEST_F(CompressingTest, OnlyColdPagesAreMergedAndWarmOnesStayWritableInPlace) {
  const std::string zeros(kBytes, '\0');
  StateFiles files = FilesOf(bytes_ + bytes_ + bytes_);
  PageTree& memory = MemoryOf(files);
  memory.Write(2 * kBytes, AsBytes(zeros));
  pager_->Tick();
  const uint64_t warm_offsets[] = {0, kBytes, 2 * kBytes};
  for (const uint64_t offset : warm_offsets) memory.Write(offset, AsBytes("x"));

  ASSERT_EQ(pager_->MergeCold(std::array{memory}, /*spared_ticks=*/1), OkStatus());
  EXPECT_EQ(pool_.frame_count(), (kPages - 1) + 3);
  ASSERT_EQ(pager_->CompressMerged(std::array{memory}, /*spared_ticks=*/0), OkStatus());
  EXPECT_EQ(pool_.frame_count(), 3);

  std::string expected = bytes_ + bytes_ + zeros;
  const uint64_t allocated = memory.pages_allocated();
  for (const uint64_t offset : warm_offsets) {
    memory.Write(offset, AsBytes("y"));
    expected[offset] = 'y';
  }
  EXPECT_EQ(memory.pages_allocated(), allocated);
  EXPECT_EQ(ReadBack(memory, expected), OkStatus());
  EXPECT_EQ(memory.RootHash(), std::get<PageTree>(FilesOf(expected).at("memory")).RootHash());
  EXPECT_EQ(RecountOnly(files), OkStatus());
}

TEST_F(CompressingTest, AWriteToACompressedPageIsTheWritersAlone) {
  StateFiles parent = FilesOf(bytes_);
  Compress(parent);
  std::string childs_bytes = bytes_;
  StateFiles child = ChildOf(parent, childs_bytes);
  Compress(child);
  EXPECT_EQ(ReadBack(MemoryOf(child), childs_bytes), OkStatus());
  EXPECT_EQ(ReadBack(MemoryOf(parent), bytes_), OkStatus());
}

TEST_F(CompressingTest, ABaseServesWhateverBecomesOfItsTree) {
  StateFiles parent = FilesOf(bytes_);
  Compress(parent);
  const uint64_t parents_bytes = compressed_bytes();
  StateFiles child = ChildOf(parent, bytes_);
  Compress(child, &parent);
  EXPECT_LT(compressed_bytes() - parents_bytes, parents_bytes / 8);

  ASSERT_EQ(pager_->Spill({{"memory", MemoryOf(parent)}}), OkStatus());
  EvictAll();
  EXPECT_EQ(ReadBack(MemoryOf(child), bytes_), OkStatus());
  parent.clear();
  Compress(child);
  EXPECT_EQ(ReadBack(MemoryOf(child), bytes_), OkStatus());
  EXPECT_EQ(pager_->counts().fetched_pages, 0);
  EXPECT_EQ(RecountOnly(child), OkStatus());
  child.clear();
  EXPECT_EQ(pool_.used_bytes(), 0);
}

TEST_F(CompressingTest, ABaseThatItsOwnerThenWritesStaysAsItWas) {
  StateFiles parent = FilesOf(bytes_);
  StateFiles child = ChildOf(parent, bytes_);
  Compress(child, &parent);
  const std::string later = Compressible();
  MemoryOf(parent).Write(0, AsBytes(later));
  Compress(parent);
  EXPECT_EQ(ReadBack(MemoryOf(child), bytes_), OkStatus());
  EXPECT_EQ(ReadBack(MemoryOf(parent), later), OkStatus());
}

TEST_F(CompressingTest, ALongLineageKeepsFewOfItsAncestorsPages) {
  StateFiles parent = FilesOf(bytes_);
  for (int generation = 0; generation < 10; ++generation) {
    StateFiles child = ChildOf(parent, bytes_);
    Compress(child, &parent);
    parent = std::move(child);
  }
  EXPECT_EQ(pool_.compressed_pages().count(), (1 + CompressedPage::kMaxDepth) * kPages);
  EXPECT_EQ(ReadBack(MemoryOf(parent), bytes_), OkStatus());
}

TEST_F(CompressingTest, SavingSharingComparingAndMergingLeaveItCompressed) {
  const Hash digest = Digest(FilesOf(bytes_));
  StateFiles files = FilesOf(bytes_);
  Compress(files);

  EXPECT_EQ(Digest(files), digest);
  EXPECT_TRUE(Diff(files, FilesOf(bytes_)).empty());
  EXPECT_EQ(pager_->Merge(FilesOf(bytes_)), OkStatus());
  EXPECT_EQ(pager_->Share(files, 1)->checkpoint, digest);
  const Hash page = MemoryOf(files).PageHash(PageIndex{7});
  EXPECT_EQ(HashOfBlob(pager_->Peek({&page, 1}).at(0)), page);
  pager_->Warm(std::array<const PageTree*, 1>{&MemoryOf(files)}, {});
  EXPECT_EQ(pager_->Save(files).value(), digest);
  EXPECT_EQ(pool_.frame_count(), 0);

  files.clear();
  Restart();
  EXPECT_EQ(ReadBack(digest, bytes_), OkStatus());
}

TEST_F(CompressingTest, ACopyIsEvictedOnlyOnceItIsSavedAndIsChargedUntilThen) {
  const Ledger::Account account(pool_.ledger());
  std::optional<Ledger::Account::Scope> scope(account);
  StateFiles files = FilesOf(bytes_);
  scope.reset();
  const auto held_bytes = [&] {
    return ReachableBytes(std::array<const PageTree*, 1>{&MemoryOf(files)});
  };
  Compress(files);
  EXPECT_LT(held_bytes(), kBytes / 3);
  EXPECT_EQ(account.balance().private_bytes, held_bytes());
  EXPECT_EQ(account.balance().compressed_bytes, compressed_bytes());
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes_), OkStatus());
  EXPECT_EQ(account.balance().private_bytes, held_bytes());

  EvictAll();
  EXPECT_EQ(pool_.frame_count(), 0);
  EXPECT_EQ(pool_.compressed_pages().count(), kPages);
  EXPECT_EQ(account.balance().private_bytes, held_bytes());

  ASSERT_EQ(pager_->Spill(files), OkStatus());
  EvictAll();
  EXPECT_EQ(compressed_bytes(), 0);
  EXPECT_EQ(account.balance().private_bytes, 0);
  EXPECT_EQ(account.balance().spilled_bytes, kBytes);
  EXPECT_EQ(ReadBack(MemoryOf(files), bytes_), OkStatus());
}

// Whether a TLB that was filled before a compression points into freed frames after it.
bool LeavesStaleEntries(Pager& pager, PageTree ram) {
  const riscv::HartState hart;
  const auto mmu = std::make_unique<riscv::Mmu>(riscv::Sv39(hart), ram);
  const uint64_t then = Pool::Access(ram.pool()).epoch();
  {
    const Pool::Access access(ram.pool());
    mmu->Refill(riscv::kRamBase, Access::kRead);
  }
  EXPECT_EQ(pager.Compress(ram, {}), OkStatus());
  const Pool::Access access(ram.pool());
  mmu->ForgetRetired(then, access.epoch());
  return mmu->tlb().Find(hart.privilege, Access::kRead, riscv::kRamBase, 1) != nullptr;
}

TEST_F(CompressingTest, ATlbLosesTheFramesThatWent) {
  StateFiles files = FilesOf(bytes_);
  EXPECT_FALSE(LeavesStaleEntries(*pager_, MemoryOf(files)));
  files = FilesOf(Compressible());
  const PlantedBug bug("compress.stale_tlb");
  EXPECT_TRUE(LeavesStaleEntries(*pager_, MemoryOf(files)));
}

TEST_F(CompressingTest, TreesAgreeWithPlainArraysWhileCompressingRacesWithPaging) {
  {
    Mutex mutex;
    std::optional<PageTree> last;  // Another thread's tree, to compress against.
    ModelRun run(pool_, [&](ModelledTree& modelled, std::mt19937_64& random) {
      std::optional<PageTree> similar = modelled.tree;
      {
        const Lock lock(mutex);
        std::swap(similar, last);
      }
      EXPECT_EQ(pager_->Compress(modelled.tree, {.similar = similar ? &*similar : nullptr}),
                OkStatus());
      if (random() % 4 != 0) return;
      EXPECT_EQ(pager_->Spill({{"tree", modelled.tree}}), OkStatus());
    });
    std::jthread evictor([&](const std::stop_token& stop) {
      for (int turn = 0; !stop.stop_requested(); ++turn) {
        pager_->Evict(turn % 4 == 0 ? UINT64_MAX : 64_KiB);
        pager_->Tick();
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      }
    });
    run.Run(/*threads=*/6, /*steps_each=*/2'500);
    evictor = {};
    last.reset();
    EXPECT_EQ(Recount(pool_, run.trees()).status(), OkStatus());
  }
  EXPECT_GT(pager_->counts().decompressed_pages, 0);
  EXPECT_EQ(pool_.used_bytes(), 0);
}

TEST_F(CompressingTest, TreesAgreeWithPlainArraysWhileTheirColdPagesAreTakenAsTheyAreWritten) {
  {
    Mutex mutex;
    std::vector<PageTree> last;  // A clone of a tree that another thread has gone on writing.
    ModelRun run(pool_, [&](ModelledTree& modelled, std::mt19937_64& random) {
      std::vector<PageTree> clones = {modelled.tree};
      {
        const Lock lock(mutex);
        std::swap(clones, last);
      }
      pager_->Tick();
      EXPECT_EQ(pager_->MergeCold(clones, random() % 8), OkStatus());
      EXPECT_EQ(pager_->CompressMerged(clones, random() % 16), OkStatus());
      if (random() % 8 != 0) return;
      EXPECT_EQ(pager_->Spill({{"tree", modelled.tree}}), OkStatus());
      pager_->Evict(64_KiB);
    });
    run.Run(/*threads=*/6, /*steps_each=*/2'500);
    last.clear();
    EXPECT_EQ(Recount(pool_, run.trees()).status(), OkStatus());
  }
  EXPECT_GT(pager_->counts().merged_pages, 0);
  EXPECT_GT(pager_->counts().decompressed_pages, 0);
  EXPECT_EQ(pool_.used_bytes(), 0);
}

}  // namespace
}  // namespace coppice
