// Requests that name clusters of several owners. This host checks the whole, so that a refusal
// comes before anything has happened, and then each owner answers for its share, all at once.

#include <algorithm>

#include "host/api/api.h"
#include "host/loop/errors.h"

namespace coppice::api {
namespace {

using Share = Router::Share;

constexpr std::chrono::milliseconds kRestBeforeRetry{250};

template <typename Reply>
struct Answered {
  Share share;
  absl::StatusOr<Reply> reply;
};

// `part_for` makes a share's request, and `answer` is what its owner does with that.
template <typename Method, typename PartFor, typename Answer>
auto AskEach(Host& host, std::vector<Share> shares, const Call& call, Method method,
             PartFor part_for, Answer answer) {
  using Reply = typename decltype(answer(part_for(shares[0])))::value_type;
  std::vector<Answered<Reply>> answers(shares.size());
  InParallel(shares.size(), [&](size_t i) {
    const auto part = part_for(shares[i]);
    answers[i].reply =
        host.router.AskOwner(shares[i].ids, method, part, call, [&] { return answer(part); });
    answers[i].share = std::move(shares[i]);
  });
  return answers;
}

// A lone cluster's owner can judge it best.
absl::StatusOr<std::vector<Share>> SplitAfresh(Host& host, Router::Ids ids) {
  if (ids.size() == 1) return std::vector{Share{.ids = {ids[0]}, .places = {0}}};
  if (host.router.HasCompany() || !host.router.Split(ids).ok()) {
    RETURN_IF_ERROR(host.router.CatchUp());
  }
  return host.router.Split(ids);
}

template <typename Request>
auto SameFor(const Request& request) {
  return [&request](const Share& share) {
    Request part = request;
    part.mutable_clusters()->Assign(share.ids.begin(), share.ids.end());
    return part;
  };
}

// One for each machine that the target names, with no outcome yet.
std::vector<v1::ExecReply::Result> BlankResults(const tree::Tree& tree, const v1::Target& target) {
  std::vector<v1::ExecReply::Result> results;
  const tree::Node* node = tree.Find(target.cluster());
  if (node == nullptr) return results;
  for (const std::string& machine : node->machines()) {
    if (!target.machine().empty() && target.machine() != machine) continue;
    v1::Target& named = *results.emplace_back().mutable_target();
    named.set_cluster(target.cluster());
    named.set_machine(machine);
  }
  return results;
}

v1::ExecRequest PartOf(const v1::ExecRequest& request, const Share& share) {
  v1::ExecRequest part = request;
  part.clear_targets();
  for (int place = 0; place < request.targets_size(); ++place) {
    const bool included = std::ranges::binary_search(share.places, place);
    *(included ? part.add_targets() : part.add_alongside()) = request.targets(place);
  }
  return part;
}

bool IsOutage(const absl::Status& status) {
  return !status.ok() && ToError(status).reason() == v1::Error::FLEET_UNAVAILABLE;
}

// A share whose owner has failed is asked for again as long as another is running. The client
// retries only once all have ended, and by then its tasks there would have been killed as
// abandoned.
std::vector<Answered<v1::ExecReply>> ExecEach(Host& host, std::vector<Share> shares,
                                              const v1::ExecRequest& request, Call& call) {
  std::vector<Answered<v1::ExecReply>> answers(shares.size());
  size_t running = shares.size();
  InParallel(shares.size(), [&](size_t i) {
    const v1::ExecRequest part = PartOf(request, shares[i]);
    auto& [share, reply] = answers[i];
    share = std::move(shares[i]);
    reply = host.router.AskOwner(share.ids, &ApiStub::AsyncExec, part, call,
                                 [&] { return Exec(host, part, call); });
    while (--running > 0 && IsOutage(reply.status()) && !call.abandoned()) {
      if (!IsMoving(reply.status())) Sleep(kRestBeforeRetry);
      if (running == 0) return;
      ++running;
      reply = ScatterExec(host, part, call);
    }
  });
  return answers;
}

}  // namespace

// Owners all see the whole request, and so disagree only if a cluster was paused or pruned while it
// was on its way. That does not cost the client the others' results.
absl::StatusOr<v1::ExecReply> ScatterExec(Host& host, const v1::ExecRequest& request, Call& call) {
  const auto waiting = host.waiting_clients.Add(request.request_id());
  std::vector<tree::ClusterId> ids;
  for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
  if (!request.alongside().empty() && ids.size() == 1) RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids));
  if (shares.size() <= 1) {
    ASSIGN_OR_RETURN(v1::ExecReply reply,
                     host.router.AskOwner(ids, &ApiStub::AsyncExec, request, call,
                                          [&] { return Exec(host, request, call); }));
    reply.set_relayed(!host.router.OwnsAll(ids));
    return reply;
  }
  if (call.forwarded()) {
    return absl::UnavailableError("the clusters are now on several hosts. Send the request again");
  }

  std::vector<std::vector<v1::ExecReply::Result>> results;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const v1::Target& target : request.targets()) {
      results.push_back(BlankResults(tree, target));
    }
  });
  auto answers = ExecEach(host, std::move(shares), request, call);

  for (auto& [share, reply] : answers) {
    if (IsOutage(reply.status())) return reply.status();
    for (int next = 0; const int place : share.places) {
      for (v1::ExecReply::Result& result : results[place]) {
        if (reply.ok()) {
          result = std::move(*reply->mutable_results(next++));
        } else {
          *result.mutable_end()->mutable_error() = ToError(reply.status());
        }
      }
    }
  }
  if (std::ranges::none_of(answers, [](const auto& answer) { return answer.reply.ok(); })) {
    return answers[0].reply.status();
  }
  v1::ExecReply reply;
  reply.set_relayed(true);
  for (std::vector<v1::ExecReply::Result>& of_target : results) {
    for (v1::ExecReply::Result& result : of_target) *reply.add_results() = std::move(result);
  }
  return reply;
}

