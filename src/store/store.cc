// Opening, reading and writing a store. Garbage collection is in store_collect.cc.

#include "store/store.h"

#include <absl/strings/numbers.h>

#include <future>

#include "base/units.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPackExtension = ".pack";
// No real checkpoint is deeper: a manifest, eight branches and a page.
constexpr int kMaxDepth = 10;
// The journal may be on the same disk, and it needs room to record the prunes that would free some.
constexpr uint64_t kReserveBytes = 256_MiB;
constexpr size_t kCopyThreads = 6;

}  // namespace

// Keeps the last pack open, since blobs that are read together were mostly written together.
class Store::Cursor {
 public:
  absl::StatusOr<PackReader::Record> Read(const Store& store, uint32_t pack,
                                          const PackEntry& entry) {
    if (pack != pack_) reader_ = PackReader::Open(store.PathOf(pack));
    pack_ = pack;
    RETURN_IF_ERROR(reader_.status());
    return reader_->Read(entry);
  }

 private:
  uint32_t pack_ = 0;
  absl::StatusOr<PackReader> reader_;
};

absl::StatusOr<std::unique_ptr<Store>> Store::Open(const fs::path& folder) {
  std::error_code error;
  if (fs::create_directories(folder, error)) RETURN_IF_ERROR(SyncFolder(folder / ".."));
  std::set<uint32_t> packs;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.extension() == PackBuilder::kPartialExtension) unlink(path.c_str());
    uint32_t pack = 0;
    if (path.extension() == kPackExtension && absl::SimpleAtoi(path.stem().string(), &pack)) {
      packs.insert(pack);
    }
  }
  if (error) return FileError(error.value(), "open the store in", folder);
  // The last writer may have died between naming a pack and making the name durable.
  RETURN_IF_ERROR(SyncFolder(folder));

  // In order, because a blob is written again only if the older copy was bad or is going.
  std::unique_ptr<Store> store(new Store(folder));
  for (const uint32_t pack : packs) RETURN_IF_ERROR(store->LoadPack(pack));
  return store;
}

