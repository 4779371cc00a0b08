#pragma once

#include <thread>

#include "base/file_descriptor.h"
#include "engine/budget.h"
#include "machine/code_cache.h"
#include "pages/pool.h"

namespace coppice {

// What the kernel says that this process and its parent hold in RAM. It opens its files when it is
// made, so it goes on working once the process is confined.
class ResidentMemory {
 public:
  ResidentMemory();
  uint64_t bytes() const;

 private:
  FileDescriptor engine_;
  FileDescriptor daemon_;
};

// Keeps the budget's figures current, and the pool's spare memory at what is likely to be needed.
// The thread that does the latter also has translated code moved to huge pages.
//
// Only the pool counts its own bytes. All the rest, in both processes, is what the kernel reports
// less the pool, so no cache or queue can be forgotten, nor the allocator's waste.
class Meter {
 public:
  Meter(Pool& pool, Budget& budget, CodeCache* code_cache, ResidentMemory resident);

  void Measure();

 private:
  void KeepMeasuring(const std::stop_token& stop);
  void KeepSpares(const std::stop_token& stop);

  Pool& pool_;
  Budget& budget_;
  CodeCache* const code_cache_;
  const ResidentMemory resident_;
  std::jthread measuring_;
  std::jthread sparing_;
};

}  // namespace coppice
