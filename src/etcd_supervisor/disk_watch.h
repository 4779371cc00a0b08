#pragma once

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "tls/credentials.h"

namespace coppice::tree {

// Every write waits for the disk of etcd's leader, and etcd keeps a leader however slow that is. So
// for as long as the result lasts, the member at `address` gives up the lead if its disk is slow.
// That is always safe, since raft hands over only to a member that has the whole log.
std::jthread WatchDisk(const std::string& address, const std::filesystem::path& dir,
                       const Credentials& credentials);

}  // namespace coppice::tree
