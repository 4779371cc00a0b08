// A local fleet's fleet.json, and how the options of `coppice up` change it.

#include <unistd.h>

#include <algorithm>

#include "base/control_groups.h"
#include "base/fault_point.h"
#include "base/file.h"
#include "base/size.h"
#include "base/units.h"
#include "cli/local_fleet.h"
#include "host/outside/reach.h"
#include "objects/bucket.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMinBudgetBytes = 64_MiB;

}  // namespace

absl::StatusOr<LocalFleet> LocalFleet::Load(const fs::path& folder) {
  const absl::StatusOr<std::string> text = ReadFile(folder / kDescription);
  if (absl::IsNotFound(text.status())) return NoFleetError(folder);
  // Callers take Unavailable to mean that there is no fleet, and may then make one.
  if (!text.ok()) return absl::FailedPreconditionError(text.status().message());
  try {
    const Json saved = Json::parse(*text);
    LocalFleet fleet(folder);
    for (const Json& member : saved.at("etcd")) fleet.etcd_.push_back(member.at("address"));
    for (const Json& host : saved.at("hosts")) {
      fleet.hosts_.push_back({host.at("name"), host.at("address"), host.value("web", "")});
    }
    fleet.memory_bytes_ = saved.at("memory_bytes");
    fleet.threads_ = saved.at("threads");
    fleet.etcd_quota_bytes_ = saved.value("etcd_quota_bytes", fleet.etcd_quota_bytes_);
    fleet.overcommit_ = saved.value("overcommit", 1.0);
    fleet.outside_ = saved.value("outside", fleet.outside_);
    fleet.objects_ = saved.value("objects", "");
    return fleet;
  } catch (const Json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{} is broken: {}", (folder / kDescription).string(), error.what()));
  }
}

absl::Status LocalFleet::Save() const {
  Json saved = {{"memory_bytes", memory_bytes_},
                {"threads", threads_},
                {"overcommit", overcommit_},
                {"outside", outside_},
                {"etcd_quota_bytes", etcd_quota_bytes_}};
  if (!objects_.empty()) saved["objects"] = objects_;
  for (const std::string& address : etcd_) saved["etcd"].push_back({{"address", address}});
  std::vector<std::string> endpoints;
  for (const auto& [name, address, web] : hosts_) {
    saved["hosts"].push_back({{"name", name}, {"address", address}, {"web", web}});
    endpoints.push_back(address);
  }
  RETURN_IF_ERROR(WriteFileAtomically(folder_ / kDescription, saved.dump(2) + "\n"));
  return WriteEndpoints(folder_, endpoints, etcd_);
}

// A port of this fleet's looks free while the fleet is down, so those are skipped.
absl::StatusOr<std::string> LocalFleet::NewAddress() const {
  while (true) {
    ASSIGN_OR_RETURN(std::string address, FreeLoopbackAddress());
    const auto has_it = [&](const Host& host) {
      return host.address == address || host.web == address;
    };
    if (std::ranges::count(etcd_, address) == 0 && std::ranges::none_of(hosts_, has_it)) {
      return address;
    }
  }
}

