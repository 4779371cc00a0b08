#include "fuzz/x86/computation.h"

#include <bitset>
#include <deque>
#include <map>

#include "machine/tests/x86/arena.h"
#include "machine/x86/cpu/decode.h"
#include "machine/x86/cpu/tests/encodings.h"

namespace coppice::x86 {
namespace {

constexpr uint64_t kKernel = Arena::kKernel;
constexpr uint64_t kCodeBytes = 64_KiB;
// Physical addresses: of a byte for each of the code's, which is the length of the instruction
// there, and of the handlers' hash.
constexpr uint64_t kLengths = Arena::kCode + kCodeBytes, kHash = 0x1d'0000;
constexpr uint8_t kTimer = 0x40;
constexpr uint32_t kTscDeadline = 0x6e0;

// The forms of each mnemonic that the machine has.
struct Catalogue {
  using Family = std::vector<std::vector<const InstructionForm*>>;

  Catalogue() {
    std::map<ZydisMnemonic, std::vector<const InstructionForm*>> by_mnemonic, wild_ones;
    for (const InstructionForm& form : AllForms()) {
      const std::optional<Instruction> in = Decode(std::as_bytes(std::span(form.example.bytes)));
      if (!in) continue;
      const bool is_wild =
          IsSystem(*in) || form.example.info.meta.branch_type != ZYDIS_BRANCH_TYPE_NONE;
      (is_wild ? wild_ones : by_mnemonic)[in->mnemonic].push_back(&form);
    }
    for (const auto& [mnemonic, forms] : wild_ones) wild.push_back(forms);
    for (const auto& [mnemonic, forms] : by_mnemonic) {
      const Disassembly& example = forms.back()->example;
      const bool is_vector = std::ranges::any_of(example.operands, [](const auto& it) {
        const ZydisRegisterClass type = ZydisRegisterGetClass(it.reg.value);
        return it.type == ZYDIS_OPERAND_TYPE_REGISTER &&
               (type == ZYDIS_REGCLASS_XMM || type == ZYDIS_REGCLASS_YMM ||
                it.reg.value == ZYDIS_REGISTER_MXCSR);
      });
      (is_vector || example.IsOneOf("zeroupper") ? vector
       : example.IsX87()                         ? x87
                                                 : integer)
          .push_back(forms);
      if (example.IsOneOf("add adc and cmp inc lea mov movzx pop push rol shr sub test xor"))
        common.push_back(forms);
    }
  }

  Family common, integer, vector, x87;
  Family wild;  // Jumps and system instructions, after which anything may run.
};

class Composer : private Xbyak::CodeGenerator {
 public:
  Composer(Pool& pool, Dice& dice, bool has_idioms)
      : CodeGenerator(kCodeBytes, Xbyak::DontSetProtectRWE),
        arena_(pool),
        dice_(dice),
        has_idioms_(has_idioms) {}

  MachineState Write() {
    if (base_ == Arena::kCode) arena_.EnterRing3();
    FillState();
    const auto some = [&](Catalogue::Family Catalogue::*family, int most) {
      static const Catalogue& catalogue = *new Catalogue;
      const Catalogue::Family& all = catalogue.*family;
      for (int64_t count = dice_.Between(0, most); count > 0; --count)
        repertoire_.push_back(&all[dice_.Below(all.size())]);
    };
    while (repertoire_.empty()) {
      some(&Catalogue::common, 20);
      some(&Catalogue::integer, 20);
      if (dice_.OneIn(2)) some(&Catalogue::vector, 40);
      if (dice_.OneIn(16)) some(&Catalogue::x87, 2);
      if (dice_.OneIn(4)) some(&Catalogue::wild, 4);
    }

    for (int64_t count = dice_.Between(0, 3); count > 0; --count) {
      const uint64_t start = StartFunction();
      ret();
      functions_.push_back(start);
    }
    const uint64_t start = StartFunction();
    mov(rsp, AnyData());
    jmp(getCode() + (start - base_), T_NEAR);
    arena_.registers().cpu.rip = start;
    WriteHandlers(start);
    arena_.Put(Arena::kCode, *this);
    arena_.state.memory.Write(kLengths, std::as_bytes(std::span(lengths_)));
    return arena_.state;
  }

 private:
  using Reg64 = Xbyak::Reg64;

  uint64_t Here() { return base_ + getSize(); }
  Reg64 AnyRegister() {
    const int number = dice_.Below(15);
    pointers_[number + (number >= kRsp)] = false;
    return Reg64(number + (number >= kRsp));
  }

