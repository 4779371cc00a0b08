// Starting the members of an etcd that are all on this machine.

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/fault_point.h"
#include "etcd_supervisor/etcd_program.h"
#include "etcd_supervisor/etcd_snapshot.h"
#include "etcd_supervisor/local_etcd.h"
#include "tree/etcd.h"
#include "tree/keys.h"
#include "tree/rollback_detector.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

bool Runs(const LocalEtcd& member) { return member.daemon().pid().has_value(); }

// That cluster says so, and the others can be served.
bool CostsOneCluster(const Damage& damage) {
  return damage.kind == Damage::Kind::kEverywhere && damage.key.starts_with(keys::kInputs);
}

absl::Status NoQuorumError(std::span<const LocalEtcd> members) {
  std::vector<std::string> folders;
  for (const LocalEtcd& member : members) {
    if (!Runs(member)) folders.push_back(member.dir());
  }
  if (folders.empty()) return absl::FailedPreconditionError("etcd runs, but has no quorum.");
  return absl::FailedPreconditionError(
      fmt::format("etcd has no quorum, and there is no data in {}. Put it back. If it is gone for "
                  "good, keep this folder, whose other members and hosts hold all that is left, "
                  "and begin a new fleet in another.",
                  fmt::join(folders, " or ")));
}

}  // namespace

class LocalEtcd::Starter {
 public:
  Starter(std::span<LocalEtcd> members, Credentials tls, Daemon::Lifetime lifetime,
          Overrides overrides, Say say)
      : members_(members),
        tls_(std::move(tls)),
        lifetime_(lifetime),
        overrides_(overrides),
        say_(std::move(say)),
        etcd_(members[0].options_.members, tls_) {
    for (const LocalEtcd& member : members) {
      progress_.push_back(member.WatchProgress(tls_));
      pids_before_[&member] = member.daemon().pid();
    }
  }

  absl::Status Run(const Check& check_lone) {
    for (const LocalEtcd& member : members_) {
      const std::optional<pid_t> pid = member.daemon().pid();
      if (pid && RunsEarlierEtcd(*pid)) member.Stop();
    }
    const bool all_ran = CountRunning() == members_.size();
    for (const LocalEtcd& member : members_) member.MendFleetMark().IgnoreError();
    RETURN_IF_ERROR(RegainQuorum());
    // The port of a member may have been edited. One of several rejoins under the new one.
    const std::vector<std::string> urls = PeerUrls();
    if (Runs(members_[0]) && CountRunning() == 1) {
      RETURN_IF_ERROR(Patiently([&] { return etcd_.MoveOnlyMember(urls[0]); }));
    }
    if (check_lone && members_.size() > 1 && CountRunning() == 1) {
      RETURN_IF_ERROR(WithContext(Patiently([&] { return CheckLone(check_lone); }), kNoneAdded));
    }
    absl::Status joined = GiveAllVotes();
    if (absl::IsAborted(joined)) {  // Only the databases of those that are stopped can be trusted.
      for (LocalEtcd& member : members_) member.daemon().Kill();
      RETURN_IF_ERROR(RegainQuorum());
      joined = GiveAllVotes();
    }
    RETURN_IF_ERROR(joined);
    if (!all_ran) RETURN_IF_ERROR(Patiently([&] { return etcd_.RemoveOtherVoters(urls); }));
    MarkDisks();
    if (overrides_.trust_disk) RETURN_IF_ERROR(ExcuseAbsentHosts(etcd_));
    if (all_ran && !HasAnyDiverged()) return absl::OkStatus();
    return ReplaceDamagedDatabases();
  }

 private:
  // New members would copy its damage, and then vouch for it.
  absl::Status CheckLone(const Check& check_lone) {
    const LocalEtcd& lone = members_[0];
    ASSIGN_OR_RETURN(const Damage damage,
                     AuditMember(lone.address(), {}, lone.data(), tls_, [] { return false; }));
    if (damage.kind == Damage::Kind::kNone || CostsOneCluster(damage)) return check_lone(etcd_);
    return absl::DataLossError(lone.Describe(damage));
  }

