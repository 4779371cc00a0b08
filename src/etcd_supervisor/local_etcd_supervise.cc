// Running a member of etcd whose peers are on other machines.

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <set>
#include <thread>

#include "base/fault_point.h"
#include "base/mutex.h"
#include "etcd_supervisor/disk_watch.h"
#include "etcd_supervisor/local_etcd.h"
#include "etcd_supervisor/roll_call.h"
#include "tree/etcd.h"
#include "tree/periodic.h"
#include "tree/rollback_detector.h"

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

// How long a member may show no sign of progress before another takes its place.
constexpr auto kIdlePatience = 20s;
// How long it may seem to make progress, in case it has hung as it started. Both double each time.
constexpr auto kBusyPatience = 10min;

constexpr auto kBetweenAudits = 1h;
constexpr auto kBetweenComparisons = 10s;  // Of the latest writes alone.

Clock::duration Doubled(Clock::duration first, int times) {
  constexpr int kMostDoublings = 16;  // Of ten minutes, a year.
  return first * (1 << std::min(times, kMostDoublings));
}

bool AnyMakesProgress(std::span<const ElectionState> members) {
  return std::ranges::any_of(members, &ElectionState::makes_progress);
}

std::optional<EtcdLogEnd> EndOf(const ElectionState& member) {
  return member.log ? std::optional(member.log->end) : std::nullopt;
}

}  // namespace

// Decides how the member starts, each time that it is not running, and answers the roll call.
class LocalEtcd::Supervisor {
 public:
  Supervisor(LocalEtcd& member, Credentials tls, Overrides overrides, std::function<bool()> stop)
      : member_(member), tls_(std::move(tls)), stop_(std::move(stop)), overrides_(overrides) {}

  absl::Status Run() {
    RollCall::Answers answers{
        .election_state = [&] { return AnswerRollCall(); },
        .reserve = std::bind_front(&Supervisor::ReserveForAnother, this),
        .interrupt = [&](uint64_t term) { return Interrupt(term); },
        .allow_removal = std::bind_front(&Supervisor::AllowRemoval, this),
        .copy = std::bind_front(ReadEtcdEntries, member_.data()),
        .copy_snapshot = std::bind_front(ReadEtcdSnapshotPart, member_.data())};
    ASSIGN_OR_RETURN(roll_call_,
                     RollCall::Listen(member_.options_.listen, tls_, std::move(answers)));
    const std::jthread disk_watch = WatchDisk(member_.address(), member_.dir(), tls_);
    const std::jthread progress_watch =
        Periodically(1s, [&, progress = member_.WatchProgress(tls_)]() mutable {
          if (!serves_ && progress.Sample()) progressed_at_ = Clock::now();
        });
    const std::jthread audits = Periodically(200ms, [&] { AuditIfDue(); });
    const std::jthread reading = Periodically(5s, [&] { ReadEtcdLogAhead(member_.data()); });
    Etcd own_etcd({member_.address()}, tls_);
    const std::jthread marking = Periodically(1s, [&] {
      if (serves_ && needs_mark_.exchange(false) && !member_.MarkDisk(own_etcd).value_or(false)) {
        needs_mark_ = true;
      }
    });
    const auto runs = [&] { return member_.daemon().pid().has_value(); };
    bool votes = false;
    std::optional<pid_t> voter;  // Its etcd, while that votes.
    bool excuses_hosts = overrides_.trust_disk;
    for (absl::Status last; !stop_(); std::this_thread::sleep_for(200ms)) {
      if (voter) RescueLostFiles(*voter);
      if (runs() && votes) {
        if (excuses_hosts) excuses_hosts = !ExcuseAbsentHosts(own_etcd).ok();
        continue;
      }
      waitpid(-1, nullptr, WNOHANG);
      serves_ = false;
      absl::Status status = runs() ? absl::OkStatus() : Start();
      ReportLogsSetAside();
      takes_part_ = status.ok();
      if (status.ok()) {
        overrides_ = {};
        SayWaitsFor("");
        const Clock::time_point deadline = Clock::now() + kElectionTime;
        status = member_.AwaitVote(tls_, [&] { return stop_() || Clock::now() > deadline; });
      }
      // etcd saves how far it has committed only with a new entry. Until then a power cut would
      // make this member a learner again. This entry changes nothing.
      if (status.ok() && std::exchange(has_rejoined_, false)) {
        for (int tries = 0; tries < 3 && !stop_(); ++tries) {  // An election may drop it.
          if (own_etcd.Delete({"coppice/no-such-key"}).ok()) break;
        }
      }
      if (stop_()) break;
      audit_due_at_ = Clock::time_point();
      needs_mark_ = true;
      voter = status.ok() ? member_.daemon().pid() : std::nullopt;
      serves_ = votes = status.ok();
      if (votes) {
        has_interrupted_everyone_ = is_disk_needed_ = false;
        silent_since_.reset();
        resumed_with_.reset();
        resumptions_ = times_made_way_ = 0;
        next_era_ = 0;
      }
      if (!votes && runs() && IsInTheWay()) {
        spdlog::info("Stopping etcd, which has made no quorum, to let another member try.");
        ++times_made_way_;
        resumed_with_.reset();
        member_.Stop();
      }
      if (votes) spdlog::info("{} votes and serves.", member_.address());
      if (!votes && !runs() && !WasInterrupted()) SayWaitsFor(std::string(status.message()));
      if (!votes && runs() && Clock::now() < std::max(started_at_, warned_at_) + kIdlePatience) {
        continue;
      }
      if (!votes && status != last && !WasInterrupted()) {
        spdlog::warn("{}", std::string(status.message()));
        warned_at_ = Clock::now();
      }
      last = status;
    }
    if (voter) RescueLostFiles(*voter);
    member_.Stop();
    return absl::OkStatus();
  }

