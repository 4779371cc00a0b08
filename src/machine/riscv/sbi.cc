#include "machine/riscv/sbi.h"

namespace coppice::riscv {
namespace {

enum Extension : uint64_t {
  kBase = 0x10,
  kTimer = 0x54494d45,         // "TIME"
  kIpi = 0x735049,             // "sPI"
  kRemoteFence = 0x52464e43,   // "RFNC"
  kSystemReset = 0x53525354,   // "SRST"
  kDebugConsole = 0x4442434e,  // "DBCN"
};
constexpr Extension kExtensions[] = {kBase,        kTimer,       kIpi,
                                     kRemoteFence, kSystemReset, kDebugConsole};

struct Answer {
  int64_t error = 0;
  uint64_t value = 0;
  PowerRequest power = PowerRequest::kNone;
};
constexpr Answer kNotSupported = {-2};
constexpr Answer kInvalidParameter = {-3};

Answer Base(uint64_t function, uint64_t argument) {
  enum { kSpecVersion, kImplementation, kVersion, kProbe, kVendor, kArchitecture, kHardware };
  switch (function) {
    case kSpecVersion: return {.value = 2 << 24};
    case kImplementation: return {.value = 0xc099};  // Unregistered.
    case kProbe: return {.value = static_cast<uint64_t>(std::ranges::count(kExtensions, argument))};
    default: return function <= kHardware ? Answer{} : kNotSupported;
  }
}

Answer SendIpi(HartState& hart, uint64_t mask, uint64_t first_hart) {
  const bool to_all = first_hart == UINT64_MAX;
  if (!to_all && mask != 0 && (mask != 1 || first_hart != 0)) return kInvalidParameter;
  if (to_all || mask != 0) hart.sip |= kSoftwareInterrupt;
  return {};
}

Answer SystemReset(uint32_t type, uint32_t reason) {
  enum { kShutdown, kCold, kWarm };
  constexpr uint32_t kSystemFailure = 1;
  if (type > kWarm) return kInvalidParameter;
  if (type == kWarm || reason == kSystemFailure) return {.power = PowerRequest::kPanic};
  return {.power = type == kShutdown ? PowerRequest::kOff : PowerRequest::kReboot};
}

Answer DebugConsole(const HartState& hart, const Mmu& mmu, std::string& console) {
  enum { kWrite, kRead, kWriteByte };
  constexpr uint64_t kMaxWriteBytes = 256;  // A write may be partial.
  switch (hart.x[kA6]) {
    case kWrite: {
      std::string text(std::min(hart.x[kA0], kMaxWriteBytes), '\0');
      if (hart.x[kA2] != 0 || !mmu.IsRam(hart.x[kA1], text.size())) return kInvalidParameter;
      mmu.Read(hart.x[kA1], std::as_writable_bytes(std::span(text)));
      console += text;
      return {.value = text.size()};
    }
    case kRead: return {};  // What is typed goes to the serial port.
    case kWriteByte: console += static_cast<char>(hart.x[kA0]); return {};
    default: return kNotSupported;
  }
}

Answer Dispatch(HartState& hart, const Mmu& mmu, std::string& console) {
  constexpr uint64_t kLastFenceWithoutHypervisor = 2;
  const uint64_t function = hart.x[kA6];
  switch (hart.x[kA7]) {
    case kBase: return Base(function, hart.x[kA0]);
    case kTimer:
      if (function != 0) return kNotSupported;
      hart.stimecmp = hart.x[kA0];
      return {};
    case kIpi: return function == 0 ? SendIpi(hart, hart.x[kA0], hart.x[kA1]) : kNotSupported;
    case kRemoteFence: return function <= kLastFenceWithoutHypervisor ? Answer{} : kNotSupported;
    case kSystemReset: return function == 0 ? SystemReset(hart.x[kA0], hart.x[kA1]) : kNotSupported;
    case kDebugConsole: return DebugConsole(hart, mmu, console);
    default: return kNotSupported;
  }
}

}  // namespace

PowerRequest AnswerSbiCall(HartState& hart, Mmu& mmu, std::string& console) {
  const Answer answer = Dispatch(hart, mmu, console);
  hart.x[kA0] = answer.error;
  hart.x[kA1] = answer.value;
  return answer.power;
}

}  // namespace coppice::riscv
