#pragma once

#include "cli/client.h"

namespace coppice::cli {

// How this process's stdin gets to a command whose output comes at its end.
enum class InputWay : uint8_t {
  kNone,
  kWhole,      // It is read to its end, and sent with the command.
  kAsItComes,  // It is sent while the command runs.
};

// Stdin may have been inherited and stay open for ever, so its end is awaited only for a command
// that is known to read it. On a stepped cluster a rehearsal tells, which leaves the timing of the
// input no say in what siblings are given. `deadline` is the command's, or zero.
absl::StatusOr<InputWay> ChooseInputWay(const Client& client, v1::Clock clock,
                                        const v1::Target& target, const v1::Task& task,
                                        std::chrono::nanoseconds deadline);

}  // namespace coppice::cli
