#pragma once

#include <string>

#include "host/operations/parts.h"

namespace coppice {

// This host's figures, in Prometheus's text format. It needs neither etcd nor any other host.
absl::StatusOr<std::string> Metrics(const SiteParts& host);

}  // namespace coppice
