#include "base/run_program.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

TEST(RunProgram, AWatcherGetsTheLinesThatComeJustBeforeTheEnd) {
  std::vector<std::string> seen;
  const auto watch = [&](const std::vector<std::string>& lines) {
    seen.insert(seen.end(), lines.begin(), lines.end());
    return true;
  };
  const ProgramSetting setting{.watch = watch, .merge_output = true};
  EXPECT_TRUE(RunProgram({"sh", "-c", "echo first; sleep 0.25; echo last"}, setting).ok());
  EXPECT_EQ(seen, (std::vector<std::string>{"first", "last"}));
}

}  // namespace
}  // namespace coppice
