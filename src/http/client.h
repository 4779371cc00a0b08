#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "http/address_check.h"
#include "http/message.h"

namespace coppice {

// Where a server listens. Unlike an Origin, it may have any port, or be an address.
struct HttpServerAddress {
  // Such as "http://127.0.0.1:8000" or "https://[::1]/", perhaps with a path, which is returned.
  static absl::StatusOr<std::pair<HttpServerAddress, std::string>> Parse(std::string_view url);

  std::string Authority() const;  // As in a Host header.
  bool operator==(const HttpServerAddress&) const = default;

  bool is_secure = false;
  std::string host;
  uint16_t port = 0;
};

// One request on a connection of its own, whose answer is read as it comes. Every call blocks. It
// follows no redirect and uses no proxy. A server's certificate must be one that OpenSSL trusts.
class HttpCall {
 public:
  struct Request {
    HttpServerAddress server;
    std::string method = "GET";
    std::string path;
    HttpHeaders headers;
    std::string body;
    // Asked about each address just before it is dialled, so no second lookup can differ.
    std::function<bool(const IpAddress&)> may_dial;
    std::chrono::milliseconds longest_silence = std::chrono::seconds(30);
  };

  // Returns once the answer's head has come. PermissionDenied if no address of the server may be
  // dialled. Any other failure is Unavailable.
  static absl::StatusOr<HttpCall> Start(const Request& request);
  HttpCall(HttpCall&&) noexcept;
  HttpCall& operator=(HttpCall&&) noexcept;
  ~HttpCall();

  uint32_t status() const;
  const HttpHeaders& headers() const;
  // The next of the body, which lasts until the next call. It is empty only at the body's true end.
  absl::StatusOr<std::string_view> Read();

 private:
  class Connection;
  explicit HttpCall(std::unique_ptr<Connection> connection);

  std::unique_ptr<Connection> connection_;
};

// A host's addresses, or none. It blocks.
std::vector<IpAddress> LookUp(const std::string& host);

}  // namespace coppice
