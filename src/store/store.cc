// Opening, reading and writing a store. Looking for damage is in store_check.cc, and garbage
// collection in store_collect.cc.

#include "store/store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "base/threads.h"
#include "base/units.h"
#include "store/disk_calls.h"
#include "store/disk_reserve.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

// No real checkpoint is deeper: a manifest, eight branches and a page.
constexpr int kMaxDepth = 10;
constexpr size_t kCopyThreads = 6;
// Frames that begin no further apart than this are taken in one read.
constexpr uint64_t kLongestStrideBytes = 8_KiB;

fs::space_info SpaceOf(const fs::path& folder, std::error_code& error) {
  const DiskCall call;
  return fs::space(folder, error);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> Store::Open(const fs::path& folder, const Options& options) {
  std::error_code reported_by_listing;
  if (fs::create_directories(folder, reported_by_listing)) {
    RETURN_IF_ERROR(SyncFolder(folder / ".."));
  }
  std::unique_ptr<Store> opened(new Store(folder, options));
  Store& store = *opened;
  const Lock collecting(store.collecting_);
  const Lock loading(store.loading_);
  RETURN_IF_ERROR(store.LoadFolder(/*wanted=*/false));
  store.TakeSpareRoom();
  return opened;
}

// The file has no name, so its room is given back however the process ends.
void Store::TakeSpareRoom() {
  if (spare_room_ || options_.spare_bytes == 0) return;
  absl::StatusOr<OpenFile> file = OpenFile::Open(packs_.folder(), O_TMPFILE | O_WRONLY);
  if (file.ok() && file->Allocate(options_.spare_bytes).ok()) spare_room_ = *std::move(file);
}

absl::StatusOr<std::vector<std::string>> Store::Get(std::span<const Hash> hashes) {
  Reading reading = ReadBlobs(hashes);
  RETURN_IF_ERROR(reading.doubt);
  return std::move(reading.parts);
}

Store::Reading Store::ReadBlobs(std::span<const Hash> hashes) {
  return ReadAll(hashes, &PackReader::Record::blob);
}

Store::Reading Store::ReadFrames(std::span<const Hash> hashes) {
  return ReadAll(hashes, &PackReader::Record::frame);
}

std::vector<FramedBlob> Store::ReadSound(std::span<const Hash> hashes) {
  std::vector<FramedBlob> blobs;
  Cursor cursor;
  for (const Hash& hash : hashes) {
    catalog_.Want(hash);
    absl::StatusOr<PackReader::Record> record = Read(hash, cursor);
    if (record.ok()) blobs.push_back({hash, std::move(record->blob), std::move(record->frame)});
  }
  return blobs;
}

std::vector<FramedBlob> Store::ReadUnchecked(std::span<const Hash> hashes) {
  std::vector<Catalog::Placed> pages;
  std::vector<Hash> others;
  for (size_t i = 0; const std::optional<Catalog::Entry>& entry : catalog_.WantEach(hashes)) {
    const Hash& hash = hashes[i++];
    if (entry && entry->is_leaf && entry->is_sound()) {
      pages.emplace_back(hash, *entry);
    } else {
      others.push_back(hash);
    }
  }
  std::ranges::sort(pages, {}, [](const Catalog::Placed& page) {
    return std::pair(page.second.pack, page.second.offset_bytes);
  });
  const auto are_apart = [](const Catalog::Placed& a, const Catalog::Placed& b) {
    return a.second.pack != b.second.pack ||
           b.second.offset_bytes - a.second.offset_bytes > kLongestStrideBytes;
  };

  std::vector<FramedBlob> blobs;
  std::string run;
  for (auto first = pages.begin(), last = first; first != pages.end(); first = last + 1) {
    last = std::min(std::adjacent_find(first, pages.end(), are_apart), pages.end() - 1);
    const uint64_t start = first->second.offset_bytes;
    run.resize(last->second.offset_bytes - start + last->second.size_bytes);
    const DiskCall call;
    const bool was_read = PackReader(packs_.PathOf(first->second.pack))
                              .ReadAt(start, std::as_writable_bytes(std::span(run)))
                              .ok();
    for (const auto& [hash, entry] : std::span(first, last + 1)) {
      if (was_read) {
        blobs.push_back({hash, "", run.substr(entry.offset_bytes - start, entry.size_bytes)});
      } else {
        others.push_back(hash);
      }
    }
  }
  std::ranges::move(ReadSound(others), std::back_inserter(blobs));
  return blobs;
}

Store::Reading Store::ReadAll(std::span<const Hash> hashes, std::string PackReader::Record::*part) {
  // This comes first, since a table may be loaded just after a blob was not found.
  const absl::Status if_absent = packs_.MissingTables().doubt;
  Reading reading{.parts = std::vector<std::string>(hashes.size())};
  Cursor cursor;
  for (size_t i = 0; i < hashes.size(); ++i) {
    catalog_.Want(hashes[i]);
    absl::StatusOr<PackReader::Record> record = Read(hashes[i], cursor);
    if (record.ok()) reading.parts[i] = std::move(*record.*part);
    if (absl::IsUnavailable(record.status())) reading.doubt.Update(record.status());
    if (absl::IsNotFound(record.status())) reading.doubt.Update(if_absent);
  }
  return reading;
}

absl::StatusOr<PackReader::Record> Store::Read(const Hash& hash, Cursor& cursor) {
  // There is another turn only if a collection has just moved the blob.
  while (const auto entry = catalog_.Find(hash)) {
    const uint32_t pack = entry->pack;
    if (!cursor.reader || cursor.pack != pack) cursor = {pack, PackReader(packs_.PathOf(pack))};
    absl::StatusOr<PackReader::Record> record = cursor.reader->Read(entry->InPack(hash));
    if (record.ok() && entry->is_sound()) return record;
    const bool is_still_there = NoteRead(pack, entry->InPack(hash), record.status());
    if (record.ok()) return record;
    if (!is_still_there) continue;
    // Damage seldom stops at one blob, and each that is found by use costs a replay.
    if (absl::IsDataLoss(record.status()) && entry->health != Health::kCorrupt) {
      CheckPacks({&pack, 1});
    }
    if (packs_.Find(pack).state != PackList::State::kDamaged) return record;
    return absl::DataLossError(record.status().message());
  }
  return absl::NotFoundError("");
}

bool Store::Contains(const Hash& hash) {
  const auto entry = catalog_.Find(hash);
  return entry && entry->is_sound();
}

absl::StatusOr<std::vector<bool>> Store::Has(std::span<const Hash> hashes) {
  const std::shared_lock not_sweeping(sweeping_);
  std::vector<bool> has(hashes.size());
  for (size_t i = 0; const std::optional<Catalog::Entry>& entry : catalog_.WantEach(hashes)) {
    has[i] = entry && entry->is_sound() &&
             (entry->is_leaf || HealthBelow(hashes[i], 0, Health::kCorrupt) == Health::kSound);
    ++i;
  }
  return has;
}

// Nothing is assumed from the order in which packs were written, since any of them may be lost.
Store::Health Store::HealthBelow(const Hash& hash, int depth, Health if_absent) {
  const uint32_t losses = losses_;
  const auto entry = catalog_.Find(hash);
  if (!entry) return if_absent;
  if (depth == kMaxDepth) return Health::kCorrupt;
  if (!entry->is_sound() || entry->is_leaf || entry->whole_at == losses) return entry->health;

  const absl::StatusOr<PackReader::Record> record = [&] {
    Cursor cursor;
    return Read(hash, cursor);
  }();
  if (!record.ok()) {
    const auto failed = catalog_.Find(hash);
    return failed && failed->health == Health::kCorrupt ? Health::kCorrupt : Health::kUnreadable;
  }
  const absl::StatusOr<std::vector<Hash>> references = ReferencesOf(record->blob);
  if (!references.ok()) return Health::kCorrupt;
  for (const Hash& reference : *references) {
    const Health below = HealthBelow(reference, depth + 1, if_absent);
    if (below != Health::kSound) return below;
  }
  catalog_.Update(hash, [&](Catalog::Entry& found) { found.whole_at = losses; });
  return Health::kSound;
}

absl::Status Store::Find(const Hash& checkpoint) {
  const Health if_absent =
      packs_.MissingTables().some_unreadable ? Health::kUnreadable : Health::kCorrupt;
  const std::shared_lock not_sweeping(sweeping_);
  catalog_.Want(checkpoint);
  const Health health = HealthBelow(checkpoint, 0, if_absent);
  if (health == Health::kSound) return absl::OkStatus();
  if (health == Health::kUnreadable) {
    return WithContext(packs_.last_read_error(),
                       fmt::format("the disk fails to read checkpoint {}", ToHex(checkpoint)));
  }
  return absl::DataLossError(fmt::format("checkpoint {} is missing from {}, or damaged",
                                         ToHex(checkpoint), packs_.folder().string()));
}

absl::Status Store::Put(std::span<const std::string> blobs, Room room) {
  PackBuilder builder;
  for (const std::string& blob : blobs) {
    ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOf(blob));
    const Hash hash = HashOfBlob(blob);
    if (!Keep(hash)) builder.Add(hash, blob, references.empty());
  }
  return AddNewBlobs(builder, room);
}

