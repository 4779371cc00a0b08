#include "machine/code_cache.h"

#include <algorithm>

#include "machine/jit/code_store.h"

namespace coppice {

std::unique_ptr<CodeCache> CodeCache::Create(const Options& options) {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") ||
      !__builtin_cpu_supports("fma")) {
    return nullptr;
  }
  auto store =
      jit::CodeStore::Create(std::clamp(options.capacity_bytes, 4_MiB, 1_GiB), options.eager);
  return std::unique_ptr<CodeCache>(store ? new CodeCache(std::move(store)) : nullptr);
}

CodeCache::CodeCache(std::unique_ptr<jit::CodeStore> store) : store_(std::move(store)) {}
CodeCache::~CodeCache() = default;

uint64_t CodeCache::used_bytes() const { return store_->used_bytes(); }
void CodeCache::MoveToHugePages() { store_->MoveToHugePages(); }
uint64_t CodeCache::flush_count() const { return store_->generation(); }

}  // namespace coppice
