ENTRY(_start)
SECTIONS {
  . = 0x80200000;
  .text : { KEEP(*(.text.start)) *(.text .text.*) }
  . = ALIGN(4096);
  .rodata : { *(.rodata .rodata.* .srodata .srodata.*) }
  .init_array : ALIGN(8) { constructors_begin = .; KEEP(*(.init_array*)) constructors_end = .; }
  .data : { *(.data .data.* .sdata .sdata.* .got .got.*) }
  .bss : { *(.sbss .sbss.* .bss .bss.* COMMON) }
  . = ALIGN(4096) + 256K;
  stack_top = .;
  . += 16K;
  trap_stack_top = .;
  image_bytes = . - 0x80200000;
  /DISCARD/ : { *(.eh_frame .note.* .comment) }
}
