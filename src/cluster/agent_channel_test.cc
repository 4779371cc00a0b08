// The test plays the agent, so that it can also play one that misbehaves.

#include "cluster/agent_channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "cluster/testing/clusters.h"
#include "protocol/messages.h"

namespace coppice {
namespace {

using protocol::Count;
using protocol::Encode;
using protocol::kWindowBytes;
using protocol::Type;
using testing::ElementsAre;
using Ended = Output::Ended;

class Channel : public testing::Test {
 protected:
  void Say(Type type, uint64_t id, std::string_view payload = "") {
    std::string stream;
    protocol::AppendFrame(type, id, payload, stream);
    channel_.Receive(stream);
  }
  void Hello() { Say(Type::kHello, 9, Encode(protocol::kVersion)); }
  void Give(const Input& input) { ASSERT_EQ(channel_.Apply(input, {}), absl::OkStatus()); }

  // The types of the frames sent to the agent since the last call. Their data is added up.
  std::vector<Type> Heard() {
    const std::string stream = channel_.to_guest().Front(SIZE_MAX);
    channel_.to_guest().Pop(stream.size());
    std::vector<Type> types;
    std::string_view rest = stream;
    while (const auto frame = protocol::FrameReader().Next(rest)) {
      types.push_back(frame->type);
      if (frame->type == Type::kInput) input_ += frame->payload;
      if (frame->type == Type::kCredit) credit_ += protocol::Decode<Count>(frame->payload).value();
    }
    return types;
  }

  // Outputs all that command 1 has credit for, and returns how much that was.
  uint64_t SpendCredit() {
    uint64_t spent = 0;
    for (Heard(); credit_ > 0; Heard()) {
      const uint64_t bytes = std::min(credit_, protocol::kMaxDataBytes);
      Say(Type::kOutput, 1, std::string(bytes, 'y'));
      credit_ -= bytes;
      spent += bytes;
    }
    return spent;
  }

  const Output& last() { return channel_.outputs().back(); }

