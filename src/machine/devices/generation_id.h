#pragma once

#include "machine/devices/rng.h"

namespace coppice {

// Linux's "vmgenid": sixteen read-only bytes that change at each reseed, and an interrupt that says
// so. The kernel then rekeys its own generator, whether or not an agent is running.
class GenerationId {
 public:
  static constexpr uint64_t kBytes = 16;
  static constexpr bool ExistsIn(uint32_t machine_version) { return machine_version >= 5; }

  void NoteReseed() { unread_ = 1; }
  // The id follows from the stream's seed. Reading its first byte ends the interrupt.
  uint64_t Load(uint64_t offset, unsigned bytes, const RandomStream& random);

  // Linux's driver enables the interrupt before it is ready for one, so the interrupt waits until
  // the kernel has started. That shows in the disk's driver, which is a module that init loads.
  bool Interrupting(const VirtioState& disk) const { return unread_ != 0 && disk.status != 0; }

 private:
  uint64_t unread_ = 0;
};

}  // namespace coppice
