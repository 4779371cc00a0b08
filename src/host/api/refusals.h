#pragma once

#include "host/api/parts.h"
#include "host/rpc/rpc_server.h"

// Makes a refusal final. An earlier attempt at the same request may still be under way, at a host
// that is slow, paused or cut off. So the refusal is recorded before the client hears of it, which
// makes that attempt void (tree/attempt.h). The first attempt under a random id needs no record.
namespace coppice::api {

// For a request that changes the tree. Returns what to tell the client in place of `outcome`.
absl::Status SettleRefusal(const TreeParts& host, const Call& call, absl::Status outcome);

// For a request that gives inputs, whose attempts the tree does not show. Whether it recorded a
// refusal. An earlier attempt may have got through just before, so the caller must then ask again.
absl::StatusOr<bool> RecordRefusalOfInput(const TreeParts& host, Call& call,
                                          const absl::Status& outcome);

// For a request whose client has given up with no answer. It may still be sent anew.
absl::Status WithdrawAttempts(const TreeParts& host, const std::string& request_id);

// Unavailable if a refusal has made the call's attempt void.
absl::Status CheckNotRefused(const TreeParts& host, const Call& call);

// For a call that is partly under way, and whose client is still waiting. Unless its request has
// been refused, the rest may go ahead, even if this host has had to take a new lease meanwhile.
void RenewAttempt(const TreeParts& host, Call& call);

}  // namespace coppice::api
