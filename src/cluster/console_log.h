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

  void Append(std::string_view bytes);
  std::string_view text() const { return text_ ? *text_ : std::string_view(); }

 private:
  std::shared_ptr<const std::string> text_;
};

}  // namespace coppice
