#pragma once

// The unprivileged integer instructions: each one's encoding and meaning, stated once. The decoder
// and the interpreter are generated from these lists, and the translator is tested against them.

#include <algorithm>
#include <bit>
#include <cstdint>

namespace coppice::riscv::isa {

constexpr int64_t Signed(uint64_t a) { return static_cast<int64_t>(a); }
constexpr int32_t Signed32(uint64_t a) { return static_cast<int32_t>(a); }
constexpr uint32_t Low32(uint64_t a) { return static_cast<uint32_t>(a); }
constexpr uint64_t Extend32(uint64_t a) { return int64_t{Signed32(a)}; }
constexpr uint64_t Bit(uint64_t index) { return uint64_t{1} << (index & 63); }

// RISC-V division never traps: by zero it gives all ones, and on overflow it wraps.
template <typename T>
constexpr T Quotient(T a, T b) {
  if (b == 0) return ~T{0};
  if (std::is_signed_v<T> && b == ~T{0}) return static_cast<T>(0 - static_cast<uint64_t>(a));
  return a / b;
}

template <typename T>
constexpr T Remainder(T a, T b) {
  if (b == 0) return a;
  if (std::is_signed_v<T> && b == ~T{0}) return 0;
  return a % b;
}

template <typename A, typename B>
constexpr uint64_t HighProduct(A a, B b) {
  return static_cast<unsigned __int128>(a) * static_cast<unsigned __int128>(b) >> 64;
}

constexpr uint64_t OrCombineBytes(uint64_t a) {
  constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  return (((((a & kLowBits) + kLowBits) | a) & ~kLowBits) >> 7) * 0xff;
}

// Which bits of a word identify an instruction.
inline constexpr uint32_t kOpcode = 0x0000007f;
inline constexpr uint32_t kFunct3 = 0x0000707f;
inline constexpr uint32_t kFunct6 = 0xfc00707f;
inline constexpr uint32_t kFunct7 = 0xfe00707f;
inline constexpr uint32_t kFunct12 = 0xfff0707f;

}  // namespace coppice::riscv::isa

// clang-format off

