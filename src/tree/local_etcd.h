#pragma once

#include <filesystem>
#include <string>

#include "tls/credentials.h"
#include "tree/daemon.h"

namespace coppice::tree {

// A one-member etcd on this machine, behind mutual TLS. It keeps its data in `dir`/etcd, its pid in
// `dir`/run and its log in `dir`/logs, and takes its credentials from `dir`/tls.
class LocalEtcd {
 public:
  // Clients call `address`. etcd insists on a second port, for peers.
  LocalEtcd(const std::filesystem::path& dir, std::string address, std::string peer_address);
  // On free ports, with new credentials if `dir` has none.
  static absl::StatusOr<LocalEtcd> Prepare(const std::filesystem::path& dir);

  // Starts it unless it is running, and returns once it serves.
  absl::Status Start(Daemon::Lifetime lifetime);
  void Stop() const;

  const Daemon& daemon() const { return daemon_; }
  const std::string& address() const { return address_; }
  const std::string& peer_address() const { return peer_address_; }
  absl::StatusOr<Credentials> credentials() const;

 private:
  std::filesystem::path dir_;
  std::string address_;
  std::string peer_address_;
  Daemon daemon_;
};

}  // namespace coppice::tree
