#pragma once

#include <optional>
#include <ostream>
#include <string>
#include <vector>

#include "base/test_seed.h"
#include "machine/machine.h"
#include "machine/tests/dice.h"

namespace coppice {

// A way to run a machine. Its guest must not be able to tell one from another.
struct Manner {
  // Each of the translators has one cache, which all trials share.
  enum Tier {
    kInterpreter,
    kTranslator,
    kEager,    // It translates code the first time that it runs.
    kCramped,  // Eager, with so small a cache that it is often flushed.
  };

  CodeCache* code_cache() const;

  Tier tier = kInterpreter;
  // If not zero, the machine is replaced by a clone of itself, which has no caches, at random
  // instructions that are this far apart on average.
  uint64_t clone_every = 0;
  uint64_t seed = 0;
};

std::ostream& operator<<(std::ostream& out, const Manner& manner);

// One of each manner but the plain one, which is the interpreter left alone.
std::vector<Manner> OtherManners(uint64_t clone_every, uint64_t seed);

// How many rounds a randomized test runs: `usual`, times $COPPICE_ROUNDS if that is set.
uint64_t Rounds(uint64_t usual);

// A machine that is run in some manner, and all that it has sent.
class Trial {
 public:
  explicit Trial(MachineState state, Manner manner = {});

  // Runs until `limit`, or until the guest reboots, powers off or panics.
  Stop RunUntil(GuestTime limit);
  Stop RunFor(GuestDuration duration) { return RunUntil(machine_.now() + duration); }
  Stop Finish() { return RunFor(std::chrono::hours(2)); }

  Machine& machine() { return machine_; }
  Outbox& sent() { return sent_; }
  uint64_t clones() const { return clones_; }

  // The state, and all that was sent and when.
  StateFiles Record();

 private:
  void ReplaceWithClone();

  Manner manner_;
  Dice dice_;
  Machine machine_;
  // Every other original is kept for a while, so that its clone has pages to copy.
  std::optional<MachineState> original_;
  GuestTime next_clone_;
  uint64_t clones_ = 0;
  Outbox sent_;
};

// Where the records of two trials differ. It is empty if they don't.
std::string Differences(Trial& left, Trial& right);

}  // namespace coppice