// X(name, mask, match, rd's new value), where `a` is rs1 and `b` is rs2.
#define COPPICE_REGISTER_OPERATIONS(X)                                             \
  X(Add,      kFunct7,  0x00000033, a + b)                                         \
  X(Sub,      kFunct7,  0x40000033, a - b)                                         \
  X(Sll,      kFunct7,  0x00001033, a << (b & 63))                                 \
  X(Slt,      kFunct7,  0x00002033, Signed(a) < Signed(b))                         \
  X(Sltu,     kFunct7,  0x00003033, a < b)                                         \
  X(Xor,      kFunct7,  0x00004033, a ^ b)                                         \
  X(Srl,      kFunct7,  0x00005033, a >> (b & 63))                                 \
  X(Sra,      kFunct7,  0x40005033, Signed(a) >> (b & 63))                         \
  X(Or,       kFunct7,  0x00006033, a | b)                                         \
  X(And,      kFunct7,  0x00007033, a & b)                                         \
  X(Addw,     kFunct7,  0x0000003b, Extend32(a + b))                               \
  X(Subw,     kFunct7,  0x4000003b, Extend32(a - b))                               \
  X(Sllw,     kFunct7,  0x0000103b, Extend32(a << (b & 31)))                       \
  X(Srlw,     kFunct7,  0x0000503b, Extend32(Low32(a) >> (b & 31)))                \
  X(Sraw,     kFunct7,  0x4000503b, Extend32(Signed32(a) >> (b & 31)))             \
  X(Mul,      kFunct7,  0x02000033, a * b)                                         \
  X(Mulh,     kFunct7,  0x02001033, HighProduct(Signed(a), Signed(b)))             \
  X(Mulhsu,   kFunct7,  0x02002033, HighProduct(Signed(a), b))                     \
  X(Mulhu,    kFunct7,  0x02003033, HighProduct(a, b))                             \
  X(Div,      kFunct7,  0x02004033, Quotient(Signed(a), Signed(b)))                \
  X(Divu,     kFunct7,  0x02005033, Quotient(a, b))                                \
  X(Rem,      kFunct7,  0x02006033, Remainder(Signed(a), Signed(b)))               \
  X(Remu,     kFunct7,  0x02007033, Remainder(a, b))                               \
  X(Mulw,     kFunct7,  0x0200003b, Extend32(a * b))                               \
  X(Divw,     kFunct7,  0x0200403b, Extend32(Quotient(Signed32(a), Signed32(b))))  \
  X(Divuw,    kFunct7,  0x0200503b, Extend32(Quotient(Low32(a), Low32(b))))        \
  X(Remw,     kFunct7,  0x0200603b, Extend32(Remainder(Signed32(a), Signed32(b)))) \
  X(Remuw,    kFunct7,  0x0200703b, Extend32(Remainder(Low32(a), Low32(b))))       \
  X(AddUw,    kFunct7,  0x0800003b, b + Low32(a))                                  \
  X(Sh1add,   kFunct7,  0x20002033, b + (a << 1))                                  \
  X(Sh2add,   kFunct7,  0x20004033, b + (a << 2))                                  \
  X(Sh3add,   kFunct7,  0x20006033, b + (a << 3))                                  \
  X(Sh1addUw, kFunct7,  0x2000203b, b + (uint64_t{Low32(a)} << 1))                 \
  X(Sh2addUw, kFunct7,  0x2000403b, b + (uint64_t{Low32(a)} << 2))                 \
  X(Sh3addUw, kFunct7,  0x2000603b, b + (uint64_t{Low32(a)} << 3))                 \
  X(Andn,     kFunct7,  0x40007033, a & ~b)                                        \
  X(Orn,      kFunct7,  0x40006033, a | ~b)                                        \
  X(Xnor,     kFunct7,  0x40004033, ~(a ^ b))                                      \
  X(Min,      kFunct7,  0x0a004033, std::min(Signed(a), Signed(b)))                \
  X(Minu,     kFunct7,  0x0a005033, std::min(a, b))                                \
  X(Max,      kFunct7,  0x0a006033, std::max(Signed(a), Signed(b)))                \
  X(Maxu,     kFunct7,  0x0a007033, std::max(a, b))                                \
  X(Rol,      kFunct7,  0x60001033, std::rotl(a, b & 63))                          \
  X(Ror,      kFunct7,  0x60005033, std::rotr(a, b & 63))                          \
  X(Rolw,     kFunct7,  0x6000103b, Extend32(std::rotl(Low32(a), b & 31)))         \
  X(Rorw,     kFunct7,  0x6000503b, Extend32(std::rotr(Low32(a), b & 31)))         \
  X(Bclr,     kFunct7,  0x48001033, a & ~Bit(b))                                   \
  X(Bext,     kFunct7,  0x48005033, (a & Bit(b)) != 0)                             \
  X(Binv,     kFunct7,  0x68001033, a ^ Bit(b))                                    \
  X(Bset,     kFunct7,  0x28001033, a | Bit(b))

// The same, where `b` is the sign-extended immediate.
#define COPPICE_IMMEDIATE_OPERATIONS(X)                                            \
  X(Addi,     kFunct3,  0x00000013, a + b)                                         \
  X(Slti,     kFunct3,  0x00002013, Signed(a) < Signed(b))                         \
  X(Sltiu,    kFunct3,  0x00003013, a < b)                                         \
  X(Xori,     kFunct3,  0x00004013, a ^ b)                                         \
  X(Ori,      kFunct3,  0x00006013, a | b)                                         \
  X(Andi,     kFunct3,  0x00007013, a & b)                                         \
  X(Slli,     kFunct6,  0x00001013, a << (b & 63))                                 \
  X(Srli,     kFunct6,  0x00005013, a >> (b & 63))                                 \
  X(Srai,     kFunct6,  0x40005013, Signed(a) >> (b & 63))                         \
  X(Addiw,    kFunct3,  0x0000001b, Extend32(a + b))                               \
  X(Slliw,    kFunct7,  0x0000101b, Extend32(a << (b & 31)))                       \
  X(Srliw,    kFunct7,  0x0000501b, Extend32(Low32(a) >> (b & 31)))                \
  X(Sraiw,    kFunct7,  0x4000501b, Extend32(Signed32(a) >> (b & 31)))             \
  X(SlliUw,   kFunct6,  0x0800101b, uint64_t{Low32(a)} << (b & 63))                \
  X(Rori,     kFunct6,  0x60005013, std::rotr(a, b & 63))                          \
  X(Roriw,    kFunct7,  0x6000501b, Extend32(std::rotr(Low32(a), b & 31)))         \
  X(Bclri,    kFunct6,  0x48001013, a & ~Bit(b))                                   \
  X(Bexti,    kFunct6,  0x48005013, (a & Bit(b)) != 0)                             \
  X(Binvi,    kFunct6,  0x68001013, a ^ Bit(b))                                    \
  X(Bseti,    kFunct6,  0x28001013, a | Bit(b))                                    \
  X(Clz,      kFunct12, 0x60001013, std::countl_zero(a))                           \
  X(Ctz,      kFunct12, 0x60101013, std::countr_zero(a))                           \
  X(Cpop,     kFunct12, 0x60201013, std::popcount(a))                              \
  X(Clzw,     kFunct12, 0x6000101b, std::countl_zero(Low32(a)))                    \
  X(Ctzw,     kFunct12, 0x6010101b, std::countr_zero(Low32(a)))                    \
  X(Cpopw,    kFunct12, 0x6020101b, std::popcount(Low32(a)))                       \
  X(SextB,    kFunct12, 0x60401013, Signed(a << 56) >> 56)                         \
  X(SextH,    kFunct12, 0x60501013, Signed(a << 48) >> 48)                         \
  X(ZextH,    kFunct12, 0x0800403b, a & 0xffff)                                    \
  X(OrcB,     kFunct12, 0x28705013, OrCombineBytes(a))                             \
  X(Rev8,     kFunct12, 0x6b805013, __builtin_bswap64(a))

