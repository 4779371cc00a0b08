#include "host/cold/object_store.h"

#include <spdlog/spdlog.h>

#include "base/cause.h"
#include "base/fault_point.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

constexpr size_t kDownloadThreads = 4;
constexpr size_t kMostProblems = 100;

ArchiveName NameOf(const std::string& root, uint64_t generation) {
  if (root.empty()) return {};
  return {HashFromBytes(root).value_or(kHoleHash), generation};
}

absl::Status AsStoreFailure(const absl::Status& status) {
  if (status.ok()) return status;
  return absl::UnavailableError("the object store cannot be used: " +
                                std::string(status.message()));
}

Presence NotInStore() { return Presence::Absent("it is not in the object store"); }

}  // namespace

bool ObjectStore::HasFleetOne() const {
  return journal_.Read([](const tree::Tree& tree) { return !tree.objects_name().empty(); });
}

// The mark comes first, so a host that cannot find it has been given another store.
absl::Status ObjectStore::Join() {
  if (HasFleetOne()) return absl::OkStatus();
  // A host that tries again must not leave a mark each time.
  if (folder_name_.empty()) folder_name_ = tree::NewClusterId() + tree::NewClusterId();
  const std::string name = folder_name_;
  RETURN_IF_ERROR(AsStoreFailure(Blocking([&] { return Archive(*bucket_, name).WriteMark(); })));
  return WithEtcd([&] { return journal_.NameObjects(name); });
}

absl::Status ObjectStore::Rejoin(const std::string& folder_name) {
  return HasFleetOne() ? absl::OkStatus()
                       : WithEtcd([&] { return journal_.NameObjects(folder_name); });
}

absl::StatusOr<std::shared_ptr<Archive>> ObjectStore::Folder() {
  if (!is_given()) {
    return absl::UnavailableError(fmt::format(
        "the fleet has an object store, but host {} was started without --objects. Start it again "
        "as the others were",
        journal_.host().name()));
  }
  std::string name = journal_.Read([](const tree::Tree& tree) { return tree.objects_name(); });
  if (name.empty()) return absl::UnavailableError("no host has yet reached the object store");
  if (archive_ == nullptr || name != folder_name_) {
    archive_ = std::make_shared<Archive>(*bucket_, name);
    folder_name_ = std::move(name);
  }
  return archive_;
}

absl::Status ObjectStore::CheckAccess() {
  if (!HasFleetOne()) return is_given() ? Join() : absl::OkStatus();
  ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
  const auto slot = downloading_.Take();
  const absl::Status marked = Blocking([&] { return archive->FindMark(); });
  if (!absl::IsNotFound(marked)) return AsStoreFailure(marked);
  return absl::UnavailableError(fmt::format(
      "the object store of host {} lacks this fleet's folder, {}. Give every host the same "
      "--objects. If the store has moved, copy that folder to it",
      journal_.host().name(), folder_name_));
}

// One environment is the base of every batch, so an object that was read lately is not read again.
absl::Status ObjectStore::CheckSound(Archive& archive, ArchiveName name) {
  const WallClock::time_point now = WallClock::now();
  std::erase_if(read_lately_, [&](const auto& each) {
    return each.second.at + timings().unload_after / 2 < now;
  });
  while (name != ArchiveName()) {
    const std::pair key(std::string(HashBytes(name.checkpoint)), name.generation);
    if (const auto known = read_lately_.find(key); known != read_lately_.end()) {
      const ArchiveName base = known->second.base;
      RETURN_IF_ERROR(Blocking([&] { return archive.FindObjects(name); }));
      name = base;
      continue;
    }
    ASSIGN_OR_RETURN(name, Blocking([&] { return archive.ReadThrough(name); }));
    read_lately_[key] = {name, now};
  }
  return absl::OkStatus();
}

// A record that says "whole" is not enough for dropping a last copy: the store may have lost or
// damaged the object, or one that it rests on.
absl::Status ObjectStore::WriteIfLacking(Archive& archive, const std::string& root,
                                         const tree::ArchivedObject& object) {
  const auto slot = in_background_.Take();
  const ArchiveName name = NameOf(root, object.generation());
  const ArchiveName base = NameOf(object.base(), object.base_generation());
  RETURN_IF_ERROR(AsStoreFailure(CheckSound(archive, base)));
  if (object.is_whole() && CheckSound(archive, name).ok()) return absl::OkStatus();
  const LocalReplicas::Claim claim = copies_.TakeClaim({root});
  const AsyncStore::Hold hold = storage_.TakeHold();
  RETURN_IF_ERROR(storage_.Pull(root, {}).status());
  const BlobSource source = std::bind_front(&Store::ReadSound, &storage_.store());
  const absl::Status wrote = Blocking([&] { return archive.Write(source, name, base); });
  if (absl::IsDataLoss(wrote)) return AsUnavailable(wrote);  // This host's disk is to blame.
  RETURN_IF_ERROR(AsStoreFailure(wrote));
  ++written_;
  return absl::OkStatus();
}

