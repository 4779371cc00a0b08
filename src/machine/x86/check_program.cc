#include "machine/x86/check_program.h"

#include "machine/x86/elf_kernel.h"
#include "machine/x86/system/layout.h"
#include "pages/state_files.h"

// r15 is the hash, r14 the random stream, r13 the rounds left, and rbp points to 64 bytes of
// operands, followed by room for a result.
asm(R"(
.pushsection .rodata
.intel_syntax noprefix

.macro mix_word from
  xor r15, \from
  imul r15, r12
  rorx r15, r15, 29
.endm

.macro integer instruction:vararg
  mov rax, [rbp]
  mov rcx, [rbp + 8]
  mov rdx, [rbp + 16]
  cmp rax, rdx
  \instruction
  call 91f
.endm

.macro vector instruction:vararg
  vmovdqu ymm0, [rbp + 16]
  \instruction
  call 92f
.endm

.macro x87 instruction:vararg
  fninit
  fldcw [rbp + 104]
  fld qword ptr [rbp + 8]
  fld qword ptr [rbp]
  \instruction
  call 93f
.endm

CheckProgramBegin:
  mov esp, 0x80000
  mov ebp, esp
  mov rax, cr4
  or eax, 0x40600  # OSFXSR, OSXMMEXCPT and OSXSAVE.
  mov cr4, rax
  xor ecx, ecx
  xor edx, edx
  mov eax, 7
  xsetbv
  movabs r12, 0x9e3779b97f4a7c15
  mov r14, r12
  xor r15d, r15d

  # Answers that IEEE 754 and FIPS 197 fix: 1/3, a product that only a fused one keeps, the S-box
  # of zero, a square without carries, and 1/3 to 64 bits.
  lea rsi, [rip + 95f]
  vmovsd xmm0, [rsi]
  vdivsd xmm0, xmm0, [rsi + 8]
  vmovq rax, xmm0
  cmp rax, [rsi + 16]
  jne 94f
  vmovsd xmm1, [rsi + 8]
  vfmsub213sd xmm0, xmm1, [rsi]
  vmovq rax, xmm0
  cmp rax, [rsi + 24]
  jne 94f
  vpxor xmm0, xmm0, xmm0
  vaesenclast xmm0, xmm0, xmm0
  vmovd eax, xmm0
  cmp eax, 0x63636363
  jne 94f
  vpclmulqdq xmm0, xmm0, xmm0, 0
  vmovd eax, xmm0
  cmp eax, 0x14051405
  jne 94f
  fninit
  fld1
  fdiv qword ptr [rsi + 8]
  fstp tbyte ptr [rbp]
  cmp dword ptr [rbp], 0xaaaaaaab
  jne 94f

  mov r13d, 128
1:
  # Half of the operands' words are special values.
  xor edi, edi
2:
  imul r14, r12
  inc r14
  rorx rax, r14, 23
  mov rcx, r14
  shr rcx, 59
  cmp ecx, 16
  jae 3f
  lea rax, [rip + 96f]
  mov rax, [rax + rcx * 8]
3:
  mov [rbp + rdi * 8], rax
  inc edi
  cmp edi, 8
  jne 2b
  vmovdqu ymm1, [rbp]
  vmovdqu ymm2, [rbp + 32]

  # Each round has its own rounding, precision, and treatment of denormals.
  mov eax, r13d
  and eax, 15
  shl eax, 8
  or eax, 0x7f
  mov [rbp + 104], eax
  mov ecx, 0xe040
  pdep eax, r13d, ecx
  or eax, 0x1f80
  mov [rbp + 96], eax
  ldmxcsr [rbp + 96]

  .irp op, add, adc, sbb, and, xor, imul, bsf, bsr, bt, btc, lzcnt, tzcnt, popcnt, blsi, blsr, blsmsk, crc32
  integer \op rax, rcx
  .endr
  .irp op, shl, shr, sar, rol, ror, rcl, rcr
  integer \op rax, cl
  integer \op al, cl
  .endr
  .irp op, shld, shrd
  integer \op rax, rdx, cl
  integer \op ax, dx, cl
  .endr
  .irp op, andn, bextr, bzhi, pdep, pext, mulx
  integer \op rax, rdx, rcx
  .endr
  integer mul rcx
  mov rax, [rbp]
  xor edx, edx
  div r12
  call 91f

  .irp op, vadd, vsub, vmul, vdiv, vmin, vmax, vhadd, vaddsub, vcmplt, vcmpunord, vfmadd231, vfnmsub132, vfmaddsub213
  vector \op\()ps ymm0, ymm1, ymm2
  vector \op\()pd ymm0, ymm1, ymm2
  .endr
  .irp op, vsqrtps, vsqrtpd, vrcpps, vrsqrtps, vcvtps2dq, vcvttps2dq, vcvtdq2ps
  vector \op ymm0, ymm1
  .endr
  .irp op, vcvtpd2ps, vcvtpd2dq
  vector \op xmm0, ymm1
  .endr
  .irp op, vcvtps2pd, vcvtph2ps
  vector \op ymm0, xmm1
  .endr
  vector vcvtps2ph xmm0, ymm1, 4
  vector vroundps ymm0, ymm1, 4
  vector vroundpd ymm0, ymm1, 4
  vector vdpps ymm0, ymm1, ymm2, 0xff
  vector vdppd xmm0, xmm1, xmm2, 0x33
  .irp op, vaesenc, vaesdeclast, vpmulhrsw, vpmaddubsw, vpshufb
  vector \op xmm0, xmm1, xmm2
  .endr
  vector vpclmulqdq xmm0, xmm1, xmm2, 0x10
  vector vpcmpistrm xmm1, xmm2, 0x4c

  .irp op, fadd, fsub, fmul, fdiv, fcomi, fucomi
  x87 \op st, st(1)
  .endr
  .irp op, fsqrt, frndint, fscale, fprem, fprem1, fxtract, fxam, ftst
  x87 \op
  .endr
  x87 fist dword ptr [rbp + 80]
  x87 fst dword ptr [rbp + 80]

  dec r13d
  jnz 1b

  mov dx, 0x3f8
  mov ecx, 8
4:
  mov eax, r15d
  out dx, al
  shr r15, 8
  loop 4b
  mov dx, 0x600
  mov al, 0x20 + 5 * 4
  out dx, al

91:
  pushfq
  pop rcx
  mix_word rcx
  mix_word rax
  mix_word rdx
  ret
92:
  vmovdqu [rbp + 64], ymm0
  stmxcsr [rbp + 100]
  ldmxcsr [rbp + 96]
  mix_word [rbp + 64]
  mix_word [rbp + 72]
  mix_word [rbp + 80]
  mix_word [rbp + 88]
  mix_word [rbp + 96]
  ret
93:
  pushfq
  fnstsw [rbp + 74]
  fstp tbyte ptr [rbp + 64]
  pop rcx
  mix_word rcx
  mix_word [rbp + 64]
  mix_word [rbp + 72]
  mix_word [rbp + 80]
  ret
94:
  ud2  # There is no handler, so it is a triple fault.

95:
  .double 1, 3
  .quad 0x3fd5555555555555, 0xbc90000000000000
96:
  # Zeros, ones, infinities, quiet and signalling NaNs, denormals, and the edges of the normal
  # range, as doubles and as pairs of floats.
  .quad 0, 0x8000000000000000, 1, -1
  .quad 0x3ff0000000000000, 0x7ff0000000000000, 0x7ff4000000000001, 0x7ff8000000000002
  .quad 0x0010000000000000, 0x7fefffffffffffff, 0x3fefffffffffffff, 0x41dfffffffe00000
  .quad 0x7f8000003f800000, 0x7fa000017fc00002, 0x00800000007fffff, 0x3f7fffff387fe000
CheckProgramEnd:

.purgem mix_word
.purgem integer
.purgem vector
.purgem x87
.att_syntax
.popsection
)");
extern "C" [[gnu::visibility("hidden")]] const char CheckProgramBegin[], CheckProgramEnd[];

namespace coppice::x86 {

static_assert(kUartPorts.base == 0x3f8 && kSleepPort == 0x600 && kSleepTypeOff == 5,
              "The program has these");

PageTree CheckProgram(Pool& pool) {
  constexpr uint64_t kAddress = kLegacyRegion.end();
  return WriteElfKernel(
      {TreeOfBytes(pool, {CheckProgramBegin, CheckProgramEnd}), kAddress, kAddress});
}

}  // namespace coppice::x86
