#include "host/blobs/environment_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/private_folder.h"
#include "base/run_program.h"
#include "base/units.h"
#include "cluster/cut.h"
#include "host/blobs/async_store.h"
#include "pages/hash.h"
#include "store/copier.h"
#include "tree/checksum.h"
#include "tree/keys.h"
#include "tree/versions.h"

namespace coppice::environment_cache {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxBytes = 8_GiB;
constexpr size_t kCopyThreads = 4;
constexpr std::chrono::milliseconds kStoreRetry{20};
constexpr char kSharedPrefix[] = "stages-";

fs::path Root() { return CacheFolder() / "environments"; }
fs::path Bundle() { return ShareFolder() / "booted"; }

uint64_t BytesIn(const fs::path& folder) {
  uint64_t bytes = 0;
  std::error_code error;
  for (const fs::directory_entry& file : fs::directory_iterator(folder, error)) {
    const uint64_t size = file.file_size(error);
    if (!error) bytes += size;
  }
  return bytes;
}

std::optional<fs::path> FindWhole(const std::string& key) {
  std::error_code ignored;
  for (const fs::path& root : {Root(), Bundle()}) {
    if (fs::exists(root / key / "record", ignored)) return root / key;
  }
  return std::nullopt;
}

bool IsShared(const fs::path& folder) {
  return folder.filename().native().starts_with(kSharedPrefix);
}

fs::path RecordIn(const fs::path& shared, const std::string& key) { return shared / "cuts" / key; }

absl::StatusOr<fs::path> FindShared(const std::string& key) {
  std::error_code ignored;
  for (const fs::directory_entry& folder : fs::directory_iterator(Root(), ignored)) {
    if (IsShared(folder) && fs::is_regular_file(RecordIn(folder, key), ignored))
      return folder.path();
  }
  return absl::NotFoundError("it is not in the cache");
}

// A record has the checksum that the journal would give it.
std::string JournalKey(const std::string& key) {
  return std::string(tree::keys::kEnvironments) + key;
}

// DataLoss if it is damaged, and NotFound if it cannot be read.
absl::StatusOr<tree::Environment> ReadRecord(const fs::path& path, const std::string& key) {
  absl::StatusOr<std::string> bytes = ReadFile(path);
  if (!bytes.ok()) return absl::NotFoundError(bytes.status().message());
  tree::Environment record;
  if (!tree::RemoveChecksum(JournalKey(key), *bytes) || !record.ParseFromString(*bytes) ||
      record.key() != key || !ParseHash(record.checkpoint().manifest()).ok())
    return absl::DataLossError("the cached record is damaged");
  return record;
}

absl::Status WriteRecord(const fs::path& path, const tree::Environment& record) {
  return WriteFileAtomically(
      path, tree::WithChecksum(JournalKey(record.key()), record.SerializeAsString()));
}

void NoteUse(const fs::path& path) {
  std::error_code absent;
  fs::last_write_time(path, fs::file_time_type::clock::now(), absent);
}

struct SharedStore {
  FileDescriptor lock;
  std::unique_ptr<Store> store;
};

absl::StatusOr<FileDescriptor> AwaitLock(const std::string& name, const KeepWaiting& keep_waiting) {
  while (true) {
    absl::StatusOr<FileDescriptor> lock = TryLock(name);
    if (!absl::IsUnavailable(lock.status())) return lock;
    if (!keep_waiting()) return absl::CancelledError("another process is using the cache");
    std::this_thread::sleep_for(kStoreRetry);
  }
}

absl::StatusOr<SharedStore> OpenShared(const fs::path& folder, const KeepWaiting& keep_waiting) {
  SharedStore shared;
  ASSIGN_OR_RETURN(shared.lock, AwaitLock(folder.filename(), keep_waiting));
  ASSIGN_OR_RETURN(shared.store, Store::Open(folder / "store"));
  return shared;
}

absl::Status CopyCut(Store& from, Store& to, const tree::Checkpoint& cut) {
  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(cut.manifest()));
  RETURN_IF_ERROR(CopyBlobs(std::bind_front(&Store::ReadSound, &from), SinkOf(to), {&manifest, 1},
                            kCopyThreads));
  return to.Find(manifest);
}

