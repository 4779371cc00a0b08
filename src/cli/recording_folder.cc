#include "cli/recording_folder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <span>

#include "base/file.h"
#include "base/units.h"
#include "pages/hash.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;
using Line = nlohmann::ordered_json;

constexpr char kIndexName[] = "index.jsonl";
constexpr char kBodiesName[] = "bodies";
constexpr char kLockName[] = "lock";
constexpr int kFormat = 1;
constexpr int kDownloadsPerCall = 256;
constexpr int kPiecesPerCall = 512;  // Beyond these, no further download joins a call.

struct Entry {
  v1::Download download;
  std::vector<std::string> files;  // The SHA-256 of each piece, which is its name in bodies/.
};

struct Index {
  std::string name;
  std::map<std::string, Entry> entries;  // By key.
};

std::string FileNameOf(std::string_view bytes) { return ToHex(Sha256(AsBytes(bytes))); }

bool IsFileName(const std::string& name) {
  return name.size() == 2 * sizeof(Hash) && std::ranges::all_of(name, absl::ascii_isxdigit);
}

absl::StatusOr<std::string> ReadBody(const fs::path& folder, const std::string& file) {
  const fs::path path = folder / kBodiesName / file;
  absl::StatusOr<std::string> bytes = ReadFile(path);
  if (bytes.ok() ? FileNameOf(*bytes) == file : !absl::IsNotFound(bytes.status())) return bytes;
  return absl::DataLossError(fmt::format("{} is {}. Export the recording again.", path.string(),
                                         bytes.ok() ? "damaged" : "missing"));
}

std::optional<Entry> ParseEntry(Line line) {
  Entry entry;
  if (!line.is_object() || !line["files"].is_array()) return std::nullopt;
  for (const Line& file : line["files"]) {
    if (!file.is_string() || !IsFileName(file)) return std::nullopt;
    entry.files.push_back(file);
  }
  line.erase("files");
  if (!google::protobuf::util::JsonStringToMessage(line.dump(), &entry.download).ok() ||
      !std::cmp_equal(entry.files.size(), entry.download.pieces_size())) {
    return std::nullopt;
  }
  return entry;
}

// Null if it is no JSON. Deep values are left out, since they would be freed by recursion.
Line ParseLine(std::string_view text) {
  constexpr int kMaxDepth = 4;
  Line line = Line::parse(
      text, [](int depth, auto, auto&) { return depth <= kMaxDepth; }, /*allow_exceptions=*/false);
  return line.is_object() ? line : Line::object();
}

// Of the lines after the first. Git or an editor may have changed their ends.
std::string HashOfAnswers(std::span<const std::string> lines) {
  std::string text;
  for (const std::string& line : lines)
    text += std::string(absl::StripAsciiWhitespace(line)) + "\n";
  return ToHex(Sha256(AsBytes(text)));
}

absl::StatusOr<Index> ReadIndex(const fs::path& folder) {
  const absl::StatusOr<std::string> text = ReadFile(folder / kIndexName);
  if (absl::IsNotFound(text.status())) {
    return absl::NotFoundError(
        fmt::format("{} is no exported recording: it has no {}.", folder.string(), kIndexName));
  }
  RETURN_IF_ERROR(text.status());
  const auto damaged = [&](const std::string& how) {
    return absl::DataLossError(
        fmt::format("{} is damaged: {}.", (folder / kIndexName).string(), how));
  };
  const std::vector<std::string> lines = absl::StrSplit(*text, '\n', absl::SkipWhitespace());
  Line head = ParseLine(lines.empty() ? "" : lines[0]);
  if (!head["recording"].is_string()) return damaged("its first line names no recording");
  if (head["format"] != kFormat) {
    return absl::InvalidArgumentError(
        fmt::format("{} is of a later release's format. Upgrade to read it.", folder.string()));
  }
  Index index{.name = head["recording"]};
  for (size_t i = 1; i < lines.size(); ++i) {
    std::optional<Entry> entry = ParseEntry(ParseLine(lines[i]));
    if (!entry) return damaged(fmt::format("line {} is no answer", i + 1));
    index.entries[entry->download.key()] = *entry;
  }
  if (head["answers"] != index.entries.size()) {
    return damaged("its first line gives another number of answers than it has");
  }
  if (head.contains("sha256") && head["sha256"] != HashOfAnswers(std::span(lines).subspan(1))) {
    return damaged("its answers do not have the `sha256` that its first line gives");
  }
  return index;
}

