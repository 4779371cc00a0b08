// Compares ways to compress the blobs that a child's checkpoint has and its parent's lacks.
//
//   page_codecs STORE PARENT_DIGEST CHILD_DIGEST
//
// Link it with libstore and zstd.

#include <absl/strings/escaping.h>
#include <zstd.h>

#include <ctime>
#include <set>

#include "store/store.h"

using namespace coppice;

namespace {

struct Pair {
  std::string blob;
  std::string base;  // What the parent has at the same place, if anything.
};

std::unique_ptr<Store> store;
std::set<Hash> seen;
std::vector<Pair> pairs;

std::string Read(const Hash& hash) {
  return hash == kHoleHash ? "" : store->ReadBlobs({&hash, 1}).parts[0];
}

std::vector<Hash> Slots(const std::string& blob) {
  if (blob.empty() || blob[0] == 0) return {};
  return blob[0] == '\xff' ? *ReferencesOf(blob) : HashesFromBytes(blob.substr(1));
}

void Walk(const Hash& hash, const Hash& base, bool keep) {
  if (hash == kHoleHash || !seen.insert(hash).second) return;
  const Pair pair{Read(hash), Read(base)};
  const std::vector<Hash> slots = Slots(pair.blob), bases = Slots(pair.base);
  if (keep) pairs.push_back(pair);
  for (size_t i = 0; i < slots.size(); ++i) {
    Walk(slots[i], i < bases.size() ? bases[i] : kHoleHash, keep);
  }
}

double Now() { return 1e6 * std::clock() / CLOCKS_PER_SEC; }

// `batch` blobs make one frame, whose prefix is their bases if `with_bases`.
void Zstd(size_t batch, bool with_bases, int level, int hash_log = 0, int min_match = 0) {
  ZSTD_CCtx* packer = ZSTD_createCCtx();
  ZSTD_DCtx* unpacker = ZSTD_createDCtx();
  ZSTD_CCtx_setParameter(packer, ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(packer, ZSTD_c_hashLog, hash_log);
  ZSTD_CCtx_setParameter(packer, ZSTD_c_minMatch, min_match);
  std::vector<Pair> inputs;
  for (size_t i = 0; i < pairs.size(); ++i) {
    if (i % batch == 0) inputs.emplace_back();
    inputs.back().blob += pairs[i].blob;
    if (with_bases) inputs.back().base += pairs[i].base;
  }
  std::vector<std::string> frames;
  std::string out(8 << 20, 0);
  size_t bytes = 0;
  const double began = Now();
  for (const auto& [blob, base] : inputs) {
    if (!base.empty()) ZSTD_CCtx_refPrefix(packer, base.data(), base.size());
    const size_t size = ZSTD_compress2(packer, out.data(), out.size(), blob.data(), blob.size());
    bytes += frames.emplace_back(out, 0, size).size();
  }
  const double packed = Now();
  for (size_t i = 0; i < inputs.size(); ++i) {
    ZSTD_decompress_usingDict(unpacker, out.data(), out.size(), frames[i].data(), frames[i].size(),
                              inputs[i].base.data(), inputs[i].base.size());
    if (!out.starts_with(inputs[i].blob)) abort();
  }
  fmt::print(
      "zstd {:3} batch {:3} bases {:d} hash_log {:2} min_match {}: {:5.1f} MiB, {:4.1f} + "
      "{:3.1f} us\n",
      level, batch, with_bases, hash_log, min_match, bytes / 1048576.0,
      (packed - began) / pairs.size(), (Now() - packed) / pairs.size());
}

}  // namespace

int main(int, char** arguments) {
  store = *Store::Open(arguments[1]);
  const Hash parent = *HashFromBytes(absl::HexStringToBytes(arguments[2]));
  Walk(parent, kHoleHash, false);
  Walk(*HashFromBytes(absl::HexStringToBytes(arguments[3])), parent, true);
  size_t branches = 0, based = 0;
  for (const Pair& pair : pairs) branches += pair.blob[0] != 0, based += !pair.base.empty();
  fmt::print("{} blobs, {} branches, {} with a base\n", pairs.size(), branches, based);

  for (const int level : {1, -1, -3, -7, -15}) Zstd(1, false, level);
  for (const int level : {-1, -3}) Zstd(1, false, level, 10, 7), Zstd(1, false, level, 11, 6);
  for (const int level : {3, 1, -1}) Zstd(1, true, level);
  for (const int level : {3, 1, -1}) Zstd(256, false, level);
  for (const size_t batch : {16, 64, 256}) {
    for (const int level : {5, 3, 2, 1, -1}) Zstd(batch, true, level);
    Zstd(batch, true, 1, 17);
  }
}
