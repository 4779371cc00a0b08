#include "host/recovery/quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"

namespace coppice {
namespace {

// The wall time, without the steps that it has taken since the first call.
int64_t SteadyUnixMs() {
  const auto steady = std::chrono::steady_clock::now().time_since_epoch();
  const int64_t steady_ms = std::chrono::floor<std::chrono::milliseconds>(steady).count();
  static const int64_t kOffsetMs = tree::NowUnixMs() - steady_ms;
  return steady_ms + kOffsetMs;
}

int64_t WallStepsMs() { return tree::NowUnixMs() - SteadyUnixMs(); }

}  // namespace

Quarantine::Quarantine(tree::TreeStore& journal, std::filesystem::path file)
    : journal_(journal), file_(std::move(file)) {
  std::istringstream lines(ReadFile(file_).value_or(""));
  for (Crash crash; lines >> crash.unix_ms >> crash.group_id;) {
    crash.unix_ms -= WallStepsMs();  // The file has wall times, since only those outlast a reboot.
    crashes_.push_back(crash);
  }
}

void Quarantine::Blame(const tree::ClusterId& id, const absl::Status& crash) {
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  if (!node.ok() || Holds(*node)) return;
  const int64_t now_ms = SteadyUnixMs();
  std::erase_if(crashes_, [&](const Crash& earlier) {
    return std::chrono::milliseconds(std::abs(now_ms - earlier.unix_ms)) > kRememberedFor;
  });
  crashes_.push_back({now_ms, node->group_id()});
  if (unsaved_++ == 0) Spawn([this] { SaveCrashes(); });
  if (std::ranges::count(crashes_, node->group_id(), &Crash::group_id) < kCrashes) return;

  unrecorded_.insert(id);
  Spawn([this, life = tree::LifeOf(*node),
         why = fmt::format("while it ran on host {}, {}", journal_.host().name(),
                           std::string(crash.message()))] { Record(life, why); });
}

void Quarantine::SaveCrashes() {
  while (const int count = unsaved_) {
    std::string text;
    for (const Crash& crash : crashes_)
      text += fmt::format("{} {}\n", crash.unix_ms + WallStepsMs(), crash.group_id);
    const absl::Status saved = Blocking([&] { return WriteFileAtomically(file_, text); });
    if (!saved.ok()) spdlog::warn("cannot save the count of crashes: {}", saved.ToString());
    unsaved_ -= count;
  }
}

// It is paused too, so that no host reserves room for it to run.
void Quarantine::Record(const tree::Life& life, const std::string& why) {
  const auto edit = [&](tree::Settings& settings) {
    settings.set_quarantined(PrintableText(why));
    settings.set_paused(true);
  };
  while (true) {
    const absl::Status status = WithEtcd([&] { return journal_.UpdateLife(life, edit); });
    if (status.ok()) spdlog::error("cluster {} is quarantined: {}", life.id, why);
    if (status.ok() || absl::IsNotFound(status)) break;
    Sleep(kHealthCheckEvery);
  }
  unrecorded_.erase(life.id);
  recorded_.Notify();
}

bool Quarantine::Holds(const tree::Node& node) const {
  return !node.settings().quarantined().empty() || unrecorded_.contains(node.id());
}

absl::Status Quarantine::Refuse(const tree::ClusterId& id) {
  if (!recorded_.AwaitFor(kHealthCheckEvery, [&] { return !unrecorded_.contains(id); })) {
    return absl::UnavailableError(
        fmt::format("cluster {} crashed the engine, and is being quarantined", id));
  }
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(id));
  return CheckNotQuarantined(node);
}

absl::Status CheckNotQuarantined(const tree::Node& node) {
  if (node.settings().quarantined().empty()) return absl::OkStatus();
  return Refuse(v1::Error::QUARANTINED,
                "cluster {0} is quarantined, because it keeps crashing its host's engine: {1}. "
                "Nothing is lost. Prune it, or bring it back paused with `coppice release {0}`",
                node.id(), node.settings().quarantined());
}

}  // namespace coppice
