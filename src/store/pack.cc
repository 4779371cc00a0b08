#include "store/pack.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "base/units.h"
#include "store/disk_calls.h"
#include "store/frame.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxEntries = 1 << 20;
constexpr uint64_t kMaxFrameBytes = 2 * kMaxBlobBytes;
constexpr size_t kChunkBytes = 1_MiB - 1;  // A string has one byte more.
constexpr uint64_t kRunBytes = 512_KiB;
constexpr std::array<char, 8> kMagic = {'c', 'o', 'p', 'p', 'a', 'c', 'k', '1'};

struct Header {
  std::array<char, 8> magic;
  uint64_t entry_count;
  Hash table_hash;
};

absl::Status AsUnavailable(const absl::Status& status) {
  return status.ok() ? status : absl::UnavailableError(status.message());
}

// A folder that has gone with the file is more likely unmounted than deleted.
bool IsSurelyMissing(const fs::path& path) {
  std::error_code error;
  return fs::status(path, error).type() == fs::file_type::not_found &&
         fs::is_directory(path.parent_path(), error);
}

absl::Status RenameToNewName(const fs::path& from, const fs::path& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return {};
  // Some file systems do not know the flag.
  if (errno == EINVAL && rename(from.c_str(), to.c_str()) == 0) return {};
  return FileError(errno, "rename", from);
}

absl::Status WriteDurably(const fs::path& partial, const fs::path& path, std::string_view head,
                          std::span<const std::string> chunks) {
  const DiskCall call;
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(partial, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.WriteAt(0, AsBytes(head)));
  FaultPoint("store.pack_half_written");
  for (uint64_t offset_bytes = head.size(); const std::string& chunk : chunks) {
    RETURN_IF_ERROR(file.WriteAt(offset_bytes, AsBytes(chunk)));
    offset_bytes += chunk.size();
  }
  RETURN_IF_ERROR(file.Sync());
  FaultPoint("store.pack_synced");
  RETURN_IF_ERROR(RenameToNewName(partial, path));
  FaultPoint("store.pack_renamed");
  absl::Status synced = SyncFolder(path.parent_path());
  if (!synced.ok()) unlink(path.c_str());
  return synced;
}

}  // namespace

void PackBuilder::Add(const Hash& hash, std::string_view blob, bool is_leaf) {
  AddCompressed({.hash = hash, .is_leaf = is_leaf}, FrameOfBlob(blob));
}

void PackBuilder::AddCompressed(const PackEntry& entry, std::string_view frame) {
  PackEntry& added = entries_.emplace_back(entry);
  added.offset_bytes = frames_bytes_;
  added.size_bytes = frame.size();
  if (chunks_.empty() || chunks_.back().size() + frame.size() > kChunkBytes) {
    chunks_.emplace_back().reserve(kChunkBytes);
  }
  chunks_.back() += frame;
  frames_bytes_ += frame.size();
  INVARIANT(size_bytes() <= UINT32_MAX && entries_.size() <= kMaxEntries);
}

uint64_t PackBuilder::size_bytes() const {
  return sizeof(Header) + entries_.size() * sizeof(PackEntry) + frames_bytes_;
}

absl::StatusOr<std::vector<PackEntry>> PackBuilder::Write(const fs::path& path) const {
  std::vector<PackEntry> entries = entries_;
  for (PackEntry& entry : entries) entry.offset_bytes += size_bytes() - frames_bytes_;
  const std::span table = std::as_bytes(std::span(entries));
  const Header header{kMagic, entries.size(), Sha256(table)};
  std::string head(AsText(std::as_bytes(std::span(&header, 1))));
  head += AsText(table);

  const fs::path partial = fs::path(path).replace_extension(kPartialExtension);
  if (absl::Status status = WriteDurably(partial, path, head, chunks_); !status.ok()) {
    unlink(partial.c_str());
    return absl::IsResourceExhausted(status) ? status : AsUnavailable(status);
  }
  return entries;
}

template <typename Attempt>
auto PackReader::WithRetry(Attempt attempt) {
  const DiskCall call;
  auto first = attempt();
  if (first.ok()) return first;
  // An attempt may take several reads, so wrong bytes that come and go can spoil two in a row.
  std::vector<Extent> extents;
  for (int retry = 0; retry < 2; ++retry) {
    DropCache();
    file_.reset();
    extents_read_.emplace();
    auto again = attempt();
    extents = *std::exchange(extents_read_, std::nullopt);
    if (!absl::IsDataLoss(again.status())) return again;
  }
  if (const absl::Status confirmed = Confirm(extents); !confirmed.ok()) first = confirmed;
  return first;
}

