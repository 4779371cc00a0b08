// The way in, at power-on and at a trap. Memory starts out zero, so .bss needs no clearing.

  .section .text.start, "ax"
  .globl _start
_start:
  // The header of a RISC-V Linux Image.
  j 1f
  .balign 8
  .dword 0x200000, image_bytes, 0
  .word 2, 0
  .dword 0
  .ascii "RISCV\0\0\0RSC\x05"
  .word 0
1:
  lla sp, stack_top
  lla t0, trap_entry
  csrw stvec, t0
  li t0, 1 << 13  // Turns the floating-point unit on.
  csrs sstatus, t0
  mv a0, a1
  tail Start

.macro each_register op
  .irp n, 1,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
  \op x\n, 8 * \n(sp)
  .endr
.endm

// Fills a bare::Trap on a stack of its own, so that it needs nothing of the code that it interrupts.
  .balign 4
  .globl trap_entry
trap_entry:
  csrw sscratch, sp
  lla sp, trap_stack_top - 8 * 36
  each_register sd
  csrr t0, sscratch
  sd t0, 8 * 2(sp)
  mv a0, sp
  call HandleTrap
  each_register ld
  ld sp, 8 * 2(sp)
  sret
