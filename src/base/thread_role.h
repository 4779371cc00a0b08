#pragma once

namespace coppice {

// What a thread is for, which decides how the kernel treats it when every CPU is busy.
enum class ThreadRole {
  kPrompt,      // Sleeps mostly, and someone is waiting whenever it wakes.
  kUrgentWork,  // Computes for a moment while a client waits, and gives way only to the above.
  kGuests,      // Runs guests, and gives way to the above.
  kBackground,  // No client waits for it, but it must get its share.
  kBulk,        // Copies between hosts. It has a third of the weight of a guest.
};

// For the calling thread. Those that it starts inherit only kUrgentWork. It is advice: if the
// kernel refuses, only latency suffers.
void TakeRole(ThreadRole role);

// Makes the calling thread prompt, and lets the threads that it starts be so, even once the process
// has given up the privilege. They begin as prompt, so each must take a role.
void PassOnPromptness();

// Makes a process with one thread prompt, with all that it will start. It must lead a session of
// its own. Safe between fork and exec.
void MakeSessionPrompt();

}  // namespace coppice
