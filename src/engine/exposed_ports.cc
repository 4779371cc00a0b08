#include "engine/exposed_ports.h"

#include "base/fault_point.h"

namespace coppice {
namespace {

// Time for the client to hear of a first call, and to ask for more.
constexpr GuestDuration kFirstLease = std::chrono::milliseconds(70);

GuestTime WindowStart(const Cluster& cluster, GuestTime time) {
  return time - time.time_since_epoch() % cluster.window();
}

// Null once it has ended.
const AgentState::Command* FindListener(const Cluster& cluster, ExposedPorts::Listener listener) {
  const auto [machine, command] = listener;
  if (cluster.FindCommand(machine, command) == nullptr) return nullptr;
  return &cluster.agent(static_cast<int>(machine)).commands.at(command);
}

// It counts the client's bytes that have yet to reach the guest, as the host does.
bool HasOpenCall(const AgentState::Command& listener) {
  const saved::CommandProgress& progress = listener.progress;
  return progress.output_received() > progress.input_sent() + listener.input.size() + 1;
}

}  // namespace

void ExposedPorts::Renew(const Cluster& cluster, Listener listener, GuestTime from,
                         GuestDuration lease) {
  if (BugPlanted("pacer.ignores_listeners")) return;
  std::optional<GuestTime>& end = lease_ends_[listener];
  end = std::max(end.value_or(GuestTime()), WindowStart(cluster, from + lease));
  Update(cluster);
}

void ExposedPorts::Update(const Cluster& cluster) {
  std::erase_if(lease_ends_, [&](const auto& each) { return !FindListener(cluster, each.first); });
  // A new listener needs guest time to take its port over, perhaps from a client that has died.
  const bool is_one_starting = std::ranges::any_of(lease_ends_, [&](const auto& each) {
    return FindListener(cluster, each.first)->progress.output_received() == 0;
  });
  for (auto& [listener, end] : lease_ends_) {
    if (is_one_starting || !HasOpenCall(*FindListener(cluster, listener))) {
      end.reset();
    } else if (!end) {
      end = WindowStart(cluster, cluster.now() + kFirstLease);
    }
  }
}

bool ExposedPorts::IsCallingOut(const Cluster& cluster) const {
  return std::ranges::any_of(lease_ends_, [&](const auto& each) {
    const AgentState::Command* listener = FindListener(cluster, each.first);
    return listener != nullptr &&
           listener->progress.output_received() > listener->progress.input_sent() + 1;
  });
}

GuestTime ExposedPorts::lease_end() const {
  GuestTime earliest = GuestTime::max();
  for (const auto& [listener, end] : lease_ends_)
    earliest = std::min(earliest, end.value_or(earliest));
  return earliest;
}

}  // namespace coppice
