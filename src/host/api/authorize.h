#pragma once

// The one place that decides what a user may do. RpcServer asks it about every message that comes
// with a user's certificate, before any handler sees that. The administrator's calls, and those
// that one host passes on to another, do not come here.
//
// A call that is not in its table is refused. For example, when ada sends
//
//   Fork {request_id: "7", cluster: "c1", count: 2}
//
// it checks that her credential is in force, and that c1 is hers or is shared. The handler gets
//
//   Fork {request_id: "user:ada:7", cluster: "c1", count: 2, settings {user: "ada"}}
//
// So a request says for itself whose it is, on whichever host it ends up.

#include "host/api/parts.h"

namespace coppice::api {

// Waits for the mirror to catch up before it refuses, or takes a cluster to be unknown.
absl::Status Authorize(const TreeParts& host, const UserId& user,
                       google::protobuf::Message& request);

// PermissionDenied unless the user has this credential, and it has not been revoked.
absl::Status CheckCredential(const tree::Tree& tree, const UserId& user);

}  // namespace coppice::api