ObjectStore::Saved ObjectStore::Save(std::span<const Want> wants) {
  if (wants.empty()) return {};
  if (absl::Status reached = CheckAccess(); !reached.ok()) return {.failure = std::move(reached)};
  const absl::StatusOr<std::shared_ptr<Archive>> archive = Folder();
  if (!archive.ok()) return {.failure = archive.status()};
  const auto held = writes_.InTurn([&] { return journal_.Hold(wants); });
  if (!held.ok()) return {.failure = held.status()};
  FaultPoint("cold.held");

  const std::vector objects(held->begin(), held->end());
  Saved saved;
  tree::ArchivedObjects written;
  InParallel(objects.size(), [&](size_t i) {
    const auto& [root, object] = objects[i];
    const absl::Status status = WriteIfLacking(**archive, root, object);
    saved.failure.Update(status);
    if (!status.ok()) return;
    saved.roots.insert(root);
    if (!object.is_whole()) written[root] = object;
  });
  FaultPoint("cold.written");
  if (written.empty()) return saved;
  const absl::Status marked = writes_.InTurn([&] { return journal_.MarkWhole(written); });
  return marked.ok() ? saved : Saved{.failure = marked};
}

bool ObjectStore::KeepForAWhile(const std::string& hash) {
  const AsyncStore::Hold hold = storage_.TakeHold();  // For a collection that has its roots.
  Fetch& fetch = fetches_[hash];
  if (fetch.claim == nullptr) fetch.claim = copies_.TakeClaim({hash});
  fetch.asked = WallClock::now();
  return storage_.Has(hash);
}

void ObjectStore::DropOldFetches() {
  std::erase_if(fetches_, [](const auto& each) {
    return each.second.asked + timings().copy_lease < WallClock::now();
  });
}

absl::Status ObjectStore::Download(const std::string& hash, uint64_t generation) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
  const auto turn = downloads_.Take(hash);
  if (KeepForAWhile(hash)) return absl::OkStatus();
  const auto slot = downloading_.Take();
  const AsyncStore::Hold hold = storage_.TakeHoldToWrite();
  const WallClock::time_point began = WallClock::now();
  const ArchiveName name = NameOf(hash, generation);
  const absl::Status copied = Blocking([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto archived, archive->Open(name));
    RETURN_IF_ERROR(CopyBlobs(std::bind_front(&ArchivedCheckpoint::Read, archived),
                              SinkOf(storage_.store()), {&name.checkpoint, 1}, kDownloadThreads));
    return storage_.store().Find(name.checkpoint);
  });
  if (!copied.ok()) {
    archive->ForgetBases();
    const std::string message = fmt::format("{} cannot be fetched from the object store: {}",
                                            ToHex(name.checkpoint), std::string(copied.message()));
    // An object is absent only if the store that says so is the fleet's.
    const bool is_absent =
        absl::IsNotFound(copied) && Blocking([&] { return archive->FindMark(); }).ok();
    return is_absent ? absl::DataLossError(message) : absl::UnavailableError(message);
  }
  KeepForAWhile(hash);
  ++fetched_;
  spdlog::info("fetched {} from the object store in {:.3f} s", ToHex(name.checkpoint),
               SecondsSince(began));
  return absl::OkStatus();
}

absl::StatusOr<std::optional<tree::ArchivedObject>> ObjectStore::FindWholeRecord(
    const std::string& hash) {
  ASSIGN_OR_RETURN(const tree::ArchivedObjects found, WithEtcd([&] {
                     return journal_.FindArchived({&hash, 1});
                   }));
  if (found.empty() || !found.begin()->second.is_whole()) return std::nullopt;
  return found.begin()->second;
}

std::optional<Presence> ObjectStore::FetchIfArchived(const std::string& hash) {
  const bool is_on_hosts = journal_.Read([&](const tree::Tree& tree) {
    return tree.objects_name().empty() || tree.store_roots().contains(hash);
  });
  if (is_on_hosts) return std::nullopt;
  if (fetches_.contains(hash) && KeepForAWhile(hash)) return Presence::Found();
  const auto record = FindWholeRecord(hash);
  if (!record.ok() || !*record) return std::nullopt;
  const Presence recorded = Presence::After(Download(hash, (*record)->generation()));
  return recorded.is_absent() ? recorded.Or(DownloadAny(hash)) : recorded;
}

Presence ObjectStore::Search(const std::string& hash) {
  if (!HasFleetOne()) return NotInStore();
  const auto record = FindWholeRecord(hash);
  if (!record.ok()) return Presence::Unknown(record.status().message());
  if (!*record) return DownloadAny(hash);
  const Presence recorded = Presence::After(Download(hash, (*record)->generation()));
  return recorded.is_absent() ? recorded.Or(DownloadAny(hash)) : recorded;
}

