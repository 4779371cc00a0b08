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

  void LoseLender() { lender_ = this; }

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

TEST_F(Sharing, ThePagesThatAnyTreeUsedLastAreListedFirst) {
  StateFiles files = NewFiles();
  ASSERT_TRUE(home_.pager.Share(files, 1).ok());
  for (int i = 0; i < 100; ++i) home_.pager.Tick();
  PageTree sibling = MemoryOf(files);
  sibling.Write(OffsetOf(PageIndex{77}), AsBytes(std::string_view("used")));

  const std::array<const PageTree*, 1> trees = {&MemoryOf(files)};
  const std::vector<NodePlace> places = home_.pager.ListChanges({trees}, 1000).places;
  const int height = PageTree::HeightFor(sibling.page_count());
  ASSERT_GT(places.size(), 1000);
  for (int level = 0; level <= height; ++level) {
    EXPECT_EQ(places[height - level].bits, NodePlace::Above(0, 77, level).bits);
  }
}

// A tree that is a little changed from its base, on both sides.
class Patching : public Sharing {
 protected:
  void SetUp() override {
    Sharing::SetUp();
    base_ = NewFiles();
    away_base_ = away_.Borrow(home_, base_);
    ASSERT_TRUE(ReadBack(MemoryOf(away_base_), bytes_).ok());
    ASSERT_TRUE(away_.pager.Save(away_base_).ok());
    files_ = base_;
    bytes_.resize(24_MiB);
    for (uint64_t offset = 100; offset < bytes_.size(); offset += 7 * kPageBytes) {
      bytes_.replace(offset, 7, fmt::format("{:07}", offset / kPageBytes));
      MemoryOf(files_).Write(offset, AsBytes(std::string_view(bytes_).substr(offset, 7)));
      ++changed_pages_;
    }
    away_files_ = away_.Borrow(home_, files_);
  }

