#include "tree/receipts.h"

#include <absl/random/random.h>

#include <algorithm>
#include <sstream>

#include "tree/crc32c.h"
#include "tree/keys.h"

namespace coppice::tree {

absl::StatusOr<Receipts> Receipts::Begin(Etcd& etcd, const Host& host) {
  const std::string key = keys::Of(keys::kProcesses, host.name());
  const KeyRange ranges[] = {{key}, {keys::Of(keys::kSignatures, host.name())}};
  ASSIGN_OR_RETURN(const Etcd::Snapshot found, etcd.Read(ranges));
  Receipts receipts;
  receipts.name_hash_ = Crc32c(0, host.name());
  HostProcesses::Process own;
  own.set_token(absl::Uniform<uint64_t>(absl::BitGen()));
  own.set_epoch(host.epoch());
  own.set_started_revision(found.revision);
  Writes writes{.expected = {{key, 0}}};
  for (const KeyValue& record : found.records) {
    if (record.key() != key) {
      own.set_found_revision(record.mod_revision());
    } else if (receipts.processes_.ParseFromString(record.value())) {
      writes.expected[key] = record.mod_revision();
    } else {
      return absl::DataLossError(key + " is damaged");
    }
  }
  auto& list = *receipts.processes_.mutable_processes();
  list.Add(std::move(own));
  list.DeleteSubrange(0, std::max(list.size() - kProcessesListed, 0));
  writes.Put(key, receipts.processes_);
  ASSIGN_OR_RETURN(const auto reply, etcd.Transact(writes.ToRequest()));
  if (!reply.succeeded()) return absl::UnavailableError("another process is claiming the name");
  return receipts;
}

std::string Receipts::Issue(int64_t signed_revision) const {
  const HostProcesses::Process& own = *processes_.processes().rbegin();
  return fmt::format("{} {} {} {}", name_hash_, own.epoch(), own.token(), signed_revision);
}

absl::Status Receipts::Check(std::string_view receipt) const {
  uint32_t name_hash = 0;
  uint64_t epoch = 0;
  uint64_t token = 0;
  int64_t revision = 0;
  std::istringstream(std::string(receipt)) >> name_hash >> epoch >> token >> revision;
  if (revision == 0 || name_hash != name_hash_) return absl::OkStatus();

  const auto& list = processes_.processes();
  auto process = std::ranges::find(list, token, &HostProcesses::Process::token);
  const bool may_have_it = process == list.end()
                               ? list.size() == kProcessesListed && epoch < list[0].epoch()
                               : ++process == list.end() || process->found_revision() >= revision;
  if (may_have_it) return absl::OkStatus();
  return absl::DataLossError(
      "the fleet lacks writes that it had confirmed when this client last heard from it. Its "
      "folders were put back from a copy, those writes were given up, or it is another fleet");
}

}  // namespace coppice::tree
