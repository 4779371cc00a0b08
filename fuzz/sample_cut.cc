#include "fuzz/sample_cut.h"

#include "cluster/cluster.h"
#include "cluster/switch.h"
#include "fuzz/machine/program.h"

namespace coppice {

using namespace riscv;

Cut SampleCut(Pool& pool, uint64_t seed) {
  using P = Program;
  constexpr P::Statement kStatements[] = {
      &P::Submit, &P::Submit, &P::DeviceRegister, &P::Integer, &P::Float,       &P::Access,
      &P::Atomic, &P::Csr,    &P::Trap,           &P::Call,    &P::NextRoutine, &P::SwitchSpace};
  Dice dice(seed);
  Cut cut{.window = 2 * kMinWindow};
  for (const int index : {0, 1}) {
    std::string text(100, '\0');
    for (char& byte : text) byte = static_cast<char>(dice.Bits());
    Tape tape(text);
    cut.members.push_back({fmt::format("m{}", index), Program::Write(pool, tape, kStatements)});
    cut.members.back().machine.riscv().mac = MemberMac(index);
  }

  Port& port = cut.members[1].port;
  port.fault_from[0] = {.loss_ppm = 1000, .delay = kMinWindow};
  port.in_flight.push_back({.bytes = std::make_shared<const std::string>(60, '\xff')});
  ++cut.members[0].port.sent_to[1];

  Cluster cluster(cut);
  Input input;
  input.mutable_start()->mutable_run()->add_arguments("cat");
  input.mutable_start()->set_input("text");
  input.mutable_start()->set_timeout_ns(5000);
  Require(cluster.Apply(input).ok(), "the sample takes no command");
  return cluster.TakeCut().value();
}

}  // namespace coppice
