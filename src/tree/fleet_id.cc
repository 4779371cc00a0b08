#include "tree/fleet_id.h"

#include "base/file.h"
#include "tree/journal.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

struct Place {
  const char* key;   // In etcd.
  const char* file;  // In a host's folder.
};
constexpr Place kId{"coppice/fleet/id", "fleet-id"};
constexpr Place kRandomId{"coppice/fleet/random-id", "fleet-random-id"};

// An id is stored twice over, so that a damaged one counts as none.
std::string IfWhole(const std::string& id) {
  const size_t half = id.size() / 2;
  return id.substr(0, half) == id.substr(half) ? id : "";
}

absl::StatusOr<std::string> IdInFile(const fs::path& file) {
  const absl::StatusOr<std::string> text = ReadFile(file);
  if (!absl::IsNotFound(text.status())) RETURN_IF_ERROR(text.status());
  return IfWhole(text.value_or(""));
}

absl::StatusOr<std::string> IdInEtcd(Etcd& etcd, const char* key) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot found, etcd.Read(KeyRange{key}));
  return found.records.empty() ? "" : IfWhole(found.records[0].value());
}

absl::StatusOr<bool> Differs(Etcd& etcd, const fs::path& folder, Place id) {
  ASSIGN_OR_RETURN(const std::string own, IdInFile(folder / id.file));
  if (own.empty()) return false;
  ASSIGN_OR_RETURN(const std::string fleets, IdInEtcd(etcd, id.key));
  return !fleets.empty() && fleets != own;
}

// `offer` becomes the id if neither has one.
absl::Status Keep(Etcd& etcd, const fs::path& folder, Place id, const std::string& offer) {
  ASSIGN_OR_RETURN(const std::string own, IdInFile(folder / id.file));
  ASSIGN_OR_RETURN(std::string fleets, IdInEtcd(etcd, id.key));
  if (fleets.empty()) {
    const Writes writes{.expected = {{id.key, 0}},
                        .puts = {{id.key, own.empty() ? fmt::format("{0}\n{0}\n", offer) : own}}};
    RETURN_IF_ERROR(etcd.Transact(writes.ToRequest()).status());
    ASSIGN_OR_RETURN(fleets, IdInEtcd(etcd, id.key));
  }
  // Another host may have given etcd an id since this one was let in without.
  if (fleets.empty() || fleets == own) return absl::OkStatus();
  return WriteFileAtomically(folder / id.file, fleets);
}

}  // namespace

absl::Status CheckFleetId(Etcd& etcd, const fs::path& folder, bool is_store_empty) {
  const std::string refusal = fmt::format(
      "{} is another fleet's. See that --etcd and COPPICE_DIR name the fleet that it belongs to. "
      "To join this one, give the host an empty folder.",
      folder.string());
  ASSIGN_OR_RETURN(bool differs, Differs(etcd, folder, kId));
  if (differs) return absl::FailedPreconditionError(refusal);
  ASSIGN_OR_RETURN(differs, Differs(etcd, folder, kRandomId));
  if (!differs) return absl::OkStatus();

  const fs::path file = folder / kRandomId.file;
  if (std::error_code error; is_store_empty && fs::remove(file, error)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} Only if it is this fleet's, and etcd has at some time run on a backup from "
                  "before its upgrade, remove {}.",
                  refusal, file.string()));
}

absl::Status KeepFleetId(Etcd& etcd, const fs::path& folder) {
  ASSIGN_OR_RETURN(const auto list, etcd.Members());
  const bool has_one_member = list.members_size() == 1;
  RETURN_IF_ERROR(Keep(etcd, folder, kId,
                       has_one_member ? std::to_string(list.members(0).id()) : NewClusterId()));
  return Keep(etcd, folder, kRandomId, NewClusterId());
}

bool MayHaveFleetId(const fs::path& folder) {
  return std::ranges::any_of(std::array{kId, kRandomId}, [&](Place id) {
    std::error_code unknown;
    return fs::exists(folder / id.file, unknown) || unknown;
  });
}

absl::StatusOr<std::string> ReadFleetId(Etcd& etcd) {
  ASSIGN_OR_RETURN(const std::string twice, IdInEtcd(etcd, kRandomId.key));
  return twice.substr(0, twice.find('\n'));
}

absl::StatusOr<std::string> FleetIdOfFolder(const fs::path& folder) {
  ASSIGN_OR_RETURN(const std::string twice, IdInFile(folder / kRandomId.file));
  return twice.substr(0, twice.find('\n'));
}

}  // namespace coppice::tree
