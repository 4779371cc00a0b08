// Gives hosts on one machine the links of a real network, by relaying their connections.
//
//     bench-links MEGABYTES_A_SECOND ROUND_TRIP_MS LISTENER_FD:HOST_PORT:HOST_PID...
//
// Each host has one link to a switch, with the given speed each way. A connection's bytes pass the
// sender's link and the receiver's, whichever of the two called, and busy connections take turns.
// A caller that is no host, such as a client, has a link of unlimited speed.

#include <absl/strings/str_split.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <memory>
#include <string>
#include <utility>
#include <vector>
// Boost's coroutines need <utility> first.
#include <boost/asio.hpp>

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr size_t kPieceBytes = 32 << 10;
// A connection is read this long before its link is free, so a late timer wastes none of the link.
constexpr std::chrono::microseconds kReadAhead{500};
// A receiver that stops reading holds up its sender once this many pieces wait for it.
constexpr size_t kMostPieces = 128;

// One direction of a host's link.
class Wire {
 public:
  explicit Wire(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Queues `bytes`, and returns when the last of them will have passed.
  Clock::time_point Send(size_t bytes, Clock::time_point now) {
    const std::chrono::duration<double> takes(static_cast<double>(bytes) / bytes_per_second_);
    free_at_ = std::max(free_at_, now) + std::chrono::round<Clock::duration>(takes);
    return free_at_;
  }

 private:
  double bytes_per_second_;
  Clock::time_point free_at_;
};

struct Host {
  tcp::acceptor listener;
  uint16_t port;
  std::string pid;
  Wire out;
  Wire in;
};

// One direction of a connection.
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(std::shared_ptr<tcp::socket> source, std::shared_ptr<tcp::socket> sink, Host* sender,
         Host* receiver, Clock::duration delay)
      : source_(std::move(source)),
        sink_(std::move(sink)),
        sender_(sender),
        receiver_(receiver),
        delay_(delay) {}

  void Read() {
    source_->async_read_some(
        asio::buffer(buffer_),
        [self = shared_from_this()](auto error, size_t bytes) { self->Send(error ? 0 : bytes); });
  }

 private:
  struct Piece {
    Clock::time_point due;
    std::string bytes;  // Empty at the end of the stream.
  };

  void Send(size_t bytes) {
    const Clock::time_point now = Clock::now();
    const Clock::time_point sent = std::max(sender_ ? sender_->out.Send(bytes, now) : now,
                                            receiver_ ? receiver_->in.Send(bytes, now) : now);
    pieces_.push_back({sent + delay_, std::string(buffer_.data(), bytes)});
    if (pieces_.size() == 1) Deliver();
    is_full_ = bytes > 0 && pieces_.size() >= kMostPieces;
    if (bytes == 0 || is_full_) return;
    if (sent - kReadAhead <= now) return Read();
    read_timer_.expires_at(sent - kReadAhead);
    read_timer_.async_wait([self = shared_from_this()](auto) { self->Read(); });
  }

  void Deliver() {
    write_timer_.expires_at(pieces_.front().due);
    write_timer_.async_wait([self = shared_from_this()](auto) {
      if (self->pieces_.front().bytes.empty()) return self->Close();
      asio::async_write(*self->sink_, asio::buffer(self->pieces_.front().bytes),
                        [self](auto error, size_t) { error ? self->Close() : self->Delivered(); });
    });
  }

  void Delivered() {
    pieces_.pop_front();
    if (!pieces_.empty()) Deliver();
    if (std::exchange(is_full_, false)) Read();
  }

  // The other direction then reads the end of its stream, and closes the other socket.
  void Close() {
    boost::system::error_code ignored;
    sink_->close(ignored);
  }

  const std::shared_ptr<tcp::socket> source_;
  const std::shared_ptr<tcp::socket> sink_;
  Host* const sender_;
  Host* const receiver_;
  const Clock::duration delay_;
  asio::steady_timer read_timer_{source_->get_executor()};
  asio::steady_timer write_timer_{source_->get_executor()};
  std::array<char, kPieceBytes> buffer_{};
  std::deque<Piece> pieces_;
  bool is_full_ = false;
};

// The name that /proc/PID/fd gives the socket which has connected from port `from` to port `to`.
std::string SocketName(uint16_t from, uint16_t to) {
  const auto port_of = [](const std::string& address) {
    return std::stoul(address.substr(address.find(':') + 1), nullptr, 16);
  };
  for (const char* table : {"/proc/net/tcp6", "/proc/net/tcp"}) {
    std::ifstream lines(table);
    std::string line;
    std::getline(lines, line);
    while (std::getline(lines, line)) {
      const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
      if (port_of(words[1]) == from && port_of(words[2]) == to) return "socket:[" + words[9] + "]";
    }
  }
  return "gone";
}

class Network {
 public:
  Network(double bytes_per_second, Clock::duration delay)
      : bytes_per_second_(bytes_per_second), delay_(delay) {}

  void AddHost(int listener, uint16_t port, std::string pid) {
    Accept(hosts_.emplace_back(Host{tcp::acceptor(loop_, tcp::v4(), listener), port, std::move(pid),
                                    Wire(bytes_per_second_), Wire(bytes_per_second_)}));
  }

  void Run() { loop_.run(); }

 private:
  // Finding the caller takes milliseconds, so it is kept off the thread that carries the bytes.
  void Accept(Host& callee) {
    callee.listener.async_accept([this, &callee](auto error, tcp::socket accepted) {
      Accept(callee);
      if (error) return;
      asio::post(connector_,
                 [this, &callee, near = std::make_shared<tcp::socket>(std::move(accepted))] {
                   Connect(near, callee);
                 });
    });
  }

  void Connect(const std::shared_ptr<tcp::socket>& near, Host& callee) {
    boost::system::error_code error;
    const auto far = std::make_shared<tcp::socket>(loop_);
    far->connect({asio::ip::address_v4::loopback(), callee.port}, error);
    if (error) return;
    Host* caller = OwnerOf(
        SocketName(near->remote_endpoint(error).port(), near->local_endpoint(error).port()));
    near->set_option(tcp::no_delay(true), error);
    far->set_option(tcp::no_delay(true), error);
    asio::post(loop_, [this, near, far, caller, &callee] {
      std::make_shared<Stream>(near, far, caller, &callee, delay_)->Read();
      std::make_shared<Stream>(far, near, &callee, caller, delay_)->Read();
    });
  }

  Host* OwnerOf(const std::string& socket) {
    for (Host& host : hosts_) {
      std::error_code gone;
      for (std::filesystem::directory_iterator file("/proc/" + host.pid + "/fd", gone), end;
           file != end; file.increment(gone)) {
        if (std::filesystem::read_symlink(*file, gone) == socket) return &host;
      }
    }
    return nullptr;
  }

  const double bytes_per_second_;
  const Clock::duration delay_;
  asio::io_context loop_{1};
  asio::thread_pool connector_{4};
  std::deque<Host> hosts_;
};

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1);
  const std::chrono::duration<double, std::milli> round_trip(std::stod(arguments.at(1)));
  Network network(1e6 * std::stod(arguments.at(0)),
                  std::chrono::round<Clock::duration>(round_trip / 2));
  for (size_t i = 2; i < arguments.size(); ++i) {
    const std::vector<std::string> host = absl::StrSplit(arguments[i], ':');
    network.AddHost(std::stoi(host.at(0)), std::stoi(host.at(1)), host.at(2));
  }
  network.Run();
} catch (const std::exception& error) {
  std::cerr << "bench-links: " << error.what() << '\n';
  return 1;
}
