#include "store/checkpoints.h"

#include <algorithm>

#include "base/units.h"
#include "page_files/page_files.h"
#include "pages/pager.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr char kBytesName[] = "bytes";
constexpr uint64_t kBytesInRam = 16_MiB;  // Of a string that is read or written in pieces.

// A pool that trees pass through on their way to or from a store.
struct Passage {
  explicit Passage(BlobStore& store) : pager(pool, store) {}

  BetweenBatches Evicting() {
    return [this](const PageTree&) {
      pager.Evict(UINT64_MAX);
      return absl::OkStatus();
    };
  }
  BetweenBatches Spilling() {
    return [this](const PageTree& tree) {
      RETURN_IF_ERROR(pager.Save({{"so far", tree}}).status());
      return Evicting()(tree);
    };
  }

  Pool pool;
  Pager pager;
};

}  // namespace

absl::StatusOr<Hash> ImportFiles(BlobStore& store,
                                 const std::map<std::string, fs::path>& paths) try {
  Passage passage(store);
  StateFiles files;
  for (const auto& [name, path] : paths) {
    ASSIGN_OR_RETURN(files[name], ReadStateFile(passage.pool, path, passage.Spilling()));
  }
  return passage.pager.Save(files);
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<Hash> ImportFolder(BlobStore& store, const fs::path& folder) try {
  Passage passage(store);
  ASSIGN_OR_RETURN(const StateFiles files,
                   ReadStateFiles(passage.pool, folder, passage.Spilling()));
  return passage.pager.Save(files);
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::Status ExportFolder(BlobStore& store, const Hash& checkpoint, const fs::path& folder) try {
  Passage passage(store);
  ASSIGN_OR_RETURN(const StateFiles files, passage.pager.Open(checkpoint));
  return WriteStateFiles(files, folder, passage.Evicting());
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::Status ExportPieces(BlobStore& store, const Hash& checkpoint,
                          const std::function<absl::Status(const FilePiece&)>& visit,
                          std::string_view first_name) try {
  Passage passage(store);
  ASSIGN_OR_RETURN(const StateFiles files, passage.pager.Open(checkpoint));
  for (const auto& named : files) {
    if (named.first < first_name) continue;
    const auto visit_run = [&](uint64_t offset_bytes, std::string_view bytes) {
      return visit({named.first, SizeOf(named.second), offset_bytes, bytes});
    };
    const auto* tree = std::get_if<PageTree>(&named.second);
    RETURN_IF_ERROR(visit_run(0, tree != nullptr ? "" : std::get<std::string>(named.second)));
    if (tree != nullptr) RETURN_IF_ERROR(ForEachRun(*tree, visit_run, passage.Evicting()));
  }
  return absl::OkStatus();
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<Manifest> ReadManifest(BlobStore& store, const Hash& checkpoint) {
  ASSIGN_OR_RETURN(const std::vector<std::string> blobs, store.Get({&checkpoint, 1}));
  if (blobs.size() != 1 || HashOfBlob(blobs[0]) != checkpoint) {
    return absl::DataLossError(fmt::format("blob {} is missing or damaged", ToHex(checkpoint)));
  }
  return ParseManifest(blobs[0]);
}

absl::StatusOr<uint64_t> BytesHeldToOpen(BlobStore& store, const Hash& checkpoint) {
  ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(store, checkpoint));
  uint64_t total_bytes = 0;
  for (const ManifestFile& file : manifest) {
    if (!IsWholePages(file.size_bytes)) total_bytes += file.size_bytes;
  }
  return total_bytes;
}

absl::StatusOr<Hash> PutBytes(BlobStore& store, std::string bytes) {
  StateFiles files;
  files.emplace(kBytesName, std::move(bytes));
  return Passage(store).pager.Save(files);
}

absl::StatusOr<std::string> GetBytes(BlobStore& store, const Hash& checkpoint) try {
  Passage passage(store);
  ASSIGN_OR_RETURN(const StateFiles files, passage.pager.Open(checkpoint));
  if (!files.contains(kBytesName)) {
    return absl::InvalidArgumentError(fmt::format("{} is not a byte string", ToHex(checkpoint)));
  }
  return BytesOf(files.at(kBytesName));
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

struct BytesWriter::State {
  State(BlobStore& store, uint64_t size_bytes)
      : passage(store), tree(passage.pool, PagesFor(size_bytes)) {}

  Passage passage;
  PageTree tree;
  uint64_t written_bytes = 0;
  uint64_t spilled_bytes = 0;
};

BytesWriter::BytesWriter(BlobStore& store, uint64_t size_bytes)
    : store_(store), size_bytes_(size_bytes) {}
BytesWriter::~BytesWriter() = default;

absl::Status BytesWriter::Append(std::string_view piece) try {
  if (state_ == nullptr) state_ = std::make_unique<State>(store_, size_bytes_);
  if (!IsWholePages(size_bytes_) || piece.size() > size_bytes_ - state_->written_bytes) {
    return absl::InternalError("a byte string does not fit its pages");
  }
  state_->tree.Write(state_->written_bytes, AsBytes(piece));
  state_->written_bytes += piece.size();
  if (state_->written_bytes < state_->spilled_bytes + kBytesInRam) return absl::OkStatus();
  state_->spilled_bytes = state_->written_bytes;
  return state_->passage.Spilling()(state_->tree);
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<Hash> BytesWriter::Finish() {
  if (state_ == nullptr || state_->written_bytes != size_bytes_) {
    return absl::InternalError("a byte string is shorter than was announced");
  }
  return state_->passage.pager.Save({{kBytesName, state_->tree}});
}

struct BytesReader::State {
  explicit State(BlobStore& store) : passage(store) {}

  Passage passage;
  std::optional<Hash> opened;
  StateFile file;
  uint64_t unevicted_bytes = 0;
};

BytesReader::BytesReader(BlobStore& store) : store_(store) {}
BytesReader::~BytesReader() = default;

absl::StatusOr<std::string> BytesReader::Read(const Hash& checkpoint, uint64_t offset_bytes,
                                              uint64_t max_bytes) try {
  if (state_ == nullptr) state_ = std::make_unique<State>(store_);
  if (state_->opened != checkpoint) {
    ASSIGN_OR_RETURN(StateFiles files, state_->passage.pager.Open(checkpoint));
    if (!files.contains(kBytesName)) {
      return absl::InvalidArgumentError(fmt::format("{} is not a byte string", ToHex(checkpoint)));
    }
    state_->file = std::move(files.at(kBytesName));
    state_->opened = checkpoint;
  }
  const uint64_t size_bytes = SizeOf(state_->file);
  if (offset_bytes >= size_bytes) return "";
  const auto* tree = std::get_if<PageTree>(&state_->file);
  if (tree == nullptr) return std::get<std::string>(state_->file).substr(offset_bytes, max_bytes);

  std::string bytes(std::min(max_bytes, size_bytes - offset_bytes), '\0');
  tree->Read(offset_bytes, std::as_writable_bytes(std::span(bytes)));
  state_->unevicted_bytes += bytes.size();
  if (state_->unevicted_bytes >= kBytesInRam) {
    state_->unevicted_bytes = 0;
    state_->passage.pager.Evict(UINT64_MAX);
  }
  return bytes;
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

}  // namespace coppice
