#include <gtest/gtest.h>

#include "base/duration.h"
#include "base/size.h"
#include "base/units.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

TEST(Durations, AreReadAsPeopleWriteThem) {
  for (const char* text : {"5400", "1.5h", "1h30m", " 1h 30m ", "90 min", "1 hour 1800s"}) {
    EXPECT_EQ(ParseDuration(text).value(), 90min) << text;
  }
  EXPECT_EQ(ParseDuration("1d").value(), 24h);
  EXPECT_EQ(ParseDuration(".2ms").value(), 200us);
  EXPECT_EQ(ParseDuration("0").value(), 0s);
}

TEST(Durations, ThatCouldMeanSomethingElseAreRefused) {
  for (const char* text : {"", "h", "1h30", "1 30", "1,5", "1:30", "1.2.3", "-1", "1M", "1e3",
                           "inf", "nan", "999999w"}) {
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  }
}

TEST(Durations, NameAnInstantThatWasPrintedExactly) {
  for (int64_t instant_ns = 1; instant_ns < int64_t{1} << 61; instant_ns = instant_ns * 3 + 1) {
    EXPECT_EQ(ParseDuration(FormatInstant(instant_ns))->count(), instant_ns);
  }
}

TEST(Sizes, AreUnderstoodOrRefused) {
  for (const char* text : {"2Gi", "2GiB", "2g", " 2 GB ", "2048Mi", "2147483648"}) {
    EXPECT_EQ(ParseSize(text).value(), 2_GiB) << text;
  }
  for (const char* text : {"", "G", "1.5", "1,5G", "-1G", "2i", "1G512M", "inf"}) {
    EXPECT_FALSE(ParseSize(text).ok()) << text;
  }
}

}  // namespace
}  // namespace coppice
