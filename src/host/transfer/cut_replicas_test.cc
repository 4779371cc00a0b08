// CutOffers and several hosts' CutReplicas in a seeded simulation. The clock is virtual. Prepare
// calls are lost, late and repeated, streams break, stall and carry wrong bytes, relays hang, and
// owners die and start again.

#include "host/transfer/cut_replicas.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <boost/fiber/operations.hpp>
#include <map>
#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "base/units.h"
#include "host/transfer/cut_offers.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using StillWanted = CutReplicas::StillWanted;

// Time passes only when every fiber waits.
class VirtualClock final : public Clock {
 public:
  WallClock::time_point Now() const override { return now_; }

  bool AwaitFor(Condition& changed, WallClock::duration limit,
                absl::FunctionRef<bool()> holds) override {
    quiet_rounds_ = 0;
    const auto timer = timers_.emplace(now_ + std::max(limit, WallClock::duration()), &changed);
    changed.Await([&] { return holds() || now_ >= timer->first; });
    timers_.erase(timer);
    quiet_rounds_ = 0;
    return holds();
  }

  void RunFor(WallClock::duration duration) {
    for (const WallClock::time_point end = now_ + duration;;) {
      // A fiber that wakes others comes back to the clock within a few rounds.
      for (quiet_rounds_ = 0; quiet_rounds_ < 8; ++quiet_rounds_) boost::this_fiber::yield();
      if (timers_.empty() || timers_.begin()->first > end) {
        now_ = end;
        return;
      }
      now_ = timers_.begin()->first;
      timers_.begin()->second->Notify();
    }
  }
  bool has_waiters() const { return !timers_.empty(); }

 private:
  WallClock::time_point now_{1h};
  int quiet_rounds_ = 0;
  std::multimap<WallClock::time_point, Condition*> timers_;
};

// One owner and its receivers. A cut's `memory_bytes` stands for its contents, which differ between
// incarnations of its cluster.
class SimulatedFleet final : public CutOffers::Surroundings {
 public:
  static constexpr int kMachines = 2;
  static constexpr int kPatchesForEachMachine = 3;

  SimulatedFleet(uint64_t seed, double fault_rate) : random_(seed), fault_rate_(fault_rate) {
    for (const char* id : {"a", "b", "c"}) parents_[id];
    for (int i = 0; i < 7; ++i) receivers_.try_emplace(fmt::format("h{}", i), *this);
  }

  struct Outcome {
    int groups = 0;  // Once for each of its hosts.
    int from_replica = 0;
    int wrong_cuts = 0;
    int misplaced_patches = 0;  // Applied twice, or after one was left out.
    int unanswered = 0;         // Calls that never returned.
    int left_exposed = 0;  // Groups that lived long on a cut which was neither stored nor replayed.
    int held_back = 0;     // Groups that waited longer for an open cut than the hold allows.
    int repeated_transfers = 0;
    int withdrawn_early = 0;  // A host came to store a cut, and it was no longer on offer.
    int streams_from_owner = 0;
    int streams_from_relays = 0;
    size_t leftovers = 0;  // Of every kind, once all has been pruned.
  };

  Outcome Run(int steps = 40, double preload_share = 0.25) {
    bool is_over = false;
    Spawn([&] {
      for (; !is_over; clock_.Sleep(500ms)) {
        offers_.Sweep();
        for (auto& [name, receiver] : receivers_) receiver.replicas.Sweep();
      }
    });
    for (int step = 0; step < steps; ++step) {
      const tree::ClusterId id(1, static_cast<char>('a' + random_() % parents_.size()));
      if (Chance(0.5)) ++parents_[id].instant_ns;
      Chance(preload_share) ? Preload(id) : Fork(id);
      if (Faults()) ++receivers_.at(SomeHosts()[0]).engine;
      clock_.RunFor(UpTo(3s));
    }
    clock_.RunFor(90s);
    outcome_.leftovers += offers_.size();
    parents_.clear();
    clock_.RunFor(10s);
    is_over = true;
    clock_.RunFor(1s);
    outcome_.leftovers += open_objects_ + (clock_.has_waiters() ? 1 : 0);
    for (const auto& [name, receiver] : receivers_) {
      const CutReplicas& replicas = receiver.replicas;
      outcome_.leftovers +=
          replicas.Roots().size() + replicas.CountNeedingOwner() + replicas.CountPreloaded();
    }
    return outcome_;
  }

