#pragma once

#include <sys/types.h>

namespace coppice {

// Runs this program again from its start, under the same pid, so that whatever supervises it sees
// no change. Nothing is unwound: it is a crash and a start in one. The engine, if any, dies of it.
[[noreturn]] void Restart(pid_t engine);

// Waits until the engine from before a Restart has given its memory back.
void AwaitEarlierEngine();

}  // namespace coppice
