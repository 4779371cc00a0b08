#include "machine/testing/runtime/runtime.h"

#include <cstring>

#include "machine/testing/runtime/virtio.h"

extern "C" void (*const constructors_begin[])(), (*const constructors_end[])();

namespace bare {
namespace {

char arguments[2048];
void (*trap_handler)(Trap&);

void CopyArguments(const uint32_t* device_tree) {
  constexpr uint32_t kBeginNode = 1, kProperty = 3, kEnd = 9;
  const auto word = [&](uint32_t index) { return __builtin_bswap32(device_tree[index]); };
  const auto text = [&](uint32_t at) { return reinterpret_cast<const char*>(device_tree) + at; };
  for (uint32_t i = word(2) / 4; word(i) != kEnd; ++i) {
    if (word(i) == kBeginNode) {
      i += std::strlen(text(4 * (i + 1))) / 4 + 1;
    } else if (word(i) == kProperty) {
      const uint32_t bytes = word(i + 1);
      if (std::string_view(text(word(3) + word(i + 2))) == "bootargs") {
        REQUIRE(bytes <= sizeof(arguments));
        std::memcpy(arguments, text(4 * (i + 3)), bytes);
      }
      i += 2 + (bytes + 3) / 4;
    }
  }
}

[[noreturn]] void SystemReset(uint64_t type) {
  for (;;) Sbi(0x53525354, 0, type);
}

void Idle(uint64_t deadline_ns, uint64_t wake_on) {
  SetTimer(deadline_ns);
  const uint64_t enabled = CSR_READ(sie);
  CSR_WRITE(sie, wake_on);
  asm volatile("wfi" ::: "memory");
  CSR_WRITE(sie, enabled);
  SetTimer(kNever);
}

}  // namespace

extern "C" [[noreturn]] void Start(const uint32_t* device_tree) {
  CopyArguments(device_tree);
  for (auto* constructor = constructors_begin; constructor != constructors_end; ++constructor) {
    (*constructor)();
  }
  Main();
  PowerOff();
}

extern "C" void HandleTrap(Trap& trap) {
  trap.pc = CSR_READ(sepc);
  trap.status = CSR_READ(sstatus);
  trap.cause = CSR_READ(scause);
  trap.value = CSR_READ(stval);
  if (trap_handler == nullptr) {
    Print("unexpected trap; its cause, pc and value:");
    for (uint64_t word : {trap.cause, trap.pc, trap.value}) Print(" "), PrintHex(word);
    Panic();
  }
  trap_handler(trap);
  CSR_WRITE(sepc, trap.pc);
  CSR_WRITE(sstatus, trap.status);
}

void OnTrap(void (*handler)(Trap&)) { trap_handler = handler; }

std::string_view Argument(std::string_view name) {
  for (std::string_view rest = arguments; !rest.empty();) {
    const std::string_view word = rest.substr(0, rest.find(' '));
    if (word.find('=') == name.size() && word.starts_with(name)) {
      return word.substr(name.size() + 1);
    }
    rest.remove_prefix(word.size() + (word.size() < rest.size()));
  }
  return {};
}

uint64_t NumberArgument(std::string_view name) {
  uint64_t number = 0;
  for (char digit : Argument(name)) number = 10 * number + (digit - '0');
  return number;
}

void EnableInterrupt(uint32_t source) {
  At<uint32_t>(kPlic + 4 * source) = 1;
  At<uint32_t>(kPlicEnable) = At<uint32_t>(kPlicEnable) | 1 << source;
}

void WaitForDevices(uint64_t deadline_ns) {
  Idle(deadline_ns, kTimerInterrupt | kExternalInterrupt);
  while (const uint32_t source = At<uint32_t>(kPlicClaim)) {
    Device(static_cast<Slot>(source - 1)).AcknowledgeInterrupt();
    At<uint32_t>(kPlicClaim) = source;
  }
}

void SleepUntil(uint64_t deadline_ns) {
  while (Now() < deadline_ns) Idle(deadline_ns, kTimerInterrupt);
}

void Print(std::string_view text) {
  for (char c : text) At<char>(kUart) = c;
}

void PrintHex(uint64_t value) {
  Print("0x");
  for (int shift = (63 - __builtin_clzll(value | 1)) & ~3; shift >= 0; shift -= 4) {
    At<char>(kUart) = "0123456789abcdef"[value >> shift & 15];
  }
}

void RequireEqual(uint64_t actual, uint64_t expected, const char* what, const char* file,
                  int line) {
  if (actual == expected) return;
  Print(file), Print(":");
  for (int unit = 100; unit != 0; unit /= 10) At<char>(kUart) = '0' + line / unit % 10;
  Print(": "), Print(what), Print(" is "), PrintHex(actual), Print(", not "), PrintHex(expected);
  Panic();
}

SbiResult Sbi(uint64_t extension, uint64_t function, uint64_t a0, uint64_t a1, uint64_t a2) {
  register uint64_t r0 asm("a0") = a0, r1 asm("a1") = a1, r2 asm("a2") = a2;
  register uint64_t r6 asm("a6") = function, r7 asm("a7") = extension;
  asm volatile("ecall" : "+r"(r0), "+r"(r1) : "r"(r2), "r"(r6), "r"(r7) : "memory");
  return {static_cast<int64_t>(r0), r1};
}

void PowerOff() { SystemReset(0); }
void Reboot() { SystemReset(1); }
void Panic() { SystemReset(2); }

}  // namespace bare
