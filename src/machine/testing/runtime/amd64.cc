// As much of runtime.h as the drivers need, on the x86-64 board. The firmware has mapped the first
// 4 GiB to themselves.

#include "machine/testing/runtime/runtime.h"
#include "machine/testing/runtime/virtio.h"

// An interrupt only ends a halt.
asm(R"(
  .lcomm stack, 0x40000
  .text
  .globl _start, Resume
_start:
  mov $stack + 0x40000, %esp
  call Start
Resume:
  iretq
)");
extern "C" void Resume();

namespace bare {
namespace {

constexpr uint8_t kVector = 0x40;
constexpr uint64_t kIoApic = 0xfec0'0000;
enum Msr : uint32_t {
  kDeadline = 0x6e0,
  kEndOfInterrupt = 0x80b,
  kSpurious = 0x80f,
  kTimerVector = 0x832,
};

void WriteMsr(Msr number, uint64_t value) {
  asm volatile("wrmsr" ::"c"(number), "a"(value), "d"(value >> 32) : "memory");
}

void InstallGate() {
  constexpr uint64_t kCodeSelector = 0x10, kInterruptGate = 0x8e;
  static uint64_t gates[kVector + 1][2];
  const auto handler = reinterpret_cast<uint64_t>(Resume);
  gates[kVector][0] =
      (handler & 0xffff) | kCodeSelector << 16 | kInterruptGate << 40 | handler >> 16 << 48;
  const struct [[gnu::packed]] {
    uint16_t limit;
    uint64_t base;
  } table = {sizeof gates - 1, AddressOf(gates)};
  asm volatile("lidt %0" ::"m"(table) : "memory");
}

}  // namespace

extern "C" [[noreturn]] void Start() {
  InstallGate();
  WriteMsr(kSpurious, 0x1ff);
  WriteMsr(kTimerVector, 2 << 17 | kVector);
  Main();
  Panic();
}

void EnableInterrupt(uint32_t source) {
  At<uint32_t>(kIoApic) = 0x10 + 2 * source;
  At<uint32_t>(kIoApic + 0x10) = kVector;
}

void WaitForDevices(uint64_t deadline) {
  WriteMsr(kDeadline, deadline);
  asm volatile("sti; hlt; cli" ::: "memory");
  for (int slot = 0; slot <= static_cast<int>(Slot::kConsole); ++slot)
    Device(static_cast<Slot>(slot)).AcknowledgeInterrupt();
  WriteMsr(kEndOfInterrupt, 0);
}

void Print(std::string_view text) {
  for (const char c : text) asm volatile("out %0, %%dx" ::"a"(c), "d"(0x3f8));
}

void RequireEqual(uint64_t actual, uint64_t expected, const char* what, const char*, int) {
  if (actual != expected) Print(what), Panic();
}

// No exception has a gate, so this is a triple fault.
void Panic() { __builtin_trap(); }

}  // namespace bare
