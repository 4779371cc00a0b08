// CutReplicas in a seeded simulation. The clock is virtual. Prepare calls are lost, late and
// repeated, streams break, stall and carry wrong bytes, and owners die and start again.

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
      for (quiet_rounds_ = 0; quiet_rounds_ < 4; ++quiet_rounds_) boost::this_fiber::yield();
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

// A cut's `memory_bytes` stands for its contents, which differ between incarnations of its cluster.
class SimulatedFleet final : public CutReplicas::Surroundings {
 public:
  SimulatedFleet(uint64_t seed, double fault_rate) : random_(seed), fault_rate_(fault_rate) {
    for (const char* id : {"a", "b", "c"}) parents_[id];
  }

  struct Outcome {
    int groups = 0;
    int from_replica = 0;
    int wrong_cuts = 0;
    int unanswered = 0;    // Calls that never returned.
    int left_exposed = 0;  // Groups that lived long on a cut which was neither stored nor replayed.
    int held_back = 0;     // Groups that waited longer for an open cut than the hold allows.
    int repeated_transfers = 0;
    size_t leftovers = 0;  // Of every kind, once all has been pruned.
  };

  Outcome Run() {
    bool is_over = false;
    Spawn([&] {
      for (; !is_over; clock_.Sleep(500ms)) replicas_.Sweep();
    });
    for (int step = 0; step < 40; ++step) {
      const tree::ClusterId id(1, static_cast<char>('a' + random_() % parents_.size()));
      if (Chance(0.5)) ++parents_[id].instant_ns;
      if (Chance(0.25)) {
        Preload(id);
      } else {
        Fork(id);
      }
      if (Faults()) ++engine_;
      clock_.RunFor(UpTo(3s));
    }
    clock_.RunFor(2min);
    parents_.clear();
    clock_.RunFor(10s);
    is_over = true;
    clock_.RunFor(1s);
    outcome_.leftovers = replicas_.Roots().size() + replicas_.CountNeedingOwner() + open_cuts_ +
                         open_streams_ + replicas_.CountPreloaded() +
                         (clock_.has_waiters() ? 1 : 0);
    return outcome_;
  }

  std::optional<std::string> RemoteOwnerOf(const tree::ClusterId& id) const override {
    return IsUp(id) ? std::optional("owner") : std::nullopt;
  }
  Incarnation IncarnationOf(const tree::ClusterId& id) const override {
    return {"owner", parents_.contains(id) ? parents_.at(id).epoch : 0, 1};
  }
  bool IsLive(const tree::ClusterId& id) const override { return !IsPruned(id); }
  bool IsPruned(const tree::ClusterId& id) const override {
    return !parents_.contains(id) && !siblings_.contains(id);
  }
  bool HasDiskToSpare() override { return !Faults(); }

  absl::Status Stream(const std::string& /*owner*/, const peer::StreamCutRequest& request,
                      const StillWanted& still_wanted,
                      const std::function<bool(const peer::CutPart&)>& take) override {
    using Part = peer::CutPart;
    ++open_streams_;
    const absl::Cleanup closed = [&] { --open_streams_; };
    const uint64_t contents = ContentsOf(request.cluster(), request.position());
    const auto is_unbroken = [&] {
      clock_.Sleep(Faults() ? UpTo(3s) : UpTo(20ms));
      return !Faults() && IsUp(request.cluster()) && offered_.contains(contents) &&
             contents == ContentsOf(request.cluster(), request.position());
    };
    std::vector<Part::Kind> kinds;
    if (request.wanted() == peer::StreamCutRequest::PAGES) {
      kinds = {Part::DESCRIPTION, Part::GUESSED, Part::HOT, Part::REST, Part::REST, Part::END};
      outcome_.repeated_transfers += holders_[contents] > 0;
    } else if (request.wanted() == peer::StreamCutRequest::DESCRIPTION) {
      kinds = {Part::DESCRIPTION, Part::END};
    }
    for (const Part::Kind kind : kinds) {
      if (!is_unbroken()) return absl::UnavailableError("broken");
      Part part;
      part.set_kind(kind);
      part.mutable_description()->set_manifest(std::to_string(contents));
      if (!take(part) || !still_wanted()) return absl::CancelledError();
    }
    while (still_wanted() && is_unbroken()) clock_.Sleep(100ms);
    return absl::UnavailableError("ended");
  }

