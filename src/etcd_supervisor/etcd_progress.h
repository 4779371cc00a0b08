#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>

#include "tls/credentials.h"
#include "tree/daemon.h"

namespace coppice::tree {

// Tells a member of etcd that is slow from one that is idle. etcd answers no client until it has
// caught up, so this goes by its peers' port and by its folder.
class EtcdProgress {
 public:
  EtcdProgress(const Daemon& daemon, std::string peer_address, std::filesystem::path data,
               Credentials tls)
      : daemon_(daemon),
        peer_address_(std::move(peer_address)),
        data_(std::move(data)),
        tls_(std::move(tls)) {}

  // Whether it is still starting, or has written to its folder since the last call. It may take
  // seconds while etcd loads its database.
  bool Sample();

 private:
  const Daemon& daemon_;
  std::string peer_address_;
  std::filesystem::path data_;
  Credentials tls_;
  std::optional<pid_t> has_started_;
  std::filesystem::file_time_type last_write_;
};

}  // namespace coppice::tree
