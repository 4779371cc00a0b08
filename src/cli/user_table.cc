#include "cli/user_table.h"

#include "base/size.h"
#include "cli/output.h"

namespace coppice::cli {
namespace {

Table::value_type RowOfUser(const v1::User& user) {
  const auto beside = [](const std::string& use, bool has_quota, const std::string& quota) {
    return has_quota ? fmt::format("{} of {}", use, quota) : use;
  };
  return {user.name().empty() ? "(administrator)" : user.name(),
          beside(std::to_string(user.cluster_count()), user.has_max_clusters(),
                 std::to_string(user.max_clusters())),
          beside(fmt::format("{:.2f}", user.cores()), user.has_max_cores(),
                 fmt::format("{:g}", user.max_cores())),
          beside(FormatSize(user.memory_bytes()), user.has_max_memory_bytes(),
                 FormatSize(user.max_memory_bytes())),
          fmt::format("{:g}", user.share()),
          user.revoked() ? "revoked" : "in force"};
}

}  // namespace

std::string UserTable(const v1::UsersReply& reply) {
  Table rows = {{"USER", "CLUSTERS", "CORES", "MEMORY", "SHARE", "CREDENTIAL"}};
  for (const v1::User& user : reply.users()) rows.push_back(RowOfUser(user));
  // Its clusters are charged only once there is another user.
  if (reply.has_administrator() && !reply.users().empty()) {
    rows.push_back(RowOfUser(reply.administrator()));
  }
  return Align(rows);
}

}  // namespace coppice::cli
