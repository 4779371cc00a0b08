#include "engine/event_window.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

TEST(EventWindowTest, ClosesUntilTheDaemonHasTakenWhatWasSent) {
  EventWindow window;
  WallTime now = WallClock::now();
  uint64_t asked = 0;
  for (int sent = 0; !window.ClosedUntil(now += 1s); ++sent) {
    ASSERT_LT(sent, 100);
    engine::Event event;
    window.NoteSending(event, now);
    asked = std::max(asked, event.acknowledge());
  }
  EXPECT_TRUE(window.ClosedUntil(now + 1h));
  window.Acknowledge(asked);
  EXPECT_FALSE(window.ClosedUntil(now));
}

TEST(EventWindowTest, LimitsTheRateHoweverPromptTheDaemonIs) {
  EventWindow window;
  const WallTime began = WallClock::now();
  WallTime now = began;
  for (int sent = 0; sent < 50'000; ++sent) {
    now = window.ClosedUntil(now).value_or(now);
    engine::Event event;
    window.NoteSending(event, now);
    window.Acknowledge(event.acknowledge());
  }
  EXPECT_GT(now - began, 4s);
  EXPECT_LT(now - began, 6s);
}

}  // namespace
}  // namespace coppice
