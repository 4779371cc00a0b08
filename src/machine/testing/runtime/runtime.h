#pragma once

// What a bare-metal guest program is written against. It runs in supervisor mode with paging and
// interrupts off. There is no heap; memory from kFreeMemory up to 32 MiB is the program's to use,
// and so is all beyond it, once it has read its arguments. An amd64 program has only the drivers,
// and what amd64.cc defines.

#include <cstdint>
#include <string_view>

#define CSR_READ(name)                                        \
  ({                                                          \
    uint64_t value_;                                          \
    asm volatile("csrr %0, " #name : "=r"(value_)::"memory"); \
    value_;                                                   \
  })
#define CSR_WRITE(name, value) asm volatile("csrw " #name ", %0" ::"r"(uint64_t(value)) : "memory")
#define CSR_SET(name, bits) asm volatile("csrs " #name ", %0" ::"r"(uint64_t(bits)) : "memory")
#define CSR_CLEAR(name, bits) asm volatile("csrc " #name ", %0" ::"r"(uint64_t(bits)) : "memory")

// Unless the two are equal, prints them and panics.
#define REQUIRE_EQ(a, b) bare::RequireEqual(uint64_t(a), uint64_t(b), #a, __FILE__, __LINE__)
#define REQUIRE(condition) REQUIRE_EQ(bool(condition), true)

namespace bare {

// The program. When it returns, the machine powers off.
void Main();

inline constexpr uint64_t kRam = 0x8000'0000;
inline constexpr uint64_t kFreeMemory = kRam + (8 << 20);
inline constexpr uint64_t kUart = 0x1000'0000;
inline constexpr uint64_t kPlic = 0x0c00'0000;
inline constexpr uint64_t kPlicEnable = kPlic + 0x2000;
inline constexpr uint64_t kPlicThreshold = kPlic + 0x20'0000;
inline constexpr uint64_t kPlicClaim = kPlicThreshold + 4;
inline constexpr uint64_t kNever = ~uint64_t{0} >> 1;

// The bits of sie and sip.
inline constexpr uint64_t kSoftwareInterrupt = 1 << 1;
inline constexpr uint64_t kTimerInterrupt = 1 << 5;
inline constexpr uint64_t kExternalInterrupt = 1 << 9;

template <typename T>
volatile T& At(uint64_t address) {
  return *reinterpret_cast<volatile T*>(address);
}
inline uint64_t AddressOf(const volatile void* pointer) {
  return reinterpret_cast<uint64_t>(pointer);
}

// What follows "name=" among the kernel arguments: empty, or zero, if that is not there.
std::string_view Argument(std::string_view name);
uint64_t NumberArgument(std::string_view name);

#ifdef __x86_64__
// Guest time, in cycles. Deadlines are in those too.
inline uint64_t Now() { return __builtin_ia32_rdtsc(); }
#else
// Guest time, in nanoseconds.
inline uint64_t Now() { return CSR_READ(time); }
inline void SetTimer(uint64_t deadline_ns) { CSR_WRITE(0x14d, deadline_ns); }
#endif
// Lets a device end WaitForDevices.
void EnableInterrupt(uint32_t source);
// Idles until `deadline_ns`, or until a virtio device has used a buffer since the last call.
void WaitForDevices(uint64_t deadline_ns = kNever);
void SleepUntil(uint64_t deadline_ns);

void Print(std::string_view text);
void PrintHex(uint64_t value);
void RequireEqual(uint64_t actual, uint64_t expected, const char* what, const char* file, int line);

struct SbiResult {
  int64_t error;
  uint64_t value;
};
SbiResult Sbi(uint64_t extension, uint64_t function, uint64_t a0 = 0, uint64_t a1 = 0,
              uint64_t a2 = 0);
[[noreturn]] void PowerOff();
[[noreturn]] void Reboot();
[[noreturn]] void Panic();

// The interrupted code resumes with whatever the handler leaves in `x`, `pc` and `status`.
struct Trap {
  uint64_t x[32];
  uint64_t pc, status, cause, value;
};
// Until this is called, a trap is printed and panics. A handler must not use floating point.
void OnTrap(void (*handler)(Trap&));

}  // namespace bare
