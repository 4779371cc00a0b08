#include "host/rpc/timings.h"

#include <gmock/gmock.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

TEST(Timings, OnlyThoseThatAreNamedChange) {
  const Timings changed = ParseTimings("lease=3600,retention=20").value();
  EXPECT_EQ(changed.lease, 1h);
  EXPECT_EQ(changed.retention, 20s);
  EXPECT_EQ(changed.abandoned_after, Timings().abandoned_after);
}

TEST(Timings, AMistakeIsNamedInsteadOfIgnored) {
  for (const std::string change :
       {"leese=5", "lease", "lease=", "lease=5s", "lease=0", "lease=-1"}) {
    EXPECT_THAT(ParseTimings("retention=20," + change).status().ToString(),
                testing::HasSubstr("'" + change + "' is not"));
  }
}

}  // namespace
}  // namespace coppice
