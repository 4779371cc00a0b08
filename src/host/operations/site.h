#pragma once

#include "host/operations/parts.h"
#include "http/http_server.h"

namespace coppice {

// All that a host has for browsers and for Prometheus: the files of web/, what they ask for, and
// its metrics. The loop only gathers figures for these. Spare threads do the rest.
absl::StatusOr<v1::PageReply> Page(const SiteParts& host, const v1::PageRequest& request);

// Serves the same on a thread of its own. `server` must last as long as the process.
void ServePages(const SiteParts& host, HttpServer& server);

}  // namespace coppice
