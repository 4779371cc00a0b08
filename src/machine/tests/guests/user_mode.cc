// Runs, in user mode and with paging on, a random program that the host has put in memory.

#include "machine/tests/guests/paging.h"
#include "machine/tests/user_layout.h"

void bare::Main() {
  using namespace coppice::user_layout;
  static AddressSpace space;
  for (uint64_t offset = 0; offset < kEnd; offset += kPage) {
    space.Map(kVirtualBase + offset, kPhysicalBase + offset, kAll | kUser);
  }
  space.Activate();

  // It ends with a system call.
  OnTrap([](Trap& trap) {
    if (trap.cause == kUserCall) PowerOff();
    Print("trap "), PrintHex(trap.cause), Print(" at "), PrintHex(trap.pc);
    Panic();
  });
  CSR_CLEAR(sstatus, kWasSupervisor);
  CSR_WRITE(sepc, kVirtualBase);
  asm volatile("sret");
}
