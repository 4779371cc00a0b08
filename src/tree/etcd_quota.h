#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

// The size of file beyond which a member of etcd refuses writes. Its gRPC API does not say, so this
// reads the member's metrics over HTTPS.
absl::StatusOr<uint64_t> ReadEtcdQuota(const std::string& address, const Credentials& credentials);

// How many databases a leader has sent to this process of the member.
absl::StatusOr<int> CountSnapshotsReceived(const std::string& address,
                                           const Credentials& credentials);

struct FollowerIndexes {
  int64_t matched = 0;  // Zero until it has answered this leader.
  int64_t next = 0;     // It may have been sent all that comes before.
  bool is_sent_snapshot = false;
};
// What the leader, at this address, knows of each member's log, by the member's id. Empty if it
// does not say, or does not lead.
std::map<uint64_t, FollowerIndexes> ReadFollowersIndexes(const std::string& address,
                                                         const Credentials& credentials);

// Whether a member answers HTTPS at its peers' address, which it does once it has loaded its data.
bool AnswersPeers(const std::string& peer_address, const Credentials& credentials);

}  // namespace coppice::tree
