#include "tree/etcd_version.h"

#include <gtest/gtest.h>

namespace coppice::tree {
namespace {

TEST(EtcdVersion, IsRefusedOnlyIfItLacksAFixForLostWrites) {
  for (const char* bad : {"2.3.8", "3.3.25", "3.4.3", "3.4.20", "3.5.0-rc.1", "3.5.5"}) {
    EXPECT_TRUE(IsKnownToLoseWrites(bad)) << bad;
  }
  for (const char* other : {"3.4.21", "3.4.100", "3.5.6", "3.6.0", "3.10.0", "4.0.0", "", "3.x"}) {
    EXPECT_FALSE(IsKnownToLoseWrites(other)) << other;
  }
}

TEST(EtcdVersion, IsTrustedWithItsLatestRevisionOnlyIfItHasTheFix) {
  for (const char* doubted : {"3.4.23", "3.4.31", "3.5.13", ""}) {
    EXPECT_TRUE(MayLoseLatestRevision(doubted)) << doubted;
  }
  for (const char* mended : {"3.4.32", "3.5.14", "3.6.0"}) {
    EXPECT_FALSE(MayLoseLatestRevision(mended)) << mended;
  }
}

}  // namespace
}  // namespace coppice::tree
