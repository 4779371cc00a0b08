#include "machine/tests/x86/slow_loops.h"

#include <functional>
#include <map>

#include "machine/tests/x86/arena.h"

namespace coppice::x86 {
namespace {

class LoopWriter : private Xbyak::CodeGenerator {
 public:
  explicit LoopWriter(Pool& pool) : CodeGenerator(128_KiB, Xbyak::DontSetProtectRWE), arena_(pool) {
    AddIntegerLoops();
    AddStringLoops();
    AddVectorLoops();
    AddSystemLoops();
    AddChangingCode();
  }

  std::vector<std::string> Names() const {
    std::vector<std::string> names;
    names.reserve(bodies_.size());
    for (const auto& [name, body] : bodies_) names.push_back(name);
    return names;
  }

  // In every loop rbp points at the start of a page of data, which follows another.
  MachineState Write(std::string_view name) {
    for (uint64_t at = 0; at < 2 * kPageBytes; at += 8)
      arena_.Put(Arena::kData + at, 0x3ff1'2345'3f81'2345 + at * 0x1'0001);
    mov(ebp, kPage);
    vmovups(ymm1, ptr[rbp]);
    vpcmpeqb(ymm2, ymm2, ymm2);
    L(top_);
    bodies_.at(std::string(name))();
    jmp(top_, T_NEAR);
    arena_.Put(Arena::kCode, *this);
    return arena_.state;
  }

 private:
  using Body = std::function<void()>;
  static constexpr uint64_t kPage = Arena::kData + kPageBytes;

  // So many copies make the jump back count for little.
  void Add(const char* name, const Body& body) {
    bodies_[name] = [body] {
      for (int copy = 0; copy < 32; ++copy) body();
    };
  }
  // The exception's handler is the loop itself.
  void AddTrap(const char* name, uint8_t vector, const Body& body) {
    bodies_[name] = [=, this] {
      arena_.SetGate(vector, Here(), 1);
      body();
    };
  }
  void AddString(const char* name, uint64_t from, uint64_t to, unsigned count, const Body& body) {
    bodies_[name] = [=, this] {
      mov(esi, from), mov(edi, to), mov(ecx, count);
      rep(), body();
    };
  }
  uint64_t Here() const { return Arena::kKernel + Arena::kCode + getSize(); }

  void AddIntegerLoops() {
    Add("Arithmetic", [this] { add(rax, rbp); });
    Add("LoadAcrossPages", [this] { mov(rax, ptr[rbp - 3]); });
    Add("StoreAcrossPages", [this] { mov(ptr[rbp - 3], rbp); });
    Add("LockedSumAcrossPages", [this] { lock(), add(ptr[rbp - 3], rbp); });
    Add("RotateThroughCarry", [this] { rcl(rax, 63); });
    Add("NestedEnter", [this] { enter(8, 31), mov(esp, Arena::kStack); });
    Add("GatherBitsAcrossPages", [this] { pext(rax, rbp, ptr[rbp - 3]); });
  }

  void AddStringLoops() {
    AddString("CopyPages", Arena::kData, kPage, 4096, [this] { movsb(); });
    AddString("CopyBytesOntoThemselves", kPage, kPage + 1, 4000, [this] { movsb(); });
    AddString("CopyWordsOntoThemselves", kPage, kPage + 1, 2000, [this] { movsw(); });
    AddString("CopyOntoOwnPage", kPage, Arena::kCode + 96, 4000, [this] { movsb(); });
    AddString("FillOwnPage", kPage, Arena::kCode + 96, 4000, [this] { stosb(); });
    AddString("FillPageTable", kPage, Arena::kRoot + 64, 1900, [this] { stosb(); });
    AddString("FillNothing", kPage, 1_GiB, 4096, [this] { stosb(); });
    AddString("CompareStrings", kPage, kPage, 4096, [this] { cmpsb(); });
  }

  void AddVectorLoops() {
    const auto with_mxcsr = [this](uint32_t value) { arena_.registers().cpu.mxcsr = value; };
    Add("FloatDotProduct", [this] { vdpps(ymm0, ymm1, ymm1, 0xff); });
    Add("FloatHorizontalSum", [this] { vhaddps(ymm0, ymm1, ymm1); });
    Add("FloatInverseRoot", [this] { vrsqrtps(ymm0, ymm1); });
    Add("FloatDivideUnmasked",
        [=, this] { with_mxcsr(0x1f00), vdivps(ymm0, ymm1, ptr[rbp + 32]); });
    Add("FloatDivideAcrossPages", [this] { vdivps(ymm0, ymm1, ptr[rbp - 8]); });
    Add("FloatConvertToMmx", [this] { cvtps2pi(mm0, xmm1); });
    Add("CompareExplicitStrings", [this] { pcmpestrm(xmm1, xmm2, 0x4c); });
    Add("MaskedLoad", [this] { vmaskmovps(ymm0, ymm2, ptr[rbp - 2]); });
    Add("MaskedStore", [this] { mov(edi, ebp), maskmovdqu(xmm1, xmm2); });
    Add("SaveUnits", [this] { mov(eax, 7), db(0x0065'ae0f, 4); });  // xsave [rbp]
    Add("FloatX87Root", [this] { fld(qword[rbp]), fsqrt(), fstp(st0); });
    Add("FloatX87Tangent", [this] { fld(qword[rbp]), fptan(), fcompp(); });
  }

  void AddSystemLoops() {
    AddTrap("InvalidInstruction", 6, [this] { ud2(); });
    AddTrap("PageFault", 14, [this] { mov(rbx, 2 * Arena::kWindow), mov(al, ptr[rbx]); });
    bodies_["SystemCall"] = [this] { arena_.registers().system.lstar = Here(), syscall(); };
    Add("Identify", [this] { cpuid(); });
    Add("LoadSegment", [this] { mov(eax, Arena::kKernelData), db(0xd88e, 2); });  // mov ds, eax
    Add("ReadSerialPort", [this] { mov(edx, 0x3fd), in_(al, dx); });
    Add("SwitchAddressSpaces", [this] { mov(eax, Arena::kRoot), db(0xd8220f, 3); });
    Add("ToggleWriteProtection", [this] { db(0xc0200f, 3), btc(eax, 16), db(0xc0220f, 3); });
    Add("ToggleVectorUnit", [this] { db(0xc0200f, 3), btc(eax, 3), db(0xc0220f, 3); });
  }

  void AddChangingCode() {
    Add("RewriteNextImmediate", [this] { inc(byte[rip + 2]), add(bl, 1); });
    Add("RewriteNextOperation", [this] { xor_(byte[rip + 1], 0x28), add(bl, 1); });
    Add("RewriteNextShuffle", [this] { inc(byte[rip + 4]), pshufd(xmm0, xmm1, 0); });
    Add("WriteBesideCode", [this] { inc(byte[rbp - (kPage - Arena::kCode - 4000)]); });
    bodies_["InstructionAcrossPages"] = [this] {
      Xbyak::Label across;
      jmp(across, T_NEAR);
      while (getSize() != kPageBytes - 1) int3();
      L(across);
      loop(across);
    };
  }

  Arena arena_;
  Xbyak::Label top_;
  std::map<std::string, Body> bodies_;
};

}  // namespace

std::vector<std::string> SlowLoopNames() {
  Pool pool;
  return LoopWriter(pool).Names();
}

MachineState AtSlowLoop(Pool& pool, std::string_view name) { return LoopWriter(pool).Write(name); }

}  // namespace coppice::x86
