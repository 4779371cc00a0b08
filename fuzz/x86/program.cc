#include "fuzz/x86/program.h"

#include "machine/machine.h"
#include "machine/tests/x86/arena.h"
#include "machine/x86/system/layout.h"

namespace coppice::x86 {
namespace {

using P = FourLevelPaging;

constexpr uint64_t kKernel = Arena::kKernel;
// A few pages serve as roots, a few as tables of each lower level, and a few as data and code.
constexpr uint64_t kPagesOfEachKind = 4;
constexpr uint64_t kFirstTable = 0x16'0000;
// Only so many entries at the start of each table are used, so that walks meet.
constexpr uint64_t kEntriesUsed[] = {4, 2, 2};
constexpr uint8_t kTimerVector = 0x40;
constexpr uint32_t kDeadlineMsr = 0x6e0;

// r14 holds the address of the next statement, and r13 a hash of all that handlers have seen.
class Writer : private Xbyak::CodeGenerator {
 public:
  Writer(Pool& pool, Dice& dice, bool is_parallel)
      : CodeGenerator(64_KiB, Xbyak::DontSetProtectRWE),
        arena_(pool),
        dice_(dice),
        is_parallel_(is_parallel) {}

  MachineState Write() {
    FillPages();
    WriteHandlers();
    Registers& registers = arena_.registers();
    registers.local_apic.WriteMsr(0x80f, 0x1ff);
    registers.local_apic.WriteMsr(0x832, 2 << 17 | kTimerVector);
    registers.cpu.rip = Here();

    const bool is_wild = dice_.OneIn(4);
    const Xbyak::Label start = L();
    for (int64_t count = dice_.Between(10, 200); count > 0; --count) {
      Xbyak::Label next;
      lea(r14, ptr[rip + next]);
      is_wild&& dice_.OneIn(8) ? RawBytes() : Statement();
      L(next);
    }
    jmp(start);
    arena_.Put(Arena::kCode, *this);
    return arena_.state;
  }

 private:
  uint64_t Here() { return kKernel + Arena::kCode + getSize(); }
  uint64_t Sometimes(uint64_t one_in, uint64_t bits) { return dice_.OneIn(one_in) ? bits : 0; }

  // Level -1 is data.
  static uint64_t PageAt(int level, uint64_t number) {
    return kFirstTable + ((level + 1) * kPagesOfEachKind + number) * kPageBytes;
  }
  uint64_t AnyPage(int level) { return PageAt(level, dice_.Below(kPagesOfEachKind)); }
  uint64_t AnyIndex(int level) {
    return level == P::kRootLevel ? dice_.Pick({1, 1, 255, 511}) : dice_.Below(kEntriesUsed[level]);
  }

  uint64_t AnyEntry(int level) {
    uint64_t entry = AnyPage(dice_.OneIn(16) ? dice_.Between(-1, 2) : level - 1);
    if (level > 0 && dice_.OneIn(24)) entry = P::kLarge;
    entry |= P::kPresent | P::kWritable | P::kUser;
    for (const uint64_t bit : {P::kPresent, P::kWritable, P::kUser, P::kNoExecute})
      entry ^= Sometimes(24, bit);
    for (const uint64_t bit : {P::kAccessed, P::kDirty}) entry ^= Sometimes(2, bit);
    return entry;
  }

  uint64_t AnyAddress() {
    uint64_t address = dice_.OneIn(4) ? kPageBytes - 1 - dice_.Below(40) : dice_.Below(64);
    for (int level = 0; level <= P::kRootLevel; ++level)
      address += AnyIndex(level) * BytesPerEntry(level);
    return static_cast<int64_t>(address << 16) >> 16;
  }

  void FillPages() {
    const uint64_t shared_upper_entry = AnyEntry(P::kRootLevel);
    for (uint64_t number = 0; number < kPagesOfEachKind; ++number) {
      std::string data(kPageBytes, '\xc3');  // ret, among exchanges of registers
      for (char& each : data) each = dice_.Pick({each, '\x91', '\x92', '\x93'});
      arena_.state.memory.Write(PageAt(-1, number), AsBytes(data));
      for (int level = 0; level < P::kRootLevel; ++level) {
        for (uint64_t i = 0; i < kEntriesUsed[level]; ++i)
          arena_.Put(PageAt(level, number) + 8 * i, AnyEntry(level));
      }
      const uint64_t root = PageAt(P::kRootLevel, number);
      for (const int i : {0, 256}) arena_.Put(root + 8 * i, arena_.Get(Arena::kRoot + 8 * i));
      for (const int i : {1, 255}) arena_.Put(root + 8 * i, AnyEntry(P::kRootLevel));
      arena_.Put(root + 8 * 511, shared_upper_entry);
    }
    arena_.registers().system.cr3 = AnyPage(P::kRootLevel);
  }

