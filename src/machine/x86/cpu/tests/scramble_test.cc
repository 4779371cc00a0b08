
#include <gtest/gtest.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "machine/x86/cpu/tests/sweep.h"

namespace coppice::x86 {
namespace {

// The mnemonics whose results change when the host's undefined ones are scrambled.
std::vector<std::string> Borrowers(uint64_t seed) {
  constexpr int kTrials = 30;
  const auto plain = DigestsByMnemonic(seed, kTrials);
  EXPECT_GE(plain.size(), 874);
  const PlantedBug scramble("x86.scramble");
  std::vector<std::string> names;
  for (const auto& [name, digest] : DigestsByMnemonic(seed, kTrials)) {
    if (digest != plain.at(name)) names.push_back(name);
  }
  return names;
}

TEST(Scramble, NoInstructionBorrowsAnUndefinedResult) {
  EXPECT_EQ(Borrowers(TestSeed()), std::vector<std::string>());
}

TEST(Scramble, OneThatDoesIsCaught) {
  const PlantedBug codes("x86.borrow_condition_codes"), nans("x86.borrow_fused_nans");
  const std::vector<std::string> names = Borrowers(TestSeed());
  EXPECT_EQ(std::ranges::count(names, "fadd"), 1);
  EXPECT_TRUE(std::ranges::any_of(names, [](auto& name) { return name.starts_with("vfmadd"); }));
}

}  // namespace
}  // namespace coppice::x86