  void PreloadAlongOppositeTrees() {
    for (const std::vector<std::string>& hosts :
         {std::vector<std::string>{"h0", "h1", "h2"}, {"h2", "h1", "h0"}}) {
      Start([this, hosts] {
        offers_.Prepare(tree::FirstLife("a"), PresentCut("a"), hosts,
                        {.level = peer::PrepareRequest::STORED});
      });
    }
  }

  void EndEnginesWhileTheyReload() { reloads_end_engines_ = true; }
  void DelayDescriptions(WallClock::duration delay) { description_delay_ = delay; }

  // From when the first host opened the cut of "a" until the last did.
  WallClock::duration SpreadOfOpenings() {
    clock_.RunFor(5s);
    std::multiset<WallClock::time_point> times;
    for (const char* host : {"h0", "h1", "h2"}) {
      times.insert(receivers_.at(host).opened[PresentCut("a").memory_bytes]);
    }
    return *times.rbegin() - *times.begin();
  }

  Incarnation IncarnationOf(const tree::Life& life) const override {
    return parents_.contains(life.id) ? std::to_string(parents_.at(life.id).epoch) : "";
  }
  std::unique_ptr<CutOffers::Source> SourceOf(const tree::ClusterId& /*id*/,
                                              const LoadedCut& cut) override {
    return std::make_unique<FakeSource>(*this, cut.memory_bytes);
  }
  // The request arrives none, one or several times, and its answer is of no interest.
  absl::StatusOr<peer::Prepared> Prepare(const std::string& host,
                                         const peer::PrepareRequest& request,
                                         WallClock::duration /*limit*/,
                                         const StillWanted& /*still_wanted*/) override {
    for (int copies = Faults() ? 0 : 1 + static_cast<int>(random_() % 3); copies > 0; --copies) {
      Start([this, host, request] {
        clock_.Sleep(Faults() ? UpTo(Chance(0.5) ? 300ms : 20s) : UpTo(5ms));
        const WallClock::time_point limit = clock_.Now() + (Faults() ? UpTo(1s) : 30s);
        const auto is_wanted = [&] { return clock_.Now() < limit; };
        receivers_.at(host).replicas.Prepare(request, is_wanted).IgnoreError();
      });
    }
    return peer::Prepared();
  }

 private:
  struct Parent {
    uint64_t instant_ns = 1;
    uint64_t epoch = 1;
    WallClock::time_point down_until;
  };

  class FakeSource final : public CutOffers::Source {
   public:
    FakeSource(SimulatedFleet& fleet, uint64_t contents) : fleet_(fleet), contents_(contents) {
      ++fleet_.open_objects_;
      ++fleet_.offered_[contents_];
    }
    ~FakeSource() override {
      --fleet_.open_objects_;
      --fleet_.offered_[contents_];
    }

    bool IsLost() const override { return false; }
    absl::StatusOr<peer::CutDescription> Describe(bool /*urgent*/) override {
      fleet_.clock_.Sleep(fleet_.description_delay_ + fleet_.UpTo(fleet_.Chance(0.1) ? 1s : 20ms));
      peer::CutDescription description;
      description.set_manifest(std::to_string(contents_));
      return description;
    }
    void Scout(bool /*urgent*/) override { fleet_.clock_.Sleep(fleet_.UpTo(50ms)); }
    void NoteFault(const Hash& /*hash*/) override {}
    void ReadPatches(const TakePart& take) override {
      for (int i = 0; i < kMachines * kPatchesForEachMachine; ++i) {
        if (i == kMachines && !take(EmptyPart(peer::CutPart::READY))) return;
        peer::CutPart part = EmptyPart(i < kMachines ? peer::CutPart::HOT : peer::CutPart::REST);
        part.set_machine(i % kMachines);
        part.set_patch(std::to_string(i / kMachines));
        if (!take(part)) return;
      }
    }

