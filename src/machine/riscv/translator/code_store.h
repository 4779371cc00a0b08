#pragma once

#include <memory>
#include <mutex>

#include "machine/jit/code_store.h"
#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

// A store of translated RISC-V code, with the routines that all of it shares.
class CodeStore final : public jit::CodeStore {
 public:
  using jit::CodeStore::CodeStore;

  // Null if the kernel refuses the mappings.
  static std::unique_ptr<CodeStore> Create(uint64_t capacity_bytes, bool eager);

  // Writes the shared routines, the first time.
  void Prepare(const Layout& layout);

  const Layout& layout() const { return layout_; }
  const Routines& routines(Privilege privilege) const {
    return routines_[static_cast<int>(privilege)];
  }

 private:
  std::once_flag prepared_;
  Layout layout_ = {};
  std::array<Routines, 2> routines_ = {};
};

}  // namespace coppice::riscv::translator
