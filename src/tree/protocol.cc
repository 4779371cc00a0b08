#include "tree/protocol.h"

#include <set>

#include "tree/keys.h"

namespace coppice::tree {
namespace {

bool IsOutdated(const Tree& tree, const Host& host) {
  return host.protocol() < kProtocol && tree.IsAlive(host.name());
}

}  // namespace

absl::Status CheckMayJoin(Etcd& etcd, const std::string& name) {
  const KeyRange ranges[] = {KeyRange::Under(keys::kAlive), KeyRange::Under(keys::kHosts)};
  ASSIGN_OR_RETURN(const Etcd::Snapshot snapshot, etcd.Read(ranges));
  std::set<std::string> alive;
  std::vector<std::string> outdated;
  for (const KeyValue& record : snapshot.records) {
    if (record.key().starts_with(keys::kAlive)) {
      alive.insert(record.key().substr(keys::kAlive.size()));
      continue;
    }
    Host host;
    if (!host.ParseFromString(record.value())) {
      return absl::DataLossError(record.key() + " is damaged");
    }
    if (host.protocol() > kProtocol) {
      return absl::FailedPreconditionError(
          fmt::format("The fleet has been upgraded to protocol {}, and this build has {}. Install "
                      "the build that host {} has.",
                      host.protocol(), kProtocol, host.name()));
    }
    if (host.protocol() < kProtocol && host.name() != name && alive.contains(host.name())) {
      outdated.push_back(host.name());
    }
  }
  if (outdated.empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("An earlier build, which this one cannot serve beside, still runs on {}. Restart "
                  "every host with this build. This host waits until then.",
                  fmt::join(outdated, ", ")));
}

std::vector<std::string> OutdatedHosts(const Tree& tree) {
  std::vector<std::string> names;
  for (const auto& [name, host] : tree.hosts()) {
    if (IsOutdated(tree, host)) names.push_back(name);
  }
  return names;
}

void PlanEviction(const Tree& tree, const std::string& name, Writes& writes) {
  const auto found = tree.hosts().find(name);
  if (found == tree.hosts().end() || !IsOutdated(tree, found->second)) return;
  Host deposed = found->second;
  deposed.set_epoch(deposed.epoch() + 1);
  // A deposed process joins again if only the epoch of its record has changed.
  deposed.clear_pid();
  const std::string key = keys::Of(keys::kHosts, name);
  writes.expected[key] = tree.RevisionOf(key);
  writes.Put(key, deposed);
  writes.puts[keys::Of(keys::kFences, name)] = keys::kDeposed;
  writes.deletes.push_back({keys::Of(keys::kAlive, name)});
}

}  // namespace coppice::tree