// Sorted by URL, so that two exports can be compared by eye.
absl::Status WriteIndex(const fs::path& folder, const Index& index) {
  std::multimap<std::string, std::string> lines;
  for (const auto& [key, entry] : index.entries) {
    std::string json;
    if (!google::protobuf::util::MessageToJsonString(entry.download, &json).ok()) {
      return absl::InternalError("cannot write the answer for " + entry.download.url());
    }
    Line line = ParseLine(json);
    line["files"] = entry.files;
    lines.emplace(entry.download.url(), line.dump());
  }
  std::vector<std::string> in_order;
  in_order.reserve(lines.size());
  for (const auto& [url, line] : lines) in_order.push_back(line);
  const Line head{{"format", kFormat},
                  {"recording", index.name},
                  {"answers", lines.size()},
                  {"sha256", HashOfAnswers(in_order)}};
  std::string text = head.dump() + "\n";
  for (const std::string& line : in_order) text += line + "\n";
  // The bodies must be on the disk before the index names them.
  const FileDescriptor any(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (syncfs(any.get()) != 0) return absl::ErrnoToStatus(errno, "cannot sync " + folder.string());
  return WriteFileAtomically(folder / kIndexName, text);
}

// Gives the earlier export's index, or a blank one, which it writes.
absl::StatusOr<Index> OpenToExport(const fs::path& folder, const std::string& name,
                                   FileDescriptor& lock) {
  std::error_code error;
  const bool is_ours =
      fs::exists(folder / kIndexName, error) ||
      (fs::exists(folder / kBodiesName, error) && fs::is_empty(folder / kBodiesName, error));
  if (!is_ours && fs::exists(folder, error) && !fs::is_empty(folder, error)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is neither empty nor an exported recording. Choose another folder.", folder.string()));
  }
  fs::create_directories(folder / kBodiesName, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot make " + folder.string());
  ASSIGN_OR_RETURN(lock, LockFile(folder / kLockName));
  absl::StatusOr<Index> index = ReadIndex(folder);
  if (absl::IsNotFound(index.status())) {
    index = Index{.name = name};
    RETURN_IF_ERROR(WriteIndex(folder, *index));
  }
  if (!index.ok() || index->name == name) return index;
  return absl::InvalidArgumentError(fmt::format("{} has the recording '{}'. Choose another folder.",
                                                folder.string(), index->name));
}

void DeleteUnnamedBodies(const fs::path& folder, const Index& index) {
  std::set<std::string> named;
  for (const auto& [key, entry] : index.entries)
    named.insert(entry.files.begin(), entry.files.end());
  std::error_code left_for_next_time;
  for (const fs::path& path : fs::directory_iterator(folder / kBodiesName, left_for_next_time)) {
    if (IsFileName(path.filename()) && !named.contains(path.filename())) {
      fs::remove(path, left_for_next_time);
    }
  }
}

// Reads every body. DataLoss if one is damaged or missing.
absl::Status CheckRecordingFolder(const fs::path& folder) {
  ASSIGN_OR_RETURN(const Index index, ReadIndex(folder));
  for (const auto& [key, entry] : index.entries) {
    uint64_t body_bytes = 0;
    for (const std::string& file : entry.files) {
      ASSIGN_OR_RETURN(const std::string bytes, ReadBody(folder, file));
      body_bytes += bytes.size();
    }
    if (body_bytes == entry.download.body_bytes()) continue;
    return absl::DataLossError(
        fmt::format("{} is damaged: the size of a body is wrong.", (folder / kIndexName).string()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<v1::Download>> ListDownloads(const Client& client,
                                                        const std::string& name) {
  std::vector<v1::Download> downloads;
  v1::ReadRecordingRequest request;
  request.set_name(name);
  while (true) {
    ASSIGN_OR_RETURN(const auto reply, client.Call(&Stub::ReadRecording, request));
    if (reply.downloads().empty()) return downloads;
    std::ranges::copy(reply.downloads(), std::back_inserter(downloads));
    request.set_after_key(downloads.back().key());
  }
}

absl::StatusOr<RecordingCopied> ExportRecording(const Client& client, const std::string& name,
                                                const fs::path& folder) {
  ASSIGN_OR_RETURN(const std::vector<v1::Download> downloads, ListDownloads(client, name));
  FileDescriptor lock;
  ASSIGN_OR_RETURN(Index index, OpenToExport(folder, name, lock));
  std::map<std::string, std::string> files;  // By piece.
  for (const auto& [key, entry] : index.entries) {
    for (size_t i = 0; const std::string& piece : entry.download.pieces())
      files[piece] = entry.files[i++];
  }

  RecordingCopied copied{.name = name, .answer_count = downloads.size()};
  const Client transfer = client.ForTransfer();
  for (const v1::Download& download : downloads) {
    Entry& entry = index.entries[download.key()] = {.download = download};
    for (const std::string& piece : download.pieces()) {
      if (!files.contains(piece) || !ReadBody(folder, files[piece]).ok()) {
        v1::ReadPieceRequest request;
        request.set_name(name);
        request.set_key(download.key());
        request.set_piece(piece);
        ASSIGN_OR_RETURN(const auto reply, transfer.Call(&Stub::ReadPiece, request));
        const std::string& file = files[piece] = FileNameOf(reply.bytes());
        if (!ReadBody(folder, file).ok()) {
          RETURN_IF_ERROR(WriteFile(folder / kBodiesName / file, reply.bytes()));
        }
        copied.copied_bytes += reply.bytes().size();
      }
      entry.files.push_back(files[piece]);
    }
  }
  RETURN_IF_ERROR(WriteIndex(folder, index));
  DeleteUnnamedBodies(folder, index);
  return copied;
}

absl::StatusOr<RecordingCopied> ImportRecording(const Client& client, const fs::path& folder,
                                                const std::string& name) {
  RETURN_IF_ERROR(CheckRecordingFolder(folder));
  ASSIGN_OR_RETURN(const Index index, ReadIndex(folder));
  RecordingCopied copied{.name = name.empty() ? index.name : name,
                         .answer_count = index.entries.size()};
  const Client transfer = client.ForTransfer();
  v1::AddToRecordingRequest add;
  add.set_name(copied.name);
  v1::WritePieceRequest write;
  for (size_t left = index.entries.size(); const auto& [key, entry] : index.entries) {
    v1::Download& download = *add.add_downloads() = entry.download;
    download.clear_pieces();
    for (const std::string& file : entry.files) {
      ASSIGN_OR_RETURN(*write.mutable_bytes(), ReadBody(folder, file));
      ASSIGN_OR_RETURN(const auto written, transfer.Call(&Stub::WritePiece, write));
      download.add_pieces(written.piece());
      write.add_earlier_pieces(written.piece());
      copied.copied_bytes += write.bytes().size();
    }
    if (--left > 0 && add.downloads_size() < kDownloadsPerCall &&
        write.earlier_pieces_size() < kPiecesPerCall) {
      continue;
    }
    ASSIGN_OR_RETURN(const auto added, transfer.Call(&Stub::AddToRecording, add));
    std::ranges::copy(added.conflicts(), std::back_inserter(copied.conflicts));
    add.clear_downloads();
    write.Clear();
  }
  return copied;
}

}  // namespace coppice::cli
