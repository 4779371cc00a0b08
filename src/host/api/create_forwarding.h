#pragma once

// The host that a client calls boots or loads what it creates, and one without an amd64 signature
// can do neither for amd64. So it passes such a create on, whole, to a host that can. So does a
// host whose disk is full.

#include "host/api/api.h"

namespace coppice::api {

// The host to pass it to, or "" if this one must answer. A folder's architecture is not known until
// the folder has arrived, so every folder that may be amd64 is passed on.
std::string HostToCreateFor(const CreateParts& host, const v1::CreateRequest& request,
                            const Call& call);

// Gives the next message of the client's folder, or false at its end. An error means that the
// folder is not whole.
using NextPiece = std::function<absl::StatusOr<bool>(v1::CreateRequest&)>;

absl::Status ForwardCreate(const CreateParts& host, const std::string& other,
                           const v1::CreateRequest& request, const NextPiece& next_piece,
                           const Writer<v1::CreateReply>& write, const Call& call,
                           const std::function<bool()>& still_wanted);

}  // namespace coppice::api
