// The eight x87 transcendentals. Processors approximate them, each in its own way. Here MPFR rounds
// them correctly, so the results are the same with any version of it.

#define MPFR_USE_NO_MACRO  // Its macros take no class that converts to a pointer.
#include <mpfr.h>

#include <algorithm>

#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/x87/host.h"

namespace coppice::x86 {
namespace {

using namespace x87;

// MPFR's exponents are those of a significand in [1/2, 1).
constexpr mpfr_exp_t kLargestExponent = kExponentBias + 1;
constexpr mpfr_exp_t kSmallestNormalExponent = 2 - kExponentBias;
// How far an unmasked overflow or underflow moves its result's exponent back into range.
constexpr int kWrapExponent = 24576;

class Real {
 public:
  explicit Real(mpfr_prec_t bits = 64) { mpfr_init2(value_, bits); }
  explicit Real(Float80 from) : Real() {
    if (IsInfinite(from)) {
      mpfr_set_inf(value_, 1);
    } else {
      mpfr_set_ui_2exp(value_, from.significand, std::max(Exponent(from), 1) - kExponentBias - 63,
                       MPFR_RNDN);
    }
    if (from.sign_and_exponent & kSign) mpfr_neg(value_, value_, MPFR_RNDN);
  }
  Real(const Real&) = delete;
  Real& operator=(const Real&) = delete;
  ~Real() { mpfr_clear(value_); }

  operator mpfr_ptr() { return value_; }

