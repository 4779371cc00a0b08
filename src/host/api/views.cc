#include "host/api/views.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/not_found.h"
#include "cluster/shape.h"
#include "host/api/users.h"
#include "host/rpc/errors.h"
#include "tree/processors.h"
#include "tree/versions.h"

namespace coppice::api {

void SetTimeToLive(tree::Settings& settings, uint64_t ttl_us) {
  constexpr uint64_t kLongestMs = std::chrono::milliseconds(std::chrono::years(1000)).count();
  const auto ttl_ms = static_cast<int64_t>(std::clamp<uint64_t>(ttl_us / 1000, 1, kLongestMs));
  settings.set_ttl_ms(ttl_us == 0 ? 0 : ttl_ms);
  settings.set_expires_unix_ms(ttl_us == 0 ? 0 : tree::NowUnixMs() + ttl_ms);
  settings.clear_due_ms();
}

void ExtendTimeToLive(tree::Settings& settings, uint64_t ttl_us) {
  const int64_t expires_unix_ms = settings.expires_unix_ms();
  const int64_t due_ms = settings.due_ms();
  if (expires_unix_ms == 0) return;
  SetTimeToLive(settings, ttl_us);
  if (ttl_us == 0) return;
  settings.set_expires_unix_ms(std::max(settings.expires_unix_ms(), expires_unix_ms));
  settings.set_due_ms(due_ms);  // The journal keeps the later of the two, by its own clock.
}

absl::StatusOr<tree::Settings> SettingsFrom(const v1::Settings& settings,
                                            const tree::Node* parent) {
  constexpr GuestDuration kDefaultHistory = std::chrono::minutes(10);

  if (!v1::Clock_IsValid(settings.clock())) {
    return Refuse(v1::Error::INVALID_REQUEST, "the clock must be live or stepped");
  }
  if (settings.unrecorded() && parent == nullptr) {
    return Refuse(v1::Error::INVALID_REQUEST, "only a fork can be unrecorded");
  }
  if (!settings.user().empty()) RETURN_IF_ERROR(CheckUserName(settings.user()));
  tree::Settings record;
  record.set_unrecorded(settings.unrecorded());
  if (parent != nullptr) record.set_user(parent->settings().user());
  if (settings.has_user()) record.set_user(settings.user());
  record.set_recordings_of(parent != nullptr ? parent->settings().recordings_of() : record.user());
  record.set_paused(settings.paused());
  record.set_stepped(parent != nullptr && parent->settings().stepped());
  if (settings.clock() != v1::CLOCK_DEFAULT) {
    record.set_stepped(settings.clock() == v1::CLOCK_STEPPED);
  }
  record.set_history_ns(parent ? parent->settings().history_ns() : kDefaultHistory.count());
  if (settings.has_history_ns()) {
    record.set_history_ns(std::min(settings.history_ns(), ToNs(kEndOfTime)));
  }
  record.set_may_move(settings.hosts().empty() && !settings.unrecorded());
  record.set_idle_limit_us(std::min(settings.idle_us(), kLongestWaitUs));
  SetTimeToLive(record, settings.ttl_us());
  *record.mutable_labels() = settings.labels();
  return record;
}

GroupPlacer::PlacementRequest PlacementRequestFor(tree::Node like, uint32_t count,
                                                  const v1::Settings& asked,
                                                  const tree::Settings& settings) {
  const bool live = !settings.paused() && !settings.stepped();
  return {.like = std::move(like),
          .count = count,
          .user = settings.user(),
          .paused = settings.paused(),
          .hosts = {asked.hosts().begin(), asked.hosts().end()},
          .live_cores = live ? std::optional<double>(settings.inherited_cores()) : std::nullopt,
          .expected = settings.expected(),
          // A rollout is scored in one stepped copy, and must be, so that it can be pruned.
          .need_disk = live || (!settings.paused() && count > 1)};
}

absl::StatusOr<uint32_t> MachineIndex(const tree::Node& node, const std::string& machine) {
  const auto found = std::ranges::find(node.machines(), machine);
  if (found != node.machines().end()) return found - node.machines().begin();
  return MachineNotFound(fmt::format("cluster {} has no machine '{}'. Its machines are {}",
                                     node.id(), machine, fmt::join(node.machines(), ", ")));
}

v1::Cluster Describe(const tree::Tree& tree, const tree::Node& node) {
  v1::Cluster cluster;
  cluster.set_id(node.id());
  cluster.set_parent_id(node.parent_id());
  cluster.set_group_id(node.group_id());
  cluster.set_environment(node.environment());
  *cluster.mutable_machines() = node.machines();
  cluster.set_host(node.owner());
  if (const auto owner = tree.hosts().find(node.owner()); owner != tree.hosts().end()) {
    cluster.set_host_address(owner->second.address());
  }
  cluster.set_epoch(node.epoch());
  cluster.set_machine_version(tree::MachineVersionOf(node));
  cluster.set_arch(std::string(NameOf(tree::ArchitectureOf(node))));
  cluster.set_clock(node.settings().stepped() ? v1::CLOCK_STEPPED : v1::CLOCK_LIVE);
  cluster.set_paused(node.settings().paused());
  cluster.set_is_protected(node.settings().is_protected());
  cluster.set_quarantined(node.settings().quarantined());
  cluster.set_unrecorded(node.settings().unrecorded());
  cluster.set_user(node.settings().user());
  cluster.set_shared(node.settings().shared());
  cluster.set_pruned(node.pruned());
  *cluster.mutable_labels() = node.settings().labels();
  cluster.set_generation(node.generation());
  cluster.set_created_us(node.created_unix_ms() * 1000);
  cluster.set_expires_us(node.settings().expires_unix_ms() * 1000);
  return cluster;
}

v1::Cluster Describe(const tree::Tree& tree, const tree::ClusterId& id) {
  if (const tree::Node* node = tree.Find(id)) return Describe(tree, *node);
  v1::Cluster collected;
  collected.set_id(id);
  collected.set_pruned(true);
  return collected;
}

v1::Moment Describe(const tree::Position& position) {
  v1::Moment moment;
  moment.set_instant_ns(position.instant_ns());
  moment.set_input_count(position.inputs());
  return moment;
}

absl::StatusOr<v1::ForkReply> DescribeFork(const tree::TreeView& journal,
                                           const v1::ForkRequest& request,
                                           const tree::Group& group) {
  if (group.parent_id() != request.cluster() ||
      std::cmp_not_equal(group.members_size(), request.count())) {
    return tree::RequestIdReused(request.request_id());
  }
  v1::ForkReply reply;
  *reply.mutable_cut() = Describe(group.cut());
  reply.set_frames_in_flight(group.frames_in_flight());
  journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : group.members()) {
      *reply.add_clusters() = Describe(tree, id);
    }
  });
  return reply;
}

}  // namespace coppice::api