 private:
  // Its etcd would end with this process, so not even a request to stop interrupts this.
  void RescueLostFiles(pid_t etcd) {
    // The file that names the process is in that folder too.
    const bool is_unnamed = !member_.daemon().pid() && waitpid(etcd, nullptr, WNOHANG) == 0;
    files_.Hold();
    if (!is_unnamed && !files_.AreLost()) return;
    kill(etcd, SIGSTOP);
    spdlog::error("Restarting etcd, since {} was deleted or replaced.", member_.dir().string());
    for (absl::Status last;;) {
      std::this_thread::sleep_for(2s);  // Whoever is changing the folder may not have finished.
      absl::Status status = member_.daemon().Record(etcd);
      if (status.ok()) status = member_.RescueFiles(files_);
      if (status.ok()) return member_.daemon().Kill();
      if (std::exchange(last, status) != status) spdlog::error("{}", std::string(status.message()));
      SayWaitsFor(std::string(status.message()));
    }
  }

  absl::Status Start() {
    absl::Status status = Launch();
    started_at_ = others_progressed_at_ = Clock::now();
    const std::string stray = status.ok() ? "" : member_.DescribeStrayLog();
    if (stray.empty()) return status;
    return {status.code(), fmt::format("{} Otherwise: {}", stray, std::string(status.message()))};
  }

  absl::Status Launch() {
    // An etcd that ended by itself as it started may have met damage that is new.
    if (resumed_with_ && !WasInterrupted()) ForgetEtcdLog(member_.data());
    const Clock::time_point began = Clock::now();
    const absl::StatusOr<std::optional<EtcdLog>> log = member_.ReadLog();
    claim_takes_ = std::max(claim_takes_, Clock::now() - began);
    // Its disk has been in use all along, so it has forgotten nothing.
    if (Lock lock(mutex_); std::exchange(interrupted_, false) && log.ok() && *log) {
      return member_.Resume(kLifetime);
    }
    takes_part_ = false;
    const bool is_founder = member_.is_founder();
    // If its disk is needed, it calls the roll while the others, which it interrupted, are
    // starting.
    if (OthersHaveQuorum(is_founder || is_disk_needed_ ? 0s : kElectionTime)) {
      absl::Status rejoined = Rejoin();
      const bool was_disk_needed = std::exchange(is_disk_needed_, absl::IsAborted(rejoined));
      if (!is_disk_needed_) return rejoined;
      if (!was_disk_needed) spdlog::error("{}", std::string(rejoined.message()));
    }
    const std::optional<Overrides> failed_with = std::exchange(resumed_with_, std::nullopt);
    const bool doubts_database = log.ok() && failed_with && !is_disk_needed_;
    const absl::Status trouble = doubts_database ? member_.CheckDatabase() : log.status();
    if (absl::IsDataLoss(trouble)) {
      const RollCall::Roll roll = roll_call_->Ask(member_.Others());
      ASSIGN_OR_RETURN(const bool is_empty, member_.SetDamagedLogAside(roll.election_states));
      if (failed_with) overrides_.stand_in = failed_with->stand_in;  // It has yet to be used.
      if (is_empty) return Launch();
    }
    RETURN_IF_ERROR(trouble);
    const bool is_trusted = overrides_.trust_disk && *log && !is_founder;
    RETURN_IF_ERROR(is_trusted ? BeginEraAlone() : TakePlace());
    takes_part_ = true;
    const EtcdLogEnd end = member_.ReadLog().value_or(std::nullopt).value_or(EtcdLog()).end;
    spdlog::info("There is no quorum. Resuming from the disk: term {}, entry {}.", end.term,
                 end.index);
    resumed_with_ = overrides_;
    Lock lock(mutex_);
    return member_.Resume(kLifetime);
  }

