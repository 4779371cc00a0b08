#include "cluster/long_script.h"

#include <fmt/format.h>

#include <filesystem>

namespace coppice {
namespace {

// As in `sh -c SCRIPT` or `/bin/bash -lc SCRIPT`.
bool IsShellWithScript(const std::vector<std::string>& words) {
  if (words.size() < 3) return false;
  const std::string shell = std::filesystem::path(words[0]).filename();
  const std::string& options = words[1];
  return (shell == "sh" || shell == "bash" || shell == "dash") && options.starts_with('-') &&
         !options.starts_with("--") && options.ends_with('c');
}

}  // namespace

// The parts go ahead of the script's own arguments.
std::vector<std::string> SplitLongScript(std::vector<std::string> words) {
  if (!IsShellWithScript(words) || words[2].size() <= kMaxWordBytes) return words;
  const std::string script = std::move(words[2]);
  if (words.size() == 3) words.push_back(words[0]);  // It is $0.
  std::string joined;
  int parts = 0;
  for (size_t offset = 0; offset < script.size(); offset += kMaxWordBytes) {
    words.insert(words.begin() + 4 + parts, script.substr(offset, kMaxWordBytes));
    joined += fmt::format("${{{}}}", ++parts);
  }
  words[2] = fmt::format(R"(eval "shift {}; {}")", parts, joined);
  return words;
}

}  // namespace coppice
