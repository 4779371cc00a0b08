#include "host/placement/fork_queue.h"

#include <algorithm>

#include "base/fault_point.h"
#include "host/placement/capacity_search.h"
#include "host/rpc/errors.h"
#include "host/rpc/timings.h"
#include "tree/users.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr WallClock::duration kBetweenAttempts = 100ms;
constexpr std::chrono::seconds kLookForHostEvery{1};
// A fork of the past replays before it asks for room, so its attempts are spaced by their cost.
constexpr int kPausePerAttempt = 4;

constexpr WallClock::duration kShortestRest = 5ms;
constexpr WallClock::duration kLongestExchange = 1s;
constexpr size_t kMostShared = 64;
// No fork is overtaken by one that came more than this much later.
constexpr WallClock::duration kSiblingsComeWithin = 1s;

// Of two forks that began to wait at the same time, this host's goes first.
ForkQueue::Ticket TicketElsewhere(const ForkQueue::Fork& fork) {
  return {fork.since, UINT64_MAX, fork.user};
}

}  // namespace

ForkQueue::Place::Place(ForkQueue& queue, Fork fork)
    : queue_(queue), fork_(std::move(fork)), ticket_{fork_.since, ++queue.issued_, fork_.user} {
  // Less than this is only the time that the request took to get here.
  if (attempted_ - fork_.since >= kBetweenAttempts) waited_ = attempted_ - fork_.since;
}

ForkQueue::Place::~Place() { queue_.Leave(ticket_); }

bool ForkQueue::Place::AwaitNextAttempt(const absl::Status& outcome, Call& call,
                                        WallClock::time_point latest) {
  const WallClock::time_point now = WallClock::now();
  const std::optional<Retry> retry = RetryOf(outcome);
  const bool has_its_hosts =
      !WasForSilence(outcome) || queue_.journal_.Read([&](const tree::Tree& tree) {
        return std::ranges::all_of(fork_.hosts,
                                   [&](const auto& host) { return tree.IsAlive(host); });
      });
  const bool needs_absent_host = retry ? retry->needs_absent_host : !has_its_hosts;
  if (needs_absent_host && !is_last_attempt()) {
    // That host may never return, so meanwhile the fork holds nobody back. It keeps its ticket.
    queue_.Leave(ticket_);
    call.Await(
        queue_.changed_, [] { return false; },
        std::min<WallClock::duration>(kLookForHostEvery, fork_.until - now));
    return BeginAttempt(call);
  }
  // Its client would send it again, but meanwhile later forks would take the room that it needs.
  const bool keeps_place = WasForSilence(outcome) && has_its_hosts && queue_.Contains(ticket_);
  if (!(retry ? retry->could_fit : keeps_place) || is_last_attempt()) return false;

  if (!std::exchange(has_queued_, true) && fork_.is_single) MoveBesideSiblings();
  // The parent may have left during the first attempt, when the fork was not here to be told.
  const bool is_new = queue_.Enter(*this);
  if (retry && queue_.First() == this) {
    queue_.refusal_ = {retry->after, ToError(outcome).reason() == v1::Error::OVERLOADED};
  }
  const auto may_ask = [&] { return !queue_.IsHeldBack(ticket_, fork_.hosts); };
  if (is_new || may_ask()) {
    // The time in which it waited for a silent host cost nothing.
    const auto cost = keeps_place ? WallClock::duration() : now - attempted_;
    const auto pause = std::max(kBetweenAttempts, kPausePerAttempt * cost);
    call.Await(
        queue_.changed_, [&] { return parent_has_left_; }, std::min(pause, fork_.until - now));
  } else {
    call.Await(
        queue_.changed_, [&] { return parent_has_left_ || may_ask(); },
        std::min(fork_.until, latest) - now);
  }
  return BeginAttempt(call);
}

void ForkQueue::Place::MoveBesideSiblings() {
  const auto line = queue_.lines_.find(fork_.user);
  if (line == queue_.lines_.end()) return;
  auto next = line->second.lower_bound({.since = fork_.since - kSiblingsComeWithin});
  for (; next != line->second.end(); ++next) {
    const auto& [ticket, place] = *next;
    if (ticket.since > fork_.since + kSiblingsComeWithin) return;
    if (!place->fork_.is_single || place->fork_.parent != fork_.parent) continue;
    ticket_.since = ticket.since;
    return;
  }
}

bool ForkQueue::Place::BeginAttempt(const Call& call) {
  parent_has_left_ = false;
  attempted_ = WallClock::now();
  waited_ = attempted_ - fork_.since;
  return !call.abandoned();
}