  // A member that was not heard may have more. The era tells it to keep that, if it ever returns.
  absl::Status BeginEraAlone() {
    const RollCall::Roll roll = roll_call_->Ask(member_.Others());
    RETURN_IF_ERROR(TakeSnapshotIfNeeded(roll));
    Lock lock(mutex_);
    ASSIGN_OR_RETURN(const ElectionState own, member_.ReadElectionState());
    const std::optional<uint64_t> lost =
        FindVoterToRemove(own, roll.election_states, member_.options_.members.size());
    if (!roll.silence.empty() && lost) {
      RETURN_IF_ERROR(AskToRemove(own, *lost, roll));
      spdlog::warn("Taking the vote from the only other voter, since {}.", roll.silence[0]);
      return AppendEtcdRemoval(member_.data(), DrawTermOfNextEra(own, roll.election_states), *lost);
    }
    if (!roll.silence.empty() && !HaveMostVotes(own, roll.election_states)) {
      if (!roll.slow.empty()) return WaitingForSlow(roll.silence);
      return absl::UnavailableError(fmt::format(
          "Even with --trust-disk there are too few voters, since {}. A member that was rejoining "
          "has no vote. Give the option to every member that is left. Failing that, start `coppice "
          "etcd --stand-in` on an empty folder at the address of a machine that is gone for good.",
          fmt::join(roll.silence, ", and ")));
    }
    return member_.RaiseTerm(DrawTermOfNextEra(own, {}));
  }

  // The other voter may be cut off from this one alone, and be about to do the same.
  absl::Status AskToRemove(const ElectionState& own, uint64_t voter, const RollCall::Roll& roll) {
    const uint64_t id = own.log.value_or(EtcdLog()).identity.member;
    absl::Status allowed = roll_call_->AllowRemoval(roll.heard, id, voter);
    if (allowed.ok()) return allowed;
    if (!roll.slow.empty()) return WaitingForSlow(roll.silence);
    return absl::UnavailableError(fmt::format(
        "Even with --trust-disk this member waits, since {}, and {}. Start that voter, or mend the "
        "link to it. If its machine is gone for good, start `coppice etcd` on an empty "
        "folder at its address, and do as that says.",
        roll.silence[0], std::string(allowed.message())));
  }