absl::Status Store::PutFrames(std::span<const FramedBlob* const> blobs) {
  std::vector<Hash> hashes;
  hashes.reserve(blobs.size());
  for (const FramedBlob* framed : blobs) hashes.push_back(framed->hash);
  const std::vector<std::optional<Catalog::Entry>> kept = [&] {
    const std::shared_lock not_sweeping(sweeping_);
    return catalog_.WantEach(hashes);
  }();
  PackBuilder builder;
  for (size_t i = 0; i < blobs.size(); ++i) {
    const auto& [hash, blob, frame] = *blobs[i];
    std::vector<Hash> references;
    if (!blob.empty()) {
      ASSIGN_OR_RETURN(references, ReferencesOf(blob));
    }
    if (const auto& entry = kept[i]; entry && entry->is_sound()) continue;
    builder.AddCompressed({.hash = hash, .is_leaf = references.empty()}, frame);
  }
  return AddNewBlobs(builder);
}

absl::Status Store::CopyAllFrom(Store& other) {
  const std::vector<uint32_t> packs = other.packs_.Numbers();
  return ForEachOnThreads(packs.size(), kCopyThreads, [&](size_t i) {
    PackBuilder builder;
    other.CheckPacks({&packs[i], 1}, [&](const PackEntry& entry, std::string_view frame) {
      if (!Keep(entry.hash)) builder.AddCompressed(entry, frame);
    });
    return AddNewBlobs(builder);
  });
}