bool ForkQueue::Enter(Place& place) {
  const bool is_new = lines_[place.fork_.user].emplace(place.ticket_, &place).second;
  if (is_new) changed_.Notify();
  return is_new;
}

void ForkQueue::Leave(const Ticket& ticket) {
  const auto line = lines_.find(ticket.user);
  if (line == lines_.end() || line->second.erase(ticket) == 0) return;
  if (line->second.empty()) lines_.erase(line);
  changed_.Notify();
}

bool ForkQueue::Contains(const Ticket& ticket) const {
  const auto line = lines_.find(ticket.user);
  return line != lines_.end() && line->second.contains(ticket);
}

size_t ForkQueue::size() const {
  size_t count = 0;
  for (const auto& [user, line] : lines_) count += line.size();
  return count;
}

double ForkQueue::UseOverShare(const std::string& user) const {
  const int64_t revision = journal_.revision();
  if (std::exchange(use_revision_, revision) != revision) use_over_share_.clear();
  const auto [use, is_new] = use_over_share_.try_emplace(user);
  if (is_new) {
    use->second =
        journal_.Read([&](const tree::Tree& tree) { return tree::UseOverShare(tree, user); });
  }
  return use->second;
}

std::partial_ordering ForkQueue::CompareUsers(const std::string& user,
                                              const std::string& other) const {
  if (user == other) return std::partial_ordering::equivalent;
  return UseOverShare(user) <=> UseOverShare(other);
}

void ForkQueue::ReconsiderOrder() {
  if (!lines_.empty() && !use_over_share_.empty()) changed_.Notify();
}

bool ForkQueue::GoesBefore(const Ticket& ticket, const Ticket& other) const {
  const std::partial_ordering users = CompareUsers(ticket.user, other.user);
  return std::is_eq(users) ? ticket < other : std::is_lt(users);
}

const ForkQueue::Place* ForkQueue::First() const {
  const Place* first = nullptr;
  for (const auto& [user, line] : lines_) {
    const auto& [ticket, place] = *line.begin();
    if (first == nullptr || GoesBefore(ticket, first->ticket_)) first = place;
  }
  return first;
}

bool ForkQueue::AnyAhead(const Ticket& ticket, absl::FunctionRef<bool(const Fork&)> holds) const {
  for (const auto& [user, line] : lines_) {
    for (const auto& [earlier, place] : line) {
      if (!GoesBefore(earlier, ticket)) break;
      if (holds(place->fork_)) return true;
    }
  }
  return std::ranges::any_of(others_, [&](const auto& other) {
    return std::ranges::any_of(other.second.forks, [&](const Fork& fork) {
      return GoesBefore(TicketElsewhere(fork), ticket) && holds(fork);
    });
  });
}

bool ForkQueue::IsHeldBack(const Ticket& ticket, std::span<const std::string> hosts) const {
  return AnyAhead(ticket, [&](const Fork& earlier) {
    const std::vector<std::string>& wanted = earlier.hosts;
    return wanted.empty() || std::ranges::find_first_of(wanted, hosts) != wanted.end();
  });
}

const ForkQueue::Refusal& ForkQueue::RefusalOfFirst() const {
  const Refusal* refusal = &refusal_;
  std::optional<Ticket> first;
  if (const Place* own = First()) first = own->ticket_;
  for (const auto& [host, other] : others_) {
    if (other.forks.empty()) continue;
    Ticket theirs = TicketElsewhere(other.forks[0]);
    if (first && !GoesBefore(theirs, *first)) continue;
    first = std::move(theirs);
    refusal = &other.refusal;
  }
  return *refusal;
}

absl::StatusOr<std::set<std::string>> ForkQueue::HostsWantedAhead(
    const Ticket& ticket, std::span<const std::string> hosts) const {
  std::set<std::string> wanted;
  if (BugPlanted("admission.jump_the_queue")) return wanted;
  if (IsHeldBack(ticket, hosts)) return RefuseBehindOthers(ticket);
  if (!hosts.empty()) return wanted;
  AnyAhead(ticket, [&](const Fork& earlier) {
    wanted.insert(earlier.hosts.begin(), earlier.hosts.end());
    return false;
  });
  return wanted;
}

void ForkQueue::NoteDeparture(const std::string& parent) {
  for (const auto& [user, line] : lines_) {
    for (const auto& [ticket, place] : line) {
      if (place->fork_.parent != parent) continue;
      place->parent_has_left_ = true;
      changed_.Notify();
    }
  }
}

