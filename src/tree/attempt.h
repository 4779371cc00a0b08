#pragma once

// A client may send one request several times, to different hosts, and any of these attempts may be
// held up for any length of time. These rules keep a late one from taking effect after the client
// has had its answer, or has given up and gone on. An attempt is void:
//
// - once its caller has been answered, or has gone;
// - once the host that the client called has lost the lease that it had when the attempt arrived.
//   That host may have been paused or cut off for longer than a request's id is remembered;
// - if another attempt was refused after this one was sent, or a later one was refused at all. A
//   client that has given up with no answer has such a refusal recorded ahead of its next call;
// - if it is not timely, and would overwrite what was changed after it was sent. Every reply has a
//   revision, which the client sends back, since no host can tell how long a request was on its
//   way. Without one, the attempt counts as sent when it arrived;
// - if it would give a cluster a command or a fault after one that another client may have sent
//   later. The tree does not show those, so the cluster's owner decides
//   (host/cluster/input_order.h).
//
// A void attempt ends as Unavailable, so a client that does still wait sends the request again.
//
// A request's record is deleted in the end, so an id that is unknown may be new or forgotten. Every
// attempt therefore carries a revision from before the first one was sent, and whatever forgets
// requests keeps a revision by which it had recorded them all. An unknown request that was first
// sent before that may have run. It is refused for good, and no clock takes part in the decision.

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// A client that draws an id at random for one request says so with this prefix.
inline constexpr std::string_view kRandomIdPrefix = "random:";

struct Attempt {
  // Requests that change a cluster this close together are taken to be concurrent, if the client
  // has sent no revision.
  static constexpr std::chrono::seconds kTimelyFor{1};

  std::string host;        // The one that the client called. Empty for the fleet's own writes.
  int64_t revision = 0;    // Of that host's mirror, when the attempt arrived there.
  std::string request_id;  // Empty if the request has none.
  uint32_t number = 0;     // How many attempts the client says that it made before this one.
  std::chrono::steady_clock::time_point timely_until;
  std::shared_ptr<const std::atomic<bool>> caller_has_gone;  // May be null.
  int64_t sent_after_revision = INT64_MAX;                   // As its client says.
  std::string client;        // An id that it drew. Empty if it gives none.
  uint32_t overtakings = 0;  // Of the request's latest attempts. See host/rpc/right_of_way.h.
  // Other clients' inputs after this revision make the attempt void.
  int64_t follows_inputs_to_revision = INT64_MAX;
  // No attempt at this request had taken effect by this revision, if its client says so.
  int64_t first_sent_revision = INT64_MAX;
  // LatestRestore as of that revision, if its client says so. A fleet that goes back in time
  // uses its revisions again, so they cannot show that a restore came later.
  std::optional<std::string> known_restore;
  // The latest receipt (receipts.h) of the hosts that it was passed on to. May be null.
  std::shared_ptr<std::string> others_receipt;

  // What was written after this revision may have been written after the attempt was sent.
  int64_t sent_revision() const { return std::min(revision, sent_after_revision); }
};

// Whether the refusal of another attempt has made this one void.
bool WasRefused(const Tree& tree, const Attempt& attempt);

// Unavailable if the attempt is void. Otherwise it has `writes`, which are the attempt's, fail if
// they reach etcd after the host's lease has lapsed.
absl::Status CheckAttempt(const Tree& tree, const Attempt& attempt, Writes& writes);

// The same for an attempt that would change these clusters.
absl::Status CheckAttemptOn(const Tree& tree, const Attempt& attempt,
                            std::span<const ClusterId> ids);

// Whether an attempt was void only for what was written since, so that it may be repeated at once.
bool WasOvertaken(const absl::Status& status);
// Says that of an Unavailable status.
absl::Status AsOvertaken(absl::Status status);
// The error of an attempt that is void for that. `why` is a clause.
absl::Status Overtaken(std::string_view why);

// The error of a request that may have run and been forgotten.
absl::Status Forgotten();
bool WasForgotten(const absl::Status& status);
// That error, if it applies to a request of this kind that the tree has no record of.
absl::Status CheckNotForgotten(const Tree& tree, Group::Kind kind, int64_t first_sent_revision);

// Adds the write that makes the request's other attempts void, so that this one may be refused.
// Unavailable if one of them has been carried out since this one arrived.
absl::Status PlanRefusal(const Tree& tree, const Attempt& attempt, Writes& writes);

}  // namespace coppice::tree