using ByLastUse = std::multimap<fs::file_time_type, fs::path>;

// An entry is left out only if it is known to be gone.
absl::StatusOr<ByLastUse> ListByLastUse(const fs::path& folder) {
  ByLastUse entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::file_time_type used = entry->last_write_time(error);
    if (!error) entries.emplace(used, entry->path());
    if (error && error != std::errc::no_such_file_or_directory) break;
  }
  if (!error || error == std::errc::no_such_file_or_directory) return entries;
  return FileError(error.value(), "list", folder);
}

// That of its oldest cut.
fs::file_time_type LastUseOfShared(const fs::path& folder) {
  const ByLastUse cuts = ListByLastUse(folder / "cuts").value_or(ByLastUse());
  return cuts.empty() ? fs::file_time_type::min() : cuts.begin()->first;
}

// Drops the older half of the cuts that were last used before `spared`, since a collection for each
// would be slow. The folder goes with its last cut. The caller must hold the folder's lock.
absl::Status ThinShared(const fs::path& folder, fs::file_time_type spared) {
  ASSIGN_OR_RETURN(ByLastUse cuts, ListByLastUse(folder / "cuts"));
  std::error_code error;
  for (auto n = (std::distance(cuts.begin(), cuts.lower_bound(spared)) + 1) / 2; n > 0; --n) {
    fs::remove(cuts.extract(cuts.begin()).mapped(), error);
    if (error) return FileError(error.value(), "thin", folder);
  }
  if (cuts.empty()) {
    fs::remove_all(folder, error);
    return error ? FileError(error.value(), "remove", folder) : absl::OkStatus();
  }
  std::vector<Hash> roots;
  for (const auto& [used, path] : cuts) {
    const absl::StatusOr<tree::Environment> record = ReadRecord(path, path.filename());
    if (absl::IsDataLoss(record.status())) continue;
    RETURN_IF_ERROR(record.status());
    ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(record->checkpoint().manifest()));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> store, Store::Open(folder / "store"));
  return store->Collect([&] { return roots; });
}

// It keeps what has been used since `spared`, whatever the size. A whole cut that goes while it is
// being copied out is merely booted again.
void MakeRoom(fs::file_time_type spared) {
  std::multimap<fs::file_time_type, std::pair<fs::path, uint64_t>> folders;
  uint64_t bytes = 0;
  const auto count = [&](fs::file_time_type used, const fs::path& folder) {
    bytes += folders.emplace(used, std::pair(folder, BytesIn(folder / "store")))->second.second;
  };
  std::error_code ignored;
  for (const auto& [used, folder] : ListByLastUse(Root()).value_or(ByLastUse())) {
    if (fs::is_directory(folder, ignored))
      count(IsShared(folder) ? LastUseOfShared(folder) : used, folder);
  }
  while (bytes > kMaxBytes && !folders.empty() && folders.begin()->first < spared) {
    const auto [folder, counted_bytes] = folders.extract(folders.begin()).mapped();
    // No newer cut goes in place of a folder that is busy, unreadable, or removed by another fleet.
    bytes -= counted_bytes;
    const absl::StatusOr<FileDescriptor> lock = TryLock(folder.stem());
    if (!lock.ok()) continue;
    if (!IsShared(folder)) {
      fs::remove_all(folder, ignored);
    } else if (ThinShared(folder, spared).ok() && fs::exists(folder, ignored)) {
      count(LastUseOfShared(folder), folder);
    }
  }
}

absl::StatusOr<tree::Environment> CopyWholeOut(const fs::path& folder, Store& store) {
  ASSIGN_OR_RETURN(tree::Environment record, ReadRecord(folder / "record", folder.filename()));
  NoteUse(folder);
  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(record.checkpoint().manifest()));
  const absl::StatusOr<std::unique_ptr<Store>> cached = Store::Open(folder / "store");
  if (!cached.ok()) return absl::NotFoundError(cached.status().message());
  RETURN_IF_ERROR(store.CopyAllFrom(**cached));
  RETURN_IF_ERROR(store.Find(manifest));
  return record;
}

