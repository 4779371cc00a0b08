#pragma once

// Runs a scrap of code up to its first trap, and says what that was.

#include <initializer_list>

#include "machine/tests/guests/paging.h"

// The address of this assembly, uncompressed and followed by an ebreak.
#define CODE(text)                                                                       \
  ({                                                                                     \
    uint64_t address_;                                                                   \
    asm(".pushsection .text.scraps, \"ax\"\n .option push\n .balign 4\n .option norvc\n" \
        "99:" text "\n ebreak\n .option pop\n .popsection\n lla %0, 99b"                 \
        : "=r"(address_));                                                               \
    address_;                                                                            \
  })

// Requires an Outcome to be this trap, with this in stval.
#define REQUIRE_TRAP(outcome, expected_cause, expected_value) \
  do {                                                        \
    const bare::Outcome trap_ = outcome;                      \
    REQUIRE_EQ(trap_.cause, expected_cause);                  \
    REQUIRE_EQ(trap_.value, expected_value);                  \
  } while (false)

// Requires an Outcome to have reached the end of its code, with this in a0.
#define REQUIRE_RESULT(outcome, expected) \
  do {                                    \
    const bare::Outcome end_ = outcome;   \
    REQUIRE_EQ(end_.cause, kBreakpoint);  \
    REQUIRE_EQ(end_.a0, expected);        \
  } while (false)

namespace bare {

struct Outcome {
  uint64_t cause, value, pc, status, a0;
};

inline constexpr uint64_t kAsUser = kFloatState;
inline constexpr uint64_t kAsSupervisor = kFloatState | kWasSupervisor;

// Enters `pc` by sret with this sstatus, with `arguments` from a0 on and other registers zero.
inline Outcome Attempt(uint64_t pc, std::initializer_list<uint64_t> arguments = {},
                       uint64_t status = kAsSupervisor) {
  static Trap caller, callee;
  static Outcome outcome;
  callee = {.pc = pc, .status = status};
  uint64_t* next = &callee.x[10];
  for (uint64_t argument : arguments) *next++ = argument;

  OnTrap([](Trap& entry) {
    caller = entry;
    caller.pc += 2;
    entry = callee;
    OnTrap([](Trap& exit) {
      outcome = {exit.cause, exit.value, exit.pc, exit.status, exit.x[10]};
      exit = caller;
      OnTrap(nullptr);
    });
  });
  asm volatile("c.ebreak" ::: "memory");
  return outcome;
}

// Where user mode finds the program's code or data, in an AddressSpace.
inline uint64_t ForUser(uint64_t address) { return address - kRam + AddressSpace::kUserAlias; }

}  // namespace bare
