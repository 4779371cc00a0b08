#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "tree/tree.h"

namespace coppice {

// Which hosts may fail together. A host that names no rack has one to itself.
class Racks {
 public:
  explicit Racks(const tree::Tree& tree);

  bool Shares(const std::string& host, std::span<const std::string> others) const;
  size_t Count(std::span<const std::string> hosts) const;

  // Orders hosts as a ring that takes one of each rack in turn, and starts it at `first`, or where
  // that would be. Each host then sends copies to different ones, even if a rack's names are
  // consecutive. Without racks the order is by name.
  void Interleave(std::vector<std::string>& hosts, const std::string& first) const;

  // The copies that can go, given all the holders from the best-ranked down. Whether one can go
  // depends only on those that rank above it, so hosts that know of different copies still agree.
  std::vector<std::string> Surplus(std::span<const std::string> ranked, size_t wanted) const;

 private:
  struct Place {
    size_t position = 0;  // Among its rack's hosts, by name.
    std::string rack;
    auto operator<=>(const Place&) const = default;
  };
  Place PlaceOf(const std::string& host) const;

  std::map<std::string, Place> places_;  // Of the hosts that name a rack.
};

}  // namespace coppice
