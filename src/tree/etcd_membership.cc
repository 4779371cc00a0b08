// Etcd's calls that list and change its members, and their leader.

#include <absl/random/random.h>

#include <algorithm>
#include <thread>

#include "tree/daemon.h"
#include "tree/etcd_call.h"

namespace coppice::tree {
namespace {

namespace pb = etcdserverpb;
using std::chrono::seconds;

const pb::Member* Find(const pb::MemberListResponse& list, const std::string& peer_url) {
  for (const pb::Member& member : list.members()) {
    if (std::ranges::count(member.peer_urls(), peer_url) > 0) return &member;
  }
  return nullptr;
}

std::string AddressIn(const std::string& url) { return url.substr(url.rfind('/') + 1); }

// A voter that means to rejoin first adds a learner with this URL, at which nothing ever runs. etcd
// takes one learner at a time, so that is a lock which no timeout breaks, and a full etcd grants.
std::string ClaimOf(const std::string& peer_url) { return "unixs://" + AddressIn(peer_url); }

pb::MemberRequest Naming(const pb::Member& member) {
  pb::MemberRequest request;
  request.set_id(member.id());
  return request;
}

}  // namespace

template <typename Request, typename Reply>
absl::StatusOr<Reply> Etcd::CallCluster(
    grpc::Status (pb::Cluster::Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
    const Request& request) {
  return Call<Reply>(kEtcdTimeout, [&](const Member& member, auto context, auto reply) {
    return (*pb::Cluster::NewStub(member.channel).*method)(context, request, reply);
  });
}

// A member lists from its own memory, which the read has brought up to date.
absl::StatusOr<pb::MemberListResponse> Etcd::Members() {
  if (!HasQuorum()) return absl::UnavailableError("etcd has no quorum");
  return CallCluster(&pb::Cluster::Stub::MemberList, {});
}

absl::StatusOr<std::map<uint64_t, std::string>> Etcd::ListVoters() {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  std::map<uint64_t, std::string> voters;
  for (const pb::Member& member : list.members()) {
    if (!member.is_learner()) voters[member.id()] = PortsAbove(AddressIn(member.peer_urls(0)), -1);
  }
  return voters;
}

// A quorum may include every voter whose address this client lacks.
size_t Etcd::RecountMajority() {
  constexpr seconds kRecountHoldsFor{5};
  const auto list = CallCluster(&pb::Cluster::Stub::MemberList, {});
  if (!list.ok()) return majority();
  const int64_t voters = std::ranges::count(list->members(), false, &pb::Member::is_learner);
  const auto known = static_cast<int64_t>(distinct_addresses_);
  const int64_t unknown = std::max<int64_t>(voters - known, 0);
  Lock lock(mutex_);
  recounted_majority_ = std::clamp<int64_t>(voters / 2 + 1 - unknown, 1, known / 2 + 1);
  recount_holds_until_ = std::chrono::steady_clock::now() + kRecountHoldsFor;
  return recounted_majority_;
}

absl::StatusOr<bool> Etcd::StepToReadmit(const std::string& peer_url, size_t count,
                                         absl::FunctionRef<bool(const std::string&)> is_abandoned) {
  const auto remove = [&](const pb::Member& member) -> absl::StatusOr<bool> {
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(member)).status());
    return false;
  };
  const auto add_learner = [&](const std::string& url) -> absl::StatusOr<bool> {
    pb::MemberAddRequest request;
    request.add_peer_urls(url);
    request.set_is_learner(true);
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberAdd, request).status());
    return url == peer_url;
  };
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  const pb::Member* old = Find(list, peer_url);
  const pb::Member* claim = Find(list, ClaimOf(peer_url));
  const bool votes = old != nullptr && !old->is_learner();
  const size_t voters = std::ranges::count(list.members(), false, &pb::Member::is_learner);

  // Five voters and four both need three disks for a write. Three need only two.
  if (votes && voters % 2 == 0 && voters < count) {
    if (claim != nullptr) return remove(*claim);
    return absl::FailedPreconditionError(fmt::format(
        "Only {} of etcd's {} members vote. This one keeps its vote, unused, until another has "
        "joined, or fewer disks would confirm each write. If a machine is gone for good, start "
        "`coppice etcd` on an empty folder at its address.",
        voters, count));
  }
  if (claim != nullptr) return remove(votes ? *old : *claim);
  const auto learner = std::ranges::find_if(list.members(), &pb::Member::is_learner);
  if (learner != list.members().end()) {
    const std::string& url = learner->peer_urls(0);
    // Whoever made a claim may be only paused, and about to give up its vote.
    const bool must_stay = votes && url == ClaimOf(url);
    if (url == peer_url || (!must_stay && is_abandoned(AddressIn(url)))) return remove(*learner);
    return absl::FailedPreconditionError(
        fmt::format("etcd's members rejoin one at a time, and this one waits for {}.",
                    PortsAbove(AddressIn(url), -1)));
  }
  if (!votes) return add_learner(peer_url);
  // Among fewer than five there is no quorum while two are stopped, so two cannot come here at
  // once.
  return voters < 5 ? remove(*old) : add_learner(ClaimOf(peer_url));
}

