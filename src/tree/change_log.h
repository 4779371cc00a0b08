#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <string>

namespace coppice::tree {

// Names what changed in each of the latest changes to a collection, so that a reader can follow it
// without going through all of it. Changes are numbered from zero.
//
// It keeps as many changes as the collection has members. A reader that has missed more can afford
// to read them all.
class ChangeLog {
 public:
  void Add(std::string name, size_t members) {
    constexpr size_t kShortest = 1024;
    names_.push_back(std::move(name));
    for (; names_.size() > std::max(kShortest, members); ++first_) names_.pop_front();
  }

  uint64_t first() const { return first_; }  // The earliest that is kept.
  uint64_t end() const { return first_ + names_.size(); }
  const std::string& at(uint64_t number) const { return names_.at(number - first_); }

 private:
  uint64_t first_ = 0;
  std::deque<std::string> names_;
};

}  // namespace coppice::tree
