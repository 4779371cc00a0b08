#include "machine/x86/cpu/x87/host.h"

#include "machine/x86/cpu/x87/image.h"

namespace coppice::x86::x87 {

constexpr uint16_t kPrecision = 3 << 8;
constexpr uint16_t kReservedPrecision = 1 << 8;  // It is taken as the full 64 bits.

HostResult RunOnHost(uint16_t opcode, X87State& unit, MemoryOperand* operand) {
  const uint16_t status_before = unit.status;
  // With the codes clear, it does not matter whether the host clears one or leaves it alone.
  unit.status &= kTop;
  const uint16_t control = unit.control;
  if ((control & kPrecision) == kReservedPrecision) unit.control |= kPrecision;
  Image image = Image::Of(unit);
  uint64_t rax;
  // There is a stub of 3 bytes for each opcode. Its memory operand, if any, is (%rdi).
  asm volatile(R"(
      .pushsection .text.x86_stubs, "ax"
  1:  .set .Lopcode, 0
      .rept 2048
        .byte 0xd8 + (.Lopcode >> 8)
        .if (.Lopcode & 0xc0) == 0xc0
          .byte .Lopcode & 0xff
        .else
          .byte (.Lopcode & 0x38) + 7
        .endif
        ret
        .set .Lopcode, .Lopcode + 1
      .endr
      .popsection
      lea 1b(%%rip), %%rax
      add %[offset], %%rax
      frstor (%[image])
      lea -128(%%rsp), %%rsp  # Past the red zone.
      call *%%rax
      lea 128(%%rsp), %%rsp
      fnsave (%[image])
      lahf)"
               : "=&a"(rax)
               : [offset] "r"(uint64_t{3} * opcode), [image] "r"(&image), "D"(operand)
               : "cc", "memory", "st", "st(1)", "st(2)", "st(3)", "st(4)", "st(5)", "st(6)",
                 "st(7)");
  image.Restore(unit);
  unit.control = control;
  const HostResult result = {.exceptions = uint16_t(unit.status & kExceptions),
                             .condition_codes = uint16_t(unit.status & kConditionCodes),
                             .flags = uint8_t(rax >> 8)};
  SetStatus(unit, status_before, kConditionCodes);
  AddExceptions(unit, status_before & (kExceptions | kStackFault));
  return result;
}

}  // namespace coppice::x86::x87
