#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"

namespace coppice {

namespace jit {
class CodeStore;
}

// Guest code, translated to the host's. It is keyed by the content of the guest's page, so one
// translation serves every member, sibling and generation that runs those bytes at any address, and
// a fresh fork starts warm. Thread-safe; outlives the machines that use it.
class CodeCache {
 public:
  struct Options {
    // When this is used up, code is thrown away and translated again as needed, but code that
    // machines share is spared if it can be. It is taken to be at least 4 MiB, and at most 1 GiB.
    uint64_t capacity_bytes = 512_MiB;
    // Whether to translate code the first time that it runs, instead of once it is hot.
    // Gain: even a short program exercises the translator. That was not measured. Off because
    // translating sooner only makes more code (115 MiB instead of 99, after 4 runs instead of 24),
    // and this also lifts the ration that bounds what a guest can have translated. Turn it on only
    // in tests and fuzzers (journal/the-translator.md, fuzzing-the-machine.md).
    bool eager = false;
  };

  // Null on a host that is not x86-64-v3, or that forbids making code. Machines then interpret.
  static std::unique_ptr<CodeCache> Create(const Options& options);
  ~CodeCache();

  uint64_t used_bytes() const;
  uint64_t flush_count() const;
  // Call this now and then, on a thread that no guest waits for.
  void MoveToHugePages();

  jit::CodeStore& store() { return *store_; }

 private:
  explicit CodeCache(std::unique_ptr<jit::CodeStore> store);

  std::unique_ptr<jit::CodeStore> store_;
};

}  // namespace coppice
