#pragma once

#include "environment/environment.h"
#include "environment/table.h"

namespace coppice {

// Reads an [outside] table. It adds the steps that start the gateway, and that have every machine
// find it and trust it. They come after a boot or a base, so that those stay cached.
absl::Status AddOutside(const toml::node& node, Environment& environment);
// Adds the last of those steps again, for a Kubernetes that the set-up has started since.
void LeadPodsToGateway(const toml::node& node, Environment& environment);

}  // namespace coppice