absl::StatusOr<v1::AdvanceReply> ScatterAdvance(Host& host, const v1::AdvanceRequest& request,
                                                Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids));
  const auto advance = [&](const v1::AdvanceRequest& part) { return Advance(host, part, call); };
  for (const auto& [share, reply] :
       AskEach(host, std::move(shares), call, &ApiStub::AsyncAdvance, SameFor(request), advance)) {
    RETURN_IF_ERROR(reply.status());
  }
  return v1::AdvanceReply();
}

absl::StatusOr<v1::CancelReply> ScatterCancel(Host& host, const v1::CancelRequest& request,
                                              Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  std::erase_if(ids, [&](const tree::ClusterId& id) { return !host.journal.Get(id).ok(); });
  ASSIGN_OR_RETURN(std::vector<Share> shares, host.router.Split(ids));
  const auto cancel = [&](const v1::CancelRequest& part) { return Cancel(host, part); };
  for (const auto& [share, reply] :
       AskEach(host, std::move(shares), call, &ApiStub::AsyncCancel, SameFor(request), cancel)) {
    RETURN_IF_ERROR(reply.status());
  }
  return v1::CancelReply();
}

absl::StatusOr<v1::InjectReply> ScatterInject(Host& host, const v1::InjectRequest& request,
                                              Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids));
  if (shares.size() > 1) RETURN_IF_ERROR(CheckFault(host, request));
  const auto inject = [&](const v1::InjectRequest& part) { return Inject(host, part); };
  for (const auto& [share, reply] :
       AskEach(host, std::move(shares), call, &ApiStub::AsyncInject, SameFor(request), inject)) {
    RETURN_IF_ERROR(reply.status());
  }
  return v1::InjectReply();
}

absl::StatusOr<v1::DigestReply> ScatterDigest(Host& host, const v1::DigestRequest& request,
                                              Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(std::vector<Share> shares, SplitAfresh(host, ids));
  const auto digest = [&](const v1::DigestRequest& part) { return Digest(host, part); };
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
