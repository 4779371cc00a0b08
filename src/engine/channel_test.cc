#include "engine/channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "coppice/engine.pb.h"

namespace coppice {
namespace {

std::pair<FileDescriptor, FileDescriptor> SocketPair() {
  int ends[2] = {};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

std::string Payload(uint64_t number) {
  return std::string(number * number % 300'001, 'a' + number % 26);
}

TEST(Channel, SendersNeverWaitAndEachOnesMessagesArriveWholeAndInOrder) {
  constexpr uint64_t kSenders = 4, kEach = 200;
  auto [left, right] = SocketPair();
  Channel from(std::move(left)), to(std::move(right));
  const auto send = [&](uint64_t first, uint64_t end) {
    std::vector<std::jthread> senders;
    for (uint64_t sender = 0; sender < kSenders; ++sender) {
      senders.emplace_back([&, sender, first, end] {
        for (uint64_t i = first; i < end; ++i) {
          engine::Console message;
          message.set_offset(i * kSenders + sender);
          message.set_tail(Payload(message.offset()));
          from.Send(message);
        }
      });
    }
    return senders;
  };
  send(0, kEach / 2);
  EXPECT_GT(from.backlog_bytes(), 0);
  const std::vector<std::jthread> racing = send(kEach / 2, kEach);

  std::array<uint64_t, kSenders> received = {};
  for (uint64_t i = 0; i < kSenders * kEach; ++i) {
    engine::Console message;
    ASSERT_TRUE(to.Receive(message).ok());
    ASSERT_EQ(message.offset() / kSenders, received[message.offset() % kSenders]++);
    ASSERT_TRUE(message.tail() == Payload(message.offset()));
  }
}

TEST(Channel, BadBytesAreAnError) {
  using namespace std::string_view_literals;
  for (const std::string_view bytes :
       {"\xff\xff\xff\xff"sv, "\2\0\0\0\xff\xff"sv, "\7\0\0\0ab"sv}) {
    auto [left, right] = SocketPair();
    ASSERT_EQ(::write(left.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    left = {};
    engine::Report report;
    EXPECT_FALSE(Channel(std::move(right)).Receive(report).ok());
  }
}

}  // namespace
}  // namespace coppice
