#pragma once

#include <string>

#include "host/operations/parts.h"
#include "tree/tree_view.h"

// What the web page is told of the whole fleet, as JSON. Only web/ reads it, so it may change.
namespace coppice::survey {

// These two block.
std::string Tree(const tree::TreeView& journal, const std::optional<std::string>& only_user);
// The hosts that serve HTTPS, alive or not, for Prometheus's http_sd_configs.
std::string Targets(const tree::TreeView& journal);

// These run in a fiber.
absl::StatusOr<std::string> Hosts(const SiteParts& host, bool with_troubles);
absl::StatusOr<std::string> Cluster(const SiteParts& host, const tree::ClusterId& id);
absl::StatusOr<std::string> Commands(const SiteParts& host, const tree::ClusterId& id);
// Apart from the rest, since weighing a cluster holds it up.
absl::StatusOr<std::string> Memory(const SiteParts& host, const tree::ClusterId& id);

}  // namespace coppice::survey
