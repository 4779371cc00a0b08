// What it costs to evict a little from a large pool, and how old the pages that go are.
// It needs 4 GiB of memory.

#include <ctime>

#include "base/temporary_folder.h"
#include "base/units.h"
#include "pages/pager.h"
#include "store/store.h"

namespace coppice {
namespace {

constexpr uint64_t kPages = PagesFor(4_GiB);
constexpr uint64_t kAges = 256;
constexpr int kEvictions = 20;

void Run() {
  const TemporaryFolder folder;
  const auto store = Store::Open(folder.path() / "store").value();
  Pool pool;
  Pager pager(pool, *store);
  PageTree tree(pool, kPages);
  for (uint64_t page = 0; page < kPages; ++page) {
    tree.Write(page * kPageBytes, AsBytes(std::to_string(page)));
  }
  INVARIANT(pager.Save({{"", tree}}).ok());
  std::byte byte{};
  for (uint64_t page = 0; page < kPages; ++page) {  // So the first pages are the oldest.
    if (page % (kPages / kAges) == 0) pager.Tick();
    tree.Read(page * kPageBytes, {&byte, 1});
  }

  const std::clock_t began = std::clock();
  uint64_t freed_bytes = 0;
  for (int i = 0; i < kEvictions; ++i) freed_bytes += pager.Evict(8_MiB);
  const double cpu_ms = 1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;

  uint64_t youngest = 0;
  for (uint64_t page = 0; page < kPages; ++page) {
    const uint64_t frames = pool.frame_count();
    tree.Read(page * kPageBytes, {&byte, 1});
    if (pool.frame_count() > frames) youngest = page;
  }
  fmt::print("{:.1f} ms of CPU an eviction; {} MiB went, all from the oldest {:.1f}%\n",
             cpu_ms / kEvictions, freed_bytes / 1_MiB,
             100.0 * static_cast<double>(youngest) / kPages);
}

}  // namespace
}  // namespace coppice

int main() { coppice::Run(); }
