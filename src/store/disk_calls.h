#pragma once

// Finds a store's disk that has hung: one whose system calls neither fail nor return.
namespace coppice {

// Marks the calling thread as waiting for a store's disk. Wrap single system calls, or a few that
// move at most one pack. They may nest.
class DiskCall {
 public:
  DiskCall();
  ~DiskCall();
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;
};

// Looks at every thread, and returns how many looks in a row have seen the oldest call that is
// under way. As in base/watchdog.h, a pause of the whole process then counts as one look.
int LookAtDiskCalls();
// What that last returned.
int LastLookAtDiskCalls();

}  // namespace coppice