 private:
  mpfr_t value_;
};

struct Result {
  Float80 value;
  uint16_t exceptions = 0;
  bool rounded_up = false;
};

// Brings `value` into the format's range. `error` has the sign of the error in rounding it.
Result Pack(mpfr_ptr value, int error, mpfr_rnd_t rounding, const X87State& unit) {
  if (mpfr_nan_p(value)) return {kIndefinite, kInvalid};
  const mpfr_exp_t exponent = mpfr_regular_p(value) ? mpfr_get_exp(value) : 0;
  uint16_t exceptions = exponent > kLargestExponent          ? kOverflow
                        : exponent < kSmallestNormalExponent ? kUnderflow
                                                             : 0;
  if (Unmasked(unit, exceptions)) {
    mpfr_mul_2si(value, value, exceptions == kOverflow ? -kWrapExponent : kWrapExponent, rounding);
  } else if (exceptions != 0) {
    const mpfr_exp_t least = mpfr_get_emin(),
                     most = mpfr_get_emax();  // They are this thread's own.
    mpfr_set_emin(kSmallestNormalExponent - 63);
    mpfr_set_emax(kLargestExponent);
    error = mpfr_subnormalize(value, mpfr_check_range(value, error, rounding), rounding);
    mpfr_set_emin(least);
    mpfr_set_emax(most);
    if (error == 0) exceptions = 0;
  }
  const long double native = mpfr_get_ld(value, rounding);
  return {.value = LoadFloat80(&native),
          .exceptions = uint16_t(exceptions | (error != 0 ? kInexact : 0)),
          .rounded_up = mpfr_signbit(value) ? error < 0 : error > 0};
}

// A function of x = st(0) and y = st(1), which returns the sign of its error, as MPFR's do.
using Function = int(mpfr_ptr result, mpfr_ptr x, mpfr_ptr y, mpfr_rnd_t rounding);

Result Evaluate(Function* function, X87State& unit) {
  constexpr mpfr_rnd_t kRoundings[] = {MPFR_RNDN, MPFR_RNDD, MPFR_RNDU, MPFR_RNDZ};
  const mpfr_rnd_t rounding = kRoundings[unit.control >> 10 & 3];
  // MPFR keeps constants for each thread, and does not free them by itself.
  thread_local const struct CacheOwner {
    ~CacheOwner() { mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE); }
  } cache_owner;
  Real value, x(Stack(unit, 0)), y(Stack(unit, 1));
  mpfr_clear_divby0();
  const int error = function(value, x, y, rounding);
  Result result = Pack(value, error, rounding, unit);
  if (mpfr_divby0_p() && mpfr_regular_p(y)) result.exceptions |= kZeroDivide;
  return result;
}

template <int kFunction(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t)>
int OfX(mpfr_ptr result, mpfr_ptr x, mpfr_ptr, mpfr_rnd_t rounding) {
  return kFunction(result, x, rounding);
}

// The manuals define it from -1 to 1, and at the infinities. Elsewhere it leaves x as it is.
int Exp2Minus1(mpfr_ptr result, mpfr_ptr x, mpfr_ptr, mpfr_rnd_t rounding) {
  if (mpfr_number_p(x) && mpfr_cmpabs_ui(x, 1) > 0) return mpfr_set(result, x, rounding);
  return mpfr_exp2m1(result, x, rounding);
}

// The logarithm is first rounded to the nearest number of 128 bits.
template <int kLogarithm(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t)>
int YTimes(mpfr_ptr result, mpfr_ptr x, mpfr_ptr y, mpfr_rnd_t rounding) {
  Real logarithm(128);
  kLogarithm(logarithm, x, MPFR_RNDN);
  return mpfr_mul(result, y, logarithm, rounding);
}

int Arctangent(mpfr_ptr result, mpfr_ptr x, mpfr_ptr y, mpfr_rnd_t rounding) {
  return mpfr_atan2(result, y, x, rounding);
}

int One(mpfr_ptr result, mpfr_ptr, mpfr_ptr, mpfr_rnd_t rounding) {
  return mpfr_set_ui(result, 1, rounding);
}

struct Definition {
  Function* function;
  Function* pushed = nullptr;  // A second result.
  bool binary = false;         // It takes st(1) too, and pops.
  bool periodic = false;       // It sets C2, and does nothing else, from 2^63 up.
};

// Stack faults, NaNs and invalid encodings, whose results the manuals define.
bool IsSpecialCase(const Definition& definition, X87State& unit) {
  for (unsigned i = 0; i <= definition.binary; ++i) {
    const Float80 value = Stack(unit, i);
    const bool number = IsZero(value) || IsDenormal(value) || IsNormal(value) ||
                        (IsInfinite(value) && !definition.periodic);
    if (!IsOccupied(unit, i) || !number) return true;
  }
  return definition.pushed != nullptr && IsOccupied(unit, 7);
}

// Returns the condition codes.
uint16_t Apply(const Definition& definition, uint16_t opcode, X87State& unit) {
  if (IsSpecialCase(definition, unit)) return RunOnHost(opcode, unit).condition_codes & kC1;
  if (definition.periodic && Exponent(Stack(unit, 0)) >= kExponentBias + 63) return kC2;

  Result result = Evaluate(definition.function, unit);
  uint16_t early = result.exceptions & (kInvalid | kZeroDivide);
  if (early == 0 &&
      (IsDenormal(Stack(unit, 0)) || (definition.binary && IsDenormal(Stack(unit, 1))))) {
    early = kDenormal;
  }
  AddExceptions(unit, early);
  if (Unmasked(unit, early)) return 0;

  const Result last = definition.pushed ? Evaluate(definition.pushed, unit) : result;
  if (definition.binary) Pop(unit);
  Stack(unit, 0) = result.value;
  if (definition.pushed) Push(unit, last.value);
  AddExceptions(unit, result.exceptions | last.exceptions);
  return result.rounded_up ? kC1 : 0;
}

template <const Definition& kDefinition>
Flow Execute(Cpu& cpu, const Instruction& in) {
  if (!CheckReady(cpu)) return Flow::kFault;
  X87State& unit = cpu.state().x87;
  cpu.Stall(64 * Cpu::kSlowCycles);
  SetStatus(unit, Apply(kDefinition, in.variant, unit), kDefinition.periodic ? kC1 | kC2 : kC1);
  return Flow::kNext;
}

constexpr Definition kF2xm1 = {.function = Exp2Minus1};
constexpr Definition kFyl2x = {.function = YTimes<mpfr_log2>, .binary = true};
constexpr Definition kFyl2xp1 = {.function = YTimes<mpfr_log2p1>, .binary = true};
constexpr Definition kFpatan = {.function = Arctangent, .binary = true};
constexpr Definition kFsin = {.function = OfX<mpfr_sin>, .periodic = true};
constexpr Definition kFcos = {.function = OfX<mpfr_cos>, .periodic = true};
constexpr Definition kFsincos = {
    .function = OfX<mpfr_sin>, .pushed = OfX<mpfr_cos>, .periodic = true};
constexpr Definition kFptan = {.function = OfX<mpfr_tan>, .pushed = One, .periodic = true};

Handler Choose(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_F2XM1: return Execute<kF2xm1>;
    case ZYDIS_MNEMONIC_FYL2X: return Execute<kFyl2x>;
    case ZYDIS_MNEMONIC_FYL2XP1: return Execute<kFyl2xp1>;
    case ZYDIS_MNEMONIC_FPATAN: return Execute<kFpatan>;
    case ZYDIS_MNEMONIC_FSIN: return Execute<kFsin>;
    case ZYDIS_MNEMONIC_FCOS: return Execute<kFcos>;
    case ZYDIS_MNEMONIC_FSINCOS: return Execute<kFsincos>;
    case ZYDIS_MNEMONIC_FPTAN: return Execute<kFptan>;
    default: return nullptr;
  }
}

}  // namespace

Handler ChooseX87Transcendental(Instruction& in, const Encoding& encoding) {
  const Handler handler = Choose(in);
  if (handler != nullptr) in.variant = Opcode(encoding.opcode, encoding.modrm);
  return handler;
}

}  // namespace coppice::x86
