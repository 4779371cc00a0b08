#pragma once

#include <string>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

// The size of file beyond which a member of etcd refuses writes. Its gRPC API does not say, so this
// reads the member's metrics over HTTPS.
absl::StatusOr<uint64_t> ReadEtcdQuota(const std::string& address, const Credentials& credentials);

// The member that vouches for a member's database (etcd_supervisor/copy_audit.h).
struct DatabaseOrigin {
  bool is_copy() const { return origin != member; }

  uint64_t origin = 0;  // These two are members' ids.
  uint64_t member = 0;
  uint64_t ticket = 0;  // It changes when another database takes that one's place.
};
absl::StatusOr<DatabaseOrigin> ReadDatabaseOrigin(const std::string& address,
                                                  const Credentials& credentials);
// Makes the member the origin of its database. Aborted if that is no longer the `audited` one.
absl::Status VouchForDatabase(const std::string& address, const DatabaseOrigin& audited,
                              const Credentials& credentials);

// Whether a member answers HTTPS at its peers' address, which it does once it has loaded its data.
bool AnswersPeers(const std::string& peer_address, const Credentials& credentials);

}  // namespace coppice::tree
