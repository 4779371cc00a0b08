#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "driver/guest.h"

namespace coppice {

using namespace std::chrono_literals;
using protocol::Outcome;
using protocol::Type;
using ::testing::HasSubstr;

// Boots the base system with a firewall added.
Guest BootTestImage(const MachineConfig& config);

// Gives each test its own fork of a Debian machine that is small enough to fill quickly.
class BootedGuest : public ::testing::Test {
 protected:
  BootedGuest();

  // Expects success, and returns the standard output.
  std::string Output(const std::string& script);
  uint64_t StartScript(const std::string& script, protocol::Command command = {});
  void AwaitOutput(uint64_t id, const std::string& text);
  Reply Read(const std::string& path);
  Reply Write(const std::string& path, std::string_view content, uint32_t mode = 0644);
  void AwaitGreetings(int count);

  Guest guest;
  AgentClient& agent = guest.agent();
};

// From a new seed, which it prints.
std::string RandomBytes(size_t size);

void PrintTo(const Reply& reply, std::ostream* out);

MATCHER_P2(Ended, outcome, code, "") {
  return arg.result && arg.result->outcome == outcome &&
         arg.result->code == static_cast<uint32_t>(code);
}

inline auto Succeeded() { return Ended(Outcome::kCompleted, 0); }

}  // namespace coppice
