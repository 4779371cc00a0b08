// Three ways to give 48 children a parent's memory: page trees, private mappings of a file to which
// the dirty pages are first copied, and fork(). The parent must be free to go on writing.
//
//   bench-ways-to-share [DIRTY_MIB ...]

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/file_descriptor.h"
#include "base/invariant.h"
#include "base/units.h"
#include "pages/page_tree.h"
#include "stopwatch.h"

namespace coppice {
namespace {

constexpr int kChildren = 48;
constexpr uint64_t kMemoryBytes = 4_GiB;
constexpr uint64_t kTouches = 4096;

struct Figures {
  double fork_s = 0;
  double first_read_s = 0;
  double first_write_s = 0;
  double prune_s = 0;
};

// One child reads, and then writes, scattered pages that it has not touched before.
void TouchPages(uint64_t dirty_bytes, Figures& figures, auto read, auto write) {
  const auto scattered = [&](uint64_t i) { return i * 7919 % PagesFor(dirty_bytes) * kPageBytes; };
  figures.first_read_s = SecondsOf([&] {
    for (uint64_t i = 0; i < kTouches; ++i) INVARIANT(read(scattered(i)) == std::byte{1});
  });
  figures.first_write_s = SecondsOf([&] {
    for (uint64_t i = kTouches; i < 2 * kTouches; ++i) write(scattered(i));
  });
}

void TouchMapping(uint64_t dirty_bytes, Figures& figures, std::byte* memory) {
  TouchPages(
      dirty_bytes, figures, [&](uint64_t offset) { return memory[offset]; },
      [&](uint64_t offset) { memory[offset] = std::byte{2}; });
}

std::byte* Map(uint64_t bytes, int flags, int fd = -1) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, fd, 0);
  INVARIANT(memory != MAP_FAILED);
  return static_cast<std::byte*>(memory);
}

std::byte* DirtyMapping(uint64_t dirty_bytes, bool huge = false) {
  std::byte* memory = Map(kMemoryBytes, MAP_PRIVATE | MAP_ANONYMOUS);
  madvise(memory, kMemoryBytes, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  std::memset(memory, 1, dirty_bytes);
  return memory;
}

Figures WithTrees(uint64_t dirty_bytes) {
  Pool pool;
  const Pool::Access access(pool);
  PageTree parent(pool, PagesFor(kMemoryBytes));
  for (uint64_t offset = 0; offset < dirty_bytes; offset += kPageBytes) {
    std::memset(parent.WritablePage(PageAt(offset)), 1, kPageBytes);
  }
  pool.Prefault(64_MiB);

  Figures figures;
  std::vector<PageTree> children;
  figures.fork_s = SecondsOf([&] { children.assign(kChildren, parent); });
  TouchPages(
      dirty_bytes, figures,
      [&](uint64_t offset) { return *children[0].ReadablePage(PageAt(offset)); },
      [&](uint64_t offset) { *children[0].WritablePage(PageAt(offset)) = std::byte{2}; });
  figures.prune_s = SecondsOf([&] { children.clear(); });
  return figures;
}

// It is told for free which pages are dirty, and that they lie together.
Figures WithPrivateMappings(uint64_t dirty_bytes) {
  std::byte* parent = DirtyMapping(dirty_bytes);
  const FileDescriptor file(memfd_create("cut", 0));
  INVARIANT(ftruncate(file.get(), kMemoryBytes) == 0);

  Figures figures;
  std::vector<std::byte*> children(kChildren);
  figures.fork_s = SecondsOf([&] {
    for (uint64_t offset = 0; offset < dirty_bytes; offset += 1_MiB) {
      INVARIANT(pwrite(file.get(), parent + offset, 1_MiB, offset) == 1_MiB);
    }
    for (std::byte*& child : children) child = Map(kMemoryBytes, MAP_PRIVATE, file.get());
  });
  TouchMapping(dirty_bytes, figures, children[0]);
  figures.prune_s = SecondsOf([&] {
    for (std::byte* child : children) munmap(child, kMemoryBytes);
  });
  munmap(parent, kMemoryBytes);
  return figures;
}

Figures WithFork(uint64_t dirty_bytes, bool huge) {
  std::byte* parent = DirtyMapping(dirty_bytes, huge);
  std::byte* shared = Map(sizeof(Figures), MAP_SHARED | MAP_ANONYMOUS);
  Figures& figures = *new (shared) Figures;
  std::vector<pid_t> children(kChildren);
  figures.fork_s = SecondsOf([&] {
    for (pid_t& child : children) {
      child = fork();
      INVARIANT(child >= 0);
      if (child != 0) continue;
      raise(SIGSTOP);
      TouchMapping(dirty_bytes, figures, parent);
      raise(SIGSTOP);
    }
  });
  waitpid(children[0], nullptr, WUNTRACED);
  kill(children[0], SIGCONT);
  waitpid(children[0], nullptr, WUNTRACED);
  figures.prune_s = SecondsOf([&] {
    for (const pid_t child : children) kill(child, SIGKILL);
    for (const pid_t child : children) waitpid(child, nullptr, 0);
  });
  munmap(parent, kMemoryBytes);
  return figures;
}

void Print(std::string_view way, uint64_t dirty_bytes, const Figures& figures) {
  fmt::print("{:<20}{:>10}{:>12.3f}{:>15.2f}{:>16.2f}{:>11.1f}\n", way, dirty_bytes / 1_MiB,
             figures.fork_s * 1e3, figures.first_read_s / kTouches * 1e6,
             figures.first_write_s / kTouches * 1e6, figures.prune_s * 1e3);
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  using namespace coppice;
  std::vector<std::string> sizes(argv + 1, argv + argc);
  if (sizes.empty()) sizes = {"64", "1024", "3072"};
  fmt::print(
      "way                  dirty MiB     fork ms  first read us  first write us   prune ms\n");
  for (const std::string& size : sizes) {
    const uint64_t dirty_bytes = std::clamp(std::stoul(size) * 1_MiB, 32_MiB, kMemoryBytes);
    Print("page trees", dirty_bytes, WithTrees(dirty_bytes));
    Print("private mappings", dirty_bytes, WithPrivateMappings(dirty_bytes));
    Print("fork()", dirty_bytes, WithFork(dirty_bytes, false));
    Print("fork(), huge pages", dirty_bytes, WithFork(dirty_bytes, true));
  }
}
