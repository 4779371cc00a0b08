// Loads, stores and atomics.

#include "machine/cpu/atomics.h"
#include "machine/translator/emitter.h"

namespace coppice::translator {
namespace {

using isa::Op;
using isa::Word;

// A wider group would too often straddle two pages, and then be stepped every time.
constexpr int64_t kMaxGroupBytes = 128;
constexpr size_t kMaxGroupInstructions = 24;

struct Reach {
  Access access;
  int64_t begin;  // From the base register.
  int64_t end;
};

std::optional<Reach> ReachOf(const Instruction& instruction) {
  const Op op = instruction.op;
  const Word word = instruction.word;
  const int64_t bytes = 1 << word.funct3() % 4;
  if ((op >= Op::kLb && op <= Op::kLwu) || op == Op::kFloatLoad) {
    return Reach{Access::kRead, word.i(), word.i() + bytes};
  }
  if ((op >= Op::kSb && op <= Op::kSd) || op == Op::kFloatStore) {
    return Reach{Access::kWrite, word.s(), word.s() + bytes};
  }
  return {};
}

bool WritesRegister(const Instruction& instruction, unsigned index) {
  const Op op = instruction.op;
  return (op <= Op::kLwu || op == Op::kLui || op == Op::kAuipc) && instruction.word.rd() == index;
}

}  // namespace

// Accesses come in runs from one base register: a prologue's saves, a structure's fields. A run
// needs only one look in the TLB. Returns how many instructions it covers, or 0 if `rest` does not
// start with an access.
size_t Emitter::EmitAccesses(std::span<const Instruction> rest) {
  std::optional<Reach> group = ReachOf(rest.front());
  if (!group) return 0;
  const unsigned base = rest.front().word.rs1();

  size_t count = 1;
  for (size_t i = 1; i < std::min(rest.size(), kMaxGroupInstructions); ++i) {
    if (WritesRegister(rest[i - 1], base)) break;
    if (UsesOnlyRax(rest[i].op)) continue;
    const std::optional<Reach> next = ReachOf(rest[i]);
    if (!next || next->access != group->access || rest[i].word.rs1() != base) break;
    const Reach both = {next->access, std::min(group->begin, next->begin),
                        std::max(group->end, next->end)};
    if (both.end - both.begin > kMaxGroupBytes) break;
    group = both;
    count = i + 1;
  }

  const std::span run = rest.first(count);
  if (std::ranges::count(run, Op::kFloatLoad, &Instruction::op) > 0) RequireFloatDirty();
  if (std::ranges::count(run, Op::kFloatStore, &Instruction::op) > 0) {
    test(dword[InState(offsetof(HartState, sstatus))], kStatusFs);
    StepIf(Condition::kEqual);
  }
  FindInTlb(group->access, base, group->begin, group->end - group->begin);
  for (const Instruction& instruction : run) {
    if (const std::optional<Reach> reach = ReachOf(instruction)) {
      EmitAccess(instruction, rdx + (reach->begin - group->begin));
    } else {
      EmitInteger(instruction);
    }
  }
  return count;
}

// Leaves the host address in rdx.
void Emitter::FindInTlb(Access access, unsigned base, int32_t displacement, uint64_t bytes) {
  const uint32_t retry = getSize();
  CopyPlus(rdx, base, displacement);
  const Address host_page = ProbeTlb(access, rdx, rax);
  cmp(rdx, kPageBytes - bytes);
  miss_ = {JumpIf(Condition::kAbove), access, retry};
  add(rdx, host_page);
}

void Emitter::EmitAccess(const Instruction& instruction, const Xbyak::RegExp& host) {
  const Word word = instruction.word;
  const Reg64 result = RegisterOr(word.rd(), rax);
  const bool single = word.funct3() == 2;
  switch (instruction.op) {
    case Op::kLb: movsx(result, byte[host]); break;
    case Op::kLh: movsx(result, this->word[host]); break;
    case Op::kLw: movsxd(result, dword[host]); break;
    case Op::kLd: mov(result, qword[host]); break;
    case Op::kLbu: movzx(result.cvt32(), byte[host]); break;
    case Op::kLhu: movzx(result.cvt32(), this->word[host]); break;
    case Op::kLwu: mov(result.cvt32(), dword[host]); break;
    case Op::kFloatLoad:
      if (single) {
        mov(eax, dword[host]);
        mov(dword[F(word.rd())], eax);
        return mov(dword[F(word.rd()) + 4], -1);
      }
      mov(rax, qword[host]);
      return mov(qword[F(word.rd())], rax);
    case Op::kFloatStore:
      single ? mov(eax, dword[F(word.rs2())]) : mov(rax, qword[F(word.rs2())]);
      return single ? mov(dword[host], eax) : mov(qword[host], rax);
    default: {
      const int bits = 8 << word.funct3();
      const Address target = Xbyak::AddressFrame(bits)[host];
      return word.rs2() == 0 ? mov(target, 0) : mov(target, Get(word.rs2(), rax).changeBit(bits));
    }
  }
  Set(word.rd(), result);
}

bool Emitter::EmitAtomic(Word word) {
  using namespace isa;
  const unsigned operation = word.funct5();
  if (operation > kAmoAnd || !IsLegalAtomic(word)) return false;
  const unsigned bytes = 1 << word.funct3();
  const Address memory = Xbyak::AddressFrame(8 * bytes)[rdx];
  const Address reservation = qword[InState(offsetof(HartState, reservation))];

  const Reg64 address = Get(word.rs1(), rax);
  test(address.cvt8(), bytes - 1);
  StepIf(Condition::kNotEqual);
  if (operation == kStoreConditional) {
    cmp(reservation, address);
    StepIf(Condition::kNotEqual);
  }
  FindInTlb(operation == kLoadReserved ? Access::kRead : Access::kWrite, word.rs1(), 0, bytes);

  // The old value waits in xmm0, since there is no third scratch register.
  bytes == 4 ? vmovd(xmm0, memory) : vmovq(xmm0, memory);
  const Reg64 operand = Get(operation == kLoadReserved ? word.rs1() : word.rs2(), rax);
  const Xbyak::Reg value = operand.changeBit(8 * bytes);
  switch (operation) {
    case kLoadReserved: mov(reservation, operand); break;
    case kAmoAdd: add(memory, value); break;
    case kAmoXor: xor_(memory, value); break;
    case kAmoOr: or_(memory, value); break;
    case kAmoAnd: and_(memory, value); break;
    default: mov(memory, value);
  }
  if (operation == kStoreConditional) mov(reservation, kNoReservation);
  if (word.rd() == 0) return true;
  operation == kStoreConditional ? xor_(eax, eax) : vmovq(rax, xmm0);
  bytes == 4 ? SetExtended(word.rd(), rax) : Set(word.rd(), rax);
  return true;
}

}  // namespace coppice::translator
