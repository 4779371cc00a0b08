#include "agent/drain.h"

namespace coppice::agent {

void Drain::Watch(Poller& poller) const {
  for (const FileDescriptor& pipe : pipes_) poller.Watch(pipe, POLLIN);
}

void Drain::Advance(const Poller& poller) {
  std::erase_if(pipes_, [&](const FileDescriptor& pipe) {
    static char discarded[65536];
    if (!poller.Events(pipe)) return false;
    const ssize_t size = read(pipe.get(), discarded, sizeof(discarded));
    return size == 0 || (size < 0 && errno != EAGAIN);
  });
}

}  // namespace coppice::agent