  absl::StatusOr<std::unique_ptr<CutReplicas::OpenCut>> Open(
      const std::string& /*owner*/, const peer::StreamCutRequest& request,
      const peer::CutDescription& description) override {
    clock_.Sleep(UpTo(10ms));
    if (Faults()) return absl::DataLossError("wrong bytes");
    return std::make_unique<FakeCut>(*this, request.cluster(), description.manifest());
  }

  absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                         const StillWanted& /*still_wanted*/) override {
    clock_.Sleep(UpTo(5s));
    safe_.insert(recorded_[{id, position.instant_ns()}]);
    return absl::OkStatus();
  }

 private:
  struct Parent {
    uint64_t instant_ns = 1;
    uint64_t epoch = 1;
    WallClock::time_point down_until;
  };

  class FakeCut final : public CutReplicas::OpenCut {
   public:
    FakeCut(SimulatedFleet& fleet, tree::ClusterId id, std::string manifest)
        : fleet_(fleet),
          id_(std::move(id)),
          manifest_(std::move(manifest)),
          engine_(fleet.engine_) {
      cut_.memory_bytes = std::stoull(manifest_);
      ++fleet_.open_cuts_;
      ++fleet_.holders_[cut_.memory_bytes];
      fleet_.opened_[cut_.memory_bytes] = fleet_.clock_.Now();
    }
    ~FakeCut() override {
      --fleet_.open_cuts_;
      --fleet_.holders_[cut_.memory_bytes];
    }

    const LoadedCut& cut() const override { return cut_; }
    const std::string& manifest() const override { return manifest_; }
    bool IsLost() const override { return engine_ != fleet_.engine_; }
    bool IsInUse() const override { return false; }
    absl::Status Apply(const peer::CutPart& /*part*/, bool /*urgent*/) override {
      fleet_.clock_.Sleep(fleet_.UpTo(20ms));
      return fleet_.Faults() ? absl::DataLossError("wrong bytes") : absl::OkStatus();
    }
    absl::StatusOr<uint64_t> Store(const StillWanted& still_wanted) override {
      fleet_.clock_.Sleep(fleet_.UpTo(2s));
      if (!still_wanted()) return absl::CancelledError();
      if (fleet_.Faults() || !fleet_.IsUp(id_)) return absl::UnavailableError("nobody has it");
      fleet_.safe_.insert(cut_.memory_bytes);
      return 1;
    }
    void Warm() override { fleet_.clock_.Sleep(fleet_.UpTo(1s)); }
    void LowerReplayCost(uint64_t /*cost_ns*/) override { fleet_.clock_.Sleep(fleet_.UpTo(5ms)); }

   private:
    SimulatedFleet& fleet_;
    const tree::ClusterId id_;
    const std::string manifest_;
    const int engine_;
    LoadedCut cut_;
  };

  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }
  bool Faults() { return Chance(fault_rate_); }
  WallClock::duration UpTo(WallClock::duration most) { return most * (random_() % 1000) / 1000; }
  bool IsUp(const tree::ClusterId& id) const {
    return parents_.contains(id) && clock_.Now() >= parents_.at(id).down_until;
  }

  // History that the journal has is the same in every incarnation.
  uint64_t ContentsOf(const tree::ClusterId& id, const tree::Position& position) const {
    const auto recorded = recorded_.find({id, position.instant_ns()});
    if (recorded != recorded_.end()) return recorded->second;
    return id[0] + 256 * (position.instant_ns() + 1024 * std::get<1>(IncarnationOf(id)));
  }

  // Offers the parent's present cut, and sends the request none, one or several times.
  tree::Position Send(const tree::ClusterId& id, peer::PrepareRequest request) {
    request.set_cluster(id);
    request.mutable_position()->set_instant_ns(parents_[id].instant_ns);
    offered_.insert(ContentsOf(id, request.position()));
    for (int copies = Faults() ? 0 : 1 + static_cast<int>(random_() % 3); copies > 0; --copies) {
      ++outcome_.unanswered;
      Spawn([this, request] {
        clock_.Sleep(Faults() ? UpTo(20s) : UpTo(5ms));
        const WallClock::time_point limit = clock_.Now() + (Faults() ? UpTo(1s) : 60s);
        replicas_.Prepare(request, [&] { return clock_.Now() < limit; }).IgnoreError();
        --outcome_.unanswered;
      });
    }
    return request.position();
  }

  void Preload(const tree::ClusterId& id) {
    peer::PrepareRequest request;
    request.set_level(peer::PrepareRequest::STORED);
    request.set_expiry_ms(600'000);
    Send(id, request);
  }

  void Fork(const tree::ClusterId& id) {
    peer::PrepareRequest request;
    request.set_level(peer::PrepareRequest::HOT);
    request.set_urgent(true);
    request.set_expiry_ms(5000);
    const tree::Position position = Send(id, request);
    clock_.RunFor(UpTo(200ms));
    const bool dies = Faults();
    const bool is_recorded = !dies || Chance(0.5);
    const uint64_t contents = ContentsOf(id, position);
    if (is_recorded) recorded_[{id, position.instant_ns()}] = contents;
    if (dies) {
      ++parents_[id].epoch;
      parents_[id].down_until = clock_.Now() + UpTo(2s);
    }
    if (!is_recorded) return;
    ++outcome_.unanswered;
    Spawn([=, this] {
      RunGroup(id, position, contents);
      --outcome_.unanswered;
    });
  }

  void RunGroup(const tree::ClusterId& id, const tree::Position& position, uint64_t contents) {
    const std::vector<tree::ClusterId> group = {fmt::format("sibling {}", ++outcome_.groups)};
    siblings_.insert(group[0]);
    const WallClock::time_point began = clock_.Now();
    if (const std::optional<LoadedCut> cut = replicas_.Acquire(id, position, group)) {
      ++outcome_.from_replica;
      outcome_.wrong_cuts += cut->memory_bytes != contents;
      outcome_.held_back += clock_.Now() > std::max(began, opened_[cut->memory_bytes]) + 1s;
      outcome_.wrong_cuts += replicas_.Acquire(id, position, group).has_value();  // It lost a page.
      const bool lives_long = Chance(0.7);
      clock_.Sleep(lives_long ? 30s : UpTo(2s));
      outcome_.left_exposed += lives_long && !safe_.contains(contents);
    }
    siblings_.erase(group[0]);
  }

  std::mt19937_64 random_;
  const double fault_rate_;
  VirtualClock clock_;
  std::map<tree::ClusterId, Parent> parents_;
  std::set<tree::ClusterId> siblings_;
  std::map<std::pair<tree::ClusterId, uint64_t>, uint64_t> recorded_;
  // These go by contents.
  std::set<uint64_t> offered_, safe_;
  std::map<uint64_t, int> holders_;
  std::map<uint64_t, WallClock::time_point> opened_;
  int engine_ = 0;
  int open_cuts_ = 0;
  int open_streams_ = 0;
  Outcome outcome_;
  CutReplicas replicas_{clock_, *this, 8_GiB};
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
    ASSERT_EQ(outcome.wrong_cuts + outcome.left_exposed + outcome.unanswered, 0);
    ASSERT_EQ(outcome.leftovers, 0);
  }
}

TEST_F(CutReplicasSimulation, FaultsCostOnlyTime) {
  int groups = 0, from_replica = 0;
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    const SimulatedFleet::Outcome outcome = SimulatedFleet(seed, seed % 2 ? 0.03 : 0.2).Run();
    ASSERT_EQ(outcome.wrong_cuts, 0);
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

TEST_F(CutReplicasSimulation, ItFindsACutThatOutlivesItsIncarnation) {
  const PlantedBug bug("replica.any_incarnation");
  int wrong_cuts = 0;
  for (uint64_t seed = first_seed_; seed < first_seed_ + kSeeds; ++seed) {
    wrong_cuts += SimulatedFleet(seed, 0.2).Run().wrong_cuts;
  }
  EXPECT_GT(wrong_cuts, 0);
}

}  // namespace
}  // namespace coppice
