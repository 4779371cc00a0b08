#pragma once

// The booted environments that the fleet keeps, as users name them: NAME, or NAME@VERSION.

#include "host/api/api.h"

namespace coppice::api {

std::string VersionOf(const tree::Environment& environment);

// The one that the request's `bundled` names, for a name that is not a bundled environment's. The
// caller must have a hold.
absl::StatusOr<tree::Environment> FromKept(const CreateParts& host,
                                           const v1::CreateRequest& request);

}  // namespace coppice::api
