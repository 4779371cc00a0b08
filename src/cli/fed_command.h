#pragma once

#include <span>

#include "cli/client.h"

namespace coppice::cli {

// Answers as Exec does, but copies `input` to the command while it runs, and does not wait for the
// end of that. Each target must name a machine of a live cluster.
absl::StatusOr<v1::ExecReply> ExecWhileFeeding(const Client& client,
                                               std::span<const v1::Target> targets,
                                               const v1::Task& task, int input);

}  // namespace coppice::cli
