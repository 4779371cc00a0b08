// Runs the rows of table.cc: gathers their operands, calls their stubs, and raises their
// exceptions.

#include <xmmintrin.h>

#include <algorithm>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/scramble.h"
#include "machine/x86/cpu/vector/table.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

using enum VectorRow::Trait;

// Bits of mxcsr. Its exceptions are numbered as the x87's.
constexpr uint32_t kDenormalsAreZero = 1 << 6;
constexpr unsigned kMaskShift = 7;
constexpr uint32_t kAllMasked = x87::kExceptions << kMaskShift;
constexpr uint32_t kFlushToZero = 1 << 15;

struct Table {
  Table() : rows(MakeVectorRows()), by_mnemonic(ZYDIS_MNEMONIC_MAX_VALUE + 1) {
    for (size_t i = 0; i < rows.size(); ++i) {
      by_mnemonic[rows[i].legacy_mnemonic].push_back(i);
      by_mnemonic[rows[i].vex_mnemonic].push_back(i);
    }
  }

  std::vector<VectorRow> rows;
  std::vector<std::vector<uint16_t>> by_mnemonic;
};

const Table& GetTable() {
  static const Table& table = *new Table;  // Never destroyed: threads may run it during exit.
  return table;
}

// A stub's registers.
struct Call {
  const std::byte* stub;
  const Vector* inputs[4];
  Vector result;
  uint64_t flags;
};

// The length of an explicit string, which is the same as any other beyond 16.
uint64_t StringLength(const Instruction& in, uint64_t reg) {
  return std::clamp<int64_t>(in.operand_bytes == 8 ? Signed(reg) : Signed(uint32_t(reg)), -16, 16);
}

// Vectors move by halves, as in the rest of the program, so that stores are forwarded to loads.
[[gnu::always_inline]] inline void RunStub(Call& call, uint64_t rax = 0, uint64_t rdx = 0) {
  asm volatile(R"(
      vmovdqu (%[a]), %%xmm0; vinsertf128 $1, 16(%[a]), %%ymm0, %%ymm0
      vmovdqu (%[b]), %%xmm1; vinsertf128 $1, 16(%[b]), %%ymm1, %%ymm1
      vmovdqu (%[c]), %%xmm2; vinsertf128 $1, 16(%[c]), %%ymm2, %%ymm2
      vmovdqu (%[d]), %%xmm3; vinsertf128 $1, 16(%[d]), %%ymm3, %%ymm3
      lea -128(%%rsp), %%rsp  # Past the red zone.
      call *%[stub]
      lea 128(%%rsp), %%rsp
      vmovdqu %%xmm0, (%[result]); vextractf128 $1, %%ymm0, 16(%[result])
      vzeroupper
      lahf
      seto %%al)"
               : "+&a"(rax)
               : [a] "r"(call.inputs[0]), [b] "r"(call.inputs[1]), [c] "r"(call.inputs[2]),
                 [d] "r"(call.inputs[3]), [result] "r"(&call.result), [stub] "r"(call.stub),
                 "d"(rdx)
               : "cc", "memory", "rcx", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4");
  call.flags = uint8_t(rax >> 8) | FlagIf(rax & 1, kOverflowFlag);
}

// Runs the stub with every exception masked, so that none reaches the host. Returns those raised.
uint32_t RunStubUnder(uint32_t mxcsr, Call& call) {
  const uint32_t host_mxcsr = _mm_getcsr();
  _mm_setcsr((mxcsr | kAllMasked) & ~x87::kExceptions);
  RunStub(call);
  const uint32_t raised = _mm_getcsr() & x87::kExceptions;
  _mm_setcsr(host_mxcsr);
  if (IsMiscomputing()) call.result.words[0] ^= 1, call.flags ^= kCarryFlag;
  return raised;
}

bool HasDenormalHalf(const Vector& halves) {
  for (unsigned i = 0; i < 8; ++i) {
    const unsigned magnitude = Lane<uint16_t>(halves, i) & 0x7fff;
    if (magnitude != 0 && magnitude < 0x400) return true;
  }
  return false;
}

