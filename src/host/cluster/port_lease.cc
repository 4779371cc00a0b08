#include "host/cluster/port_lease.h"

#include <algorithm>

namespace coppice {

PortLease::Clock::duration PortLease::Renew(Clock::time_point now, Clock::duration period,
                                            bool has_open_call) {
  auto sorted = gaps_;
  std::ranges::sort(sorted);
  const Clock::duration lease = kSlack + 2 * (period + sorted[sorted.size() / 2]);

  // A call that is open at a host's first renewal has come through a recovery or a move.
  const Clock::duration gap = answered_at_ ? now - *answered_at_ : kLongestSettling;
  if (answered_at_) {
    std::ranges::rotate(gaps_, gaps_.begin() + 1);
    gaps_.back() = gap;
  }
  if (!has_open_call) return {};
  if (gap > lease) {
    settled_at_ = std::max(settled_at_, now + std::min<Clock::duration>(gap, kLongestSettling));
  }
  return now < settled_at_ ? Clock::duration() : lease;
}

}  // namespace coppice
