#include "tree/paged_read.h"

#include <gtest/gtest.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

class PagedReadTest : public testing::Test, public JournalFixture {};

TEST_F(PagedReadTest, ATreeOfSeveralPagesIsReadAtOneRevisionAndLoadsWhole) {
  const ClusterId base = Create();
  size_t clusters = 1;
  while (clusters <= kRecordsInPage) clusters += Fork(base, kMaxGroupSize).size();

  Etcd client = Client();
  std::vector<size_t> pages;
  Ok(ReadInPages(client, KeyRange::Under(keys::kNodes), [&](const std::vector<KeyValue>& page) {
    pages.push_back(page.size());
    clusters += Fork(base, kMaxGroupSize).size();
  }));
  EXPECT_EQ(pages,
            std::vector<size_t>({kRecordsInPage, clusters - 2 * kMaxGroupSize - kRecordsInPage}));

  Reopen(Options("a"));
  EXPECT_EQ(journal->Read([](const Tree& tree) { return tree.nodes().size(); }), clusters);
}

}  // namespace
}  // namespace coppice::tree
