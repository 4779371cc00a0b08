#pragma once

// The calls that manage users, and the check of their quotas.

#include "host/api/parts.h"

namespace coppice::api {

absl::Status CheckUserName(const std::string& name);

absl::StatusOr<v1::AddUserReply> AddUser(const TreeParts& host, const v1::AddUserRequest& request,
                                         const tree::Attempt& attempt);
absl::StatusOr<v1::UpdateUserReply> UpdateUser(const TreeParts& host,
                                               const v1::UpdateUserRequest& request,
                                               const tree::Attempt& attempt);
absl::StatusOr<v1::UsersReply> ListUsers(const TreeParts& host, const v1::UsersRequest&);

v1::UsersReply DescribeUsers(const tree::Tree& tree, const v1::UsersRequest& request);

// Refuses clusters beyond a quota before any work is done for them. The journal checks again as it
// records them.
absl::Status CheckQuotaAhead(const TreeParts& host, const std::string& user,
                             const tree::Usage& added);

}  // namespace coppice::api
