// Members pass tokens to each other in numbered frames, which nothing retransmits. A member panics
// if a frame is missing, repeated or early, or if an audit finds that the total has changed.
//
// Arguments: members=N, and skip=numbers or skip=audits to leave one check to do the work alone.

#include "cluster/testing/token_guest.h"

#include <algorithm>
#include <cstring>

#include "cluster/testing/xorshift.h"
#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"

namespace bare {
namespace {

using namespace token_guest;

constexpr int64_t kTokensEach = 1000;

struct Packet {
  std::array<uint8_t, 6> to;
  bool is_report;
  uint8_t from;
  uint64_t number;
  uint64_t sent_ns;
  int64_t tokens;
};

// An audit counts each member's tokens as of one instant, by the time at which frames were sent, so
// trade never pauses for it. Members report once those frames must have arrived, and take turns to
// add the reports up.
class Trader {
 public:
  [[noreturn]] void Run() {
    for (uint64_t next_trade_ns = 0;;) {
      const uint64_t now_ns = Now();
      while (const auto frame = ReceiveFrame()) Receive(*frame);
      if (now_ns >= report_due_ns()) Report();
      if (now_ns >= sum_due_ns_) Sum();
      if (now_ns >= next_trade_ns) {
        Trade();
        next_trade_ns = Now() + random_.Below(3 * kLatencyNs);
      }
      WaitForDevices(std::min({next_trade_ns, report_due_ns(), sum_due_ns_}));
    }
  }

 private:
  uint64_t audit_ns() const { return audit_ * kAuditPeriodNs; }
  uint64_t report_due_ns() const { return audit_ns() + kLatencyNs * 3 / 2; }
  void Book(uint64_t sent_ns, int64_t tokens) { (sent_ns < audit_ns() ? held_ : later_) += tokens; }

  uint64_t Send(uint8_t to, bool is_report, int64_t tokens) {
    const Packet packet = {
        {2, 0, 0, 0, 0, uint8_t(to + 1)}, is_report, self_, sent_[to]++, Now(), tokens};
    SendFrame({reinterpret_cast<const char*>(&packet), sizeof(packet)});
    return packet.sent_ns;
  }

  void Trade() {
    const auto tokens = static_cast<int64_t>(1 + random_.Below(100));
    Book(Send((self_ + 1 + random_.Below(members_ - 1)) % members_, false, tokens), -tokens);
  }

  void Receive(std::string_view frame) {
    Packet packet;
    REQUIRE_EQ(frame.size(), sizeof(packet));
    std::memcpy(&packet, frame.data(), sizeof(packet));
    REQUIRE(Now() >= packet.sent_ns + kLatencyNs);
    if (checks_numbers_) REQUIRE_EQ(packet.number, received_[packet.from]++);
    if (packet.is_report) {
      reported_ += packet.tokens;
    } else {
      Book(packet.sent_ns, packet.tokens);
    }
  }

  void Report() {
    if (const uint8_t auditor = audit_ % members_; auditor == self_) {
      reported_ += held_;
      sum_due_ns_ = audit_ns() + 3 * kLatencyNs;
    } else {
      Send(auditor, true, held_);
    }
    held_ += later_;
    later_ = 0;
    ++audit_;
  }

  void Sum() {
    if (checks_audits_) REQUIRE_EQ(reported_, members_ * kTokensEach);
    reported_ = 0;
    sum_due_ns_ = kNever;
    At<uint64_t>(kRam + kLastAuditOffset) = audit_ - 1;
  }

  const uint8_t self_ = Mac()[5] - 1;
  const uint8_t members_ = NumberArgument("members");
  const bool checks_numbers_ = Argument("skip") != "numbers";
  const bool checks_audits_ = Argument("skip") != "audits";
  Xorshift random_;
  uint64_t sent_[16] = {};
  uint64_t received_[16] = {};

  uint64_t audit_ = 1;  // The next to report for.
  int64_t held_ = kTokensEach;
  int64_t later_ = 0;
  int64_t reported_ = 0;
  uint64_t sum_due_ns_ = kNever;
};

}  // namespace

void Main() { Trader().Run(); }

}  // namespace bare
