#include "machine/x86/cpu/vector/table.h"

// The stubs are assembled from text, so no compiler option lets AVX into the rest of the program.

// clang-format off
#define ASSEMBLE(copies, text)                                                        \
  ({                                                                                  \
    const std::byte *first, *end;                                                     \
    asm(".pushsection .text.x86_stubs, \"ax\"\n"                                      \
        ".balign 8; .set .Limm, 0\n"                                                  \
        "1: .rept " #copies "\n" text "\n ret; .set .Limm, .Limm + 1\n .endr\n"       \
        "2: .popsection\n"                                                            \
        "lea 1b(%%rip), %0; lea 2b(%%rip), %1" : "=r"(first), "=r"(end));             \
    VectorRow::Stub{first, (copies) == 1 ? 0 : size_t(end - first) / (copies)};       \
  })
#define STUB(text) ASSEMBLE(1, text)
#define STUBS(text) ASSEMBLE(256, text)  // One for each value of .Limm.

#define X(n) "%%xmm" #n
#define Y(n) "%%ymm" #n

// Shapes: the stub of an instruction `op`, with R as X or Y.
#define UNARY(op, R) STUB(op " " R(2) "," R(0))
#define UNARY_IMM(op, R) STUBS(op " $.Limm," R(2) "," R(0))
#define BINARY(op, R) STUB(op " " R(2) "," R(1) "," R(0))
#define BINARY_IMM(op, R) STUBS(op " $.Limm," R(2) "," R(1) "," R(0))
#define BLEND(op, R) STUB(op " " R(3) "," R(2) "," R(1) "," R(0))
#define SHIFT(op, R) STUB(op " " X(2) "," R(1) "," R(0))  // An immediate count is passed in xmm2.
#define WIDEN(op, R) STUB(op " " X(2) "," R(0))
#define SHRINK(op, R) STUB(op " " R(2) "," X(0))
#define SHRINK_IMM(op, R) STUBS(op " $.Limm," R(2) "," X(0))
#define COMPARE(op, R) STUB(op " " R(2) "," R(1))
#define SIGNS(op, R) STUB(op " " R(2) ",%%eax; vmovd %%eax," X(0))
#define STRING_MASK(op, R) STUBS(op " $.Limm," R(2) "," R(1))
#define STRING_INDEX(op, R) STUBS(op " $.Limm," R(2) "," R(1) "; vmovd %%ecx," X(0))

// The manuals do not say which NaN a horizontal sum keeps. These keep that of the lower lane.
#define PAIRS_PS(op, R, a, b)                                                         \
  "vshufps $0xdd," R(b) "," R(a) "," R(3) "; vshufps $0x88," R(b) "," R(a) "," R(0) ";" \
  op "ps " R(3) "," R(0) "," R(0) ";"
#define PAIRS_PD(op, R, a, b)                                                         \
  "vunpckhpd " R(b) "," R(a) "," R(3) "; vunpcklpd " R(b) "," R(a) "," R(0) ";"       \
  op "pd " R(3) "," R(0) "," R(0) ";"
#define ADD_PAIRS_PS(op, R) STUB(PAIRS_PS("vadd", R, 1, 2))
#define SUB_PAIRS_PS(op, R) STUB(PAIRS_PS("vsub", R, 1, 2))
#define ADD_PAIRS_PD(op, R) STUB(PAIRS_PD("vadd", R, 1, 2))
#define SUB_PAIRS_PD(op, R) STUB(PAIRS_PD("vsub", R, 1, 2))
#define DOT(type, R, sum)                                                             \
  STUBS("vpxor " X(4) "," X(4) "," X(4) ";"                                           \
        "vblend" type " $(.Limm >> 4) * 17," R(1) "," R(4) "," R(1) ";"               \
        "vblend" type " $(.Limm >> 4) * 17," R(2) "," R(4) "," R(2) ";"               \
        "vmul" type " " R(2) "," R(1) "," R(0) ";" sum                                \
        "vblend" type " $(.Limm & 15) * 17," R(0) "," R(4) "," R(0))
