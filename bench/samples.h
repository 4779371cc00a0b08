#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <vector>

namespace coppice {

// The times that one thing took.
class Samples {
 public:
  void Add(double seconds) { ms_.push_back(seconds * 1e3); }

  // Percentiles are by nearest rank, as in figures.py, so each is a time that was measured.
  void Print(std::string_view name) {
    if (ms_.empty()) return;
    std::ranges::sort(ms_);
    const auto rank = [&](size_t percent) { return ms_[(ms_.size() * percent - 1) / 100]; };
    fmt::print("p50 {:9.4f}  p99 {:9.4f}  max {:9.4f} ms  n {:<5} {}\n", rank(50), rank(99),
               ms_.back(), ms_.size(), name);
  }

 private:
  std::vector<double> ms_;
};

}  // namespace coppice
