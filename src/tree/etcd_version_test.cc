#include "tree/etcd_version.h"

#include <gtest/gtest.h>

namespace coppice::tree {
namespace {

TEST(EtcdVersion, OnlyReleasesBeforeOursAreEarlier) {
  for (const char* earlier : {"2.3.8", "3.4.3", "3.4.23", "3.4.100", "3.5.0-rc.1", "3.6.18\nGit"}) {
    EXPECT_TRUE(IsEarlierEtcd(earlier)) << earlier;
  }
  for (const char* other : {"3.7.0", "3.7.5", "3.10.0", "4.0.0", "", "3.x"}) {
    EXPECT_FALSE(IsEarlierEtcd(other)) << other;
  }
}

}  // namespace
}  // namespace coppice::tree