#define DOT_PS(op, R) DOT("ps", R, PAIRS_PS("vadd", R, 0, 0) PAIRS_PS("vadd", R, 0, 0))
#define DOT_PD(op, R) DOT("pd", R, PAIRS_PD("vadd", R, 0, 0))

// Processors approximate these, each in its own way. Here they are a division, after a square root.
#define INVERT(R)                                                                     \
  "mov $0x3f800000,%%eax; vmovd %%eax," X(0) "; vbroadcastss " X(0) "," R(0) ";"      \
  "vdivps " R(2) "," R(0) "," R(0) ";"
#define ROOT(R) "vsqrtps " R(2) "," R(2) ";"
#define MERGE_SS "vmovss " X(0) "," X(1) "," X(0)
#define INVERSE_PS(op, R) STUB(INVERT(R))
#define INVERSE_SS(op, R) STUB(INVERT(R) MERGE_SS)
#define INVERSE_ROOT_PS(op, R) STUB(ROOT(R) INVERT(R))
#define INVERSE_ROOT_SS(op, R) STUB(ROOT(R) INVERT(R) MERGE_SS)

// Rows: of an instruction that has only 128 bits, that has 256 too, and that needs VEX.
#define ROW(legacy, vex, width, traits, stub)                                         \
  {ZYDIS_MNEMONIC_##legacy, ZYDIS_MNEMONIC_##vex, VectorRow::Width::width, traits, stub}
#define XMM(name, SHAPE, traits) ROW(name, V##name, kNarrow, traits, SHAPE("V" #name, X))
#define BOTH(name, SHAPE, traits)                                                     \
  XMM(name, SHAPE, traits), ROW(name, V##name, kWide, traits, SHAPE("V" #name, Y))
#define VEX_XMM(name, SHAPE, traits) ROW(INVALID, name, kNarrow, traits, SHAPE(#name, X))
#define VEX_YMM(name, SHAPE, traits) ROW(INVALID, name, kWide, traits, SHAPE(#name, Y))
#define VEX(name, SHAPE, traits) VEX_XMM(name, SHAPE, traits), VEX_YMM(name, SHAPE, traits)
#define MMX(name, traits, stub) ROW(name, INVALID, kMmx, traits, stub)

// Families.
#define LANES(name) BOTH(name, BINARY, 0)
#define PACK(name)                                                                    \
  LANES(name),                                                                        \
  MMX(name, 0, BINARY("vpunpcklqdq " X(2) "," X(1) "," X(1) "; V" #name, X))
#define UNPACK(size)                                                                  \
  LANES(PUNPCKL##size), LANES(PUNPCKH##size),                                         \
  MMX(PUNPCKH##size, 0,                                                               \
      STUB("VPUNPCKL" #size " " X(2) "," X(1) "," X(0) "; vpsrldq $8," X(0) "," X(0)))
#define EXTEND(sizes) BOTH(PMOVSX##sizes, WIDEN, 0), BOTH(PMOVZX##sizes, WIDEN, 0)
#define FLOAT(name, PACKED_SHAPE, SCALAR_SHAPE)                                       \
  BOTH(name##PS, PACKED_SHAPE, kFloat), BOTH(name##PD, PACKED_SHAPE, kFloat),         \
  XMM(name##SS, SCALAR_SHAPE, kFloat), XMM(name##SD, SCALAR_SHAPE, kFloat)
#define BY_INTEGER(name, before, after)                                               \
  ROW(name, V##name, kNarrow, kFloat | kSizedByInteger, STUB(before "%%eax" after)),  \
  ROW(name, V##name, kWide, kFloat | kSizedByInteger, STUB(before "%%rax" after))
#define FROM_INTEGER(name)                                                            \
  BY_INTEGER(name, "vmovq " X(2) ",%%rax; V" #name " ", "," X(1) "," X(0))
#define TO_INTEGER(name) BY_INTEGER(name, "V" #name " " X(2) ",", "; vmovq %%rax," X(0))
#define FUSED_PACKED(name, order)                                                     \
  VEX(name##order##PS, BINARY, kFloat | kFused##order),                               \
  VEX(name##order##PD, BINARY, kFloat | kFused##order | kDoubleLanes)
#define FUSED(name, order)                                                            \
  FUSED_PACKED(name, order),                                                          \
  VEX_XMM(name##order##SS, BINARY, kFloat | kFused##order | kOneLane),                \
  VEX_XMM(name##order##SD, BINARY, kFloat | kFused##order | kOneLane | kDoubleLanes)
#define ALL_FUSED(order)                                                              \
  FUSED(VFMADD, order), FUSED(VFMSUB, order), FUSED(VFNMADD, order), FUSED(VFNMSUB, order), \
  FUSED_PACKED(VFMADDSUB, order), FUSED_PACKED(VFMSUBADD, order)

namespace coppice::x86 {

std::vector<VectorRow> MakeVectorRows() {
  using enum VectorRow::Trait;
  return {
      // Integer arithmetic, and logic.
      LANES(PADDB), LANES(PADDW), LANES(PADDD), LANES(PADDQ), LANES(PADDSB), LANES(PADDSW),
      LANES(PADDUSB), LANES(PADDUSW), LANES(PSUBB), LANES(PSUBW), LANES(PSUBD), LANES(PSUBQ),
      LANES(PSUBSB), LANES(PSUBSW), LANES(PSUBUSB), LANES(PSUBUSW), LANES(PAVGB), LANES(PAVGW),
      LANES(PMULLW), LANES(PMULLD), LANES(PMULHW), LANES(PMULHUW), LANES(PMULHRSW), LANES(PMULDQ),
      LANES(PMULUDQ), LANES(PMADDWD), LANES(PMADDUBSW), LANES(PSADBW), LANES(PSIGNB), LANES(PSIGNW),
      LANES(PSIGND), LANES(PMAXSB), LANES(PMAXSW), LANES(PMAXSD), LANES(PMAXUB), LANES(PMAXUW),
      LANES(PMAXUD), LANES(PMINSB), LANES(PMINSW), LANES(PMINSD), LANES(PMINUB), LANES(PMINUW),
      LANES(PMINUD), LANES(PCMPEQB), LANES(PCMPEQW), LANES(PCMPEQD), LANES(PCMPEQQ), LANES(PCMPGTB),
      LANES(PCMPGTW), LANES(PCMPGTD), LANES(PCMPGTQ), LANES(PAND), LANES(PANDN), LANES(POR),
      LANES(PXOR), LANES(ANDPS), LANES(ANDPD), LANES(ANDNPS), LANES(ANDNPD), LANES(ORPS),
      LANES(ORPD), LANES(XORPS), LANES(XORPD),
      PACK(PHADDW), PACK(PHADDD), PACK(PHADDSW), PACK(PHSUBW), PACK(PHSUBD), PACK(PHSUBSW),
      BOTH(PABSB, UNARY, 0), BOTH(PABSW, UNARY, 0), BOTH(PABSD, UNARY, 0),
      BOTH(MPSADBW, BINARY_IMM, 0), XMM(PHMINPOSUW, UNARY, 0),

      // Shifts.
      BOTH(PSLLW, SHIFT, 0), BOTH(PSLLD, SHIFT, 0), BOTH(PSLLQ, SHIFT, 0), BOTH(PSRLW, SHIFT, 0),
      BOTH(PSRLD, SHIFT, 0), BOTH(PSRLQ, SHIFT, 0), BOTH(PSRAW, SHIFT, 0), BOTH(PSRAD, SHIFT, 0),
      BOTH(PSLLDQ, UNARY_IMM, 0), BOTH(PSRLDQ, UNARY_IMM, 0),
      VEX(VPSLLVD, BINARY, 0), VEX(VPSLLVQ, BINARY, 0), VEX(VPSRLVD, BINARY, 0),
      VEX(VPSRLVQ, BINARY, 0), VEX(VPSRAVD, BINARY, 0),

      // Rearranging lanes.
      PACK(PACKSSWB), PACK(PACKSSDW), PACK(PACKUSWB),
      UNPACK(BW), UNPACK(WD), UNPACK(DQ),
      LANES(PACKUSDW), LANES(PUNPCKLQDQ), LANES(PUNPCKHQDQ), LANES(UNPCKLPS), LANES(UNPCKLPD),
      LANES(UNPCKHPS), LANES(UNPCKHPD), LANES(PSHUFB),
      EXTEND(BW), EXTEND(BD), EXTEND(BQ), EXTEND(WD), EXTEND(WQ), EXTEND(DQ),
      BOTH(PSHUFD, UNARY_IMM, 0), BOTH(PSHUFLW, UNARY_IMM, 0), BOTH(PSHUFHW, UNARY_IMM, 0),
      BOTH(PALIGNR, BINARY_IMM, 0), BOTH(SHUFPS, BINARY_IMM, 0), BOTH(SHUFPD, BINARY_IMM, 0),
      BOTH(PBLENDW, BINARY_IMM, 0), BOTH(BLENDPS, BINARY_IMM, 0), BOTH(BLENDPD, BINARY_IMM, 0),
      BOTH(PBLENDVB, BLEND, 0), BOTH(BLENDVPS, BLEND, 0), BOTH(BLENDVPD, BLEND, 0),
      BOTH(MOVDDUP, UNARY, 0), BOTH(MOVSLDUP, UNARY, 0), BOTH(MOVSHDUP, UNARY, 0),
      XMM(INSERTPS, BINARY_IMM, 0), VEX(VPBLENDD, BINARY_IMM, 0),
      VEX(VPERMILPS, UNARY_IMM, 0), VEX(VPERMILPD, UNARY_IMM, 0),
      VEX(VPERMILPS, BINARY, 0), VEX(VPERMILPD, BINARY, 0),
      VEX_YMM(VPERMD, BINARY, 0), VEX_YMM(VPERMPS, BINARY, 0),
      VEX_YMM(VPERMQ, UNARY_IMM, 0), VEX_YMM(VPERMPD, UNARY_IMM, 0),
      VEX_YMM(VPERM2F128, BINARY_IMM, 0), VEX_YMM(VPERM2I128, BINARY_IMM, 0),
      VEX(VPBROADCASTB, WIDEN, 0), VEX(VPBROADCASTW, WIDEN, 0), VEX(VPBROADCASTD, WIDEN, 0),
      VEX(VPBROADCASTQ, WIDEN, 0), VEX(VBROADCASTSS, WIDEN, 0),
      VEX_YMM(VBROADCASTSD, WIDEN, 0),
      ROW(INVALID, VBROADCASTF128, kWide, 0, STUB("vinsertf128 $1," X(2) "," Y(2) "," Y(0))),
      ROW(INVALID, VBROADCASTI128, kWide, 0, STUB("vinserti128 $1," X(2) "," Y(2) "," Y(0))),
      MMX(PSHUFW, 0, UNARY_IMM("vpshuflw", X)),
      MMX(PSHUFB, 0, BINARY("vmovddup " X(1) "," X(1) "; vpshufb", X)),
      MMX(PALIGNR, 0, UNARY_IMM("vpunpcklqdq " X(1) "," X(2) "," X(2) "; vpsrldq", X)),

      // Tests, and strings.
      BOTH(PMOVMSKB, SIGNS, 0), BOTH(MOVMSKPS, SIGNS, 0), BOTH(MOVMSKPD, SIGNS, 0),
      BOTH(PTEST, COMPARE, kSetsFlags),
      VEX(VTESTPS, COMPARE, kSetsFlags), VEX(VTESTPD, COMPARE, kSetsFlags),
      XMM(PCMPESTRI, STRING_INDEX, kSetsFlags | kToRcx),
      XMM(PCMPISTRI, STRING_INDEX, kSetsFlags | kToRcx),
      XMM(PCMPESTRM, STRING_MASK, kSetsFlags | kToXmm0),
      XMM(PCMPISTRM, STRING_MASK, kSetsFlags | kToXmm0),

      // Cryptography.
      XMM(AESENC, BINARY, 0), XMM(AESENCLAST, BINARY, 0), XMM(AESDEC, BINARY, 0),
      XMM(AESDECLAST, BINARY, 0),
      XMM(AESIMC, UNARY, 0), XMM(AESKEYGENASSIST, UNARY_IMM, 0), XMM(PCLMULQDQ, BINARY_IMM, 0),

      // Floating point.
      FLOAT(ADD, BINARY, BINARY), FLOAT(SUB, BINARY, BINARY), FLOAT(MUL, BINARY, BINARY),
      FLOAT(DIV, BINARY, BINARY), FLOAT(MIN, BINARY, BINARY), FLOAT(MAX, BINARY, BINARY),
      FLOAT(SQRT, UNARY, BINARY), FLOAT(ROUND, UNARY_IMM, BINARY_IMM),
      FLOAT(CMP, BINARY_IMM, BINARY_IMM),
      BOTH(ADDSUBPS, BINARY, kFloat), BOTH(ADDSUBPD, BINARY, kFloat),
      BOTH(HADDPS, ADD_PAIRS_PS, kFloat | kComposed), BOTH(HADDPD, ADD_PAIRS_PD, kFloat | kComposed),
      BOTH(HSUBPS, SUB_PAIRS_PS, kFloat | kComposed), BOTH(HSUBPD, SUB_PAIRS_PD, kFloat | kComposed),
      BOTH(DPPS, DOT_PS, kFloat | kComposed), XMM(DPPD, DOT_PD, kFloat | kComposed),
      ALL_FUSED(132), ALL_FUSED(213), ALL_FUSED(231),
      XMM(COMISS, COMPARE, kFloat | kSetsFlags), XMM(COMISD, COMPARE, kFloat | kSetsFlags),
      XMM(UCOMISS, COMPARE, kFloat | kSetsFlags), XMM(UCOMISD, COMPARE, kFloat | kSetsFlags),
      BOTH(RCPPS, INVERSE_PS, kApproximation), XMM(RCPSS, INVERSE_SS, kApproximation),
      BOTH(RSQRTPS, INVERSE_ROOT_PS, kApproximation), XMM(RSQRTSS, INVERSE_ROOT_SS, kApproximation),

      // Conversions.
      BOTH(CVTDQ2PS, UNARY, kFloat), BOTH(CVTPS2DQ, UNARY, kFloat), BOTH(CVTTPS2DQ, UNARY, kFloat),
      BOTH(CVTDQ2PD, WIDEN, kFloat), BOTH(CVTPS2PD, WIDEN, kFloat),
      BOTH(CVTPD2DQ, SHRINK, kFloat), BOTH(CVTTPD2DQ, SHRINK, kFloat),
      BOTH(CVTPD2PS, SHRINK, kFloat),
      XMM(CVTSS2SD, BINARY, kFloat), XMM(CVTSD2SS, BINARY, kFloat),
      FROM_INTEGER(CVTSI2SS), FROM_INTEGER(CVTSI2SD),
      TO_INTEGER(CVTSS2SI), TO_INTEGER(CVTSD2SI), TO_INTEGER(CVTTSS2SI), TO_INTEGER(CVTTSD2SI),
      VEX(VCVTPH2PS, WIDEN, kFloat), VEX(VCVTPS2PH, SHRINK_IMM, kFloat | kHalfResult),
      ROW(CVTPI2PD, INVALID, kNarrow, kFloat, UNARY("vcvtdq2pd", X)),
      ROW(CVTPI2PS, INVALID, kNarrow, kFloat, BINARY("vcvtdq2ps " X(2) "," X(2) "; vmovsd", X)),
      MMX(CVTPD2PI, kFloat, UNARY("vcvtpd2dq", X)), MMX(CVTTPD2PI, kFloat, UNARY("vcvttpd2dq", X)),
      MMX(CVTPS2PI, kFloat, UNARY("vmovq " X(2) "," X(2) "; vcvtps2dq", X)),
      MMX(CVTTPS2PI, kFloat, UNARY("vmovq " X(2) "," X(2) "; vcvttps2dq", X)),
  };
}
// clang-format on

}  // namespace coppice::x86
