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

absl::Status Waiting(const absl::Status& silence) {
  return absl::UnavailableError(fmt::format(
      "There is no quorum, and {}. Waiting for it, since it may hold a write that this "
      "disk has forgotten. If its machine is gone for good, start `coppice etcd` on an empty "
      "folder at its address. Failing that, see --trust-disk, which can lose writes.",
      std::string(silence.message())));
}

}  // namespace

// Decides how the member starts, each time that it is not running, and answers the roll call.
class LocalEtcd::Supervisor {
 public:
  Supervisor(LocalEtcd& member, Credentials tls, Leave leave, std::function<bool()> stop)
      : member_(member), tls_(std::move(tls)), stop_(std::move(stop)), leave_(leave) {}

  absl::Status Run() {
    ASSIGN_OR_RETURN(roll_call_, RollCall::Listen(member_.options_.listen, tls_,
                                                  {.standing = [&] { return ReadStanding(); },
                                                   .interrupt = [&] { return Interrupt(); }}));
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
        status = member_.AwaitVote(tls_, 4 * kElectionTime, stop_);
      }
      votes = status.ok();
      if (votes) has_interrupted_others_ = false;
      if (!votes && runs() && IsInTheWay()) member_.Stop();
      if (votes && !stop_()) spdlog::info("{} votes and serves.", member_.address());
      if (!votes && status != last && !WasInterrupted()) {
        spdlog::warn("{}", std::string(status.message()));
      }
      last = status;
    }
    member_.Stop();
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<Standing> ReadStanding() const {
    ASSIGN_OR_RETURN(std::optional<EtcdLog> log, member_.ReadLog());
    return Standing{std::move(log), takes_part_};
  }

  absl::Status Start() {
    ASSIGN_OR_RETURN(std::optional<EtcdLog> log, member_.ReadLog());
    // Its disk has been in use all along, so it has forgotten nothing.
    if (Lock lock(mutex_); std::exchange(interrupted_, false) && log) {
      return member_.Resume(kLifetime);
    }
    takes_part_ = false;
    if (OthersHaveQuorum(member_.is_founder() ? 0s : kElectionTime)) {
      spdlog::info("The others have a quorum. Rejoining them as a learner.");
      takes_part_ = true;
      return member_.Rejoin(tls_, kLifetime);
    }
    if (!leave_.trust_disk || !log) RETURN_IF_ERROR(TakePlace());
    takes_part_ = true;
    ASSIGN_OR_RETURN(log, member_.ReadLog());  // It may have been given a blank one.
    const EtcdLogEnd end = log.value_or(EtcdLog()).end;
    spdlog::info("There is no quorum. Resuming from the disk: term {}, entry {}.", end.term,
                 end.index);
    return member_.Resume(kLifetime);
  }

  // An error that says what it waits for, unless it may vote on what its disk now holds.
  absl::Status TakePlace() {
    // Or two members that want the last place could keep each other out for ever.
    std::this_thread::sleep_for(1ms * absl::Uniform(absl::BitGen(), 0, 500));
    takes_part_ = true;
    RETURN_IF_ERROR(CallRoll());
    if (has_interrupted_others_ || member_.is_founder()) return absl::OkStatus();
    if (BugPlanted("etcd.no_interruption") || BugPlanted("etcd.any_majority")) {
      return absl::OkStatus();
    }
    // A vote or an acknowledgement that this disk has forgotten may live on in another member's
    // memory or sockets, where the roll call cannot see it. Once they are gone, only disks count.
    const absl::Status interrupted = roll_call_->Interrupt(member_.Others());
    if (!interrupted.ok()) return Waiting(interrupted);
    has_interrupted_others_ = true;
    return CallRoll();
  }

  absl::Status CallRoll() const {
    const absl::StatusOr<std::vector<Standing>> others = roll_call_->Ask(member_.Others());
    if (others.ok()) RETURN_IF_ERROR(member_.StandInIfNeeded(*others, leave_));
    Standing own;
    ASSIGN_OR_RETURN(own.log, member_.ReadLog());
    if (!own.log || (others.ok() && !HasVote(own, *others))) {
      return absl::UnavailableError(
          "This member has no data to vote on, so it waits for the others. (Only in a fleet that "
          "has never run does each member need `coppice etcd --found` first. On one that has lost "
          "its data, that can lose writes.)");
    }
    if (!others.ok()) return Waiting(others.status());
    if (MayResume(own, *others)) return absl::OkStatus();
    return absl::UnavailableError("Waiting for members with longer logs to make a quorum.");
  }

  absl::Status Interrupt() {
    Lock lock(mutex_);
    if (!member_.daemon().pid()) return absl::OkStatus();
    // Somebody meant that, so it is waited for, as a paused machine would be.
    if (member_.daemon().is_paused()) {
      return absl::UnavailableError(fmt::format("etcd at {} is paused", member_.address()));
    }
    spdlog::info("Restarting etcd, for a member that is about to resume from its disk.");
    interrupted_ = true;
    member_.daemon().Kill();
    return absl::OkStatus();
  }

  bool WasInterrupted() {
    Lock lock(mutex_);
    return interrupted_;
  }

  bool OthersHaveQuorum(std::chrono::seconds patience) const {
    return !member_.Others().empty() &&
           Etcd(member_.Others(), tls_).AwaitQuorum(patience, std::not_fn(stop_));
  }

  // It takes a place and has brought no quorum, so perhaps its vote does not count.
  bool IsInTheWay() const {
    const absl::StatusOr<std::vector<Standing>> others = roll_call_->Ask(member_.Others());
    const absl::StatusOr<std::optional<EtcdLog>> log = member_.ReadLog();
    return others.ok() && log.ok() && IsBehind({*log}, *others) && !OthersHaveQuorum(0s);
  }

  LocalEtcd& member_;
  const Credentials tls_;
  const std::function<bool()> stop_;
  Leave leave_;
  bool has_interrupted_others_ = false;  // Since it last served.
  std::atomic<bool> takes_part_ = false;
  Mutex mutex_;
  bool interrupted_ ABSL_GUARDED_BY(mutex_) = false;
  std::unique_ptr<RollCall> roll_call_;  // Last, since its threads use the rest.
};

absl::Status LocalEtcd::Supervise(Leave leave, const std::function<bool()>& stop) {
  ASSIGN_OR_RETURN(Credentials tls, credentials());
  RETURN_IF_ERROR(AwaitFreeAddress(options_.listen));
  return Supervisor(*this, std::move(tls), leave, stop).Run();
}

}  // namespace coppice::tree
