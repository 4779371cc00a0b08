// Making and applying diffs (Pager::MakeDiff).
//
// A diff has the files that it stands for, but in each tree NAME some pages have been put back to
// the base's. Those pages are in the file +diff/NAME, and +dictionary/NAME is the tree that they
// were compressed against. +diff/NAME is a DiffHeader and then chunks. Each is a ChunkHeader and
// two zstd frames: the gaps between its pages' indexes, and the pages, whose prefix is the
// dictionary's pages at the same indexes.

#include <absl/container/flat_hash_map.h>
#include <zstd.h>

#include <algorithm>
#include <future>

#include "base/invariant.h"
#include "base/thread_role.h"
#include "base/units.h"
#include "base/watchdog.h"
#include "pages/merkle.h"
#include "pages/pager.h"

namespace coppice {
namespace {

constexpr std::string_view kDiffFolder = "+diff/";
constexpr size_t kPagesInChunk = 256;
constexpr int kDiffCompressionLevel = 3;
// A page must be able to reach the dictionary's, which lies a whole chunk before it.
constexpr int kDiffWindowLog = 22;

struct DiffHeader {
  Hash tree;  // The RootHash that applying it must give.
  uint64_t chunks;
};
struct ChunkHeader {
  uint32_t pages;
  uint32_t gaps_bytes;
  uint32_t pages_bytes;
};

std::string DiffName(const std::string& name) { return std::string(kDiffFolder) + name; }
std::string DictionaryName(const std::string& name) { return "+dictionary/" + name; }

absl::Status BadDiff() { return absl::InvalidArgumentError("a diff does not give its tree"); }

const PageTree* FindTree(const StateFiles& files, const std::string& name) {
  const auto found = files.find(name);
  return found == files.end() ? nullptr : std::get_if<PageTree>(&found->second);
}

// Reads a page without counting as a use of it.
void CopyPage(Pool& pool, Node* page, std::byte* out) {
  if (page == nullptr) return void(std::memset(out, 0, kPageBytes));
  const Pool::Access access(pool);
  std::array<std::byte, kPageBytes> scratch;
  std::memcpy(out, pool.BytesOf(*page, scratch).data(), kPageBytes);
}

bool IsNoise(const std::byte* page, const std::byte* similar) {
  size_t telling_bytes = 0;
  for (size_t line = 0; line < kPageBytes && telling_bytes < kPageBytes / 16; line += 128) {
    uint8_t in_line = 0;
    for (size_t i = line; i < line + 128; ++i)
      in_line += (page[i] == std::byte{0}) | (page[i] == similar[i]);
    telling_bytes += in_line;
  }
  return telling_bytes < kPageBytes / 16;
}

class ChunkWriter {
 public:
  ChunkWriter() {
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kDiffCompressionLevel);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kDiffWindowLog);
  }

  // False if the page is left out, because it would hardly shrink.
  bool Add(Pool& pool, uint64_t index, Node* page, Node* similar) {
    const size_t offset = gaps_.size() * kPageBytes;
    CopyPage(pool, page, &pages_[offset]);
    CopyPage(pool, similar, &prefix_[offset]);
    if (IsNoise(&pages_[offset], &prefix_[offset])) return false;
    gaps_.push_back(index - std::exchange(last_index_, index));
    if (gaps_.size() == kPagesInChunk) EndChunk();
    return true;
  }

  std::string Finish(const Hash& tree) {
    if (!gaps_.empty()) EndChunk();
    const DiffHeader header{tree, chunks_};
    std::memcpy(bytes_.data(), &header, sizeof header);
    return std::move(bytes_);
  }

 private:
  void EndChunk() {
    const size_t start = bytes_.size(), size = gaps_.size() * kPageBytes;
    ChunkHeader header{.pages = static_cast<uint32_t>(gaps_.size())};
    bytes_.resize(start + sizeof header);
    header.gaps_bytes = AppendFrame(std::as_bytes(std::span(gaps_)));
    ZSTD_CCtx_refPrefix(context_.get(), prefix_.data(), size);
    header.pages_bytes = AppendFrame(std::span(pages_).first(size));
    std::memcpy(&bytes_[start], &header, sizeof header);
    gaps_.clear();
    ++chunks_;
  }

  uint32_t AppendFrame(std::span<const std::byte> bytes) {
    const size_t size =
        ZSTD_compress2(context_.get(), frame_.data(), frame_.size(), bytes.data(), bytes.size());
    INVARIANT(!ZSTD_isError(size));
    bytes_.append(frame_.data(), size);
    return size;
  }

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::vector<std::byte> pages_ = std::vector<std::byte>(kPagesInChunk * kPageBytes);
  std::vector<std::byte> prefix_ = pages_;
  std::vector<char> frame_ = std::vector<char>(ZSTD_compressBound(pages_.size()));
  std::vector<uint64_t> gaps_;
  uint64_t last_index_ = 0;
  uint64_t chunks_ = 0;
  std::string bytes_ = std::string(sizeof(DiffHeader), '\0');
};