absl::Status Store::LoadPack(uint32_t pack) {
  std::error_code error;
  const uint64_t size_bytes = fs::file_size(PathOf(pack), error);
  last_pack_ = pack;
  {
    const Lock lock(packs_mutex_);
    packs_[pack] = {.size_bytes = error ? 0 : size_bytes};
  }
  const auto reader = PackReader::Open(PathOf(pack));
  const auto table = reader.ok() ? reader->ReadTable() : reader.status();
  if (absl::IsDataLoss(table.status())) {
    NoteDamage(pack, 1);
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(table.status());
  for (const PackEntry& entry : *table) {
    if (entry.offset_bytes + entry.size_bytes <= size_bytes) {
      catalog_.Place(pack, entry, /*wanted=*/false);
    } else {
      NoteDamage(pack, 1);
    }
  }
  return absl::OkStatus();
}

fs::path Store::PathOf(uint32_t pack) const {
  return folder_ / fmt::format("{:010}{}", pack, kPackExtension);
}

std::map<uint32_t, Store::Pack> Store::ListPacks() const {
  const Lock lock(packs_mutex_);
  return packs_;
}

absl::StatusOr<std::vector<std::string>> Store::Get(std::span<const Hash> hashes) {
  return ReadAll(hashes, &PackReader::Record::blob);
}

absl::StatusOr<std::vector<std::string>> Store::GetFrames(std::span<const Hash> hashes) {
  return ReadAll(hashes, &PackReader::Record::frame);
}

absl::StatusOr<std::vector<std::string>> Store::ReadAll(std::span<const Hash> hashes,
                                                        std::string PackReader::Record::*part) {
  std::vector<std::string> parts(hashes.size());
  Cursor cursor;
  for (size_t i = 0; i < hashes.size(); ++i) {
    catalog_.Want(hashes[i]);
    ASSIGN_OR_RETURN(PackReader::Record record, Read(hashes[i], cursor));
    parts[i] = std::move(record.*part);
  }
  return parts;
}

absl::StatusOr<PackReader::Record> Store::Read(const Hash& hash, Cursor& cursor) {
  // Each turn ends with the blob forgotten, unless a collection has just moved it.
  while (const auto entry = catalog_.Find(hash)) {
    auto record = cursor.Read(*this, entry->pack, entry->InPack(hash));
    if (!absl::IsDataLoss(record.status())) return record;
    if (!catalog_.Forget(entry->pack, entry->InPack(hash))) continue;
    NoteDamage(entry->pack, 1);
    // Damage seldom stops at one blob, and each that is found by use costs a replay.
    RETURN_IF_ERROR(CheckPack(entry->pack, [](const PackEntry&, std::string_view) {}));
  }
  return PackReader::Record();
}

absl::StatusOr<std::optional<std::vector<Hash>>> Store::ReadReferences(const Hash& hash) {
  Cursor cursor;
  ASSIGN_OR_RETURN(const PackReader::Record record, Read(hash, cursor));
  auto references = ReferencesOf(record.blob);
  if (!references.ok()) return std::nullopt;
  return *std::move(references);
}

absl::StatusOr<std::vector<Hash>> Store::ReferencesOfAll(std::span<const Hash> hashes) {
  std::vector<Hash> all;
  Cursor cursor;
  for (const Hash& hash : hashes) {
    ASSIGN_OR_RETURN(const PackReader::Record record, Read(hash, cursor));
    const auto references = ReferencesOf(record.blob);
    if (references.ok()) all.insert(all.end(), references->begin(), references->end());
  }
  return all;
}

absl::StatusOr<std::vector<bool>> Store::Has(std::span<const Hash> hashes) {
  const std::shared_lock not_sweeping(sweeping_);
  std::vector<bool> has(hashes.size());
  for (size_t i = 0; i < hashes.size(); ++i) {
    if (!catalog_.Want(hashes[i])) continue;
    ASSIGN_OR_RETURN(has[i], IsWhole(hashes[i], 0));
  }
  return has;
}

// Nothing is assumed from the order in which packs were written, since any of them may be lost.
absl::StatusOr<bool> Store::IsWhole(const Hash& hash, int depth) {
  const uint32_t losses = losses_;
  const auto entry = catalog_.Find(hash);
  if (!entry || depth == kMaxDepth) return false;
  if (entry->is_leaf || entry->whole_at == losses) return true;
  ASSIGN_OR_RETURN(const auto references, ReadReferences(hash));
  if (!references) return false;
  for (const Hash& reference : *references) {
    ASSIGN_OR_RETURN(const bool whole, IsWhole(reference, depth + 1));
    if (!whole) return false;
  }
  catalog_.Update(hash, [&](Catalog::Entry& found) { found.whole_at = losses; });
  return true;
}

absl::Status Store::Find(const Hash& checkpoint) {
  ASSIGN_OR_RETURN(const std::vector<bool> has, Has({&checkpoint, 1}));
  if (has[0]) return absl::OkStatus();
  return absl::DataLossError(fmt::format("checkpoint {} is missing from {}, or damaged",
                                         ToHex(checkpoint), folder_.string()));
}

absl::Status Store::Put(std::span<const std::string> blobs) {
  PackBuilder builder;
  for (const std::string& blob : blobs) {
    ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOf(blob));
    const Hash hash = HashOfBlob(blob);
    if (!Keep(hash)) builder.Add(hash, blob, references.empty());
  }
  return AddNewBlobs(builder);
}

absl::Status Store::PutFrames(std::span<const FramedBlob* const> blobs) {
  PackBuilder builder;
  for (const FramedBlob* framed : blobs) {
    ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOf(framed->blob));
    if (Keep(framed->hash)) continue;
    builder.AddCompressed({.hash = framed->hash, .is_leaf = references.empty()}, framed->frame);
  }
  return AddNewBlobs(builder);
}

absl::Status Store::CopyAllFrom(Store& other) {
  std::vector<uint32_t> packs;
  for (const auto& [pack, unused] : other.ListPacks()) packs.push_back(pack);
  std::atomic<size_t> next = 0;
  const auto copy = [&] {
    for (size_t i = next++; i < packs.size(); i = next++) {
      PackBuilder builder;
      RETURN_IF_ERROR(
          other.CheckPack(packs[i], [&](const PackEntry& entry, std::string_view frame) {
            if (!Keep(entry.hash)) builder.AddCompressed(entry, frame);
          }));
      RETURN_IF_ERROR(AddNewBlobs(builder));
    }
    return absl::OkStatus();
  };
  std::array<std::future<absl::Status>, kCopyThreads> copiers;
  for (auto& copier : copiers) copier = std::async(std::launch::async, copy);
  absl::Status status;
  for (auto& copier : copiers) status.Update(copier.get());
  return status;
}