absl::Status ForkQueue::RefuseBehindOthers(const Ticket& ticket) const {
  size_t ahead = 0;
  AnyAhead(ticket, [&](const Fork&) {
    ++ahead;
    return false;
  });
  ahead = std::max<size_t>(ahead, 1);  // They may have gone while this fork looked elsewhere.
  return WithRetry(Refuse(v1::Error::OVERLOADED,
                          "the fleet is full, and {} earlier fork{} waiting for room. Try again "
                          "later, or let this one wait its turn for longer, with `wait`",
                          ahead, ahead == 1 ? " is" : "s are"),
                   {.after = RefusalOfFirst().retry_after, .could_fit = true});
}

double ForkQueue::WantedCores() const {
  double cores = 0;
  for (const auto& [user, line] : lines_) {
    for (const auto& [ticket, place] : line) cores += *place->cores();
  }
  return cores;
}

size_t ForkQueue::CountOtherQueues() const {
  return std::ranges::count_if(others_, [](const auto& it) { return !it.second.forks.empty(); });
}

void ForkQueue::ShareWhenDue() {
  Sleep(kShortestRest);
  const bool has_changed =
      changed_.AwaitFor(timings().share_queue_every, [&] { return Front() != shared_; });
  const auto has_lapsed = [](const auto& other) {
    return WallClock::now() > other.second.heard_at + timings().shared_queue_lasts;
  };
  if (std::erase_if(others_, has_lapsed) > 0) changed_.Notify();
  if (!has_changed && lines_.empty()) return;
  ReconsiderOrder();
  shared_ = Front();
  for (const std::string& host : peers_.Others())
    Spawn([this, host] { ExchangeWith(host).IgnoreError(); });
}

peer::WaitingForks ForkQueue::Exchange(const peer::WaitingForks& theirs) {
  Note(theirs);
  return Describe();
}

absl::Status ForkQueue::Refresh() {
  std::vector<std::string> hosts;
  for (const auto& [host, other] : others_) {
    if (!other.forks.empty()) hosts.push_back(host);
  }
  absl::Status status;
  InParallel(hosts.size(), [&](size_t i) { status.Update(ExchangeWith(hosts[i])); });
  return status;
}

std::vector<ForkQueue::Ticket> ForkQueue::Front() const {
  std::vector<Ticket> front;
  for (const auto& [user, line] : lines_) {
    for (size_t count = 0; const auto& [ticket, place] : line) {
      front.push_back(ticket);
      if (place->fork_.hosts.empty() || ++count == kMostShared) break;
    }
  }
  // Another host takes the refusal to be that of the first in this list.
  if (const Place* first = First()) std::swap(front[0], *std::ranges::find(front, first->ticket_));
  return front;
}

peer::WaitingForks ForkQueue::Describe() {
  peer::WaitingForks list;
  list.set_host(journal_.host().name());
  list.set_epoch(journal_.host().epoch());
  list.set_number(++lists_);
  list.set_is_overloaded(refusal_.is_overloaded);
  list.set_retry_after_us(refusal_.retry_after / 1us);
  const WallClock::time_point now = WallClock::now();
  for (const Ticket& ticket : Front()) {
    const Fork& fork = lines_.at(ticket.user).at(ticket)->fork_;
    peer::WaitingForks::Fork& told = *list.add_forks();
    told.set_waited_us((now - ticket.since) / 1us);
    told.set_user(fork.user);
    told.mutable_hosts()->Assign(fork.hosts.begin(), fork.hosts.end());
  }
  return list;
}

void ForkQueue::Note(const peer::WaitingForks& theirs) {
  OtherQueue& other = others_[theirs.host()];
  const std::pair version(theirs.epoch(), theirs.number());
  if (version <= other.version) return;
  other = {.version = version,
           .heard_at = WallClock::now(),
           .refusal = {std::chrono::microseconds(theirs.retry_after_us()), theirs.is_overloaded()}};
  for (const peer::WaitingForks::Fork& fork : theirs.forks()) {
    other.forks.push_back({.user = fork.user(),
                           .hosts = {fork.hosts().begin(), fork.hosts().end()},
                           .since = other.heard_at - std::chrono::microseconds(fork.waited_us())});
  }
  changed_.Notify();
}

// A host that is down does without.
absl::Status ForkQueue::ExchangeWith(const std::string& host) {
  const absl::StatusOr<peer::WaitingForks> theirs =
      peers_.Call(host, &PeerStub::AsyncShareWaitingForks, Describe(), {.limit = kLongestExchange});
  if (theirs.ok()) Note(*theirs);
  return theirs.status();
}

}  // namespace coppice
