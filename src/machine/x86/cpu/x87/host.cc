#include "machine/x86/cpu/x87/host.h"

#include <algorithm>

#include "machine/x86/cpu/scramble.h"
#include "machine/x86/cpu/x87/image.h"

namespace coppice::x86::x87 {

constexpr uint16_t kPrecision = 3 << 8;
constexpr uint16_t kReservedPrecision = 1 << 8;  // It is taken as the full 64 bits.

namespace {

// Changes all that the manuals leave open in what an instruction has just left on the host.
void Scramble(uint16_t opcode, Image& image, uint64_t& rax) {
  const unsigned first = 0xd8 + (opcode >> 8), modrm = opcode & 0xff, reg = modrm >> 3 & 7;
  const bool on_registers = modrm >= 0xc0;
  const auto is = [&](std::initializer_list<unsigned> modrms) {
    return first == 0xd9 && std::ranges::count(modrms, modrm) != 0;
  };
  const bool compares = (first % 2 == 0 && reg / 2 == 1 && !(first == 0xda && on_registers)) ||
                        (first == 0xdd && on_registers && reg / 2 == 2) ||
                        opcode == Opcode(0xda, 0xe9) || is({0xe4, 0xe5});
  const bool sets_flags =
      (first == 0xdb || first == 0xdf) && on_registers && (reg == 5 || reg == 6);
  const bool is_remainder = is({0xf5, 0xf8});
  const bool is_transcendental = is({0xf0, 0xf1, 0xf2, 0xf3, 0xf9, 0xfb, 0xfe, 0xff});

  uint32_t& status = image.environment[Image::kStatus];
  if ((is_remainder && (status & kC2)) || (is_transcendental && (status & kInexact))) {
    image.stack[0][0] ^= static_cast<std::byte>(ScrambledBits());
  }
  if (compares || sets_flags) status ^= ScrambledBits() & kC1;
  if (!compares && !is_remainder) status ^= ScrambledBits() & (kC0 | kC2 | kC3);
  if (!sets_flags) rax = ScrambledBits();
  // The reserved halves of the three words, and the last opcode and addresses.
  for (int i = 0; i < Image::kFieldCount; ++i) {
    image.environment[i] ^= ScrambledBits() << (i <= Image::kTags ? 16 : 0);
  }
}

}  // namespace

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
  if (IsScrambling()) Scramble(opcode, image, rax);
  if (IsMiscomputing()) image.stack[0][0] ^= std::byte{1};
  image.Restore(unit);
  unit.control = control;
  const HostResult result = {.exceptions = uint16_t(unit.status & kExceptions),
                             .condition_codes = uint16_t(unit.status & kConditionCodes),
                             .flags = uint8_t(rax >> 8)};
  if (!BugPlanted("x86.borrow_condition_codes")) SetStatus(unit, status_before, kConditionCodes);
  AddExceptions(unit, status_before & (kExceptions | kStackFault));
  return result;
}

}  // namespace coppice::x86::x87
