#include "engine/stalled_agents.h"

#include "engine/wall_clock.h"
#include "protocol/frame.h"

namespace coppice {
namespace {

// If the agent is not reading, a number that stays the same for as long as it reads nothing.
std::optional<uint64_t> PlaceOfStall(const Cluster& cluster, int member) {
  const Machine& machine = cluster.machine(member);
  if (machine.power() != Power::kOn) return std::nullopt;
  if (!cluster.agent(member).greeted) return UINT64_MAX;
  return machine.state().AgentStalledAt();
}

// The place of an agent that has nothing to read, and would not read it.
constexpr uint64_t kDeafInCopy = UINT64_MAX - 1;

enum class Trial { kReads, kDeaf, kBusy, kUnknown };

constexpr GuestDuration kStep = std::chrono::microseconds(100);

bool Ping(Machine& copy) {
  std::string ping;
  protocol::AppendFrame(protocol::Type::kPing, 0, "", ping);
  return copy.DeliverToAgent(ping) > 0;
}

// Sends a ping to a copy of the machine. An agent that could run would do so before its machine
// idles, so only a copy that idles with the ping unread shows it to be deaf.
Trial TryAgentInCopy(MachineState state) {
  using namespace std::chrono_literals;
  constexpr GuestDuration kIdleEnough = 1ms, kLongestTrial = 5ms;
  constexpr uint64_t kMaxPages = 64_MiB / kPageBytes;

  Machine copy(std::move(state));
  if (!Ping(copy)) return Trial::kUnknown;
  const GuestTime end = std::min(copy.now() + kLongestTrial, copy.state().end_of_time());
  const GuestDuration idle_before = copy.idle_time();
  const uint64_t page_limit = copy.pages_allocated() + kMaxPages;
  while (copy.now() + kStep <= end && copy.pages_allocated() < page_limit) {
    const Stop stop = copy.RunUntil(copy.now() + kStep, page_limit - copy.pages_allocated());
    if (stop != Stop::kReachedLimit) break;
    if (!copy.state().AgentStalledAt()) return Trial::kReads;
    if (copy.idle_time() - idle_before >= kIdleEnough) return Trial::kDeaf;
  }
  return Trial::kBusy;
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

void StalledAgents::Look(Cluster& cluster, engine::Event& event) {
  const GuestTime now = cluster.now();
  // A cluster is first seen at an instant that its siblings need not share.
  if (next_look_ == GuestTime()) next_look_ = NextLook(now);
  if (now < next_look_ || !cluster.at_rest() || has_long_trial()) return;
  next_look_ = NextLook(now);

  for (int i = 0; i < cluster.size(); ++i) {
    std::optional<uint64_t> place = PlaceOfStall(cluster, i);
    std::optional<Stall>& stall = stalls_[i];
    const bool seems_deaf = stall && stall->place == kDeafInCopy;
    const bool trial_is_due = seems_deaf || now.time_since_epoch() % kTryEvery < kLookEvery;
    bool is_busy = false;
    if (!place && trial_is_due && !cluster.agent(i).commands.empty()) {
      const Trial trial = TryAgentInCopy(cluster.CloneMachine(i));
      if (trial == Trial::kUnknown && seems_deaf) {
        stall->since += kLookEvery;  // This second counts neither way.
        continue;
      }
      is_busy = trial == Trial::kBusy;
      if (trial == Trial::kDeaf || is_busy) place = kDeafInCopy;
    }
    if (!place) {
      stall.reset();
      continue;
    }
    if (!stall || stall->place != *place) stall = Stall{*place, now};
    stall->is_in_doubt |= is_busy;
    if (now - stall->since < (cluster.agent(i).greeted ? kLongestStall : kLongestBoot)) continue;
    if (!stall->is_in_doubt) {
      Report(cluster, i, event);
    } else if (Machine copy(cluster.CloneMachine(i)); Ping(copy)) {
      const GuestTime end = std::min(copy.now() + kLongTrial, copy.state().end_of_time());
      long_trials_.push_back({i, copy.Clone(), end});
    }
  }
}

// Where a run is broken off is invisible to the copy, so siblings decide alike.
uint64_t StalledAgents::ContinueLongTrial(const Cluster& cluster, CodeCache* code_cache,
                                          uint64_t page_allowance, engine::Event& event) {
  const WallTime turn_end = WallClock::now() + std::chrono::milliseconds(4);
  const int member = long_trials_.back().member;
  const GuestTime end = long_trials_.back().end;
  Machine copy(std::move(long_trials_.back().copy), code_cache);
  long_trials_.pop_back();
  const uint64_t pages_before = copy.pages_allocated();
  const auto pages = [&] { return copy.pages_allocated() - pages_before; };

  Stop stop = Stop::kReachedLimit;
  do {
    stop = copy.RunUntil(std::min(copy.now() + kStep, end), page_allowance - pages());
    const bool has_ended = stop == Stop::kRebooted || copy.power() != Power::kOn;
    if (has_ended || !copy.state().AgentStalledAt()) {
      stalls_[member].reset();
      return pages();
    }
  } while (stop == Stop::kReachedLimit && copy.now() < end && pages() < page_allowance &&
           WallClock::now() < turn_end);

  if (copy.now() < end) {
    long_trials_.push_back({member, copy.Clone(), end});
  } else {
    Report(cluster, member, event);
  }
  return pages();
}

void StalledAgents::Report(const Cluster& cluster, int member, engine::Event& event) {
  for (const auto& [number, command] : cluster.agent(member).commands) {
    engine::Event::Unanswered& unanswered = *event.add_unanswered();
    unanswered.set_machine(member);
    unanswered.set_command(number);
    reported_.push_back(unanswered);
  }
}

engine::AgentStalls StalledAgents::Save(const Cluster& cluster) {
  engine::AgentStalls all;
  for (int i = 0; i < cluster.size(); ++i) {
    const std::optional<Stall>& stall = stalls_[i];
    if (!stall) continue;
    engine::AgentStalls::Stall& saved = *all.add_stalls();
    saved.set_machine(i);
    saved.set_place(stall->place);
    saved.set_since_ns(ToNs(stall->since));
    saved.set_in_doubt(stall->is_in_doubt);
  }
  const bool is_look_due = !all.stalls().empty() && cluster.now() >= next_look_;
  all.set_look_is_unfinished(AwaitsDaemon(cluster) || has_long_trial() || is_look_due);
  return all;
}

void StalledAgents::AddNews(const Cluster& cluster, engine::Event& event) {
  engine::AgentStalls news = Save(cluster);
  if (std::string bytes = news.SerializeAsString(); bytes != last_news_) {
    last_news_ = std::move(bytes);
    *event.mutable_agent_stalls() = std::move(news);
  }
}

void StalledAgents::Restore(const engine::AgentStalls& saved, GuestTime now) {
  for (const engine::AgentStalls::Stall& each : saved.stalls()) {
    const GuestTime since = GuestTimeFromNs(std::min(each.since_ns(), ToNs(now)));
    stalls_[each.machine() % kMaxMembers] = Stall{each.place(), since, each.in_doubt()};
  }
  next_look_ = saved.look_is_unfinished() ? now : NextLook(now);
  last_news_ = saved.SerializeAsString();
}

void StalledAgents::Forget(uint32_t member) {
  const int index = static_cast<int>(member % kMaxMembers);
  stalls_[index].reset();
  std::erase_if(long_trials_, [&](const LongTrial& trial) { return trial.member == index; });
}

std::vector<const PageTree*> StalledAgents::trees() const {
  std::vector<const PageTree*> trees;
  for (const LongTrial& trial : long_trials_) {
    trees.insert(trees.end(), {&trial.copy.memory, &trial.copy.disk});
  }
  return trees;
}

bool StalledAgents::AwaitsDaemon(const Cluster& cluster) {
  std::erase_if(reported_, [&](const engine::Event::Unanswered& each) {
    return cluster.FindCommand(each.machine(), each.command()) == nullptr;
  });
  return !reported_.empty();
}

}  // namespace coppice
