#pragma once

// Keeps an agent running on a machine whose systemd does not. The program is the agent's own.
namespace coppice::agent {

// Gives systemd some seconds to start the agent. Returns whether it did.
bool AwaitSystemdsAgent();

// Starts an agent, and another whenever it dies. As process 1, it also reaps orphans.
[[noreturn]] void Supervise();

}  // namespace coppice::agent
