#pragma once

// Users, their quotas and their shares.
//
// Each cluster's record has a Charge. The host that forks it writes what it expects the cluster to
// need, and its owner later replaces that with what it has measured. Every mirror adds the charges
// up by user. Say that Ada may have 4 cores and is charged 3.5. A fork of eight copies at 0.1 each
// is refused, by whichever host records it. Once her idle clusters have been charged anew, or she
// has pruned some, it passes.

#include <map>
#include <string>

#include "tree/tree_view.h"

namespace coppice::tree {

inline constexpr double kLeastShare = 0.1;
inline constexpr double kLargestShare = 100;

// The write fails if the record has changed since `tree`.
void PutUser(const Tree& tree, const std::string& name, const User& user, Writes& writes);

double ShareOf(const Tree& tree, const std::string& user);
// The larger of the user's parts of the fleet's cores and of its memory, over the user's share.
double UseOverShare(const Tree& tree, const std::string& user);

// ResourceExhausted, with Cause::kOverQuota, if that user may not have this much more. Only the
// quotas to which it adds are checked, so a user who has outgrown one can still work within others.
absl::Status CheckQuota(const Tree& tree, const std::string& user, const Usage& added);
// The same, for a plan that adds it. Under a quota it rewrites the user's record, so that of two
// plans that count the same clusters one must run again, even on another host.
absl::Status SpendQuota(const Tree& tree, const std::string& user, const Usage& added,
                        Writes& writes);

// The part of the journal that keeps the fleet's users. The administrator has no record, and the
// empty name. A record is never deleted, so a name always means the same user.
class Users : public virtual TreeView {
 public:
  // Does nothing if the user has had the credential of `user`, and refuses one that has another in
  // force. One that was revoked keeps the quotas and the share that `user` leaves out.
  absl::Status AddUser(const std::string& name, const User& user, const Attempt& attempt);
  // NotFound if there is none. `edit` must not call the journal.
  absl::Status UpdateUser(const std::string& name, const std::function<void(User&)>& edit,
                          const std::string& request_id, uint64_t request_digest,
                          const Attempt& attempt);
  // Replaces the charges of those that this host owns, as far as one transaction allows. No quota
  // refuses that.
  absl::Status Recharge(const std::map<ClusterId, Charge>& charges);

 protected:
  Users() = default;
  ~Users() = default;
};

}  // namespace coppice::tree
