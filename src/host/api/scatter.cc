// Requests that name clusters of several owners. Each owner answers for its share, all at once.
// Each is shown the whole, so that a refusal comes before anything has happened: see group_calls.h.

#include <algorithm>
#include <set>

#include "host/api/api.h"
#include "host/api/group_calls.h"
#include "host/api/refusals.h"
#include "host/api/request_ids.h"
#include "host/cluster/waiting_clients.h"
#include "host/rpc/errors.h"
#include "host/rpc/reply_memory.h"

namespace coppice::api {
namespace {

using Share = Router::Share;

constexpr std::chrono::milliseconds kRestBeforeRetry{250};

template <typename Reply>
struct Answered {
  Share share;
  absl::StatusOr<Reply> reply;
};

// A share that is overtaken or out of reach needs the client, and must not wait for it until the
// others have ended. Those stop as if their client had gone, and go on when it is back.
void InterruptIfNeedsClient(const absl::Status& outcome, Call& call) {
  if (tree::WasOvertaken(outcome) || IsOutOfReach(outcome)) call.Interrupt(outcome);
}

// `part_for` makes a share's request, and `answer` is what its owner does with that.
template <typename Method, typename PartFor, typename Answer>
auto AskEach(const InputParts& host, std::vector<Share> shares, Call& call, Method method,
             PartFor part_for, Answer answer) {
  using Reply = typename decltype(answer(part_for(shares[0])))::value_type;
  std::vector<Answered<Reply>> answers(shares.size());
  InParallel(shares.size(), [&](size_t i) {
    const auto part = part_for(shares[i]);
    answers[i].reply =
        host.router.AskOwner(shares[i].ids, method, part, call, [&] { return answer(part); });
    InterruptIfNeedsClient(answers[i].reply.status(), call);
    answers[i].share = std::move(shares[i]);
  });
  return answers;
}

// A lone cluster's owner can judge it best. Clusters that do not exist go with the first share, for
// its owner to report: only the owners know whether the request has begun.
absl::StatusOr<std::vector<Share>> SplitAfresh(const InputParts& host, Router::Ids ids,
                                               bool is_part = false) {
  if (ids.size() == 1 && !is_part) return std::vector{Share{.ids = {ids[0]}, .places = {0}}};
  RETURN_IF_ERROR(host.router.CatchUp());
  return host.router.SplitWithMissing(ids);
}

template <typename Request>
auto SameFor(const Request& request) {
  return [&request](const Share& share) {
    Request part = request;
    part.mutable_clusters()->Assign(share.ids.begin(), share.ids.end());
    return part;
  };
}

// The share's part of an Advance or an Inject.
template <typename Request>
auto PartFor(const Request& request) {
  return [&request](const Share& share) {
    Request part = SameFor(request)(share);
    for (int place = 0; place < request.clusters_size(); ++place) {
      if (std::ranges::binary_search(share.places, place)) continue;
      part.add_alongside(request.clusters(place));
    }
    return part;
  };
}

// A share whose owner has failed, or that has moved, is asked for again as long as another runs.
std::vector<Answered<v1::AdvanceReply>> AskFirst(const InputParts& host, std::vector<Share> shares,
                                                 const v1::AdvanceRequest& request, Call& call) {
  std::vector<Answered<v1::AdvanceReply>> answers(shares.size());
  size_t running = shares.size();
  InParallel(shares.size(), [&](size_t i) {
    const v1::AdvanceRequest part = PartFor(request)(shares[i]);
    auto& [share, reply] = answers[i];
    share = std::move(shares[i]);
    reply = host.router.AskOwner(share.ids, &ApiStub::AsyncAdvance, part, call,
                                 [&] { return Advance(host, part, call); });
    InterruptIfNeedsClient(reply.status(), call);
    for (--running; shares.size() > 1 && IsOutage(reply.status()) && !call.abandoned();) {
      // Only the host that the client called can reach the other owners.
      if (call.forwarded()) return call.Interrupt(reply.status());
      if (running > 0 && !IsMoving(reply.status())) Sleep(kRestBeforeRetry);
      if (running == 0) return;
      RenewAttempt(host, call);
      call.FollowAnyInput();  // An advance undoes none.
      ++running;
      reply = ScatterAdvance(host, part, call);
      InterruptIfNeedsClient(reply.status(), call);
      --running;
    }
  });
  return answers;
}

std::vector<Answered<v1::InjectReply>> AskFirst(const InputParts& host, std::vector<Share> shares,
                                                const v1::InjectRequest& request, Call& call) {
  return AskEach(host, std::move(shares), call, &ApiStub::AsyncInject, PartFor(request),
                 [&](const v1::InjectRequest& part) { return Inject(host, part, call); });
}

// Has each owner carry out its part of an Advance or an Inject, and gives the answer for them all.
template <typename Request, typename Method, typename Answer>
absl::Status ChangeEach(const InputParts& host, std::vector<Share> shares, const Request& request,
                        Call& call, Method method, Answer answer) {
  const auto is_gone = [&](const tree::ClusterId& id) { return !host.journal.Get(id).ok(); };
  std::vector<absl::Status> outcomes;
  std::vector<absl::Status> refusals;
  Request rest = request;
  rest.clear_clusters();
  rest.set_begun(true);
  for (const auto& [share, reply] : AskFirst(host, std::move(shares), request, call)) {
    if (IsOutage(reply.status())) return reply.status();
    (IsRefusal(reply.status()) ? refusals : outcomes).push_back(reply.status());
    if (IsRefusal(reply.status())) rest.mutable_clusters()->Add(share.ids.begin(), share.ids.end());
  }
  if (outcomes.empty() || refusals.empty()) return Combine(outcomes.empty() ? refusals : outcomes);

  // Some have had it, so all that are left must.
  RETURN_IF_ERROR(host.router.CatchUp());
  std::vector<tree::ClusterId> ids(rest.clusters().begin(), rest.clusters().end());
  std::erase_if(ids, is_gone);
  const auto again =
      AskEach(host, host.router.SplitWithMissing(ids), call, method, SameFor(rest), answer);
  if (!again.empty()) RETURN_IF_ERROR(host.router.CatchUp());
  for (const auto& [share, reply] : again) {
    if (!std::ranges::all_of(share.ids, is_gone)) outcomes.push_back(reply.status());
  }
  return Combine(outcomes);
}

// Moves the target's results, which begin at `next`, and steps past them. A cluster has as many as
// it has machines, or just one if its owner no longer knew their names.
void MoveResults(const v1::Target& target, v1::ExecReply& from, int& next, v1::ExecReply& to) {
  for (std::set<std::string> machines; next < from.results_size();) {
    const v1::Target named = from.results(next).target();
    if (named.cluster() != target.cluster() || !machines.insert(named.machine()).second) return;
    *to.add_results() = std::move(*from.mutable_results(next++));
    if (named.machine() == target.machine()) return;
  }
}

v1::ExecRequest PartOf(const v1::ExecRequest& request, const Share& share, bool size_first) {
  v1::ExecRequest part = request;
  part.set_size_first(size_first);
  part.clear_targets();
  for (int place = 0; place < request.targets_size(); ++place) {
    const bool included = std::ranges::binary_search(share.places, place);
    *(included ? part.add_targets() : part.add_alongside()) = request.targets(place);
  }
  return part;
}

// For one share of several. It keeps no room among this host's own replies, since the others may
// wait for room on a host whose own calls wait for this one's. The whole has room in
// `relay_memory`.
absl::StatusOr<v1::ExecReply> WithoutReplyMemory(absl::StatusOr<v1::ExecReply> reply, Call& call) {
  call.ReleaseReplyMemory();
  return reply;
}

absl::StatusOr<v1::ExecReply> ExecOnOwners(const InputParts& host, const v1::ExecRequest& request,
                                           Call& call, bool size_first);

// A share whose owner has failed is asked for again as long as another is running. The client
// retries only once all have ended, and by then its tasks there would have been killed as
// abandoned.
std::vector<Answered<v1::ExecReply>> ExecEach(const InputParts& host, std::vector<Share> shares,
                                              const v1::ExecRequest& request, Call& call,
                                              bool size_first) {
  std::vector<Answered<v1::ExecReply>> answers(shares.size());
  size_t running = shares.size();
  InParallel(shares.size(), [&](size_t i) {
    const v1::ExecRequest part = PartOf(request, shares[i], size_first);
    auto& [share, reply] = answers[i];
    share = std::move(shares[i]);
    reply = host.router.AskOwner(share.ids, &ApiStub::AsyncExec, part, call,
                                 [&] { return WithoutReplyMemory(Exec(host, part, call), call); });
    InterruptIfNeedsClient(reply.status(), call);
    while (--running > 0 && IsOutage(reply.status()) && !call.abandoned()) {
      if (!IsMoving(reply.status())) Sleep(kRestBeforeRetry);
      if (running == 0) return;
      ++running;
      RenewAttempt(host, call);
      reply = WithoutReplyMemory(ExecOnOwners(host, part, call, size_first), call);
      InterruptIfNeedsClient(reply.status(), call);
    }
  });
  return answers;
}

// If some owners have taken their shares, asks those that have refused theirs to take them too.
void ExecRefused(const InputParts& host, std::span<Answered<v1::ExecReply>> answers,
                 const v1::ExecRequest& request, Call& call, bool size_first) {
  const auto is_taken = [](const auto& answer) { return answer.reply.ok(); };
  const auto is_open = [](const auto& answer) { return IsOutage(answer.reply.status()); };
  if (request.begun() || std::ranges::none_of(answers, is_taken)) return;
  if (std::ranges::any_of(answers, is_open)) return;
  InParallel(answers.size(), [&](size_t i) {
    if (is_taken(answers[i])) return;
    v1::ExecRequest part = PartOf(request, answers[i].share, size_first);
    part.set_begun(true);
    answers[i].reply = WithoutReplyMemory(ExecOnOwners(host, part, call, size_first), call);
  });
}

// Puts the shares' results in the order of the request's targets.
v1::ExecReply Gather(const InputParts& host, std::span<Answered<v1::ExecReply>> answers,
                     const v1::ExecRequest& request) {
  std::vector<v1::ExecReply> of_targets(request.targets_size());
  for (auto& [share, reply] : answers) {
    for (int next = 0; const int place : share.places) {
      const v1::Target& target = request.targets(place);
      if (reply.ok()) {
        MoveResults(target, *reply, next, of_targets[place]);
      } else {
        AddFailure(host, target, reply.status(), of_targets[place]);
      }
    }
  }
  v1::ExecReply whole;
  whole.set_relayed(true);
  for (v1::ExecReply& of_target : of_targets) {
    for (v1::ExecReply::Result& result : *of_target.mutable_results()) {
      *whole.add_results() = std::move(result);
    }
  }
  return whole;
}

// Fetches what the `first` reply withheld. A task that it refused must not be offered again.
absl::StatusOr<v1::ExecReply> AskAgain(const InputParts& host, v1::ExecRequest request,
                                       v1::ExecReply first, Call& call) {
  request.set_begun(true);
  if (!first.results().empty()) request.clear_targets();
  for (const v1::ExecReply::Result& result : first.results()) {
    *(result.has_end() ? request.add_alongside() : request.add_targets()) = result.target();
  }
  absl::StatusOr<v1::ExecReply> fetched =
      WithoutReplyMemory(ExecOnOwners(host, request, call, /*size_first=*/false), call);
  if (!fetched.ok() || first.results().empty()) return fetched;
  if (fetched->results_size() != request.targets_size()) {
    return absl::UnavailableError("an owner left out some results. Send the request again");
  }
  for (int next = 0; v1::ExecReply::Result & result : *first.mutable_results()) {
    if (!result.has_end()) result = std::move(*fetched->mutable_results(next++));
  }
  fetched->mutable_results()->Swap(first.mutable_results());
  return fetched;
}

absl::Status FetchWithheld(const InputParts& host, std::span<Answered<v1::ExecReply>> answers,
                           const v1::ExecRequest& request, Call& call) {
  std::vector<Answered<v1::ExecReply>*> withheld;
  uint64_t bytes = 0;
  for (Answered<v1::ExecReply>& answer : answers) {
    if (!answer.reply.ok() || answer.reply->withheld_bytes() == 0) continue;
    withheld.push_back(&answer);
    bytes += answer.reply->withheld_bytes();
  }
  if (withheld.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(auto room, host.relay_memory.Take(call, bytes));
  InParallel(withheld.size(), [&](size_t i) {
    auto& [share, reply] = *withheld[i];
    reply = AskAgain(host, PartOf(request, share, /*size_first=*/false), *reply, call);
  });
  for (const Answered<v1::ExecReply>* answer : withheld) {
    RETURN_IF_ERROR(LeaveOpen(answer->reply.status()));
  }
  call.KeepReplyMemory(std::move(room));
  return absl::OkStatus();
}

// With `size_first`, it may give a withheld reply, if one other host owns all the clusters.
absl::StatusOr<v1::ExecReply> ExecOnOwners(const InputParts& host, const v1::ExecRequest& request,
                                           Call& call, bool size_first) {
  std::vector<tree::ClusterId> ids;
  for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids, !request.alongside().empty()));
  if (shares.size() <= 1) {
    ASSIGN_OR_RETURN(v1::ExecReply reply,
                     host.router.AskOwner(
                         ids, &ApiStub::AsyncExec, request, call,
                         [&] { return Exec(host, request, call); }, size_first));
    reply.set_relayed(!host.router.OwnsAll(ids));
    return reply;
  }
  if (call.forwarded()) {
    return absl::UnavailableError("the clusters are now on several hosts. Send the request again");
  }

