#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "machine/x86/cpu/x87/host.h"

namespace coppice::x86::x87 {
namespace {

Float80 DrawValue(std::mt19937_64& random) {
  constexpr uint64_t kExponents[] = {0, 1, kExponentBias - 1030, kExponentBias + 63, kMaxExponent};
  constexpr uint64_t kSignificands[] = {0, 1, kIntegerBit, kIntegerBit + 1, UINT64_MAX};
  const uint64_t exponent = random() % 3 ? kExponentBias + random() % 9 : kExponents[random() % 5];
  return {random() % 3 ? random() | kIntegerBit : kSignificands[random() % 5],
          exponent | (random() & kSign)};
}

X87State DrawUnit(std::mt19937_64& random) {
  X87State unit;
  for (Float80& value : unit.registers) value = DrawValue(random);
  unit.occupied = (random() | random()) & 0xff;
  const uint16_t control =
      random() % 2 ? unit.control : random() | (random() % 8 ? kExceptions : 0);
  const uint16_t masked = control & kExceptions;
  LoadWords(unit, control, random() & (kTop | kConditionCodes | kStackFault | masked));
  return unit;
}

TEST(X87Host, OperandsAloneGiveWhatTheWholeUnitDoes) {
  constexpr int kCases = 300'000, kRunsBetween = 8;
  std::mt19937_64 random(TestSeed());
  struct Case {
    uint16_t opcode;
    X87State before, after;
    MemoryOperand operand_before, operand_after;
    HostResult result;
  };
  for (int served = 0; served < kCases;) {
    // The whole unit's route resets the host, and would hide what one short run leaves for the
    // next.
    std::vector<Case> cases;
    while (cases.size() < kRunsBetween) {
      Case it = {.opcode = uint16_t(random() % 2048), .before = DrawUnit(random)};
      const Float80 value = DrawValue(random);
      std::memcpy(it.operand_before.data(), &value, kFloat80Bytes);
      it.after = it.before;
      it.operand_after = it.operand_before;
      const auto result = RunWithOperands(it.opcode, it.after, &it.operand_after);
      ASSERT_TRUE(result || it.after == it.before);
      if (result) it.result = *result;
      if (result) cases.push_back(it);
    }
    for (Case& it : cases) {
      SCOPED_TRACE(testing::Message() << "opcode " << std::hex << it.opcode);
      const uint16_t had = it.before.status & kInexact;
      const HostResult whole = RunWithWholeUnit(it.opcode, it.before, &it.operand_before);
      ASSERT_TRUE(it.after == it.before);
      ASSERT_EQ(it.operand_after, it.operand_before);
      ASSERT_EQ(it.result.exceptions | had, whole.exceptions | had);
      ASSERT_EQ(it.result.condition_codes, whole.condition_codes);
      ++served;
    }
  }
}

}  // namespace
}  // namespace coppice::x86::x87
