#include "machine/tests/x86/arena.h"

#include <elf.h>

namespace coppice::x86 {
namespace {

using P = FourLevelPaging;

MachineState PowerOnEmpty(Pool& pool, uint64_t memory_bytes) {
  const Image image = {TreeOfBytes(pool, ElfKernelOf("\xf4", Arena::kCode)), TreeOfBytes(pool, ""),
                       TreeOfBytes(pool, ""), Architecture::kAmd64};
  // The firmware's tables stay in memory, and the pins of every version start from version 4's.
  MachineState state = PowerOn(image, {.memory_bytes = memory_bytes, .version = 4}).value();
  state.version = kNewestMachineVersion;
  return state;
}

void WritePageTables(Arena& arena) {
  constexpr uint64_t kOpen = P::kPresent | P::kWritable | P::kUser, kUsed = kOpen | P::kAccessed;
  constexpr uint64_t kGigabytes = Arena::kRoot + kPageBytes;
  arena.Put(Arena::kRoot, kGigabytes | kUsed);
  arena.Put(Arena::kRoot + kPageBytes / 2, kGigabytes | (kUsed & ~P::kUser));
  for (uint64_t i = 0; i < 8; ++i)
    arena.Put(kGigabytes + 8 * i, i * 1_GiB | kUsed | P::kDirty | P::kLarge);
  for (int level = 1; level < 4; ++level) {
    arena.Put(Arena::kWindowEntries[level], Arena::kWindowEntries[level - 1] | kOpen);
  }
  for (uint64_t i = 0; i < Arena::kWindowPages; ++i) {
    arena.Put(Arena::kWindowEntries[0] + 8 * i, (Arena::kData + i * kPageBytes) | kOpen);
  }
}

void WriteDescriptors(Arena& arena) {
  const auto put = [&](uint16_t selector, uint64_t bits) {
    arena.Put(Arena::kGdt + (selector & ~7), bits);
  };
  put(Arena::kKernelCode, 0x00af'9b00'0000'ffff);
  put(Arena::kKernelData, 0x00cf'9300'0000'ffff);
  put(Arena::kUserCode32, 0x00cf'fb00'0000'ffff);
  put(Arena::kUserData, 0x00cf'f300'0000'ffff);
  put(Arena::kUserCode, 0x00af'fb00'0000'ffff);
  put(Arena::kTssSelector, 0x0000'8900'0000'00ff | Arena::kTss << 16);
  put(Arena::kTssSelector + 8, Arena::kKernel >> 32);
  arena.Put(Arena::kTss + 4, Arena::kKernel + Arena::kRing0Stack);
  arena.Put(Arena::kTss + 36, Arena::kKernel + Arena::kSpareStack);
  arena.Put(Arena::kTss + 102, 0xffff);  // There is no bitmap of ports.

  Xbyak::CodeGenerator handlers(kPageBytes, Xbyak::DontSetProtectRWE);
  for (unsigned vector = 0; vector < 256; ++vector) {
    handlers.mov(handlers.r15d, vector);
    handlers.hlt();
    handlers.nop();
    arena.SetGate(vector, Arena::HandlerOf(vector));
  }
  arena.Put(Arena::kHandlers, handlers);
}

}  // namespace

std::string ElfKernelOf(std::string_view code, uint64_t address) {
  const struct {
    Elf64_Ehdr file;
    Elf64_Phdr segment;
  } headers = {{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64},
                .e_machine = EM_X86_64,
                .e_entry = address,
                .e_phoff = sizeof(Elf64_Ehdr),
                .e_phnum = 1},
               {.p_type = PT_LOAD,
                .p_offset = kPageBytes,
                .p_paddr = address,
                .p_filesz = code.size(),
                .p_memsz = code.size()}};
  std::string file(AsText(std::as_bytes(std::span(&headers, 1))));
  file.resize(kPageBytes);
  return file.append(code);
}

Arena::Arena(Pool& pool, uint64_t memory_bytes) : state(PowerOnEmpty(pool, memory_bytes)) {
  WritePageTables(*this);
  WriteDescriptors(*this);
  CpuState& cpu = registers().cpu;
  cpu.rip = kKernel + kCode;
  cpu.gpr[kRsp] = kStack;
  cpu.cr0 |= kCr0WriteProtect;
  cpu.cr4 |= kCr4OsFxsr | kCr4OsXmmExceptions | kCr4OsXsave | kCr4FsGsBase;
  cpu.xcr0 |= kXcr0Sse | kXcr0Avx;
  SystemState& system = registers().system;
  system.cr3 = kRoot;
  system.efer |= kEferSyscall | kEferNoExecute;
  system.gdt = {kKernel + kGdt, kSpareSelector + 7};
  system.idt = {kKernel + kIdt, kPageBytes - 1};
  system.tss = {kKernel + kTss, 255};
  system.star = uint64_t{kUserCode32} << 48 | uint64_t{kKernelCode} << 32;
}

void Arena::EnterRing3() {
  registers().cpu.rip = kCode;
  registers().system.privilege = Privilege::kUser;
  registers().system.selectors = {0, kUserCode, kUserData};
}

uint64_t Arena::Get(uint64_t physical) const {
  uint64_t word = 0;
  state.memory.Read(physical, std::as_writable_bytes(std::span(&word, 1)));
  return word;
}

void Arena::Put(uint64_t physical, uint64_t word) {
  state.memory.Write(physical, std::as_bytes(std::span(&word, 1)));
}

void Arena::Put(uint64_t physical, const Xbyak::CodeGenerator& code) {
  state.memory.Write(physical, std::as_bytes(std::span(code.getCode(), code.getSize())));
}

void Arena::SetGate(uint8_t vector, uint64_t target, uint64_t stack_index) {
  const uint64_t type = vector == kDone ? 0xee : 0x8e;
  Put(kIdt + sizeof(Gate) * vector,
      (target & 0xffff) | kKernelCode << 16 | stack_index << 32 | type << 40 | target >> 16 << 48);
  Put(kIdt + sizeof(Gate) * vector + 8, target >> 32);
}

}  // namespace coppice::x86