   private:
    SimulatedFleet& fleet_;
    const uint64_t contents_;
  };

  struct Receiver final : CutReplicas::Surroundings {
    explicit Receiver(SimulatedFleet& simulated) : fleet(simulated) {}

    std::optional<std::string> RemoteOwnerOf(const tree::ClusterId& id) const override {
      return fleet.IsUp(id) ? std::optional("owner") : std::nullopt;
    }
    Incarnation IncarnationOf(const tree::ClusterId& id) const override {
      return fleet.IncarnationOf(tree::FirstLife(id));
    }
    bool IsLive(const tree::ClusterId& id) const override { return !IsPruned(id); }
    bool IsPruned(const tree::ClusterId& id) const override {
      return !fleet.parents_.contains(id) && !fleet.siblings_.contains(id);
    }
    bool HasDiskToSpare() override { return !fleet.Faults(); }

    absl::Status Stream(const std::string& host, const peer::StreamCutRequest& request,
                        const StillWanted& still_wanted, const TakePart& take) override {
      const auto count = [&](const peer::CutPart& part) {
        if (part.has_description()) {
          fleet.outcome_.repeated_transfers += holders[std::stoull(part.description().manifest())];
        }
        return take(part);
      };
      return fleet.Stream(host, request, still_wanted, count);
    }
    absl::StatusOr<std::unique_ptr<CutReplicas::OpenCut>> Open(
        const std::string& /*owner*/, const peer::StreamCutRequest& request,
        const peer::CutDescription& description) override {
      fleet.clock_.Sleep(fleet.UpTo(10ms));
      if (fleet.Faults()) return absl::DataLossError("wrong bytes");
      return std::make_unique<FakeCut>(*this, request.cluster(), description.manifest());
    }
    absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                           const StillWanted& /*still_wanted*/) override {
      fleet.clock_.Sleep(fleet.UpTo(5s));
      safe.insert(fleet.ContentsOf(id, position));
      return absl::OkStatus();
    }

