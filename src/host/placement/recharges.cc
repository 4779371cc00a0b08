#include "host/placement/recharges.h"

#include <cmath>

namespace coppice {
namespace {

bool IsFarOff(int64_t recorded, int64_t measured, int64_t slack) {
  const auto part = std::llround(Recharges::kSlackPart * static_cast<double>(measured));
  return std::abs(measured - recorded) > std::max<int64_t>(slack, part);
}

}  // namespace

void Recharges::Note(const tree::ClusterId& id, const tree::Settings& recorded,
                     const tree::Charge& measured) {
  tree::Settings recharged = recorded;
  *recharged.mutable_charge() = measured;
  const tree::Usage before = tree::UsageOf(recorded);
  tree::Usage after = tree::UsageOf(recharged);
  if (!IsFarOff(before.millicores, after.millicores, kSlackOfCluster.millicores) &&
      !IsFarOff(before.memory_bytes, after.memory_bytes, kSlackOfCluster.memory_bytes)) {
    return Forget(id);
  }
  after.Add(before, -1);
  wrong_[id] = {recorded.user(), after, measured};
}

std::map<tree::ClusterId, tree::Charge> Recharges::Due() const {
  std::map<std::string, tree::Usage> errors;
  for (const auto& [id, wrong] : wrong_) errors[wrong.user].Add(wrong.error);
  std::map<tree::ClusterId, tree::Charge> due;
  for (const auto& [id, wrong] : wrong_) {
    const tree::Usage& error = errors[wrong.user];
    if (std::abs(error.millicores) >= kSlackOfUser.millicores ||
        std::abs(error.memory_bytes) >= kSlackOfUser.memory_bytes) {
      due[id] = wrong.measured;
    }
  }
  return due;
}

}  // namespace coppice
