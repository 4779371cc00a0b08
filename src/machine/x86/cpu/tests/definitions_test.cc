// The results that the machine defines for itself, and that no processor can confirm.

#include <gtest/gtest.h>

#include <cmath>

#include "machine/x86/cpu/tests/flat_machine.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

class Definitions : public testing::Test {
 protected:
  std::optional<Exception> Execute(const std::vector<uint8_t>& bytes) {
    state_.gpr[kRbx] = machine_.data_address();
    machine_.Place(bytes);
    return machine_.Run(1);
  }

  // Returns st(0) after an instruction that finds x there, and y in st(1).
  long double X87(const std::vector<uint8_t>& bytes, long double x, long double y = 1) {
    state_.x87.status = state_.x87.occupied = 0;
    x87::Push(state_.x87, x87::LoadFloat80(&y));
    x87::Push(state_.x87, x87::LoadFloat80(&x));
    EXPECT_EQ(Execute(bytes), std::nullopt);
    std::memcpy(&x, &x87::Stack(state_.x87, 0), x87::kFloat80Bytes);
    return x;
  }

  FlatMachine machine_;
  CpuState& state_ = machine_.state;
};

TEST_F(Definitions, ReciprocalsAreDivisionsWhateverTheRounding) {
  state_.mxcsr = 0x6000;  // Toward zero, with nothing masked.
  SetLane(state_.ymm[1], 0, 3.0f);
  EXPECT_EQ(Execute({0xf3, 0x0f, 0x53, 0xc1}), std::nullopt);  // rcpss xmm0, xmm1
  EXPECT_EQ(Lane<uint32_t>(state_.ymm[0], 0), 0x3eaaaaab);
  SetLane(state_.ymm[1], 0, 256.0f);
  Execute({0xf3, 0x0f, 0x52, 0xc1});  // rsqrtss xmm0, xmm1
  EXPECT_EQ(Lane<float>(state_.ymm[0], 0), 0.0625f);
  EXPECT_EQ(state_.mxcsr, 0x6000);
}

TEST_F(Definitions, HorizontalSumsKeepTheLowestNan) {
  const Vector nans = {{0x7fc00002'7fc00001, 0x7fc00004'7fc00003}};
  state_.ymm[0] = nans;
  Execute({0xf2, 0x0f, 0x7c, 0xc0});  // haddps xmm0, xmm0
  EXPECT_EQ(state_.ymm[0].words[0], 0x7fc00003'7fc00001);
  state_.ymm[0] = nans;
  Execute({0x66, 0x0f, 0x3a, 0x40, 0xc0, 0xef});  // dpps xmm0, xmm0, of the upper three lanes
  EXPECT_EQ(state_.ymm[0], (Vector{{0x7fc00002'7fc00002, 0x7fc00002'7fc00002}}));
}

TEST_F(Definitions, AnUnmaskedOverflowIsInexact) {
  state_.mxcsr = 0;
  SetLane(state_.ymm[0], 0, 0x1p100f);
  EXPECT_EQ(Execute({0xf3, 0x0f, 0x59, 0xc0}), Exception::kSimdError);  // mulss xmm0, xmm0
  EXPECT_EQ(state_.mxcsr, x87::kOverflow | x87::kInexact);
}

TEST_F(Definitions, AnExactTinyHalfRaisesAnUnmaskedUnderflow) {
  state_.mxcsr = 0;
  SetLane(state_.ymm[0], 0, 0x1p-20f);
  // vcvtps2ph xmm0, xmm0, 0
  EXPECT_EQ(Execute({0xc4, 0xe3, 0x79, 0x1d, 0xc0, 0}), Exception::kSimdError);
  EXPECT_EQ(state_.mxcsr, x87::kUnderflow | x87::kInexact);
}

TEST_F(Definitions, AGatherThatFaultsKeepsTheLanesBelow) {
  machine_.data[0] = 5;
  state_.ymm[0] = {{9, 9, 9, 9}};
  state_.ymm[1] = {{0, 0, kRegionBytes, 0}};
  state_.ymm[2] = {{UINT64_MAX, 7, UINT64_MAX, UINT64_MAX}};
  // vpgatherqq ymm0, [rbx + ymm1], ymm2
  EXPECT_EQ(Execute({0xc4, 0xe2, 0xed, 0x91, 0x04, 0x0b}), Exception::kPageFault);
  EXPECT_EQ(state_.ymm[0], (Vector{{5, 9, 9, 9}}));
  EXPECT_EQ(state_.ymm[2], (Vector{{0, 7, UINT64_MAX, UINT64_MAX}}));
}

TEST_F(Definitions, TranscendentalsAreRoundedCorrectly) {
  EXPECT_EQ(X87({0xd9, 0xfe}, 1), 0.84147098480789650665250232163029900L);  // fsin
  EXPECT_TRUE(state_.x87.status & x87::kInexact);
  EXPECT_EQ(X87({0xd9, 0xff}, 1), 0.54030230586813971740093660744297660L);    // fcos
  EXPECT_EQ(X87({0xd9, 0xf0}, 0.5), 0.41421356237309504880168872420969808L);  // f2xm1
  EXPECT_EQ(X87({0xd9, 0xf3}, -1, 0), M_PIl);                                 // fpatan
  EXPECT_TRUE(state_.x87.status & x87::kC1);
  EXPECT_EQ(X87({0xd9, 0xf1}, 10), 3.32192809488736234787031942948939018L);  // fyl2x
  EXPECT_EQ(X87({0xd9, 0xf9}, 7, 5), 15);                                    // fyl2xp1
  EXPECT_FALSE(state_.x87.status & x87::kExceptions);
  EXPECT_EQ(X87({0xd9, 0xf0}, 3), 3);  // f2xm1, outside its domain
  EXPECT_EQ(X87({0xd9, 0xfe}, 0x1p-16400L), 0x1p-16400L);
  EXPECT_EQ(state_.x87.status & x87::kExceptions, x87::kDenormal | x87::kUnderflow | x87::kInexact);
  // A processor, with its 66 bits of pi, gives -5.42e-20.
  EXPECT_NEAR(X87({0xd9, 0xfe}, M_PIl), -5.0165576126683320e-20, 1e-35);
}

TEST_F(Definitions, TheReservedPrecisionIsTheFullOne) {
  state_.x87.control = 0x17f;
  EXPECT_EQ(X87({0xd8, 0xf1}, 1, 3), 1.0L / 3);  // fdiv st0, st1
  EXPECT_EQ(state_.x87.control, 0x17f);
}

TEST_F(Definitions, ADecimalDigitAboveNineCountsAtFaceValue) {
  machine_.data[0] = 0xfa;
  EXPECT_EQ(X87({0xdf, 0x23}, 0), 160);  // fbld [rbx]
}

}  // namespace
}  // namespace coppice::x86
