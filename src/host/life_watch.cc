#include "host/life_watch.h"

#include <algorithm>
#include <map>

namespace coppice {
namespace {

// Soon, since a host may be killed just after its first answer, which follows a recovery.
constexpr std::chrono::milliseconds kLookAtRecoveryEvery{5};
constexpr std::chrono::milliseconds kLookAtCommandsEvery{250};

}  // namespace

LifeWatch::LifeWatch(ShortLives lives, const ClusterTable& table, tree::Journal& journal)
    : lives_(std::move(lives)), table_(table), journal_(journal), inherited_(table.Hosted()) {
  Spawn([this] { Watch(); });
}

void LifeWatch::NoteWorkForClient() {
  has_worked_ = true;
  worked_.Notify();
}

// A cluster that is lost or quarantined would be so on any host.
bool LifeWatch::AwaitsRecovery(const tree::ClusterId& id) const {
  if (table_.Find(id) != nullptr || table_.IsUnloaded(id)) return false;
  if (absl::IsDataLoss(table_.LastFailure(id))) return false;
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  return node.ok() && node->owner() == journal_.host().name() && CheckNotQuarantined(*node).ok();
}

void LifeWatch::Watch() {
  if (inherited_.empty()) return SetCount(0);
  const uint64_t count = Blocking([&] { return lives_.count(); });
  SetCount(count + ShortLives::kWeightWhileRecovering - 1);
  for (const tree::ClusterId& id : inherited_) {
    while (AwaitsRecovery(id)) Sleep(kLookAtRecoveryEvery);
  }
  SetCount(count);
  worked_.Await([&] { return has_worked_; });
  AwaitRunningCommands();
  SetCount(0);
}

void LifeWatch::AwaitRunningCommands() const {
  const auto running_in = [&](const tree::ClusterId& id) {
    const LoadedClusterPtr cluster = table_.Find(id);
    return cluster ? cluster->tasks().RunningExecs() : std::vector<TaskLog::TaskKey>();
  };
  std::map<tree::ClusterId, std::vector<TaskLog::TaskKey>> awaited;
  for (const tree::ClusterId& id : inherited_) awaited[id] = running_in(id);
  const auto have_ended = [&](const auto& cluster) {
    const std::vector<TaskLog::TaskKey> now = running_in(cluster.first);
    return std::ranges::find_first_of(now, cluster.second) == now.end();
  };
  for (std::erase_if(awaited, have_ended); !awaited.empty(); std::erase_if(awaited, have_ended)) {
    Sleep(kLookAtCommandsEvery);
  }
}

void LifeWatch::SetCount(uint64_t count) const {
  Blocking([&] {
    lives_.Set(count);
    return true;
  });
}

}  // namespace coppice
