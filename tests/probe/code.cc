// Self-modifying code, of the kind that fills a store of translations fastest: always new, on more
// pages than can be kept track of, and run only just often enough to be translated.

#include <sys/mman.h>
#include <unistd.h>

#include "probe.h"

namespace coppice::probe {
namespace {

constexpr size_t kPages = 4096;
constexpr size_t kPageWords = 1024;
constexpr int kRuns = 100;

void WriteAddition(uint32_t* code, uint32_t amount) {
#if defined(__riscv)
  // addi a0, a0, amount; ret
  code[0] = amount << 20 | 0x00050513;
  code[1] = 0x00008067;
  asm volatile("fence.i" ::: "memory");
#else
  // lea rax, [rdi + amount]; ret
  code[0] = amount << 24 | 0x878d48;
  code[1] = amount >> 8 | 0xc3000000;
  asm volatile("" ::: "memory");
#endif
}

}  // namespace

// It ends only if it is made to run code that is out of date.
int RewriteCode() {
  void* memory = mmap(nullptr, kPages * kPageWords * sizeof(uint32_t),
                      PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Require(memory != MAP_FAILED, "mmap");
  uint32_t version = 0;
  Require(getentropy(&version, sizeof version) == 0 && daemon(0, 0) == 0, "daemon");

  for (;; ++version) {
    uint32_t* code = static_cast<uint32_t*>(memory) + version % kPages * kPageWords;
    const uint32_t amount = version % 2039;
    code[2] = version;  // So that no page is ever as another was.
    WriteAddition(code, amount);
    for (int run = 0; run < kRuns; ++run) {
      if (reinterpret_cast<uint64_t (*)(uint64_t)>(code)(run) != run + amount) return 1;
    }
  }
}

}  // namespace coppice::probe
