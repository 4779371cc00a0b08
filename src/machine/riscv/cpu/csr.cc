// The control and status registers.

#include "machine/riscv/cpu/csr.h"

#include <utility>

#include "machine/riscv/cpu/hart.h"

namespace coppice::riscv {

using namespace isa;

namespace {

constexpr uint64_t kSv39 = 8;
// The TLB is never stale, so it has no use for address space ids, and satp has no bits for one.
constexpr uint64_t kSatpAsid = uint64_t{0xffff} << 44;
constexpr uint64_t kInterrupts = kSoftwareInterrupt | kTimerInterrupt | kExternalInterrupt;

uint64_t StatusAfterWriting(uint64_t value) {
  constexpr uint64_t kWritable =
      kStatusSie | kStatusSpie | kStatusSpp | kStatusFs | kStatusSum | kStatusMxr;
  const uint64_t dirty = (value & kStatusFs) == kStatusFs ? kStatusFloatDirty : 0;
  return (value & kWritable) | dirty | kStatusUxl64;
}

bool IsOffered(uint64_t satp) { return satp >> 60 == 0 || satp >> 60 == kSv39; }

}  // namespace

bool Hart::CsrsArePossible(const HartState& s) {
  return s.fflags <= 31 && s.frm <= 7 && s.sstatus == StatusAfterWriting(s.sstatus) &&
         !(s.sie & ~kInterrupts) && !(s.sip & ~(kSoftwareInterrupt | kExternalInterrupt)) &&
         !(s.stvec & 2) && s.scounteren <= 7 && s.sepc % 2 == 0 && IsOffered(s.satp) &&
         !(s.satp & kSatpAsid);
}

Flow Hart::ExecuteCsr(Word word) {
  const unsigned number = word.csr();
  const unsigned operation = CsrOperationOf(word);
  const bool writes = WritesCsr(word);
  const std::optional<uint64_t> old = ReadCsr(number);
  if (!old || (number >> 8 & 3) > static_cast<uint64_t>(state_.privilege) ||
      (writes && number >> 10 == 3)) {
    return ExecuteIllegal(word);
  }

  const uint64_t operand = word.funct3() & kCsrImmediate ? word.rs1() : state_.x[word.rs1()];
  SetX(word.rd(), *old);
  if (!writes) return Flow::kNext;
  return WriteCsr(number, operation == kCsrSet     ? *old | operand
                          : operation == kCsrClear ? *old & ~operand
                                                   : operand);
}

std::optional<uint64_t> Hart::ReadCsr(unsigned number) const {
  const HartState& s = state_;
  if (number <= kFcsr && !(s.sstatus & kStatusFs)) return {};
  if (number >= kCycle && s.privilege == Privilege::kUser && !(s.scounteren >> number % 32 & 1)) {
    return {};
  }
  switch (number) {
    case kFflags: return s.fflags;
    case kFrm: return s.frm;
    case kFcsr: return s.frm << 5 | s.fflags;
    case kSstatus: return s.sstatus;
    case kSie: return s.sie;
    case kStvec: return s.stvec;
    case kScounteren: return s.scounteren;
    case kSenvcfg: return 0;
    case kSscratch: return s.sscratch;
    case kSepc: return s.sepc;
    case kScause: return s.scause;
    case kStval: return s.stval;
    case kSip: return PendingInterrupts(s);
    case kStimecmp: return s.stimecmp;
    case kSatp: return s.satp;
    case kCycle:
    case kTime: return s.now_cycles;
    case kInstret: return s.now_cycles - s.idle_cycles;
    default: return {};
  }
}

Flow Hart::WriteCsr(unsigned number, uint64_t value) {
  HartState& s = state_;
  switch (number) {
    case kFcsr: s.frm = value >> 5 & 7; [[fallthrough]];
    case kFflags:
      s.fflags = value & 31;
      s.sstatus |= kStatusFloatDirty;
      break;
    case kFrm:
      s.frm = value & 7;
      s.sstatus |= kStatusFloatDirty;
      break;
    case kSstatus: {
      const uint64_t old = std::exchange(s.sstatus, StatusAfterWriting(value));
      if (old & ~value & kStatusSum) mmu_.SuspendBorrowed();
      if (!(old & ~value & kStatusMxr)) break;
      mmu_.ForgetAll();
      return Slow(Flow::kYield);
    }
    case kSie: s.sie = value & kInterrupts; break;
    case kStvec: s.stvec = value & ~uint64_t{2}; break;
    case kScounteren: s.scounteren = value & 7; break;
    case kSscratch: s.sscratch = value; break;
    case kSepc: s.sepc = value & ~uint64_t{1}; break;
    case kScause: s.scause = value; break;
    case kStval: s.stval = value; break;
    case kSip: s.sip = (s.sip & ~kSoftwareInterrupt) | (value & kSoftwareInterrupt); break;
    case kStimecmp:
      s.stimecmp = value;
      if (value > s.now_cycles && value < run_end_cycles_) return Flow::kYield;
      break;
    case kSatp:
      // A write of a mode that is not offered has no effect, which is how a kernel finds that out.
      if (!IsOffered(value)) break;
      mmu_.RootChanged(Sv39::RootOf(std::exchange(s.satp, value & ~kSatpAsid)));
      return Slow(Flow::kYield);
    default: break;
  }
  return InterruptDue() ? Flow::kYield : Flow::kNext;
}

}  // namespace coppice::riscv
