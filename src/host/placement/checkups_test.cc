#include "host/placement/checkups.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "host/placement/sick_hosts.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Duration = WallClock::duration;

// A simulated host, whose process may be paused and whose link may drop at a steady beat.
class Checkup : public testing::Test, public Clock {
 protected:
  struct Beat {
    Duration off = 0s;
    Duration on = 1s;

    Duration LeftOff(WallClock::time_point time) const {
      return std::max<Duration>(off - time.time_since_epoch() % (off + on), 0s);
    }
  };

  WallClock::time_point Now() const override { return now; }
  bool AwaitFor(Condition&, Duration limit, absl::FunctionRef<bool()>) override {
    now += limit + lateness;
    now += pauses.LeftOff(now);
    return false;
  }

  bool Echoes(const std::string& host, size_t bytes, Duration limit) {
    const Duration takes = round_trip + 2 * bytes * 1'000'000 / bytes_a_second * 1us;
    const bool is_lost = ++echoes % loses_one_echo_in == 0 || drops.LeftOff(now) > 0s;
    const bool arrives = takes <= limit && !is_lost && host != silent_witness;
    now += arrives ? takes : limit;
    return arrives;
  }

  // Repeats one kind of check for so long, or until the diagnosis changes. Gives the diagnosis.
  std::optional<Sickness> Run(void (Checkups::*check)(), Duration longest) {
    const std::optional<Sickness> before = diagnosis.At(now);
    for (const auto end = now + longest; now < end && diagnosis.At(now) == before;) {
      (checkups.*check)();
    }
    return diagnosis.At(now);
  }

  WallClock::time_point now{1h};
  Duration lateness = 0s;
  Beat pauses;
  Beat drops;
  size_t echoes = 0;
  size_t loses_one_echo_in = SIZE_MAX;
  Duration round_trip = 2ms;
  size_t bytes_a_second = 112'000'000;
  std::vector<std::string> witnesses = {"a", "b"};
  std::string silent_witness;
  Duration sync_takes = 5ms;
  double stolen_part = 0;
  Diagnosis diagnosis;
  Checkups checkups{*this,
                    diagnosis,
                    {.witnesses = [this] { return witnesses; },
                     .echoes = std::bind_front(&Checkup::Echoes, this),
                     .sync_disk = [this] { now += sync_takes; },
                     .stolen_part = [this] { return stolen_part; }}};
};

TEST_F(Checkup, ABusyHostIsWell) {
  lateness = 15ms;
  round_trip = 30ms;
  sync_takes = 100ms;
  stolen_part = 0.2;
  for (const auto check : {&Checkups::CheckCpu, &Checkups::CheckLink, &Checkups::CheckDisk}) {
    EXPECT_EQ(Run(check, 10min), std::nullopt);
  }
}

TEST_F(Checkup, PausesThatRecurAreFoundWhateverTheirBeat) {
  for (const Duration off : {180ms, 450ms, 900ms}) {
    diagnosis = {};
    pauses = {.off = off, .on = off / 9};
    EXPECT_EQ(Run(&Checkups::CheckCpu, 10s), Sickness::kPauses);
  }
}

TEST_F(Checkup, OneLongPauseIsNoSickness) {
  pauses = {.off = 1min, .on = 1h - 1min};
  EXPECT_EQ(Run(&Checkups::CheckCpu, 30min), std::nullopt);
}

TEST_F(Checkup, ANarrowLinkIsFoundAndTheHostIsWellSoonAfterItIsMended) {
  bytes_a_second = 1'250'000;
  EXPECT_EQ(Run(&Checkups::CheckLink, 8s), Sickness::kLink);
  EXPECT_EQ(Run(&Checkups::CheckLink, 10min), Sickness::kLink);
  bytes_a_second *= 100;
  EXPECT_EQ(Run(&Checkups::CheckLink, 11s), std::nullopt);
}

TEST_F(Checkup, ALinkThatKeepsDroppingIsFound) {
  drops = {.off = 2s, .on = 1s};
  EXPECT_EQ(Run(&Checkups::CheckLink, 2min), Sickness::kLink);
}

TEST_F(Checkup, ALinkThatLosesManyPacketsIsFound) {
  loses_one_echo_in = 100;
  EXPECT_EQ(Run(&Checkups::CheckLink, 10min), std::nullopt);
  loses_one_echo_in = 5;
  EXPECT_EQ(Run(&Checkups::CheckLink, 10s), Sickness::kLink);
}

TEST_F(Checkup, ALinkIsNotBlamedForOneWitnessOrWithoutAny) {
  silent_witness = "a";
  EXPECT_EQ(Run(&Checkups::CheckLink, 10min), std::nullopt);
  witnesses.clear();
  EXPECT_EQ(Run(&Checkups::CheckLink, 10min), std::nullopt);
}

TEST_F(Checkup, ASlowDiskIsFound) {
  sync_takes = 400ms;
  EXPECT_EQ(Run(&Checkups::CheckDisk, 8s), Sickness::kDisk);
}

TEST_F(Checkup, AHostThatFallsSickWheneverItHasLoadStaysAwayForLongerEachTime) {
  const auto seconds_to_recover = [this] {
    stolen_part = 0.4;
    EXPECT_EQ(Run(&Checkups::CheckCpu, 5s), Sickness::kStolenCpu);
    stolen_part = 0;
    const WallClock::time_point began = now;
    Run(&Checkups::CheckCpu, 1h);
    return (now - began) / 1s;
  };
  for (const int seconds : {10, 20, 40, 80, 160, 160}) EXPECT_EQ(seconds_to_recover(), seconds);
  now += 5min;
  EXPECT_EQ(seconds_to_recover(), 10);
}

TEST(SickHosts, AreShunnedOnlyWhileTheyAreFewAndTheirWordIsRecent) {
  const WallClock::time_point now{1h};
  SickHosts hosts;
  hosts.Note("a", true, now);
  hosts.Note("b", false, now + 1s);
  EXPECT_THAT(hosts.Shunned(now + 1s), IsEmpty());
  for (const char* host : {"c", "d"}) hosts.Note(host, false, now + 1s);
  EXPECT_THAT(hosts.Shunned(now + 1s), ElementsAre("a"));
  EXPECT_THAT(hosts.Shunned(now + 1s + SickHosts::kWordStandsFor), IsEmpty());
  hosts.Note("b", true, now + 1s);
  EXPECT_THAT(hosts.Shunned(now + 1s), IsEmpty());
}

}  // namespace
}  // namespace coppice
