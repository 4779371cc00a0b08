// What a reference to a page costs in memory, and what counting costs in time. Build it with the
// sources of src/pages and src/base, once for each way of counting.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "base/units.h"
#include "pages/page_tree.h"

int main() {
  using namespace coppice;
  Pool pool;
  {
    PageTree memory(pool, 1);
    memory.Write(0, AsBytes(std::string_view("a")));
    PageTree disk(pool, PagesFor(16_GiB));
    for (uint64_t page = 0; page < disk.page_count(); ++page) {
      disk.ShareFrom(memory, PageIndex{0}, PageIndex{page});
    }
    fmt::print("{} bytes a node, {:.2f} a reference; ", sizeof(Node),
               1.0 * pool.used_bytes() / disk.page_count());
  }

  // A fork's first write below each branch copies the branch, which counts 32 references up and
  // down.
  PageTree parent(pool, PagesFor(256_MiB));
  for (uint64_t offset = 0; offset < parent.size_bytes(); offset += kPageBytes) {
    parent.Write(offset, AsBytes(std::string_view("a")));
  }
  std::clock_t best = CLOCKS_PER_SEC;
  for (int round = 0; round < 300; ++round) {
    const std::clock_t began = std::clock();
    {
      PageTree child = parent;
      for (uint64_t page = 0; page < child.page_count(); page += kFanout) {
        child.Write(page * kPageBytes, AsBytes(std::string_view("b")));
      }
    }
    best = std::min(best, std::clock() - began);
  }
  fmt::print("{:.0f} ns a first write\n",
             1e9 * best / CLOCKS_PER_SEC * kFanout / parent.page_count());
}
