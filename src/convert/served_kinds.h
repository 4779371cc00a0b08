#pragma once

#include <set>
#include <string>

namespace coppice::convert {

// What the `kubernetes` environment serves, as Helm lists it there in .Capabilities.APIVersions:
// each version, such as "apps/v1", and each kind, such as "apps/v1/Deployment".
std::set<std::string> ServedKinds();

}  // namespace coppice::convert