absl::Status LocalFleet::Grant(const Options& requested) {
  if (requested.hosts != 0 && requested.hosts < hosts_.size()) {
    return absl::InvalidArgumentError(
        fmt::format("The fleet in {} has {}, which may own clusters. Leave out --hosts, or use "
                    "another folder.",
                    folder_.string(), Count(hosts_.size(), "host")));
  }
  if (requested.memory_bytes != 0 && requested.memory_bytes < kMinBudgetBytes) {
    return absl::InvalidArgumentError(
        fmt::format("A host needs a budget of at least {}, not {}. Try --memory 16GiB.",
                    FormatSize(kMinBudgetBytes), FormatSize(requested.memory_bytes)));
  }
  RETURN_IF_ERROR(Reach::Parse(requested.outside).status());
  std::string objects = objects_;
  if (!requested.objects.empty()) {
    ASSIGN_OR_RETURN(objects, PrepareBucket(requested.objects));
  }
  while (hosts_.size() < std::max<size_t>(requested.hosts, 1)) {
    ASSIGN_OR_RETURN(const std::string address, NewAddress());
    size_t number = hosts_.size();  // It may be taken, if a host has been edited out.
    while (std::ranges::count(hosts_, fmt::format("h{}", number), &Host::name) > 0) ++number;
    hosts_.push_back({fmt::format("h{}", number), address});
  }

  for (size_t i = 0; i < hosts_.size(); ++i) {
    const std::string address =
        requested.port != 0 ? fmt::format("127.0.0.1:{}", requested.port + i) : hosts_[i].address;
    const bool gains_web = hosts_[i].web.empty() && (requested.web || !hosts_[0].web.empty());
    const bool changes = address != hosts_[i].address || gains_web ||
                         (requested.memory_bytes != 0 && requested.memory_bytes != memory_bytes_) ||
                         (requested.threads != 0 && requested.threads != threads_) ||
                         (!requested.outside.empty() && requested.outside != outside_) ||
                         objects != objects_ ||
                         (requested.overcommit != 0 && requested.overcommit != overcommit_);
    if (changes && DaemonOf(hosts_[i]).pid()) {
      return absl::FailedPreconditionError(fmt::format(
          "Host {} is running with other settings ({}, on {}). Run `coppice down` first.",
          hosts_[i].name, FormatSize(memory_bytes_), hosts_[i].address));
    }
    hosts_[i].address = address;
    if (gains_web) {
      ASSIGN_OR_RETURN(hosts_[i].web, NewAddress());
    }
  }
  if (requested.threads != 0) threads_ = requested.threads;
  if (!requested.outside.empty()) outside_ = requested.outside;
  objects_ = objects;
  if (requested.overcommit != 0) overcommit_ = requested.overcommit;
  if (requested.memory_bytes != 0) memory_bytes_ = requested.memory_bytes;
  if (memory_bytes_ == 0) memory_bytes_ = DefaultBudget() / hosts_.size();
  return absl::OkStatus();
}

// Members that are added later have no data, so they join as any other that has none.
absl::Status LocalFleet::GrantEtcd(const Options& requested) {
  if (requested.etcd_members != 0 && requested.etcd_members < etcd_.size()) {
    return absl::InvalidArgumentError(
        fmt::format("The fleet in {} has {} of etcd. Leave out --etcd-members, or use another "
                    "folder.",
                    folder_.string(), Count(etcd_.size(), "member")));
  }
  if (requested.etcd_quota_bytes != 0 && requested.etcd_quota_bytes != etcd_quota_bytes_) {
    RETURN_IF_ERROR(CheckEtcdQuota(requested.etcd_quota_bytes));
    for (const tree::LocalEtcd& member : EtcdMembers()) {
      if (!member.daemon().pid()) continue;
      return absl::FailedPreconditionError(
          fmt::format("etcd is running with a quota of {}. Run `coppice down` first.",
                      FormatSize(etcd_quota_bytes_)));
    }
    etcd_quota_bytes_ = requested.etcd_quota_bytes;
  }
  const bool is_new = etcd_.empty();
  // Only a second database shows that one lacks a record, and only a third shows which is right.
  const size_t usual = BugPlanted("etcd.one_member") ? 1 : 3;
  while (etcd_.size() < (requested.etcd_members != 0 ? requested.etcd_members : usual)) {
    ASSIGN_OR_RETURN(const std::string address, NewAddress());
    etcd_.push_back(address);
  }
  if (!is_new) return absl::OkStatus();
  for (const tree::LocalEtcd& member : EtcdMembers()) RETURN_IF_ERROR(member.Found());
  return absl::OkStatus();
}

absl::Status CheckEtcdQuota(uint64_t bytes) {
  if (bytes >= tree::LocalEtcd::kMinQuotaBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("etcd needs a quota of at least {}, not {}.",
                                                FormatSize(tree::LocalEtcd::kMinQuotaBytes),
                                                FormatSize(bytes)));
}

uint64_t MachineMemoryBytes() {
  const uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(bytes, MemoryLimitBytes().value_or(bytes));
}

}  // namespace coppice::cli
