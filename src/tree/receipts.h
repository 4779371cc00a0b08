#pragma once

// If the hosts' folders go back in time together with all of etcd's, only a client can know of the
// writes that are gone. So each reply carries a *receipt*, which names a host's process and its
// latest write. The journal is one sequence, so a client keeps only the receipt with the latest
// revision, and shows it with each request.
//
//     Host h0 passes a command on to h1, whose process p writes it at revision 20.
//     The reply has h1's receipt: p, 20.
//     Every folder goes back to revision 10, and the hosts start again.
//     The client shows that receipt to h0, which reads in etcd that p last wrote at 9.
//
// That read is made once for each client and process: a reply names the process that gave it, and
// the client says so next time.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coppice/tree.pb.h"
#include "tree/etcd.h"

namespace coppice::tree {

// It never changes, so any thread may use it.
class Receipts {
 public:
  static constexpr int kProcessesListed = 64;  // For each host.

  // Adds this process to its host's list in etcd. The host must have registered, so that no earlier
  // process can write any more, and must not have signed anything since (see RollbackDetector).
  static absl::StatusOr<Receipts> Begin(Etcd& etcd, const Host& host);

  // `signed_revision` is that of this process's latest signed write, or zero.
  std::string Issue(int64_t signed_revision) const;
  // Names this process.
  std::string token() const;
  // DataLoss if the receipt is of a write that etcd is shown to lack. Nothing if it is another
  // host's, so that only CheckReceipt can tell.
  std::optional<absl::Status> CheckIfOwn(std::string_view receipt) const;

 private:
  uint32_t name_hash_ = 0;
  HostProcesses processes_;
};

// The same for any host's receipt. The authors must have been read after it was shown.
absl::Status CheckReceipt(const Authors& authors, std::string_view receipt);
// Whichever is of the later write. Either may be empty.
std::string_view LaterReceipt(std::string_view a, std::string_view b);

}  // namespace coppice::tree
