#pragma once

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

// Whether a member answers HTTPS at its peers' address, which it does once it has loaded its data.
bool AnswersPeers(const std::string& peer_address, const Credentials& credentials);

}  // namespace coppice::tree
