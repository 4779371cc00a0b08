#include "machine/tests/trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "machine/code_cache.h"

namespace coppice {

CodeCache* Manner::code_cache() const {
  static const std::unique_ptr<CodeCache> caches[] = {
      nullptr, CodeCache::Create({}), CodeCache::Create({.eager = true}),
      CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true})};
  return caches[tier].get();
}

std::ostream& operator<<(std::ostream& out, const Manner& manner) {
  constexpr const char* kTiers[] = {"interpreter", "translator", "eager", "cramped"};
  return out << kTiers[manner.tier] << ", cloned every " << manner.clone_every;
}

std::vector<Manner> OtherManners(uint64_t clone_every, uint64_t seed) {
  return {{Manner::kInterpreter, clone_every, seed},
          {Manner::kTranslator},
          {Manner::kEager},
          {Manner::kCramped, clone_every, seed + 1}};
}

uint64_t Rounds(uint64_t usual) {
  const char* const factor = std::getenv("COPPICE_ROUNDS");
  return factor != nullptr ? static_cast<uint64_t>(usual * std::stod(factor)) : usual;
}

Trial::Trial(MachineState state, Manner manner)
    : manner_(manner),
      dice_(manner.seed),
      machine_(std::move(state), manner.code_cache()),
      next_clone_(manner.clone_every == 0 ? GuestTime::max() : machine_.now()) {}

Stop Trial::RunUntil(GuestTime limit) {
  for (;;) {
    if (machine_.now() >= next_clone_) ReplaceWithClone();
    const Stop stop = machine_.RunUntil(std::min(limit, next_clone_));
    Outbox outbox = std::exchange(machine_.outbox(), {});
    sent_.console += outbox.console;
    sent_.agent += outbox.agent;
    std::ranges::move(outbox.frames, std::back_inserter(sent_.frames));
    if (stop == Stop::kOutboxFull) continue;
    if (stop != Stop::kReachedLimit || machine_.now() == limit) return stop;
  }
}

void Trial::ReplaceWithClone() {
  MachineState state = machine_.Clone();
  original_.reset();
  if (++clones_ % 2 == 0) original_ = state;
  machine_ = Machine(std::move(state), manner_.code_cache());

  const GuestDuration gap(dice_.Between(1, 2 * manner_.clone_every - 1));
  const bool idle_for_ever = machine_.next_activity() > GuestTime::max() - gap;
  next_clone_ =
      (idle_for_ever ? machine_.now() + std::chrono::seconds(1) : machine_.next_activity()) + gap;
}

StateFiles Trial::Record() {
  std::string frames;
  for (const auto& [when, bytes] : sent_.frames) frames += fmt::format("{}:{}", ToNs(when), bytes);
  StateFiles files = {{"console", sent_.console}, {"agent", sent_.agent}, {"frames", frames}};
  AddStateFiles(machine_.Clone(), "", files);
  return files;
}

std::string Differences(Trial& left, Trial& right) {
  const StateFiles a = left.Record(), b = right.Record();
  if (Digest(a) == Digest(b)) return "";
  std::string text = "the digests differ";
  for (const FileDifference& file : Diff(a, b)) {
    text += fmt::format("; {} from byte {:#x}", file.name, file.first_offset_bytes);
  }
  return text;
}

}  // namespace coppice