// Its methods are false if the diff is malformed.
class ChunkReader {
 public:
  explicit ChunkReader(const PageTree& diff) : diff_(diff) {}

  template <typename Header>
  bool Read(Header& header) {
    if (!ReadBytes(sizeof header)) return false;
    std::memcpy(&header, bytes_.data(), sizeof header);
    return true;
  }

  bool ReadFrame(size_t size, std::span<const std::byte> prefix, std::span<std::byte> out) {
    ZSTD_DCtx_refPrefix(context_.get(), prefix.data(), prefix.size());
    return ReadBytes(size) && ZSTD_decompressDCtx(context_.get(), out.data(), out.size(),
                                                  bytes_.data(), size) == out.size();
  }

 private:
  bool ReadBytes(size_t size) {
    if (size > diff_.size_bytes() - offset_) return false;
    bytes_.resize(size);
    diff_.Read(std::exchange(offset_, offset_ + size), bytes_);
    return true;
  }

  const PageTree& diff_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  uint64_t offset_ = 0;
  std::vector<std::byte> bytes_;
};

}  // namespace

struct Pager::NewPage {
  HeldNode node;
  uint64_t index;
};

// A level at a time, so that the base's branches come from the store in batches.
std::vector<Pager::NewPage> Pager::NewPages(const PageTree& tree, const PageTree& base,
                                            size_t max_nodes) {
  std::vector<NewPage> nodes;
  std::vector<HeldNode> bases;
  const auto add = [&](Node* node, Node* old, uint64_t number) {
    if (HashOf(pool_, node) == HashOf(pool_, old) || nodes.size() == max_nodes) return;
    if (node != nullptr && (node->Is(Node::kStored) || !node->IsInRam())) return;
    nodes.push_back({{pool_, Pool::Acquire(node)}, number});
    bases.emplace_back(pool_, Pool::Acquire(old));
  };
  add(tree.root(), base.root(), 0);
  for (int level = PageTree::HeightFor(tree.page_count()); level > 0; --level) {
    FetchAbsent(bases);
    const std::vector<NewPage> above = std::exchange(nodes, {});
    const std::vector<HeldNode> bases_above = std::exchange(bases, {});
    for (size_t i = 0; i < above.size(); ++i) {
      const HeldChildren children(pool_, above[i].node.get());
      const HeldChildren old(pool_, bases_above[i].get());
      for (uint64_t slot = 0; slot < kFanout; ++slot) {
        if (children[slot] != old[slot])
          add(children[slot], old[slot], above[i].index * kFanout + slot);
      }
    }
  }
  return nodes;
}

std::vector<HeldNode> Pager::FetchPages(const PageTree& tree, std::span<const uint64_t> indexes) {
  std::vector<HeldNode> nodes;
  nodes.reserve(indexes.size());
  for (size_t i = 0; i < indexes.size(); ++i) nodes.emplace_back(pool_, Pool::Acquire(tree.root()));
  for (int level = PageTree::HeightFor(tree.page_count()); level > 0; --level) {
    FetchAbsent(nodes);
    const Pool::Access access(pool_);
    for (size_t i = 0; const HeldNode& above : std::exchange(nodes, {})) {
      const uint64_t slot = SlotOf(PageIndex{indexes[i++]}, level);
      Node* child = above.get() == nullptr ? nullptr : pool_.ChildrenOf(*above.get())[slot].load();
      nodes.emplace_back(pool_, Pool::Acquire(child));
    }
  }
  FetchAbsent(nodes);
  return nodes;
}

