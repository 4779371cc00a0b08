#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "coppice/v1/coppice.pb.h"

namespace coppice {

// Chooses the clusters that get series of their own in the metrics. A host may make 20,000 clusters
// an hour, and each name that is ever shown costs the metrics' database a set of series.
class ClusterSeries {
 public:
  using Named = std::pair<std::string, v1::Account>;

  // The most names that are shown in any one period, however often the metrics are read.
  static constexpr size_t kMostNames = 20;
  static constexpr double kPeriodSeconds = 60;
  static constexpr char kOthers[] = "others";

  // The clusters that cost most in each resource, and last the sum of the rest, as kOthers.
  std::vector<Named> Choose(std::vector<Named> accounts, double now_seconds);

 private:
  Mutex mutex_;                  // Choose goes through every account, so it runs off the loop.
  std::set<std::string> named_;  // In this period.
  double period_ends_seconds_ = 0;
};

}  // namespace coppice
