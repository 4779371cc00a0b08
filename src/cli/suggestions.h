#pragma once

// What to tell someone whose command line did not parse.

#include <CLI/CLI.hpp>
#include <string>

namespace coppice::cli {

// Such as "coppice exec CLUSTER MACHINE -- COMMAND...".
std::string Synopsis(const CLI::App& command);

// The command of `app` that `word` is a slip for, or other tools' name for. Empty if there is none.
std::string LikelyCommand(const CLI::App& app, const std::string& word);

}  // namespace coppice::cli