// Returns false after an unmasked exception.
bool RunFloatStub(Cpu& cpu, const VectorRow& row, Call& call) {
  CpuState& state = cpu.state();
  const uint32_t unmasked = ~state.mxcsr >> kMaskShift & x87::kExceptions;
  // An unmasked underflow is raised by exact tiny results too. Flushing makes the host report them.
  const bool traps_tiny = unmasked & x87::kUnderflow;
  uint32_t raised = RunStubUnder(state.mxcsr | (traps_tiny ? kFlushToZero : 0), call);
  if (traps_tiny && (row.traits & kHalfResult) && HasDenormalHalf(call.result))
    raised |= x87::kUnderflow;

  // The manuals differ on whether an unmasked overflow or underflow is inexact too. Here it is.
  if (raised & unmasked & (x87::kOverflow | x87::kUnderflow)) raised |= x87::kInexact;

  // An unmasked exception about the operands comes before any result is computed.
  constexpr uint32_t kEarly = x87::kInvalid | x87::kDenormal | x87::kZeroDivide;
  state.mxcsr |= raised & unmasked & kEarly ? raised & kEarly : raised;
  if ((raised & unmasked) == 0) return true;
  cpu.Raise(state.cr4 & kCr4OsXmmExceptions ? Exception::kSimdError : Exception::kInvalidOpcode);
  return false;
}

// Of the NaNs in x * y + z, the result is the first. Only Intel's manual says so.
template <typename T>
void ChooseFusedNans(const VectorRow& row, unsigned bytes, Call& call) {
  constexpr T kQuiet = T{1} << (sizeof(T) == 8 ? 51 : 22);
  constexpr T kMagnitude = T(-1) >> 1;
  const auto is_nan = [](T value) { return (value & kMagnitude) > (kMagnitude & -(2 * kQuiet)); };
  using Order = std::array<uint8_t, 3>;
  for (unsigned lane = 0; lane < (row.traits & kOneLane ? 1 : bytes / sizeof(T)); ++lane) {
    if (!is_nan(Lane<T>(call.result, lane))) continue;
    if (IsScrambling()) {
      const T other = Lane<T>(*call.inputs[ScrambledBits() % 3], lane);
      if (is_nan(other)) SetLane<T>(call.result, lane, other | kQuiet);
    }
    if (BugPlanted("x86.borrow_fused_nans")) continue;
    for (const unsigned input : row.traits& kFused132   ? Order{0, 2, 1}
                                : row.traits& kFused213 ? Order{1, 0, 2}
                                                        : Order{1, 2, 0}) {
      const T value = Lane<T>(*call.inputs[input], lane);
      if (!is_nan(value)) continue;
      SetLane<T>(call.result, lane, value | kQuiet);
      break;
    }
  }
}

// `variant` is the row. Operand `kLast` is the stub's ymm2, and the one before it is its ymm1.
template <unsigned kLast>
bool Operate(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  const VectorRow& row = GetTable().rows[in.variant];
  const bool string = row.traits & (kToRcx | kToXmm0);
  const Operand last = in.operands[kLast];
  if (IsMemory(last) && last.bytes == 16 && !in.vex && !string && !CheckAligned(cpu, in, 16))
    return false;

  // A blend without a fourth operand takes its mask from register 0.
  Call call = {.stub = row.stub.code + row.stub.stride * uint8_t(in.immediate),
               .inputs = {&state.ymm[in.operands[0].number], nullptr, nullptr,
                          &state.ymm[in.operands[3].number]}};
  const auto locate = [&](unsigned index, Vector& copy, const Vector*& input) {
    const bool in_place = in.operands[index].kind == Operand::Kind::kVector;
    input = in_place ? &state.ymm[in.operands[index].number] : &copy;
    if (index == 0 && IsMemory(in.operands[0])) {  // It must fault before mxcsr changes.
      return cpu.ProbeWrite(cpu.Address(in), in.operands[0].bytes, in.segment);
    }
    return in_place || ReadOtherAsVector(cpu, in, index, copy);
  };
  Vector copies[2];
  if (!locate(std::max(kLast, 1u) - 1, copies[0], call.inputs[1]) ||
      !locate(kLast, copies[1], call.inputs[2])) {
    return false;
  }

  if (row.traits & kFloat) {
    if (!RunFloatStub(cpu, row, call)) return false;
  } else if (row.traits & kApproximation) {
    RunStubUnder(kDenormalsAreZero | kFlushToZero, call);
  } else if (string) {
    RunStub(call, StringLength(in, state.gpr[kRax]), StringLength(in, state.gpr[kRdx]));
  } else {
    RunStub(call);
  }
  if (row.traits & (kFused132 | kFused213 | kFused231)) {
    (row.traits & kDoubleLanes ? ChooseFusedNans<uint64_t>
                               : ChooseFusedNans<uint32_t>)(row, in.operands[0].bytes, call);
  }

  if (!(row.traits & kSetsFlags)) return WriteVector(cpu, in, call.result);
  SetFlags(state.rflags, call.flags);
  if (row.traits & kToRcx) state.gpr[kRcx] = call.result.words[0];
  if (row.traits & kToXmm0)
    SetVectorRegister(cpu, in, {Operand::Kind::kVector, 0, 16}, call.result);
  return true;
}

