#include "host/blobs/environment_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/run_program.h"
#include "base/units.h"
#include "cluster/cut.h"
#include "host/blobs/async_store.h"
#include "pages/hash.h"
#include "store/copier.h"
#include "tree/versions.h"

namespace coppice::environment_cache {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxBytes = 8_GiB;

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

std::vector<fs::path> EntriesByLastUse() {
  std::vector<std::pair<fs::file_time_type, fs::path>> entries;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(Root(), error)) {
    if (!entry.is_directory(error)) continue;
    const fs::file_time_type used = entry.last_write_time(error);
    if (!error) entries.emplace_back(used, entry.path());
  }
  std::ranges::sort(entries, std::greater());
  std::vector<fs::path> folders;
  folders.reserve(entries.size());
  for (auto& [used, folder] : entries) folders.push_back(std::move(folder));
  return folders;
}

// One that goes while it is being copied out is merely booted again.
void MakeRoom() {
  uint64_t bytes = 0;
  std::error_code error;
  for (const fs::path& folder : EntriesByLastUse()) {
    bytes += BytesIn(folder / "store");
    if (bytes <= kMaxBytes) continue;
    if (const auto lock = TryLock(folder.stem()); lock.ok()) fs::remove_all(folder, error);
  }
}

fs::path StagesFolder(const Stage& boot) { return Root() / ("stages-" + boot.key); }

absl::Status CopyCut(Store& from, Store& to, const tree::Checkpoint& cut) {
  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(cut.manifest()));
  return CopyCheckpoint(from, to, manifest);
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
  std::vector<fs::path> folders = EntriesByLastUse();
  std::error_code ignored;
  folders.insert(folders.end(), fs::directory_iterator(Bundle(), ignored), {});
  absl::flat_hash_set<Hash> wanted(hashes.begin(), hashes.end());
  std::vector<FramedBlob> found;
  for (const fs::path& folder : folders) {
    const size_t before = found.size();
    SearchEntry(folder, wanted, found);
    // The next search then begins here.
    if (found.size() > before) {
      fs::last_write_time(folder, fs::file_time_type::clock::now(), ignored);
    }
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
  for (size_t done = 0; const Environment::Step& step : environment.steps) {
    ++done;
    if (!step.key) continue;
    const std::string inputs =
        fmt::format("{} {} {}", ToHex(*step.key), image.substr(0, image.find('\n')),
                    tree::VersionTag(VersionOf(environment.config)));
    stages.push_back({done, ToHex(Sha256(AsBytes(inputs)))});
  }
  return stages;
}

absl::StatusOr<std::string> KeyOf(const Environment& environment) {
  ASSIGN_OR_RETURN(const std::vector<Stage> stages, StagesOf(environment));
  return stages.back().key;
}

std::optional<fs::path> Find(const std::string& key) {
  std::error_code ignored;
  for (const fs::path& root : {Root(), Bundle()}) {
    if (fs::exists(root / key / "record", ignored)) return root / key;
  }
  return std::nullopt;
}

bool IsBundled(const std::string& key) {
  std::error_code ignored;
  return fs::exists(Bundle() / key / "record", ignored);
}

absl::StatusOr<FileDescriptor> TryLock(const std::string& key) {
  return LockFile(Root() / (key + ".lock"), /*wait=*/false);
}

absl::StatusOr<tree::Environment> CopyOut(const std::string& key, Store& store) {
  const fs::path folder = Find(key).value_or(Root() / key);
  const absl::StatusOr<std::string> bytes = ReadFile(folder / "record");
  if (!bytes.ok()) return absl::NotFoundError(bytes.status().message());
  tree::Environment record;
  if (!record.ParseFromString(*bytes)) return absl::DataLossError("the cached record is damaged");
  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(record.checkpoint().manifest()));
  const absl::StatusOr<std::unique_ptr<Store>> cached = Store::Open(folder / "store");
  if (!cached.ok()) return absl::NotFoundError(cached.status().message());
  RETURN_IF_ERROR(store.CopyAllFrom(**cached));
  RETURN_IF_ERROR(store.Find(manifest));
  std::error_code ignored;
  fs::last_write_time(folder, fs::file_time_type::clock::now(), ignored);
  return record;
}

absl::Status CopyIn(const tree::Environment& record, Store& store) {
  if (AnyBugPlanted()) return absl::OkStatus();  // Sound hosts would boot from it ever after.
  // An entry that could not be read may be sound, so it stays until its replacement is whole.
  const fs::path folder = Root() / record.key();
  const fs::path draft = folder.string() + ".draft";
  std::error_code error;
  fs::remove_all(draft, error);
  MakeRoom();
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> cached, Store::Open(draft / "store"));
  RETURN_IF_ERROR(CopyCut(store, *cached, record.checkpoint()));
  RETURN_IF_ERROR(WriteFileAtomically(draft / "record", record.SerializeAsString()));
  fs::remove_all(folder, error);
  fs::rename(draft, folder, error);
  return error ? FileError(error.value(), "rename", draft) : SyncFolder(Root());
}

absl::StatusOr<tree::Checkpoint> CopyStageOut(const Stage& boot, const Stage& stage, Store& store) {
  if (const auto whole = CopyOut(stage.key, store); whole.ok()) return whole->checkpoint();
  const fs::path folder = StagesFolder(boot);
  ASSIGN_OR_RETURN(const std::string bytes, ReadFile(folder / stage.key));
  tree::Checkpoint cut;
  if (!cut.ParseFromString(bytes)) return absl::DataLossError("the cached record is damaged");
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(folder.string() + ".lock"));
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> cached, Store::Open(folder / "store"));
  RETURN_IF_ERROR(CopyCut(*cached, store, cut));
  std::error_code ignored;
  fs::last_write_time(folder, fs::file_time_type::clock::now(), ignored);
  return cut;
}

absl::Status CopyStageIn(const Stage& boot, const Stage& stage, const tree::Checkpoint& cut,
                         Store& store) {
  if (AnyBugPlanted()) return absl::OkStatus();
  MakeRoom();
  const fs::path folder = StagesFolder(boot);
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(folder.string() + ".lock"));
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> cached, Store::Open(folder / "store"));
  RETURN_IF_ERROR(CopyCut(store, *cached, cut));
  return WriteFileAtomically(folder / stage.key, cut.SerializeAsString());
}

}  // namespace coppice::environment_cache
