#include "tree/receipts.h"

#include <absl/random/random.h>

#include <algorithm>
#include <sstream>

#include "tree/crc32c.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

struct ParsedReceipt {
  explicit ParsedReceipt(std::string_view text) {
    std::istringstream(std::string(text)) >> name_hash >> epoch >> token >> revision;
  }
  uint32_t name_hash = 0;
  uint64_t epoch = 0;
  uint64_t token = 0;
  int64_t revision = 0;
};

// `signed_revision` is that of the last write of the last process that is listed.
bool MayHaveWritten(const HostProcesses& listed, int64_t signed_revision,
                    const ParsedReceipt& receipt) {
  const auto& list = listed.processes();
  auto process = std::ranges::find(list, receipt.token, &HostProcesses::Process::token);
  if (process == list.end()) {
    return list.size() == Receipts::kProcessesListed && receipt.epoch < list[0].epoch();
  }
  return receipt.revision <=
         (++process == list.end() ? signed_revision : process->found_revision());
}

absl::Status LossUnless(bool may_have_it) {
  if (may_have_it) return absl::OkStatus();
  return absl::DataLossError(
      "the fleet lacks writes that it had confirmed when this client last heard from it. Its "
      "folders were put back from a copy, those writes were given up, or it is another fleet");
}

}  // namespace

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

std::string Receipts::token() const {
  return std::to_string(processes_.processes().rbegin()->token());
}

std::optional<absl::Status> Receipts::CheckIfOwn(std::string_view text) const {
  const ParsedReceipt receipt(text);
  if (receipt.revision == 0) return absl::OkStatus();
  if (receipt.name_hash != name_hash_) return std::nullopt;
  return LossUnless(MayHaveWritten(processes_, INT64_MAX, receipt));
}

absl::Status CheckReceipt(const Authors& authors, std::string_view text) {
  const ParsedReceipt receipt(text);
  for (const auto& [name, host] : authors.hosts()) {
    if (Crc32c(0, name) == receipt.name_hash &&
        MayHaveWritten(host.listed(), host.signed_revision(), receipt)) {
      return absl::OkStatus();
    }
  }
  // etcd keeps the list of a host that has been removed, so one that it lacks has written nothing.
  return LossUnless(receipt.revision == 0);
}

std::string_view LaterReceipt(std::string_view a, std::string_view b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  return ParsedReceipt(b).revision > ParsedReceipt(a).revision ? b : a;
}

}  // namespace coppice::tree
