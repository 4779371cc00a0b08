#include "engine/stalled_agents.h"

#include "machine/devices/agent_port.h"

namespace coppice {
namespace {

// If the agent is not reading, a number that stays the same for as long as it reads nothing.
std::optional<uint64_t> PlaceOfStall(const Cluster& cluster, int member) {
  const Machine& machine = cluster.machine(member);
  if (machine.power() != Power::kOn) return std::nullopt;
  if (!cluster.agent(member).greeted) return UINT64_MAX;
  return AgentPort::StalledAt(machine.state());
}

}  // namespace

GuestTime StalledAgents::NextLook(GuestTime now) {
  return now - now.time_since_epoch() % kLookEvery + kLookEvery;
}

bool StalledAgents::AnyIsStalled(const Cluster& cluster) {
  for (int i = 0; i < cluster.size(); ++i) {
    if (!cluster.agent(i).commands.empty() && PlaceOfStall(cluster, i)) return true;
  }
  return false;
}

void StalledAgents::Look(const Cluster& cluster, engine::Event& event) {
  const GuestTime now = cluster.now();
  // A cluster is first seen at an instant that its siblings need not share.
  if (next_look_ == GuestTime()) next_look_ = NextLook(now);
  if (now < next_look_ || !cluster.at_rest()) return;
  next_look_ = NextLook(now);

  for (int i = 0; i < cluster.size(); ++i) {
    const std::optional<uint64_t> place = PlaceOfStall(cluster, i);
    std::optional<Stall>& stall = stalls_[i];
    if (!place) {
      stall.reset();
      continue;
    }
    if (!stall || stall->place != *place) stall = Stall{*place, now};
    if (now - stall->since < (cluster.agent(i).greeted ? kLongestStall : kLongestBoot)) continue;
    for (const auto& [number, command] : cluster.agent(i).commands) {
      engine::Event::Unanswered& unanswered = *event.add_unanswered();
      unanswered.set_machine(i);
      unanswered.set_command(number);
      reported_.push_back(unanswered);
    }
  }
}

bool StalledAgents::AwaitsDaemon(const Cluster& cluster) {
  std::erase_if(reported_, [&](const engine::Event::Unanswered& each) {
    return cluster.FindCommand(each.machine(), each.command()) == nullptr;
  });
  return !reported_.empty();
}

}  // namespace coppice