    SimulatedFleet& fleet;
    int engine = 0;
    // These go by contents.
    std::set<uint64_t> safe;
    std::map<uint64_t, int> holders;
    std::map<uint64_t, WallClock::time_point> opened;
    CutReplicas replicas{fleet.clock_, *this, 8_GiB};
  };

  class FakeCut final : public CutReplicas::OpenCut {
   public:
    FakeCut(Receiver& host, tree::ClusterId id, std::string manifest)
        : host_(host),
          fleet_(host.fleet),
          id_(std::move(id)),
          manifest_(std::move(manifest)),
          engine_(host.engine) {
      cut_.memory_bytes = std::stoull(manifest_);
      cut_.machines.resize(kMachines);
      ++fleet_.open_objects_;
      ++host_.holders[cut_.memory_bytes];
      host_.opened[cut_.memory_bytes] = fleet_.clock_.Now();
    }
    ~FakeCut() override {
      --fleet_.open_objects_;
      --host_.holders[cut_.memory_bytes];
    }

    const LoadedCut& cut() const override { return cut_; }
    const std::string& manifest() const override { return manifest_; }
    bool IsLost() const override { return engine_ != host_.engine; }
    bool IsInUse() const override { return false; }
    absl::Status Apply(const peer::CutPart& part, bool /*urgent*/) override {
      fleet_.outcome_.misplaced_patches += std::stoi(part.patch()) != applied_.at(part.machine());
      fleet_.clock_.Sleep(fleet_.UpTo(20ms));
      ++applied_.at(part.machine());
      return fleet_.Faults() ? absl::DataLossError("wrong bytes") : absl::OkStatus();
    }
    absl::StatusOr<uint64_t> Store(const StillWanted& still_wanted) override {
      fleet_.clock_.Sleep(fleet_.UpTo(fleet_.Chance(0.1) ? 12s : 1s));
      if (!still_wanted()) return absl::CancelledError();
      const bool is_offered = fleet_.offered_[cut_.memory_bytes] > 0;
      fleet_.outcome_.withdrawn_early += !is_offered;
      if (fleet_.Faults() || !fleet_.IsUp(id_) || !is_offered) {
        return absl::UnavailableError("nobody has it");
      }
      host_.safe.insert(cut_.memory_bytes);
      return 1;
    }
    void Warm() override { fleet_.clock_.Sleep(fleet_.UpTo(1s)); }
    void LowerReplayCost(uint64_t /*cost_ns*/) override {
      if (fleet_.reloads_end_engines_) ++host_.engine;
      fleet_.clock_.Sleep(fleet_.reloads_end_engines_ ? 5s : fleet_.UpTo(5ms));
    }

   private:
    Receiver& host_;
    SimulatedFleet& fleet_;
    const tree::ClusterId id_;
    const std::string manifest_;
    const int engine_;
    LoadedCut cut_;
    std::array<int, kMachines> applied_ = {};
  };

  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }
  bool Faults() { return Chance(fault_rate_); }
  WallClock::duration UpTo(WallClock::duration most) { return most * (random_() % 1000) / 1000; }
  bool IsUp(const tree::ClusterId& id) const {
    return parents_.contains(id) && clock_.Now() >= parents_.at(id).down_until;
  }

  void Start(Work call) {
    ++outcome_.unanswered;
    Spawn([this, call = std::move(call)]() mutable {
      call();
      --outcome_.unanswered;
    });
  }

  std::vector<std::string> SomeHosts() {
    std::vector<std::string> hosts;
    hosts.reserve(receivers_.size());
    for (const auto& [name, receiver] : receivers_) hosts.push_back(name);
    std::ranges::shuffle(hosts, random_);
    hosts.resize(1 + random_() % hosts.size());
    return hosts;
  }

  // The network. A relay that hangs never breaks the connection, so only its caller can give up.
  absl::Status Stream(const std::string& host, const peer::StreamCutRequest& request,
                      const StillWanted& still_wanted, const TakePart& take) {
    ++open_objects_;
    const absl::Cleanup closed = [&] { --open_objects_; };
    bool is_open = true;
    const auto travels = [&] {
      clock_.Sleep(Faults() && Chance(0.3) ? UpTo(3s) : UpTo(10ms));
      const bool hangs = request.relayed() && Faults() && Chance(0.3);
      while (hangs && still_wanted()) clock_.Sleep(100ms);
      is_open &= !hangs && !(Faults() && Chance(0.5)) && still_wanted() &&
                 (request.relayed() || IsUp(request.cluster()));
      return is_open;
    };
    const auto send = [&](const peer::CutPart& part) {
      if (part.kind() == peer::CutPart::END) {
        ++(request.relayed() ? outcome_.streams_from_relays : outcome_.streams_from_owner);
      }
      return is_open = is_open && travels() && take(part);
    };
    if (!travels()) return absl::UnavailableError("broken");
    const absl::Status served = request.relayed()
                                    ? receivers_.at(host).replicas.Relay(request, send)
                                    : offers_.Stream(request, send, travels);
    return is_open ? served : absl::UnavailableError("broken");
  }

  // History that the journal has is the same in every incarnation.
  uint64_t ContentsOf(const tree::ClusterId& id, const tree::Position& position) const {
    const auto recorded = recorded_.find({id, position.instant_ns()});
    if (recorded != recorded_.end()) return recorded->second;
    return id[0] + 256 * (position.instant_ns() + 1024 * parents_.at(id).epoch);
  }

  LoadedCut PresentCut(const tree::ClusterId& id) {
    LoadedCut cut;
    cut.position.set_instant_ns(parents_[id].instant_ns);
    cut.memory_bytes = ContentsOf(id, cut.position);
    return cut;
  }

  void Preload(const tree::ClusterId& id) {
    Start([this, id] {
      offers_.Prepare(tree::FirstLife(id), PresentCut(id), SomeHosts(),
                      {.level = peer::PrepareRequest::STORED, .expiry = 10min});
    });
  }

  // A fork that was not recorded is tried again, at the same position but with other contents.
  void Fork(const tree::ClusterId& id) {
    const std::vector<std::string> hosts = SomeHosts();
    const LoadedCut cut = PresentCut(id);
    offers_.PrepareGroup(tree::FirstLife(id), cut, {.lacking = hosts},
                         /*to_be_checkpointed=*/false);
    clock_.RunFor(UpTo(200ms));
    const bool dies = Faults();
    const bool is_recorded = !dies || Chance(0.5);
    if (is_recorded) recorded_[{id, cut.position.instant_ns()}] = cut.memory_bytes;
    if (dies) {
      ++parents_[id].epoch;
      parents_[id].down_until = clock_.Now() + UpTo(Chance(0.5) ? 10ms : 2s);
    }
    if (!is_recorded) return Fork(id);
    for (const std::string& host : hosts) {
      Start([=, this] {
        receivers_.at(host).replicas.AwaitPrepare(id, cut.position);
        RunGroup(receivers_.at(host), id, cut.position, cut.memory_bytes);
      });
    }
  }

  void RunGroup(Receiver& host, const tree::ClusterId& id, const tree::Position& position,
                uint64_t contents) {
    const std::vector<tree::ClusterId> group = {fmt::format("sibling {}", ++outcome_.groups)};
    siblings_.insert(group[0]);
    const WallClock::time_point began = clock_.Now();
    if (const std::optional<LoadedCut> cut = host.replicas.Acquire(id, position, group)) {
      ++outcome_.from_replica;
      outcome_.wrong_cuts += cut->memory_bytes != contents;
      outcome_.held_back += clock_.Now() > std::max(began, host.opened[cut->memory_bytes]) + 1s;
      // As if it had lost a page.
      outcome_.wrong_cuts += host.replicas.Acquire(id, position, group).has_value();
      const bool lives_long = Chance(0.7);
      clock_.Sleep(lives_long ? 30s : UpTo(2s));
      outcome_.left_exposed += lives_long && !host.safe.contains(contents);
    }
    siblings_.erase(group[0]);
  }

  std::mt19937_64 random_;
  const double fault_rate_;
  bool reloads_end_engines_ = false;
  WallClock::duration description_delay_{};
  VirtualClock clock_;
  std::map<tree::ClusterId, Parent> parents_;
  std::set<tree::ClusterId> siblings_;
  std::map<std::pair<tree::ClusterId, uint64_t>, uint64_t> recorded_;
  std::map<uint64_t, int> offered_;  // By contents.
  int open_objects_ = 0;
  Outcome outcome_;
  CutOffers offers_{clock_, *this};
  std::map<std::string, Receiver> receivers_;
};

