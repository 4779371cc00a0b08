// Warm TLBs and translated code, against an interpreter that walks the tables every time.

#include "fuzz/machine/contest.h"

namespace coppice {

using namespace riscv;

void Fuzz(std::string_view input) {
  using P = Program;
  static constexpr Program::Statement kStatements[] = {
      &P::Remap,       &P::Remap,       &P::Remap,       &P::Remap,        &P::ScribbleOnTable,
      &P::SwitchSpace, &P::SwitchSpace, &P::SwitchSpace, &P::SwitchStatus, &P::Access,
      &P::Access,      &P::Access,      &P::Access,      &P::Atomic,       &P::MovePointer,
      &P::PatchCode,   &P::Trap,        &P::NextRoutine, &P::Loop,         &P::Seldom,
      &P::Seldom,      &P::Call,        &P::Call,        &P::Return,       &P::ChangeView,
      &P::ChangeView};
  Contest(input, kStatements, Referee::kForgetful);
}

}  // namespace coppice
