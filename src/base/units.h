#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string_view>

namespace coppice {

constexpr uint64_t operator""_KiB(unsigned long long count) { return count << 10; }
constexpr uint64_t operator""_MiB(unsigned long long count) { return count << 20; }
constexpr uint64_t operator""_GiB(unsigned long long count) { return count << 30; }

// Guest time is counted in instructions, by default 1 ns each, from a cluster's first power-on. It
// has no relation to the wall clock, and the types keep the two from mixing.
struct GuestClock {
  using duration = std::chrono::nanoseconds;
};
using GuestDuration = GuestClock::duration;
using GuestTime = std::chrono::time_point<GuestClock>;

constexpr GuestTime GuestTimeFromNs(uint64_t ns) { return GuestTime(GuestDuration(ns)); }
constexpr uint64_t ToNs(GuestTime time) { return time.time_since_epoch().count(); }

// Byte strings are std::string, as in protobuf. These view them as raw memory, and back.
inline std::span<const std::byte> AsBytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}
inline std::string_view AsText(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace coppice
