#include "objects/archive.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <charconv>

#include "base/invariant.h"
#include "base/threads.h"
#include "base/units.h"

namespace coppice {
namespace {

// An index has this, its base, its packs' count and hashes, an entry for each blob, and the SHA-256
// of all that after the prefix of its keys. So one that has been copied elsewhere is refused.
constexpr std::string_view kIndexMagic = "copindx1";
constexpr char kIndexName[] = "index";
constexpr size_t kRequestsAtOnce = 8;
// In the indexes of the bases that stay in memory, at some 60 bytes each.
constexpr size_t kMostRememberedBlobs = 1'000'000;
constexpr size_t kMostRememberedBases = 64;
// Reading past this much costs less than another request.
constexpr uint64_t kLongestGapBytes = 64_KiB;

template <typename Plain>
void AppendPlain(std::string& bytes, const Plain& value) {
  static_assert(std::has_unique_object_representations_v<Plain>);
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Plain>
bool TakePlain(std::string_view& bytes, Plain& value) {
  if (bytes.size() < sizeof value) return false;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes.remove_prefix(sizeof value);
  return true;
}

absl::Status WrongBytes(const std::string& key) {
  return absl::UnavailableError(fmt::format("the object store gave wrong bytes for {}", key));
}

absl::Status PutAndReadBack(Bucket& bucket, const std::string& key, const std::string& bytes) {
  RETURN_IF_ERROR(bucket.Put(key, bytes));
  const absl::StatusOr<std::string> stored = bucket.Get(key, std::nullopt);
  if (!absl::IsNotFound(stored.status())) RETURN_IF_ERROR(stored.status());
  return stored.ok() && *stored == bytes ? absl::OkStatus() : WrongBytes(key);
}

}  // namespace

std::string ArchivedCheckpoint::ToIndex() const {
  std::string index(kIndexMagic);
  AppendPlain(index, base_name_);
  AppendPlain(index, static_cast<uint32_t>(packs_.size()));
  index += HashesBytes(packs_);
  for (const auto& [hash, place] : places_) {
    AppendPlain(index, hash);
    AppendPlain(index, place);
  }
  AppendPlain(index, Sha256(AsBytes(prefix_), AsBytes(index)));
  return index;
}

bool ArchivedCheckpoint::ParseIndex(std::string_view index) {
  if (index.size() < kIndexMagic.size() + sizeof(Hash) || !index.starts_with(kIndexMagic))
    return false;
  std::string_view rest = index.substr(0, index.size() - sizeof(Hash));
  if (!index.ends_with(HashBytes(Sha256(AsBytes(prefix_), AsBytes(rest))))) return false;
  rest.remove_prefix(kIndexMagic.size());
  uint32_t packs = 0;
  if (!TakePlain(rest, base_name_) || !TakePlain(rest, packs)) return false;
  while (packs_.size() < packs) {
    if (!TakePlain(rest, packs_.emplace_back())) return false;
  }
  places_.reserve(rest.size() / (sizeof(Hash) + sizeof(Place)));
  while (!rest.empty()) {
    Hash hash;
    Place place;
    if (!TakePlain(rest, hash) || !TakePlain(rest, place)) return false;
    if (place.pack >= packs || place.size_bytes == 0) return false;
    places_[hash] = place;
  }
  return true;
}

absl::Status ArchivedCheckpoint::ReadIndex() {
  const std::string key = prefix_ + kIndexName;
  ASSIGN_OR_RETURN(const std::string index, bucket_->Get(key, std::nullopt));
  return ParseIndex(index) ? absl::OkStatus() : WrongBytes(key);
}

absl::Status ArchivedCheckpoint::AddPack(std::span<const FramedBlob> blobs, Mutex& mutex) {
  if (blobs.empty()) return absl::OkStatus();
  std::vector<std::string_view> frames;
  std::string pack;
  for (const FramedBlob& blob : blobs) pack += frames.emplace_back(blob.frame);
  // A source may hand on pages that it has not checked.
  for (size_t i = 0; const std::optional<FrameContents>& contents : ExamineFrames(frames)) {
    const Hash& hash = blobs[i++].hash;
    if (contents && contents->hash == hash) continue;
    return absl::DataLossError(fmt::format("blob {} is damaged at its source", ToHex(hash)));
  }
  const Hash name = Sha256(AsBytes(pack));
  RETURN_IF_ERROR(PutAndReadBack(*bucket_, prefix_ + ToHex(name), pack));

  const Lock lock(mutex);
  Place place{.pack = static_cast<uint32_t>(packs_.size())};
  packs_.push_back(name);
  for (const FramedBlob& blob : blobs) {
    place.offset_bytes += std::exchange(place.size_bytes, blob.frame.size());
    places_[blob.hash] = place;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<FramedBlob>> ArchivedCheckpoint::Read(
    std::span<const Hash> hashes) const {
  std::vector<Placed> wanted;
  std::vector<Hash> others;
  for (const Hash& hash : hashes) {
    const auto found = places_.find(hash);
    found != places_.end() ? void(wanted.emplace_back(found->second, hash))
                           : others.push_back(hash);
  }
  std::ranges::sort(wanted);
  wanted.erase(std::ranges::unique(wanted).begin(), wanted.end());

  std::vector<std::span<const Placed>> runs;
  for (std::span<const Placed> rest = wanted; !rest.empty();
       rest = rest.subspan(runs.back().size())) {
    const auto last = std::ranges::adjacent_find(rest, [](const Placed& a, const Placed& b) {
      const uint64_t end_bytes = uint64_t{a.first.offset_bytes} + a.first.size_bytes;
      return a.first.pack != b.first.pack || b.first.offset_bytes > end_bytes + kLongestGapBytes;
    });
    runs.emplace_back(rest.begin(), last == rest.end() ? last : last + 1);
  }
  std::vector<FramedBlob> blobs(wanted.size());
  RETURN_IF_ERROR(ForEachOnThreads(runs.size(), kRequestsAtOnce, [&](size_t i) {
    ASSIGN_OR_RETURN(std::vector<FramedBlob> read, ReadRun(runs[i]));
    std::ranges::move(read, blobs.begin() + (runs[i].data() - wanted.data()));
    return absl::OkStatus();
  }));
  if (base_ == nullptr || others.empty()) return blobs;
  ASSIGN_OR_RETURN(std::vector<FramedBlob> shared, base_->Read(others));
  std::ranges::move(shared, std::back_inserter(blobs));
  return blobs;
}

bool ArchivedCheckpoint::Has(const Hash& hash) const {
  return places_.contains(hash) || (base_ != nullptr && base_->Has(hash));
}

absl::StatusOr<std::vector<FramedBlob>> ArchivedCheckpoint::ReadRun(
    std::span<const Placed> run) const {
  const Place& first = run.front().first;
  const Place& last = run.back().first;
  const std::string key = prefix_ + ToHex(packs_[first.pack]);
  const Bucket::Extent extent{first.offset_bytes,
                              uint64_t{last.offset_bytes} + last.size_bytes - first.offset_bytes};
  const absl::StatusOr<std::string> bytes = bucket_->Get(key, extent);
  if (absl::IsNotFound(bytes.status())) return bytes.status();
  if (!bytes.ok()) return absl::UnavailableError(bytes.status().message());
  if (bytes->size() != extent.size_bytes) return WrongBytes(key);

  std::vector<FramedBlob> blobs;
  for (const auto& [place, hash] : run) {
    std::string frame = bytes->substr(place.offset_bytes - first.offset_bytes, place.size_bytes);
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (!blob || HashOfBlob(*blob) != hash) return WrongBytes(key);
    blobs.push_back({hash, *std::move(blob), std::move(frame)});
  }
  return blobs;
}

Archive::Archive(Bucket& bucket, std::string fleet) : bucket_(bucket), fleet_(std::move(fleet)) {
  INVARIANT(!fleet_.empty());
}

std::string Archive::PrefixOf(const ArchiveName& name) const {
  return fmt::format("{}/{:016x}-", FolderOf(name.checkpoint), name.generation);
}

absl::Status Archive::WriteMark() {
  RETURN_IF_ERROR(bucket_.MakeTopFolder(fleet_));
  return PutAndReadBack(bucket_, fleet_ + "/mark/mark", fleet_);
}

absl::Status Archive::FindMark() {
  const std::string key = fleet_ + "/mark/mark";
  ASSIGN_OR_RETURN(const std::string mark, bucket_.Get(key, std::nullopt));
  return mark == fleet_ ? absl::OkStatus() : WrongBytes(key);
}

std::string Archive::PrefixOfNotes(int64_t revision) const {
  return fmt::format("{}/notes/{:016x}", fleet_, revision);
}

absl::Status Archive::WriteNote(int64_t revision, const std::string& note) {
  return PutAndReadBack(bucket_, PrefixOfNotes(revision) + ToHex(Sha256(AsBytes(note))), note);
}

absl::StatusOr<std::vector<std::string>> Archive::ListNotesAfter(int64_t revision) {
  ASSIGN_OR_RETURN(std::vector<std::string> keys, bucket_.List(fleet_ + "/notes"));
  const std::string first = PrefixOfNotes(revision + 1);
  // A folder may also have the draft of a write that never ended, whose name is longer.
  std::erase_if(keys, [&](const std::string& key) {
    return key < first || key.size() != first.size() + 2 * sizeof(Hash);
  });
  std::ranges::sort(keys);
  return keys;
}

absl::StatusOr<std::string> Archive::ReadNote(const std::string& key) {
  ASSIGN_OR_RETURN(std::string note, bucket_.Get(key, std::nullopt));
  if (!key.ends_with(ToHex(Sha256(AsBytes(note))))) return WrongBytes(key);
  return note;
}

absl::Status Archive::Write(const BlobSource& from, const ArchiveName& name,
                            const ArchiveName& base) {
  ArchivedCheckpoint written(bucket_, PrefixOf(name));
  written.base_name_ = base;
  ASSIGN_OR_RETURN(written.base_, OpenBase(base));
  Mutex mutex;
  // The copier passes over what its source lacks, and an index must have no gap.
  const BlobSource whole =
      [&](std::span<const Hash> hashes) -> absl::StatusOr<std::vector<FramedBlob>> {
    ASSIGN_OR_RETURN(std::vector<FramedBlob> blobs, from(hashes));
    absl::flat_hash_set<Hash> lacking(hashes.begin(), hashes.end());
    for (const FramedBlob& blob : blobs) lacking.erase(blob.hash);
    if (lacking.empty()) return blobs;
    return absl::DataLossError(fmt::format("the source lacks blob {}", ToHex(*lacking.begin())));
  };
  const auto is_in_base = [&](std::span<const Hash> hashes) {
    std::vector<bool> has;
    for (const Hash& hash : hashes) has.push_back(written.base_ && written.base_->Has(hash));
    return has;
  };
  const BlobSink sink{.has = is_in_base, .put = [&](std::span<const FramedBlob> blobs) {
                        return written.AddPack(blobs, mutex);
                      }};
  RETURN_IF_ERROR(CopyBlobs(whole, sink, {&name.checkpoint, 1}, kRequestsAtOnce));
  RETURN_IF_ERROR(bucket_.Put(written.prefix_ + kIndexName, written.ToIndex()));
  {
    const Lock lock(mutex_);
    std::erase_if(bases_, [&](const auto& each) { return each.first == name; });
  }
  // Another host's index may have taken this one's place.
  const absl::Status opened = Open(name).status();
  return absl::IsNotFound(opened) ? WrongBytes(written.prefix_ + kIndexName) : opened;
}

Archive::Opened Archive::FindBase(const ArchiveName& name) {
  const Lock lock(mutex_);
  const auto found =
      std::ranges::find_if(bases_, [&](const auto& each) { return each.first == name; });
  if (found == bases_.end()) return nullptr;
  bases_.splice(bases_.begin(), bases_, found);
  return found->second;
}

absl::StatusOr<Archive::Opened> Archive::OpenBase(const ArchiveName& name) {
  if (name == ArchiveName()) return nullptr;
  ASSIGN_OR_RETURN(Opened base, Open(name));
  const Lock lock(mutex_);
  std::erase_if(bases_, [&](const auto& each) { return each.first == name; });
  bases_.emplace_front(name, base);
  size_t blobs = 0;
  for (const auto& [each_name, each] : bases_) blobs += each->places_.size();
  while (bases_.size() > kMostRememberedBases ||
         (bases_.size() > 1 && blobs > kMostRememberedBlobs)) {
    blobs -= bases_.back().second->places_.size();
    bases_.pop_back();
  }
  return base;
}

void Archive::ForgetBases() {
  const Lock lock(mutex_);
  bases_.clear();
}

absl::StatusOr<Archive::Opened> Archive::Open(const ArchiveName& name) {
  if (Opened known = FindBase(name)) return known;
  ArchivedCheckpoint archived(bucket_, PrefixOf(name));
  RETURN_IF_ERROR(archived.ReadIndex());
  ASSIGN_OR_RETURN(archived.base_, OpenBase(archived.base_name_));
  return std::make_shared<const ArchivedCheckpoint>(std::move(archived));
}

absl::Status Archive::FindObjects(const ArchiveName& name) {
  ASSIGN_OR_RETURN(const Opened archived, Open(name));
  ASSIGN_OR_RETURN(const std::vector<std::string> keys, bucket_.List(FolderOf(name.checkpoint)));
  const absl::flat_hash_set<std::string> listed(keys.begin(), keys.end());
  std::vector<std::string> needed = {archived->prefix_ + kIndexName};
  for (const Hash& pack : archived->packs_) needed.push_back(archived->prefix_ + ToHex(pack));
  for (const std::string& key : needed) {
    if (listed.contains(key)) continue;
    ForgetBases();
    return absl::NotFoundError("the object store lacks " + key);
  }
  return absl::OkStatus();
}

absl::StatusOr<ArchiveName> Archive::ReadThrough(const ArchiveName& name) {
  // The index that this host remembers may no longer be the store's.
  ArchivedCheckpoint archived(bucket_, PrefixOf(name));
  RETURN_IF_ERROR(archived.ReadIndex());
  RETURN_IF_ERROR(ForEachOnThreads(archived.packs_.size(), kRequestsAtOnce, [&](size_t i) {
    const std::string key = archived.prefix_ + ToHex(archived.packs_[i]);
    ASSIGN_OR_RETURN(const std::string pack, bucket_.Get(key, std::nullopt));
    return Sha256(AsBytes(pack)) == archived.packs_[i] ? absl::OkStatus() : WrongBytes(key);
  }));
  return archived.base_name_;
}

absl::StatusOr<std::vector<ArchiveName>> Archive::ListGenerations(const Hash& checkpoint) {
  const std::string folder = FolderOf(checkpoint);
  ASSIGN_OR_RETURN(const std::vector<std::string> keys, bucket_.List(folder));
  std::vector<ArchiveName> names;
  for (const std::string& key : keys) {
    ArchiveName name{checkpoint};
    std::from_chars(key.data() + folder.size() + 1, key.data() + key.size(), name.generation, 16);
    if (key == PrefixOf(name) + kIndexName) names.push_back(name);
  }
  return names;
}

absl::Status Archive::Delete(const ArchiveName& name) {
  const std::string prefix = PrefixOf(name);
  RETURN_IF_ERROR(bucket_.Delete(prefix + kIndexName));
  ASSIGN_OR_RETURN(std::vector<std::string> keys, bucket_.List(FolderOf(name.checkpoint)));
  std::erase_if(keys, [&](const std::string& key) { return !key.starts_with(prefix); });
  return ForEachOnThreads(keys.size(), kRequestsAtOnce,
                          [&](size_t i) { return bucket_.Delete(keys[i]); });
}

}  // namespace coppice
