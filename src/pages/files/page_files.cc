#include "page_files/page_files.h"

#include <fcntl.h>

#include <algorithm>
#include <vector>

#include "base/file.h"
#include "base/open_file.h"
#include "base/units.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBufferBytes = 256_KiB;
constexpr uint64_t kBatchBytes = 8_MiB;

// Calls a BetweenBatches when its turn comes.
class Batches {
 public:
  Batches(const BetweenBatches& between, const PageTree& tree) : between_(between), tree_(tree) {}

  absl::Status Add(uint64_t bytes) {
    bytes_ += bytes;
    if (bytes_ < kBatchBytes || !between_) return absl::OkStatus();
    bytes_ = 0;
    return between_(tree_);
  }

 private:
  const BetweenBatches& between_;
  const PageTree& tree_;
  uint64_t bytes_ = 0;
};

absl::StatusOr<uint64_t> SizeOfFile(const fs::path& path) {
  // Opening a named pipe would otherwise wait for a writer.
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY | O_NONBLOCK));
  return file.Size();
}

absl::Status TooLarge(const fs::path& path, uint64_t size_bytes, uint64_t limit_bytes) {
  return absl::InvalidArgumentError(
      fmt::format("{} has {} bytes, and the limit is {}", path.string(), size_bytes, limit_bytes));
}

bool StaysInside(const fs::path& name) {
  return name.is_relative() && std::find(name.begin(), name.end(), "..") == name.end();
}

}  // namespace

absl::StatusOr<PageTree> LoadTree(Pool& pool, const fs::path& path, const BetweenBatches& between) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, SizeOfFile(path));
  if (PagesFor(size_bytes) > PageTree::kMaxPages) {
    return TooLarge(path, size_bytes, PageTree::kMaxPages * kPageBytes);
  }
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY));
  PageTree tree(pool, PagesFor(size_bytes));
  Batches batches(between, tree);
  std::vector<std::byte> buffer(kBufferBytes);
  for (auto offset = file.NextData(0); offset && *offset < size_bytes;) {
    const auto piece = std::span(buffer).first(std::min(kBufferBytes, size_bytes - *offset));
    RETURN_IF_ERROR(file.ReadAt(*offset, piece));
    tree.Write(*offset, piece);
    RETURN_IF_ERROR(batches.Add(piece.size()));
    offset = file.NextData(*offset + piece.size());
  }
  return tree;
}

absl::Status SaveTree(const PageTree& tree, const fs::path& path, const BetweenBatches& between) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.Resize(tree.size_bytes()));
  const auto write = [&](uint64_t offset_bytes, std::string_view bytes) {
    return file.WriteAt(offset_bytes, AsBytes(bytes));
  };
  return ForEachRun(tree, write, between);
}

absl::Status ForEachRun(const PageTree& tree, const VisitRun& visit,
                        const BetweenBatches& between) {
  Batches batches(between, tree);
  absl::Status status;
  std::string run;
  uint64_t run_offset = 0;
  const auto flush = [&] {
    if (status.ok() && !run.empty()) status = visit(run_offset, run);
    status.Update(batches.Add(run.size()));
    run.clear();
  };
  tree.ForEachPage([&](PageIndex index, std::span<const std::byte> bytes) {
    if (!status.ok()) return;
    if (OffsetOf(index) != run_offset + run.size() || run.size() == kBufferBytes) {
      flush();
      run_offset = OffsetOf(index);
    }
    run += AsText(bytes);
  });
  flush();
  return status;
}

absl::StatusOr<StateFile> ReadStateFile(Pool& pool, const fs::path& path,
                                        const BetweenBatches& between) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, SizeOfFile(path));
  if (IsWholePages(size_bytes)) return LoadTree(pool, path, between);
  if (size_bytes > kMaxStringFileBytes) return TooLarge(path, size_bytes, kMaxStringFileBytes);
  return ReadFile(path);
}

absl::StatusOr<StateFiles> ReadStateFiles(Pool& pool, const fs::path& folder,
                                          const BetweenBatches& between) {
  StateFiles files;
  uint64_t string_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (std::error_code ignored; entry->is_directory(ignored)) continue;
    if (files.size() == kMaxStateFiles) {
      return absl::InvalidArgumentError(
          fmt::format("{} has more than {} files", folder.string(), kMaxStateFiles));
    }
    ASSIGN_OR_RETURN(StateFile file, ReadStateFile(pool, entry->path(), between));
    // These stay in memory, and a sparse one costs its sender nothing.
    string_bytes += std::holds_alternative<std::string>(file) ? SizeOf(file) : 0;
    if (string_bytes > 2 * kMaxStringFileBytes) {
      return TooLarge(folder, string_bytes, 2 * kMaxStringFileBytes);
    }
    files.emplace(entry->path().lexically_relative(folder), std::move(file));
  }
  if (error) return FileError(error.value(), "list", folder);
  return files;
}

uint64_t BytesHeldToRead(const fs::path& folder) {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    std::error_code not_a_file;
    const uint64_t size_bytes = entry->file_size(not_a_file);
    // One that is too long is refused unread.
    if (not_a_file || IsWholePages(size_bytes) || size_bytes > kMaxStringFileBytes) continue;
    total_bytes += size_bytes;
  }
  return total_bytes;
}

absl::Status WriteStateFiles(const StateFiles& files, const fs::path& folder,
                             const BetweenBatches& between) {
  for (const auto& [name, file] : files) {
    if (!StaysInside(name)) {
      return absl::InvalidArgumentError(fmt::format("\"{}\" is not a name for a state file", name));
    }
    const auto* tree = std::get_if<PageTree>(&file);
    RETURN_IF_ERROR(WriteFile(folder / name, tree != nullptr ? "" : std::get<std::string>(file)));
    if (tree != nullptr) RETURN_IF_ERROR(SaveTree(*tree, folder / name, between));
  }
  return absl::OkStatus();
}

}  // namespace coppice