  std::string Make(bool little_noise = false) {
    const std::array<const PageTree*, 1> trees = {&MemoryOf(files_)}, bases = {&MemoryOf(base_)};
    return home_.pager.MakePatch(
        {trees, bases}, home_.pager.ListChanges({trees, bases}, 10'000).places, little_noise);
  }
  absl::StatusOr<Pager::Patched> Apply(std::string_view patch) {
    const std::array<const PageTree*, 1> trees = {&MemoryOf(away_files_)};
    const std::array<const PageTree*, 1> bases = {&MemoryOf(away_base_)};
    return away_.pager.ApplyPatch({trees, bases}, patch);
  }

  StateFiles base_, files_, away_base_, away_files_;
  uint64_t changed_pages_ = 0;
};

TEST_F(Patching, CostsWhatChangedAndLeavesNothingToFetch) {
  const std::string patch = Make();
  EXPECT_LT(patch.size(), changed_pages_ * 80) << "of which 32 are a hash in a branch";
  const Pager::Patched patched = Apply(patch).value();
  EXPECT_GT(patched.installed_nodes, changed_pages_);
  EXPECT_EQ(patched.rejected_nodes, 0);
  EXPECT_EQ(Apply(patch).value().installed_nodes, 0);
  away_.LoseLender();
  EXPECT_TRUE(ReadBack(MemoryOf(away_files_), bytes_).ok());
}

TEST_F(Patching, NoiseCanBeLeftOut) {
  MemoryOf(files_).Write(0, AsBytes(Noise(1_MiB)));
  ASSERT_TRUE(home_.pager.Share(files_, 1).ok());
  EXPECT_GT(Make().size(), 1_MiB);
  EXPECT_LT(Make(/*little_noise=*/true).size(), changed_pages_ * 80);
}

TEST_F(Patching, AFewPagesOfNoiseGoAllTheSame) {
  const std::string noise = Noise(20 * kPageBytes);
  bytes_.replace(0, noise.size(), noise);
  MemoryOf(files_).Write(0, AsBytes(noise));
  away_files_ = away_.Borrow(home_, files_);
  EXPECT_EQ(Apply(Make(/*little_noise=*/true)).value().rejected_nodes, 0);
  away_.LoseLender();
  EXPECT_TRUE(ReadBack(MemoryOf(away_files_), bytes_).ok());
}

TEST_F(Patching, AChangedPageIsListedWithItsHash) {
  const std::array<const PageTree*, 1> trees = {&MemoryOf(files_)}, bases = {&MemoryOf(base_)};
  const Pager::Changes changes = home_.pager.ListChanges({trees, bases}, 10'000);
  ASSERT_EQ(changes.hash_prefixes.size(), changes.places.size());
  EXPECT_EQ(changes.hash_prefixes.back(),
            HashPrefix(trees[0]->PageHash(PageIndex{changes.places.back().number()})));
}

TEST_F(Patching, AWrongBaseGivesNoWrongPage) {
  const std::string patch = Make();
  MemoryOf(away_base_).Write(700 * kPageBytes, AsBytes(std::string_view("wrong")));
  ASSERT_TRUE(away_.pager.Share(away_base_, 1).ok());
  EXPECT_GT(Apply(patch).value().rejected_nodes, 0);
  EXPECT_TRUE(ReadBack(MemoryOf(away_files_), bytes_).ok());
}

TEST_F(Patching, DamageGivesNoWrongPage) {
  const std::string sound = Make();
  int noticed = 0;
  for (int round = 0; round < 200; ++round) {
    away_files_.clear();
    away_files_ = away_.Borrow(home_, files_);
    std::string patch = sound;
    patch[random_() % patch.size()] ^= static_cast<char>(1 << random_() % 8);
    if (round % 4 == 0) patch.resize(random_() % patch.size());
    const absl::StatusOr<Pager::Patched> patched = Apply(patch);
    noticed += !patched.ok() || patched->rejected_nodes > 0;
    if (round % 10 == 1) {
      ASSERT_TRUE(ReadBack(MemoryOf(away_files_), bytes_).ok());
    }
  }
  EXPECT_GT(noticed, 150);
}

class Diffing : public Patching {
 protected:
  // As the other host has it, once it has stored it and the first host has gone.
  StateFiles Send(size_t max_pages = 10'000) {
    away_files_.clear();
    const StateFiles diff = home_.pager.MakeDiff(files_, base_, base_, max_pages);
    const uint64_t before = away_.store->usage().blobs;
    const StateFiles borrowed = away_.Borrow(home_, diff);
    for (const auto& [name, file] : borrowed) {
      if (const auto* tree = std::get_if<PageTree>(&file)) away_.pager.Warm(std::array{tree}, {});
    }
    const Hash name = away_.pager.Save(borrowed).value();
    new_blobs_ = away_.store->usage().blobs - before;
    away_.LoseLender();
    return away_.pager.Open(name).value();
  }
  bool GivesTheFiles(const StateFiles& diff) {
    const absl::StatusOr<StateFiles> applied = away_.pager.ApplyDiff(diff, /*threads=*/2);
    return applied.ok() && Digest(*applied) == Digest(files_);
  }

  uint64_t new_blobs_ = 0;
};

TEST_F(Diffing, ManyPagesBecomeAFewBlobs) {
  MemoryOf(files_).Discard(PageIndex{2000}, 1100);
  MemoryOf(files_).Write(0, AsBytes(std::string(kPageBytes, '\0')));
  files_["diff/memory"] = "a machine may have any name";
  const StateFiles diff = Send();
  EXPECT_LT(new_blobs_, changed_pages_ / 20);
  while (away_.pager.Evict(UINT64_MAX) > 0) continue;
  EXPECT_TRUE(GivesTheFiles(diff));
}

TEST_F(Diffing, NoiseAndWhatIsOverTheLimitCrossOnlyOnce) {
  MemoryOf(files_).Write(30_MiB, AsBytes(Noise(1_MiB)));
  EXPECT_TRUE(GivesTheFiles(Send(/*max_pages=*/300)));
  EXPECT_GT(new_blobs_, changed_pages_ - 300 + PagesFor(1_MiB));
  MemoryOf(files_).Write(200, AsBytes(std::string_view("later")));
  EXPECT_TRUE(GivesTheFiles(Send(/*max_pages=*/300)));
  EXPECT_LT(new_blobs_, 20);
}

TEST_F(Diffing, DamageGivesNoWrongFile) {
  const StateFiles sound = Send();
  int refused = 0;
  for (int round = 0; round < 60; ++round) {
    StateFiles diff = sound;
    const char* name = std::array{"+diff/memory", "+dictionary/memory", "memory"}[round % 3];
    std::get<PageTree>(diff.at(name)).Write(random_() % 2000, AsBytes(Noise(4)));
    const absl::StatusOr<StateFiles> applied = away_.pager.ApplyDiff(diff, 1);
    refused += absl::IsInvalidArgument(applied.status());
    ASSERT_TRUE(!applied.ok() || Digest(*applied) == Digest(files_));
  }
  EXPECT_GT(refused, 30);
}

// One page fills the largest tree, so a walk that visited every place would never end.
TEST_F(Sharing, ListingAPageThatIsInManyPlacesEnds) {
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

  const std::array<const PageTree*, 1> trees = {&MemoryOf(files)};
  const std::vector<NodePlace> places = home_.pager.ListChanges({trees}, 1000).places;
  EXPECT_EQ(std::ranges::count(places, 0, &NodePlace::level), 1000);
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
