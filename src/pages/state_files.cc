#include "pages/state_files.h"

#include <algorithm>
#include <memory>
#include <set>

#include "base/units.h"
#include "pages/hash.h"

namespace coppice {
namespace {

// Strings are compared as trees, so that there is one way to compare.
PageTree AsTree(Pool& scratch, const StateFile& file) {
  const auto* tree = std::get_if<PageTree>(&file);
  return tree != nullptr ? *tree : TreeOfBytes(scratch, std::get<std::string>(file));
}

uint64_t FirstDifference(const PageTree& left, const PageTree& right, PageIndex index) {
  std::array<std::byte, kPageBytes> lefts{};
  std::array<std::byte, kPageBytes> rights{};
  if (OffsetOf(index) < left.size_bytes()) left.Read(OffsetOf(index), lefts);
  if (OffsetOf(index) < right.size_bytes()) right.Read(OffsetOf(index), rights);
  return OffsetOf(index) + (std::ranges::mismatch(lefts, rights).in1 - lefts.begin());
}

Pool* PoolOf(const StateFile& file) {
  const auto* tree = std::get_if<PageTree>(&file);
  return tree != nullptr ? &tree->pool() : nullptr;
}

FileDifference Compare(Pool& pool, const std::string& name, const StateFile& left,
                       const StateFile& right) {
  FileDifference difference{name, 0, std::min(SizeOf(left), SizeOf(right))};
  const PageTree lefts = AsTree(pool, left);
  const PageTree rights = AsTree(pool, right);
  lefts.Diff(rights, [&](PageIndex index) {
    if (difference.differing_pages++ != 0) return;
    difference.first_offset_bytes =
        std::min(difference.first_offset_bytes, FirstDifference(lefts, rights, index));
  });
  return difference;
}

}  // namespace

Hash Digest(const StateFiles& files) {
  std::string listing;
  for (const auto& [name, file] : files) {
    const auto* tree = std::get_if<PageTree>(&file);
    listing += HashBytes(Sha256(AsBytes(name)));
    listing += tree != nullptr ? 't' : 's';
    listing += HashBytes(tree != nullptr ? tree->RootHash()
                                         : Sha256(AsBytes(std::get<std::string>(file))));
  }
  return Sha256(AsBytes(listing));
}

std::vector<FileDifference> Diff(const StateFiles& left, const StateFiles& right) {
  std::set<std::string> names;
  Pool* pool = nullptr;
  for (const StateFiles* files : {&left, &right}) {
    for (const auto& [name, file] : *files) {
      names.insert(name);
      if (pool == nullptr) pool = PoolOf(file);
    }
  }
  const auto scratch = pool == nullptr ? std::make_unique<Pool>() : nullptr;
  if (pool == nullptr) pool = scratch.get();

  std::vector<FileDifference> differences;
  const StateFile missing;
  for (const std::string& name : names) {
    const StateFile& lefts = left.contains(name) ? left.at(name) : missing;
    const StateFile& rights = right.contains(name) ? right.at(name) : missing;
    FileDifference difference = Compare(*pool, name, lefts, rights);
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

PageTree TreeOfBytes(Pool& pool, std::string_view bytes) {
  PageTree tree(pool, PagesFor(bytes.size()));
  tree.Write(0, AsBytes(bytes));
  return tree;
}

}  // namespace coppice
