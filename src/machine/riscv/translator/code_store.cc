#include "machine/riscv/translator/code_store.h"

#include "base/invariant.h"
#include "machine/riscv/translator/routines.h"

namespace coppice::riscv::translator {

std::unique_ptr<CodeStore> CodeStore::Create(uint64_t capacity_bytes, bool eager) {
  auto store = std::make_unique<CodeStore>(capacity_bytes, eager);
  return store->Map() ? std::move(store) : nullptr;
}

void CodeStore::Prepare(const Layout& layout) {
  std::call_once(prepared_, [&] {
    layout_ = layout;
    KeepRoutines(WriteRoutines(layout, {writable(0), kPageBytes}, executable(0), routines_));
  });
  INVARIANT(layout == layout_);
}

}  // namespace coppice::riscv::translator