// X(name, mask, match, whether it is taken)
#define COPPICE_BRANCHES(X)                                                        \
  X(Beq,      kFunct3,  0x00000063, a == b)                                        \
  X(Bne,      kFunct3,  0x00001063, a != b)                                        \
  X(Blt,      kFunct3,  0x00004063, Signed(a) < Signed(b))                         \
  X(Bge,      kFunct3,  0x00005063, Signed(a) >= Signed(b))                        \
  X(Bltu,     kFunct3,  0x00006063, a < b)                                         \
  X(Bgeu,     kFunct3,  0x00007063, a >= b)

// X(name, mask, match, the type in memory)
#define COPPICE_LOADS(X)                                                           \
  X(Lb,       kFunct3,  0x00000003, int8_t)                                        \
  X(Lh,       kFunct3,  0x00001003, int16_t)                                       \
  X(Lw,       kFunct3,  0x00002003, int32_t)                                       \
  X(Ld,       kFunct3,  0x00003003, uint64_t)                                      \
  X(Lbu,      kFunct3,  0x00004003, uint8_t)                                       \
  X(Lhu,      kFunct3,  0x00005003, uint16_t)                                      \
  X(Lwu,      kFunct3,  0x00006003, uint32_t)

#define COPPICE_STORES(X)                                                          \
  X(Sb,       kFunct3,  0x00000023, uint8_t)                                       \
  X(Sh,       kFunct3,  0x00001023, uint16_t)                                      \
  X(Sw,       kFunct3,  0x00002023, uint32_t)                                      \
  X(Sd,       kFunct3,  0x00003023, uint64_t)

// The rest. From Atomic on, each is a family that the Hart decodes further.
#define COPPICE_OTHER_OPERATIONS(X)                                                \
  X(Lui,              kOpcode,    0x00000037, _)                                   \
  X(Auipc,            kOpcode,    0x00000017, _)                                   \
  X(Jal,              kOpcode,    0x0000006f, _)                                   \
  X(Jalr,             kFunct3,    0x00000067, _)                                   \
  X(Fence,            0x0000607f, 0x0000000f, _)                                   \
  X(Atomic,           0x0000607f, 0x0000202f, _)                                   \
  X(FloatLoad,        0x0000607f, 0x00002007, _)                                   \
  X(FloatStore,       0x0000607f, 0x00002027, _)                                   \
  X(FloatMultiplyAdd, 0x00000073, 0x00000043, _)                                   \
  X(Float,            kOpcode,    0x00000053, _)                                   \
  X(System,           kOpcode,    0x00000073, _)

// clang-format on

#define COPPICE_OPERATIONS(X)     \
  COPPICE_REGISTER_OPERATIONS(X)  \
  COPPICE_IMMEDIATE_OPERATIONS(X) \
  COPPICE_BRANCHES(X)             \
  COPPICE_LOADS(X)                \
  COPPICE_STORES(X)               \
  COPPICE_OTHER_OPERATIONS(X)
