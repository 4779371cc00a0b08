#include "host/rpc/rpc_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <pthread.h>

#include <charconv>
#include <thread>

#include "base/invariant.h"
#include "base/thread_role.h"
#include "base/units.h"
#include "host/rpc/completions.h"
#include "host/rpc/errors.h"
#include "host/rpc/peers.h"
#include "tree/protocol.h"
#include "tree/receipts.h"

namespace coppice {
namespace {

constexpr int kMaxMessageBytes = 256_MiB;
// These read sockets and decrypt. The handlers all run on the loop.
constexpr int kNetworkThreads = 2;
// A status travels in HTTP/2 trailers, twice over, and clients accept 8 KiB of those.
constexpr size_t kMaxErrorBytes = 2000;
// Each open call has a fiber, and takes some tens of KiB. One connection cannot have them all.
constexpr size_t kMaxOpenCalls = 16'384;
constexpr size_t kMaxOpenCallsOfConnection = 12'288;
constexpr int kMaxListLength = 262'144;
constexpr size_t kMaxClientIdBytes = 64;

// Keeps both ends: what failed is at the start, and a command's last words are at the end.
std::string Shortened(const std::string& message) {
  if (message.size() <= kMaxErrorBytes) return message;
  constexpr size_t kHeadBytes = kMaxErrorBytes / 4;
  return PrintableText(message.substr(0, kHeadBytes) + " [...] " +
                       message.substr(message.size() - (kMaxErrorBytes - kHeadBytes)));
}

// Takes in what a kSeenHeader and a kClientHeader say of when the attempt was sent.
void NoteSending(const std::string& seen, const std::string& client, tree::Attempt& attempt) {
  int64_t revision = 0;
  if (std::from_chars(seen.data(), seen.data() + seen.size(), revision).ec != std::errc()) return;
  attempt.sent_after_revision = revision;
  attempt.timely_until = {};
  const std::pair<std::string, std::string> sender = absl::StrSplit(client, ' ');
  if (absl::SimpleAtoi(sender.second, &attempt.overtakings)) {
    attempt.client = sender.first.substr(0, kMaxClientIdBytes);
    attempt.follows_inputs_to_revision = revision;
  } else {
    attempt.overtakings = attempt.number;
  }
}

}  // namespace

v1::Deadline Call::Updated(v1::Deadline deadline) const {
  const uint64_t here_us = (WallClock::now() - began_) / std::chrono::microseconds(1);
  const uint64_t left_us =
      deadline.allowed_us() - std::min(deadline.spent_us(), deadline.allowed_us());
  deadline.set_spent_us(deadline.allowed_us() - (left_us - std::min(here_us, left_us)));
  return deadline;
}

absl::Status RpcServer::Listen(const std::string& address, const Credentials& credentials) {
  grpc::ServerBuilder builder;
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 500);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  // Notices a client whose machine vanished without closing its connection. Until then its calls
  // keep stepped clocks running. The timeout is long since a ping queues behind data.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 5'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 30'000);
  builder.SetMaxReceiveMessageSize(kMaxMessageBytes);
  listener_ = TlsListener::Open(address, credentials, builder).value_or(nullptr);
  if (listener_ == nullptr) {
    return absl::UnavailableError(fmt::format(
        "cannot listen on {}: the port is in use, or the address is not this machine's. Stop what "
        "holds the port, or choose another with --listen",
        address));
  }
  std::apply([&](auto&... service) { (builder.RegisterService(&service), ...); }, services_);
  builder.RegisterAsyncGenericService(&unknown_methods_);
  queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
  if (server_ == nullptr) return absl::InvalidArgumentError("gRPC cannot use this host's keys");
  listener_->Start();
  for (int i = 0; i < kNetworkThreads; ++i) {
    std::thread([this] {
      pthread_setname_np(pthread_self(), "network");
      WatchThisThread("network", SignOfLife::kHeartbeats);
      TakeRole(ThreadRole::kPrompt);
      void* tag = nullptr;
      for (bool ok = false; NextCompletion(*queue_, tag, ok);) {
        Post([tag, ok] { (*static_cast<Tag*>(tag))(ok); });
      }
    }).detach();
  }
  Post([this] { KeepRefusingUnknownMethods(); });
  return absl::OkStatus();
}

