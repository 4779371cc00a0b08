#include "host/operations/cluster_series.h"

#include <algorithm>

namespace coppice {
namespace {

// A quarter of the names are left for clusters that become costly later in the period.
constexpr size_t kCostliest = 3;
constexpr double (*kCosts[])(const v1::Account&) = {
    [](const v1::Account& each) { return each.cores(); },
    [](const v1::Account& each) -> double { return each.resident_bytes(); },
    [](const v1::Account& each) -> double { return each.disk_bytes(); },
    [](const v1::Account& each) { return each.disk_bytes_per_second(); },
    [](const v1::Account& each) -> double {
      return each.peer_sent_bytes() + each.peer_fetched_bytes();
    },
};

void Add(v1::Account& sum, const v1::Account& part) {
  const google::protobuf::Reflection& fields = *v1::Account::GetReflection();
  for (int i = 0; i < v1::Account::descriptor()->field_count(); ++i) {
    const google::protobuf::FieldDescriptor* field = v1::Account::descriptor()->field(i);
    if (field->type() == google::protobuf::FieldDescriptor::TYPE_DOUBLE) {
      fields.SetDouble(&sum, field, fields.GetDouble(sum, field) + fields.GetDouble(part, field));
    } else {
      fields.SetUInt64(&sum, field, fields.GetUInt64(sum, field) + fields.GetUInt64(part, field));
    }
  }
}

}  // namespace

std::vector<ClusterSeries::Named> ClusterSeries::Choose(std::vector<Named> accounts,
                                                        double now_seconds) {
  const Lock lock(mutex_);
  if (now_seconds >= period_ends_seconds_) {
    named_.clear();
    period_ends_seconds_ = now_seconds + kPeriodSeconds;
  }
  for (const auto cost : kCosts) {
    const auto end = accounts.begin() + std::min<ptrdiff_t>(kCostliest, std::ssize(accounts));
    std::ranges::partial_sort(accounts, end, std::greater(),
                              [&](const Named& each) { return cost(each.second); });
    for (auto each = accounts.begin(); each != end && named_.size() < kMostNames; ++each) {
      if (cost(each->second) > 0) named_.insert(each->first);
    }
  }

  std::vector<Named> shown;
  v1::Account others;
  for (Named& each : accounts) {
    if (named_.contains(each.first)) {
      shown.push_back(std::move(each));
    } else {
      Add(others, each.second);
    }
  }
  shown.emplace_back(kOthers, std::move(others));
  return shown;
}

}  // namespace coppice
