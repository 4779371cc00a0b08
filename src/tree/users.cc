#include "tree/users.h"

#include "base/cause.h"
#include "base/size.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

struct Quota {
  std::string_view name;
  uint64_t most;
  int64_t Usage::*amount;
  std::string (*show)(uint64_t);
  std::string_view remedy;
};

std::vector<Quota> QuotasAddedTo(const User& user, const Usage& added) {
  std::vector<Quota> quotas;
  if (user.has_max_clusters() && added.clusters > 0) {
    quotas.push_back({"clusters", user.max_clusters(), &Usage::clusters,
                      [](uint64_t count) { return std::to_string(count); }, "Prune some"});
  }
  if (user.has_max_millicores() && added.millicores > 0) {
    quotas.push_back({"cores", user.max_millicores(), &Usage::millicores,
                      [](uint64_t milli) { return fmt::format("{:g}", milli / 1000.0); },
                      "Pause or prune some clusters"});
  }
  if (user.has_max_memory_bytes() && added.memory_bytes > 0) {
    quotas.push_back({"memory", user.max_memory_bytes(), &Usage::memory_bytes, FormatSize,
                      "Prune some clusters"});
  }
  return quotas;
}

}  // namespace

void PutUser(const Tree& tree, const std::string& name, const User& user, Writes& writes) {
  const std::string key = keys::Of(keys::kUsers, name);
  writes.expected[key] = tree.RevisionOf(key);
  writes.Put(key, user);
}

double ShareOf(const Tree& tree, const std::string& user) {
  const User* record = tree.FindUser(user);
  return record != nullptr && record->share() != 0 ? record->share() : 1;
}

double UseOverShare(const Tree& tree, const std::string& user) {
  double millicores = 1;
  double memory_bytes = 1;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree.IsAlive(name)) continue;
    millicores += 1000.0 * host.cores();
    memory_bytes += static_cast<double>(host.budget_bytes());
  }
  const Usage usage = tree.UsageBy(user);
  return std::max(static_cast<double>(usage.millicores) / millicores,
                  static_cast<double>(usage.memory_bytes) / memory_bytes) /
         ShareOf(tree, user);
}

absl::Status CheckQuota(const Tree& tree, const std::string& user, const Usage& added) {
  const User* record = tree.FindUser(user);
  if (record == nullptr) return absl::OkStatus();
  const Usage held = tree.UsageBy(user);
  for (const Quota& quota : QuotasAddedTo(*record, added)) {
    const uint64_t has = held.*quota.amount;
    const uint64_t more = added.*quota.amount;
    if (has + more <= quota.most) continue;
    return WithCause(
        absl::ResourceExhaustedError(fmt::format(
            "The quota of {1} for {0} is {2}, {0} has {3}, and this would add {4}. {5}, or ask the "
            "fleet's administrator for more.",
            user, quota.name, quota.show(quota.most), quota.show(has), quota.show(more),
            quota.remedy)),
        Cause::kOverQuota);
  }
  return absl::OkStatus();
}

absl::Status SpendQuota(const Tree& tree, const std::string& user, const Usage& added,
                        Writes& writes) {
  RETURN_IF_ERROR(CheckQuota(tree, user, added));
  const User* record = tree.FindUser(user);
  if (record != nullptr && !QuotasAddedTo(*record, added).empty()) {
    PutUser(tree, user, *record, writes);
  }
  return absl::OkStatus();
}

absl::Status Users::AddUser(const std::string& name, const User& user, const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    const User* earlier = planner.tree.FindUser(name);
    if (earlier != nullptr && earlier->credential() == user.credential()) return absl::OkStatus();
    if (earlier != nullptr && !earlier->revoked()) {
      return absl::InvalidArgumentError(fmt::format(
          "There is a user {0} already. To replace its credential, run `coppice user revoke {0}` "
          "first.",
          name));
    }
    User merged = earlier != nullptr ? *earlier : User();
    merged.MergeFrom(user);
    merged.set_revoked(false);
    PutUser(planner.tree, name, merged, planner.writes);
    return absl::OkStatus();
  };
  return parts_->Commit(plan, Writer::Company::kAlone, attempt);
}

absl::Status Users::UpdateUser(const std::string& name, const std::function<void(User&)>& edit,
                               const std::string& request_id, uint64_t request_digest,
                               const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.UpdateUser(name, edit, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Writer::Company::kAlone, attempt);
}

absl::Status Users::Recharge(const std::map<ClusterId, Charge>& charges) {
  const auto plan = [&](Planner planner) {
    BatchLimit limit;
    for (const auto& [id, charge] : charges) {
      const absl::StatusOr<const Node*> node = FindOwned(planner.tree, planner.host, id);
      if (!node.ok()) continue;
      if (!limit.Admit(*node)) break;
      const auto edit = [&to = charge](Settings& settings) { *settings.mutable_charge() = to; };
      RETURN_IF_ERROR(
          planner.Update({&id, 1}, edit, /*request_id=*/"", /*request_digest=*/0).status());
    }
    return absl::OkStatus();
  };
  return parts_->Commit(plan, Writer::Company::kChore);
}

}  // namespace coppice::tree
