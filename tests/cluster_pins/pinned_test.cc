// If this fails, the change would alter users' saved clusters. src/machine/README.md says what to
// do.

#include <gtest/gtest.h>

#include "base/file.h"
#include "cluster_pins/workloads.h"

namespace coppice::pins {
namespace {

TEST(ClusterPinnedTest, EveryVersionGivesItsPinnedDigests) {
  const std::unique_ptr<CodeCache> translator = CodeCache::Create({.eager = true});
  for (MachineVersion version = kFirstVariedVersion; version <= kNewestMachineVersion; ++version) {
    const std::string pins =
        ReadFile(fmt::format(COPPICE_CLUSTER_PINS_DIR "/version-{}.txt", version)).value_or("none");
    EXPECT_EQ(ToText(RunVariedClusters({version})), pins) << "interpreted, version " << version;
    EXPECT_EQ(ToText(RunVariedClusters({version, translator.get()})), pins)
        << "translated, version " << version;
  }
}

}  // namespace
}  // namespace coppice::pins
