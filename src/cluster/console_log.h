#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/units.h"

namespace coppice {

// The last bytes that a machine wrote to its console. Copies share them.
class ConsoleLog {
 public:
  static constexpr size_t kMaxBytes = 64_KiB;

  ConsoleLog() = default;
  ConsoleLog(uint64_t offset, std::string_view text) : end_(offset) { Append(text); }

  void Append(std::string_view bytes);
  std::string_view text() const { return text_ ? *text_ : std::string_view(); }
  // How many earlier bytes have been forgotten.
  uint64_t offset() const { return end_ - text().size(); }

 private:
  std::shared_ptr<const std::string> text_;
  uint64_t end_ = 0;
};

}  // namespace coppice
