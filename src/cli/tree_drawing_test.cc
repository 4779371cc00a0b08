#include "cli/tree_drawing.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace coppice::cli {
namespace {

class TreeDrawingTest : public testing::Test {
 protected:
  v1::Cluster& Add(const std::string& id, const std::string& parent, bool pruned = false) {
    v1::Cluster& cluster = *clusters_.Add();
    cluster.set_id(id);
    cluster.set_parent_id(parent);
    cluster.set_pruned(pruned);
    return cluster;
  }

  google::protobuf::RepeatedPtrField<v1::Cluster> clusters_;
};

TEST_F(TreeDrawingTest, FoldsWhatLooksAlike) {
  Add("base", "");
  Add("p1", "base", true).set_generation(1);
  Add("p2", "p1", true).set_generation(2);
  for (const char* id : {"a", "b", "c", "d", "e"}) Add(id, "p2");
  Add("kept", "p2").set_is_protected(true);
  Add("other", "base");
  EXPECT_EQ(DrawTree(clusters_, false),
            "CLUSTER           STATE                 HOST  ENVIRONMENT  LABELS\n"
            "base              live\n"
            "├─ p1             2 generations pruned\n"
            "│  ├─ a           live\n"
            "│  ├─ b           live\n"
            "│  ├─ c           live\n"
            "│  ├─ and 2 more\n"
            "│  └─ kept        live, protected\n"
            "└─ other          live\n");
}

TEST_F(TreeDrawingTest, ALongChainStaysNarrow) {
  for (int i = 0; i < 500; ++i) Add(std::to_string(i), std::to_string(i - 1));
  const std::string drawing = DrawTree(clusters_, false);
  EXPECT_EQ(std::ranges::count(drawing, '\n'), 501);
  EXPECT_LT(drawing.size(), 501 * 80);
}

}  // namespace
}  // namespace coppice::cli
