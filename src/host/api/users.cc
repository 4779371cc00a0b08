#include "host/api/users.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>

#include "host/api/request_ids.h"
#include "host/rpc/errors.h"
#include "pages/hash.h"

namespace coppice::api {
namespace {

// A certificate's common name has 64 bytes, for these two and a few more.
constexpr size_t kMaxNameBytes = 32;
constexpr size_t kCredentialDigits = 24;

constexpr double kMostCores = 1e9;

// Of an AddUserRequest or an UpdateUserRequest.
absl::Status CheckLimits(const auto& request) {
  if (!(request.max_cores() >= 0 && request.max_cores() <= kMostCores)) {
    return Refuse(v1::Error::INVALID_REQUEST, "a quota of cores must be from 0 to {:.0f}",
                  kMostCores);
  }
  if (request.has_share() &&
      !(request.share() >= tree::kLeastShare && request.share() <= tree::kLargestShare)) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "a share must be from {:g} to {:g}. It is a weight, and the usual one is 1",
                  tree::kLeastShare, tree::kLargestShare);
  }
  return absl::OkStatus();
}

void SetLimits(const auto& request, tree::User& user) {
  if (request.has_max_clusters()) user.set_max_clusters(request.max_clusters());
  if (request.has_max_cores()) user.set_max_millicores(std::llround(1000 * request.max_cores()));
  if (request.has_max_memory_bytes()) user.set_max_memory_bytes(request.max_memory_bytes());
  if (request.has_share()) user.set_share(request.share());
}

// The administrator has the empty name.
v1::User DescribeUser(const tree::Tree& tree, const std::string& name) {
  const tree::User* found = tree.FindUser(name);
  const tree::User& record = found != nullptr ? *found : tree::User::default_instance();
  v1::User user;
  user.set_name(name);
  user.set_revoked(record.revoked());
  if (record.has_max_clusters()) user.set_max_clusters(record.max_clusters());
  if (record.has_max_millicores()) user.set_max_cores(record.max_millicores() / 1000.0);
  if (record.has_max_memory_bytes()) user.set_max_memory_bytes(record.max_memory_bytes());
  user.set_share(tree::ShareOf(tree, name));
  const tree::Usage usage = tree.UsageBy(name);
  user.set_cluster_count(usage.clusters);
  user.set_cores(usage.millicores / 1000.0);
  user.set_memory_bytes(usage.memory_bytes);
  return user;
}

}  // namespace

v1::UsersReply DescribeUsers(const tree::Tree& tree, const v1::UsersRequest& request) {
  v1::UsersReply reply;
  for (const auto& [name, record] : tree.users()) {
    if (!request.has_user() || name == request.user())
      *reply.add_users() = DescribeUser(tree, name);
  }
  if (!request.has_user()) *reply.mutable_administrator() = DescribeUser(tree, "");
  return reply;
}

absl::Status CheckUserName(const std::string& name) {
  const auto is_allowed = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '.' || c == '-' || c == '_';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return Refuse(v1::Error::INVALID_REQUEST,
                "a user's name has from 1 to {} lower-case letters, digits, dots, hyphens and "
                "underscores",
                kMaxNameBytes);
}

absl::StatusOr<v1::AddUserReply> AddUser(const TreeParts& host, const v1::AddUserRequest& request,
                                         const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckUserName(request.name()));
  RETURN_IF_ERROR(CheckLimits(request));
  const UserId user{request.name(),
                    ToHex(Sha256(AsBytes(request.public_key()))).substr(0, kCredentialDigits)};
  v1::AddUserReply reply;
  ASSIGN_OR_RETURN(*reply.mutable_certificate(),
                   host.peers.credentials().Certify(user, request.public_key()));
  tree::User record;
  record.set_credential(user.credential);
  SetLimits(request, record);
  RETURN_IF_ERROR(host.router.CatchUp());
  RETURN_IF_ERROR(WithEtcd([&] { return host.journal.AddUser(user.name, record, attempt); }));
  *reply.mutable_user() =
      host.journal.Read([&](const tree::Tree& tree) { return DescribeUser(tree, user.name); });
  return reply;
}

absl::StatusOr<v1::UpdateUserReply> UpdateUser(const TreeParts& host,
                                               const v1::UpdateUserRequest& request,
                                               const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(CheckUserName(request.name()));
  RETURN_IF_ERROR(CheckLimits(request));
  const auto edit = [&](tree::User& user) {
    if (request.revoke()) user.set_revoked(true);
    SetLimits(request, user);
    if (request.unlimited()) user.clear_max_clusters();
    if (request.unlimited_cores()) user.clear_max_millicores();
    if (request.unlimited_memory()) user.clear_max_memory_bytes();
  };
  RETURN_IF_ERROR(host.router.CatchUp());
  RETURN_IF_ERROR(WithEtcd([&] {
    return host.journal.UpdateUser(request.name(), edit, request.request_id(), DigestOf(request),
                                   attempt);
  }));
  v1::UpdateUserReply reply;
  *reply.mutable_user() =
      host.journal.Read([&](const tree::Tree& tree) { return DescribeUser(tree, request.name()); });
  return reply;
}

absl::StatusOr<v1::UsersReply> ListUsers(const TreeParts& host, const v1::UsersRequest& request) {
  RETURN_IF_ERROR(host.router.CatchUp());
  return host.journal.Read([&](const tree::Tree& tree) { return DescribeUsers(tree, request); });
}

absl::Status CheckQuotaAhead(const TreeParts& host, const std::string& user,
                             const tree::Usage& added) {
  const auto check = [&](const tree::Tree& tree) { return tree::CheckQuota(tree, user, added); };
  if (user.empty() || host.journal.Read(check).ok()) return absl::OkStatus();
  RETURN_IF_ERROR(host.router.CatchUp());  // Another host may just have pruned some.
  return host.journal.Read(check);
}

}  // namespace coppice::api
