#include "cli/backup/cluster_file.h"

#include <fcntl.h>

#include <cstring>

#include "base/units.h"
#include "cli/remote_task.h"

namespace coppice::cli {
namespace {

constexpr std::string_view kMagic = "coppice cluster ";
constexpr std::string_view kFirstLine = "coppice cluster 1\n";
constexpr uint64_t kLengthBytes = sizeof(uint32_t);
constexpr uint64_t kMaxRecordBytes = 2 * kMaxBlobBytes;
// A small frame can hold a large blob, so both are bounded in what is examined at once.
constexpr uint64_t kBytesAtOnce = 8_MiB;

void AppendRecord(std::string& to, std::string_view record) {
  const auto length = static_cast<uint32_t>(record.size());
  to.append(reinterpret_cast<const char*>(&length), kLengthBytes).append(record);
}

uint32_t LengthAt(std::string_view bytes) {
  uint32_t length = 0;
  std::memcpy(&length, bytes.data(), kLengthBytes);
  return length;
}

}  // namespace

BlobTally::BlobTally(const std::string& roots) {
  for (const Hash& root : HashesFromBytes(roots)) named_.insert(root);
}

absl::StatusOr<bool> BlobTally::Add(const Hash& hash, std::string_view unless_page) {
  if (!present_.insert(hash).second) return false;
  if (unless_page.empty()) return true;
  ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOf(unless_page));
  named_.insert(references.begin(), references.end());
  return true;
}

bool BlobTally::IsWhole() const { return named_ == present_; }

absl::Status ClusterFileWriter::Begin() {
  const std::string body = saved_.SerializeAsString();
  std::string header(kFirstLine);
  AppendRecord(header, std::string(HashBytes(Sha256(AsBytes(body)))) + body);
  return WriteAll(fd_, header);
}

BlobSink ClusterFileWriter::Sink() {
  return {.has = [](std::span<const Hash> hashes) { return std::vector<bool>(hashes.size()); },
          .put = std::bind_front(&ClusterFileWriter::Put, this)};
}

bool ClusterFileWriter::IsWhole() const {
  const Lock lock(mutex_);
  return tally_.IsWhole();
}

absl::Status ClusterFileWriter::Put(std::span<const FramedBlob> blobs) {
  std::string records;
  const Lock lock(mutex_);
  for (const FramedBlob& each : blobs) {
    ASSIGN_OR_RETURN(const bool is_new, tally_.Add(each.hash, each.blob));
    if (is_new) AppendRecord(records, each.frame);
  }
  return WriteAll(fd_, records);
}

absl::StatusOr<ClusterFile> ClusterFile::Open(const std::filesystem::path& path,
                                              absl::FunctionRef<absl::Status()> check) {
  std::error_code absent;
  if (std::filesystem::exists(path, absent) && !std::filesystem::is_regular_file(path, absent)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is not a plain file. For a folder, see `import` and `restore`.", path.string()));
  }
  ASSIGN_OR_RETURN(OpenFile opened, OpenFile::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t end_bytes, opened.Size());
  ClusterFile file(path, std::move(opened));
  uint64_t offset_bytes = 0;
  RETURN_IF_ERROR(file.ReadHeader(offset_bytes));
  BlobTally tally(file.saved_.roots());
  while (offset_bytes < end_bytes) {
    RETURN_IF_ERROR(check());
    RETURN_IF_ERROR(file.IndexSomeFrames(offset_bytes, end_bytes, tally));
  }
  if (!tally.IsWhole()) return file.Damaged("some of its pages are missing or changed");
  return file;
}

absl::Status ClusterFile::ReadHeader(uint64_t& offset_bytes) {
  const absl::StatusOr<std::string> start = ReadBytes(0, kFirstLine.size() + kLengthBytes);
  if (!start.ok() && !absl::IsDataLoss(start.status())) return start.status();
  if (!start.ok() || !start->starts_with(kFirstLine)) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}.", path_.string(),
                    start.ok() && start->starts_with(kMagic)
                        ? "was saved by a later release of Coppice, or is damaged"
                        : "is not a file that `coppice save` wrote"));
  }
  const uint32_t length = LengthAt(std::string_view(*start).substr(kFirstLine.size()));
  if (length < sizeof(Hash) || length > kMaxRecordBytes) return Damaged("its header has changed");
  ASSIGN_OR_RETURN(const std::string record, ReadBytes(start->size(), length));
  const std::string body = record.substr(sizeof(Hash));
  if (!record.starts_with(HashBytes(Sha256(AsBytes(body)))) || !saved_.ParseFromString(body) ||
      saved_.roots().empty() || saved_.roots().size() % sizeof(Hash) != 0) {
    return Damaged("its header has changed");
  }
  offset_bytes = start->size() + length;
  return absl::OkStatus();
}

absl::Status ClusterFile::IndexSomeFrames(uint64_t& offset_bytes, uint64_t end_bytes,
                                          BlobTally& tally) {
  const uint64_t first_bytes = offset_bytes;
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadBytes(first_bytes, std::min(kBytesAtOnce, end_bytes - first_bytes)));
  std::vector<std::string_view> frames;
  uint64_t blob_bytes = 0;
  for (std::string_view rest = bytes;
       rest.size() >= kLengthBytes && blob_bytes < 4 * kBytesAtOnce;) {
    const uint64_t length = LengthAt(rest);
    if (length > kMaxRecordBytes || kLengthBytes + length > rest.size()) break;
    frames.push_back(rest.substr(kLengthBytes, length));
    blob_bytes += BlobBytesOfFrame(frames.back()).value_or(kMaxBlobBytes);
    rest.remove_prefix(kLengthBytes + length);
  }
  if (frames.empty()) return Damaged("it is cut short, or a record's length has changed");
  for (size_t i = 0; const std::optional<FrameContents>& contents : ExamineFrames(frames)) {
    const auto size_bytes = static_cast<uint32_t>(frames[i++].size());
    if (!contents || !tally.Add(contents->hash, contents->unless_page).ok()) {
      return Damaged(fmt::format("the record at byte {} is not a page", offset_bytes));
    }
    places_[contents->hash] = {offset_bytes + kLengthBytes, size_bytes,
                               contents->unless_page.empty()};
    offset_bytes += kLengthBytes + size_bytes;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<FramedBlob>> ClusterFile::Read(std::span<const Hash> hashes) const {
  std::vector<FramedBlob> blobs;
  for (const Hash& hash : hashes) {
    const auto found = places_.find(hash);
    if (found == places_.end()) return Damaged("it changed while it was being read");
    const Place& place = found->second;
    ASSIGN_OR_RETURN(std::string frame, ReadBytes(place.offset_bytes, place.size_bytes));
    std::string blob = place.is_page ? "" : BlobOfFrame(frame).value_or("");
    blobs.push_back({hash, std::move(blob), std::move(frame)});
  }
  return blobs;
}

absl::StatusOr<std::string> ClusterFile::ReadBytes(uint64_t offset_bytes,
                                                   uint64_t size_bytes) const {
  std::string bytes(size_bytes, '\0');
  const absl::Status read = file_.ReadAt(offset_bytes, std::as_writable_bytes(std::span(bytes)));
  if (absl::IsOutOfRange(read)) return Damaged("it is cut short");
  RETURN_IF_ERROR(read);
  return bytes;
}

absl::Status ClusterFile::Damaged(std::string_view how) const {
  return absl::DataLossError(fmt::format(
      "{} is damaged: {}. No cluster was made. Copy the file again.", path_.string(), how));
}

}  // namespace coppice::cli
