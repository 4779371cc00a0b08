#pragma once

#include <netdb.h>

#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace coppice {

// A "HOST:PORT" to connect to. Its name is looked up for each connection.
class TcpAddress {
 public:
  using Resolved = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

  static std::optional<TcpAddress> Parse(const std::string& text);

  // These block.
  absl::StatusOr<Resolved> Resolve() const;
  absl::StatusOr<FileDescriptor> Connect(const std::stop_token& stop) const;

  std::string text() const;

 private:
  TcpAddress(std::string host, std::string port) : host_(std::move(host)), port_(std::move(port)) {}

  std::string host_;
  std::string port_;
};

}  // namespace coppice