void RpcServer::Close() {
  closed_ = true;
  for (Exchange* exchange : public_calls_) exchange->call.context_->TryCancel();
}

bool RpcServer::HasRoomForCalls() const { return public_calls_.size() < kMaxOpenCallsOfConnection; }

void RpcServer::RecheckClusterCalls() {
  const absl::Status status = check_cluster_call_();
  if (status.ok()) return;
  for (Exchange* exchange : public_calls_) {
    if (exchange->is_serving_a_cluster()) exchange->call.Interrupt(status);
  }
}

void RpcServer::RecheckUsers(absl::FunctionRef<absl::Status(const UserId&)> check) {
  for (Exchange* exchange : public_calls_) {
    if (!exchange->user() || !exchange->is_in_handler()) continue;
    if (absl::Status status = check(*exchange->user()); !status.ok()) {
      exchange->call.Interrupt(status);
    }
  }
}

bool RpcServer::Complete(Operation start) {
  std::optional<bool> result;
  Condition completed;
  Tag tag = [&](bool ok) {
    result = ok;
    completed.Notify();
  };
  start(&tag);
  completed.Await([&] { return result.has_value(); });
  return *result;
}

int RpcServer::IndexOfMethod(const google::protobuf::Descriptor& request, bool streams_replies) {
  std::vector<int> matches;
  for (const char* name : {v1::Coppice::service_full_name(), peer::Peer::service_full_name(),
                           grpc::health::v1::Health::service_full_name(),
                           grpc::reflection::v1alpha::ServerReflection::service_full_name()}) {
    const auto& service = *request.file()->pool()->FindServiceByName(name);
    for (int i = 0; i < service.method_count(); ++i) {
      const google::protobuf::MethodDescriptor& method = *service.method(i);
      if (method.input_type() == &request && method.server_streaming() == streams_replies) {
        matches.push_back(i);
      }
    }
  }
  INVARIANT(matches.size() == 1);
  return matches[0];
}

void RpcServer::KeepAccepting(const std::function<void(Exchange&)>& serve) {
  Spawn([this, serve] {
    Exchange exchange(*queue_, [&] { KeepAccepting(serve); });
    serve(exchange);
  });
}

// gRPC would refuse them itself, but with several threads on the queue that has a race, in which
// the queue yields a null tag.
void RpcServer::KeepRefusingUnknownMethods() {
  Spawn([this] {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter stream(&context);
    const bool accepted = Complete([&](void* tag) {
      unknown_methods_.RequestCall(&context, &stream, queue_.get(), queue_.get(), tag);
    });
    if (!accepted) return;
    KeepRefusingUnknownMethods();
    Complete([&](void* tag) { stream.Finish({grpc::StatusCode::UNIMPLEMENTED, ""}, tag); });
  });
}

RpcServer::Exchange::Exchange(grpc::ServerCompletionQueue& queue, Work on_accept)
    : queue_(queue), on_accept_(std::move(on_accept)), on_done_([this](bool) { NoteDone(); }) {
  context.AsyncNotifyWhenDone(&on_done_);
  call.context_ = &context;
}

RpcServer::Exchange::Exchange(RpcServer& server, Enclosure enclosure)
    : queue_(*server.queue_), enclosure_(enclosure), observed_by_(&server) {
  call.context_ = &carrier();
  Arrive(server, /*hosts_only=*/false);
  if (server.closed_) AddRefusal(absl::UnavailableError("the host is stopping"));
}

void RpcServer::Exchange::NoteDone() {
  call.abandoned_ = true;
  if (is_done_) *is_done_ = true;
  for (Condition* awaited : call.awaited_) awaited->Notify();
}

std::optional<std::string> RpcServer::Exchange::HeaderOf(const char* name) const {
  if (enclosure_) {
    const auto found = enclosure_->headers.find(name);
    if (found == enclosure_->headers.end()) return std::nullopt;
    return found->second;
  }
  const auto found = context.client_metadata().find(name);
  if (found == context.client_metadata().end()) return std::nullopt;
  return std::string(found->second.data(), found->second.size());
}

void RpcServer::Exchange::AddTrailer(const char* name, const std::string& value) {
  if (enclosure_) {
    enclosure_->trailers[name] = value;
  } else {
    context.AddTrailingMetadata(name, value);
  }
}

