// The decoder and the translator, against the interpreter.

#include "fuzz/machine/contest.h"

namespace coppice {

using namespace riscv;

void Fuzz(std::string_view input) {
  using P = Program;
  static constexpr Program::Statement kStatements[] = {
      &P::Integer,   &P::Integer,    &P::Integer, &P::Integer,     &P::Float,       &P::Float,
      &P::RawWord,   &P::Access,     &P::Access,  &P::Access,      &P::Atomic,      &P::MovePointer,
      &P::PatchCode, &P::Csr,        &P::Csr,     &P::Trap,        &P::NextRoutine, &P::Loop,
      &P::Skip,      &P::Skip,       &P::Seldom,  &P::Seldom,      &P::Call,        &P::Call,
      &P::Return,    &P::ChangeView, &P::Remap,   &P::SwitchSpace, &P::SwitchStatus};
  Contest(input, kStatements, Referee::kInterpreter);
}

}  // namespace coppice