  // The operator has vouched for this disk alone, and etcd would send it a database with no audit.
  absl::Status TakeSnapshotIfNeeded(const RollCall::Roll& roll) {
    ASSIGN_OR_RETURN(const ElectionState own, member_.ReadElectionState());
    if (!HasVote(own, roll.election_states) || !NeedsSnapshot(own, roll.election_states)) {
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(FetchSnapshotIfNeeded(own, roll));
    return member_.CatchUpWith(own, OthersIn(roll), mutex_);
  }

  // Members that resume together share a term, since a later one would cost another election.
  absl::Status BeginEra(const ElectionState& own, const RollCall::Roll& roll) {
    if (!MustBeginEra(own, roll.election_states) || !roll.silence.empty()) return absl::OkStatus();
    if (!IsOfUnusedEra(next_era_, own, roll.election_states)) {
      const uint64_t term = DrawTermOfNextEra(own, roll.election_states);
      RETURN_IF_ERROR(Reserve(term));
      // A member that cannot write must not hold up the rest. It counts as one that forgets.
      roll_call_->Reserve(roll.heard, term, /*all_are_heard=*/true).IgnoreError();
    }
    Lock lock(mutex_);
    return member_.RaiseTerm(next_era_);
  }

  // The others remember every learner for good, so one that keeps failing tries ever more seldom.
  absl::Status CheckHasRested() {
    constexpr int kFreeRejoins = 3;
    constexpr auto kForgivenAfter = 2min;
    const Clock::time_point due =
        rejoined_at_ + (rejoins_ < kFreeRejoins ? 0s : Doubled(2s, rejoins_ - kFreeRejoins));
    if (Clock::now() > due + kForgivenAfter) rejoins_ = 0;
    if (Clock::now() >= due) return absl::OkStatus();
    return absl::UnavailableError(fmt::format(
        "This member has rejoined {} times, and its etcd keeps ending, so it waits {} s before it "
        "tries again. Mend what {} says, and restart it.",
        rejoins_, (due - rejoined_at_) / 1s, member_.options_.log_file.string()));
  }

  absl::Status Rejoin() {
    RETURN_IF_ERROR(CheckHasRested());
    takes_part_ = true;
    {
      Lock lock(mutex_);
      is_rejoining_ = true;
    }
    absl::Status status = member_.Rejoin(
        tls_, kLifetime,
        {.call_roll = [&] { return OthersIn(AskUntilOneIsHeard()); },
         .is_damaged = [&](const std::string& other) { return SaysItIsDamaged(other); },
         .is_abandoned = [&](const std::string& learner) { return IsAbandoned(learner); },
         .found = found_,
         .stop = stop_});
    if (status.ok()) {
      found_ = Damage::Kind::kNone;
      TakeMarkOfOthers();
      has_rejoined_ = true;
      ++rejoins_;
      rejoined_at_ = Clock::now();
      spdlog::info("The others have a quorum. Rejoining them as a learner.");
    }
    Lock lock(mutex_);
    is_rejoining_ = false;
    if (status.ok()) damage_ = {};
    return status;
  }

  // A log that no other member is seen to have is set aside, so the slow get some more tries.
  RollCall::Roll AskUntilOneIsHeard() const {
    constexpr int kMostTries = 6;
    for (int tries = 1;; ++tries) {
      RollCall::Roll roll = roll_call_->Ask(member_.Others());
      if (!roll.heard.empty() || roll.slow.empty() || tries == kMostTries || stop_()) return roll;
    }
  }

  bool SaysItIsDamaged(const std::string& other) const {
    return std::ranges::any_of(roll_call_->Ask({&other, 1}).election_states,
                               &ElectionState::is_damaged);
  }

  OtherMembers OthersIn(const RollCall::Roll& roll) {
    const auto copy = [this, heard = roll.heard](
                          auto method, size_t i,
                          auto... what) -> decltype((*roll_call_.*method)("", what...)) {
      if (stop_()) return absl::CancelledError("It is stopping.");
      progressed_at_ = Clock::now();
      return (*roll_call_.*method)(heard[i], what...);
    };
    return {roll.heard, roll.election_states, std::bind_front(copy, &RollCall::Copy),
            std::bind_front(copy, &RollCall::CopySnapshot)};
  }

  // Without a mark it could give a new etcd another token than its founders have, and a copy of any
  // disk from before they all agreed would pass for another fleet's. MarkDisk does what fails here.
  void TakeMarkOfOthers() {
    if (ReadFleetMark(member_.dir()).value_or(FleetMark{.token = 1}).token != 0) return;
    std::set<uint64_t> tokens;
    const RollCall::Roll roll = roll_call_->Ask(member_.Others());
    for (const ElectionState& other : roll.election_states) {
      if (other.takes_part && other.log) tokens.insert(other.log->fleet.token);
    }
    tokens.erase(0);
    if (tokens.size() == 1) WriteFleetMark(member_.dir(), {*tokens.begin()}).IgnoreError();
  }

  // However slow a learner is, it keeps its place for as long as its supervisor runs it.
  bool IsAbandoned(const std::string& peer_address) {
    const RollCall::Roll roll = roll_call_->Ask({{PortsAbove(peer_address, -1)}});
    const Clock::time_point now = Clock::now();
    const bool is_news = peer_address != learner_ || now > learner_asked_at_ + kIdlePatience;
    if (is_news || std::ranges::any_of(roll.election_states, &ElectionState::takes_part)) {
      learner_seen_at_ = now;
    }
    learner_ = peer_address;
    learner_asked_at_ = now;
    return now > learner_seen_at_ + kIdlePatience;
  }

  // etcd reads its database from the disk when it starts, and again whenever memory is short.
  void AuditIfDue() {
    const std::optional<pid_t> audited = serves_ ? member_.daemon().pid() : std::nullopt;
    if (!audited) return;
    if (Clock::now() < audit_due_at_.load() && !copies_.IsAuditDue(*audited) && !HasDiverged()) {
      return;
    }
    audit_due_at_ = Clock::now() + kBetweenAudits;
    const absl::StatusOr<Damage> damage =
        member_.Audit(tls_, stop_, std::bind_front(&Supervisor::SaysItIsDamaged, this));
    Lock lock(mutex_);
    if (damage.ok()) {
      const std::string words = member_.Describe(*damage);
      if (!words.empty() && words != member_.Describe(damage_)) spdlog::error("{}", words);
      damage_ = *damage;
    }
    if (damage.ok() && damage->kind == Damage::Kind::kNone) return;
    audit_due_at_ = Clock::now() + 2 * kElectionTime;
    if (!damage.ok() || !damage->can_rejoin || member_.daemon().pid() != audited) return;
    found_ = damage->kind;
    member_.daemon().Kill();
  }

  bool HasDiverged() {
    if (Clock::now() < compared_at_ + kBetweenComparisons) return false;
    const std::vector<std::string> diverged = ListDivergedMembers(member_.options_.members, tls_);
    compared_at_ = Clock::now();
    return std::ranges::count(diverged, member_.address()) > 0;
  }

  void ReportLogsSetAside() {
    for (const std::string& folder : member_.ListSetAside()) {
      if (!reported_.insert(folder).second) continue;
      spdlog::error("{} is set aside, since it may hold writes that etcd lacks. See its README.",
                    folder);
    }
  }

  // Asks `members`, and reads its own state. A log of another cluster counts as none.
  absl::Status CallRoll(std::span<const std::string> members, ElectionState& own,
                        RollCall::Roll& roll) {
    roll = roll_call_->Ask(members);
    ASSIGN_OR_RETURN(own, ReadElectionState());
    std::vector<ElectionState*> all = {&own};
    for (ElectionState& other : roll.election_states) all.push_back(&other);
    return DisregardOtherClusters(all, member_.options_.members.size());
  }

  // A member says that it takes part before it calls the roll, so two that want the last place
  // refuse each other if their calls overlap. Each waits longer than the one before it, by more
  // than a call.
  void AwaitTurn() {
    const auto rank = std::ranges::count_if(
        member_.options_.members, [&](const std::string& it) { return it < member_.address(); });
    const Clock::time_point turn =
        Clock::now() + rank * (100ms + 2 * std::exchange(claim_takes_, {}));
    while (!is_disk_needed_ && !stop_() && Clock::now() < turn) std::this_thread::sleep_for(10ms);
  }

  // An error that says what it waits for, unless it may vote on what its disk now holds.
  absl::Status TakePlace() {
    AwaitTurn();
    takes_part_ = true;
    const Clock::time_point claimed_at = Clock::now();
    ElectionState own;
    RollCall::Roll roll;
    RETURN_IF_ERROR(CallRoll(member_.Others(), own, roll));
    if (HasVote(own, roll.election_states) && !MayResume(own, roll.election_states)) {
      claim_takes_ = Clock::now() - claimed_at;
    }
    if (own.is_founder() && HasHadLeader(roll.election_states)) {
      Lock lock(mutex_);
      RETURN_IF_ERROR(member_.RetireData());
      own.log.reset();
    }
    const bool heard_all = roll.silence.empty();
    if (heard_all) {
      silent_since_.reset();
      Lock lock(mutex_);
      RETURN_IF_ERROR(member_.RecallLastLog(own.log, OthersIn(roll)));
      RETURN_IF_ERROR(member_.StandInIfNeeded(own.log, OthersIn(roll), overrides_));
    }
    RETURN_IF_ERROR(CheckMayResume(own, roll));
    if (own.is_founder()) {
      RETURN_IF_ERROR(member_.WriteFoundingToken(ChooseFoundingToken(own, roll.election_states)));
      // Its folder may be an image from before it voted, but only a member with a log asks for
      // votes.
      const auto has_begun = [](const ElectionState& it) { return it.log && !it.is_founder(); };
      if (std::ranges::none_of(roll.election_states, has_begun)) return absl::OkStatus();
    }
    if (BugPlanted("etcd.no_interruption") || BugPlanted("etcd.any_majority")) {
      return absl::OkStatus();
    }
    // Or one that cannot start might keep the rest from ever electing a leader.
    if (has_interrupted_everyone_ && heard_all && !IsBehind(own, roll.election_states)) {
      return BeginEra(own, roll);
    }
    if (resumptions_ > 0 && Clock::now() < resumed_at_ + RestAfter(resumptions_, roll)) {
      return absl::UnavailableError(
          "This member resumed and did not come to serve. Before it restarts the others to try "
          "again, it leaves them time to make a quorum.");
    }
    RETURN_IF_ERROR(FetchSnapshotIfNeeded(own, roll));
    RETURN_IF_ERROR(InterruptAndCallAgain(own, roll));
    ++resumptions_;
    resumed_at_ = Clock::now();
    RETURN_IF_ERROR(member_.CatchUpWith(own, OthersIn(roll), mutex_));
    return BeginEra(own, roll);
  }

  // Databases are large, so it spends only a small part of its time on those that fail their audit.
  absl::Status FetchSnapshotIfNeeded(const ElectionState& own, const RollCall::Roll& roll) {
    const Clock::time_point began = Clock::now();
    if (absl::IsDataLoss(fetched_) && began < fetch_again_at_) return fetched_;
    fetched_ = member_.FetchSnapshotIfNeeded(own, OthersIn(roll));
    fetch_again_at_ = Clock::now() + 3 * (Clock::now() - began);
    return fetched_;
  }

  // It doubles, so that the others' etcd can start between two interruptions even if that is slow.
  static Clock::duration RestAfter(int resumptions, const RollCall::Roll& roll) {
    if (AnyMakesProgress(roll.election_states)) return Doubled(kBusyPatience, resumptions - 1);
    constexpr int kMostDoublings = 5;
    return Doubled(kElectionTime, std::min(resumptions, kMostDoublings));
  }

  // A vote or an acknowledgement that this disk has forgotten may live on in another member's
  // memory or sockets, where the roll call cannot see it. Those that were heard end their
  // processes. What a silent member holds is made useless, by a term that is later than any of its
  // own.
  absl::Status InterruptAndCallAgain(const ElectionState& own, const RollCall::Roll& roll) {
    uint64_t term = 0;
    if (!roll.silence.empty() && !BugPlanted("etcd.no_new_term")) {
      term = DrawTermOfNextEra(own, roll.election_states);
      RETURN_IF_ERROR(Reserve(term));
      RETURN_IF_ERROR(
          WaitingIfFailed(roll_call_->Reserve(roll.heard, term, /*all_are_heard=*/false)));
      RETURN_IF_ERROR(Interrupt(term));
    }
    RETURN_IF_ERROR(WaitingIfFailed(roll_call_->Interrupt(roll.heard, term)));
    has_interrupted_everyone_ |= roll.silence.empty();

    ElectionState own_again;
    RollCall::Roll again;
    RETURN_IF_ERROR(CallRoll(roll.heard, own_again, again));
    if (!again.silence.empty()) return Waiting(again);
    // Those who took part by the first roll call's logs may have voted since, and then stopped.
    if (!std::ranges::equal(roll.election_states, again.election_states, {}, EndOf, EndOf)) {
      return absl::UnavailableError("The others' logs are still changing.");
    }
    again.silence = roll.silence;
    RETURN_IF_ERROR(CheckMayResume(own, again));
    if (!roll.silence.empty()) spdlog::warn("Going on, though {}.", roll.silence[0]);
    return absl::OkStatus();
  }

  absl::Status CheckMayResume(const ElectionState& own, const RollCall::Roll& roll) {
    if (HasParted(own, roll.election_states)) return absl::UnavailableError(kTwoHistories);
    if (!own.log || (roll.silence.empty() && !HasVote(own, roll.election_states))) {
      return absl::UnavailableError(
          "This member has no data to vote on, so it waits for the others. (Only in a fleet that "
          "has never run does each member need `coppice etcd --found` first. On one that has lost "
          "its data, that can lose writes.)");
    }
    if (roll.silence.empty()) {
      if (MayResume(own, roll.election_states)) return absl::OkStatus();
      return absl::UnavailableError("Waiting for members with longer logs to make a quorum.");
    }
    if (!MayDoWithout(roll)) return Waiting(roll, /*has_asked_all=*/true);
    if (!silent_since_) silent_since_ = Clock::now();
    if (Clock::now() < *silent_since_ + kWaitForTheLastMember) {
      return absl::UnavailableError(fmt::format(
          "There is no quorum, and {}. The rest will go on without it in a few seconds.",
          roll.silence[0]));
    }
    if (MayResumeWithoutOne(own, roll.election_states)) return absl::OkStatus();
    return WithContext(Waiting(roll),
                       "Two disks are empty or were restored from copies, or this member's log is "
                       "too short, or from a time of too few voters");
  }

  bool MayDoWithout(const RollCall::Roll& roll) const {
    return member_.options_.resume_without_one && OneOfFiveIsSilent(roll.silence);
  }

  bool OneOfFiveIsSilent(std::span<const std::string> silence) const {
    return silence.size() == 1 && member_.options_.members.size() >= 5;
  }

  // It gives no advice that could cost a sound disk its data.
  static absl::Status WaitingForSlow(std::span<const std::string> silence) {
    return absl::UnavailableError(fmt::format(
        "There is no quorum, and {}. Waiting for those that run to answer. Leave their folders as "
        "they are. If this lasts, see whether their disks work.",
        fmt::join(silence, ", and ")));
  }

  absl::Status Waiting(const RollCall::Roll& roll, bool has_asked_all = false) const {
    const std::vector<std::string>& silence = roll.silence;
    if (!roll.slow.empty()) return WaitingForSlow(silence);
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
    if (call.ok()) return call;
    const RollCall::Roll failed{.silence = {std::string(call.message())}};
    return RollCall::WasSlow(call) ? WaitingForSlow(failed.silence) : Waiting(failed);
  }

  // It takes a place that another could use, and has brought no quorum, so perhaps its vote does
  // not count. The next attempt would begin from nothing, so none is ended that is getting on.
  bool IsInTheWay() {
    const auto has_had_its_time = [&] {
      const Clock::time_point progressed_at =
          std::max(progressed_at_.load(), others_progressed_at_);
      return Clock::now() > std::min(progressed_at + Doubled(kIdlePatience, times_made_way_),
                                     started_at_ + Doubled(kBusyPatience, times_made_way_));
    };
    ElectionState own;
    RollCall::Roll roll;
    if (!has_had_its_time() || !CallRoll(member_.Others(), own, roll).ok()) return false;
    if (!roll.silence.empty() && !MayDoWithout(roll)) return false;
    if (AnyMakesProgress(roll.election_states)) others_progressed_at_ = Clock::now();
    return has_had_its_time() && IsBehind(own, roll.election_states) && !OthersHaveQuorum(0s);
  }

  bool OthersHaveQuorum(std::chrono::seconds patience) const {
    return !member_.Others().empty() &&
           Etcd(member_.Others(), tls_).AwaitQuorum(patience, std::not_fn(stop_));
  }

  // The answers to other members.

  // Whoever asks has restarted, or is looking for a fault, so the next audit does not wait its
  // hour.
  absl::StatusOr<ElectionState> AnswerRollCall() {
    audit_due_at_ = std::min(audit_due_at_.load(), Clock::now() + kElectionTime);
    return ReadElectionState();
  }

  absl::StatusOr<ElectionState> ReadElectionState() {
    ASSIGN_OR_RETURN(ElectionState own, member_.ReadElectionState());
    own.makes_progress = takes_part_ && Clock::now() < progressed_at_.load() + 2 * kElectionTime;
    own.takes_part = takes_part_;
    Lock lock(mutex_);
    own.waits_for = waits_for_;
    own.damage = member_.Describe(damage_);
    own.is_damaged = damage_.is_proved();
    return own;
  }

  absl::Status Reserve(uint64_t term) {
    Lock lock(mutex_);
    next_era_ = std::max(next_era_.load(), term);
    return member_.ReserveTerm(term);
  }

  // No member goes on without the fifth until all that it has heard have done this.
  absl::Status ReserveForAnother(uint64_t term, bool all_are_heard) {
    if (all_are_heard || member_.options_.resume_without_one) return Reserve(term);
    return absl::FailedPreconditionError("it was not started with --resume-without-one");
  }

  absl::Status AllowRemoval(uint64_t remover, uint64_t removed) {
    Lock lock(removals_mutex_);
    return NoteRemoval(member_.dir(), remover, removed);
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
  EtcdFiles files_ = member_.files();
  const Credentials tls_;
  const std::function<bool()> stop_;
  Overrides overrides_;
  std::optional<Overrides> resumed_with_;  // If etcd was started on its disk, and has yet to serve.
  Clock::time_point started_at_;
  Clock::time_point warned_at_;
  Clock::time_point others_progressed_at_;
  int times_made_way_ = 0;  // Since it last served.
  std::string learner_;     // The last that it waited for, by its peer address.
  Clock::time_point learner_asked_at_;
  Clock::time_point learner_seen_at_;
  std::set<std::string> reported_;         // Folders that are set aside.
  bool has_interrupted_everyone_ = false;  // Since it last served.
  bool has_rejoined_ = false;              // Likewise.
  bool is_disk_needed_ = false;    // Likewise: it was not let rejoin, since the others have damage.
  Clock::duration claim_takes_{};  // How long a roll call may show it as taking part, in vain.
  int resumptions_ = 0;            // Since then, for each of which it interrupted the others.
  Clock::time_point resumed_at_;
  std::optional<Clock::time_point> silent_since_;
  int rejoins_ = 0;  // In quick succession.
  Clock::time_point rejoined_at_;
  absl::Status fetched_;  // The outcome of its last attempt to get a snapshot.
  Clock::time_point fetch_again_at_;
  Clock::time_point compared_at_;  // Only the audits' thread touches these two.
  CopyWatch copies_ = member_.WatchForCopies(tls_);
  std::atomic<uint64_t> next_era_ = 0;  // The latest term that was reserved since it last served.
  std::atomic<bool> takes_part_ = false;
  std::atomic<bool> serves_ = false;
  std::atomic<bool> needs_mark_ = true;
  std::atomic<Damage::Kind> found_ = Damage::Kind::kNone;  // If that is why it is to rejoin.
  std::atomic<Clock::time_point> audit_due_at_ = Clock::time_point();
  std::atomic<Clock::time_point> progressed_at_ = Clock::time_point::min();
  Mutex mutex_;  // Held to start etcd on the disk, and to write to the disk in its place.
  bool interrupted_ ABSL_GUARDED_BY(mutex_) = false;
  Damage damage_ ABSL_GUARDED_BY(mutex_);  // What the last audit found.
  bool is_rejoining_ ABSL_GUARDED_BY(mutex_) = false;
  std::string waits_for_ ABSL_GUARDED_BY(mutex_) = "It has just started, and looks for a quorum.";
  Mutex removals_mutex_;  // Not `mutex_`, which a member holds while it asks the same of others.
  std::unique_ptr<RollCall> roll_call_;  // Last, since its threads use the rest.
};

absl::Status LocalEtcd::Supervise(Overrides overrides, const std::function<bool()>& stop) {
  ASSIGN_OR_RETURN(Credentials tls, credentials());
  RETURN_IF_ERROR(AwaitFreeAddress(options_.listen));
  MendFleetMark().IgnoreError();  // A disk that fails must not keep it from the roll call.
  return Supervisor(*this, std::move(tls), overrides, stop).Run();
}

}  // namespace coppice::tree