  auto answers = ExecEach(host, std::move(shares), request, call, size_first);
  ExecRefused(host, answers, request, call, size_first);
  for (const auto& [share, reply] : answers) {
    if (IsOutage(reply.status())) return reply.status();
  }
  if (std::ranges::none_of(answers, [](const auto& answer) { return answer.reply.ok(); })) {
    return answers[0].reply.status();
  }
  RETURN_IF_ERROR(FetchWithheld(host, answers, request, call));
  return Gather(host, answers, request);
}

}  // namespace

absl::StatusOr<v1::ExecReply> ScatterExec(const InputParts& host, const v1::ExecRequest& request,
                                          Call& call) {
  ASSIGN_OR_RETURN(v1::ExecReply first, ExecOnOwners(host, request, call, /*size_first=*/true));
  if (first.withheld_bytes() == 0 || request.size_first()) return first;
  // The owner must not forget the request during the wait, and is reminded only of one that names
  // more than one cluster.
  std::vector<tree::ClusterId> ids = {request.targets(0).cluster()};
  for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
  const auto waiting = host.waiting_clients.Add(request.request_id(), std::move(ids));
  ASSIGN_OR_RETURN(auto room, host.relay_memory.Take(call, first.withheld_bytes()));
  absl::StatusOr<v1::ExecReply> whole = AskAgain(host, request, std::move(first), call);
  if (!whole.ok()) return LeaveOpen(whole.status());
  call.KeepReplyMemory(std::move(room));
  return whole;
}

