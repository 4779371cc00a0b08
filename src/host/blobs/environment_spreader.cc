#include "host/blobs/environment_spreader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/blobs/environment_cache.h"
#include "host/blobs/holders.h"

namespace coppice {
namespace {

// After this the host above is taken to be stuck, and any other will do.
constexpr std::chrono::seconds kPatience{60};
// So long after a create or a fork, more forks are likely, even if every cluster is paused.
constexpr std::chrono::milliseconds kInUseFor = std::chrono::hours(1);

// Whether any host may soon be given a cluster of the environment, by a fork or a failover.
bool IsInUse(const tree::Tree& tree, const tree::Environment& environment) {
  const tree::Tree::Use use = tree.UseOf(environment.name());
  return use.running > 0 || use.latest_created_unix_ms + kInUseFor.count() > tree::NowUnixMs();
}

}  // namespace

absl::Status EnvironmentSpreader::FetchDue() {
  const auto [environments, wanted] = journal_.Read([&](const tree::Tree& tree) {
    return std::pair(tree.environments(),
                     tree.hosts().size() > 1 && !tree.IsDrained(journal_.host().name()));
  });
  std::map<std::string, WallClock::time_point> missed_since;
  absl::Status status;
  size_t held = 0;
  for (const auto& [key, environment] : environments) {
    const std::string& manifest = environment.checkpoint().manifest();
    if (storage_.Has(manifest)) {
      ++held;
      continue;
    }
    const auto is_in_use = [&](const tree::Tree& tree) { return IsInUse(tree, environment); };
    if (!wanted || environment.checkpoint().is_archived() || !journal_.Read(is_in_use)) continue;
    if (!missed_since_.contains(manifest) && Unbundle(environment)) {
      on_fetched();
      continue;
    }
    const auto since = missed_since_.try_emplace(manifest, WallClock::now()).first->second;
    missed_since[manifest] = since;

    const std::string above = WallClock::now() < since + kPatience ? HostAbove(manifest) : "";
    if (!above.empty()) {
      const absl::StatusOr<std::vector<bool>> whole = storage_.HasOn(above, {&manifest, 1});
      if (whole.ok() && !(*whole)[0]) continue;
    }
    const WallClock::time_point began = WallClock::now();
    const absl::StatusOr<uint64_t> bytes = copies_.Take(manifest, above);
    status.Update(WithContext(bytes.status(), "environment " + environment.name()));
    if (!bytes.ok()) continue;
    spdlog::info("fetched {} bytes of environment {} in {:.3f} s", *bytes, environment.name(),
                 SecondsSince(began));
    on_fetched();
  }
  missed_since_ = std::move(missed_since);
  held_ = held;
  return status;
}

bool EnvironmentSpreader::Unbundle(const tree::Environment& environment) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  const bool copied = Blocking([&] {
    return environment_cache::IsBundled(environment.key()) &&
           environment_cache::CopyOut(environment.key(), storage_.store()).ok();
  });
  return copied && storage_.Has(environment.checkpoint().manifest());
}

std::string EnvironmentSpreader::HostAbove(const std::string& manifest) const {
  std::vector<std::string> hosts =
      journal_.Read([](const tree::Tree& tree) { return holders::From(tree, ""); });
  holders::Rank(manifest, hosts);
  const size_t place = std::ranges::find(hosts, journal_.host().name()) - hosts.begin();
  return place == 0 ? "" : hosts[(place - 1) / 2];
}

}  // namespace coppice
