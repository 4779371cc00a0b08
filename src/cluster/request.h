#pragma once

#include <string>

#include "base/status.h"
#include "cluster/messages.pb.h"
#include "protocol/messages.h"

// Between a cluster's inputs and outputs, and what the agent's protocol says for them.
namespace coppice {

// Whether the agent will wait to be told that this command's input is complete.
bool TakesInput(const Input::Start& start);

// The frame that has the agent start it. With a gateway, a process gets protocol::kTrustVariables.
absl::StatusOr<std::string> RequestFrame(const Input::Start& start, uint64_t command,
                                         bool has_gateway = false);

protocol::TerminalSize ToProtocol(const Input::TerminalSize& size);

Output::Ended EndedBy(Output::Ended::Reason reason, std::string_view message);
Output::Ended EndedBy(const protocol::Result& result);

}  // namespace coppice
