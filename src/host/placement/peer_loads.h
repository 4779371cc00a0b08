#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "host/placement/sick_hosts.h"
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
  // The same for those that it asks in the background, unless one has been slow or silent lately.
  // Says whether any now has more machines than in its last report.
  bool AskAgain(WallClock::duration limit);
  void Note(const std::string& host, const peer::LoadReport& report);

  // It has a load. Null if the host has not been heard from within `age`.
  const peer::LoadReport* ReportOf(const std::string& host, WallClock::duration age) const;
  // As well as is known. Machines that it has not reported are taken to need `per_machine`.
  // `coming_machines` are on their way there, and not yet in the tree.
  peer::Load LoadOf(const tree::Tree& tree, const tree::Host& host, const peer::Demand& per_machine,
                    int64_t coming_machines = 0) const;
  // Those that have lately reported a pressure above 1 or a full disk, and those that are shunned.
  std::set<std::string> Busy() const;

  // This host's own health counts as the others' does.
  void NoteOwnHealth(bool is_sick) {
    sick_hosts_.Note(journal_.host().name(), is_sick, WallClock::now());
  }
  // The sick hosts that should get nothing while others have room. This host may be one.
  std::set<std::string> Shunned() const { return sick_hosts_.Shunned(WallClock::now()); }
  // As in Checkups::Surroundings. They are the next and the last before it, by name.
  std::vector<std::string> Witnesses() const;

 private:
  struct Heard {
    WallClock::time_point at;
    peer::LoadReport report;
  };

  std::vector<std::string> Neighbours() const;

  const tree::TreeView& journal_;
  Peers& peers_;
  std::map<std::string, Heard> reports_;
  SickHosts sick_hosts_;
  size_t turn_ = 0;
};

}  // namespace coppice