// The bits of the immediate that count, where the stub's form has more.
uint8_t ImmediateMask(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_CMPPD:
    case ZYDIS_MNEMONIC_CMPPS:
    case ZYDIS_MNEMONIC_CMPSD:
    case ZYDIS_MNEMONIC_CMPSS: return 0x07;
    case ZYDIS_MNEMONIC_INSERTPS:
    case ZYDIS_MNEMONIC_VINSERTPS: return HasOperand(in, Operand::Kind::kMemory) ? 0x3f : 0xff;
    default: return 0xff;
  }
}

// How well a row suits an instruction of its mnemonic. Zero is not at all.
int Fit(const VectorRow& row, const Instruction& in) {
  if (row.width == VectorRow::Width::kMmx) return HasOperand(in, Operand::Kind::kMmx) ? 3 : 0;
  const bool wide = row.traits & kSizedByInteger
                        ? in.operand_bytes == 8
                        : std::ranges::any_of(in.operands, [](Operand operand) {
                            return operand.bytes == sizeof(Vector);
                          });
  if (wide != (row.width == VectorRow::Width::kWide)) return 0;
  if (row.stub.stride == 0) return 1;
  return HasOperand(in, Operand::Kind::kImmediate) ? 2 : 0;
}

// Tries every mix of a number, a zero, an infinity and the two kinds of NaN.
template <typename T>
bool HostChoosesFusedNans(const VectorRow& row) {
  constexpr T kQuiet = T{1} << (sizeof(T) == 8 ? 51 : 22), kSign = ~(T(-1) >> 1);
  constexpr T kInfinity = ~kSign & -(2 * kQuiet);
  constexpr T kKinds[] = {kSign / 2, 0, kInfinity, kInfinity | 8, kInfinity | kQuiet};
  for (unsigned mix = 0; mix < 5 * 5 * 5; ++mix) {
    Vector inputs[3];
    for (unsigned i = 0, kinds = mix; i < 3; ++i, kinds /= 5) {
      const T value = kKinds[kinds % 5] | (kinds % 5 >= 3 ? i + 1 : 0) | (i == 1 ? kSign : 0);
      for (unsigned lane = 0; lane < sizeof(Vector) / sizeof(T); ++lane)
        SetLane(inputs[i], lane, value);
    }
    Call call = {row.stub.code, {&inputs[0], &inputs[1], &inputs[2], &inputs[0]}};
    RunStubUnder(kInitialMxcsr, call);
    const Vector own = call.result;
    ChooseFusedNans<T>(row, row.width == VectorRow::Width::kWide ? 32 : 16, call);
    if (call.result != own) return false;
  }
  return true;
}

bool IsFused(const VectorRow& row) { return row.traits & (kFused132 | kFused213 | kFused231); }

}  // namespace

const VectorRow* VectorRowOf(const Instruction& in) {
  const Table& table = GetTable();
  const bool has_row = in.mnemonic != ZYDIS_MNEMONIC_INVALID &&
                       std::ranges::count(table.by_mnemonic[in.mnemonic], in.variant) != 0;
  return has_row ? &table.rows[in.variant] : nullptr;
}

bool IsHostsOwn(const VectorRow& row) {
  if (row.vex_mnemonic == ZYDIS_MNEMONIC_INVALID || (row.traits & (kApproximation | kComposed)))
    return false;
  if (!IsFused(row)) return true;
  static const bool chooses_nans = std::ranges::all_of(GetTable().rows, [](const VectorRow& it) {
    return !IsFused(it) || (it.traits & kDoubleLanes ? HostChoosesFusedNans<uint64_t>(it)
                                                     : HostChoosesFusedNans<uint32_t>(it));
  });
  return chooses_nans;
}

Handler ChooseVectorOperation(Instruction& in, const Encoding&) {
  const Table& table = GetTable();
  int best_fit = 0;
  for (const uint16_t index : table.by_mnemonic[in.mnemonic]) {
    const int fit = Fit(table.rows[index], in);
    if (fit <= best_fit) continue;
    best_fit = fit;
    in.variant = index;
  }
  if (best_fit == 0) return nullptr;

  in.immediate &= ImmediateMask(in);
  const auto is_source = [&](Operand operand) {
    if (operand.kind == Operand::Kind::kImmediate) return table.rows[in.variant].stub.stride == 0;
    return operand.kind != Operand::Kind::kNone;
  };
  if (is_source(in.operands[2])) return VectorHandler<Operate<2>>(in);
  return is_source(in.operands[1]) ? VectorHandler<Operate<1>>(in) : VectorHandler<Operate<0>>(in);
}

}  // namespace coppice::x86
