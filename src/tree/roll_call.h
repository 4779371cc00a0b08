#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tls/credentials.h"
#include "tree/standing.h"

namespace coppice::tree {

// Tells other machines a member's standing, and asks for theirs. It listens two ports above etcd.
class RollCall {
 public:
  // What this member does when it is asked, on other threads.
  struct Answers {
    std::function<absl::StatusOr<Standing>()> standing;
    std::function<absl::Status()> interrupt;
  };
  static absl::StatusOr<std::unique_ptr<RollCall>> Listen(const std::string& address,
                                                          const Credentials& tls, Answers answers);
  ~RollCall();

  // Everyone's, or an error that names who is missing.
  absl::StatusOr<std::vector<Standing>> Ask(std::span<const std::string> members) const;
  // Has each of them end its etcd process, if it has one, and start another from the same disk.
  absl::Status Interrupt(std::span<const std::string> members) const;

 private:
  explicit RollCall(Credentials tls);

  template <typename Reply, typename Method>
  absl::StatusOr<Reply> Call(const std::string& member, Method method) const;

  Credentials tls_;
  std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace coppice::tree
