#pragma once

#include <functional>
#include <string>

#include "cli/client.h"

namespace coppice::cli {

// One of a host's pages, from whichever host answers.
absl::StatusOr<v1::PageReply> FetchPage(const Client& client, const std::string& path);

// Lets a browser on this machine read the hosts' pages without a certificate of its own. Anyone
// here can reach a loopback port, so it takes a secret: `invite` is given a URL that works once, at
// the start and whenever the last has been used. Returns only if it cannot listen. It also
// serves the episodes that are logged in `fleet_folder`.
absl::Status RunGateway(const Client& client, const std::filesystem::path& fleet_folder, int port,
                        const std::function<void(const std::string& url)>& invite);

}  // namespace coppice::cli