absl::StatusOr<v1::ReceiveReply> RelayReceive(const InputParts& host,
                                              const v1::ReceiveRequest& request, Call& call) {
  const auto ask = [&](bool size_first) {
    return host.router.AskOwner(
        {&request.target().cluster(), 1}, &ApiStub::AsyncReceive, request, call,
        [&] { return Receive(host, request, call); }, size_first);
  };
  ASSIGN_OR_RETURN(v1::ReceiveReply first, ask(/*size_first=*/true));
  if (first.withheld_bytes() == 0 || request.size_first()) return first;
  ASSIGN_OR_RETURN(auto room, host.relay_memory.Take(call, first.withheld_bytes()));
  ASSIGN_OR_RETURN(v1::ReceiveReply whole, ask(/*size_first=*/false));
  call.KeepReplyMemory(std::move(room));
  return whole;
}

absl::StatusOr<v1::AdvanceReply> ScatterAdvance(const InputParts& host,
                                                const v1::AdvanceRequest& request, Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids, !request.alongside().empty()));
  const auto advance = [&](const v1::AdvanceRequest& part) { return Advance(host, part, call); };
  // For a lone cluster this mirror has not caught up, and may lack a pause that came before.
  const v1::AdvanceRequest whole =
      ids.size() > 1 ? WithPauseCounts(host.journal, request) : request;
  RETURN_IF_ERROR(
      ChangeEach(host, std::move(shares), whole, call, &ApiStub::AsyncAdvance, advance));
  return v1::AdvanceReply();
}

