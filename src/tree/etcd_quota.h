#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

// The size of file beyond which a member of etcd refuses writes. Its gRPC API does not say, so this
// reads the member's metrics over HTTPS.
absl::StatusOr<uint64_t> ReadEtcdQuota(const std::string& address, const Credentials& credentials);

// How far the leader, at this address, knows each member's log to match its own, by the member's
// id. Empty if it does not say, or does not lead.
std::map<uint64_t, int64_t> ReadFollowersIndexes(const std::string& address,
                                                 const Credentials& credentials);

// Whether a member answers HTTPS at its peers' address, which it does once it has loaded its data.
bool AnswersPeers(const std::string& peer_address, const Credentials& credentials);

}  // namespace coppice::tree
