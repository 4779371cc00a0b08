// What a standby costs with one base or another, and what other encodings would save.
//
//   standby_bases STORE CUT_DIGEST BASE_DIGEST [DIGEST...]
//
// The receiver has the base, and any further cuts that are named. Link it with libstore and zstd.

#include <absl/strings/escaping.h>
#include <zstd.h>

#include <cstring>
#include <set>

#include "store/store.h"

using namespace coppice;

namespace {

struct Pair {
  std::string blob;
  std::string base;
};
using Pairs = std::vector<Pair>;

std::unique_ptr<Store> store;
std::set<Hash> seen;

std::string Read(const Hash& hash) {
  return hash == kHoleHash ? "" : store->ReadBlobs({&hash, 1}).parts[0];
}

std::vector<Hash> Slots(const std::string& blob) {
  if (blob.empty() || blob[0] == 0) return {};
  return blob[0] == '\xff' ? *ReferencesOf(blob) : HashesFromBytes(blob.substr(1));
}

void Walk(const Hash& hash, const Hash& base, Pairs* lacking) {
  if (hash == kHoleHash || !seen.insert(hash).second) return;
  const Pair pair{Read(hash), Read(base)};
  const std::vector<Hash> slots = Slots(pair.blob), bases = Slots(pair.base);
  if (lacking != nullptr) lacking->push_back(pair);
  for (size_t i = 0; i < slots.size(); ++i) {
    Walk(slots[i], i < bases.size() ? bases[i] : kHoleHash, lacking);
  }
}

// `batch` blobs make one frame. Large batches are searched for long matches.
double Mib(const Pairs& pairs, size_t batch, int level, bool with_bases = true) {
  static ZSTD_CCtx* packer = ZSTD_createCCtx();
  size_t bytes = 0;
  for (size_t first = 0; first < pairs.size(); first += batch) {
    std::string blobs, bases;
    for (size_t i = first; i < std::min(pairs.size(), first + batch); ++i) {
      blobs += pairs[i].blob;
      if (with_bases) bases += pairs[i].base;
    }
    ZSTD_CCtx_reset(packer, ZSTD_reset_session_and_parameters);
    ZSTD_CCtx_setParameter(packer, ZSTD_c_compressionLevel, level);
    ZSTD_CCtx_setParameter(packer, ZSTD_c_windowLog, batch > 256 ? 27 : 22);
    if (batch > 256) ZSTD_CCtx_setParameter(packer, ZSTD_c_enableLongDistanceMatching, 1);
    ZSTD_CCtx_refPrefix(packer, bases.data(), bases.size());
    std::string out(ZSTD_compressBound(blobs.size()), 0);
    bytes += ZSTD_compress2(packer, out.data(), out.size(), blobs.data(), blobs.size());
  }
  return bytes / 1048576.0;
}

// Whether at most a quarter of a page's words differ from its base's.
bool IsNear(const Pair& page) {
  if (page.base.empty()) return false;
  int differing = 0;
  for (size_t i = 1; i < page.blob.size(); i += 8) {
    differing += std::memcmp(&page.blob[i], &page.base[i], 8) != 0;
  }
  return differing <= 128;
}

Hash FromHex(const char* hex) { return *HashFromBytes(absl::HexStringToBytes(hex)); }

}  // namespace

int main(int count, char** arguments) {
  store = *Store::Open(arguments[1]);
  for (int i = 3; i < count; ++i) Walk(FromHex(arguments[i]), kHoleHash, nullptr);
  Pairs all, branches, pages, near, far;
  Walk(FromHex(arguments[2]), FromHex(arguments[3]), &all);
  for (const Pair& pair : all) (pair.blob[0] != 0 ? branches : pages).push_back(pair);
  for (const Pair& page : pages) (IsNear(page) ? near : far).push_back(page);

  fmt::print("as sent {:.2f}, and requests {:.2f}\n", Mib(all, 256, 2), all.size() / 16384.0);
  fmt::print("no bases {:.2f}, plain {:.2f}\n", Mib(all, 256, 2, false), Mib(all, 1, -1, false));
  fmt::print("branches {:.2f}\n", Mib(branches, 256, 2));
  fmt::print("pages {:.2f}, at level 5 {:.2f}\n", Mib(pages, 256, 2), Mib(pages, 256, 5));
  fmt::print("{} near pages {:.2f}\n", near.size(), Mib(near, 256, 2));
  fmt::print("{} far pages {:.2f}, in long frames {:.2f}\n", far.size(), Mib(far, 256, 2),
             Mib(far, 16000, 3));
}