absl::StatusOr<tree::Environment> CopySharedOut(const std::string& key, Store& store,
                                                const KeepWaiting& keep_waiting) {
  ASSIGN_OR_RETURN(const fs::path folder, FindShared(key));
  ASSIGN_OR_RETURN(tree::Environment record, ReadRecord(RecordIn(folder, key), key));
  const absl::StatusOr<SharedStore> shared = OpenShared(folder, keep_waiting);
  if (absl::IsCancelled(shared.status())) return shared.status();
  if (!shared.ok()) return absl::NotFoundError(shared.status().message());
  RETURN_IF_ERROR(CopyCut(*shared->store, store, record.checkpoint()));
  NoteUse(RecordIn(folder, key));
  return record;
}

// Moves the blobs that an entry has from `wanted` to `found`. Unlike a Store, it keeps no catalog,
// and needs no lock.
void SearchEntry(const fs::path& folder, absl::flat_hash_set<Hash>& wanted,
                 std::vector<FramedBlob>& found) {
  std::error_code error;
  for (fs::directory_iterator file(folder / "store", error), end;
       !error && file != end && !wanted.empty(); file.increment(error)) {
    if (file->path().extension() != ".pack") continue;
    PackReader reader(file->path());
    for (const PackEntry& entry : reader.ReadTable().value_or(PackReader::Table()).entries) {
      if (!wanted.contains(entry.hash)) continue;
      absl::StatusOr<PackReader::Record> record = reader.Read(entry);
      if (!record.ok()) continue;
      wanted.erase(entry.hash);
      found.push_back({entry.hash, std::move(record->blob), std::move(record->frame)});
    }
  }
}

}  // namespace

std::vector<FramedBlob> FindBlobs(std::span<const Hash> hashes) {
  std::vector<fs::path> folders;
  for (const auto& [used, folder] : ListByLastUse(Root()).value_or(ByLastUse()))
    folders.push_back(folder);
  std::ranges::reverse(folders);
  std::error_code ignored;
  folders.insert(folders.end(), fs::directory_iterator(Bundle(), ignored), {});
  absl::flat_hash_set<Hash> wanted(hashes.begin(), hashes.end());
  std::vector<FramedBlob> found;
  for (const fs::path& folder : folders) {
    const size_t before = found.size();
    SearchEntry(folder, wanted, found);
    // The next search then begins here.
    if (found.size() > before) NoteUse(folder);
  }
  return found;
}

std::vector<std::string> ImageCommand(const Environment& environment) {
  std::vector<std::string> command = {ProgramFolder() / "coppice-image", "--arch",
                                      std::string(NameOf(ArchitectureOf(environment.config))),
                                      "--"};
  command.insert(command.end(), environment.packages.begin(), environment.packages.end());
  return command;
}

absl::StatusOr<std::vector<Stage>> StagesOf(const Environment& environment) {
  std::vector<std::string> command = ImageCommand(environment);
  command.insert(command.begin() + 1, "--name");
  ASSIGN_OR_RETURN(const std::string image, RunProgram(command));
  std::vector<Stage> stages;
  // Users share the stages that depend only on their contents, such as a base's. The last one is a
  // user's own, and so is any that may have downloaded from the user's recordings.
  std::string user;
  const auto last_keyed =
      std::ranges::find_if(environment.steps.rbegin(), environment.steps.rend(),
                           [](const auto& step) { return step.key.has_value(); });
  for (size_t done = 0; const Environment::Step& step : environment.steps) {
    ++done;
    const bool is_last = &step == &*last_keyed;
    if ((step.gateway || is_last) && !environment.user.empty()) user = " " + environment.user;
    if (!step.key) continue;
    const std::string inputs =
        fmt::format("{} {} {}{}", ToHex(*step.key), image.substr(0, image.find('\n')),
                    tree::VersionTag(VersionOf(environment.config)), user);
    stages.push_back({done, ToHex(Sha256(AsBytes(inputs)))});
  }
  return stages;
}

