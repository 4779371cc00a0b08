#pragma once

#include <functional>
#include <map>
#include <string>

#include "gateway/host_link.h"
// After host_link.h, which says why.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

namespace coppice::gateway {

// Ends the machines' TCP and TLS connections. It passes each whole request to the host, with the
// scheme and the host's name in its target, and passes the host's bytes back. It decides nothing:
// the host checks every request, so a guest that takes the gateway over gains nothing.
class WebServer {
 public:
  // What the gateway itself gives at its own address, by path.
  using OwnFiles = std::map<std::string, std::function<std::string()>>;

  WebServer(const asio::any_io_executor& executor, HostLink& host, OwnFiles own_files)
      : host_(host), own_files_(std::move(own_files)), answer_sent_(executor) {}

  // Runs for ever. Without `tls`, it speaks plain HTTP.
  asio::awaitable<void> Accept(asio::ip::tcp::acceptor acceptor, asio::ssl::context* tls);

 private:
  template <typename Stream>
  class Connection;

  asio::awaitable<void> Serve(asio::ip::tcp::socket socket, asio::ssl::context* tls);

  HostLink& host_;
  const OwnFiles own_files_;
  size_t connection_count_ = 0;
  // What all connections hold.
  size_t request_bytes_ = 0;
  size_t answer_bytes_ = 0;
  Condition answer_sent_;
};

}  // namespace coppice::gateway
