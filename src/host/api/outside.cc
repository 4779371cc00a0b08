// Clients that answer guests' requests to the outside, and the list of those requests.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "host/api/api.h"
#include "host/rpc/errors.h"
#include "protocol/gateway.h"

namespace coppice::api {
namespace {

constexpr std::chrono::seconds kLongestTake{10};
constexpr size_t kMaxServerIdBytes = 64;
constexpr size_t kMaxServedOrigins = 64;
constexpr size_t kMaxFailureBytes = 1_KiB;

std::string RouteKey(const std::string& server, bool ends) {
  return fmt::format("serve {} {}", server, ends ? "ends" : "begins");
}

// Only an origin that the gateway's DNS leads to it can ever be asked for.
absl::StatusOr<Origin> ParseServed(const std::string& text) {
  absl::StatusOr<Origin> origin = Origin::Parse(text);
  if (origin.ok() && !protocol::MayBePublicName(origin->host)) {
    origin = absl::InvalidArgumentError(
        "guests cannot find that name. Choose one like https://model.example");
  }
  if (origin.ok()) return origin;
  return Refuse(v1::Error::INVALID_REQUEST, "cannot serve '{}': {}",
                PrintableText(text.substr(0, 300)), std::string(origin.status().message()));
}

bool IsFor(const std::string& server, const LoadedCluster& cluster, const HeldRequest& request) {
  const std::string* own = cluster.ServerOf(request);
  return !request.is_hosts && own != nullptr && *own == server;
}

v1::TakeRequestsReply::Request ForClient(const HeldRequest& held) {
  v1::TakeRequestsReply::Request request;
  request.set_number(held.number);
  request.set_instant_ns(held.instant_ns);
  request.set_method(held.http->method);
  request.set_origin(held.http->origin.ToString());
  request.set_path(held.http->path);
  request.set_body(held.http->body);
  for (const auto& [name, value] : held.http->headers) {
    v1::Header& header = *request.add_headers();
    header.set_name(name);
    header.set_value(value);
  }
  return request;
}

absl::StatusOr<Input> InputFor(const HeldRequest& held, const v1::AnswerRequest& request) {
  HttpHeaders headers;
  for (const v1::Header& header : request.headers()) {
    headers.push_back({header.name(), header.value()});
  }
  const bool has_failed = !request.failure().empty();
  absl::StatusOr<Input> input =
      held.Answer(has_failed ? OutsideExchange::FAILED : OutsideExchange::SERVED, request.status(),
                  headers, request.body());
  if (!input.ok())
    return Refusal(v1::Error::INVALID_REQUEST, std::string(input.status().message()));
  input->mutable_outside()->mutable_exchange()->set_reason(
      PrintableText(request.failure().substr(0, kMaxFailureBytes)));
  return input;
}

v1::RequestsReply::Exchange ForClient(const OutsideExchange& from) {
  v1::RequestsReply::Exchange exchange;
  exchange.set_number(from.number());
  exchange.set_instant_ns(from.instant_ns());
  exchange.set_method(from.method());
  exchange.set_url(from.url());
  exchange.set_request_bytes(from.request_bytes());
  exchange.set_answer_bytes(from.answer_bytes());
  exchange.set_status(from.status());
  exchange.set_outcome(absl::AsciiStrToLower(OutsideExchange::Source_Name(from.source())));
  exchange.set_reason(from.reason());
  exchange.set_waited_us(from.waited_us());
  return exchange;
}

}  // namespace

absl::StatusOr<v1::ServeReply> Serve(const ClusterParts& host, const v1::ServeRequest& request,
                                     const Call& call) {
  ASSIGN_OR_RETURN(const Origin origin, ParseServed(request.origin()));
  if (request.server().empty() || request.server().size() > kMaxServerIdBytes) {
    return Refuse(v1::Error::INVALID_REQUEST, "a server's id has 1 to {} bytes", kMaxServerIdBytes);
  }
  const auto turn = host.requests.Take(request.cluster() + RouteKey(request.server(), true));
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  const OutsideLog& log = cluster->tasks().outside();
  if (!request.ends() && log.ServerOf(origin.ToString()) == nullptr &&
      log.record().servers().size() >= kMaxServedOrigins) {
    return Refuse(v1::Error::INVALID_REQUEST, "cluster {} has {} origins served, which is the most",
                  cluster->id(), kMaxServedOrigins);
  }
  // A beginning that was held up on its way must not follow the end.
  if (cluster->tasks().FindRequest(RouteKey(request.server(), true)) == nullptr) {
    Input input;
    input.set_machine(node.machines_size());
    Input::Outside::Route& route = *input.mutable_outside()->mutable_route();
    route.set_origin(origin.ToString());
    route.set_server(request.server());
    route.set_ends(request.ends());
    RETURN_IF_ERROR(host.recorder.Give(cluster, RouteKey(request.server(), request.ends()), input));
  }
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  return v1::ServeReply();
}

absl::StatusOr<v1::TakeRequestsReply> TakeRequests(const ClusterParts& host,
                                                   const v1::TakeRequestsRequest& request,
                                                   Call& call) {
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  const auto has_ended = [&] { return !cluster->tasks().outside().HasServer(request.server()); };
  const auto is_own = [&](const auto& held) {
    return IsFor(request.server(), *cluster, *held.second);
  };
  const auto has_news = [&] {
    return !cluster->status().ok() || has_ended() ||
           std::ranges::any_of(cluster->held_requests(), is_own);
  };
  v1::TakeRequestsReply reply;
  if (!call.Await(cluster->changed(), has_news, kLongestTake)) return reply;
  reply.set_has_ended(has_ended());
  for (const auto& held : cluster->held_requests()) {
    if (is_own(held)) *reply.add_requests() = ForClient(*held.second);
  }
  // After this, any recovery comes back to the same requests.
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  return reply;
}

absl::StatusOr<v1::AnswerReply> Answer(const ClusterParts& host, const v1::AnswerRequest& request,
                                       const Call& call) {
  const auto turn =
      host.requests.Take(fmt::format("answer {} {}", request.cluster(), request.number()));
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  v1::AnswerReply reply;
  const auto held = cluster->held_requests().find(request.number());
  if (held == cluster->held_requests().end() || held->second->instant_ns != request.instant_ns() ||
      !IsFor(request.server(), *cluster, *held->second)) {
    return reply;
  }
  ASSIGN_OR_RETURN(Input input, InputFor(*held->second, request));
  const absl::Status given = host.recorder.Give(cluster, "", std::move(input));
  // The origin may have been given up meanwhile, and the request refused.
  if (absl::IsFailedPrecondition(given) && cluster->status().ok()) return reply;
  RETURN_IF_ERROR(given);
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  reply.set_taken(true);
  return reply;
}

absl::StatusOr<v1::RequestsReply> Requests(const ClusterParts& host,
                                           const v1::RequestsRequest& request, const Call& call) {
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  v1::RequestsReply reply;
  for (const OutsideExchange& exchange : cluster->tasks().outside().record().exchanges()) {
    *reply.add_exchanges() = ForClient(exchange);
  }
  for (const auto& [number, held] : cluster->held_requests()) {
    v1::RequestsReply::Exchange& exchange = *reply.add_exchanges() = ForClient(held->Describe());
    exchange.set_instant_ns(held->instant_ns);
    exchange.set_outcome("waiting");
  }
  std::sort(reply.mutable_exchanges()->pointer_begin(), reply.mutable_exchanges()->pointer_end(),
            [](const auto* a, const auto* b) { return a->number() < b->number(); });
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  return reply;
}

}  // namespace coppice::api
