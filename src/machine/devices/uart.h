#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace coppice {

// The serial console: a 16550 whose line is infinitely fast, and on which nobody types.
class Uart {
 public:
  uint8_t Load(uint64_t offset);
  void Store(uint64_t offset, uint8_t value, std::string& output);

  bool interrupting() const;

 private:
  uint8_t transmitter_emptied_ = 0;  // And the guest has not yet been told.
  uint8_t interrupt_enable_ = 0;
  uint8_t line_control_ = 0;
  uint8_t modem_control_ = 0;
  uint8_t scratch_ = 0;
  std::array<uint8_t, 2> divisor_ = {};
  [[maybe_unused]] uint8_t unused_ = 0;  // Registers may have no padding.
};

}  // namespace coppice
