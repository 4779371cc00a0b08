#include "machine/x86/system/local_apic.h"

#include <algorithm>
#include <bit>

#include "machine/devices/power.h"

namespace coppice::x86 {
namespace {

enum Msr : uint32_t {
  kVersion = 0x803,
  kTaskPriority = 0x808,
  kProcessorPriority = 0x80a,
  kSpurious = 0x80f,
  kInService = 0x810,  // These three are eight registers each.
  kTriggerMode = 0x818,
  kRequested = 0x820,
  kErrorStatus = 0x828,
  kCommand = LocalApic::kCommandMsr,
  kLocalVectors = 0x832,
  kInitialCount = 0x838,
  kCurrentCount = 0x839,
  kDivider = 0x83e,
  kSelfInterrupt = 0x83f,
};

constexpr uint32_t kEnabled = 1 << 8;  // In kSpurious.
constexpr uint64_t kBusy = 1 << 12;    // In kCommand.
constexpr uint8_t kFirstVector = 16;

constexpr uint8_t ClassOf(uint8_t priority) { return priority & 0xf0; }
constexpr bool IsDeadlineMode(uint32_t timer_vector) { return (timer_vector >> 17 & 3) == 2; }

}  // namespace

void LocalApic::VectorSet::Assign(uint8_t vector, bool member) {
  const uint32_t bit = 1U << vector % 32;
  words[vector / 32] = (words[vector / 32] & ~bit) | (member ? bit : 0);
}

uint8_t LocalApic::VectorSet::Highest() const {
  for (int word = words.size() - 1; word >= 0; --word) {
    if (words[word] != 0) return 32 * word + std::bit_width(words[word]) - 1;
  }
  return 0;
}

std::optional<uint64_t> LocalApic::ReadMsr(uint32_t number) const {
  if (number - kInService < 8) return in_service_.words[number - kInService];
  if (number - kTriggerMode < 8) return level_triggered_.words[number - kTriggerMode];
  if (number - kRequested < 8) return requested_.words[number - kRequested];
  if (number - kLocalVectors < local_vectors_.size()) return local_vectors_[number - kLocalVectors];
  switch (number) {
    case kVersion: return (local_vectors_.size() - 1) << 16 | 0x14;
    case kTaskPriority: return task_priority();
    case kProcessorPriority: return ProcessorPriority();
    case kSpurious: return spurious_;
    case kCommand: return command_;
    case kErrorStatus:
    case kInitialCount:
    case kCurrentCount:
    case kDivider: return 0;
    default: return {};
  }
}

bool LocalApic::WriteMsr(uint32_t number, uint64_t value) {
  if (number != kCommand && value > UINT32_MAX) return false;
  if (number - kLocalVectors < local_vectors_.size()) {
    constexpr uint32_t kWritable = 0x7'a7ff;
    local_vectors_[number - kLocalVectors] = value & kWritable;
    SetDeadline(deadline_cycles_);
    return true;
  }
  switch (number) {
    case kTaskPriority: set_task_priority(value); return true;
    case kSpurious: spurious_ = value & 0x3ff; return true;
    case kCommand: command_ = value & ~kBusy; return true;
    case kSelfInterrupt: Request(value, /*level_triggered=*/false); return true;
    case kErrorStatus: return value == 0;
    case kInitialCount:
    case kDivider: return true;
    default: return false;
  }
}

// Only an ordinary interrupt is delivered.
bool LocalApic::Reaches(uint64_t command, uint32_t sender, uint32_t id) {
  enum Shorthand { kNone, kSelf, kAll, kOthers };
  constexpr uint64_t kDeliveryMode = 7 << 8, kLogical = 1 << 11;
  if (command & kDeliveryMode) return false;
  const uint32_t destination = command >> 32, shorthand = command >> 18 & 3;
  if (shorthand != kNone) return shorthand != (id == sender ? kOthers : kSelf);
  if (destination == UINT32_MAX) return true;
  return command & kLogical ? destination >> 16 == 0 && (destination >> id & 1) : destination == id;
}

void LocalApic::Request(uint8_t vector, bool level_triggered) {
  if (vector < kFirstVector) return;
  requested_.Assign(vector, true);
  level_triggered_.Assign(vector, level_triggered);
}

uint8_t LocalApic::ProcessorPriority() const {
  return std::max(task_priority(), ClassOf(in_service_.Highest()));
}

bool LocalApic::Interrupting() const {
  const uint8_t vector = requested_.Highest();
  return vector != 0 && (spurious_ & kEnabled) && ClassOf(vector) > ClassOf(ProcessorPriority());
}

uint8_t LocalApic::Acknowledge() {
  const uint8_t vector = requested_.Highest();
  requested_.Assign(vector, false);
  in_service_.Assign(vector, true);
  return vector;
}

std::optional<uint8_t> LocalApic::EndInterrupt() {
  const uint8_t vector = in_service_.Highest();
  in_service_.Assign(vector, false);
  if (!level_triggered_.Contains(vector)) return {};
  return vector;
}

void LocalApic::SetDeadline(uint64_t cycles) {
  deadline_cycles_ = IsDeadlineMode(local_vectors_[0]) ? cycles : 0;
}

uint64_t LocalApic::NextTimerCycles() const {
  return deadline_cycles_ == 0 ? kNever : std::min(deadline_cycles_, kNever);
}

void LocalApic::FireTimerIfDue(uint64_t now_cycles) {
  if (now_cycles < NextTimerCycles()) return;
  deadline_cycles_ = 0;
  if (!(local_vectors_[0] & kMasked)) Request(local_vectors_[0], /*level_triggered=*/false);
}

}  // namespace coppice::x86
