#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace coppice {

// The serial console: a 16550 whose line is infinitely fast.
class Uart {
 public:
  uint8_t Load(uint64_t offset);
  void Store(uint64_t offset, uint8_t value, std::string& output);

  // Returns how many bytes there was room for.
  size_t Deliver(std::string_view bytes);

  bool interrupting() const;

 private:
  uint8_t Cause() const;
  uint8_t TakeByte();

  std::array<uint8_t, 16> received_ = {};
  uint8_t received_count_ = 0;
  uint8_t transmitter_emptied_ = 0;  // And the guest has not yet been told.
  uint8_t interrupt_enable_ = 0;
  uint8_t line_control_ = 0;
  uint8_t modem_control_ = 0;
  uint8_t scratch_ = 0;
  std::array<uint8_t, 2> divisor_ = {};
};

}  // namespace coppice