class CutReplicasSimulation : public testing::Test {
 protected:
  static constexpr uint64_t kSeeds = 300;

  void SetUp() override { spdlog::set_level(spdlog::level::off); }

  const uint64_t first_seed_ = TestSeed() * kSeeds;
};

TEST_F(CutReplicasSimulation, WithNoFaultsEveryGroupStartsFromAReplicaThatCrossedOnce) {
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    const SimulatedFleet::Outcome outcome = SimulatedFleet(seed, 0).Run();
    ASSERT_EQ(outcome.from_replica, outcome.groups);
    ASSERT_EQ(outcome.repeated_transfers, 0);
    ASSERT_EQ(outcome.withdrawn_early, 0);
    ASSERT_EQ(outcome.misplaced_patches, 0);
    ASSERT_EQ(outcome.wrong_cuts + outcome.left_exposed + outcome.unanswered, 0);
    ASSERT_EQ(outcome.leftovers, 0);
  }
}

TEST_F(CutReplicasSimulation, TheOwnerSendsAForkToFewHostsAndTheOthersAreRelayed) {
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    const SimulatedFleet::Outcome outcome = SimulatedFleet(seed, 0).Run(1, /*preload_share=*/0);
    ASSERT_EQ(outcome.streams_from_owner, std::min<int>(outcome.groups, CutOffers::kRelayFanout));
    ASSERT_EQ(outcome.streams_from_owner + outcome.streams_from_relays, outcome.groups);
  }
}