  std::vector<std::string> PeerUrls() const {
    std::vector<std::string> urls;
    urls.reserve(members_.size());
    for (const LocalEtcd& member : members_) urls.push_back("https://" + member.peer_address());
    return urls;
  }

  // An election may come between.
  static absl::Status Patiently(absl::FunctionRef<absl::Status()> change) {
    for (const Clock::time_point deadline = Clock::now() + kPatience;;
         std::this_thread::sleep_for(200ms)) {
      absl::Status status = change();
      if (!absl::IsUnavailable(status) || Clock::now() > deadline) return status;
    }
  }

  // The URL at which its peers would look for it, if that is no member's any more.
  std::optional<std::string> FormerUrlOf(const LocalEtcd& member) {
    const std::optional<EtcdLog>& log = election_states_[&member].log;
    if (!log || log->rosters.empty() || log->rosters.back().size() == 1) return std::nullopt;
    const auto own = log->rosters.back().find(log->identity.member);
    if (own == log->rosters.back().end() || std::ranges::count(PeerUrls(), own->second) > 0) {
      return std::nullopt;
    }
    return own->second;
  }

  absl::Status CheckMostHaveTheirPorts() {
    std::vector<std::string> moved;
    for (const LocalEtcd& member : members_) {
      const std::optional<std::string> url = FormerUrlOf(member);
      if (!url) continue;
      moved.push_back(fmt::format("{} was at {}", member.daemon().name(),
                                  PortsAbove(url->substr(url->rfind('/') + 1), -1)));
    }
    if (moved.size() <= 1) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("The ports of etcd's members can change only one at a time, with an `up` "
                    "between. Put all but one back: {}.",
                    fmt::join(moved, ", ")));
  }

  absl::Status GiveAllVotes() {
    // Any that runs may be a learner, if an earlier start was interrupted.
    std::vector<LocalEtcd*> stopped;
    for (LocalEtcd& member : members_) {
      if (NeedsNothing(member)) continue;
      const absl::Status status = Runs(member) ? AwaitVote(member) : absl::OkStatus();
      if (Runs(member)) {
        RETURN_IF_ERROR(status);
      } else {
        stopped.push_back(&member);
      }
    }
    // They rejoin one at a time, and one that had begun to must be the first.
    for (size_t refused = 0; !stopped.empty();) {
      LocalEtcd& member = *stopped.front();
      const absl::Status status = Rejoin(member);
      if (absl::IsFailedPrecondition(status) && ++refused < stopped.size()) {
        std::ranges::rotate(stopped, stopped.begin() + 1);
        continue;
      }
      RETURN_IF_ERROR(status);
      if (absl::Status voted = AwaitVote(member); !voted.ok()) {
        if (Runs(member) || !member.FindClusterIfMisled(etcd_)) return voted;
        RETURN_IF_ERROR(Rejoin(member));
        RETURN_IF_ERROR(AwaitVote(member));
      }
      stopped.erase(stopped.begin());
      refused = 0;
    }
    return absl::OkStatus();
  }

  // In the second round each finds that all have the mark. What fails is done at the next start.
  void MarkDisks() {
    for (int round = 0; round < 2; ++round) {
      for (const LocalEtcd& member : members_) {
        if (!member.MarkDisk(etcd_).ok()) return;
      }
    }
  }

  // One that was found running and has its vote may be paused or hung. The rest can do without it.
  bool NeedsNothing(const LocalEtcd& member) {
    if (!Runs(member) || member.daemon().pid() != pids_before_[&member]) return false;
    if (member.daemon().is_paused()) return true;
    return !member.has_founder_mark() &&
           etcd_.Promote("https://" + member.peer_address(), [] { return false; }).ok();
  }

  bool HasAnyDiverged() const {
    std::vector<std::string> awake;
    for (const LocalEtcd& member : members_) {
      if (!member.daemon().is_paused()) awake.push_back(member.address());
    }
    return !ListDivergedMembers(std::move(awake), tls_).empty();
  }

  // A member may have passed only by agreeing with a damaged copy of its own database. So once a
  // database has been replaced, all are audited again.
  absl::Status ReplaceDamagedDatabases() {
    std::set<const LocalEtcd*> replaced;
    for (Clock::time_point deadline = Clock::now() + kPatience;;
         std::this_thread::sleep_for(200ms)) {
      const size_t replaced_before = replaced.size();
      absl::Status unsettled;
      for (LocalEtcd& member : members_) {
        if (member.daemon().is_paused()) continue;
        const absl::StatusOr<Damage> damage = member.AuditAmong(members_, tls_);
        unsettled.Update(damage.status());
        if (!damage.ok() || damage->kind == Damage::Kind::kNone) continue;
        if (CostsOneCluster(*damage)) {
          say_(member.Describe(*damage));
          continue;
        }
        absl::Status error = absl::DataLossError(member.Describe(*damage));
        if (damage->kind == Damage::Kind::kEverywhere) return error;
        if (!damage->can_rejoin) {
          unsettled = error;
          continue;
        }
        say_(member.Describe(*damage));
        member.Stop();
        RETURN_IF_ERROR(Rejoin(member, damage->kind));
        RETURN_IF_ERROR(AwaitVote(member));
        replaced.insert(&member);
        deadline = Clock::now() + kPatience;
      }
      if (replaced.size() > replaced_before) continue;
      if (unsettled.ok() || Clock::now() > deadline) return unsettled;
    }
  }

  // If there is none, every member that may resumes on its own disk, so that no copy is given up.
  absl::Status RegainQuorum() {
    const bool is_new = std::ranges::all_of(members_, &LocalEtcd::is_founder);
    const size_t wanted = is_new ? members_.size() : members_.size() / 2 + 1;
    const auto enough_run = [&] {
      return CountRunning() >= wanted &&
             AwaitQuorum(4 * kElectionTime, [&] { return CountRunning() >= wanted; });
    };
    if (enough_run() || (CountRunning() > 0 && etcd_.HasQuorum())) return absl::OkStatus();

    // No process may go on counting on what a stopped member promised it, and may have forgotten.
    for (LocalEtcd& member : members_) member.daemon().Kill();
    RETURN_IF_ERROR(ReadElectionStates());
    RETURN_IF_ERROR(CheckMostHaveTheirPorts());
    std::vector<std::pair<EtcdLogEnd, LocalEtcd*>> in_turn;
    for (LocalEtcd& member : members_) {
      in_turn.emplace_back(election_states_[&member].log.value_or(EtcdLog()).end, &member);
    }
    // Longest log first, so that no more are needed than may resume.
    if (!BugPlanted("etcd.any_majority")) std::ranges::sort(in_turn, std::greater());
    const uint64_t term = DrawTermOfNextEra(election_states_[members_.data()], AllBut(members_[0]));
    std::vector<LocalEtcd*> resumed;
    for (const auto& [end, member] : in_turn) {
      ElectionState& own = election_states_[member];
      const bool had_better_rejoin = !MayResume(own, AllBut(*member)) ||
                                     NeedsSnapshot(own, AllBut(*member)) ||
                                     BugPlanted("etcd.any_majority");
      if (had_better_rejoin && enough_run()) return absl::OkStatus();
      const absl::Status status = member->StandInIfNeeded(own.log, OthersOf(*member), overrides_);
      if (!status.ok()) {
        if (!absl::IsDataLoss(status)) return WithContext(status, member->dir().string());
        continue;  // It has no vote, and NoQuorumError names its folder.
      }
      if (!HasVote(own, AllBut(*member)) || FormerUrlOf(*member)) continue;
      RETURN_IF_ERROR(MakeWayFor(*member, resumed));
      if (!MayResume(own, AllBut(*member))) continue;
      if (own.is_founder()) {
        RETURN_IF_ERROR(member->WriteFoundingToken(ChooseFoundingToken(own, AllBut(*member))));
      }
      if (own.log && IsBehind(own, AllBut(*member))) {
        if (const absl::Status caught_up = CatchUpWithLongest(*member); !caught_up.ok()) {
          return etcd_.HasQuorum() ? absl::OkStatus()
                                   : WithContext(caught_up, member->dir().string());
        }
        // Now it can take the place of the member with the longest log, which may not start.
        ASSIGN_OR_RETURN(own.log, member->ReadLog());
      }
      if (MustBeginEra(own, AllBut(*member))) RETURN_IF_ERROR(member->RaiseTerm(term));
      RETURN_IF_ERROR(member->Resume(lifetime_));
      resumed.push_back(member);
    }
    // One that has ended, as on a database that it cannot open, will rejoin the rest.
    const size_t needed = std::min(wanted, resumed.size());
    if (AwaitQuorum(resumed.size() >= wanted ? kPatience : 2 * kElectionTime,
                    [&] { return needed > 0 && CountRunning() >= needed; })) {
      return absl::OkStatus();
    }
    for (const LocalEtcd* member : resumed) {
      if (Runs(*member)) continue;
      absl::Status damage = member->CheckDatabase();
      if (damage.ok()) return member->daemon().AwaitServing([] { return false; }, 0s);
      ASSIGN_OR_RETURN(const bool is_set_aside, member->SetDamagedLogAside(AllBut(*member)));
      if (!is_set_aside) return damage;
      say_(
          fmt::format("The database in {} is damaged, and is set aside. The others have all of it.",
                      member->dir().string()));
      return RegainQuorum();
    }
    for (const LocalEtcd& member : members_) {
      if (HasParted(election_states_[&member], AllBut(member))) {
        return absl::FailedPreconditionError(kTwoHistories);
      }
    }
    return NoQuorumError(members_);
  }

  // Each log is read once. None changes but by catching up until a leader, with every write, is
  // elected.
  absl::Status SetDamagedLogAside() {
    std::vector<const LocalEtcd*> damaged;
    std::vector<ElectionState> sound;
    for (const LocalEtcd& member : members_) {
      const absl::StatusOr<ElectionState> state = member.ReadElectionState();
      if (state.ok()) sound.push_back(*state);
      if (absl::IsDataLoss(state.status())) damaged.push_back(&member);
    }
    for (const LocalEtcd* member : damaged) {
      ASSIGN_OR_RETURN(const bool is_set_aside, member->SetDamagedLogAside(sound));
      if (!is_set_aside) continue;
      say_(fmt::format("The log in {} is damaged, and is set aside. The others have all of it.",
                       member->dir().string()));
    }
    return absl::OkStatus();
  }

  absl::Status ReadElectionStates() {
    RETURN_IF_ERROR(SetDamagedLogAside());
    std::vector<ElectionState*> all;
    for (const LocalEtcd& member : members_) {
      ASSIGN_OR_RETURN(election_states_[&member], member.ReadElectionState());
      all.push_back(&election_states_[&member]);
      if (all.back()->log) continue;
      if (const std::string stray = member.DescribeStrayLog(); !stray.empty()) say_(stray);
    }
    return DisregardOtherClusters(all, all.size());
  }

  absl::Status CatchUpWithLongest(const LocalEtcd& member) {
    const ElectionState& own = election_states_[&member];
    const OtherMembers others = OthersOf(member);
    absl::Status fetched = member.FetchSnapshotIfNeeded(own, others);
    while (absl::IsAborted(fetched) && !etcd_.HasQuorum()) {
      fetched = member.FetchSnapshotIfNeeded(own, others);
    }
    RETURN_IF_ERROR(fetched);
    Mutex uncontended;
    return member.CatchUpWith(own, others, uncontended);
  }

  // If those who run have made no quorum, one of them has no vote, and may be in the way.
  absl::Status MakeWayFor(const LocalEtcd& member, std::vector<LocalEtcd*>& resumed) {
    for (const LocalEtcd& other : members_) {
      if (MayResume(election_states_[&member], AllBut(member))) break;
      if (!IsBehind(election_states_[&other], AllBut(other))) continue;
      other.Stop();
      if (std::erase(resumed, &other) == 0) continue;
      for (LocalEtcd* rest : resumed) {  // One of them may hold the vote of the one that stopped.
        rest->daemon().Kill();
        RETURN_IF_ERROR(rest->Resume(lifetime_));
      }
    }
    return absl::OkStatus();
  }

  absl::Status Rejoin(LocalEtcd& member, Damage::Kind found = Damage::Kind::kNone) {
    const auto call_roll = [&] {
      for (const LocalEtcd& other : members_) {
        election_states_[&other] =
            Runs(other) ? other.ReadElectionState().value_or(ElectionState()) : ElectionState();
      }
      return OthersOf(member);
    };
    const auto is_damaged = [&](const std::string& address) {
      const LocalEtcd& other = *std::ranges::find(members_, address, &LocalEtcd::address);
      return other.AuditAmong(members_, tls_).value_or(Damage()).is_proved();
    };
    const auto is_abandoned = [&](const std::string& peer_address) {
      return std::ranges::none_of(members_, [&](const LocalEtcd& other) {
        return other.peer_address() == peer_address && Runs(other);
      });
    };
    const size_t before = member.ListSetAside().size();
    absl::Status status = Patiently([&] {
      return member.Rejoin(tls_, lifetime_, {call_roll, is_damaged, is_abandoned, found});
    });
    if (member.ListSetAside().size() > before) {
      say_(fmt::format("The log of {} may hold writes that etcd lacks, so it is kept in {}.",
                       member.daemon().name(), fmt::join(member.ListSetAside(), " or ")));
    }
    return status;
  }

  absl::Status AwaitVote(const LocalEtcd& member) {
    BeginWait();
    return member.AwaitVote(tls_, [&] { return IsIdleFor(kPatience, &member); });
  }

  bool AwaitQuorum(std::chrono::seconds patience, const std::function<bool()>& hopeful) {
    BeginWait();
    return etcd_.AwaitQuorum(std::chrono::years(100),
                             [&] { return hopeful() && !IsIdleFor(patience, nullptr); });
  }

  void BeginWait() { sampled_at_ = progressed_at_ = said_at_ = Clock::now(); }

  // Whether `only`, or else every member, has made no progress for so long since the wait began.
  bool IsIdleFor(std::chrono::seconds patience, const LocalEtcd* only) {
    if (Clock::now() < sampled_at_ + 1s) return false;
    for (size_t i = 0; i < members_.size(); ++i) {
      if ((only != nullptr && only != &members_[i]) || !progress_[i].Sample()) continue;
      progressed_at_ = Clock::now();
      if (progressed_at_ < said_at_ + 20s) continue;
      said_at_ = progressed_at_;
      say_(fmt::format("Waiting for {}, which is starting or catching up. Its log is {}.",
                       members_[i].daemon().name(), members_[i].options_.log_file.string()));
    }
    sampled_at_ = Clock::now();
    return sampled_at_ > progressed_at_ + patience;
  }

  size_t CountRunning() const { return std::ranges::count_if(members_, Runs); }

  std::vector<ElectionState> AllBut(const LocalEtcd& member) {
    std::vector<ElectionState> others;
    for (const LocalEtcd& other : members_) {
      if (&other != &member) others.emplace_back(election_states_[&other]).takes_part = Runs(other);
    }
    return others;
  }

  OtherMembers OthersOf(const LocalEtcd& member) {
    std::vector<std::filesystem::path> folders;
    for (const LocalEtcd& other : members_) {
      if (&other != &member) folders.push_back(other.data());
    }
    return {member.Others(), AllBut(member),
            [folders](size_t i, uint64_t after, EtcdLogEnd last) {
              return ReadEtcdEntries(folders[i], after, last);
            },
            [folders](size_t i, uint64_t offset_bytes) {
              return ReadEtcdSnapshotPart(folders[i], offset_bytes);
            }};
  }

  static constexpr std::chrono::seconds kPatience{60};

  const std::span<LocalEtcd> members_;
  const Credentials tls_;
  const Daemon::Lifetime lifetime_;
  const Overrides overrides_;
  const Say say_;
  Etcd etcd_;
  std::map<const LocalEtcd*, ElectionState> election_states_;
  std::map<const LocalEtcd*, std::optional<pid_t>> pids_before_;
  std::vector<EtcdProgress> progress_;  // Of each member.
  Clock::time_point sampled_at_, progressed_at_, said_at_;
};

absl::Status LocalEtcd::StartAll(std::span<LocalEtcd> members, Daemon::Lifetime lifetime,
                                 Overrides overrides, const Say& say, const Check& check_lone) {
  ASSIGN_OR_RETURN(Credentials tls, members[0].credentials());
  return Starter(members, std::move(tls), lifetime, overrides, say).Run(check_lone);
}

}  // namespace coppice::tree
