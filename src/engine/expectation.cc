#include "engine/expectation.h"

#include <limits>
#include <utility>

#include "base/fault_point.h"
#include "pages/hash.h"

namespace coppice {

using engine::Request;

bool IsWellFormed(const engine::PagesDigest& digest) {
  return digest.memory().size() == sizeof(Hash) && digest.disks().size() == sizeof(Hash);
}

Expectation::Expectation(const Request& request) : kind_(request.kind_case()) {
  if (request.has_control()) count_ = request.control().clusters_size();
  if (request.has_reserve()) count_ = request.reserve().count();
  if (request.has_peek()) count_ = request.peek().hashes().size() / sizeof(Hash);
  if (request.has_save() && !request.save().only_from_ram()) count_ = sizeof(Hash);
}

bool Expectation::IsMetBy(const engine::Reply& reply) const {
  if (BugPlanted("host.trust_the_engine")) return true;
  switch (kind_) {
    case Request::kControl: return std::cmp_equal(reply.clocks().positions_size(), count_);
    case Request::kReserve: return reply.reserved().count() <= count_;
    case Request::kPeek: return std::cmp_equal(reply.peeked().blobs_size(), count_);
    case Request::kSave: return reply.saved().checkpoint().size() == count_;
    case Request::kDigestPages: return IsWellFormed(reply.pages_digest());
    case Request::kDigestCut:
    case Request::kDigestDisk: return reply.digest().sha256().size() == sizeof(Hash);
    case Request::kShare: return reply.shared().checkpoint().size() == sizeof(Hash);
    case Request::kReadConsole:
      return reply.console().offset() <= std::numeric_limits<int64_t>::max();
    default: return true;
  }
}

}  // namespace coppice
