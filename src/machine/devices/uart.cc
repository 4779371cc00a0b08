#include "machine/devices/uart.h"

namespace coppice {
namespace {

enum Register : uint64_t {
  kData,
  kInterruptEnable,
  kInterruptCause,
  kLineControl,
  kModemControl,
  kLineStatus,
  kModemStatus,
  kScratch,
};

constexpr uint8_t kEnableEmptied = 2;
constexpr uint8_t kCauseNone = 1, kCauseEmptied = 2, kFifosOn = 0xc0;
constexpr uint8_t kDivisorLatch = 0x80;
constexpr uint8_t kTransmitterIdle = 0x60;
constexpr uint8_t kCarrierAndReady = 0xb0;

}  // namespace

uint8_t Uart::Load(uint64_t offset) {
  if ((line_control_ & kDivisorLatch) && offset < divisor_.size()) return divisor_[offset];
  switch (offset) {
    case kInterruptEnable: return interrupt_enable_;
    case kInterruptCause:
      if (!interrupting()) return kCauseNone | kFifosOn;
      transmitter_emptied_ = false;
      return kCauseEmptied | kFifosOn;
    case kLineControl: return line_control_;
    case kModemControl: return modem_control_;
    case kLineStatus: return kTransmitterIdle;
    case kModemStatus: return kCarrierAndReady;
    case kScratch: return scratch_;
    default: return 0;
  }
}

void Uart::Store(uint64_t offset, uint8_t value, std::string& output) {
  if ((line_control_ & kDivisorLatch) && offset < divisor_.size()) {
    divisor_[offset] = value;
    return;
  }
  switch (offset) {
    case kData:
      output.push_back(static_cast<char>(value));
      transmitter_emptied_ = true;
      break;
    case kInterruptEnable:
      if (value & ~interrupt_enable_ & kEnableEmptied) transmitter_emptied_ = true;
      interrupt_enable_ = value & 0x0f;
      break;
    case kLineControl: line_control_ = value; break;
    case kModemControl: modem_control_ = value & 0x1f; break;
    case kScratch: scratch_ = value; break;
    default: break;
  }
}

bool Uart::interrupting() const {
  return (interrupt_enable_ & kEnableEmptied) && transmitter_emptied_;
}

}  // namespace coppice