Presence ObjectStore::DownloadAny(const std::string& hash) {
  const auto list = [&]() -> absl::StatusOr<std::vector<ArchiveName>> {
    RETURN_IF_ERROR(CheckAccess());
    ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
    const auto slot = downloading_.Take();
    return Blocking([&] { return archive->ListGenerations(NameOf(hash, 0).checkpoint); });
  };
  const absl::StatusOr<std::vector<ArchiveName>> names = list();
  if (!names.ok()) return Presence::Unknown(names.status().message());
  Presence found = NotInStore();
  for (const ArchiveName& name : *names) {
    if (!found.is_found()) found = found.Or(Presence::After(Download(hash, name.generation)));
  }
  return found;
}

absl::Status ObjectStore::WriteNote(tree::JournalNotes note) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
  ASSIGN_OR_RETURN(const tree::Authors authors, WithEtcd([&] { return journal_.ReadAuthors(); }));
  tree::SignColdNote(authors, note);
  const auto slot = in_background_.Take();
  const absl::Status wrote =
      Blocking([&] { return archive->WriteNote(note.revision(), note.SerializeAsString()); });
  return absl::IsResourceExhausted(wrote) ? wrote : AsStoreFailure(wrote);
}

absl::Status ObjectStore::ReadNotesInto(tree::ColdNotesMerger& merger) {
  RETURN_IF_ERROR(CheckAccess());
  ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
  const auto slot = downloading_.Take();
  return AsStoreFailure(Blocking([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto keys, archive->ListNotesAfter(merger.shared_revision()));
    for (const std::string& key : keys) {
      ASSIGN_OR_RETURN(const std::string bytes, archive->ReadNote(key));
      tree::JournalNotes note;
      if (!note.ParseFromString(bytes)) return absl::UnavailableError(key + " is not a note");
      merger.Add(note);
    }
    return absl::OkStatus();
  }));
}

// A store that is full takes no note, and must still be able to empty.
absl::Status ObjectStore::ReleaseOrphans() {
  std::vector<std::string> orphans = journal_.ListOrphans(orphans_place_);
  if (orphans.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckAccess());
  const absl::Status noted = WriteNote(journal_.Read([&](const tree::Tree& tree) {
    return tree::TakeColdNote(tree, {orphans.begin(), orphans.end()});
  }));
  if (!absl::IsResourceExhausted(noted)) RETURN_IF_ERROR(noted);
  return writes_.InTurn([&] { return journal_.ReleaseOrphans(orphans); });
}

absl::Status ObjectStore::Collect(absl::FunctionRef<absl::Status()> save_notes) {
  if (!HasFleetOne() || !journal_.IsJanitor()) return absl::OkStatus();
  RETURN_IF_ERROR(ReleaseOrphans());
  while (true) {
    ASSIGN_OR_RETURN(const auto condemned, writes_.InTurn([&] { return journal_.Condemn(); }));
    if (condemned.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(save_notes());
    // Another store would say that it had deleted them.
    RETURN_IF_ERROR(CheckAccess());
    ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
    absl::Status deleted;
    InParallel(condemned.size(), [&](size_t i) {
      const auto slot = in_background_.Take();
      const ArchiveName name = NameOf(condemned[i].root, condemned[i].generation);
      deleted.Update(Blocking([&] { return archive->Delete(name); }));
    });
    RETURN_IF_ERROR(AsStoreFailure(deleted));
    RETURN_IF_ERROR(writes_.InTurn([&] { return journal_.ForgetCondemned(condemned); }));
  }
}

absl::StatusOr<std::vector<std::string>> ObjectStore::ListProblems(
    const std::function<bool()>& still_wanted) {
  std::vector<std::string> problems;
  // Each host reports by itself that it cannot reach the store.
  if (!HasFleetOne() || !CheckAccess().ok()) return problems;
  ASSIGN_OR_RETURN(const std::shared_ptr<Archive> archive, Folder());
  for (std::string after; problems.size() < kMostProblems;) {
    if (!still_wanted()) return absl::CancelledError("the client has gone");
    ASSIGN_OR_RETURN(const auto page, WithEtcd([&] { return journal_.ListArchived(after); }));
    if (page.empty()) break;
    after = page.rbegin()->first;
    const std::vector objects(page.begin(), page.end());
    InParallel(objects.size(), [&](size_t i) {
      const std::string& root = objects[i].first;
      const ArchiveName name = NameOf(root, objects[i].second.generation());
      const auto slot = in_background_.Take();
      if (!objects[i].second.is_whole() || problems.size() >= kMostProblems) return;
      const absl::Status found = Blocking([&] { return archive->FindObjects(name); });
      if (found.ok()) return;
      // It may have been deleted since it was listed.
      const auto now = FindWholeRecord(root);
      if (now.ok() && (!*now || (*now)->generation() != name.generation)) return;
      problems.push_back(fmt::format("Archived object {} cannot be read: {}. Put it back.",
                                     ToHex(name.checkpoint), std::string(found.message())));
    });
  }
  return problems;
}

}  // namespace coppice
