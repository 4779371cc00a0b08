#pragma once

#include <chrono>
#include <csignal>

namespace coppice {

// Flushes the log and ends the process. Nothing is unwound: every other way out is a crash, which
// must be safe anyway.
[[noreturn]] void Exit(int code);

// Returns the first of these blocked signals to arrive, or zero if `limit` passes first.
int AwaitStopSignal(const sigset_t& stop_signals, std::chrono::seconds limit);

}  // namespace coppice