RpcServer::Exchange::~Exchange() {
  if (counted_by_ == nullptr) return;
  counted_by_->public_calls_.erase(this);
  if (--counted_by_->public_calls_by_peer_[peer_] == 0)
    counted_by_->public_calls_by_peer_.erase(peer_);
}

bool RpcServer::Exchange::Admit(RpcServer& server, bool hosts_only) {
  on_accept_();
  Arrive(server, hosts_only);
  if (hosts_only ? call.forwarded_ : !server.closed_) return true;
  context.TryCancel();
  AwaitDone();
  return false;
}

void RpcServer::Exchange::Arrive(RpcServer& server, bool hosts_only) {
  call.began_ = WallClock::now();
  peer_ = carrier().peer();
  server.listener_->NoteCallFrom(peer_);
  const std::optional<std::string> protocol = HeaderOf(kForwardedHeader);
  call.forwarded_ = protocol && Credentials::IsHost(*carrier().auth_context());
  // Health and reflection tell nothing of any cluster, and other hosts' calls admit only hosts.
  if (observed_by_ != nullptr && !call.forwarded_) {
    user_ = Credentials::UserOf(*carrier().auth_context());
  }
  if (call.forwarded_ && protocol != std::to_string(tree::kProtocol)) {
    refusal_ = absl::UnavailableError(
        fmt::format("host {} has protocol {}, and the host that called it has another. Restart "
                    "every host with the same build",
                    server.host_name_, tree::kProtocol));
  }
  if (const auto to = HeaderOf(kAddresseeHeader); to && to != server.host_name_) {
    refusal_ = absl::UnavailableError(fmt::format(
        "host {} did not answer, since host {} now has its address", *to, server.host_name_));
  }
  if (!hosts_only) CountAsOpen(server);
  if (!hosts_only && server.arrive_) NoteAttempt(server.arrive_());
  if (const auto receipt = HeaderOf(kReceiptHeader);
      receipt && server.check_receipt_ && !server.closed_ && refusal_.ok() &&
      HeaderOf(kProcessHeader) != server.process_token_) {
    RefuseForReceipt(server.check_receipt_(*receipt));
  }
}

absl::Status RpcServer::Exchange::Authorize(google::protobuf::Message& request) {
  if (!user_ || !refusal_.ok()) return absl::OkStatus();
  if (!observed_by_->authorize_) return absl::UnavailableError("the host is starting");
  return observed_by_->authorize_(*user_, request);
}

void RpcServer::Exchange::CountAsOpen(RpcServer& server) {
  counted_by_ = &server;
  server.public_calls_.insert(this);
  const size_t of_connection = ++server.public_calls_by_peer_[peer_];
  if (of_connection <= kMaxOpenCallsOfConnection && server.public_calls_.size() <= kMaxOpenCalls) {
    return;
  }
  refusal_ = absl::UnavailableError(
      fmt::format("too many calls are open: a host takes {}, and {} from one connection. Send it "
                  "again when some have ended",
                  kMaxOpenCalls, kMaxOpenCallsOfConnection));
}

void RpcServer::Exchange::RefuseForReceipt(const absl::Status& checked) {
  if (!absl::IsDataLoss(checked)) return refusal_.Update(checked);
  const bool is_repeat = call.attempt().number > 0;
  const char* outcome = is_repeat ? "This call may have taken effect before that, and has not been "
                                    "made again"
                                  : "This call was not made";
  refusal_ = {checked.code(), fmt::format("{}. {}. Later ones go on with the fleet as it is now",
                                          std::string(checked.message()), outcome)};
  const bool may_have_run = is_repeat && call.attempt().first_sent_revision != INT64_MAX;
  AddTrailer(kRefusedReceiptTrailer, may_have_run ? "repeat" : "new");
}

void RpcServer::Exchange::LimitList(int length) {
  if (length <= kMaxListLength) return;
  refusal_ = Refuse(v1::Error::INVALID_REQUEST,
                    "the request names {} clusters, and the most is {}. Send it in parts", length,
                    kMaxListLength);
}

