#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>

#include "machine/x86/system/local_apic.h"

namespace coppice::x86 {

// Turns the devices' interrupt lines into requests to the one local APIC. Every line is active
// high, and every pin delivers its vector, whatever else its entry says.
class IoApic {
 public:
  static constexpr unsigned kPins = 24;

  IoApic();

  uint32_t Load(uint64_t offset) const;
  void Store(uint64_t offset, uint32_t value);
  void EndInterrupt(uint8_t vector);

  // `lines` has a bit for each pin that is asserted now. A second call changes nothing.
  void Route(uint32_t lines, absl::FunctionRef<LocalApic&(uint8_t id)> apic_of);

 private:
  std::array<uint64_t, kPins> entries_;
  uint32_t lines_ = 0;
  uint16_t selected_ = 0;
  uint16_t id_ = 0;
};

}  // namespace coppice::x86
