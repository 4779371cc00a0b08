#include "machine/x86/cpu/x87/host.h"

#include <algorithm>

#include "machine/x86/cpu/scramble.h"
#include "machine/x86/cpu/x87/image.h"

namespace coppice::x86::x87 {

constexpr uint16_t kPrecision = 3 << 8;
constexpr uint16_t kReservedPrecision = 1 << 8;  // It is taken as the full 64 bits.

// There is a stub of 3 bytes for each opcode. Its memory operand, if any, is (%rdi).
asm(R"(
    .pushsection .text.x86_stubs, "ax"
  .Lx87_stubs:
    .set .Lopcode, 0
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
    .popsection)");

namespace {

// What an instruction does with the stack.
struct Shape {
  bool is_known = false;
  bool reads_top = false;
  bool names_register = false;  // st(i), where i is the opcode's last three bits.
  bool compares = false;
  int8_t growth = 0;
};

constexpr Shape ShapeOf(uint16_t opcode) {
  constexpr Shape kPush = {.is_known = true, .growth = 1};
  const auto on_top = [](int8_t growth, bool compares = false) {
    return Shape{.is_known = true, .reads_top = true, .compares = compares, .growth = growth};
  };
  const auto on_two = [&](int8_t growth, bool compares = false) {
    Shape shape = on_top(growth, compares);
    shape.names_register = true;
    return shape;
  };
  const unsigned first = 0xd8 + (opcode >> 8), modrm = opcode & 0xff, reg = modrm >> 3 & 7;
  if (modrm < 0xc0) {
    if (first % 2 == 0) return on_top(reg == 3 ? -1 : 0, reg / 2 == 1);  // Arithmetic.
    const bool is_wide = first == 0xdb || first == 0xdf;  // These also have 64 or 80 bits.
    if (reg == 0 || (is_wide && reg == 5)) return kPush;
    if (reg == 2) return on_top(0);
    if (reg == 3 || (reg == 1 && first != 0xd9) || (is_wide && reg == 7)) return on_top(-1);
    return {};
  }
  switch (first) {
    case 0xd8: return on_two(reg == 3 ? -1 : 0, reg / 2 == 1);
    case 0xd9:
      if (reg <= 1) return on_two(reg == 0 ? 1 : 0);     // fld, fxch
      if (modrm >= 0xe8 && modrm <= 0xee) return kPush;  // Constants.
      // fchs, fabs, fsqrt, frndint
      if (modrm == 0xe0 || modrm == 0xe1 || modrm == 0xfa || modrm == 0xfc) return on_top(0);
      return {};
    case 0xdb:
    case 0xdf: return reg == 5 || reg == 6 ? on_two(first == 0xdf ? -1 : 0) : Shape();  // fcomi
    case 0xdc:
    case 0xde: return reg / 2 == 1 ? Shape() : on_two(first == 0xde ? -1 : 0);
    case 0xdd: return reg >= 2 && reg <= 5 ? on_two(reg % 2 ? -1 : 0, reg >= 4) : Shape();
    default: return {};
  }
}

constexpr auto kShapes = [] {
  std::array<Shape, 2048> shapes;
  for (size_t opcode = 0; opcode < shapes.size(); ++opcode) shapes[opcode] = ShapeOf(opcode);
  return shapes;
}();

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
  if (!IsScrambling() && !IsMiscomputing()) {
    if (const auto result = RunWithOperands(opcode, unit, operand)) return *result;
  }
  return RunWithWholeUnit(opcode, unit, operand);
}

// The host's stack gets st(0) and then st(i), which the stub therefore names as st(1).
std::optional<HostResult> RunWithOperands(uint16_t opcode, X87State& unit, MemoryOperand* operand) {
  const Shape shape = kShapes[opcode];
  const unsigned i = shape.names_register ? opcode % 8 : 0;
  // With i = 0, arithmetic that pops leaves its result in the register that it frees.
  const bool hides_result = opcode >> 8 == 6 && shape.names_register && i == 0;
  if (!shape.is_known || hides_result || Unmasked(unit, kExceptions) ||
      (unit.control & kPrecision) == kReservedPrecision ||
      (shape.reads_top && !(IsOccupied(unit, 0) && IsOccupied(unit, i))) ||
      (shape.growth > 0 && IsOccupied(unit, 7))) {
    return std::nullopt;
  }
  const unsigned loaded = shape.reads_top + (i != 0), left = loaded + shape.growth;
  std::array<Float80, 3> results = {};
  uint16_t host_control;
  uint16_t status;
  uint64_t rax;
  // Clearing the host's exceptions is slow, so it keeps the common one if the guest has it too.
  const uint16_t to_clear = (kExceptions | kStackFault) & ~(unit.status & kInexact);
  asm volatile(R"(
      fnstsw %%ax
      test %[to_clear], %%ax
      jz 1f
      fnclex
  1:  fnstcw %[host_control]
      cmp %[control], %[host_control]
      je 2f
      fldcw %[control_in_memory]
  2:  cmp $1, %[loaded]
      jb 4f
      je 3f
      fldt %[other]
  3:  fldt %[top]
  4:  lea .Lx87_stubs(%%rip), %%rax
      add %[offset], %%rax
      lea -128(%%rsp), %%rsp  # Past the red zone.
      call *%%rax
      lea 128(%%rsp), %%rsp
      lahf
      fnstsw %[status]
      cmp $1, %[left]
      jb 5f
      fstpt (%[results])
      je 5f
      fstpt 16(%[results])
      cmp $2, %[left]
      je 5f
      fstpt 32(%[results])
  5:  cmp %[control], %[host_control]
      je 6f
      fldcw %[host_control]
  6:  )"
               : "=&a"(rax), [host_control] "=m"(host_control), [status] "=m"(status)
               : [to_clear] "r"(to_clear), [control] "r"(uint16_t(unit.control)),
                 [control_in_memory] "m"(unit.control), [loaded] "r"(loaded), [left] "r"(left),
                 [top] "m"(Stack(unit, 0)), [other] "m"(Stack(unit, i)),
                 [offset] "r"(uint64_t{3} * (opcode - i + (i != 0))), [results] "r"(results.data()),
                 "D"(operand)
               : "cc", "memory", "st", "st(1)", "st(2)", "st(3)");
  const Float80* next = results.data();
  const Float80 pushed = shape.growth > 0 ? *next++ : Float80();
  if (shape.reads_top && shape.growth >= 0) Stack(unit, 0) = *next++;
  if (i != 0) Stack(unit, i) = *next;
  if (shape.growth > 0) Push(unit, pushed);
  if (shape.growth < 0) Pop(unit);
  unit.status |= status & kExceptions;
  return HostResult{.exceptions = uint16_t(status & kExceptions),
                    .condition_codes = uint16_t(status & (shape.compares ? kConditionCodes : kC1)),
                    .flags = uint8_t(rax >> 8)};
}

HostResult RunWithWholeUnit(uint16_t opcode, X87State& unit, MemoryOperand* operand) {
  const uint16_t status_before = unit.status;
  // With the codes clear, it does not matter whether the host clears one or leaves it alone.
  unit.status &= kTop;
  const uint16_t control = unit.control;
  if ((control & kPrecision) == kReservedPrecision) unit.control |= kPrecision;
  Image image = Image::Of(unit);
  uint64_t rax;
  asm volatile(R"(
      lea .Lx87_stubs(%%rip), %%rax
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