  uint64_t AnyWord() {
    constexpr uint64_t kFloats[] = {0, 0x3ff0'0000'3f80'0000, 0x7ff0'0000'7f80'0000,
                                    0x7ff8'0000'7fc0'0000, 0xffef'0000'ff7f'0000};
    return dice_.OneIn(3) ? kFloats[dice_.Below(5)] | (dice_.Bits() & 0x1'0001) : dice_.Edgy();
  }

  // Past the window's last page there is nothing.
  uint64_t AnyData() {
    const uint64_t page = dice_.OneIn(50) ? Arena::kWindowPages : dice_.Between(1, 3);
    const int64_t offset = dice_.OneIn(3) ? dice_.Between(-64, 64) : dice_.Between(-2048, 2048);
    const uint64_t start =
        page < Arena::kWindowPages && dice_.OneIn(2) ? Arena::kData : Arena::kWindow;
    return (start + page * kPageBytes + offset) & -dice_.Pick<uint64_t>({1, 8, 32, 32});
  }

  void FillState() {
    Registers& registers = arena_.registers();
    CpuState& cpu = registers.cpu;
    std::vector<uint64_t> data(4 * kPageBytes / 8);
    for (uint64_t& word : data) word = AnyWord();
    arena_.state.memory.Write(Arena::kData, std::as_bytes(std::span(data)));
    for (uint64_t& reg : cpu.gpr) reg = dice_.Edgy();
    for (Vector& reg : cpu.ymm) {
      for (uint64_t& word : reg.words) word = AnyWord();
    }
    cpu.gpr[kRsp] = AnyData();
    cpu.gs_base = 32 * dice_.Below(8);
    cpu.rflags |= kInterruptFlag;
    if (dice_.OneIn(2))
      cpu.mxcsr = (dice_.Bits() & kMxcsrMask) | (dice_.OneIn(3) ? 0 : kInitialMxcsr);
    if (dice_.OneIn(32)) cpu.cr0 |= kCr0TaskSwitched;
    if (dice_.OneIn(8)) cpu.cr4 |= kCr4TimeStampDisable;
    if (has_idioms_ && dice_.OneIn(4)) cpu.cr4 ^= kCr4FsGsBase;
    registers.system.tsc_aux = 7;
    registers.local_apic.WriteMsr(0x80f, 0x1ff);
    registers.local_apic.WriteMsr(0x832, 2 << 17 | kTimer);
    registers.local_apic.SetDeadline(dice_.Between(1, 5000));
  }

  void WriteHandlers(uint64_t start) {
    Xbyak::Label without_code, common, done, lost;
    const auto set_gate = [&](uint8_t vector) {
      arena_.SetGate(vector, kKernel + Arena::kCode + getSize(), 1);
    };
    const auto remember = [&](int from, int to) {
      mov(rax, ptr[kHash]);
      for (int offset = from; offset < to; offset += 8)
        imul(rax, rax, 31), add(rax, ptr[rsp + offset]);
      mov(ptr[kHash], rax);
    };
    for (unsigned vector = 0; vector < 32; ++vector) set_gate(vector);
    push(0);
    for (const uint8_t vector : {8, 10, 11, 12, 13, 14}) set_gate(vector);
    push(rax);
    remember(8, 48);
    mov(rax, ptr[rsp + 16]);
    sub(eax, Arena::kCode);
    cmp(eax, kCodeBytes);
    jae(lost);
    movzx(eax, byte[rax + kLengths]);
    add(ptr[rsp + 16], rax);
    test(eax, eax);
    jnz(done);
    L(lost);
    mov(rax, start);
    mov(ptr[rsp + 16], rax);
    mov(qword[rsp + 40], Arena::kData + kPageBytes);
    L(done);
    pop(rax);
    add(rsp, 8);
    db(0xcf48, 2);  // iretq

    set_gate(kTimer);
    for (const Reg64& saved : {rax, rcx, rdx}) push(saved);
    remember(24, 56);
    rdtsc();
    add(eax, dice_.Between(100, 5000));
    mov(ecx, kTscDeadline);
    wrmsr();
    xor_(eax, eax);
    mov(ecx, LocalApic::kEndOfInterruptMsr);
    wrmsr();
    for (const Reg64& saved : {rdx, rcx, rax}) pop(saved);
    db(0xcf48, 2);
  }

  uint64_t StartFunction() {
    if (dice_.OneIn(2)) {
      const uint64_t offset = kPageBytes - dice_.Below(300);
      while (getSize() % kPageBytes != offset % kPageBytes) int3();
    }
    const uint64_t start = Here();
    pointers_.reset();
    Statements(dice_.Between(1, 60), 0);
    return start;
  }

  void Statements(int64_t count, int depth) {
    for (; count > 0; --count) {
      if (dice_.OneIn(12)) favourite_ = dice_.OneIn(3) ? uint64_t{kRsp} : dice_.Below(16);
      if (dice_.OneIn(6) && depth < 2) {
        Control(depth + 1);
      } else if (has_idioms_ && getSize() < kCodeBytes / 2 && dice_.OneIn(4)) {
        Idiom(depth);
      } else {
        dice_.OneIn(8) ? Special() : dice_.OneIn(8) ? Run() : Draw();
      }
    }
  }

  // One instruction, which the handlers can skip.
  void Skippable(auto write) {
    const size_t offset = getSize();
    write();
    lengths_[offset] = getSize() - offset;
  }

  void Control(int depth) {
    Xbyak::Label& label = labels_.emplace_back();
    const Reg64 reg = AnyRegister();
    switch (dice_.Below(8)) {
      case 0: {
        const int32_t frame_bytes = 8 * dice_.Below(dice_.Pick({8, 80}));
        Skippable([&] { push(rbp); });
        mov(rbp, rsp);
        sub(rsp, frame_bytes);
        Statements(dice_.Between(1, 4), depth);
        if (dice_.OneIn(4)) return Skippable([&] { leave(); });
        dice_.OneIn(2) ? add(rsp, frame_bytes) : lea(rsp, ptr[rsp + frame_bytes]);
        pointers_[kRbp] = false;
        return Skippable([&] { pop(rbp); });
      }
      case 1:
      case 2: return Call(reg);
      case 3:  // A jump by a register, or by a return that matches no call.
        lea(reg, ptr[rip + label]);
        if (dice_.OneIn(8)) btc(reg, dice_.Between(47, 63));
        if (dice_.OneIn(2)) {
          Skippable([&] { jmp(reg); });
        } else {
          Skippable([&] { push(reg); });
          Skippable([&] { ret(); });
        }
        break;
      case 4: jmp(label, T_NEAR); break;
      default:
        jo(label, T_NEAR);
        rewrite(getSize() - 5, 0x80 | dice_.Below(16), 1);
        Statements(dice_.Below(4), depth);
    }
    L(label);
  }

  void Call(const Reg64& reg) {
    if (functions_.empty()) return;
    const uint64_t target = functions_[dice_.Below(functions_.size())];
    mov(reg, target);
    switch (dice_.Below(4)) {
      case 0: Skippable([&] { call(reg); }); break;
      case 1: {
        const Xbyak::Address slot = qword[rsp + dice_.Between(-40, 600)];
        Skippable([&] { mov(slot, reg); });
        Skippable([&] { call(slot); });
        break;
      }
      default: Skippable([&] { call(getCode() + (target - base_)); });
    }
    pointers_.reset();
  }

  // Accesses from one register, around instructions that may change it or need a step.
  void Run() {
    const Reg64 base = dice_.OneIn(4)   ? rsp
                       : dice_.OneIn(2) ? dice_.Pick({rax, rcx, rdx})
                                        : AnyRegister();
    if (base != rsp) mov(base, AnyData());
    for (int64_t count = dice_.Between(2, 4); count > 0; --count) {
      const Xbyak::Address field = qword[base + 8 * dice_.Between(-8, 8)];
      const Reg64 other = AnyRegister();
      Skippable([&] { dice_.OneIn(3) ? mov(field, other) : add(other, field); });
      switch (dice_.Below(8)) {
        case 0: Skippable([&] { dice_.OneIn(2) ? div(other) : idiv(other); }); break;
        case 1: add(base, 8); break;
        case 2: Special(); break;
        default: Draw(/*with_memory=*/dice_.OneIn(4));
      }
    }
    pointers_.reset();
  }

  void Idiom(int depth) {
    switch (dice_.Below(7)) {
      case 0:
      case 1: return Interleave();
      case 2: return Crunch();
      case 3: return Skippable([&] { push(rsp); }), Skippable([&] { pop(rsp); });
      case 4: return Skippable([&] { MoveSystemRegister(AnyRegister()); });
      default: return CrossPage(depth);
    }
  }

  // Goes on from near the page's end, with a vector's upper half out of its place.
  void CrossPage(int depth) {
    jmp(labels_.emplace_back(), T_NEAR);
    const uint64_t offset = kPageBytes - dice_.Between(5, 30);
    while (getSize() % kPageBytes != offset) int3();
    L(labels_.back());
    const Xbyak::Ymm vector(dice_.Below(16));
    vpaddb(vector, vector, Xbyak::Ymm(dice_.Below(16)));
    if (dice_.OneIn(2) && depth < 2) Control(depth + 1);
  }

  // Accesses from several registers by turns. They may reach one page, under one address or two.
  void Interleave() {
    const Reg64 bases[] = {dice_.Pick({rax, rcx, rdx, rbp}), AnyRegister(), AnyRegister(),
                           AnyRegister(), rsp};
    for (const Reg64& base : std::span(bases).first(4)) mov(base, AnyData());
    if (dice_.OneIn(2)) mov(bases[1], bases[0]);
    const Reg64 sum = AnyRegister();
    const uint64_t stored = dice_.Bits();  // A bit for each base.
    for (int64_t count = dice_.Between(3, 16); count > 0; --count) {
      const uint64_t which = dice_.Below(dice_.Pick({2, 5}));
      const Xbyak::Address field = qword[bases[which] + 8 * dice_.Between(-1, 1)];
      Skippable([&] { (stored >> which & 1) != 0 ? add(field, sum) : add(sum, field); });
      if (!dice_.OneIn(6)) continue;
      switch (dice_.Below(6)) {
        case 0: Skippable([&] { div(sum); }); break;
        case 1: Skippable([&] { leave(); }); break;
        case 2: Skippable([&] { cmpxchg16b(ptr[bases[1]]); }); break;
        case 3: Special(); break;
        default: Draw();
      }
    }
    pointers_.reset();
  }

  // So much work on a few registers that they are worth a home, among any other instructions.
  void Crunch() {
    const Reg64 busy[] = {AnyRegister(), AnyRegister(), AnyRegister(), AnyRegister()};
    for (int64_t count = dice_.Between(8, 24); count > 0; --count) {
      const Reg64 to = busy[dice_.Below(4)], from = busy[dice_.Below(4)];
      pointers_[to.getIdx()] = false;
      dice_.OneIn(2) ? add(to, from) : lea(to.cvt32(), ptr[to + from * 2]);
      if (dice_.OneIn(4)) dice_.OneIn(4) ? Special() : Draw();
    }
  }

  void Special() {
    const Reg64 reg = AnyRegister();
    switch (dice_.Below(12)) {
      case 0: {  // It changes the operation of the next instruction, whose end may be on another
                 // page.
        if (!rewrites_itself_) return;
        and_(reg.cvt32(), 0x38);
        or_(reg.cvt32(), 0xc3);
        const size_t store_bytes = reg.getIdx() < 4 ? 6 : 7, left = -getSize() % kPageBytes;
        if (left > store_bytes && left < 300) nop(left - store_bytes - 1);
        mov(byte[rip + 1], reg.cvt8());
        return db(0x5f'c380, 3);  // add bl, 0x5f
      }
      case 1:
        return Skippable([&] { dice_.OneIn(2) ? rdtsc() : rdtscp(); }), void(pointers_.reset());
      case 2: return Skippable([&] { dice_.OneIn(4) ? cli() : sti(); });
      case 3:
        return Skippable([&] { db(0xf8010f, 3); }), Skippable([&] { db(0xf8010f, 3); });  // swapgs
      case 4: return Skippable([&] { pushf(); }), Skippable([&] { pop(reg); });
      case 5: return dice_.OneIn(2) ? test(reg, reg) : xor_(reg.cvt32(), reg.cvt32());
      case 6: return pointers_[kRcx] = false, mov(ecx, dice_.Below(3));
      case 8:
        pointers_[kRcx] = pointers_[kRdi] = false;
        mov(rdi, AnyData());
        mov(ecx, dice_.Below(dice_.Pick({3, 40, 600})));
        return Skippable([&] { rep(), dice_.OneIn(2) ? stosb() : stosq(); });
      case 9:  // Any bytes at all, which an eager translator reads even if they are jumped over.
        if (!dice_.OneIn(4)) return;
        jz(labels_.emplace_back());
        for (int64_t count = dice_.Between(1, 30); count > 0; --count) db(dice_.Below(256));
        return L(labels_.back());
      case 7: return pointers_[kRdx] = false, dice_.OneIn(2) ? cqo() : cdq();
      default: return mov(reg, dice_.OneIn(4) ? -1 : AnyWord());
    }
  }

  // As a kernel does when it switches tasks or takes a fault.
  void MoveSystemRegister(const Reg64& reg) {
    const int kind = dice_.Below(3);
    if (kind == 2) db(0xf3);
    db(dice_.Pick({0x40, 0x48, 0x48}) | reg.getIdx() >> 3);
    // From a segment register, from a control register, or to or from the base of fs or gs.
    kind == 0 ? db(0x8c) : db(kind == 1 ? 0x200f : 0xae0f, 2);
    db(0xc0 | dice_.Below(kind == 0 ? 6 : 4) << 3 | (reg.getIdx() & 7));
  }

  static ZydisDecodedOperand* MemoryOf(Disassembly& instruction) {
    for (auto& it : std::span(instruction.operands, instruction.info.operand_count_visible)) {
      if (it.type == ZYDIS_OPERAND_TYPE_MEMORY) return &it;
    }
    return nullptr;
  }
  static int NumberOf(ZydisRegister name) {
    const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
    return ZydisRegisterGetClass(whole) == ZYDIS_REGCLASS_GPR64 ? ZydisRegisterGetId(whole) : -1;
  }

  // Accesses come in runs from the favourite register, as in compiled code.
  void Draw(bool with_memory = true) {
    const auto& forms = *repertoire_[dice_.Below(repertoire_.size())];
    const InstructionForm& form = *forms[dice_.Below(forms.size())];
    if (!with_memory && !form.modrms.empty() && form.modrms[0] < 0xc0) return;
    Disassembly instruction = form.Draw(dice_);
    for (int tries = dice_.OneIn(3) ? 0 : 60; tries > 0; --tries) {
      const ZydisDecodedOperand* operand = MemoryOf(instruction);
      if (!operand || (NumberOf(operand->mem.base) == favourite_ && !operand->mem.index)) break;
      instruction = form.Draw(dice_);
    }
    Aim(instruction);
    Skippable([&] { db(instruction.bytes.data(), instruction.bytes.size()); });

    bool moves_rsp = instruction.IsOneOf("enter leave");
    for (const auto& it : std::span(instruction.operands, instruction.info.operand_count)) {
      const int number = it.type == ZYDIS_OPERAND_TYPE_REGISTER ? NumberOf(it.reg.value) : -1;
      if (number < 0 || !(it.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE)) continue;
      pointers_[number] = false;
      moves_rsp |= number == kRsp && it.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    }
    if (!moves_rsp) return;
    if (dice_.OneIn(2)) mov(AnyRegister(), rsp);
    if (!dice_.OneIn(8)) mov(rsp, AnyData());
  }

  void Aim(Disassembly& instruction) {
    if (instruction.IsString()) mov(ecx, dice_.Below(dice_.Pick({3, 300})));
    if (instruction.IsOneOf("bt btc btr bts") && !instruction.info.raw.imm[0].size) {
      const int number = NumberOf(instruction.operands[1].reg.value);
      if (number != kRsp) mov(Reg64(number), dice_.Between(-999, 999));
    }
    const auto& displacement = instruction.info.raw.disp;
    int64_t distance = dice_.Between(-8, 8) * dice_.Pick({1, 8, 16, 16});
    for (const auto& it : std::span(instruction.operands, instruction.info.operand_count)) {
      if (it.type != ZYDIS_OPERAND_TYPE_MEMORY) continue;
      const int base = NumberOf(it.mem.base), index = NumberOf(it.mem.index);
      if (base >= 0 && base != kRsp && !pointers_[base]) mov(Reg64(base), AnyData());
      if (base >= 0) pointers_[base] = true;
      if (index >= 0 && index != base) {
        movzx(Reg64(index), Reg64(index).cvt8());
        pointers_[index] = false;
      }
      if (base < 0) distance += Arena::kData + kPageBytes;
      if (ZydisRegisterGetClass(it.mem.base) == ZYDIS_REGCLASS_IP)
        distance -= Arena::kCode + getSize() + instruction.bytes.size();
    }
    if (!dice_.OneIn(32))
      std::memcpy(&instruction.bytes[displacement.offset], &distance, displacement.size / 8);
  }

  Arena arena_;
  Dice& dice_;
  const bool has_idioms_;
  const uint64_t base_ = Arena::kCode + (dice_.OneIn(2) ? kKernel : 0);
  const bool rewrites_itself_ = dice_.OneIn(5);
  std::vector<const std::vector<const InstructionForm*>*> repertoire_;
  std::vector<uint8_t> lengths_ = std::vector<uint8_t>(kCodeBytes);
  std::vector<uint64_t> functions_;
  std::deque<Xbyak::Label> labels_;
  std::bitset<16> pointers_;  // The registers that probably hold an address of data.
  int favourite_ = kRsp;
};

}  // namespace

MachineState RandomComputation(Pool& pool, Dice& dice) {
  return Composer(pool, dice, /*has_idioms=*/false).Write();
}

MachineState RandomIdioms(Pool& pool, Dice& dice) {
  return Composer(pool, dice, /*has_idioms=*/true).Write();
}

}  // namespace coppice::x86
