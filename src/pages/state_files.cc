#include "pages/state_files.h"

#include <algorithm>
#include <memory>
#include <set>

#include "base/units.h"
#include "pages/merkle.h"

namespace coppice {
namespace {

uint64_t FirstDifference(const PageTree& left, const PageTree& right, PageIndex index) {
  std::array<std::byte, kPageBytes> lefts{};
  std::array<std::byte, kPageBytes> rights{};
  if (OffsetOf(index) < left.size_bytes()) left.Read(OffsetOf(index), lefts);
  if (OffsetOf(index) < right.size_bytes()) right.Read(OffsetOf(index), rights);
  return OffsetOf(index) + (std::ranges::mismatch(lefts, rights).in1 - lefts.begin());
}

// Strings are hashed and compared as trees. Their pool is a tree's if there is one, since a new
// pool takes milliseconds to fault in.
Pool& PoolFor(const StateFiles& files, std::unique_ptr<Pool>& spare) {
  for (const auto& [name, file] : files) {
    if (const auto* tree = std::get_if<PageTree>(&file)) return tree->pool();
  }
  spare = std::make_unique<Pool>();
  return *spare;
}

FileDifference Compare(Pool& pool, const std::string& name, const StateFile& left,
                       const StateFile& right) {
  FileDifference difference{name, 0, std::min(SizeOf(left), SizeOf(right))};
  const PageTree lefts = TreeOf(pool, left);
  const PageTree rights = TreeOf(pool, right);
  lefts.Diff(rights, [&](PageIndex index) {
    if (difference.differing_pages++ != 0) return;
    difference.first_offset_bytes =
        std::min(difference.first_offset_bytes, FirstDifference(lefts, rights, index));
  });
  return difference;
}

}  // namespace

Hash Digest(const StateFiles& files) {
  std::unique_ptr<Pool> spare;
  Pool& pool = PoolFor(files, spare);
  Manifest manifest;
  for (const auto& [name, file] : files) {
    const PageTree tree = TreeOf(pool, file);
    manifest.push_back({name, SizeOf(file), HashOf(tree.pool(), tree.root())});
  }
  return HashOfBlob(ManifestBlob(manifest));
}

std::vector<FileDifference> Diff(const StateFiles& left, const StateFiles& right) {
  std::set<std::string> names;
  for (const auto& [name, file] : left) names.insert(name);
  for (const auto& [name, file] : right) names.insert(name);
  std::unique_ptr<Pool> spare;
  Pool& pool = PoolFor(left, spare);

  std::vector<FileDifference> differences;
  const StateFile missing;
  for (const std::string& name : names) {
    const StateFile& lefts = left.contains(name) ? left.at(name) : missing;
    const StateFile& rights = right.contains(name) ? right.at(name) : missing;
    FileDifference difference = Compare(pool, name, lefts, rights);
    if (difference.differing_pages != 0 || SizeOf(lefts) != SizeOf(rights) ||
        left.contains(name) != right.contains(name)) {
      differences.push_back(std::move(difference));
    }
  }
  return differences;
}

uint64_t SizeOf(const StateFile& file) {
  const auto* tree = std::get_if<PageTree>(&file);
  return tree != nullptr ? tree->size_bytes() : std::get<std::string>(file).size();
}

std::string BytesOf(const StateFile& file) {
  const auto* tree = std::get_if<PageTree>(&file);
  if (tree == nullptr) return std::get<std::string>(file);
  std::string bytes(tree->size_bytes(), '\0');
  tree->Read(0, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

PageTree TreeOf(Pool& pool, const StateFile& file) {
  const auto* tree = std::get_if<PageTree>(&file);
  return tree != nullptr ? *tree : TreeOfBytes(pool, std::get<std::string>(file));
}

PageTree TreeOfBytes(Pool& pool, std::string_view bytes) {
  PageTree tree(pool, PagesFor(bytes.size()));
  tree.Write(0, AsBytes(bytes));
  return tree;
}

}  // namespace coppice
