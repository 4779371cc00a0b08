#include "base/architecture.h"

#include <absl/strings/ascii.h>

namespace coppice {

std::string_view NameOf(Architecture architecture) {
  return architecture == Architecture::kAmd64 ? "amd64" : "riscv64";
}

absl::StatusOr<Architecture> ParseArchitecture(std::string_view name) {
  std::string word = absl::AsciiStrToLower(std::string(name));
  absl::StripAsciiWhitespace(&word);
  if (word.starts_with("linux/")) word.erase(0, word.find('/') + 1);
  if (word == "riscv64") return Architecture::kRiscv64;
  if (word == "amd64" || word == "x86_64" || word == "x86-64") return Architecture::kAmd64;
  return absl::InvalidArgumentError(
      fmt::format(R"(no machine has the architecture "{:.40}". Use "amd64" or "riscv64")", name));
}

}  // namespace coppice