  void Remember(const Xbyak::Operand& value) {
    imul(r13, r13, 31);
    add(r13, value);
  }

  void WriteHandlers() {
    for (unsigned vector = 0; vector < 256; ++vector) arena_.SetGate(vector, Here(), 1);
    for (int offset = 0; offset < 32; offset += 8) Remember(ptr[rsp + offset]);
    arena_.registers().system.lstar = Here();
    rdtsc();
    Remember(rax);
    xor_(eax, eax);
    WriteMsr(LocalApic::kEndOfInterruptMsr);
    mov(rsp, Arena::kStack);
    mov(rax, kKernel);
    or_(r14, rax);
    if (dice_.OneIn(2)) sti();
    jmp(r14);
  }

  void Statement() {
    if (is_parallel_ && dice_.OneIn(4)) return InvolveOthers();
    constexpr void (Writer::*kStatements[])() = {
        &Writer::Access, &Writer::Access, &Writer::Access, &Writer::Access, &Writer::Access,
        &Writer::Access, &Writer::Remap,  &Writer::Remap,  &Writer::Switch, &Writer::Interrupt};
    (this->*kStatements[dice_.Below(std::size(kStatements))])();
  }

  void Access() {
    mov(rsi, AnyAddress());
    switch (dice_.Below(10)) {
      case 0: return mov(ptr[rsi], r13);
      case 1: return xadd(ptr[rsi], r13b);
      case 2: return vmovdqu(ptr[rsi], ymm0);
      case 3: return vpaddb(ymm0, ymm0, ptr[rsi]);
      case 4: return call(rsi);
      case 5:
        mov(rdi, AnyAddress());
        mov(ecx, dice_.Below(dice_.OneIn(4) ? 6000 : 100));
        rep();
        return dice_.OneIn(4) ? stosb() : movsb();
      default: return Remember(ptr[rsi]);
    }
  }

  void Remap() {
    const int level = dice_.Pick({0, 0, 0, 1, 2, 3});
    const uint64_t table = AnyPage(level);
    mov(rsi, table + 8 * AnyIndex(level));
    if (dice_.OneIn(2)) return btr(qword[rsi], dice_.Pick({5, 6}));
    mov(rax, AnyEntry(level));
    xchg(ptr[rsi], rax);
    Remember(rax);
  }

