#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "cluster/frame_log.h"
#include "cluster/messages.pb.h"

namespace coppice {

class Member;

// Replays a stretch of a cluster's history with no member waiting for another. Each is given the
// frames that the log says the others sent, through a switch of its own.
//
// The log is not trusted. Each member must send exactly what the log says that it sent. If all do,
// then by induction on the windows each was given what lockstep would have given it, and so the
// state and the outputs are those of lockstep.
class ParallelReplay {
 public:
  // What it refers to must outlast the replay.
  struct Script {
    GuestTime end;
    std::span<const SentWindow> windows;  // All with frames, from the present up to `end`.
    std::vector<const Input*> inputs;     // Those stamped before `end`. Each must be Local.
  };
  // Whether the input changes nothing but one member, and not the seed of the switch.
  static bool IsLocal(const Input& input);

  ParallelReplay(std::span<const std::unique_ptr<Member>> members, GuestTime now,
                 GuestDuration window, Script script);
  ~ParallelReplay();

  // Runs a few of the member's windows, and returns whether it has reached the end. Both may be
  // called for different members at once.
  bool Run(int member, uint64_t page_allowance);
  GuestTime reached(int member) const;

  // Once all have reached the end, appends their outputs. DataLoss if one has left the script, and
  // the members are then of no further use.
  absl::Status Finish(std::vector<Output>& outputs);

 private:
  class Track;

  const Script script_;
  std::vector<std::unique_ptr<Track>> tracks_;
};

}  // namespace coppice