  AgentChannel channel_{{}};
  Input start_ = ShellInput(0, "true");
  std::string input_;
  uint64_t credit_ = kWindowBytes;
};

TEST_F(Channel, TinyFramesMakeFewOutputs) {
  start_.mutable_start()->set_more_input(true);
  start_.mutable_start()->set_input(std::string(kWindowBytes + 5000, 'i'));
  Hello();
  Give(start_);
  Give(start_);
  for (int window = 1; window <= 2; ++window) {
    channel_.outputs().clear();
    for (int i = 0; i < 2000; ++i) {
      for (const uint64_t command : {1, 2}) {
        Say(Type::kOutput, command, "o");
        Say(Type::kError, command, "e");
        Say(Type::kCredit, command, Encode<Count>(1));
      }
    }
    EXPECT_LT(channel_.outputs().size(), 100);
    std::array<std::string, 2> streams;
    uint64_t end = 0, consumed = 0;
    for (const Output& output : channel_.outputs()) {
      if (output.command() != 2) continue;
      streams[output.data().is_stderr()] += output.data().bytes();
      end = std::max(end, output.data().offset() + output.data().bytes().size());
      if (output.has_consumed()) consumed = output.consumed().total_bytes();
    }
    EXPECT_THAT(streams, ElementsAre(std::string(2000, 'o'), std::string(2000, 'e')));
    EXPECT_EQ(end, window * 4000);
    EXPECT_EQ(consumed, kWindowBytes + window * 2000);
  }
}

TEST_F(Channel, CommandsAndSeedsWaitForTheGreeting) {
  Give(start_);
  channel_.Reseed("seed");
  EXPECT_THAT(Heard(), ElementsAre());
  Hello();
  EXPECT_THAT(Heard(), ElementsAre(Type::kWelcome, Type::kReseed, Type::kExec));
  Say(Type::kDone, 1, Encode(protocol::Result{protocol::Outcome::kSignalled, 9}));
  EXPECT_EQ(last().ended().exit_code(), 137);
  EXPECT_EQ(channel_.awaited_commands(), 0);
}

TEST_F(Channel, ARestartedAgentLosesItsCommands) {
  Hello();
  Give(start_);
  Hello();
  EXPECT_EQ(channel_.outputs().rbegin()[1].ended().reason(), Ended::AGENT_LOST);
  EXPECT_THAT(Heard(), ElementsAre(Type::kWelcome));
}

// The stream is divided wherever the machine's run was broken off.
TEST_F(Channel, AnAgentThatWasDownIsHeardAlikeHoweverItsBytesAreDivided) {
  Hello();
  channel_.monitor().Check({GuestTime(), {}});
  channel_.monitor().Check({GuestTime(AgentMonitor::kLongestSilence), {}});
  ASSERT_TRUE(channel_.monitor().is_down());
  Give(start_);

  std::string stream;
  protocol::AppendFrame(Type::kOutputEnd, 7, "", stream);
  protocol::AppendFrame(Type::kDone, 1, Encode(protocol::Result{protocol::Outcome::kSignalled, 9}),
                        stream);
  for (size_t split = 0; split <= stream.size(); ++split) {
    AgentChannel channel(channel_.state());
    channel.Receive(stream.substr(0, split), GuestTime(AgentMonitor::kLongestSilence));
    channel.Receive(stream.substr(split), GuestTime(AgentMonitor::kLongestSilence));
    EXPECT_EQ(channel.awaited_commands(), 0) << "divided at " << split;
  }
}

TEST_F(Channel, InputFollowsTheAgentsCredit) {
  Hello();
  for (int i = 0; start_.start().input().size() < 2 * kWindowBytes; ++i) {
    *start_.mutable_start()->mutable_input() += std::to_string(i);
  }
  Give(start_);
  Heard();
  EXPECT_EQ(input_.size(), kWindowBytes);
  Say(Type::kCredit, 1, Encode<Count>(2 * kWindowBytes));
  EXPECT_EQ(Heard().back(), Type::kInputEnd);
  EXPECT_EQ(input_, start_.start().input());
}

TEST_F(Channel, EndlessOutputIsCutOffAtTheLimit) {
  Hello();
  start_.mutable_start()->set_output_bytes(1'000'000);
  Give(start_);
  SpendCredit();
  EXPECT_EQ(last().ended().reason(), Ended::OUTPUT_LIMIT);
  EXPECT_EQ(channel_.outputs().rbegin()[1].data().bytes().size(), 1'000'000);
}

TEST_F(Channel, AStreamGoesOnlyAsFarAsGranted) {
  Hello();
  start_.mutable_start()->set_streaming(true);
  start_.mutable_start()->set_output_bytes(1'000'000);
  Give(start_);
  EXPECT_EQ(SpendCredit(), 1'000'000);
  EXPECT_EQ(channel_.awaited_commands(), 0);

  Input grant;
  grant.mutable_grant()->set_command(1);
  grant.mutable_grant()->set_bytes(7);
  Give(grant);
  EXPECT_EQ(channel_.awaited_commands(), 1);
  EXPECT_EQ(SpendCredit(), 7);
  Say(Type::kOutput, 1, "more than was granted");
  EXPECT_EQ(last().ended().reason(), Ended::AGENT_LOST);
}

TEST_F(Channel, WhatWaitsIsBounded) {
  for (size_t i = 1; i < AgentChannel::kMaxCommands; ++i) Give(start_);
  Input large = start_;
  large.mutable_start()->mutable_input()->resize(AgentChannel::kMaxWaitingBytes);
  EXPECT_TRUE(absl::IsResourceExhausted(channel_.Apply(large, {})));
  Give(start_);
  EXPECT_TRUE(absl::IsResourceExhausted(channel_.Apply(start_, {})));
}

TEST_F(Channel, EveryCommandEndsOnceWhateverTheAgentSays) {
  std::mt19937_64 random(TestSeed());
  uint64_t started = 0;
  for (int i = 0; i < 100'000; ++i) {
    if (random() % 8 == 0 && channel_.Apply(start_, {}).ok()) ++started;
    std::string noise(random() % 12, 0);
    for (char& byte : noise) byte = static_cast<char>(random());
    if (random() % 50 == 0) Hello();
    if (random() % 500 == 0) channel_.Disconnect("rebooted");
    if (random() % 4 == 0) channel_.Receive(noise);
    if (random() % 2 == 0) noise = Encode(protocol::Result{protocol::Outcome::kFailed, 2, noise});
    Say(static_cast<Type>(random() % 9), started - random() % 4, noise);
  }
  channel_.EndAll("off");

  std::vector<int> ends(started + 1);
  for (const Output& output : channel_.outputs()) {
    ASSERT_TRUE(Output().ParseFromString(output.SerializeAsString()));
    ASSERT_EQ(ends.at(output.command()), 0);
    ends[output.command()] += output.has_ended();
  }
  EXPECT_EQ(std::ranges::count(ends, 1), started);
}

}  // namespace
}  // namespace coppice
