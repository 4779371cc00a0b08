#include "gateway/web_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "protocol/gateway.h"

namespace coppice::gateway {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Parser = http::request_parser<http::string_body>;

constexpr size_t kMaxConnections = 2048;
// With the answers that are on their way, these fit in the machine's memory. Beyond the first a
// request is refused, and beyond the second it waits.
constexpr size_t kMaxRequestBytes = size_t{128} << 20;
constexpr size_t kMaxAnswerBytes = size_t{128} << 20;

std::string OwnAnswer(std::string_view status, const std::string& text) {
  return "HTTP/1.1 " + std::string(status) +
         "\r\nConnection: close\r\nContent-Type: text/plain\r\nContent-Length: " +
         std::to_string(text.size()) + "\r\n\r\n" + text;
}

std::string Refusal(error_code error) {
  if (error == http::error::body_limit) {
    return OwnAnswer("413 Content Too Large", "coppice: a request's body may have 32 MiB\n");
  }
  if (error == http::error::header_limit) {
    return OwnAnswer("431 Request Header Fields Too Large",
                     "coppice: a request's address and headers may have 64 KiB\n");
  }
  if (error == http::error::buffer_overflow) {
    return OwnAnswer("503 Service Unavailable",
                     "coppice: the requests that are under way may have 128 MiB together\n");
  }
  return OwnAnswer("400 Bad Request", "coppice: the gateway carries only HTTP/1.0 and 1.1\n");
}

std::string ForHost(const Parser::value_type& request, std::string_view scheme) {
  std::string bytes(request.method_string());
  bytes.append(" ").append(scheme).append(request[http::field::host]).append(request.target());
  bytes += " HTTP/1.1\r\n";
  for (const auto& field : request) {
    if (field.name() == http::field::content_length) continue;
    if (field.name() == http::field::transfer_encoding) continue;
    bytes.append(field.name_string()).append(":").append(field.value()).append("\r\n");
  }
  return bytes + "Content-Length:" + std::to_string(request.body().size()) + "\r\n\r\n" +
         request.body();
}

}  // namespace

template <typename Stream>
class WebServer::Connection {
 public:
  Connection(WebServer& server, Stream& stream, std::string_view scheme)
      : server_(server), stream_(stream), scheme_(scheme) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() {
    HoldRequest(0);
    HoldAnswer(0);
  }

  // Until the connection is to be closed.
  asio::awaitable<void> Serve() {
    for (bool goes_on = true; goes_on;) goes_on = co_await ServeRequest();
  }

 private:
  void HoldRequest(size_t bytes) {
    server_.request_bytes_ += bytes - std::exchange(request_bytes_, bytes);
  }
  void HoldAnswer(size_t bytes) {
    server_.answer_bytes_ += bytes - std::exchange(answer_bytes_, bytes);
    if (bytes == 0) server_.answer_sent_.Notify();
  }

  asio::awaitable<void> Write(std::string bytes) {
    co_await asio::async_write(stream_, asio::buffer(bytes), asio::use_awaitable);
  }

  asio::awaitable<error_code> Read(Parser& parser) {
    error_code error;
    auto noting = asio::redirect_error(asio::use_awaitable, error);
    parser.header_limit(protocol::kMaxHeadBytes);
    parser.body_limit(protocol::kMaxBodyBytes);
    co_await http::async_read_header(stream_, unread_, parser, noting);
    if (error) co_return error;
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      co_await Write("HTTP/1.1 100 Continue\r\n\r\n");
    }
    if (!parser.is_done()) unread_.reserve(protocol::kMaxDataBytes);
    while (!error && !parser.is_done()) {
      co_await http::async_read_some(stream_, unread_, parser, noting);
      HoldRequest(parser.get().body().size());
      if (server_.request_bytes_ > kMaxRequestBytes) error = http::error::buffer_overflow;
    }
    if (!error && !parser.get().target().starts_with('/')) error = http::error::bad_target;
    co_return error;
  }

  // A close with bytes unread is a reset, which the client might see before the answer.
  asio::awaitable<void> Refuse(error_code why) {
    HoldRequest(0);
    co_await Write(Refusal(why));
    stream_.lowest_layer().shutdown(tcp::socket::shutdown_send);
    std::string ignored(protocol::kMaxDataBytes, 0);
    while (true) co_await stream_.async_read_some(asio::buffer(ignored), asio::use_awaitable);
  }

  // Returns whether the connection may have another.
  asio::awaitable<bool> ServeRequest() {
    std::optional<Parser> parser(std::in_place);
    const error_code error = co_await Read(*parser);
    if (error) {
      const bool is_clients_fault =
          error.category() == make_error_code(http::error::bad_target).category() &&
          error != http::error::end_of_stream;
      parser.reset();
      if (is_clients_fault) co_await Refuse(error);
      co_return false;
    }
    const auto own = server_.own_files_.find(std::string(parser->get().target()));
    if (parser->get()[http::field::host] == protocol::kGatewayAddress &&
        own != server_.own_files_.end()) {
      co_await Write(OwnAnswer("200 OK", own->second()));
      co_return false;
    }
    const bool keeps_alive = parser->get().keep_alive();
    std::string request = ForHost(parser->get(), scheme_);
    parser.reset();
    while (!request.empty()) {
      while (server_.answer_bytes_ > kMaxAnswerBytes) co_await server_.answer_sent_.Wait();
      std::optional<HostLink::Answer> answer = co_await server_.host_.Ask(std::move(request));
      if (!answer) co_return false;
      HoldRequest(0);
      HoldAnswer(answer->parts.size() * protocol::kMaxDataBytes);
      for (std::string& part : answer->parts) co_await Write(std::move(part));
      HoldAnswer(0);
      request = std::move(answer->sequel);
    }
    co_return keeps_alive;
  }

  WebServer& server_;
  Stream& stream_;
  const std::string_view scheme_;
  boost::beast::flat_buffer unread_{2 * protocol::kMaxHeadBytes};
  size_t request_bytes_ = 0;
  size_t answer_bytes_ = 0;
};

asio::awaitable<void> WebServer::Serve(tcp::socket socket, asio::ssl::context* tls) {
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::keep_alive(true));  // Its machine may be turned off.
  if (tls == nullptr) {
    Connection<tcp::socket> connection(*this, socket, "http://");
    co_await connection.Serve();
    co_return;
  }
  asio::ssl::stream<tcp::socket> stream(std::move(socket), *tls);
  co_await stream.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
  Connection<decltype(stream)> connection(*this, stream, "https://");
  co_await connection.Serve();
  co_await stream.async_shutdown(asio::use_awaitable);
}

asio::awaitable<void> WebServer::Accept(tcp::acceptor acceptor, asio::ssl::context* tls) {
  while (true) {
    error_code error;
    tcp::socket socket =
        co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error || connection_count_ == kMaxConnections) continue;
    ++connection_count_;
    // A connection's failure is an exception, which ends only that connection.
    asio::co_spawn(acceptor.get_executor(), Serve(std::move(socket), tls),
                   [this](const std::exception_ptr&) { --connection_count_; });
  }
}

}  // namespace coppice::gateway
