// The amd64 machine behaves as it did when it was released. README.md says what to do if this
// fails.

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "amd64_pins/workloads.h"
#include "base/fault_point.h"
#include "base/file.h"
#include "machine/self_check.h"

namespace coppice::pins {
namespace {

// Those of the hosts on which the borrowed lines have been seen. Clusters do not pass between
// signatures, so on any other host a borrowed line that differs breaks no promise.
constexpr std::string_view kPinnedSignatures[] = {"AuthenticAMD/8a93adef508b",
                                                  "GenuineIntel/8a93adef508b"};

constexpr MachineVersion kFirstVersion = 4;

Digests Pins(MachineVersion version) {
  const std::string text =
      ReadFile(fmt::format(COPPICE_AMD64_PINS_DIR "/version-{}.txt", version)).value();
  Digests pins;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, ' ');
    pins[words.second] = words.first;
  }
  return pins;
}

void ExpectPinned(const Digests& digests, MachineVersion version) {
  const std::string signature = CheckAmd64Host().value();
  const bool is_pinned = std::ranges::count(kPinnedSignatures, signature) != 0;
  Digests pins = Pins(version);
  EXPECT_EQ(digests.size(), pins.size());
  for (const auto& [name, digest] : digests) {
    if (is_pinned || !name.starts_with(kBorrowed)) {
      EXPECT_EQ(digest, pins[name]) << name;
    } else if (digest != pins[name]) {
      fmt::print("{} differs on {}\n", name, signature);
    }
  }
}

Digests RunAll(CodeCache* code_cache) {
  Digests digests = RunAmd64Workloads({kFirstVersion, code_cache});
  digests.merge(RunAmd64Instructions());
  return digests;
}

const Digests& Interpreted() {
  static const Digests digests = RunAll(nullptr);
  return digests;
}

void ExpectAsInterpreted(const Digests& digests) {
  for (const auto& [name, digest] : digests) EXPECT_EQ(digest, Interpreted().at(name)) << name;
}

TEST(Amd64PinnedTest, TheInterpreterGivesThePinnedDigests) {
  ExpectPinned(Interpreted(), kFirstVersion);
}

TEST(Amd64PinnedTest, SoDoesTheTranslator) {
  ExpectAsInterpreted(RunAmd64Workloads({kFirstVersion, CodeCache::Create({.eager = true}).get()}));
}

TEST(Amd64PinnedTest, SoDoBothWhileTheHostsUndefinedResultsAreScrambled) {
  const std::string signature = CheckAmd64Host().value();
  Interpreted();
  const PlantedBug scramble("x86.scramble");
  ExpectAsInterpreted(RunAll(CodeCache::Create({.eager = true}).get()));
  EXPECT_EQ(CheckAmd64Host().value(), signature);
}

TEST(Amd64PinnedTest, BothGiveThoseOfEachLaterVersion) {
  const auto translator = CodeCache::Create({.eager = true});
  for (MachineVersion version = kFirstVersion + 1; version <= kNewestMachineVersion; ++version) {
    Digests digests = RunAmd64Workloads({version});
    EXPECT_EQ(RunAmd64Workloads({version, translator.get()}), digests);
    digests.merge(Digests(Interpreted()));  // Adds the instructions' lines, which have no version.
    ExpectPinned(digests, version);
  }
}

TEST(Amd64PinnedTest, AHostThatMiscomputesChangesOnlyBorrowedLinesAndRefusesAmd64) {
  Interpreted();
  const PlantedBug wrong("x86.miscompute");
  int changed = 0;
  for (const auto& [name, digest] : RunAll(nullptr)) {
    if (digest == Interpreted().at(name)) continue;
    EXPECT_TRUE(name.starts_with(kBorrowed)) << name;
    ++changed;
  }
  EXPECT_GT(changed, 250);
  EXPECT_FALSE(CheckAmd64Host().ok());
}

}  // namespace
}  // namespace coppice::pins
