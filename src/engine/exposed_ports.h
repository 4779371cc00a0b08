#pragma once

#include <map>
#include <optional>

#include "cluster/cluster.h"

namespace coppice {

// What a cluster's exposed ports ask of its clock. Each has a listener in a guest, which outputs
// one byte as it starts and two for each call. Its client sends two back as each call ends.
//
// While a call is open, guest time is lent by the client, so that no outage runs down a caller's
// timeout. Say a guest connects at 10.00 s. The cluster may then run to 10.07 s. The client asks
// the host for more every 25 ms, and each Renew moves that end to 70 ms from the present. If the
// client is suspended at 12.00 s, the clock stops by 12.07 s, until the client is back or the host
// closes its port. None of this is an input: guests cannot tell where a run was broken off.
class ExposedPorts {
 public:
  using Listener = std::pair<uint32_t, uint64_t>;  // Its machine and its command.

  // Lends `lease` from the instant `from`. The first Renew of a listener also makes it known.
  void Renew(const Cluster& cluster, Listener listener, GuestTime from, GuestDuration lease);
  // Must be called whenever inputs have entered the cluster, or outputs have left it.
  void Update(const Cluster& cluster);

  bool empty() const { return lease_ends_.empty(); }
  // Whether a guest is talking to a server outside, so that its clock must not outrun the wall's.
  bool IsCallingOut(const Cluster& cluster) const;
  // The instant past which the cluster must not run, or GuestTime::max().
  GuestTime lease_end() const;

 private:
  std::map<Listener, std::optional<GuestTime>> lease_ends_;  // Set while a call is open.
};

}  // namespace coppice
