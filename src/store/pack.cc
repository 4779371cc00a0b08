#include "store/pack.h"

#include <fcntl.h>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "base/units.h"
#include "store/frame.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxEntries = 1 << 20;
constexpr std::array<char, 8> kMagic = {'c', 'o', 'p', 'p', 'a', 'c', 'k', '1'};

struct Header {
  std::array<char, 8> magic;
  uint64_t entry_count;
  Hash table_hash;
};

// Only a shortage or a lack of permission says nothing about the file itself.
absl::Status AsDamage(const absl::Status& status) {
  if (status.ok() || absl::IsResourceExhausted(status) || absl::IsPermissionDenied(status)) {
    return status;
  }
  return absl::DataLossError(status.message());
}

absl::Status WriteDurably(const fs::path& partial, const fs::path& path, std::string_view head,
                          std::string_view frames) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(partial, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.WriteAt(0, AsBytes(head)));
  FaultPoint("store.pack_half_written");
  RETURN_IF_ERROR(file.WriteAt(head.size(), AsBytes(frames)));
  RETURN_IF_ERROR(file.Sync());
  FaultPoint("store.pack_synced");
  if (rename(partial.c_str(), path.c_str()) != 0) return FileError(errno, "rename", partial);
  FaultPoint("store.pack_renamed");
  return SyncFolder(path.parent_path());
}

}  // namespace

void PackBuilder::Add(const Hash& hash, std::string_view blob, bool is_leaf) {
  AddCompressed({.hash = hash, .is_leaf = is_leaf}, FrameOfBlob(blob));
}

void PackBuilder::AddCompressed(const PackEntry& entry, std::string_view frame) {
  PackEntry& added = entries_.emplace_back(entry);
  added.offset_bytes = frames_.size();
  added.size_bytes = frame.size();
  frames_ += frame;
  INVARIANT(size_bytes() <= UINT32_MAX && entries_.size() <= kMaxEntries);
}

uint64_t PackBuilder::size_bytes() const {
  return sizeof(Header) + entries_.size() * sizeof(PackEntry) + frames_.size();
}

absl::StatusOr<std::vector<PackEntry>> PackBuilder::Write(const fs::path& path) const {
  std::vector<PackEntry> entries = entries_;
  for (PackEntry& entry : entries) entry.offset_bytes += size_bytes() - frames_.size();
  const std::span table = std::as_bytes(std::span(entries));
  const Header header{kMagic, entries.size(), Sha256(table)};
  std::string head(AsText(std::as_bytes(std::span(&header, 1))));
  head += AsText(table);

  const fs::path partial = fs::path(path).replace_extension(kPartialExtension);
  if (absl::Status status = WriteDurably(partial, path, head, frames_); !status.ok()) {
    unlink(partial.c_str());
    unlink(path.c_str());
    return status;
  }
  return entries;
}

absl::StatusOr<PackReader> PackReader::Open(const fs::path& path) {
  auto file = OpenFile::Open(path, O_RDONLY);
  if (!file.ok()) return AsDamage(file.status());
  return PackReader(*std::move(file));
}

absl::StatusOr<std::vector<PackEntry>> PackReader::ReadTable() const {
  Header header;
  RETURN_IF_ERROR(AsDamage(file_.ReadAt(0, std::as_writable_bytes(std::span(&header, 1)))));
  if (header.magic != kMagic || header.entry_count > kMaxEntries) {
    return absl::DataLossError("a pack's header is damaged");
  }
  std::vector<PackEntry> entries(header.entry_count);
  const std::span table = std::as_writable_bytes(std::span(entries));
  RETURN_IF_ERROR(AsDamage(file_.ReadAt(sizeof(header), table)));
  if (Sha256(table) != header.table_hash) return absl::DataLossError("a pack's table is damaged");
  return entries;
}

absl::StatusOr<PackReader::Record> PackReader::ReadUnchecked(const PackEntry& entry) const {
  if (entry.size_bytes > 2 * kMaxBlobBytes) return absl::DataLossError("a pack's table is damaged");
  Record record{.frame = std::string(entry.size_bytes, '\0')};
  RETURN_IF_ERROR(
      AsDamage(file_.ReadAt(entry.offset_bytes, std::as_writable_bytes(std::span(record.frame)))));
  return record;
}

absl::StatusOr<PackReader::Record> PackReader::Read(const PackEntry& entry) const {
  ASSIGN_OR_RETURN(Record record, ReadUnchecked(entry));
  auto& [frame, blob] = record;
  blob = BlobOfFrame(frame).value_or("");
  if (HashOfBlob(blob) != entry.hash) {
    return absl::DataLossError(fmt::format("blob {} is damaged", ToHex(entry.hash)));
  }
  return record;
}

}  // namespace coppice
