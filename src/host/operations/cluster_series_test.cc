#include "host/operations/cluster_series.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

// Those from `first` on, of which each uses more memory than the one before.
std::vector<ClusterSeries::Named> Clusters(int first, int count) {
  std::vector<ClusterSeries::Named> clusters(count);
  for (int number = first; auto& [name, account] : clusters) {
    name = std::to_string(number);
    account.set_resident_bytes(number++);
  }
  return clusters;
}

TEST(ClusterSeries, NamesTheCostliestInEachResourceAndSumsTheRest) {
  std::vector<ClusterSeries::Named> clusters = Clusters(1, 1500);
  clusters[6].second.set_disk_bytes(1);
  std::set<std::string> names;
  uint64_t bytes = 0;
  for (const auto& [name, account] : ClusterSeries().Choose(clusters, 0)) {
    names.insert(name);
    bytes += account.resident_bytes();
  }
  EXPECT_EQ(names, (std::set<std::string>{"7", "1498", "1499", "1500", "others"}));
  EXPECT_EQ(bytes, 1500 * 1501 / 2);
}

TEST(ClusterSeries, ShowsFewNamesHoweverFastClustersComeAndGo) {
  ClusterSeries series;
  std::set<std::string> names;
  for (int second = 0; second < 600; ++second) {
    for (const auto& [name, account] : series.Choose(Clusters(second * 6, 50), second)) {
      names.insert(name);
    }
  }
  EXPECT_EQ(names.size(), 10 * ClusterSeries::kMostNames + 1);
}

}  // namespace
}  // namespace coppice
