#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>
#include <utility>

namespace coppice {

// Each target defines this. It returns if all is well, and otherwise ends the process.
void Fuzz(std::string_view input);

template <typename... Arguments>
void Require(bool holds, fmt::format_string<Arguments...> finding, Arguments&&... arguments) {
  if (holds) return;
  fmt::print(stderr, "finding: {}\n", fmt::format(finding, std::forward<Arguments>(arguments)...));
  std::abort();
}

// An input, read from the front. Past its end it yields zeros. Compilers evaluate arguments in
// different orders, so take from it, or from dice, in at most one of a call's.
class Tape {
 public:
  explicit Tape(std::string_view bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }

  std::string_view Take(size_t bytes) {
    const std::string_view taken = rest_.substr(0, bytes);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  // As many bytes as the next one says.
  std::string_view Piece() { return Take(Byte()); }

  // One byte, repeated up to 255 times `unit`.
  std::string Run(size_t unit) {
    const size_t count = Byte() * unit;
    std::string run(count, static_cast<char>(Byte()));
    return run;
  }

  uint64_t Number(size_t bytes) {
    uint64_t value = 0;
    Take(bytes).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }
  uint8_t Byte() { return Number(1); }

 private:
  std::string_view rest_;
};

}  // namespace coppice
