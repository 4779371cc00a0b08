#pragma once

#include <grpcpp/grpcpp.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

// Clients and hosts share one authority. etcd has another, so a client's key cannot reach it.
enum class Role {
  kClient,  // Calls hosts.
  kHost,    // Serves the API, and calls other hosts.
  kEtcd,    // Held by etcd's members, and by hosts to call them.
};

// Whom a user's certificate is for. The journal says whether that credential is still in force.
struct UserId {
  std::string name;
  std::string credential;
};

struct KeyPair {
  static KeyPair Generate();

  std::string private_pem;
  std::string public_pem;
};

// One role's side of mutual TLS: the files ca.pem, cert.pem and key.pem in a folder named after it.
// Every certificate is for the name "coppice", so it holds at whatever address a server has.
class Credentials {
 public:
  static constexpr std::chrono::milliseconds kPingTimeout{5000};

  // Makes `tls_dir`, with every role's folder, unless it exists. It appears whole or not at all.
  // etcd's members check each other's addresses, so those that are not loopback must be named.
  static absl::Status Issue(const std::filesystem::path& tls_dir,
                            const std::vector<std::string>& etcd_machines = {});
  static absl::StatusOr<Credentials> Load(const std::filesystem::path& tls_dir, Role role);

  // For a server that accepts only callers with a certificate from its own authority. A
  // host's also accepts those that Certify has made.
  std::shared_ptr<grpc::ServerCredentials> ForServer() const;
  // A channel to "address:port" that reconnects promptly and takes messages of any size.
  std::shared_ptr<grpc::Channel> Connect(const std::string& address) const;

  // The same, to a host. Its calls fail within seconds if the host hangs or is cut off.
  std::shared_ptr<grpc::Channel> ConnectToHost(
      const std::string& address, std::chrono::milliseconds ping_timeout = kPingTimeout) const;
  // Whether a caller that the server has accepted holds a host's certificate.
  static bool IsHost(const grpc::AuthContext& caller);
  // Nothing for a host or the administrator.
  static std::optional<UserId> UserOf(const grpc::AuthContext& caller);

  // Only for a host. Makes a user's certificate, in PEM. The fleet's authority can sign nothing
  // more, so the hosts' own key signs it. Whoever has that key has the whole fleet anyway.
  absl::StatusOr<std::string> Certify(const UserId& user, const std::string& public_pem) const;

  const std::filesystem::path& dir() const { return dir_; }

 private:
  std::shared_ptr<grpc::Channel> Connect(const std::string& address,
                                         grpc::ChannelArguments arguments) const;

  Role role_ = Role::kClient;
  std::filesystem::path dir_;
  std::string authority_;
  std::string certificate_;
  std::string key_;
};

}  // namespace coppice
