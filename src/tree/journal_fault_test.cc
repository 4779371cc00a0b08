// Clients fork, command, checkpoint and prune at random while the collector runs and etcd is
// killed. Each keeps a plain model of what it was told, and the journal must agree with it after a
// restart.

#include <gmock/gmock.h>

#include <deque>
#include <future>
#include <random>

#include "base/test_seed.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr int kClients = 6;
constexpr size_t kMaxLivePerClient = 40;

// Works on a subtree of its own.
class RandomClient {
 public:
  RandomClient(JournalFixture& fixture, uint64_t seed) : fixture_(fixture), random_(seed) {
    states_[fixture.Create()] = "root";
  }

  void Act() {
    const ClusterId id = std::next(states_.begin(), Below(states_.size()))->first;
    std::string& state = states_[id];
    const size_t choice = Below(10);
    if (choice < 4) {
      for (size_t i = Below(3); i < 3; ++i) {
        const std::string payload = std::to_string(Below(1000));
        fixture_.Give(id, payload);
        state += " " + payload;
      }
      Ok(fixture_.journal->Sync());
    } else if (choice < 5) {
      fixture_.Save(id, state);
    } else if (choice < 6) {
      EXPECT_EQ(fixture_.Rebuild(id), state);
    } else if (choice < 8 && states_.size() < kMaxLivePerClient) {
      const Group group =
          Ok(fixture_.journal->Fork(fixture_.Request(id, 1 + Below(4), NewClusterId())));
      for (const ClusterId& child : group.members()) states_[child] = state;
    } else if (states_.size() > 1) {
      fixture_.Prune(id);
      states_.erase(id);
    }
  }

  const std::map<ClusterId, std::string>& states() const { return states_; }

 private:
  size_t Below(size_t limit) { return random_() % limit; }

  JournalFixture& fixture_;
  std::mt19937_64 random_;
  std::map<ClusterId, std::string> states_;
};

class JournalFaultTest : public testing::Test, public JournalFixture {
 protected:
  JournalFaultTest() {
    options_.collect_every = 5ms;
    options_.compact_every = 50ms;
    Reopen(options_);
    for (int i = 0; i < kClients; ++i) clients_.emplace_back(*this, random_());
  }

  void RunRound(int kills) {
    std::atomic<bool> done = false;
    std::vector<std::future<void>> running;
    for (RandomClient& client : clients_) {
      running.push_back(std::async(std::launch::async, [&] {
        while (!done) client.Act();
      }));
    }
    for (int i = 0; i < kills; ++i) {
      std::this_thread::sleep_for(std::chrono::milliseconds(200 + random_() % 300));
      etcd.daemon().Kill();
      EXPECT_TRUE(etcd.Start(Daemon::Lifetime::kDiesWithThisThread).ok());
    }
    std::this_thread::sleep_for(300ms);
    done = true;
    for (auto& client : running) client.get();
    Reopen(options_);
  }

  // Returns the live clusters.
  std::vector<ClusterId> Verify() {
    std::vector<ClusterId> expected;
    for (const RandomClient& client : clients_) {
      for (const auto& [id, state] : client.states()) {
        EXPECT_EQ(Rebuild(id), state);
        expected.push_back(id);
      }
    }
    const size_t live = journal->Read([](const Tree& tree) {
      return std::ranges::count_if(tree.nodes(), [](auto& node) { return !node.second.pruned(); });
    });
    EXPECT_EQ(live, expected.size());
    EXPECT_THAT(Ok(journal->Check()), IsEmpty());
    return expected;
  }

  JournalOptions options_ = Options("a");
  std::mt19937_64 random_{TestSeed()};
  std::deque<RandomClient> clients_;
};

TEST_F(JournalFaultTest, AllThatWasAcknowledgedSurvivesAndNothingLeaks) {
  const char* long_form = std::getenv("COPPICE_ROUNDS");
  for (int round = 0; round < (long_form ? std::atoi(long_form) : 5) && !HasFailure(); ++round) {
    RunRound(4);
    Verify();
  }
  Ok(journal->Prune(Verify(), {}));
  Ok(journal->Collect());
  for (const auto prefix :
       {keys::kNodes, keys::kInputs, keys::kHorizons, keys::kCheckpoints, keys::kRequests}) {
    EXPECT_EQ(CountKeys(prefix), 0) << prefix;
  }
}

}  // namespace
}  // namespace coppice::tree
