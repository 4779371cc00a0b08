// A store whose pack is damaged, and whose blobs, though true to their hashes, may be in any shape:
// an engine or another host could have made them. It may refuse, but never give wrong bytes.

#include "store/pack.h"

#include <cstring>

#include "base/file.h"
#include "base/temporary_folder.h"
#include "base/units.h"
#include "fuzz/fuzz.h"
#include "pages/pager.h"
#include "store/checkpoints.h"
#include "store/store.h"

namespace coppice {
namespace {

// A few blobs can spell a file of any size, which only a budget stops. Larger ones are sampled.
constexpr uint64_t kMaxPagesToWalk = 1100;

Hash Earlier(Tape& tape, const std::vector<std::string>& blobs) {
  const size_t back = tape.Byte() % (blobs.size() + 2);
  if (back < blobs.size()) return HashOfBlob(blobs[blobs.size() - 1 - back]);
  return back == blobs.size() ? kHoleHash : Hash{1};
}

std::string MakeBlob(Tape& tape, const std::vector<std::string>& blobs) {
  const uint8_t how = tape.Byte();
  switch (how % 4) {
    case 0: return NodeBlob(0, AsBytes(std::string(kPageBytes, static_cast<char>(how / 4))));
    case 1: {
      std::array<Hash, kFanout> children;
      children.fill(kHoleHash);
      for (int count = how / 64; count >= 0; --count) {
        const size_t slot = tape.Byte() % kFanout;
        children[slot] = Earlier(tape, blobs);
      }
      return NodeBlob(how / 4 % 16, std::as_bytes(std::span(children)));
    }
    case 2: {
      Manifest manifest;
      for (int count = how / 64; count >= 0; --count) {
        const uint8_t size = tape.Byte();
        const uint64_t bytes = size < 64    ? uint64_t{1} << size
                               : size < 128 ? (size - 64) * 100
                                            : (size - 128) * kPageBytes;
        manifest.push_back({std::string(tape.Take(tape.Byte() % 8)), bytes, Earlier(tape, blobs)});
      }
      return ManifestBlob(manifest);
    }
    default: return std::string(tape.Take(how / 4));
  }
}

void Damage(Tape& tape, std::string& pack, size_t entries) {
  constexpr size_t kHashOffset = 16, kTableOffset = kHashOffset + sizeof(Hash);
  while (!tape.empty()) {
    const uint8_t how = tape.Byte();
    const size_t offset = tape.Number(2) % (pack.size() + 1);
    if (how % 8 == 0) return pack.resize(offset);
    const std::string_view bytes = tape.Take(how % 8);
    pack.replace(offset, bytes.size(), bytes);
    if (how & 8) {
      const Hash sum = Sha256(AsBytes(pack.substr(kTableOffset, entries * sizeof(PackEntry))));
      std::memcpy(&pack[kHashOffset], sum.data(), sum.size());
    }
  }
}

void Use(PageTree tree) {
  std::array<std::byte, 8> word;
  for (const uint64_t page : {uint64_t{0}, tree.page_count() / 2, tree.page_count() - 1}) {
    tree.Read(page * kPageBytes, word);
    tree.Write(page * kPageBytes, word);
  }
  tree.RootHash();
  if (tree.page_count() > kMaxPagesToWalk) return;
  tree.ForEachPage([&](PageIndex page, std::span<const std::byte>) {
    Require(OffsetOf(page) < tree.size_bytes(), "a tree has a page past its end");
  });
}

void Open(Store& store, const Hash& checkpoint, const std::filesystem::path& folder) try {
  static Pool& pool = *new Pool;
  Pager pager(pool, store);
  const absl::StatusOr<StateFiles> files = pager.Open(checkpoint);
  if (!files.ok()) return;
  uint64_t pages = 0;
  for (const auto& [name, file] : *files) {
    pages += PagesFor(SizeOf(file));
    if (const auto* tree = std::get_if<PageTree>(&file)) Use(*tree);
  }
  if (pages > kMaxPagesToWalk) return;
  pager.Save(*files).IgnoreError();
  pager.Evict(1_MiB);
  ExportFolder(store, checkpoint, folder).IgnoreError();
} catch (const PageUnavailable&) {  // Its cluster would be replayed.
}

void RequireTrueOrEmpty(Store& store, const std::vector<std::string>& blobs) {
  for (const std::string& blob : blobs) {
    const Hash hash = HashOfBlob(blob);
    const std::string found = store.Get({&hash, 1}).value().at(0);
    Require(found.empty() || found == blob, "the store gave wrong bytes");
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  Tape tape(input);
  std::vector<std::string> blobs;
  PackBuilder builder;
  for (int count = tape.Byte() % 12; count >= 0; --count) {
    const std::string blob = MakeBlob(tape, blobs);
    builder.Add(HashOfBlob(blob), blob, IsNodeBlob(blob, 0));
    blobs.push_back(blob);
  }

  const TemporaryFolder folder;
  const std::filesystem::path path = folder.path() / "0000000001.pack";
  Require(builder.Write(path).ok(), "cannot write a pack");
  std::string pack = ReadFile(path).value();
  Damage(tape, pack, blobs.size());
  Require(WriteFile(path, pack).ok(), "cannot write a pack");

  const std::unique_ptr<Store> store = Store::Open(folder.path()).value();
  const Hash checkpoint = HashOfBlob(blobs.back());
  store->Find(checkpoint).IgnoreError();
  Open(*store, checkpoint, folder.path() / "export");
  RequireTrueOrEmpty(*store, blobs);
  store->Scrub().IgnoreError();
  store->Collect([&] { return std::vector{checkpoint}; }).IgnoreError();
  RequireTrueOrEmpty(*store, blobs);
}

}  // namespace coppice
