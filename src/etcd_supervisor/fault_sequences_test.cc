// Drives the rules of election_state.h through seeded sequences of faults, and checks the README's
// invariants at each step. etcd is stood in for by the least of Raft, in which every entry is
// unique and no log is really cut, so that the test can see what the rules cannot.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <set>

#include "base/test_seed.h"
#include "etcd_supervisor/election_state.h"

namespace coppice::tree {
namespace {

struct Entry {
  uint64_t term = 0;
  uint64_t id = 0;
  Voters voters;              // From this entry on.
  bool is_confirmed = false;  // In the past of this disk. No rule can see that.
};

struct SimulatedDisk {
  bool is_empty() const { return member == 0; }
  EtcdLogEnd end() const {
    return log.empty() ? EtcdLogEnd() : EtcdLogEnd{log.back().term, log.size()};
  }
  bool Has(uint64_t id) const { return std::ranges::count(log, id, &Entry::id) > 0; }

  std::optional<EtcdLog> Read() const {
    if (is_empty()) return std::nullopt;
    EtcdLog read{end(), {1, member}, committed, {}, current_term};
    for (uint64_t index = std::max<uint64_t>(snapshot, 1); index <= log.size(); ++index) {
      const Entry& entry = log[index - 1];
      if (read.terms.empty() || read.terms.rbegin()->second != entry.term) {
        read.terms[index] = entry.term;
      }
      if (index >= committed && (read.rosters.empty() || read.rosters.back() != entry.voters)) {
        read.rosters.push_back(entry.voters);
      }
    }
    read.needs_no_snapshot = snapshot == 0 && !log.empty();
    return read;
  }

  uint64_t member = 0;
  std::vector<Entry> log;
  uint64_t snapshot = 0;  // The rules see no entry before this index.
  uint64_t committed = 0;
  uint64_t current_term = 0;
  uint64_t reserved_term = 0;
};

enum class DiskFaults { kNone, kOfAMinority, kAny };

class SimulatedEtcd {
 public:
  SimulatedEtcd(size_t count, DiskFaults faults, uint64_t seed)
      : faults_(faults), random_(seed), machines_(count) {
    Voters voters;
    for (Machine& machine : machines_) {
      machine.disk.member = ++last_id_;
      machine.url = voters[last_id_] = std::to_string(last_id_);
    }
    for (Machine& machine : machines_) {
      machine.disk.log = {{1, 0, voters}};
      machine.disk.committed = machine.disk.current_term = 1;
      machine.runs = true;
    }
    Elect();
    for (Machine& machine : machines_) Replicate(machine);
  }

  void Step() {
    Machine& machine = machines_[random_() % machines_.size()];
    switch (random_() % 12) {
      case 0: Crash(machine); break;
      case 1: CutPower(); break;
      case 2: machine.disk.snapshot = machine.disk.committed; break;
      case 3: copies_.push_back(machines_); break;
      case 4: ReplaceDisks(machine); break;
      case 5:
        if (leader_ != nullptr) Propose(leader_->disk.log.back().voters);
        break;
      case 6:
      case 7:
        if (leader_ != nullptr) Commit(leader_->disk.log.back().voters);
        break;
      default: Start(machine);
    }
    Elect();
  }

  // Whether all come to vote, given `--stand-in` where they ask for it.
  bool Recovers() {
    for (size_t round = 0; round < 30; ++round) {
      for (Machine& machine : machines_) {
        Start(machine);
        Elect();
      }
    }
    return leader_ != nullptr && std::ranges::all_of(machines_, [&](const Machine& it) {
             return it.runs && leader_->disk.log.back().voters.contains(it.disk.member);
           });
  }

  std::string Describe() const {
    const auto name = [](uint64_t term) { return fmt::format("{}.{}", term >> 32, term % 100); };
    std::string text;
    for (const Machine& it : machines_) {
      const EtcdLog log = it.disk.Read().value_or(EtcdLog());
      text += fmt::format("{} {}: ends {} committed {} in {}, terms", it.disk.member,
                          &it == leader_ ? "leads" : (it.runs ? "runs" : "is down"), log.end.index,
                          log.committed, name(log.current_term));
      for (const auto& [index, term] : log.terms) text += fmt::format(" {}@{}", name(term), index);
      for (const Voters& voters : log.rosters) {
        text += fmt::format(" ({})", fmt::join(std::views::keys(voters), " "));
      }
      text += '\n';
    }
    return text;
  }

  int needless_set_asides() const { return needless_set_asides_; }

 private:
  struct Machine {
    std::string url;
    SimulatedDisk disk;
    bool runs = false;
    bool has_forgotten = false;  // And has not caught up since.
  };

  // Faults.

  void Crash(Machine& machine) {
    machine.runs = false;
    if (leader_ != nullptr && (!leader_->runs || !CanLead(*leader_))) leader_ = nullptr;
  }

  void CutPower() {
    for (Machine& machine : machines_) Crash(machine);
  }

