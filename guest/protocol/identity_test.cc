#include "protocol/identity.h"

#include <gtest/gtest.h>

namespace coppice::protocol {
namespace {

TEST(Identity, SurvivesAmongOtherArguments) {
  const Identity identity{.members = {"db", "web-1", "web-2"}, .index = 2, .epoch_seconds = 77};
  EXPECT_EQ(ParseKernelArguments("quiet " + KernelArguments(identity) + "\n"), identity);
}

TEST(Identity, IsRefusedIfMissingOrOutOfRange) {
  EXPECT_EQ(ParseKernelArguments("quiet"), std::nullopt);
  EXPECT_EQ(ParseKernelArguments(KernelArguments({.members = {"a"}, .index = 1})), std::nullopt);
}

}  // namespace
}  // namespace coppice::protocol