// Damage is in the file, so it is the same however that is read. A fault on the way from the file
// can spoil every read, and even equal reads equally.
absl::Status PackReader::Confirm(std::span<const Extent> extents) {
  DropCache();
  for (const Extent& extent : extents) {
    std::vector<std::byte> bytes(extent.size_bytes);
    const size_t split = bytes.size() / 3;
    RETURN_IF_ERROR(ReadAt(extent.offset_bytes, std::span(bytes).first(split)));
    RETURN_IF_ERROR(ReadAt(extent.offset_bytes + split, std::span(bytes).subspan(split)));
    if (Sha256(bytes) == extent.hash) continue;
    return absl::UnavailableError(
        fmt::format("reads of {} disagree about its bytes", path_.string()));
  }
  return absl::OkStatus();
}

absl::StatusOr<PackReader::Table> PackReader::ReadTable() {
  return WithRetry([&] { return ReadTableOnce(); });
}

absl::StatusOr<PackReader::Record> PackReader::Read(const PackEntry& entry) {
  return WithRetry([&] { return ReadOnce(entry); });
}

std::vector<std::string_view> PackReader::ReadRun(std::span<const PackEntry> entries,
                                                  std::string& buffer) {
  const uint64_t start = entries.front().offset_bytes;
  uint64_t end = start;
  size_t count = 0;
  while (count < entries.size() && entries[count].offset_bytes == end && end - start < kRunBytes) {
    end += entries[count++].size_bytes;
  }
  std::vector<std::string_view> frames(count);
  buffer.resize(end - start);
  if (const DiskCall call; !ReadAt(start, std::as_writable_bytes(std::span(buffer))).ok()) {
    return frames;
  }
  for (size_t i = 0; i < count; ++i) {
    frames[i] = {buffer.data() + (entries[i].offset_bytes - start), entries[i].size_bytes};
  }
  for (size_t i = 0; const std::optional<FrameContents>& contents : ExamineFrames(frames)) {
    if (!contents || contents->hash != entries[i].hash) frames[i] = {};
    ++i;
  }
  return frames;
}

void PackReader::DropCache() {
  const DiskCall call;
  if (Open().ok()) file_->DropCache();
}

absl::Status PackReader::Open() {
  if (file_) return absl::OkStatus();
  absl::StatusOr<OpenFile> file = OpenFile::Open(path_, O_RDONLY);
  if (absl::IsNotFound(file.status()) && IsSurelyMissing(path_)) {
    return absl::DataLossError(file.status().message());
  }
  RETURN_IF_ERROR(AsUnavailable(file.status()));
  file_ = *std::move(file);
  return absl::OkStatus();
}

absl::Status PackReader::ReadAt(uint64_t offset_bytes, std::span<std::byte> out) {
  RETURN_IF_ERROR(Open());
  const absl::Status read = file_->ReadAt(offset_bytes, out);
  if (read.ok() && extents_read_) extents_read_->push_back({offset_bytes, out.size(), Sha256(out)});
  const bool is_short =
      absl::IsOutOfRange(read) && file_->Size().value_or(UINT64_MAX) < offset_bytes + out.size();
  return is_short ? absl::DataLossError(read.message()) : AsUnavailable(read);
}

absl::StatusOr<PackReader::Table> PackReader::ReadTableOnce() {
  Header header;
  RETURN_IF_ERROR(ReadAt(0, std::as_writable_bytes(std::span(&header, 1))));
  if (header.magic != kMagic || header.entry_count > kMaxEntries) return Damaged("the header");
  std::vector<PackEntry> entries(header.entry_count);
  const std::span table = std::as_writable_bytes(std::span(entries));
  RETURN_IF_ERROR(ReadAt(sizeof(header), table));
  const auto is_too_large = [](const PackEntry& entry) {
    return entry.size_bytes > kMaxFrameBytes;
  };
  if (Sha256(table) != header.table_hash || std::ranges::any_of(entries, is_too_large)) {
    return Damaged("the table");
  }
  const absl::StatusOr<uint64_t> file_bytes = file_->Size();
  RETURN_IF_ERROR(AsUnavailable(file_bytes.status()));
  return Table{*file_bytes, std::move(entries)};
}

absl::StatusOr<PackReader::Record> PackReader::ReadOnce(const PackEntry& entry) {
  Record record{.frame = std::string(entry.size_bytes, '\0')};
  auto& [frame, blob] = record;
  RETURN_IF_ERROR(ReadAt(entry.offset_bytes, std::as_writable_bytes(std::span(frame))));
  blob = BlobOfFrame(frame).value_or("");
  if (HashOfBlob(blob) != entry.hash) {
    return Damaged("blob " + ToHex(entry.hash));
  }
  return record;
}

absl::Status PackReader::Damaged(std::string_view part) const {
  return absl::DataLossError(fmt::format("{} of {} is damaged", part, path_.string()));
}

}  // namespace coppice
