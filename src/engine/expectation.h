#pragma once

#include "base/status.h"
#include "coppice/engine.pb.h"

namespace coppice {

bool IsWellFormed(const engine::PagesDigest& digest);

// What the daemon relies on in the reply to one request: the counts by which it indexes, and the
// lengths of the hashes that it records. An engine that a guest has taken over may say anything.
class Expectation {
 public:
  explicit Expectation(const engine::Request& request);

  // For a reply that is not an error.
  bool IsMetBy(const engine::Reply& reply) const;

 private:
  engine::Request::KindCase kind_;
  size_t count_ = 0;  // Of the things that the request names or asks for.
};

}  // namespace coppice
