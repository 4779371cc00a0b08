// The agent: the host's hands inside a machine. See docs/guest.md.

#include "agent/agent.h"

int main() {
  static coppice::agent::Agent agent;
  agent.Serve();
}
