// Members pass tokens to each other in numbered UDP packets that nothing retransmits. A frame that
// a cut loses or doubles shows as a wrong number, and as a wrong total of tokens.

#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "probe.h"

namespace coppice::probe {
namespace {

using std::chrono::system_clock;
using namespace std::chrono_literals;

constexpr uint16_t kPort = 7000;
// Every packet holds a token, so this also keeps a receiver's socket from ever overflowing.
constexpr int64_t kTokensEach = 32;
constexpr auto kMeanGap = 500us;
constexpr auto kLongestSettling = 1s;

struct Packet {
  enum Kind : uint32_t { kTokens, kLast, kHello, kSettle };

  Kind kind;
  uint32_t sender;
  uint64_t number;
  int64_t tokens;
  system_clock::time_point sent;
};

sockaddr_in Address(const char* text) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  Require(inet_pton(AF_INET, text, &address.sin_addr) == 1, text);
  return address;
}

void SendTo(int udp, const sockaddr_in& address, const void* data, size_t bytes) {
  Require(
      sendto(udp, data, bytes, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address) > 0,
      "sendto");
}

// One member's side of the exchange.
class Trader {
 public:
  Trader(uint32_t self, Arguments addresses) : self_(self), random_(self + 1) {
    for (const char* address : addresses) peers_.push_back({.address = Address(address)});
    const sockaddr_in any = Address("0.0.0.0");
    Require(bind(udp_, reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0, "bind");
  }

  // Sends no numbered packet until all the others listen.
  void Meet() {
    while (!AllOthers(&Peer::listening)) {
      SendToOthers(Packet::kHello);
      ReceiveUntil(Now() + 10ms);
    }
    SendToOthers(Packet::kHello);
  }

  void Trade() {
    while (asker_.sin_port == 0) {
      const uint32_t other = (self_ + 1 + random_() % (peers_.size() - 1)) % peers_.size();
      if (tokens_ > 0) Send(other, Packet::kTokens, std::min<int64_t>(tokens_, 1 + random_() % 3));
      ReceiveUntil(Now() + std::chrono::microseconds(random_() % (2 * kMeanGap.count())));
    }
  }

  // Links keep order, so once everyone's last packet is here no token is on its way.
  void Settle() {
    SendToOthers(Packet::kLast);
    const auto deadline = Now() + kLongestSettling;
    while (!AllOthers(&Peer::finished) && Now() < deadline) ReceiveUntil(Now() + 500us);

    std::string report = "{";
    const auto add = [&](const char* name, int64_t count, const char* end = ", ") {
      report += std::string("\"") + name + "\": " + std::to_string(count) + end;
    };
    add("tokens_gained", tokens_ - kTokensEach);
    add("sent", sent_);
    add("received", received_);
    add("misnumbered", misnumbered_);
    add("arrived_before_sent", arrived_before_sent_);
    add("clock_went_back", clock_went_back_, "}\n");
    SendTo(udp_, asker_, report.data(), report.size());
  }

 private:
  struct Peer {
    sockaddr_in address;
    uint64_t next_out = 0;
    uint64_t next_in = 0;
    bool listening = false;
    bool finished = false;
  };

  system_clock::time_point Now() {
    const auto now = system_clock::now();
    clock_went_back_ += now < latest_;
    return latest_ = now;
  }

  bool AllOthers(bool Peer::*flag) const {
    return std::ranges::count(peers_, true, flag) + 1 == std::ssize(peers_);
  }

  void SendToOthers(Packet::Kind kind) {
    for (uint32_t other = 0; other < peers_.size(); ++other) {
      if (other != self_) Send(other, kind, 0);
    }
  }

  void Send(uint32_t to, Packet::Kind kind, int64_t tokens) {
    const bool numbered = kind != Packet::kHello;
    const Packet packet{kind, self_, numbered ? peers_[to].next_out++ : 0, tokens, Now()};
    SendTo(udp_, peers_[to].address, &packet, sizeof packet);
    tokens_ -= tokens;
    sent_ += numbered;
  }

  void ReceiveUntil(system_clock::time_point deadline) {
    for (auto left = deadline - Now(); left > 0s; left = deadline - Now()) {
      pollfd readable{.fd = udp_, .events = POLLIN};
      const timespec timeout{.tv_nsec = std::chrono::nanoseconds(left).count()};
      if (ppoll(&readable, 1, &timeout, nullptr) <= 0) continue;
      Packet packet;
      sockaddr_in from;
      socklen_t from_bytes = sizeof from;
      Require(recvfrom(udp_, &packet, sizeof packet, 0, reinterpret_cast<sockaddr*>(&from),
                       &from_bytes) == sizeof packet,
              "recvfrom");
      if (packet.kind == Packet::kSettle) {
        asker_ = from;
      } else {
        Count(packet, peers_.at(packet.sender));
      }
    }
  }

  void Count(const Packet& packet, Peer& peer) {
    peer.listening = true;
    if (packet.kind == Packet::kHello) return;
    ++received_;
    tokens_ += packet.tokens;
    arrived_before_sent_ += Now() < packet.sent;
    misnumbered_ += packet.number != peer.next_in;
    peer.next_in = packet.number + 1;
    peer.finished |= packet.kind == Packet::kLast;
  }

  const uint32_t self_;
  const int udp_ = socket(AF_INET, SOCK_DGRAM, 0);
  std::minstd_rand random_;
  std::vector<Peer> peers_;
  sockaddr_in asker_{};  // Who asked to settle.
  system_clock::time_point latest_;

  int64_t tokens_ = kTokensEach;
  int64_t sent_ = 0;
  int64_t received_ = 0;
  int64_t misnumbered_ = 0;
  int64_t arrived_before_sent_ = 0;
  int64_t clock_went_back_ = 0;
};

}  // namespace

int ExchangePackets(Arguments self_and_peers) {
  Trader trader(std::stoul(self_and_peers[0]), self_and_peers.subspan(1));
  trader.Meet();
  Require(daemon(0, 0) == 0, "daemon");
  trader.Trade();
  trader.Settle();
  return 0;
}

int SettlePackets() {
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  const Packet packet{.kind = Packet::kSettle};
  SendTo(udp, Address("127.0.0.1"), &packet, sizeof packet);
  std::array<char, 512> report{};
  Require(recv(udp, report.data(), report.size() - 1, 0) > 0, "recv");
  std::fputs(report.data(), stdout);
  return 0;
}

}  // namespace coppice::probe
