#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tls/credentials.h"
#include "tree/etcd_log.h"

namespace coppice::tree {

// What a member of etcd would bring to an election.
struct Standing {
  std::optional<EtcdLogEnd> log_end;  // Nothing if it has lost its data.
  bool takes_part = false;            // It runs, or is about to.
};

// Whether some member's log is longer, so that this one may lack an acknowledged write.
bool IsBehind(const Standing& member, std::span<const Standing> others);

// Whether a member may vote on what its disk holds, given the standing of every other member.
//
// Whichever minority of disks has been rolled back, the longest log has every acknowledged write,
// and its holder votes for nobody with less. So it is enough that those who are behind are never a
// majority of their own. Members that decide at the same time must each say that they take part
// before they ask.
bool MayResume(const Standing& member, std::span<const Standing> others);

// Tells other machines a member's standing, and asks for theirs. It listens two ports above etcd.
class RollCall {
 public:
  // `standing` is called on other threads.
  static absl::StatusOr<std::unique_ptr<RollCall>> Listen(const std::string& address,
                                                          const Credentials& tls,
                                                          std::function<Standing()> standing);
  ~RollCall();

  // Everyone's, or an error that names who is missing.
  absl::StatusOr<std::vector<Standing>> Ask(std::span<const std::string> members) const;

 private:
  explicit RollCall(Credentials tls);

  Credentials tls_;
  std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace coppice::tree