absl::StatusOr<std::string> KeyOf(const Environment& environment) {
  ASSIGN_OR_RETURN(const std::vector<Stage> stages, StagesOf(environment));
  return stages.back().key;
}

absl::StatusOr<fs::path> FolderOf(const std::string& key) {
  if (std::optional<fs::path> whole = FindWhole(key)) return *std::move(whole);
  ASSIGN_OR_RETURN(const fs::path folder, FindShared(key));
  ASSIGN_OR_RETURN(const tree::Environment record, ReadRecord(RecordIn(folder, key), key));
  const auto until_killed = [] { return true; };
  ASSIGN_OR_RETURN(const FileDescriptor lock, AwaitLock(key, until_killed));
  ASSIGN_OR_RETURN(const SharedStore shared, OpenShared(folder, until_killed));
  RETURN_IF_ERROR(CopyIn(record, *shared.store));
  return Root() / key;
}

bool IsBundled(const std::string& key) {
  std::error_code ignored;
  return fs::exists(Bundle() / key / "record", ignored);
}

absl::StatusOr<FileDescriptor> TryLock(const std::string& key) {
  // Every writer takes a lock first, and cuts hold users' private files.
  RETURN_IF_ERROR(MakePrivateFolder(Root()));
  return LockFile(Root() / (key + ".lock"), /*wait=*/false);
}

KeepWaiting ForTenSeconds() {
  using Clock = std::chrono::steady_clock;
  return [end = Clock::now() + std::chrono::seconds(10)] { return Clock::now() < end; };
}

absl::StatusOr<tree::Environment> CopyOut(const std::string& key, Store& store,
                                          const KeepWaiting& keep_waiting) {
  if (const std::optional<fs::path> folder = FindWhole(key)) {
    absl::StatusOr<tree::Environment> whole = CopyWholeOut(*folder, store);
    if (whole.ok() || !FindShared(key).ok()) return whole;
  }
  return CopySharedOut(key, store, keep_waiting);
}

absl::Status CopyIn(const tree::Environment& record, Store& store) {
  if (AnyBugPlanted()) return absl::OkStatus();  // Sound hosts would boot from it ever after.
  // An entry that could not be read may be sound, so it stays until its replacement is whole.
  const fs::path folder = Root() / record.key();
  const fs::path draft = folder.string() + ".draft";
  std::error_code error;
  fs::remove_all(draft, error);
  MakeRoom(fs::file_time_type::max());
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> cached, Store::Open(draft / "store"));
  RETURN_IF_ERROR(CopyCut(store, *cached, record.checkpoint()));
  RETURN_IF_ERROR(WriteRecord(draft / "record", record));
  fs::remove_all(folder, error);
  fs::rename(draft, folder, error);
  return error ? FileError(error.value(), "rename", draft) : SyncFolder(Root());
}

absl::Status CopyStageIn(std::span<const Stage> stages, const tree::Environment& record,
                         Store& store, const KeepWaiting& keep_waiting) {
  if (AnyBugPlanted()) return absl::OkStatus();
  const fs::path folder = Root() / (kSharedPrefix + stages.front().key);
  // Some file systems keep only seconds.
  const auto began = std::chrono::floor<std::chrono::seconds>(fs::file_time_type::clock::now());
  for (const Stage& stage : stages) {
    NoteUse(Root() / stage.key);
    NoteUse(RecordIn(folder, stage.key));
  }
  MakeRoom(began);
  ASSIGN_OR_RETURN(const SharedStore shared, OpenShared(folder, keep_waiting));
  RETURN_IF_ERROR(CopyCut(store, *shared.store, record.checkpoint()));
  return WriteRecord(RecordIn(folder, record.key()), record);
}

}  // namespace coppice::environment_cache