absl::Status Etcd::Readmit(const std::string& peer_url, size_t count,
                           absl::FunctionRef<bool(const std::string&)> is_abandoned) {
  // Each change lasts, so a later call goes on from where this one gives up.
  const auto deadline = std::chrono::steady_clock::now() + seconds(20);
  while (true) {
    const absl::StatusOr<bool> is_done = StepToReadmit(peer_url, count, is_abandoned);
    if (is_done.value_or(false)) return absl::OkStatus();
    if (is_done.ok()) continue;
    if (!absl::IsUnavailable(is_done.status()) || std::chrono::steady_clock::now() >= deadline) {
      return is_done.status();
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

absl::Status Etcd::MoveOnlyMember(const std::string& peer_url) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  if (list.members_size() != 1 || Find(list, peer_url) != nullptr) return absl::OkStatus();
  pb::MemberRequest request = Naming(list.members(0));
  request.add_peer_urls(peer_url);
  return CallCluster(&pb::Cluster::Stub::MemberUpdate, request).status();
}

absl::Status Etcd::RemoveOtherVoters(std::span<const std::string> peer_urls) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  for (const pb::Member& member : list.members()) {
    if (member.is_learner() || std::ranges::count(peer_urls, member.peer_urls(0)) > 0) continue;
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(member)).status());
  }
  return absl::OkStatus();
}

absl::Status Etcd::Promote(const std::string& peer_url, absl::FunctionRef<bool()> has_caught_up) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  const pb::Member* member = Find(list, peer_url);
  if (member == nullptr) return absl::NotFoundError(peer_url + " is not a member of etcd");
  // It set out to rejoin, and then etcd lost its quorum, so it resumed from its disk after all.
  if (const pb::Member* claim = Find(list, ClaimOf(peer_url))) {
    return CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(*claim)).status();
  }
  if (!member->is_learner()) return absl::OkStatus();
  // etcd itself asks only for nine tenths of the entries.
  if (!has_caught_up()) return absl::UnavailableError(peer_url + " has not caught up");
  return CallCluster(&pb::Cluster::Stub::MemberPromote, Naming(*member)).status();
}

absl::StatusOr<bool> Etcd::GiveUpLead() {
  ASSIGN_OR_RETURN(const pb::StatusResponse status, Status());
  if (status.leader() != status.header().member_id()) return false;
  ASSIGN_OR_RETURN(const pb::MemberListResponse list,
                   CallCluster(&pb::Cluster::Stub::MemberList, {}));
  std::vector<pb::MemberRequest> successors;
  for (const pb::Member& member : list.members()) {
    if (member.id() == status.leader() || member.is_learner()) continue;
    const std::string address = PortsAbove(AddressIn(member.peer_urls(0)), -1);
    if (Etcd({address}, credentials_).Status().ok()) successors.push_back(Naming(member));
  }
  if (successors.empty()) return false;
  const auto& chosen = successors[absl::Uniform(absl::BitGen(), size_t{0}, successors.size())];
  const auto send = [&](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->MoveLeader(context, chosen, reply);
  };
  // It may well go through after the call has timed out.
  Call<pb::MoveLeaderResponse>(kEtcdReadTimeout, send).IgnoreError();
  return true;
}

}  // namespace coppice::tree
