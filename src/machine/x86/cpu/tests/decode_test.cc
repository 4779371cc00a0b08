// Which instructions the machine has.

#include "machine/x86/cpu/decode.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/test_seed.h"
#include "machine/x86/cpu/cpuid_bits.h"
#include "machine/x86/cpu/form_cache.h"
#include "machine/x86/cpu/requirements.h"
#include "machine/x86/cpu/tests/encodings.h"
#include "machine/x86/cpu/tests/random_state.h"

namespace coppice::x86 {
namespace {

enum class Support { kNone, kWorks, kUpToTheSystem };

// From CPUID's bits and Zydis's extensions, where the decoder goes by Zydis's instruction sets.
Support PromisedSupport(const Disassembly& instruction) {
  const auto by = [](uint32_t word, int bit) {
    return word >> bit & 1 ? Support::kWorks : Support::kNone;
  };
  if (instruction.IsOneOf("monitor mwait rsm sysenter sysexit ud0 ud1 ud2")) return Support::kNone;
  switch (instruction.info.meta.isa_ext) {
    case ZYDIS_ISA_EXT_BASE:
    case ZYDIS_ISA_EXT_LONGMODE:
    case ZYDIS_ISA_EXT_PAUSE:
    case ZYDIS_ISA_EXT_PREFETCHWT1: return Support::kWorks;
    case ZYDIS_ISA_EXT_X87: return by(kLeaf1EdxInstructions, 0);
    case ZYDIS_ISA_EXT_CLFSH: return by(kLeaf1EdxInstructions, 19);
    case ZYDIS_ISA_EXT_MMX: return by(kLeaf1EdxInstructions, 23);
    case ZYDIS_ISA_EXT_SSE: return by(kLeaf1EdxInstructions, 25);
    case ZYDIS_ISA_EXT_SSE2: return by(kLeaf1EdxInstructions, 26);
    case ZYDIS_ISA_EXT_SSE3: return by(kLeaf1EcxInstructions, 0);
    case ZYDIS_ISA_EXT_PCLMULQDQ: return by(kLeaf1EcxInstructions, 1);
    case ZYDIS_ISA_EXT_SSSE3: return by(kLeaf1EcxInstructions, 9);
    case ZYDIS_ISA_EXT_FMA: return by(kLeaf1EcxInstructions, 12);
    case ZYDIS_ISA_EXT_SSE4: return by(kLeaf1EcxInstructions, 20);
    case ZYDIS_ISA_EXT_MOVBE: return by(kLeaf1EcxInstructions, 22);
    case ZYDIS_ISA_EXT_AES:
    case ZYDIS_ISA_EXT_AVXAES: return by(kLeaf1EcxInstructions, 25);
    case ZYDIS_ISA_EXT_XSAVE: return by(kLeaf1EcxInstructions, 26);
    case ZYDIS_ISA_EXT_AVX: return by(kLeaf1EcxInstructions, 28);
    case ZYDIS_ISA_EXT_F16C: return by(kLeaf1EcxInstructions, 29);
    case ZYDIS_ISA_EXT_BMI1: return by(kLeaf7EbxInstructions, 3);
    case ZYDIS_ISA_EXT_AVX2:
    case ZYDIS_ISA_EXT_AVX2GATHER: return by(kLeaf7EbxInstructions, 5);
    case ZYDIS_ISA_EXT_BMI2: return by(kLeaf7EbxInstructions, 8);
    case ZYDIS_ISA_EXT_LZCNT: return by(kExtendedLeaf1EcxInstructions, 5);
    case ZYDIS_ISA_EXT_AMD3DNOW_PREFETCH: return by(kExtendedLeaf1EcxInstructions, 8);
    case ZYDIS_ISA_EXT_INVPCID:
    case ZYDIS_ISA_EXT_RDPID:
    case ZYDIS_ISA_EXT_RDRAND:
    case ZYDIS_ISA_EXT_RDSEED:
    case ZYDIS_ISA_EXT_RDTSCP:
    case ZYDIS_ISA_EXT_RDWRFSGS:
    case ZYDIS_ISA_EXT_SMAP: return Support::kUpToTheSystem;
    default: return Support::kNone;
  }
}

TEST(Decode, WhatCpuidOffersWorksAndAllElseIsInvalid) {
  std::set<std::string> wrong;
  std::set<ZydisMnemonic> seen;
  FlatMachine machine;
  for (const auto& forms : {AllForms(), ForeignForms()}) {
    for (const InstructionForm& form : forms) {
      machine.state = EnabledState();
      machine.state.rip = machine.code_address();
      machine.handed_over.reset();
      machine.Place(form.example.bytes);
      const bool invalid = machine.Run(1) == Exception::kInvalidOpcode;
      const Support support = PromisedSupport(form.example);
      const bool privileged = form.example.info.attributes & ZYDIS_ATTRIB_IS_PRIVILEGED;
      const bool for_system = support == Support::kUpToTheSystem || (privileged && !invalid);
      if (invalid != (support == Support::kNone) || (for_system && !machine.handed_over)) {
        wrong.insert(form.example.Text());
      }
      seen.insert(form.example.info.mnemonic);
    }
  }
  EXPECT_THAT(wrong, testing::IsEmpty());
  fmt::print("{} of Zydis's {} mnemonics\n", seen.size(), int{ZYDIS_MNEMONIC_MAX_VALUE});
  EXPECT_GT(seen.size(), 1600);
}

TEST(Decode, AsksForMoreOfAnInstructionThatIsCutShort) {
  Dice dice(TestSeed());
  for (const InstructionForm& form : AllForms()) {
    const auto bytes = std::as_bytes(std::span(form.example.bytes));
    ASSERT_FALSE(Decode(bytes.first(dice.Below(bytes.size())))) << form.example.Text();
  }
}

// This includes the cases that no processor can be asked about.
TEST(Decode, NoBytesFaultTheHostOrLeaveAnImpossibleState) {
  Dice dice(TestSeed());
  FlatMachine machine;
  Outcome start = {};
  for (const InstructionForm& form : AllForms()) {
    for (int i = 0; i < (form.example.IsX87() ? 40 : 4); ++i) {
      Disassembly instruction = form.example;
      if (PromisedSupport(instruction) != Support::kWorks) break;
      DrawState(dice, machine.code_address(), instruction, start);
      if (dice.OneIn(2)) instruction.bytes[dice.Below(instruction.bytes.size())] = dice.Bits();
      machine.state = start.state;
      machine.data = start.data;
      machine.Place(instruction.bytes);
      machine.Run(3);
      ASSERT_TRUE(IsPossible(machine.state)) << instruction.Text();
    }
  }
  const volatile long double one = 1;
  EXPECT_EQ(one / 3, 1.0L / 3) << "The host's x87 unit was left changed";
  EXPECT_EQ(__builtin_ia32_stmxcsr() & ~0x3f, kInitialMxcsr);
}

// Each instruction is decoded, and then again with each tail of its bytes changed.
TEST(Decode, TheCacheOfFormsChangesNothing) {
  Dice dice(TestSeed());
  int hits = 0, tries = 0;
  for (const InstructionForm& form : AllForms()) {
    for (int draw = 0; draw < 4; ++draw) {
      std::vector<uint8_t> bytes = form.Draw(dice).bytes;
      const size_t length = bytes.size();
      bytes.resize(kMaxInstructionBytes);
      for (size_t kept = length; kept > 0; --kept, ++tries) {
        DecodeAfresh(std::as_bytes(std::span(bytes)));
        for (size_t i = kept; i < bytes.size(); ++i) bytes[i] = dice.Bits();
        const auto code =
            std::as_bytes(std::span(bytes)).first(dice.OneIn(4) ? dice.Between(7, 15) : 15);
        Instruction found;
        hits += FormCache::ForThisThread().Find(code, found);
        const std::optional<Instruction> cached = Decode(code);
        ASSERT_TRUE(cached == DecodeAfresh(code)) << fmt::format("{:02x}", fmt::join(bytes, " "));
      }
    }
  }
  EXPECT_GT(hits, tries / 10);
}

}  // namespace
}  // namespace coppice::x86