StateFiles Pager::MakeDiff(const StateFiles& files, const StateFiles& base,
                           const StateFiles& dictionary, size_t max_pages) {
  std::map<std::string, std::vector<NewPage>> changed;
  absl::flat_hash_map<Hash, int> places;
  std::vector<uint16_t> ages;
  for (const auto& [name, file] : files) {
    const PageTree* tree = std::get_if<PageTree>(&file);
    const auto fits = [&](const PageTree* other) {
      return other != nullptr && other->page_count() == tree->page_count();
    };
    if (tree == nullptr || !fits(FindTree(base, name)) || !fits(FindTree(dictionary, name)))
      continue;
    // A guest can put one page in millions of places, so the walk is bounded too.
    for (const NewPage& page :
         changed[name] = NewPages(*tree, *FindTree(base, name), 4 * max_pages)) {
      if (HashOf(pool_, page.node.get()) == kHoleHash) continue;
      ++places[page.node->hash];
      ages.push_back(AgeOf(*page.node.get()));
    }
  }
  // What has long been unused is likely to be the same next time, when a blob need not cross again.
  std::ranges::sort(ages);
  const uint16_t max_age = ages.size() > max_pages ? ages[max_pages] : UINT16_MAX;
  const auto is_wanted = [&](Node* page) {
    return HashOf(pool_, page) == kHoleHash || (places[page->hash] == 1 && AgeOf(*page) <= max_age);
  };

  StateFiles diff = files;
  for (const auto& [name, pages] : changed) {
    std::vector<Node*> nodes;
    std::vector<uint64_t> indexes;
    for (const NewPage& page : pages) {
      if (!is_wanted(page.node.get()) || nodes.size() == max_pages) continue;
      nodes.push_back(page.node.get());
      indexes.push_back(page.index);
    }
    if (nodes.empty()) continue;
    const PageTree& old = *FindTree(base, name);
    const std::vector<HeldNode> similar = FetchPages(*FindTree(dictionary, name), indexes);
    auto& rest = std::get<PageTree>(diff.at(name));
    ChunkWriter writer;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (!writer.Add(pool_, indexes[i], nodes[i], similar[i].get())) continue;
      rest.ShareFrom(old, PageIndex{indexes[i]}, PageIndex{indexes[i]});
      --max_pages;
    }
    diff.emplace(DiffName(name),
                 TreeOfBytes(pool_, writer.Finish(FindTree(files, name)->RootHash())));
    diff.emplace(DictionaryName(name), dictionary.at(name));
  }
  return diff;
}

absl::Status Pager::ApplyDiffTo(PageTree& tree, const PageTree& diff,
                                const PageTree& dictionary) try {
  Warm(std::array{&diff}, {});
  ChunkReader reader(diff);
  DiffHeader header;
  if (dictionary.page_count() != tree.page_count() || !reader.Read(header)) return BadDiff();
  std::vector<std::byte> prefix, pages;
  for (uint64_t chunk = 0, index = 0; chunk < header.chunks; ++chunk) {
    ChunkHeader sizes;
    if (!reader.Read(sizes) || sizes.pages > kPagesInChunk) return BadDiff();
    std::vector<uint64_t> indexes(sizes.pages);
    if (!reader.ReadFrame(sizes.gaps_bytes, {}, std::as_writable_bytes(std::span(indexes)))) {
      return BadDiff();
    }
    for (uint64_t& each : indexes) {
      each = index += each;
      if (index >= tree.page_count()) return BadDiff();
    }
    prefix.resize(sizes.pages * kPageBytes);
    pages.resize(prefix.size());
    for (size_t i = 0; const HeldNode& similar : FetchPages(dictionary, indexes)) {
      CopyPage(pool_, similar.get(), &prefix[i++ * kPageBytes]);
    }
    if (!reader.ReadFrame(sizes.pages_bytes, prefix, pages)) return BadDiff();
    for (size_t i = 0; i < indexes.size(); ++i) {
      tree.Discard(PageIndex{indexes[i]}, 1);  // Or the write would first fetch the old page.
      tree.Write(indexes[i] * kPageBytes, std::span(pages).subspan(i * kPageBytes, kPageBytes));
    }
  }
  return tree.RootHash() == header.tree ? absl::OkStatus() : BadDiff();
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::StatusOr<StateFiles> Pager::ApplyDiff(StateFiles files, int threads) {
  std::vector<std::string> names;
  for (const auto& [name, file] : files) {
    if (name.starts_with(kDiffFolder)) names.push_back(name.substr(kDiffFolder.size()));
  }
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> absl::Status {
    TakeRole(ThreadRole::kGuests);
    WatchThisThread("applying a diff", SignOfLife::kCpuTime);
    for (size_t i = next++; i < names.size(); i = next++) {
      const PageTree* diff = FindTree(files, DiffName(names[i]));
      const PageTree* dictionary = FindTree(files, DictionaryName(names[i]));
      if (diff == nullptr || dictionary == nullptr || FindTree(files, names[i]) == nullptr) {
        return BadDiff();
      }
      RETURN_IF_ERROR(ApplyDiffTo(std::get<PageTree>(files.at(names[i])), *diff, *dictionary));
    }
    return absl::OkStatus();
  };
  std::vector<std::future<absl::Status>> workers(std::min<size_t>(threads, names.size()));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  absl::Status status;
  for (auto& worker : workers) status.Update(worker.get());
  RETURN_IF_ERROR(status);
  for (const std::string& name : names) {
    files.erase(DiffName(name));
    files.erase(DictionaryName(name));
  }
  return files;
}

}  // namespace coppice
