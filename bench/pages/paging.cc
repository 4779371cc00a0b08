// Times each thing that a pager and a store do, in one process and on one thread, on a real disk
// image or memory export, or else on bytes that don't compress.
//
//   bench-paging [FILE]

#include <random>

#include "base/temporary_folder.h"
#include "base/units.h"
#include "page_files/page_files.h"
#include "pages/pager.h"
#include "stopwatch.h"
#include "store/checkpoints.h"
#include "store/copier.h"
#include "store/store.h"

namespace coppice {
namespace {

void Time(std::string_view what, uint64_t pages, auto work) {
  const double seconds = SecondsOf(work);
  fmt::print("{:<44}{:>9.1f} ms{:>9.2f} us a page\n", what, seconds * 1e3, seconds * 1e6 / pages);
}

PageTree Noise(Pool& pool, std::mt19937_64& random) {
  PageTree tree(pool, PagesFor(512_MiB));
  std::array<uint64_t, kPageBytes / sizeof(uint64_t)> page;
  for (uint64_t offset = 0; offset < tree.size_bytes(); offset += kPageBytes) {
    for (uint64_t& word : page) word = random();
    tree.Write(offset, std::as_bytes(std::span(page)));
  }
  return tree;
}

void Run(const char* path) {
  const TemporaryFolder folder;
  const auto store = Store::Open(folder.path() / "store").value();
  Pool pool;
  Pager pager(pool, *store);
  std::mt19937_64 random(std::random_device{}());
  PageTree tree = path != nullptr ? LoadTree(pool, path).value() : Noise(pool, random);
  std::vector<PageIndex> pages;
  tree.ForEachPage([&](PageIndex index, auto) { pages.push_back(index); });
  const auto any_page = [&] { return OffsetOf(pages[random() % pages.size()]); };
  const auto evict_all = [&] {
    while (pager.Evict(UINT64_MAX) != 0) continue;
  };

  Hash checkpoint;
  Time("hash", pages.size(), [&] { tree.RootHash(); });
  Time("merge", pages.size(), [&] { INVARIANT(pager.Merge({{"", tree}}).ok()); });
  Time("save", pages.size(), [&] { checkpoint = pager.Save({{"", tree}}).value(); });
  fmt::print("  {} MiB, {} MiB distinct, {} MiB on disk; the catalog takes {:.0f} bytes a blob\n",
             pages.size() * kPageBytes / 1_MiB, pool.frame_count() * kPageBytes / 1_MiB,
             store->usage().disk_bytes / 1_MiB,
             static_cast<double>(store->usage().memory_bytes) / store->usage().blobs);
  for (int i = 0; i < 1000; ++i) tree.Write(any_page(), AsBytes(std::to_string(random())));
  Time("save after 1,000 scattered writes", 1000, [&] {
    checkpoint = pager.Save({{"", tree}}).value();
  });
  Time("evict", pages.size(), evict_all);

  std::array<std::byte, 8> word;
  Time("read in order", pages.size(), [&] {
    for (const PageIndex page : pages) tree.Read(OffsetOf(page), word);
  });
  evict_all();
  Time("read 500 at random", 500, [&] {
    for (int i = 0; i < 500; ++i) tree.Read(any_page(), word);
  });

  Time("collect garbage", pages.size(),
       [&] { INVARIANT(store->Collect([&] { return std::vector{checkpoint}; }).ok()); });
  Time("scrub", pages.size(), [&] { INVARIANT(store->Scrub().value() == 0); });
  std::unique_ptr<Store> other;
  Time("open the store", pages.size(),
       [&] { other = Store::Open(folder.path() / "store").value(); });
  Time("find the checkpoint whole", pages.size(), [&] { INVARIANT(other->Find(checkpoint).ok()); });
  other = Store::Open(folder.path() / "other").value();
  Time("copy it to another store", pages.size(),
       [&] { INVARIANT(CopyCheckpoint(*store, *other, checkpoint).ok()); });
  other = Store::Open(folder.path() / "third").value();
  Time("copy the whole store", pages.size(), [&] { INVARIANT(other->CopyAllFrom(*store).ok()); });
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) { coppice::Run(argc > 1 ? argv[1] : nullptr); }