TEST_F(CutReplicasSimulation, FaultsCostOnlyTime) {
  int groups = 0, from_replica = 0;
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    const SimulatedFleet::Outcome outcome = SimulatedFleet(seed, seed % 2 ? 0.03 : 0.2).Run();
    ASSERT_EQ(outcome.wrong_cuts, 0);
    ASSERT_EQ(outcome.misplaced_patches, 0);
    ASSERT_EQ(outcome.unanswered, 0);
    ASSERT_EQ(outcome.left_exposed, 0);
    ASSERT_EQ(outcome.held_back, 0);
    ASSERT_EQ(outcome.leftovers, 0);
    groups += outcome.groups;
    from_replica += outcome.from_replica;
  }
  EXPECT_GT(from_replica, groups / 2);
  EXPECT_LT(from_replica, groups);
}

TEST_F(CutReplicasSimulation, HostsThatAreEachOthersRelaysTurnToTheOwner) {
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedFleet fleet(seed, 0);
    fleet.PreloadAlongOppositeTrees();
    const SimulatedFleet::Outcome outcome = fleet.Run(3, /*preload_share=*/0);
    ASSERT_EQ(outcome.from_replica, outcome.groups);
    ASSERT_EQ(outcome.unanswered, 0);
    ASSERT_EQ(outcome.leftovers, 0);
  }
}

TEST_F(CutReplicasSimulation, ACycleOfRelaysCostsOnlyAFewMessages) {
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedFleet fleet(seed, 0);
    fleet.PreloadAlongOppositeTrees();
    const WallClock::duration spread = fleet.SpreadOfOpenings();
    ASSERT_EQ(fleet.Run(0).leftovers, 0);
    ASSERT_LT(spread / 1ms, 100);
  }
}

TEST_F(CutReplicasSimulation, AnEngineMayLoseACutJustBeforeItIsPreloaded) {
  SimulatedFleet fleet(first_seed_, 0);
  fleet.EndEnginesWhileTheyReload();
  const SimulatedFleet::Outcome outcome = fleet.Run(1, /*preload_share=*/1);
  EXPECT_EQ(outcome.unanswered, 0);
  EXPECT_EQ(outcome.leftovers, 0);
}

TEST_F(CutReplicasSimulation, AGroupIsReplayedIfItsOwnerAnswersButLongFailsToDescribeTheCut) {
  SimulatedFleet fleet(first_seed_, 0);
  fleet.DelayDescriptions(65s);
  const SimulatedFleet::Outcome outcome = fleet.Run(1, /*preload_share=*/0);
  EXPECT_GT(outcome.groups, 0);
  EXPECT_EQ(outcome.from_replica, 0);
  EXPECT_EQ(outcome.unanswered, 0);
}

TEST_F(CutReplicasSimulation, ItFindsACutThatOutlivesItsIncarnation) {
  for (const char* name : {"replica.any_incarnation", "replica.trust_the_relay"}) {
    const PlantedBug bug(name);
    int wrong_cuts = 0;
    for (uint64_t seed = first_seed_; seed < first_seed_ + 10 * kSeeds && wrong_cuts == 0; ++seed) {
      wrong_cuts += SimulatedFleet(seed, 0.2).Run().wrong_cuts;
    }
    EXPECT_GT(wrong_cuts, 0) << name;
  }
}

}  // namespace
}  // namespace coppice
