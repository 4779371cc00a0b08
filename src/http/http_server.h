#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice {

struct HttpReply {
  // Its message as plain text, with the HTTP status that is nearest to its code.
  static HttpReply From(const absl::Status& error);

  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::string location;  // Of a redirection.
};

// Answers GET requests, all on one thread. Every reply forbids a browser to keep it, to frame it,
// to tell others of its address, or to run or load anything but the files of the same server.
class HttpServer {
 public:
  // It may be called from any thread.
  using Respond = std::function<void(HttpReply)>;
  // It is given the path, without any query. While it blocks, so does the server.
  using Handler = std::function<void(std::string path, Respond)>;

  // With `tls`, a caller must have a certificate from its authority. Port 0 is any that is free.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const std::string& address,
                                                            const Credentials* tls);
  ~HttpServer();

  int port() const;
  [[noreturn]] void Run(Handler handler);

 private:
  class Listener;
  explicit HttpServer(std::unique_ptr<Listener> listener);

  std::unique_ptr<Listener> listener_;
};

}  // namespace coppice
