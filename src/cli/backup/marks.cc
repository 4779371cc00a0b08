#include "cli/backup/marks.h"

#include <utility>

#include "tree/backup_marks.h"
#include "tree/tree_store.h"

namespace coppice::cli {
namespace {

constexpr int kIdsInList = 1024;

std::string BegunMark(Shelf shelf) {
  return shelf == Shelf::kCurrent ? tree::kRestoreBegunMark : "restore-retired";
}

std::string FinishedMark(Shelf shelf, const std::string& index_hash) {
  return fmt::format("{}/{}", BegunMark(shelf), index_hash);
}

int64_t RevisionOfMark(const google::protobuf::Map<std::string, int64_t>& marks,
                       const std::string& name) {
  return marks.contains(name) ? marks.at(name) : 0;
}

absl::Status SetMark(const Client& client, const std::string& name) {
  v1::BackupMarksRequest request;
  request.add_set(name);
  return client.Call(&Stub::BackupMarks, request).status();
}

absl::StatusOr<bool> HasMark(const Client& client, const std::string& name) {
  v1::BackupMarksRequest request;
  request.add_read(name);
  ASSIGN_OR_RETURN(const v1::BackupMarksReply reply, client.Call(&Stub::BackupMarks, request));
  return RevisionOfMark(reply.revisions(), name) != 0;
}

std::string NewStartMark() { return "start/" + tree::NewClusterId(); }

// A fleet that goes back starts its hosts again, and they join after all the marks that it kept.
bool HasLastedSince(const std::string& mark, const v1::BackupMarksReply& now) {
  return now.serving_since_revision() < RevisionOfMark(now.revisions(), mark);
}

absl::Status GiveUpRestore(const Client& client) {
  RETURN_IF_ERROR(MarkRestoreBegun(client, Shelf::kCurrent));  // It voids any mark of an end.
  return absl::FailedPreconditionError(
      "The fleet may have gone back in time or been replaced meanwhile, and may lack some of the "
      "clusters. Run the restore again.");
}

}  // namespace

absl::StatusOr<std::string> MarkStartOfRestore(const Client& client) {
  std::string name = NewStartMark();
  RETURN_IF_ERROR(SetMark(client, name));
  return name;
}

absl::StatusOr<std::string> MarkEndOfRestore(const Client& client, const std::string& start_mark,
                                             const std::set<std::string>& ids) {
  v1::BackupMarksRequest request;
  request.add_set(NewStartMark());
  request.add_read(start_mark);
  ASSIGN_OR_RETURN(const v1::BackupMarksReply now, client.Call(&Stub::BackupMarks, request));
  if (RevisionOfMark(now.revisions(), start_mark) == 0) return GiveUpRestore(client);
  // Otherwise a cluster that is missing was pruned.
  if (HasLastedSince(start_mark, now)) return request.set(0);
  for (auto next = ids.begin(); next != ids.end();) {
    v1::ListRequest list;
    while (next != ids.end() && list.clusters_size() < kIdsInList) list.add_clusters(*next++);
    const absl::Status found = client.Call(&Stub::List, list).status();
    if (absl::IsNotFound(found)) return GiveUpRestore(client);
    RETURN_IF_ERROR(found);
  }
  return request.set(0);
}

absl::Status CheckRestoreHasLasted(const Client& client, const std::string& end_mark) {
  ASSIGN_OR_RETURN(const bool has_mark, HasMark(client, end_mark));
  return has_mark ? absl::OkStatus() : GiveUpRestore(client);
}

absl::Status MarkRestoreBegun(const Client& client, Shelf shelf) {
  return SetMark(client, BegunMark(shelf));
}

absl::Status MarkRestoreFinished(const Client& client, Shelf shelf, const std::string& index_hash) {
  return SetMark(client, FinishedMark(shelf, index_hash));
}

absl::StatusOr<bool> HasMarkOf(const Client& client, const backup::Index& index) {
  return HasMark(client, index.series());
}

absl::Status FleetWentBack() {
  return absl::FailedPreconditionError(
      "The fleet has gone back in time meanwhile. Any earlier backup is as it was.");
}

SaveTrail::SaveTrail() : names_{NewStartMark(), NewStartMark()} {}

absl::StatusOr<SaveTrail::Counts> SaveTrail::Step(const Client& client) {
  Lock lock(mutex_);
  v1::BackupMarksRequest request;
  request.add_set(names_[1]);
  request.mutable_read()->Assign(names_.begin(), names_.end());
  ASSIGN_OR_RETURN(const v1::BackupMarksReply now, client.Call(&Stub::BackupMarks, request));
  if (RevisionOfMark(now.revisions(), names_[0]) != revision_) ++counts_.lost_marks;
  if (!HasLastedSince(names_[0], now)) ++counts_.restarts;
  std::swap(names_[0], names_[1]);
  revision_ = RevisionOfMark(now.revisions(), names_[0]);
  return counts_;
}

absl::StatusOr<BackupMarks> BackupMarks::Read(const Client& client, const BackupFolder& folder) {
  v1::BackupMarksRequest request;
  request.add_read(folder.index().series());
  for (const Shelf shelf : {Shelf::kCurrent, Shelf::kRetired}) {
    request.add_read(BegunMark(shelf));
    request.add_read(FinishedMark(shelf, folder.index_hash()));
  }
  BackupMarks marks;
  marks.start_mark_ = NewStartMark();
  request.add_set(marks.start_mark_);
  ASSIGN_OR_RETURN(marks.at_start_, client.Call(&Stub::BackupMarks, request));
  return marks;
}

bool BackupMarks::HasRestored(const BackupFolder& folder) const {
  const auto& marks = at_start_.revisions();
  const int64_t begun = RevisionOfMark(marks, BegunMark(Shelf::kCurrent));
  const std::string finished = FinishedMark(Shelf::kCurrent, folder.index_hash());
  return begun != 0 && RevisionOfMark(marks, finished) > begun;
}

absl::StatusOr<Standing> BackupMarks::Renew(const Client& client, const BackupFolder& folder,
                                            backup::Index& next) {
  const backup::Index& last = folder.index();
  const bool continues = !next.fleet_id().empty() && next.fleet_id() == last.fleet_id() &&
                         RevisionOfMark(at_start_.revisions(), last.series()) >=
                             RevisionOfMark(last.marks(), last.series());
  // If a name were used twice, a copy of this folder could set it after the fleet had gone back.
  next.set_series("series/" + tree::NewClusterId());
  v1::BackupMarksRequest request;
  request.add_set(next.series());
  request.add_read(next.series());
  request.add_read(start_mark_);
  for (const Shelf shelf : {Shelf::kCurrent, Shelf::kRetired}) {
    const std::string begun = BegunMark(shelf);
    request.add_read(begun);
    // A restore that began during this backup is news to the next one too.
    (*next.mutable_marks())[begun] = RevisionOfMark(at_start_.revisions(), begun);
  }
  ASSIGN_OR_RETURN(const v1::BackupMarksReply now, client.Call(&Stub::BackupMarks, request));
  if (RevisionOfMark(now.revisions(), start_mark_) == 0) return FleetWentBack();
  const bool has_lasted = HasLastedSince(start_mark_, now);
  next.mutable_marks()->erase(std::exchange(start_mark_, next.series()));
  (*next.mutable_marks())[next.series()] = RevisionOfMark(now.revisions(), next.series());

  const auto restores_of = [&](Shelf shelf) {
    const int64_t begun = RevisionOfMark(now.revisions(), BegunMark(shelf));
    // A restore that ended during this backup may have done so after the fleet was listed.
    const int64_t finished =
        RevisionOfMark(at_start_.revisions(), FinishedMark(shelf, folder.index_hash()));
    const int64_t known = continues ? RevisionOfMark(last.marks(), BegunMark(shelf)) : 0;
    if (begun != 0 && finished > begun) return Restores::kFinished;
    return begun == known ? Restores::kNone : Restores::kUnfinished;
  };
  return Standing{continues, restores_of(Shelf::kCurrent), restores_of(Shelf::kRetired),
                  last.series().empty(), has_lasted};
}

}  // namespace coppice::cli
