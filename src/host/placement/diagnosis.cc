#include "host/placement/diagnosis.h"

#include <algorithm>

namespace coppice {
namespace {

constexpr size_t kFailuresOfTheSick = 5;
constexpr std::chrono::seconds kShortestRecovery{10};
constexpr std::chrono::seconds kLongestRecovery{160};
constexpr std::chrono::minutes kRelapseWithin{5};

}  // namespace

std::string_view NameOf(Sickness sickness) {
  switch (sickness) {
    case Sickness::kRestarts: return "restarts";
    case Sickness::kPauses: return "pauses";
    case Sickness::kStolenCpu: return "stolen_cpu";
    case Sickness::kLink: return "link";
    case Sickness::kDisk: return "disk";
  }
  return "";
}

void Diagnosis::NoteCheck(Sickness sickness, bool has_failed, TimePoint now) {
  std::bitset<10>& failures = RecordOf(sickness).failures;
  (failures <<= 1)[0] = has_failed;
  if (has_failed && failures.count() >= kFailuresOfTheSick) {
    Declare(sickness, kShortestRecovery, now);
  }
}

void Diagnosis::Declare(Sickness sickness, WallClock::duration least, TimePoint now) {
  Record& record = RecordOf(sickness);
  if (now >= record.sick_until) {
    const bool is_relapse = now < record.sick_until + kRelapseWithin;
    record.recovery =
        is_relapse ? std::min<WallClock::duration>(2 * record.recovery, kLongestRecovery) : least;
  }
  record.sick_until = now + record.recovery;
}

std::optional<Sickness> Diagnosis::At(TimePoint now) const {
  for (const Sickness sickness : kSicknesses) {
    if (now < RecordOf(sickness).sick_until) return sickness;
  }
  return std::nullopt;
}

bool Diagnosis::IsSuspected(Sickness sickness, TimePoint now) const {
  return RecordOf(sickness).failures.any() && now >= RecordOf(sickness).sick_until;
}

}  // namespace coppice
