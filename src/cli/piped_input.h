#pragma once

#include "cli/client.h"

// How this process's stdin gets to a command whose output comes at its end.
namespace coppice::cli {

enum class InputWay : uint8_t {
  kNone,
  kWhole,      // It is read to its end, and sent with the command.
  kAsItComes,  // It is sent while the command runs.
};

// Looks only at stdin, and takes nothing from it. A stepped cluster gets its input whole, because
// the timing of separate pieces would make siblings differ. There, this waits a few seconds for an
// open pipe's first byte or its end. If neither comes, the pipe may be a slow producer's or one
// that was only inherited, and the error asks the user which. `deadline` is the command's, or zero.
absl::StatusOr<InputWay> ChooseInputWay(const Client& client, v1::Clock clock,
                                        std::chrono::nanoseconds deadline);

// Waits for the end of stdin, or for the client's deadline. It refuses more than a machine holds.
absl::StatusOr<std::string> ReadWholeStdin(const Client& client, bool reports_long_wait);

}  // namespace coppice::cli
