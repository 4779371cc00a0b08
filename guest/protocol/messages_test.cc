#include "protocol/messages.h"

#include <gtest/gtest.h>

namespace coppice::protocol {
namespace {

template <typename Message>
void ExpectExactEncoding(const Message& message) {
  const std::string payload = Encode(message);
  EXPECT_EQ(Decode<Message>(payload), message);
  EXPECT_EQ(Decode<Message>(payload + 'x'), std::nullopt);
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_EQ(Decode<Message>(payload.substr(0, size)), std::nullopt);
    std::string damaged = payload;
    damaged[size] = '\xff';
    if (const auto decoded = Decode<Message>(damaged)) {
      EXPECT_EQ(Encode(*decoded), damaged);
    }
  }
}

TEST(Messages, DecodeAcceptsExactlyWhatEncodeGives) {
  ExpectExactEncoding(Count{7});
  ExpectExactEncoding(TerminalSize{24, 80});
  ExpectExactEncoding(Command{{"sh", "-c", ""}, {"A=b"}, "/tmp", 5, true, {1, 2}});
  ExpectExactEncoding(FileTarget{"/a", 0600});
  ExpectExactEncoding(Result{Outcome::kFailed, 2, "no such file"});
  ExpectExactEncoding(EarlyExit{3, {Outcome::kSignalled, 9}, {5, "out"}, {0, "error"}});
}

}  // namespace
}  // namespace coppice::protocol
