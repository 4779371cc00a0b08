#include "pages/page_tree.h"

#include <gmock/gmock.h>

#include "base/units.h"
#include "pages/footprint.h"
#include "pages/holes.h"
#include "pages/state_files.h"

namespace coppice {
namespace {

using testing::ElementsAre;

std::string TextAt(const PageTree& tree, uint64_t offset_bytes, size_t size) {
  std::string text(size, '?');
  tree.Read(offset_bytes, std::as_writable_bytes(std::span(text)));
  return text;
}

std::vector<uint64_t> Differences(const PageTree& left, const PageTree& right) {
  std::vector<uint64_t> pages;
  left.Diff(right, [&](PageIndex index) { pages.push_back(static_cast<uint64_t>(index)); });
  return pages;
}

class PageTreeTest : public testing::Test {
 protected:
  Pool pool_;
  PageTree tree_{pool_, PagesFor(4_GiB)};
};

TEST_F(PageTreeTest, HolesAreZeroAndCostNothing) {
  EXPECT_EQ(TextAt(tree_, 3_GiB, 2), std::string(2, '\0'));
  tree_.Write(100, AsBytes(std::string(1_MiB, '\0')));
  EXPECT_EQ(pool_.used_bytes(), 0);
}

TEST_F(PageTreeTest, DataIsCountedByItsBytesWhetherOrNotItIsHashed) {
  tree_.Write(1_GiB - 2 * kPageBytes, AsBytes(std::string(5 * kPageBytes, 'a')));
  tree_.Write(1_GiB + kPageBytes, AsBytes(std::string(kPageBytes, '\0')));
  const uint64_t middle = PagesFor(1_GiB);
  for (int hashings = 0; hashings < 2; ++hashings, tree_.RootHash()) {
    EXPECT_EQ(tree_.CountData(PageIndex{0}, tree_.page_count()), 4);
    EXPECT_EQ(tree_.CountData(PageIndex{middle - 1}, 3), 2);
    EXPECT_EQ(tree_.CountData(PageIndex{middle + 1}, 1), 0);
    EXPECT_EQ(tree_.CountData(PageIndex{middle}, 0), 0);
  }
}

TEST_F(PageTreeTest, ACopyCostsNothingAndItsFirstWriteCopiesOnePath) {
  tree_.Write(0, AsBytes(std::string(1_MiB, 'a')));
  const uint64_t before = pool_.used_bytes();
  PageTree copy = tree_;
  EXPECT_EQ(pool_.used_bytes(), before);

  copy.Write(1, AsBytes("b"));
  EXPECT_EQ(TextAt(copy, 0, 3), "aba");
  EXPECT_EQ(TextAt(tree_, 0, 3), "aaa");
  const uint64_t path = kPageBytes + 4 * sizeof(Children) + 5 * sizeof(Node);
  EXPECT_EQ(pool_.used_bytes(), before + path);
  EXPECT_EQ(copy.pages_allocated(), 1);
  EXPECT_EQ(PrivateBytes(std::array{&copy}), path);
  EXPECT_EQ(ReachableBytes(std::array{&copy}), before);
  EXPECT_EQ(PrivateBytes(std::array{&copy, &tree_}), before + path);
}

TEST_F(PageTreeTest, DiscardFreesBranchesToo) {
  tree_.Write(5000, AsBytes(std::string(1_MiB, 'a')));
  tree_.Discard(PageIndex{1}, 300);
  EXPECT_EQ(pool_.used_bytes(), 0);
}

TEST_F(PageTreeTest, SkippingHolesFindsEveryPageInFewSteps) {
  for (const uint64_t page : {0, 63, 64, 4096, 200'000})
    tree_.Write(page * kPageBytes, AsBytes("x"));
  const Pool::Access access(pool_);
  std::vector<uint64_t> found;
  int steps = 0;
  for (uint64_t page = 0; page < tree_.page_count(); ++steps) {
    const uint64_t hole_pages = PagesOfHoleFrom(tree_, PageIndex{page});
    if (hole_pages == 0) found.push_back(page++);
    page += hole_pages;
  }
  EXPECT_THAT(found, ElementsAre(0, 63, 64, 4096, 200'000));
  EXPECT_LT(steps, 2000);
}

TEST_F(PageTreeTest, HashesDependOnSizeAndBytesAlone) {
  const Hash empty = tree_.RootHash();
  EXPECT_NE(PageTree(pool_, tree_.page_count() - 1).RootHash(), empty);
  tree_.Write(1_GiB, AsBytes("x"));
  EXPECT_NE(tree_.RootHash(), empty);
  tree_.Write(1_GiB, AsBytes(std::string(1, '\0')));
  EXPECT_EQ(tree_.RootHash(), empty);
}

TEST_F(PageTreeTest, DiffsTreesOfDifferentHeights) {
  const PageTree small = TreeOfBytes(pool_, std::string(2 * kPageBytes, 'a'));
  tree_.ShareFrom(small, PageIndex{1}, PageIndex{0});
  tree_.Write(1_GiB, AsBytes("x"));
  EXPECT_THAT(Differences(small, tree_), ElementsAre(1, PagesFor(1_GiB)));
  EXPECT_THAT(Differences(tree_, small), ElementsAre(1, PagesFor(1_GiB)));
}

TEST_F(PageTreeTest, StateFilesSayWhereTheyDiffer) {
  const StateFiles left = {{"memory", tree_}, {"registers", "abc"}, {"same", "x"}, {"gone", ""}};
  tree_.Write(1_GiB + 7, AsBytes(std::string(kPageBytes, 'x')));
  const StateFiles right = {{"memory", tree_}, {"registers", "abd"}, {"same", "x"}};
  EXPECT_NE(Digest(left), Digest(right));
  EXPECT_THAT(Diff(left, right), ElementsAre(testing::FieldsAre("gone", 0, 0),
                                             testing::FieldsAre("memory", 2, 1_GiB + 7),
                                             testing::FieldsAre("registers", 1, 2)));
  EXPECT_THAT(Diff(right, right), testing::IsEmpty());
}

}  // namespace
}  // namespace coppice
