// Running a member of etcd whose peers are on other machines.

#include <absl/random/random.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "base/fault_point.h"
#include "base/mutex.h"
#include "tree/disk_watch.h"
#include "tree/etcd.h"
#include "tree/local_etcd.h"
#include "tree/roll_call.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kLifetime = Daemon::Lifetime::kDiesWithThisThread;

// The etcd of a supervisor that has just been killed dies a moment after it.
absl::Status AwaitFreeAddress(const std::string& address) {
  const Clock::time_point deadline = Clock::now() + 5s;
  while (absl::IsFailedPrecondition(CheckAddressIsFree(address)) && Clock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
  }
  return CheckAddressIsFree(address);
}

// How long a silent member is waited for in any case, since the roll call is surer with it.
constexpr auto kWaitForTheLastMember = 10s;

std::optional<EtcdLogEnd> EndOf(const Standing& member) {
  return member.log ? std::optional(member.log->end) : std::nullopt;
}

}  // namespace

// Decides how the member starts, each time that it is not running, and answers the roll call.
class LocalEtcd::Supervisor {
 public:
  Supervisor(LocalEtcd& member, Credentials tls, Leave leave, std::function<bool()> stop)
      : member_(member), tls_(std::move(tls)), stop_(std::move(stop)), leave_(leave) {}

  absl::Status Run() {
    RollCall::Answers answers{.standing = [&] { return ReadStanding(); },
                              .reserve = [&](uint64_t term) { return Reserve(term); },
                              .interrupt = [&](uint64_t term) { return Interrupt(term); }};
    ASSIGN_OR_RETURN(roll_call_,
                     RollCall::Listen(member_.options_.listen, tls_, std::move(answers)));
    const std::jthread disk_watch = WatchDisk(member_.address(), member_.dir(), tls_);
    const auto runs = [&] { return member_.daemon().pid().has_value(); };
    bool votes = false;
    for (absl::Status last; !stop_(); std::this_thread::sleep_for(200ms)) {
      if (runs() && votes) continue;
      waitpid(-1, nullptr, WNOHANG);
      absl::Status status = runs() ? absl::OkStatus() : Start();
      takes_part_ = status.ok();
      if (status.ok()) {
        leave_ = {};
        SayWaitsFor("");
        status = member_.AwaitVote(tls_, 4 * kElectionTime, stop_);
      }
      votes = status.ok();
      if (votes) {
        has_interrupted_everyone_ = false;
        silent_since_.reset();
        resumptions_ = 0;
      }
      if (!votes && runs() && IsInTheWay()) member_.Stop();
      if (votes && !stop_()) spdlog::info("{} votes and serves.", member_.address());
      if (!votes && !runs() && !WasInterrupted()) SayWaitsFor(std::string(status.message()));
      if (!votes && status != last && !WasInterrupted()) {
        spdlog::warn("{}", std::string(status.message()));
      }
      last = status;
    }
    member_.Stop();
    return absl::OkStatus();
  }