absl::StatusOr<v1::CancelReply> ScatterCancel(const InputParts& host,
                                              const v1::CancelRequest& request, Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  if (request.clusters().empty()) {
    RETURN_IF_ERROR(WithdrawAttempts(host, request.cancelled_request_id()));
  }
  std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  std::erase_if(ids, [&](const tree::ClusterId& id) { return !host.journal.Get(id).ok(); });
  ASSIGN_OR_RETURN(std::vector<Share> shares, host.router.Split(ids));
  const auto cancel = [&](const v1::CancelRequest& part) { return Cancel(host, part, call); };
  for (const auto& [share, reply] :
       AskEach(host, std::move(shares), call, &ApiStub::AsyncCancel, SameFor(request), cancel)) {
    RETURN_IF_ERROR(reply.status());
  }
  return v1::CancelReply();
}

absl::StatusOr<v1::InjectReply> ScatterInject(const InputParts& host,
                                              const v1::InjectRequest& request, Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids, !request.alongside().empty()));
  if (shares.size() > 1) RETURN_IF_ERROR(CheckFault(host, request));
  const auto inject = [&](const v1::InjectRequest& part) { return Inject(host, part, call); };
  RETURN_IF_ERROR(
      ChangeEach(host, std::move(shares), request, call, &ApiStub::AsyncInject, inject));
  return v1::InjectReply();
}

absl::StatusOr<v1::DigestReply> ScatterDigest(const InputParts& host,
                                              const v1::DigestRequest& request, Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids));
  if (ids.size() > 1) RETURN_IF_ERROR(host.router.Split(ids).status());
  const auto digest = [&](const v1::DigestRequest& part) { return Digest(host, part, call); };
  std::vector<std::string> digests(ids.size());
  for (const auto& [share, reply] :
       AskEach(host, std::move(shares), call, &ApiStub::AsyncDigest, SameFor(request), digest)) {
    RETURN_IF_ERROR(reply.status());
    for (int next = 0; const int place : share.places) digests[place] = reply->digests(next++);
  }
  v1::DigestReply reply;
  reply.mutable_digests()->Assign(digests.begin(), digests.end());
  return reply;
}

}  // namespace coppice::api
