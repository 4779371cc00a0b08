#include "host/fleet/speculative_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr auto kCallEvery = 300ms;
// Each loads its cut into memory before its turn comes.
constexpr size_t kMaxAtOnce = 8;

// A host that is cut off only from other hosts keeps its lease, and its clusters, for ever.
WallClock::time_point WhenToGiveUp() { return WallClock::now() + timings().early_replay_kept; }

}  // namespace

void SpeculativeReplay::Begin(const peer::Warning& warning) {
  if (warning.silent_host() == journal_.host().name()) return;
  const auto [entry, is_new] = warnings_.emplace(warning.silent_host(), warning);
  if (!is_new) return;
  Spawn([this, entry] {
    Follow(entry->second);
    warnings_.erase(entry);
  });
}

std::string SpeculativeReplay::HeirOf(const tree::Node& node) const {
  const auto warning = warnings_.find(node.owner());
  if (warning == warnings_.end()) return "";
  const auto heir = warning->second.heirs().find(node.id());
  return heir != warning->second.heirs().end() ? heir->second : "";
}

void SpeculativeReplay::Follow(const peer::Warning& warning) {
  const std::string& silent = warning.silent_host();
  std::vector<tree::ClusterId> own;
  for (const auto& [id, heir] : warning.heirs()) {
    if (heir == journal_.host().name()) own.push_back(id);
  }
  std::optional retained(replayer_.Retain());
  if (BugPlanted("failover.drop_early_replays")) retained.reset();
  bool is_silent = true;
  const auto is_wanted = [&](const tree::ClusterId& id) {
    return IsPending(id, is_silent ? silent : "");
  };
  size_t next = 0;
  InParallel(1 + std::min(own.size(), kMaxAtOnce), [&](size_t fiber) {
    if (fiber == 0) {
      AwaitEndOfSilence(silent);
      is_silent = false;
      return;
    }
    while (next < own.size()) {
      const tree::ClusterId& id = own[next++];
      if (!is_wanted(id)) continue;
      const absl::Status status = Replay(id, [&] { return is_wanted(id); });
      if (status.ok() || !is_wanted(id)) continue;
      spdlog::info("cannot replay {} ahead of its adoption: {}", id, std::string(status.message()));
    }
  });
  for (const WallClock::time_point limit = WhenToGiveUp();
       WallClock::now() < limit && std::ranges::any_of(own, is_wanted);) {
    Sleep(kCallEvery);
  }
}

// It ends when the host answers, or has lost its lease and every cluster that was running.
void SpeculativeReplay::AwaitEndOfSilence(const std::string& host) {
  const auto suspected = peers_.Suspect(host);
  const auto matters = [&](const tree::Tree& tree) {
    return tree.IsAlive(host) || tree.RunningOn(host).machines > 0;
  };
  const WallClock::time_point limit = WhenToGiveUp();
  for (WallClock::time_point now; (now = WallClock::now()) < limit;) {
    if (!journal_.Read(matters) || peers_.Answers(host, kCallEvery)) return;
    Sleep(now + kCallEvery - WallClock::now());
  }
}

bool SpeculativeReplay::IsPending(const tree::ClusterId& id, const std::string& silent) const {
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  if (!node.ok() || !node->settings().quarantined().empty()) return false;
  if (node->owner() != journal_.host().name()) return node->owner() == silent;
  return cluster_table_.Find(id) == nullptr && cluster_table_.LastFailure(id).ok();
}

absl::Status SpeculativeReplay::Replay(const tree::ClusterId& id,
                                       const std::function<bool()>& still_wanted) {
  ASSIGN_OR_RETURN(const tree::Life life, journal_.LifeNow(id));
  ASSIGN_OR_RETURN(const tree::Position horizon,
                   WithEtcd([&] { return journal_.RecordedHorizon(id); }));
  RETURN_IF_ERROR(replayer_
                      .Reach(std::shared_ptr(engine_),
                             {.life = life, .until = horizon, .recovery = still_wanted})
                      .status());
  ++replayed_;
  return absl::OkStatus();
}

}  // namespace coppice
