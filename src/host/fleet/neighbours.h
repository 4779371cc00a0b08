#pragma once

#include <map>
#include <string>

#include "host/fleet/peers.h"

namespace coppice {

// Knows how much more or less some other hosts use than the tree suggests. It asks a fixed number,
// the next by name, so that the traffic does not grow with the square of the fleet.
class Neighbours {
 public:
  Neighbours(const tree::Journal& journal, Peers& peers) : journal_(journal), peers_(peers) {}

  // Asks the next few in turn, unless this host runs nothing that could be forked.
  void AskSome();
  void Note(const std::string& host, const peer::Demand& excess);
  // Nothing, if the host has not been heard from lately.
  peer::Demand ExcessOf(const std::string& host) const;

 private:
  struct Report {
    WallClock::time_point heard;
    double machines = 0;  // That were running there.
    peer::Demand excess;
  };

  double MachinesOn(const std::string& host) const;

  const tree::Journal& journal_;
  Peers& peers_;
  std::map<std::string, Report> reports_;
  size_t turn_ = 0;
};

}  // namespace coppice
