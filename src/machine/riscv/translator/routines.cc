#include "machine/riscv/translator/routines.h"

#include "machine/jit/routine_writer.h"
#include "machine/riscv/translator/assembler.h"

namespace coppice::riscv::translator {
namespace {

class RoutineWriter final : public jit::RoutineWriter {
 public:
  using jit::RoutineWriter::RoutineWriter;

 private:
  void LoadGuestRegisters() override { translator::Assembler::LoadGuestRegisters(*this); }
  void StoreGuestRegisters() override { translator::Assembler::StoreGuestRegisters(*this); }

  void WriteOwn() override {
    Xbyak::Label unmatched;
    routines_.own[kReturnToRa] = Start();
    mov(rax, translator::Assembler::X(1));
    routines_.own[kReturnTo] = getSize();
    and_(rax, -2);
    JumpIfUnmatched(unmatched);
    ReturnToCaller();
    L(unmatched);
    ReturnElsewhere();
  }
};

}  // namespace

jit::Routines WriteRoutines(jit::CodeStore& store, const jit::Convention& convention,
                            jit::CodeOffset& position) {
  return RoutineWriter(store, convention).Write(position);
}

}  // namespace coppice::riscv::translator
