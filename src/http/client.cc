#include "http/client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "base/units.h"

namespace coppice {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kReadBytes = 256_KiB;
constexpr uint32_t kMaxHeadBytes = 60_KiB;  // Beast throws at a header of 64 KiB.
constexpr int kMaxInterimAnswers = 8;
constexpr std::chrono::seconds kLongestDial{10};  // For each address.

uint16_t UsualPort(bool is_secure) { return is_secure ? 443 : 80; }

asio::ssl::context& TlsContext() {
  static asio::ssl::context& context = *[] {
    auto* made = new asio::ssl::context(asio::ssl::context::tls_client);
    SSL_CTX_set_default_verify_paths(made->native_handle());
    SSL_CTX_set_verify(made->native_handle(), SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_min_proto_version(made->native_handle(), TLS1_2_VERSION);
    return made;
  }();
  return context;
}

absl::Status Failure(std::string_view what, const error_code& error) {
  return error ? absl::UnavailableError(fmt::format("{}: {}", what, error.message()))
               : absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::pair<HttpServerAddress, std::string>> HttpServerAddress::Parse(
    std::string_view url) {
  absl::Status wrong = absl::InvalidArgumentError("it is not like https://HOST[:PORT][/PATH]");
  const size_t scheme_end = url.find("://");
  const std::string scheme = absl::AsciiStrToLower(std::string(url.substr(0, scheme_end)));
  if (scheme_end == std::string::npos || (scheme != "https" && scheme != "http")) return wrong;
  url.remove_prefix(scheme_end + 3);
  const size_t path_begins = std::min(url.find_first_of("/?#"), url.size());
  std::string_view host = url.substr(0, path_begins);

  HttpServerAddress server{.is_secure = scheme == "https"};
  uint32_t port = UsualPort(server.is_secure);
  if (const size_t colon = host.rfind(':'); colon != std::string::npos && !host.ends_with(']')) {
    if (!absl::SimpleAtoi(std::string(host.substr(colon + 1)), &port)) return wrong;
    host = host.substr(0, colon);
  }
  const bool is_v6 = host.starts_with('[') && host.ends_with(']');
  server.host = absl::AsciiStrToLower(std::string(is_v6 ? host.substr(1, host.size() - 2) : host));
  error_code not_v6;
  if (is_v6) asio::ip::make_address_v6(server.host, not_v6);
  if (port == 0 || port > UINT16_MAX || (is_v6 ? not_v6.failed() : !IsHostName(server.host))) {
    return wrong;
  }
  server.port = port;
  return std::pair(server, std::string(url.substr(path_begins)));
}

std::string HttpServerAddress::Authority() const {
  const std::string name = host.find(':') == std::string::npos ? host : "[" + host + "]";
  return port == UsualPort(is_secure) ? name : fmt::format("{}:{}", name, port);
}

std::vector<IpAddress> LookUp(const std::string& host) {
  asio::io_context loop;
  error_code none;
  std::vector<IpAddress> addresses;
  for (const auto& found : tcp::resolver(loop).resolve(host, "", tcp::resolver::flags(), none)) {
    addresses.push_back(found.endpoint().address());
  }
  return addresses;
}

class HttpCall::Connection {
 public:
  explicit Connection(const Request& request)
      : is_secure_(request.server.is_secure), longest_silence_(request.longest_silence) {}

  absl::Status Dial(const Request& request) {
    const std::vector<IpAddress> addresses = LookUp(request.server.host);
    if (addresses.empty()) return absl::UnavailableError("its name cannot be found");
    absl::Status status = absl::PermissionDeniedError("its address is not a public one");
    for (const IpAddress& address : addresses) {
      if (!request.may_dial(address)) continue;
      tls_.next_layer().close();
      const tcp::endpoint endpoint(address, request.server.port);
      status = Failure("cannot connect", Await([&](auto&, auto done) {
                         tls_.next_layer().expires_after(kLongestDial);
                         tls_.next_layer().async_connect(endpoint, done);
                       }));
      if (status.ok()) break;
    }
    return status.ok() && is_secure_ ? Handshake(request.server.host) : status;
  }

  absl::Status Send(const Request& request) {
    beast::http::request<beast::http::string_body> message;
    message.method_string(request.method);
    message.target(request.path);
    message.set(beast::http::field::host, request.server.Authority());
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.keep_alive(false);
    message.body() = request.body;
    message.prepare_payload();
    return Failure("cannot send the request", Await([&](auto& stream, auto done) {
                     beast::http::async_write(stream, message, done);
                   }));
  }

  absl::Status ReadHead(bool has_body) {
    for (int count = 0; count < kMaxInterimAnswers && status < 200; ++count) {
      parser_.emplace();
      parser_->header_limit(kMaxHeadBytes);
      parser_->body_limit(UINT64_MAX);
      parser_->skip(!has_body);
      RETURN_IF_ERROR(Failure("no answer came", Await([&](auto& stream, auto done) {
                                beast::http::async_read_header(stream, unread_, *parser_, done);
                              })));
      status = parser_->get().result_int();
    }
    if (status < 200 || status > 599) return absl::UnavailableError("its status is not HTTP's");
    for (const auto& field : parser_->get()) {
      headers.push_back(
          {absl::AsciiStrToLower(std::string(field.name_string())), std::string(field.value())});
    }
    unread_.reserve(kReadBytes);
    return absl::OkStatus();
  }

  absl::StatusOr<std::string_view> Read() {
    piece_.resize(kReadBytes);
    auto& room = parser_->get().body();
    room.data = piece_.data();
    room.size = piece_.size();
    while (!parser_->is_done() && room.size == piece_.size()) {
      const error_code error = Await([&](auto& stream, auto done) {
        beast::http::async_read_some(stream, unread_, *parser_, done);
      });
      if (error != beast::http::error::need_buffer) {
        RETURN_IF_ERROR(Failure("the answer was cut short", error));
      }
    }
    return std::string_view(piece_.data(), piece_.size() - room.size);
  }

  uint32_t status = 0;
  HttpHeaders headers;

 private:
  // Only Beast's asynchronous calls have a time limit.
  template <typename Begin>
  error_code Await(Begin begin) {
    error_code outcome;
    const auto done = [&outcome](error_code error, auto...) { outcome = error; };
    tls_.next_layer().expires_after(longest_silence_);
    is_secure_ ? begin(tls_, done) : begin(tls_.next_layer(), done);
    loop_.restart();
    loop_.run();
    return outcome;
  }

  absl::Status Handshake(const std::string& host) {
    SSL* tls = tls_.native_handle();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) != 1 &&
        (SSL_set1_host(tls, host.c_str()) != 1 ||
         SSL_set_tlsext_host_name(tls, host.c_str()) != 1)) {
      return absl::UnavailableError("TLS does not take its name");
    }
    return Failure("TLS failed", Await([&](auto&, auto done) {
                     tls_.async_handshake(asio::ssl::stream_base::client, done);
                   }));
  }

  const bool is_secure_;
  const std::chrono::milliseconds longest_silence_;
  asio::io_context loop_{1};
  asio::ssl::stream<beast::tcp_stream> tls_{loop_, TlsContext()};
  beast::flat_buffer unread_{2 * kReadBytes};
  std::optional<beast::http::response_parser<beast::http::buffer_body>> parser_;
  std::string piece_;
};

absl::StatusOr<HttpCall> HttpCall::Start(const Request& request) {
  auto connection = std::make_unique<Connection>(request);
  RETURN_IF_ERROR(connection->Dial(request));
  try {
    RETURN_IF_ERROR(connection->Send(request));
  } catch (const std::length_error&) {
    return absl::UnavailableError("a header of the request is too long");
  }
  RETURN_IF_ERROR(connection->ReadHead(/*has_body=*/request.method != "HEAD"));
  return HttpCall(std::move(connection));
}

HttpCall::HttpCall(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}
HttpCall::HttpCall(HttpCall&&) noexcept = default;
HttpCall& HttpCall::operator=(HttpCall&&) noexcept = default;
HttpCall::~HttpCall() = default;

uint32_t HttpCall::status() const { return connection_->status; }
const HttpHeaders& HttpCall::headers() const { return connection_->headers; }
absl::StatusOr<std::string_view> HttpCall::Read() { return connection_->Read(); }

}  // namespace coppice
