#include "pages/testing/model.h"

#include <gtest/gtest.h>

#include <cstring>
#include <map>
#include <thread>

#include "base/test_seed.h"
#include "pages/hash.h"

namespace coppice {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kMaxModelPages = 1200;  // Three levels.

uint64_t OffsetOfWord(uint64_t word) {
  return word / 2 * kPageBytes + word % 2 * (kPageBytes - kWordBytes);
}

bool PageAgrees(const std::byte* page, const std::vector<uint64_t>& words, uint64_t number) {
  return std::memcmp(page, &words[2 * number], kWordBytes) == 0 &&
         std::memcmp(page + OffsetOfWord(1), &words[2 * number + 1], kWordBytes) == 0 &&
         IsAllZero({page + kWordBytes, kPageBytes - 2 * kWordBytes});
}

std::vector<uint64_t> DifferingPages(std::vector<uint64_t> left, std::vector<uint64_t> right) {
  left.resize(2 * kMaxModelPages);
  right.resize(2 * kMaxModelPages);
  std::vector<uint64_t> pages;
  for (uint64_t word = 0; word < left.size(); word += 2) {
    if (left[word] != right[word] || left[word + 1] != right[word + 1]) pages.push_back(word / 2);
  }
  return pages;
}

}  // namespace

void ExpectAgrees(const ModelledTree& modelled) {
  ASSERT_EQ(2 * modelled.tree.page_count(), modelled.words.size());
  for (uint64_t page = 0; page < modelled.tree.page_count(); ++page) {
    const Pool::Access access(modelled.tree.pool());
    ASSERT_TRUE(PageAgrees(modelled.tree.ReadablePage(PageIndex{page}), modelled.words, page))
        << "page " << page;
  }
}

class ModelRun::Worker {
 public:
  Worker(ModelRun& run, uint64_t seed) : run_(run), random_(seed), mine_(Fresh()) {}

  void Step() {
    const uint64_t choice = Below(100);
    if (choice < 40) return ActLikeACpu();
    tlb_.clear();
    if (choice < 60) return WriteAcrossPages();
    if (choice < 68) return Shelve();
    if (choice < 74) return Unshelve();
    if (choice < 82) return ShareFromAnother();
    if (choice < 86) return Discard();
    if (choice < 88) return Grow();
    if (choice < 92) return CompareWithAnother();
    if (choice < 93) return CompareWithRebuilt();
    if (choice < 94) return ExpectAgrees(mine_);
    if (run_.meddle_) run_.meddle_(mine_, random_);
  }

 private:
  uint64_t Below(uint64_t limit) { return random_() % limit; }
  uint64_t AnyPage(const ModelledTree& of) { return Below(of.tree.page_count()); }
  uint64_t AnyValue() { return Below(2) == 0 ? Below(3) : random_(); }

  ModelledTree Fresh() {
    const uint64_t pages = 2 + Below(Below(2) == 0 ? 40 : kMaxModelPages - 1);
    return {PageTree(run_.pool_, pages), std::vector<uint64_t>(2 * pages)};
  }

  ModelledTree Another() {
    const Lock lock(run_.mutex_);
    const std::optional<ModelledTree>& shelved = run_.shelf_[Below(run_.shelf_.size())];
    return shelved ? *shelved : Fresh();
  }

  // Keeps raw pointers from one Access to the next, for as long as the rules allow.
  void ActLikeACpu() {
    const Pool::Access access(run_.pool_);
    const RetiredFrames& retired = run_.pool_.retired_frames();
    if (const uint64_t now = access.epoch(), then = std::exchange(tlb_epoch_, now); then != now) {
      std::erase_if(tlb_, [&](const auto& entry) {
        return !retired.CanTell(then, now) || retired.MayBeGone(entry.second, then, now);
      });
    }
    for (int i = 0; i < 8; ++i) {
      const uint64_t page = AnyPage(mine_);
      if (Below(2) == 0) {
        tlb_[page] = mine_.tree.ReadablePage(PageIndex{page});
        continue;
      }
      std::byte* writable = mine_.tree.WritablePage(PageIndex{page});
      mine_.words[2 * page] = AnyValue();
      std::memcpy(writable, &mine_.words[2 * page], kWordBytes);
      tlb_[page] = writable;
    }
    std::this_thread::yield();
    for (const auto& [page, bytes] : tlb_) {
      ASSERT_TRUE(PageAgrees(bytes, mine_.words, page)) << "page " << page;
    }
  }

