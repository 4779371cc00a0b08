#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "host/rpc/peers.h"
#include "tree/tree_view.h"

namespace coppice {

// Keeps other hosts' latest reports of their load. In the background it asks only a fixed number,
// the next by name, so that the traffic does not grow with the square of the fleet.
class PeerLoads {
 public:
  static constexpr size_t kCount = 32;

  PeerLoads(const tree::TreeView& journal, Peers& peers) : journal_(journal), peers_(peers) {}

  // Asks the next few in turn, unless this host runs nothing that could be forked.
  void AskSome();
  // Asks these at once. One that takes longer than `limit` is forgotten.
  void Ask(std::span<const std::string> hosts, WallClock::duration limit);
  void Note(const std::string& host, const peer::LoadReport& report);

  // It has a load. Null if the host has not been heard from within `age`.
  const peer::LoadReport* ReportOf(const std::string& host, WallClock::duration age) const;
  // As well as is known. Machines that it has not reported are taken to need `per_machine`.
  // `coming_machines` are on their way there, and not yet in the tree.
  peer::Load LoadOf(const tree::Tree& tree, const tree::Host& host, const peer::Demand& per_machine,
                    int64_t coming_machines = 0) const;
  // Those that have lately reported a pressure above 1, or a full disk.
  std::set<std::string> Busy() const;

 private:
  struct Heard {
    WallClock::time_point at;
    peer::LoadReport report;
  };

  const tree::TreeView& journal_;
  Peers& peers_;
  std::map<std::string, Heard> reports_;
  size_t turn_ = 0;
};

}  // namespace coppice
