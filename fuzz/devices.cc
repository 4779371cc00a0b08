// Virtqueues, the devices and the firmware, under a driver that goes wrong.

#include "fuzz/machine/contest.h"

namespace coppice {

using namespace riscv;

void Fuzz(std::string_view input) {
  using P = Program;
  static constexpr Program::Statement kStatements[] = {&P::Submit,
                                                       &P::Submit,
                                                       &P::Submit,
                                                       &P::Submit,
                                                       &P::Submit,
                                                       &P::Submit,
                                                       &P::ScribbleOnRing,
                                                       &P::DeviceRegister,
                                                       &P::DeviceRegister,
                                                       &P::DeviceRegister,
                                                       &P::Firmware,
                                                       &P::Access,
                                                       &P::Access,
                                                       &P::Remap,
                                                       &P::ChangeView,
                                                       &P::Trap,
                                                       &P::NextRoutine,
                                                       &P::Seldom,
                                                       &P::Loop};
  Contest(input, kStatements, Referee::kForgetful);
}

}  // namespace coppice
