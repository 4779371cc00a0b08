#include "host/blobs/racks.h"

#include <algorithm>
#include <set>

#include "base/fault_point.h"

namespace coppice {

Racks::Racks(const tree::Tree& tree) {
  if (BugPlanted("data.ignore_racks")) return;
  std::map<std::string, size_t> sizes;
  for (const auto& [name, host] : tree.hosts()) {
    if (!host.rack().empty()) places_[name] = {sizes[host.rack()]++, "rack " + host.rack()};
  }
}

Racks::Place Racks::PlaceOf(const std::string& host) const {
  const auto found = places_.find(host);
  return found != places_.end() ? found->second : Place{0, "host " + host};
}

bool Racks::Shares(const std::string& host, std::span<const std::string> others) const {
  const std::string rack = PlaceOf(host).rack;
  return std::ranges::any_of(others,
                             [&](const std::string& other) { return PlaceOf(other).rack == rack; });
}

size_t Racks::Count(std::span<const std::string> hosts) const {
  std::set<std::string> racks;
  for (const std::string& host : hosts) racks.insert(PlaceOf(host).rack);
  return racks.size();
}

void Racks::Interleave(std::vector<std::string>& hosts, const std::string& first) const {
  std::map<Place, std::string> ring;
  for (std::string& host : hosts) ring.emplace(PlaceOf(host), host);
  hosts.clear();
  for (auto& [place, host] : ring) hosts.push_back(std::move(host));
  const auto start = std::distance(ring.begin(), ring.lower_bound(PlaceOf(first)));
  std::ranges::rotate(hosts, hosts.begin() + start);
}

std::vector<std::string> Racks::Surplus(std::span<const std::string> ranked, size_t wanted) const {
  std::vector<std::string> surplus;
  for (size_t i = wanted; i < ranked.size(); ++i) {
    const std::span above = ranked.first(i);
    if (Shares(ranked[i], above) || Count(above) >= wanted) surplus.push_back(ranked[i]);
  }
  return surplus;
}

}  // namespace coppice