  void ReplaceDisks(Machine& chosen) {
    const size_t forgetful = std::ranges::count(machines_, true, &Machine::has_forgotten);
    if (faults_ == DiskFaults::kNone) return;
    if (faults_ == DiskFaults::kOfAMinority && forgetful >= machines_.size() / 2) return;
    const size_t copy = random_() % (copies_.size() + 1);
    const bool replaces_all = faults_ == DiskFaults::kAny && copy < copies_.size() && random_() % 2;
    for (size_t i = 0; i < machines_.size(); ++i) {
      if (!replaces_all && &machines_[i] != &chosen) continue;
      Crash(machines_[i]);
      machines_[i].disk = copy < copies_.size() ? copies_[copy][i].disk : SimulatedDisk();
      machines_[i].has_forgotten = true;
    }
  }

  // Raft.

  bool CanLead(const Machine& candidate) const {
    if (!candidate.runs || candidate.disk.log.empty()) return false;
    const Voters& voters = candidate.disk.log.back().voters;
    const size_t votes = std::ranges::count_if(machines_, [&](const Machine& it) {
      return it.runs && voters.contains(it.disk.member) && it.disk.end() <= candidate.disk.end();
    });
    return voters.contains(candidate.disk.member) && 2 * votes > voters.size();
  }

  void Elect() {
    const size_t first = random_();
    for (size_t i = 0; i < machines_.size() && leader_ == nullptr; ++i) {
      Machine& candidate = machines_[(first % machines_.size() + i) % machines_.size()];
      if (!CanLead(candidate)) continue;
      leader_ = &candidate;
      uint64_t term = 0;
      for (const Machine& it : machines_) term = std::max(term, it.runs ? it.disk.current_term : 0);
      for (Machine& it : machines_)
        it.disk.current_term = it.runs ? term + 1 : it.disk.current_term;
      Commit(candidate.disk.log.back().voters);
    }
  }

  void Propose(Voters voters) {
    leader_->disk.log.push_back({leader_->disk.current_term, ++last_id_, std::move(voters)});
  }

  // On a bare majority, or more. Their disks hear that it is committed only with the next entry.
  void Commit(const Voters& voters) {
    Propose(voters);
    const Entry& entry = leader_->disk.log.back();
    size_t copies = 1;
    for (Machine& it : machines_) {
      it.runs &= entry.voters.contains(it.disk.member);  // etcd ends on hearing of its removal.
      if (!it.runs || &it == leader_ || (2 * copies > entry.voters.size() && random_() % 2))
        continue;
      Replicate(it);
      copies += entry.voters.count(it.disk.member);
    }
    if (2 * copies <= entry.voters.size()) return void(leader_ = nullptr);
    for (const Entry& it : leader_->disk.log) confirmed_.insert(it.id);
    for (Machine& it : machines_) {
      if (!it.disk.Has(entry.id)) continue;
      for (Entry& earlier : it.disk.log) earlier.is_confirmed = true;
    }
    leader_->disk.committed = leader_->disk.log.size();
    ExpectEveryConfirmedWrite(leader_->disk);
  }

  void Replicate(Machine& follower) {
    Overwrite(follower.disk, leader_->disk);
    follower.has_forgotten = false;
  }

  void Overwrite(SimulatedDisk& disk, const SimulatedDisk& source) {
    for (const Entry& entry : disk.log) {
      ASSERT_TRUE(!entry.is_confirmed || source.Has(entry.id)) << "a write was erased";
    }
    if (disk.log.size() < source.snapshot) disk.snapshot = source.snapshot;
    disk.log = source.log;
    disk.committed = std::max(disk.committed, source.committed);
    disk.current_term = std::max(disk.current_term, source.end().term);
  }

  void ExpectEveryConfirmedWrite(const SimulatedDisk& disk) const {
    if (faults_ == DiskFaults::kAny) return;
    EXPECT_TRUE(std::ranges::all_of(confirmed_, [&](uint64_t id) { return disk.Has(id); }));
  }

  // A supervisor's steps, in the order in which it takes them.

  std::vector<const Machine*> AllBut(const Machine& machine, bool only_running = false) const {
    std::vector<const Machine*> others;
    for (const Machine& it : machines_) {
      if (&it != &machine && (it.runs || !only_running)) others.push_back(&it);
    }
    return others;
  }

  static ElectionState StateOf(const Machine* it) {
    return {it->disk.Read(), it->runs, it->disk.reserved_term};
  }

  static std::vector<ElectionState> StatesOf(const std::vector<const Machine*>& machines) {
    std::vector<ElectionState> states(machines.size());
    std::ranges::transform(machines, states.begin(), StateOf);
    return states;
  }

  void Start(Machine& machine) {
    if (!machine.runs) leader_ != nullptr ? Rejoin(machine) : Resume(machine);
  }

  // Leaves it a blank log, unless its own is to be erased, which Overwrite then checks.
  void GiveUpLog(SimulatedDisk& disk, std::span<const ElectionState> others,
                 const SimulatedDisk& source) {
    const std::optional<EtcdLog> log = disk.Read();
    if (log && MayHoldLostWrite(*log, others)) {
      needless_set_asides_ += disk.log.size() >= source.snapshot && source.Has(disk.log.back().id);
      disk.log.clear();
    }
    disk.snapshot = source.snapshot;
    disk.committed = 0;
  }

