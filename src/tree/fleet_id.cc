#include "tree/fleet_id.h"

#include "base/file.h"
#include "tree/journal.h"

namespace coppice::tree {
namespace {

constexpr char kFleetId[] = "coppice/fleet/id";

// An id is stored twice over, so that a damaged one counts as none.
std::string IfWhole(const std::string& id) {
  const size_t half = id.size() / 2;
  return id.substr(0, half) == id.substr(half) ? id : "";
}

absl::StatusOr<std::string> IdInFile(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = ReadFile(file);
  if (!absl::IsNotFound(text.status())) RETURN_IF_ERROR(text.status());
  return IfWhole(text.value_or(""));
}

absl::StatusOr<std::string> IdInEtcd(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot found, etcd.Read(KeyRange{kFleetId}));
  return found.records.empty() ? "" : IfWhole(found.records[0].value());
}

}  // namespace

absl::Status CheckFleetId(Etcd& etcd, const std::filesystem::path& file) {
  ASSIGN_OR_RETURN(const std::string own, IdInFile(file));
  if (own.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string fleets, IdInEtcd(etcd));
  if (fleets.empty() || fleets == own) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is another fleet's. See that --etcd and COPPICE_DIR name the fleet that it "
                  "belongs to. To "
                  "join this one, give the host an empty folder.",
                  file.parent_path().string()));
}

absl::Status KeepFleetId(Etcd& etcd, const std::filesystem::path& file) {
  ASSIGN_OR_RETURN(const std::string own, IdInFile(file));
  ASSIGN_OR_RETURN(std::string fleets, IdInEtcd(etcd));
  if (fleets.empty()) {
    // A lone member may be on a backup from before it had an id, and must come to the same again.
    ASSIGN_OR_RETURN(const auto list, etcd.Members());
    const std::string drawn =
        (list.members_size() == 1 ? std::to_string(list.members(0).id()) : NewClusterId()) + "\n";
    const Writes writes{.expected = {{kFleetId, 0}},
                        .puts = {{kFleetId, own.empty() ? drawn + drawn : own}}};
    RETURN_IF_ERROR(etcd.Transact(writes.ToRequest()).status());
    ASSIGN_OR_RETURN(fleets, IdInEtcd(etcd));
  }
  return own.empty() ? WriteFileAtomically(file, fleets) : absl::OkStatus();
}

}  // namespace coppice::tree
