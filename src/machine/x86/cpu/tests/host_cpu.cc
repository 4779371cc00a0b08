#include "machine/x86/cpu/tests/host_cpu.h"

#include <asm/prctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xbyak/xbyak.h>

#include "base/invariant.h"

namespace coppice::x86 {

// What the trampoline loads before the instruction, and stores after it.
struct HostCpu::Frame {
  // The area of xsave.
  uint16_t control, status, occupied, opcode;
  uint64_t pointers[2];
  uint32_t mxcsr, mxcsr_mask;
  Float80 stack[8];
  uint64_t lower[16][2];
  uint8_t unused[96];
  uint64_t header[8];
  uint64_t upper[16][2];

  uint64_t gpr[16];
  uint64_t rflags;
  uint64_t rip;
  uint64_t host_rsp;
  uint32_t host_mxcsr;
  Ending ending;
};

HostCpu& HostCpu::Get() {
  static HostCpu host;
  return host;
}

HostCpu::HostCpu() {
  // Below 2 GiB, so that 32-bit addresses reach it. The frame and the trampoline follow.
  void* mapping = mmap(nullptr, kSpaceBytes + 2 * kPage, PROT_READ | PROT_WRITE | PROT_EXEC,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  INVARIANT(mapping != MAP_FAILED);
  space_ = static_cast<uint8_t*>(mapping);
  frame_ = new (space_ + kSpaceBytes) Frame{};
  std::memset(space_ + kCodeOffset, 0xcc, kRegionBytes);  // int3
  INVARIANT(mprotect(space_ + kDataOffset - kPage, kPage, PROT_NONE) == 0);
  INVARIANT(mprotect(space_ + kDataOffset + kRegionBytes, kPage, PROT_NONE) == 0);
  INVARIANT(syscall(SYS_arch_prctl, ARCH_SET_GS, kGsBase) == 0);

  using namespace Xbyak::util;
  Xbyak::CodeGenerator code(kPage, space_ + kSpaceBytes + kPage);
  const auto transfer_units = [&](uint8_t modrm) {
    code.mov(eax, 7);
    code.xor_(edx, edx);
    for (const int byte : {0x0f, 0xae, int{modrm}, 0x25}) code.db(byte);
    code.dd(uintptr_t(frame_));
  };
  const Xbyak::Reg64 preserved[] = {rbx, rbp, r12, r13, r14, r15};

  enter_ = code.getCurr<void (*)()>();
  for (const auto& reg : preserved) code.push(reg);
  code.mov(ptr[&frame_->host_rsp], rsp);
  code.stmxcsr(ptr[&frame_->host_mxcsr]);
  transfer_units(0x2c);  // xrstor
  code.push(qword[&frame_->rflags]);
  code.popf();
  for (int i = 0; i < 16; ++i) code.mov(Xbyak::Reg64(i), ptr[&frame_->gpr[i]]);
  code.jmp(space_ + kInstructionOffset, code.T_NEAR);

  leave_ = code.getCurr();
  for (int i = 0; i < 16; ++i) code.mov(ptr[&frame_->gpr[i]], Xbyak::Reg64(i));
  code.mov(rsp, ptr[&frame_->host_rsp]);
  code.pushf();
  code.pop(qword[&frame_->rflags]);
  transfer_units(0x24);  // xsave
  code.cld();
  code.fninit();
  code.vzeroupper();
  code.ldmxcsr(ptr[&frame_->host_mxcsr]);
  for (size_t i = std::size(preserved); i-- > 0;) code.pop(preserved[i]);
  code.ret();

  static std::byte signal_stack[32 * kPage];
  const stack_t stack = {.ss_sp = signal_stack, .ss_size = sizeof signal_stack};
  INVARIANT(sigaltstack(&stack, nullptr) == 0);
  struct sigaction action = {};
  action.sa_sigaction = OnSignal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP})
    sigaction(signal, &action, nullptr);
}

void HostCpu::OnSignal(int signal, siginfo_t* info, void* context) {
  const HostCpu& host = Get();
  greg_t& rip = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (rip - host.base() >= kRegionBytes) {  // The test itself, or the interpreter, has faulted.
    std::signal(signal, SIG_DFL);
    std::raise(signal);
    return;
  }
  Frame& frame = *host.frame_;
  frame.rip = rip;
  switch (signal) {
    case SIGTRAP: --frame.rip; break;  // A branch has landed on int3.
    case SIGILL: frame.ending = Ending::kInvalidOpcode; break;
    case SIGFPE: frame.ending = Ending::kArithmetic; break;
    default: frame.ending = info->si_code == SI_KERNEL ? Ending::kProtection : Ending::kPageFault;
  }
  rip = greg_t(host.leave_);
}

void HostCpu::Execute(std::span<const uint8_t> instruction, Outcome& outcome) {
  CpuState& state = outcome.state;
  uint8_t* next = std::ranges::copy(instruction, space_ + kInstructionOffset).out;
  const auto distance = int32_t(leave_ - (next + 5));
  next[0] = 0xe9;  // jmp
  std::memcpy(next + 1, &distance, sizeof distance);

  Frame& frame = *frame_;
  frame = {.control = state.x87.control,
           .status = state.x87.status,
           .occupied = uint16_t(state.x87.occupied),
           .mxcsr = uint32_t(state.mxcsr),
           .header = {7},
           .rflags = state.rflags,
           .rip = uintptr_t(next)};
  const auto physical = [&](unsigned i) { return ((frame.status >> 11) + i) % 8; };
  for (unsigned i = 0; i < 8; ++i) frame.stack[i] = state.x87.registers[physical(i)];
  for (unsigned i = 0; i < 16; ++i) {
    frame.gpr[i] = state.gpr[i];
    std::memcpy(frame.lower[i], state.ymm[i].words, 16);
    std::memcpy(frame.upper[i], state.ymm[i].words + 2, 16);
  }
  std::ranges::copy(outcome.data, space_ + kDataOffset);

  enter_();

  if (!(frame.header[0] & kXcr0Sse)) std::memset(frame.lower, 0, sizeof frame.lower);
  if (!(frame.header[0] & kXcr0Avx)) std::memset(frame.upper, 0, sizeof frame.upper);
  std::memcpy(outcome.data.data(), space_ + kDataOffset, kRegionBytes);
  for (unsigned i = 0; i < 8; ++i) {
    state.x87.registers[physical(i)] = {frame.stack[i].significand,
                                        uint16_t(frame.stack[i].sign_and_exponent)};
  }
  for (unsigned i = 0; i < 16; ++i) {
    state.gpr[i] = frame.gpr[i];
    std::memcpy(state.ymm[i].words, frame.lower[i], 16);
    std::memcpy(state.ymm[i].words + 2, frame.upper[i], 16);
  }
  state.x87.control = frame.control;
  state.x87.status = frame.status;
  state.x87.occupied = uint8_t(frame.occupied);
  state.mxcsr = frame.mxcsr;
  state.rflags = frame.rflags & (kStatusFlags | kDirectionFlag | kFixedFlag | kInterruptFlag);
  state.rip = frame.rip;
  outcome.ending = frame.ending;
}

}  // namespace coppice::x86
