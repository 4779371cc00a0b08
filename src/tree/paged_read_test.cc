#include "tree/paged_read.h"

#include <gtest/gtest.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

class PagedReadTest : public testing::Test, public JournalFixture {};

TEST_F(PagedReadTest, ATreeOfSeveralPagesIsReadAtOneRevisionAndLoadsWhole) {
  const ClusterId base = Create();
  size_t clusters = 1;
  while (clusters <= kRecordsInPage) clusters += Fork(base, kMaxGroupSize).size();

  Etcd client = Client();
  const size_t at_first = clusters;
  std::vector<size_t> pages;
  Ok(ReadInPages(client, KeyRange::Under(keys::kNodes), [&](const std::vector<KeyValue>& page) {
    pages.push_back(page.size());
    clusters += Fork(base, kMaxGroupSize).size();
  }));
  EXPECT_EQ(pages, std::vector<size_t>({1000, 2000, 4000, at_first - 7000}));

  Reopen(Options("a"));
  EXPECT_EQ(journal->Read([](const Tree& tree) { return tree.nodes().size(); }), clusters);
}

TEST_F(PagedReadTest, AReadThatOutlastsSeveralCompactionsEnds) {
  const ClusterId base = Create();
  const int64_t earlier = Ok(Client().Status()).header().revision();
  size_t clusters = 1;
  while (clusters <= 3000) clusters += Fork(base, kMaxGroupSize).size();
  JournalOptions compacting = Options("a");
  compacting.compact_every = 50ms;
  journal.reset();

  Etcd client = Client();
  std::vector<size_t> pages;
  Ok(ReadInPages(client, KeyRange::Under(keys::kNodes), [&](const std::vector<KeyValue>& page) {
    pages.push_back(page.size());
    if (pages.size() == 1) std::this_thread::sleep_for(300ms);  // It is now a long read.
    if (pages.size() != 2) return;
    Reopen(compacting);
    Fork(base);
    EXPECT_TRUE(Eventually([&] { return !client.ReadPage({keys::kChanged}, earlier).ok(); }));
    std::this_thread::sleep_for(10 * compacting.compact_every);
  }));
  EXPECT_EQ(pages, std::vector<size_t>({1000, 2000, clusters - 3000}));
}

}  // namespace
}  // namespace coppice::tree