  void WriteAcrossPages() {
    const uint64_t word = 2 * Below(mine_.tree.page_count() - 1) + 1;
    const std::span pair = std::span(mine_.words).subspan(word, 2);
    for (uint64_t& value : pair) value = AnyValue();
    mine_.tree.Write(OffsetOfWord(word), std::as_bytes(pair));
  }

  void Shelve() {
    std::optional<ModelledTree> swapped;
    if (Below(8) != 0) swapped = mine_;
    const Lock lock(run_.mutex_);
    run_.shelf_[Below(run_.shelf_.size())].swap(swapped);
  }

  void Unshelve() { mine_ = Another(); }

  void ShareFromAnother() {
    const ModelledTree other = Another();
    const ModelledTree& source = Below(2) == 0 ? other : mine_;
    const uint64_t from = AnyPage(source);
    const uint64_t to = AnyPage(mine_);
    mine_.tree.ShareFrom(source.tree, PageIndex{from}, PageIndex{to});
    mine_.words[2 * to] = source.words[2 * from];
    mine_.words[2 * to + 1] = source.words[2 * from + 1];
  }

  void Discard() {
    const uint64_t first = AnyPage(mine_);
    const uint64_t room = mine_.tree.page_count() - first;
    const uint64_t count = Below(1 + (Below(8) == 0 ? room : std::min<uint64_t>(room, 70)));
    mine_.tree.Discard(PageIndex{first}, count);
    std::fill_n(mine_.words.begin() + 2 * first, 2 * count, 0);
  }

  void Grow() {
    mine_.tree.Grow(std::min(kMaxModelPages, mine_.tree.page_count() + Below(100)));
    mine_.words.resize(2 * mine_.tree.page_count());
  }

  void CompareWithAnother() {
    const ModelledTree other = Another();
    if (Below(2) == 0) {
      EXPECT_EQ(mine_.tree.RootHash() == other.tree.RootHash(), mine_.words == other.words);
    }
    std::vector<uint64_t> pages;
    mine_.tree.Diff(other.tree,
                    [&](PageIndex page) { pages.push_back(OffsetOf(page) / kPageBytes); });
    EXPECT_EQ(pages, DifferingPages(mine_.words, other.words));
  }

  // Finds a hash that was remembered for too long.
  void CompareWithRebuilt() {
    PageTree rebuilt(run_.pool_, mine_.tree.page_count());
    for (uint64_t word = 0; word < mine_.words.size(); ++word) {
      rebuilt.Write(OffsetOfWord(word), std::as_bytes(std::span(&mine_.words[word], 1)));
    }
    const PageIndex page{AnyPage(mine_)};
    EXPECT_EQ(mine_.tree.PageHash(page), rebuilt.PageHash(page));
    EXPECT_EQ(mine_.tree.RootHash(), rebuilt.RootHash());
  }

  ModelRun& run_;
  std::mt19937_64 random_;
  ModelledTree mine_;
  std::map<uint64_t, const std::byte*> tlb_;
  uint64_t tlb_epoch_ = 0;
};

void ModelRun::Run(int threads, int steps_each) {
  const uint64_t seed = TestSeed();
  std::vector<std::jthread> workers;
  workers.reserve(threads);
  for (int number = 0; number < threads; ++number) {
    workers.emplace_back([=, this] {
      Worker worker(*this, seed + number);
      for (int step = 0; step < steps_each && !testing::Test::HasFailure(); ++step) worker.Step();
    });
  }
}

std::vector<const PageTree*> ModelRun::trees() {
  const Lock lock(mutex_);
  std::vector<const PageTree*> trees;
  for (const std::optional<ModelledTree>& shelved : shelf_) {
    if (shelved) trees.push_back(&shelved->tree);
  }
  return trees;
}

}  // namespace coppice
