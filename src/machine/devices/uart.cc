#include "machine/devices/uart.h"

#include <algorithm>

namespace coppice {
namespace {

enum Register : uint64_t {
  kData,
  kInterruptEnable,
  kInterruptCause,  // Written, it controls the FIFOs.
  kLineControl,
  kModemControl,
  kLineStatus,
  kModemStatus,
  kScratch,
};

constexpr uint8_t kEnableReceived = 1, kEnableEmptied = 2;
constexpr uint8_t kCauseNone = 1, kCauseEmptied = 2, kCauseReceived = 4, kFifosOn = 0xc0;
constexpr uint8_t kClearReceived = 2;
constexpr uint8_t kDivisorLatch = 0x80;
constexpr uint8_t kDataReady = 1, kTransmitterIdle = 0x60;
constexpr uint8_t kCarrierAndReady = 0xb0;

}  // namespace

uint8_t Uart::Load(uint64_t offset) {
  if ((line_control_ & kDivisorLatch) && offset < divisor_.size()) return divisor_[offset];
  switch (offset) {
    case kData: return TakeByte();
    case kInterruptEnable: return interrupt_enable_;
    case kInterruptCause: {
      const uint8_t cause = Cause();
      if (cause == kCauseEmptied) transmitter_emptied_ = false;
      return cause | kFifosOn;
    }
    case kLineControl: return line_control_;
    case kModemControl: return modem_control_;
    case kLineStatus: return kTransmitterIdle | (received_count_ > 0 ? kDataReady : 0);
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
    case kInterruptCause:
      if (value & kClearReceived) received_count_ = 0;
      break;
    case kLineControl: line_control_ = value; break;
    case kModemControl: modem_control_ = value & 0x1f; break;
    case kScratch: scratch_ = value; break;
    default: break;
  }
}

size_t Uart::Deliver(std::string_view bytes) {
  size_t taken = 0;
  while (taken < bytes.size() && received_count_ < received_.size()) {
    received_[received_count_++] = bytes[taken++];
  }
  return taken;
}

bool Uart::interrupting() const { return Cause() != kCauseNone; }

uint8_t Uart::Cause() const {
  if ((interrupt_enable_ & kEnableReceived) && received_count_ > 0) return kCauseReceived;
  if ((interrupt_enable_ & kEnableEmptied) && transmitter_emptied_) return kCauseEmptied;
  return kCauseNone;
}

uint8_t Uart::TakeByte() {
  if (received_count_ == 0) return 0;
  --received_count_;
  std::ranges::rotate(received_, received_.begin() + 1);
  return received_.back();
}

}  // namespace coppice
