#pragma once

#include <string>
#include <vector>

#include "cli/command_line.h"

// Shells complete by asking this program, which reads its own declarations of commands. So a new
// command or option needs nothing here.
namespace coppice::cli {

// `shell` is "bash" or "zsh".
std::string_view CompletionScript(const std::string& shell);

// What the last of `words` might become: lines of a word, a tab and its description. If there are
// none, the shell offers files.
std::string Completions(const CLI::App& top, const std::vector<std::string>& words,
                        Invocation invocation);

}  // namespace coppice::cli
