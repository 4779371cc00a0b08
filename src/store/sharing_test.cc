// Files that one pool opens while they are only in another.

#include <absl/container/flat_hash_map.h>

#include "base/fault_point.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

// A pool with a store of its own, which can also read what has been shared by another.
class Lodging final : public BlobStore {
 public:
  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override {
    ASSIGN_OR_RETURN(std::vector<std::string> blobs, store->Get(hashes));
    for (size_t i = 0; i < hashes.size(); ++i) {
      if (blobs[i].empty()) blobs[i] = loose_[hashes[i]];
      if (blobs[i].empty()) blobs[i] = lender_->pager.Peek(hashes.subspan(i, 1))[0];
    }
    return blobs;
  }
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override {
    return store->Has(hashes);
  }
  absl::Status Put(std::span<const std::string> blobs) override { return store->Put(blobs); }

  StateFiles Borrow(Lodging& lender, const StateFiles& files) {
    const Pager::Shared shared = lender.pager.Share(files, /*threads=*/4).value();
    EXPECT_EQ(shared.checkpoint, Digest(files));
    lender_ = &lender;
    for (const std::string& blob : shared.loose) loose_[HashOfBlob(blob)] = blob;
    return pager.Open(shared.checkpoint).value();
  }

  const TemporaryFolder folder;
  const std::unique_ptr<Store> store = Store::Open(folder.path()).value();
  Pool pool;
  Pager pager{pool, *this};

 private:
  Lodging* lender_ = this;
  absl::flat_hash_map<Hash, std::string> loose_;
};

class Sharing : public StoreFixture {
 protected:
  // Enough for several threads to hash.
  StateFiles NewFiles() {
    bytes_ = Noise(20_MiB);
    PageTree memory(home_.pool, PagesFor(4_GiB));
    memory.Write(0, AsBytes(bytes_));
    return {{"memory", memory}, {"registers", Noise(10'000)}};
  }

  // The other pool changes one page and shares the result, without having read the rest.
  absl::Status ReadAfterBorrowingBack() {
    StateFiles files = NewFiles();
    StateFiles borrowed = away_.Borrow(home_, files);
    MemoryOf(borrowed).Write(0, AsBytes(std::string_view("changed")));
    StateFiles back = home_.Borrow(away_, borrowed);
    RETURN_IF_ERROR(ReadBack(MemoryOf(back), "changed"));
    while (home_.pager.Evict(UINT64_MAX) > 0) continue;
    away_.pager.Evict(UINT64_MAX);
    return ReadBack(MemoryOf(files), bytes_);
  }

  Lodging home_;
  Lodging away_;
  std::string bytes_;
};

TEST_F(Sharing, NeedsNoDisk) {
  StateFiles files = NewFiles();
  StateFiles borrowed = away_.Borrow(home_, files);
  EXPECT_TRUE(ReadBack(MemoryOf(borrowed), bytes_).ok());
  EXPECT_EQ(BytesOf(borrowed.at("registers")), BytesOf(files.at("registers")));
  EXPECT_EQ(home_.store->usage().blobs, 0);
}

TEST_F(Sharing, ASpillLeavesWhatWasNeverFetched) {
  StateFiles files = NewFiles();
  StateFiles borrowed = away_.Borrow(home_, files);
  bytes_.replace(0, 7, "changed");
  MemoryOf(borrowed).Write(0, AsBytes(std::string_view("changed")));
  ASSERT_TRUE(away_.pager.Spill(borrowed).ok());
  EXPECT_LT(away_.store->usage().disk_bytes, 1_MiB);
  while (away_.pager.Evict(UINT64_MAX) > 0) continue;
  EXPECT_TRUE(ReadBack(MemoryOf(borrowed), bytes_).ok());

  ASSERT_TRUE(away_.pager.Save(borrowed).ok());
  EXPECT_TRUE(away_.store->Find(Digest(borrowed)).ok());
}

TEST_F(Sharing, TheHottestAreThoseThatAnyTreeUsedLast) {
  StateFiles files = NewFiles();
  ASSERT_TRUE(home_.pager.Share(files, 1).ok());
  for (int i = 0; i < 100; ++i) home_.pager.Tick();
  PageTree sibling = MemoryOf(files);
  sibling.Write(OffsetOf(PageIndex{77}), AsBytes(std::string_view("used")));

  const std::vector<Hash> hot = home_.pager.Hottest(files, 1000, /*ticks=*/20);
  ASSERT_EQ(hot.size(), 1 + PageTree::HeightFor(sibling.page_count()));
  EXPECT_EQ(hot.back(), MemoryOf(files).PageHash(PageIndex{77}));
}

// One page fills the largest tree, so a walk that visited every place would never end.
TEST_F(Sharing, APageThatIsInManyPlacesIsRankedOnce) {
  std::vector<std::string> blobs = {NodeBlob(0, AsBytes(Noise(kPageBytes)))};
  for (int level = 1; level < kLevels; ++level) {
    const std::vector<Hash> children(kFanout, HashOfBlob(blobs.back()));
    blobs.push_back(NodeBlob(level, std::as_bytes(std::span(children))));
  }
  blobs.push_back(
      ManifestBlob({{"memory", PageTree::kMaxPages * kPageBytes, HashOfBlob(blobs.back())}}));
  ASSERT_TRUE(home_.store->Put(blobs).ok());
  StateFiles files = home_.pager.Open(HashOfBlob(blobs.back())).value();
  ASSERT_TRUE(ReadBack(MemoryOf(files), AsText(BodyOfBlob(blobs[0]))).ok());

  const std::vector<Hash> hot = home_.pager.Hottest(files, 1000, /*ticks=*/20);
  ASSERT_EQ(hot.size(), kLevels);
  EXPECT_EQ(hot.back(), HashOfBlob(blobs[0]));
}

TEST_F(Sharing, APageThatIsLentAndBorrowedBackIsNotDropped) {
  EXPECT_TRUE(ReadAfterBorrowingBack().ok());
}

TEST_F(Sharing, NorIsOneThatIsCompressed) {
  PageTree memory(home_.pool, PagesFor(4_GiB));
  while (bytes_.size() < 1_MiB) bytes_ += Noise(8) + std::string(kPageBytes - 8, 'x');
  memory.Write(0, AsBytes(bytes_));
  ASSERT_TRUE(home_.pager.Compress(memory, {}).ok());
  StateFiles borrowed = away_.Borrow(home_, {{"memory", memory}});
  MemoryOf(borrowed).Write(0, AsBytes(std::string_view("changed")));
  StateFiles back = home_.Borrow(away_, borrowed);
  ASSERT_TRUE(ReadBack(MemoryOf(back), "changed").ok());
  while (home_.pager.Evict(UINT64_MAX) > 0) continue;
  EXPECT_EQ(home_.pool.compressed_pages().count(), PagesFor(1_MiB));
  EXPECT_TRUE(ReadBack(memory, bytes_).ok());
}

TEST_F(Sharing, ButItIsIfBeingNamedByAPeerCountsAsStored) {
  const PlantedBug bug("pages.drop_lent_page");
  EXPECT_TRUE(absl::IsDataLoss(ReadAfterBorrowingBack()));
}

}  // namespace
}  // namespace coppice
