#pragma once

#include <cstdint>

namespace coppice::x86 {

struct Selector {
  explicit Selector(uint64_t low_bits) : bits(low_bits) {}

  uint16_t bits;

  unsigned ring() const { return bits & 3; }
  bool is_local() const { return bits & 4; }
  bool is_null() const { return bits < 4; }
  uint64_t offset() const { return bits & ~7U; }
  uint32_t error_code() const { return bits & ~3U; }
};

// An entry of the GDT or LDT; or the first half of a system descriptor or a gate, which take two.
struct Descriptor {
  // Values of type() that are not code or data.
  enum : unsigned {
    kLdt = 2,
    kAvailableTss = 9,
    kBusyTss = 11,
    kCallGate = 12,
    kInterruptGate = 14,
    kTrapGate = 15,
  };
  static constexpr uint64_t kTypeOffset = 5;  // Of the byte that holds the type.

  uint64_t bits = 0;

  unsigned type() const { return bits >> 40 & 31; }
  unsigned ring() const { return bits >> 45 & 3; }
  bool is_present() const { return bits >> 47 & 1; }

  bool is_system() const { return type() < 16; }
  bool is_code() const { return type() >= 24; }
  bool is_data() const { return !is_system() && !is_code(); }
  bool is_conforming() const { return is_code() && (type() & 4); }
  bool is_readable() const { return is_data() || (is_code() && (type() & 2)); }
  bool is_writable() const { return is_data() && (type() & 2); }
  bool is_64_bit_code() const { return is_code() && (bits >> 53 & 3) == 1; }

  uint64_t base() const { return (bits >> 16 & 0xff'ffff) | (bits >> 32 & 0xff00'0000); }
  uint64_t limit() const {
    const uint64_t units = (bits & 0xffff) | (bits >> 32 & 0xf'0000);
    return bits >> 55 & 1 ? units << 12 | 0xfff : units;
  }
};

// An entry of the IDT.
struct Gate {
  Descriptor low;
  uint64_t high = 0;

  Selector selector() const { return Selector(low.bits >> 16); }
  uint64_t target() const {
    return (low.bits & 0xffff) | (low.bits >> 32 & 0xffff'0000) | high << 32;
  }
  unsigned stack_index() const { return low.bits >> 32 & 7; }  // Zero for the ring's usual stack.
};

}  // namespace coppice::x86
