// What a store would hold if each new blob were a delta against its parent checkpoint's, before and
// after the ancestors are pruned. It applies to commit 2899357.
//
//   sizes STORE < LINEAGE
//
// lineage.py prints the lines "GENERATION DIGEST PARENT_DIGEST". Link it with libstore and zstd.

#include <absl/strings/escaping.h>
#include <zstd.h>

#include <iostream>
#include <map>
#include <set>

#include "store/delta.h"
#include "store/frame.h"
#include "store/store.h"

using namespace coppice;

namespace {

struct Stored {
  size_t whole_bytes = 0;
  size_t delta_bytes = 0;
  Hash base = kHoleHash;  // It is stored whole, so a read takes two frames at most.
  std::vector<Hash> references;
};

std::unique_ptr<Store> store;
std::map<Hash, Stored> blobs;

std::string Read(const Hash& hash) {
  return hash == kHoleHash ? "" : store->ReadBlobs({&hash, 1}).parts[0];
}

size_t DeltaBytes(const std::string& blob, const std::string& base) {
  static ZSTD_CCtx* const packer = ZSTD_createCCtx();
  std::string frame(ZSTD_compressBound(blob.size()), 0);
  ZSTD_CCtx_setParameter(packer, ZSTD_c_compressionLevel, -1);
  ZSTD_CCtx_refPrefix(packer, base.data(), base.size());
  return sizeof(Hash) +
         ZSTD_compress2(packer, frame.data(), frame.size(), blob.data(), blob.size());
}

void Add(const Hash& hash, const Hash& similar) {
  if (hash == kHoleHash || blobs.contains(hash)) return;
  const std::string blob = Read(hash);
  Stored stored;
  stored.whole_bytes = stored.delta_bytes = FrameOfBlob(blob).size();
  if (similar != kHoleHash) {
    const Hash base = blobs.at(similar).base == kHoleHash ? similar : blobs.at(similar).base;
    const size_t bytes = DeltaBytes(blob, Read(base));
    if (bytes < stored.whole_bytes)
      std::tie(stored.delta_bytes, stored.base) = std::tie(bytes, base);
  }
  const std::vector<BasedHash> references = *PairReferences(blob, Read(similar));
  for (const BasedHash& each : references) {
    Add(each.hash, each.base);
    if (each.hash != kHoleHash) stored.references.push_back(each.hash);
  }
  blobs[hash] = stored;
}

void Reach(const Hash& hash, std::set<Hash>& reached) {
  if (!reached.insert(hash).second) return;
  for (const Hash& each : blobs.at(hash).references) Reach(each, reached);
}

void Report(std::string_view what, const std::vector<Hash>& roots) {
  std::set<Hash> reached;
  for (const Hash& root : roots) Reach(root, reached);
  double whole = 0, deltas = 0, only_bases = 0;
  std::map<Hash, size_t> dependants;
  for (const Hash& hash : reached) {
    const Stored& stored = blobs.at(hash);
    whole += stored.whole_bytes;
    deltas += stored.delta_bytes;
    if (stored.base != kHoleHash && ++dependants[stored.base] == 1 &&
        !reached.contains(stored.base)) {
      only_bases += blobs.at(stored.base).whole_bytes;
    }
  }
  size_t most = 0;
  for (const auto& [base, count] : dependants) most = std::max(most, count);
  fmt::print(
      "{:28} MiB whole {:6.1f}, as deltas {:6.1f}, of which only bases {:5.1f}; {} blobs, {} "
      "bases, at most {} deltas on one\n",
      what, whole / 1048576, (deltas + only_bases) / 1048576, only_bases / 1048576, reached.size(),
      dependants.size(), most);
}

}  // namespace

int main(int, char** arguments) {
  store = *Store::Open(arguments[1]);
  const auto parse = [](const std::string& hex) {
    return *HashFromBytes(absl::HexStringToBytes(hex));
  };
  std::map<int, std::vector<Hash>> generations;
  int generation = 0;
  for (std::string digest, parent; std::cin >> generation >> digest >> parent;) {
    if (blobs.empty()) Add(generations[0].emplace_back(parse(parent)), kHoleHash);
    Add(generations[generation].emplace_back(parse(digest)), parse(parent));
  }
  const Hash environment = generations[0][0];
  std::vector<Hash> all;
  for (const auto& [number, group] : generations) all.insert(all.end(), group.begin(), group.end());
  Report("the environment alone", {environment});
  Report("nothing pruned", all);
  for (const auto& [number, group] : generations) {
    if (number > 0)
      Report(fmt::format("two kept of generation {}", number), {environment, group[0], group[1]});
  }
}
