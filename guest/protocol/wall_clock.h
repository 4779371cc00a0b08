#pragma once

#include <cstdint>

namespace coppice::protocol {

// Moves the machine's wall clock for init and the agent. Monotonic clocks are never touched.
//
// The host always tells the sum of all shifts so far, so a message may come twice. Suppose that a
// machine was skewed by an hour, and then reboots. Init is told 1 h, and adds that. The agent is
// told 1 h when it greets the host, and adds nothing. After a jump of a day it is told 25 h, and
// adds 24 h, to whatever root may have set the clock to meanwhile.
//
// What has been added in this boot is kept in System V shared memory, which outlasts the agent and
// `rm -rf /`, and not a reboot.
class WallClock {
 public:
  WallClock();

  void ShiftTo(int64_t total_ns);

  // systemd starts by resetting a clock that is before its own release, or 15 years after it. So
  // init notes the clock, and a generator restores it. Only the first restoring does anything.
  void Note();
  void RestoreNoted();

 private:
  struct Record {
    int64_t shift_us = 0;
    int64_t noted_lead_us = 0;  // Over the monotonic clock. Zero if none is noted.
  };

  Record unshared_;  // In case root has forbidden shared memory.
  Record* record_ = &unshared_;
};

}  // namespace coppice::protocol