bool Store::Keep(const Hash& hash) {
  const std::shared_lock not_sweeping(sweeping_);
  const auto entry = catalog_.Want(hash);
  return entry && entry->is_sound();
}

absl::Status Store::AddNewBlobs(const PackBuilder& builder, Room room) {
  if (builder.empty()) return absl::OkStatus();
  const absl::Status fits = CheckRoom(builder.size_bytes(), room);
  refused_bytes_ = fits.ok() ? 0 : builder.size_bytes();
  RETURN_IF_ERROR(fits);
  absl::Status added = AddPack(builder, /*wanted=*/true);
  fails_writes_ = !added.ok() && !absl::IsResourceExhausted(added);
  return added;
}

absl::Status Store::CheckRoom(uint64_t bytes, Room room) const {
  std::error_code error;
  const fs::space_info space = SpaceOf(packs_.folder(), error);
  const uint64_t kept_bytes = ReserveBytes(space) / 4 * (room == Room::kAll ? 4 : 5);
  if (error || space.available >= bytes + kept_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the disk that holds {} is full: {} MiB are free, and {} MiB are kept for the "
                  "journal{}; free some space, or prune clusters",
                  packs_.folder().string(), space.available / 1_MiB, kept_bytes / 1_MiB,
                  room == Room::kAll ? "" : " and for inputs"));
}

bool Store::IsFull() const {
  std::error_code error;
  const fs::space_info space = SpaceOf(packs_.folder(), error);
  return !error && space.available < ReserveBytes(space) * 3 / 2 + refused_bytes_;
}

uint64_t Store::FreeBytes() const {
  const DiskCall call;
  return RoomBeyondReserve(packs_.folder());
}

absl::StatusOr<std::vector<uint32_t>> Store::StoredSizes(std::span<const Hash> hashes) {
  std::vector<uint32_t> sizes;
  for (const Hash& hash : hashes) {
    const std::optional<Catalog::Entry> entry = catalog_.Find(hash);
    sizes.push_back(entry ? entry->size_bytes : 0);
  }
  return sizes;
}

absl::Status Store::AddPack(const PackBuilder& builder, bool wanted) {
  RETURN_IF_ERROR(options_.check_folder());
  const uint32_t pack = packs_.BeginWrite();
  const absl::Cleanup written = [&] { packs_.EndWrite(pack); };
  ASSIGN_OR_RETURN(const std::vector<PackEntry> entries, builder.Write(packs_.PathOf(pack)));
  const std::shared_lock not_sweeping(sweeping_);
  packs_.NoteLoaded(pack, builder.size_bytes());
  for (const PackEntry& entry : entries) catalog_.Place(pack, entry, wanted);
  return absl::OkStatus();
}

Store::Usage Store::usage() const {
  const PackList::Totals totals = packs_.totals();
  return {.blobs = catalog_.size(),
          .packs = totals.packs,
          .disk_bytes = totals.bytes,
          .memory_bytes = catalog_.memory_bytes(),
          .packs_in_doubt = totals.in_doubt,
          .damaged_packs = totals.damaged,
          .set_aside_bytes = totals.set_aside_bytes,
          .pinned_bytes = pinned_bytes_,
          .fails_writes = fails_writes_,
          .damaged_blobs = packs_.damage(),
          .failed_reads = totals.failed_reads};
}

}  // namespace coppice