 private:
  absl::Status Start() {
    ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, member_.ReadLog());
    // Its disk has been in use all along, so it has forgotten nothing.
    if (Lock lock(mutex_); std::exchange(interrupted_, false) && log) {
      return member_.Resume(kLifetime);
    }
    takes_part_ = false;
    if (OthersHaveQuorum(member_.is_founder() ? 0s : kElectionTime)) return Rejoin();
    if (!leave_.trust_disk || !log) RETURN_IF_ERROR(TakePlace());
    takes_part_ = true;
    const EtcdLogEnd end = log.value_or(EtcdLog()).end;
    spdlog::info("There is no quorum. Resuming from the disk: term {}, entry {}.", end.term,
                 end.index);
    Lock lock(mutex_);
    return member_.Resume(kLifetime);
  }

  absl::Status Rejoin() {
    spdlog::info("The others have a quorum. Rejoining them as a learner.");
    takes_part_ = true;
    {
      Lock lock(mutex_);
      is_rejoining_ = true;
    }
    absl::Status status = member_.Rejoin(tls_, kLifetime);
    Lock lock(mutex_);
    is_rejoining_ = false;
    return status;
  }

  // An error that says what it waits for, unless it may vote on what its disk now holds.
  absl::Status TakePlace() {
    // Or two members that want the last place could keep each other out for ever.
    std::this_thread::sleep_for(1ms * absl::Uniform(absl::BitGen(), 0, 500));
    takes_part_ = true;
    const RollCall::Roll roll = roll_call_->Ask(member_.Others());
    ASSIGN_OR_RETURN(Standing own, ReadStanding());
    const bool heard_all = roll.silence.empty();
    if (heard_all) {
      silent_since_.reset();
      Lock lock(mutex_);
      RETURN_IF_ERROR(member_.StandInIfNeeded(own.log, roll.standings, leave_));
    }
    RETURN_IF_ERROR(CheckMayResume(own, roll));
    if (member_.is_founder()) return absl::OkStatus();
    if (BugPlanted("etcd.no_interruption") || BugPlanted("etcd.any_majority")) {
      return absl::OkStatus();
    }
    // Or one that cannot start might keep the rest from ever electing a leader.
    if (has_interrupted_everyone_ && heard_all && !IsBehind(own, roll.standings)) {
      return absl::OkStatus();
    }
    if (resumptions_ > 0 && Clock::now() < resumed_at_ + RestAfter(resumptions_)) {
      return absl::UnavailableError(
          "This member resumed and did not come to serve. Before it restarts the others to try "
          "again, it leaves them time to make a quorum.");
    }
    RETURN_IF_ERROR(InterruptAndCallAgain(own, roll));
    ++resumptions_;
    resumed_at_ = Clock::now();
    return absl::OkStatus();
  }

  // It doubles, so that the others' etcd can start between two interruptions even if that is slow.
  static Clock::duration RestAfter(int resumptions) {
    constexpr int kMostDoublings = 5;
    return kElectionTime * (1 << std::min(resumptions, kMostDoublings));
  }

  // A vote or an acknowledgement that this disk has forgotten may live on in another member's
  // memory or sockets, where the roll call cannot see it. Those that were heard end their
  // processes. What a silent member holds is made useless, by a term that is later than any of its
  // own.
  absl::Status InterruptAndCallAgain(const Standing& own, const RollCall::Roll& roll) {
    uint64_t term = 0;
    if (!roll.silence.empty() && !BugPlanted("etcd.no_new_term")) {
      term = FirstTermOfNextEra(own, roll.standings);
      RETURN_IF_ERROR(Reserve(term));
      RETURN_IF_ERROR(WaitingIfFailed(roll_call_->Reserve(roll.heard, term)));
      RETURN_IF_ERROR(Interrupt(term));
    }
    RETURN_IF_ERROR(WaitingIfFailed(roll_call_->Interrupt(roll.heard, term)));
    has_interrupted_everyone_ |= roll.silence.empty();

    RollCall::Roll again = roll_call_->Ask(roll.heard);
    if (!again.silence.empty()) return Waiting(again.silence);
    // Those who took part by the first roll call's logs may have voted since, and then stopped.
    if (!std::ranges::equal(roll.standings, again.standings, {}, EndOf, EndOf)) {
      return absl::UnavailableError("The others' logs are still changing.");
    }
    again.silence = roll.silence;
    RETURN_IF_ERROR(CheckMayResume(own, again));
    if (!roll.silence.empty()) spdlog::warn("Going on, though {}.", roll.silence[0]);
    return absl::OkStatus();
  }

  absl::Status CheckMayResume(const Standing& own, const RollCall::Roll& roll) {
    if (!own.log || (roll.silence.empty() && !HasVote(own, roll.standings))) {
      return absl::UnavailableError(
          "This member has no data to vote on, so it waits for the others. (Only in a fleet that "
          "has never run does each member need `coppice etcd --found` first. On one that has lost "
          "its data, that can lose writes.)");
    }
    if (roll.silence.empty()) {
      if (MayResume(own, roll.standings)) return absl::OkStatus();
      return absl::UnavailableError("Waiting for members with longer logs to make a quorum.");
    }
    if (!MayDoWithout(roll)) return Waiting(roll.silence, /*has_asked_all=*/true);
    if (!silent_since_) silent_since_ = Clock::now();
    if (Clock::now() < *silent_since_ + kWaitForTheLastMember) {
      return absl::UnavailableError(fmt::format(
          "There is no quorum, and {}. The rest will go on without it in a few seconds.",
          roll.silence[0]));
    }
    if (MayResumeWithoutOne(own, roll.standings)) return absl::OkStatus();
    return WithContext(Waiting(roll.silence),
                       "This member's log is too short, or from a time of too few voters");
  }

  bool MayDoWithout(const RollCall::Roll& roll) const {
    return member_.options_.resume_without_one && OneOfFiveIsSilent(roll.silence);
  }

  bool OneOfFiveIsSilent(std::span<const std::string> silence) const {
    return silence.size() == 1 && member_.options_.members.size() >= 5;
  }

  absl::Status Waiting(std::span<const std::string> silence, bool has_asked_all = false) const {
    const bool could_go_on = has_asked_all && OneOfFiveIsSilent(silence);
    return absl::UnavailableError(fmt::format(
        "There is no quorum, and {}. Waiting, since a write that this disk has forgotten may be "
        "there. If a machine is gone for good, start `coppice etcd` on an empty folder at its "
        "address. {}",
        fmt::join(silence, ", and "),
        could_go_on ? "Or start the others with --resume-without-one, which loses no write unless "
                      "two disks are old or empty."
                    : "Failing that, see --trust-disk, which can lose writes."));
  }

  absl::Status WaitingIfFailed(const absl::Status& call) const {
    return call.ok() ? call : Waiting({{std::string(call.message())}});
  }

  // It takes a place and has brought no quorum, so perhaps its vote does not count.
  bool IsInTheWay() const {
    const RollCall::Roll roll = roll_call_->Ask(member_.Others());
    if (!roll.silence.empty() && !MayDoWithout(roll)) return false;
    const absl::StatusOr<std::optional<EtcdLog>> log = member_.ReadLog();
    return log.ok() && IsBehind({*log}, roll.standings) && !OthersHaveQuorum(0s);
  }

  bool OthersHaveQuorum(std::chrono::seconds patience) const {
    return !member_.Others().empty() &&
           Etcd(member_.Others(), tls_).AwaitQuorum(patience, std::not_fn(stop_));
  }

  // The answers to other members.

  absl::StatusOr<Standing> ReadStanding() {
    Standing own;
    ASSIGN_OR_RETURN(own.log, member_.ReadLog());
    ASSIGN_OR_RETURN(own.reserved_term, member_.ReadReservedTerm());
    own.takes_part = takes_part_;
    Lock lock(mutex_);
    own.waits_for = waits_for_;
    return own;
  }

  absl::Status Reserve(uint64_t term) {
    Lock lock(mutex_);
    return member_.ReserveTerm(term);
  }

  absl::Status Interrupt(uint64_t term) {
    Lock lock(mutex_);
    if (term != 0 && is_rejoining_) return absl::UnavailableError("it is trying to rejoin");
    // Somebody meant that, so it is waited for, as a paused machine would be.
    if (member_.daemon().is_paused()) return absl::UnavailableError("its etcd is paused");
    if (member_.daemon().pid()) {
      spdlog::info("Restarting etcd, for a member that is about to resume from its disk.");
      interrupted_ = true;
      member_.daemon().Kill();
    }
    if (term == 0) return absl::OkStatus();
    if (member_.daemon().pid()) return absl::UnavailableError("its etcd will not end");
    return member_.RaiseTerm(term);
  }

  bool WasInterrupted() {
    Lock lock(mutex_);
    return interrupted_;
  }

  void SayWaitsFor(std::string words) {
    Lock lock(mutex_);
    waits_for_ = std::move(words);
  }

  LocalEtcd& member_;
  const Credentials tls_;
  const std::function<bool()> stop_;
  Leave leave_;
  bool has_interrupted_everyone_ = false;  // Since it last served.
  int resumptions_ = 0;  // Since then, for each of which it interrupted the others.
  Clock::time_point resumed_at_;
  std::optional<Clock::time_point> silent_since_;
  std::atomic<bool> takes_part_ = false;
  Mutex mutex_;  // Held to start etcd on the disk, and to write to the disk in its place.
  bool interrupted_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_rejoining_ ABSL_GUARDED_BY(mutex_) = false;
  std::string waits_for_ ABSL_GUARDED_BY(mutex_) = "It has just started, and looks for a quorum.";
  std::unique_ptr<RollCall> roll_call_;  // Last, since its threads use the rest.
};

absl::Status LocalEtcd::Supervise(Leave leave, const std::function<bool()>& stop) {
  ASSIGN_OR_RETURN(Credentials tls, credentials());
  RETURN_IF_ERROR(AwaitFreeAddress(options_.listen));
  return Supervisor(*this, std::move(tls), leave, stop).Run();
}

}  // namespace coppice::tree