  void Switch() {
    const CpuState& cpu = arena_.registers().cpu;
    switch (dice_.Below(10)) {
      case 0: return WriteControl(0, cpu.cr0 ^ Sometimes(2, kCr0WriteProtect));
      case 1: return WriteControl(4, cpu.cr4 ^ Sometimes(2, kCr4Smep));
      case 2:
        mov(eax, arena_.registers().system.efer ^ Sometimes(4, kEferNoExecute));
        return WriteMsr(0xc000'0080);
      case 3: return syscall();
      case 4:
      case 5:
        mov(r11d, Sometimes(2, kInterruptFlag));
        mov(ecx, Here() - kKernel + 8);
        return db(0x070f48, 3);  // sysretq, to the next statement
      default: return WriteControl(3, AnyPage(P::kRootLevel));
    }
  }

  void InvolveOthers() {
    switch (dice_.Below(6)) {
      case 0:
        mov(eax, dice_.Between(0x30, 0x50) | dice_.Below(4) << 18 | Sometimes(4, 1 << 11));
        mov(edx, dice_.Below(9));
        mov(ecx, LocalApic::kCommandMsr);
        return wrmsr();
      case 1:
        mov(rsi, kKernel + kMailboxAddress);
        mov(ptr[rsi + 8], r14);
        mov(rax, dice_.Below(9) << 32 | 1);
        return mov(ptr[rsi], rax);
      case 2:  // The serial port interrupts some CPU, as soon as it may.
        mov(rsi, kKernel + kIoApicRegion.base);
        mov(dword[rsi], 0x10 + 2 * kUartInterrupt);
        mov(dword[rsi + 16], dice_.Between(0x30, 0x50));
        mov(dword[rsi], 0x11 + 2 * kUartInterrupt);
        mov(dword[rsi + 16], dice_.Below(9) << 24);
        mov(edx, kUartPorts.base + 1);
        for (const uint8_t enabled : {0, 2}) mov(al, enabled), out_(dx, al);
        return;
      case 3:
        mov(eax, dice_.Pick({1, 0xb}));
        cpuid();
        return Remember(rbx);
      default:
        cmp(r13, rax);
        pause();
        return adc(r13, r13);
    }
  }

  void Interrupt() {
    switch (dice_.Below(8)) {
      case 0: return cli();
      case 1: return sti();
      case 2:
        push(dice_.Pick<uint32_t>({kInterruptFlag, kDirectionFlag, kTrapFlag}));
        return popf();
      case 3: mov(eax, dice_.Between(0x30, 0x50)); return WriteMsr(0x83f);
      case 4: mov(eax, ss); return mov(ss, ax);
      default:
        rdtsc();
        add(eax, dice_.Below(200));
        WriteMsr(kDeadlineMsr);
        if (!dice_.OneIn(4)) return;
        sti();
        hlt();
    }
  }

  // Mostly system instructions, with whatever the registers hold.
  void RawBytes() {
    if (dice_.OneIn(2)) db(dice_.Pick({0x48, 0x44, 0x66, 0x67, 0xf3}));
    if (dice_.OneIn(2)) {
      db(0x0f);
      db(dice_.Pick(
          {0, 1, 1, 2, 3, 6, 0x20, 0x21, 0x22, 0x23, 0x30, 0x32, 0xa1, 0xa2, 0xae, 0xb2, 0xb4}));
    } else {
      db(dice_.Pick({0x6c, 0x6d, 0x6e, 0x6f, 0x8c, 0x8e, 0x9d, 0xca, 0xcb, 0xcd, 0xcf, 0xe5, 0xef,
                     0xf1, 0xff}));
    }
    db(dice_.Below(256));
    nop(8, false);
  }

  void WriteControl(uint8_t number, uint64_t value) {
    mov(rax, value);
    db(0xc0220f | number << 19, 3);
  }

  // With the value in eax.
  void WriteMsr(uint32_t number) {
    mov(ecx, number);
    xor_(edx, edx);
    wrmsr();
  }

  Arena arena_;
  Dice& dice_;
  const bool is_parallel_;
};

}  // namespace

MachineState RandomSystemProgram(Pool& pool, Dice& dice) {
  return Writer(pool, dice, /*is_parallel=*/false).Write();
}

MachineState RandomParallelProgram(Pool& pool, Dice& dice) {
  MachineState start = Writer(pool, dice, /*is_parallel=*/true).Write();
  CopyToOtherCpus(start, dice);
  return start;
}

void CopyToOtherCpus(MachineState& start, Dice& dice) {
  Registers& registers = std::get<Registers>(start.registers);
  registers.Populate(dice.Pick({2, 2, 3, 8}), kMinCpuSlice);
  registers.random.seed = dice.Bits();
  for (uint64_t id = 0; id < registers.cpu_count(); ++id) {
    registers.parked[id] = {registers.cpu, registers.system, registers.local_apic};
    if (!dice.OneIn(6)) registers.turns.started |= uint64_t{1} << id;
  }
}

void SetRandomBreakpoints(MachineState& start, Dice& dice) {
  Machine scout(start);
  SystemState& system = std::get<Registers>(start.registers).system;
  for (unsigned i = 0; i < system.breakpoints.size(); ++i) {
    scout.RunUntil(scout.now() + GuestDuration(dice.Between(1, 5000)));
    const CpuState& cpu = std::get<Registers>(scout.state().registers).cpu;
    const uint64_t condition_and_length = dice.Below(16);
    const bool is_fetch = condition_and_length % 4 == 0;
    system.breakpoints[i] = is_fetch ? cpu.rip : cpu.gpr[dice.Pick({kRsp, kRsi, kRdi, kRbx})];
    system.dr7 |= dice.Below(4) << 2 * i | condition_and_length << (16 + 4 * i);
  }
}

}  // namespace coppice::x86