void RpcServer::Exchange::NoteAttempt(tree::Attempt attempt) {
  const auto header = [&](const char* name) { return HeaderOf(name).value_or(""); };
  if (uint32_t number = 0; absl::SimpleAtoi(header(kAttemptHeader), &number)) {
    attempt.number = std::min<uint32_t>(number, INT32_MAX);
  }
  if (int64_t revision = 0; absl::SimpleAtoi(header(kFirstSentHeader), &revision)) {
    // What was first sent to another fleet may be in any backup that this one was restored from.
    const std::vector<std::string> parts = absl::StrSplit(header(kFleetHeader), '/');
    const std::string& fleet = parts[0];
    if (parts.size() == 2) attempt.known_restore = parts[1];
    const bool is_foreign = !fleet.empty() && observed_by_ != nullptr &&
                            !observed_by_->fleet_id_.empty() && fleet != observed_by_->fleet_id_;
    attempt.first_sent_revision = is_foreign ? 0 : revision;
  }
  NoteSending(header(kSeenHeader), header(kClientHeader), attempt);
  const std::pair<std::string, std::string> arrival =
      absl::StrSplit(header(kArrivalHeader), absl::MaxSplits(' ', 1));
  if (int64_t revision = 0; call.forwarded_ && absl::SimpleAtoi(arrival.first, &revision)) {
    attempt.revision = revision;
    attempt.host = arrival.second;
  }
  std::vector<std::string> order = absl::StrSplit(header(kOrderHeader), ' ');
  order.resize(3);
  if (int64_t revision = 0; call.forwarded_ && absl::SimpleAtoi(order[0], &revision) &&
                            absl::SimpleAtoi(order[2], &attempt.overtakings)) {
    attempt.follows_inputs_to_revision = revision;
    attempt.client = order[1];
    if (revision != INT64_MAX) attempt.timely_until = {};  // It is no more so for being passed on.
  }
  const std::chrono::milliseconds left(gpr_time_to_millis(
      gpr_time_sub(gpr_convert_clock_type(carrier().raw_deadline(), GPR_CLOCK_MONOTONIC),
                   gpr_now(GPR_CLOCK_MONOTONIC))));
  attempt.timely_until = std::min(attempt.timely_until, call.began_ + left);
  attempt.caller_has_gone = is_done_ = std::make_shared<std::atomic<bool>>(call.abandoned_);
  attempt.others_receipt = std::make_shared<std::string>();
  call.attempt_ = std::move(attempt);
}

bool RpcServer::Exchange::AwaitClient(Operation start) {
  call.awaiting_client_since_ = WallClock::now();
  const bool ok = Complete(start);
  call.awaiting_client_since_.reset();
  return ok;
}

grpc::Status RpcServer::Exchange::Report(const absl::Status& status) {
  if (status.ok()) return grpc::Status::OK;
  v1::Error error = ToError(call.has_waited_ ? AsInterruption(status) : status);
  error.set_message(Shortened(error.message()));
  AddTrailer(kErrorTrailer, error.SerializeAsString());
  if (tree::WasOvertaken(status)) AddTrailer(kOvertakenTrailer, "yes");
  return {static_cast<grpc::StatusCode>(CodeOf(error.reason())), error.message()};
}

void RpcServer::Exchange::Finish(const absl::Status& status, Operation send_status) {
  served_.forwarded = call.forwarded_;
  served_.seconds = SecondsSince(call.began_);
  served_.status = status;
  AddTrailer(kProtocolTrailer, std::to_string(tree::kProtocol));
  if (observed_by_ != nullptr && !observed_by_->closed_ && observed_by_->arrive_) {
    AddTrailer(kSeenHeader, std::to_string(observed_by_->latest_revision_()));
    AddTrailer(kFleetHeader, observed_by_->fleet_id_ + "/" + observed_by_->latest_restore_());
    if (observed_by_->issue_receipt_) {
      const std::string own = observed_by_->issue_receipt_();
      const auto& others = call.attempt_.others_receipt;
      AddTrailer(kReceiptHeader, others ? std::string(tree::LaterReceipt(own, *others)) : own);
      AddTrailer(kProcessHeader, observed_by_->process_token_);
    }
  }
  AwaitClient([&](void* tag) {
    send_status(tag);
    if (observed_by_ == nullptr || observed_by_->closed_ || !observed_by_->observer_) return;
    observed_by_->observer_(served_);
  });
  AwaitDone();
}

// gRPC holds the tag until the call is done, which comes of finishing as well.
void RpcServer::Exchange::AwaitDone() {
  Condition done;
  call.interruption_ = absl::OkStatus();
  call.Await(done, [] { return false; });
}

}  // namespace coppice
