#include "machine/code_cache.h"

#include "machine/translator/code_store.h"

namespace coppice {

absl::StatusOr<std::unique_ptr<CodeCache>> CodeCache::Create(const Options& options) {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") ||
      !__builtin_cpu_supports("fma")) {
    return absl::UnimplementedError("the translator needs a CPU with AVX2, BMI2 and FMA");
  }
  if (options.capacity_bytes < 4_MiB || options.capacity_bytes > 1_GiB) {
    return absl::InvalidArgumentError(fmt::format(
        "a code cache holds from 4 MiB to 1 GiB, not {} bytes", options.capacity_bytes));
  }
  ASSIGN_OR_RETURN(auto store,
                   translator::CodeStore::Create(options.capacity_bytes, options.eager));
  return std::unique_ptr<CodeCache>(new CodeCache(std::move(store)));
}

CodeCache::CodeCache(std::unique_ptr<translator::CodeStore> store) : store_(std::move(store)) {}
CodeCache::~CodeCache() = default;

uint64_t CodeCache::used_bytes() const { return store_->used_bytes(); }
uint64_t CodeCache::flush_count() const { return store_->generation(); }

}  // namespace coppice
