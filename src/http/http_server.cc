#include "http/http_server.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <deque>

namespace coppice {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using beast::error_code;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;
using namespace std::chrono_literals;

constexpr long kMaxConnections = 256;
// A caller has until this many more have come to make its first request. So those who have no
// certificate cannot take every connection by saying nothing.
constexpr size_t kMaxNewcomers = 128;
// The parser limits a request's header, but waits for the end of a chunk's however long that is.
constexpr size_t kMaxBufferedBytes = 16 << 10;
constexpr auto kSilenceLimit = 90s;  // Longer than the time between scrapes.
constexpr auto kRestWhenFull = 50ms;

constexpr std::pair<const char*, const char*> kPrecautions[] = {
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
     "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
     "require-trusted-types-for 'script'; trusted-types 'none'"},
    {"Cache-Control", "no-store"},
    {"Cross-Origin-Opener-Policy", "same-origin"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"Referrer-Policy", "no-referrer"},
    {"X-Content-Type-Options", "nosniff"},
};

using SharedHandler = std::shared_ptr<const HttpServer::Handler>;

// Reads a request, waits for its reply, writes that, and begins again. Whichever step is under way
// owns it, so any failure closes it.
template <typename Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  template <typename... Arguments>
  explicit Connection(SharedHandler handler, Arguments&&... arguments)
      : handler_(std::move(handler)), stream_(std::forward<Arguments>(arguments)...) {}

  void Begin() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      beast::get_lowest_layer(stream_).expires_after(kSilenceLimit);
      stream_.async_handshake(asio::ssl::stream_base::server, Then(&Connection::Read));
    } else {
      Read();
    }
  }

  void DropIfSilent() {
    if (!has_asked_) beast::get_lowest_layer(stream_).close();
  }

 private:
  auto Then(void (Connection::*step)()) {
    return [self = this->shared_from_this(), step](error_code error, size_t = 0) {
      if (!error) (*self.*step)();
    };
  }

  // The parser refuses a body, and a header of over 8 KiB.
  void Read() {
    request_ = {};
    beast::get_lowest_layer(stream_).expires_after(kSilenceLimit);
    http::async_read(stream_, buffer_, request_, Then(&Connection::Ask));
  }

  void Ask() {
    has_asked_ = true;
    if (request_.method() != http::verb::get) {
      return Write({.status = 405, .body = "These pages can only be read, with GET.\n"});
    }
    const std::string target(request_.target());
    (*handler_)(target.substr(0, target.find('?')),
                [self = this->shared_from_this(), on = stream_.get_executor()](HttpReply reply) {
                  asio::post(on, std::bind_front(&Connection::Write, self, std::move(reply)));
                });
  }

  void Write(HttpReply reply) {
    response_ = {};
    response_.result(reply.status);
    response_.keep_alive(request_.keep_alive());
    response_.set(http::field::content_type, reply.content_type);
    if (!reply.location.empty()) response_.set(http::field::location, reply.location);
    for (const auto& [name, value] : kPrecautions) response_.set(name, value);
    response_.body() = std::move(reply.body);
    response_.prepare_payload();
    beast::get_lowest_layer(stream_).expires_after(kSilenceLimit);
    http::async_write(stream_, response_, Then(&Connection::GoOn));
  }

  void GoOn() {
    if (response_.keep_alive()) Read();
  }

  const SharedHandler handler_;
  Stream stream_;
  bool has_asked_ = false;
  beast::flat_buffer buffer_{kMaxBufferedBytes};
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

class HttpServer::Listener {
 public:
  // Throws.
  Listener(const std::string& address, const Credentials* credentials) {
    const size_t colon = address.rfind(':');
    const auto found =
        tcp::resolver(io_).resolve(address.substr(0, colon), address.substr(colon + 1));
    acceptor_ = tcp::acceptor(io_, found->endpoint());
    port_ = acceptor_.local_endpoint().port();
    if (credentials == nullptr) return;
    tls_.emplace(asio::ssl::context::tlsv13_server);
    tls_->use_certificate_chain_file(credentials->dir() / "cert.pem");
    tls_->use_private_key_file(credentials->dir() / "key.pem", asio::ssl::context::pem);
    tls_->load_verify_file(credentials->dir() / "ca.pem");
    tls_->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    SSL_CTX_set_num_tickets(tls_->native_handle(), 0);  // Each connection shows its certificate.
  }

  int port() const { return port_; }

  [[noreturn]] void Run(Handler handler) {
    handler_ = std::make_shared<const Handler>(std::move(handler));
    Accept();
    while (true) io_.run();
  }

 private:
  void Accept() {
    if (handler_.use_count() > kMaxConnections) return AcceptLater();
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) return AcceptLater();
      socket.set_option(tcp::no_delay(true), error);
      if (tls_) {
        Welcome(std::make_shared<Connection<TlsStream>>(handler_, std::move(socket), *tls_));
      } else {
        Welcome(std::make_shared<Connection<beast::tcp_stream>>(handler_, std::move(socket)));
      }
      Accept();
    });
  }

  template <typename Stream>
  void Welcome(const std::shared_ptr<Connection<Stream>>& connection) {
    connection->Begin();
    drop_newcomers_.push_back([weak = std::weak_ptr(connection)] {
      if (const auto open = weak.lock()) open->DropIfSilent();
    });
    if (drop_newcomers_.size() <= kMaxNewcomers) return;
    drop_newcomers_.front()();
    drop_newcomers_.pop_front();
  }

  void AcceptLater() {
    rest_.expires_after(kRestWhenFull);
    rest_.async_wait([this](error_code) { Accept(); });
  }

  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer rest_{io_};
  std::optional<asio::ssl::context> tls_;
  SharedHandler handler_;  // Each connection holds it too, which is how they are counted.
  std::deque<std::function<void()>> drop_newcomers_;
  int port_ = 0;
};

HttpReply HttpReply::From(const absl::Status& error) {
  const int status = absl::IsNotFound(error)           ? 404
                     : absl::IsPermissionDenied(error) ? 403
                     : absl::IsUnavailable(error)      ? 503
                                                       : 500;
  return {.status = status, .body = std::string(error.message()) + "\n"};
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(const std::string& address,
                                                               const Credentials* tls) {
  try {
    return std::unique_ptr<HttpServer>(new HttpServer(std::make_unique<Listener>(address, tls)));
  } catch (const boost::system::system_error& error) {
    return absl::FailedPreconditionError(
        fmt::format("cannot serve pages on {}: {}. Choose a free port of this machine's", address,
                    error.code().message()));
  }
}

HttpServer::HttpServer(std::unique_ptr<Listener> listener) : listener_(std::move(listener)) {}
HttpServer::~HttpServer() = default;

int HttpServer::port() const { return listener_->port(); }
void HttpServer::Run(Handler handler) { listener_->Run(std::move(handler)); }

}  // namespace coppice