  // It may be interrupted once it has given up its vote. Members that are not running may answer.
  void Rejoin(Machine& machine) {
    Voters voters = leader_->disk.log.back().voters;
    const auto is_own = [&](const auto& voter) { return voter.second == machine.url; };
    if (std::ranges::any_of(voters, is_own) && voters.size() < machines_.size()) return;
    std::erase_if(voters, is_own);
    Commit(voters);
    if (leader_ == nullptr || random_() % 8 == 0) return;
    GiveUpLog(machine.disk, StatesOf(AllBut(machine, random_() % 2)), leader_->disk);
    machine.disk.member = ++last_id_;
    machine.disk.current_term = 0;
    machine.runs = true;
    Replicate(machine);
    voters[machine.disk.member] = machine.url;
    Commit(voters);
    Commit(voters);
    Replicate(machine);
  }

  void Resume(Machine& machine) {
    const std::vector<ElectionState> others = StatesOf(AllBut(machine));
    if (const auto vacancy = FindVacancy(machine.url, StateOf(&machine), others)) {
      if (!vacancy->loses_nothing) return;
      machine.disk = {.member = vacancy->identity.member};
    }
    const ElectionState own = StateOf(&machine);
    if (!MayResume(own, others)) return;
    if (const std::optional<CatchUp> plan = PlanCatchUp(own, others)) {
      const SimulatedDisk& holder = AllBut(machine)[plan->holder]->disk;
      EXPECT_TRUE(plan->after == 0 || holder.Has(machine.disk.log[plan->after - 1].id));
      if (plan->may_erase_a_write) {
        needless_set_asides_ += holder.Has(machine.disk.log.back().id);
        machine.disk.log.resize(plan->after);
      }
      Overwrite(machine.disk, holder);
    } else if (NeedsSnapshot(own, others)) {
      const SimulatedDisk& holder =
          AllBut(machine)[ListHoldersOfLongestLog(own, others).at(0)]->disk;
      GiveUpLog(machine.disk, others, holder);
      Overwrite(machine.disk, holder);
    }
    ExpectEveryConfirmedWrite(machine.disk);
    machine.has_forgotten = false;
    if (MustBeginEra(own, others)) {
      machine.disk.current_term = FirstTermOfNextEra(own, others, random_());
      for (Machine& it : machines_) it.disk.reserved_term = machine.disk.current_term;
    }
    machine.runs = true;
  }

  const DiskFaults faults_;
  std::mt19937_64 random_;
  std::vector<Machine> machines_;
  std::vector<std::vector<Machine>> copies_;
  Machine* leader_ = nullptr;
  uint64_t last_id_ = 0;
  std::set<uint64_t> confirmed_;
  int needless_set_asides_ = 0;
};

constexpr int kSteps = 150;

void RunSequence(DiskFaults faults, uint64_t seed, bool prints_steps) {
  SimulatedEtcd etcd(seed % 2 == 0 ? 3 : 5, faults, seed);
  for (int step = 0; step < kSteps; ++step) {
    etcd.Step();
    if (prints_steps) fmt::print("After step {} of sequence {}:\n{}", step, seed, etcd.Describe());
  }
  EXPECT_TRUE(etcd.Recovers() || faults == DiskFaults::kAny) << etcd.Describe();
  EXPECT_TRUE(etcd.needless_set_asides() == 0 || faults == DiskFaults::kAny);
}

void RunSequences(DiskFaults faults, uint64_t first_seed) {
  constexpr int kSequences = 3000;
  for (uint64_t seed = first_seed; seed < first_seed + kSequences; ++seed) {
    RunSequence(faults, seed, /*prints_steps=*/false);
    if (testing::Test::HasFailure()) return RunSequence(faults, seed, /*prints_steps=*/true);
  }
}

TEST(FaultSequences, CrashesAndPowerCutsLoseNothing) {
  RunSequences(DiskFaults::kNone, TestSeed());
}

TEST(FaultSequences, AMinorityOfOldOrEmptyDisksLosesNothing) {
  RunSequences(DiskFaults::kOfAMinority, TestSeed());
}

// In the first, the other voter has compacted what shows the entry to be unconfirmed. In the rest,
// the entry comes back on an old disk after the others have gone on without it.
TEST(FaultSequences, AnUnconfirmedEntryKeepsNobodyWaiting) {
  for (const uint64_t seed : {1828763032, 100018926, 100019284}) {
    RunSequence(DiskFaults::kOfAMinority, seed, /*prints_steps=*/false);
  }
}

// Its seeds are fixed, since two histories draw the same era once in 16,384 times.
TEST(FaultSequences, WhateverDisksArePutBackNoConfirmedWriteIsErased) {
  RunSequences(DiskFaults::kAny, 0);
}

}  // namespace
}  // namespace coppice::tree
