#pragma once

#include <memory>
#include <vector>

#include "coppice/peer.pb.h"
#include "host/rpc/clock.h"

namespace coppice {

// The parts of one cut's stream so far, which any number of fibers read, each at its own pace.
class PartLog {
 public:
  using Part = std::shared_ptr<const peer::CutPart>;

  void Append(peer::CutPart part) {
    parts_.push_back(std::make_shared<const peer::CutPart>(std::move(part)));
    changed_.Notify();
  }
  // Says that no more will come.
  void Close() {
    is_closed_ = true;
    changed_.Notify();
  }
  size_t size() const { return parts_.size(); }

  // Suspends the fiber until that part has come. Null if it never will.
  Part Await(size_t index) {
    changed_.Await([&] { return IsSettled(index); });
    return index < parts_.size() ? parts_[index] : nullptr;
  }
  // Whether Await would no longer wait, after `limit` at most.
  bool AwaitFor(Clock& clock, WallClock::duration limit, size_t index) {
    return clock.AwaitFor(changed_, limit, [&] { return IsSettled(index); });
  }

 private:
  bool IsSettled(size_t index) const { return is_closed_ || index < parts_.size(); }

  std::vector<Part> parts_;
  bool is_closed_ = false;
  Condition changed_;
};

inline peer::CutPart EmptyPart(peer::CutPart::Kind kind) {
  peer::CutPart part;
  part.set_kind(kind);
  return part;
}

// Takes one part, which may suspend the fiber, and returns whether more are wanted.
using TakePart = std::function<bool(const peer::CutPart&)>;

}  // namespace coppice