bool Store::Keep(const Hash& hash) {
  const std::shared_lock not_sweeping(sweeping_);
  return catalog_.Want(hash).has_value();
}

absl::Status Store::AddNewBlobs(const PackBuilder& builder) {
  if (builder.empty()) return absl::OkStatus();
  std::error_code error;
  const fs::space_info space = fs::space(folder_, error);
  const uint64_t reserve_bytes = std::min(kReserveBytes, space.capacity / 8);
  if (error || space.available >= builder.size_bytes() + reserve_bytes) {
    return AddPack(builder, /*wanted=*/true);
  }
  return absl::ResourceExhaustedError(fmt::format(
      "the disk that holds {} is full: {} MiB are free, and {} MiB are kept for the journal; free "
      "some space, or prune clusters",
      folder_.string(), space.available / 1_MiB, reserve_bytes / 1_MiB));
}

absl::Status Store::AddPack(const PackBuilder& builder, bool wanted) {
  const uint32_t pack = ++last_pack_;
  ASSIGN_OR_RETURN(const std::vector<PackEntry> entries, builder.Write(PathOf(pack)));
  const std::shared_lock not_sweeping(sweeping_);
  {
    const Lock lock(packs_mutex_);
    packs_[pack] = {.size_bytes = builder.size_bytes()};
  }
  for (const PackEntry& entry : entries) catalog_.Place(pack, entry, wanted);
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> Store::Scrub() {
  const uint64_t before = damaged_blobs_;
  const Lock lock(scrubbing_);
  RETURN_IF_ERROR(CheckAllPacks());
  return damaged_blobs_ - before;
}

absl::Status Store::ScrubIfSuspect() {
  if (damaged_blobs_ == scrubbed_damage_) return absl::OkStatus();
  const Lock lock(scrubbing_);
  return damaged_blobs_ == scrubbed_damage_ ? absl::OkStatus() : CheckAllPacks();
}

absl::Status Store::CheckAllPacks() {
  for (const auto& [pack, unused] : ListPacks()) {
    RETURN_IF_ERROR(CheckPack(pack, [](const PackEntry&, std::string_view) {}));
  }
  scrubbed_damage_ = damaged_blobs_.load();
  return absl::OkStatus();
}

absl::Status Store::CheckPack(uint32_t pack,
                              absl::FunctionRef<void(const PackEntry&, std::string_view)> visit,
                              decltype(&PackReader::Read) read) {
  const auto reader = PackReader::Open(PathOf(pack));
  auto table = reader.ok() ? reader->ReadTable() : reader.status();
  if (absl::IsDataLoss(table.status())) {
    table = EntriesInCatalog(pack);
    if (!table->empty()) NoteDamage(pack, reader.ok() ? 1 : 0);
  }
  RETURN_IF_ERROR(table.status());
  for (const PackEntry& entry : *table) {
    const auto current = catalog_.Find(entry.hash);
    if (!current || !current->IsAt(pack, entry)) continue;
    const auto record = reader.ok() ? (*reader.*read)(entry) : reader.status();
    if (record.ok()) {
      visit(entry, record->frame);
    } else if (!absl::IsDataLoss(record.status())) {
      return record.status();
    } else if (catalog_.Forget(pack, entry)) {
      NoteDamage(pack, 1);
    }
  }
  return absl::OkStatus();
}

std::vector<PackEntry> Store::EntriesInCatalog(uint32_t pack) {
  std::vector<PackEntry> entries;
  catalog_.Filter([&](const Hash& hash, const Catalog::Entry& entry) {
    if (entry.pack == pack) entries.push_back(entry.InPack(hash));
    return true;
  });
  return entries;
}

void Store::NoteDamage(uint32_t pack, uint64_t blobs) {
  ++losses_;
  damaged_blobs_ += blobs;
  const Lock lock(packs_mutex_);
  if (const auto found = packs_.find(pack); found != packs_.end()) found->second.damaged = true;
}

Store::Usage Store::usage() const {
  Usage usage{.blobs = catalog_.size(),
              .memory_bytes = catalog_.memory_bytes(),
              .damaged_blobs = damaged_blobs_};
  const Lock lock(packs_mutex_);
  usage.packs = packs_.size();
  for (const auto& [number, pack] : packs_) usage.disk_bytes += pack.size_bytes;
  return usage;
}

}  // namespace coppice
