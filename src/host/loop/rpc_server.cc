#include "host/loop/rpc_server.h"

#include <pthread.h>

#include <thread>

#include "base/thread_role.h"
#include "base/units.h"
#include "host/fleet/peers.h"
#include "host/loop/completions.h"
#include "host/loop/errors.h"

namespace coppice {
namespace {

constexpr int kMaxMessageBytes = 256_MiB;
// These read sockets and decrypt. The handlers all run on the loop.
constexpr int kNetworkThreads = 2;
// A status travels in HTTP/2 trailers, twice over, and clients accept 8 KiB of those.
constexpr size_t kMaxErrorBytes = 2000;

// Keeps both ends: what failed is at the start, and a command's last words are at the end.
std::string Shortened(const std::string& message) {
  if (message.size() <= kMaxErrorBytes) return message;
  constexpr size_t kHeadBytes = kMaxErrorBytes / 4;
  return PrintableText(message.substr(0, kHeadBytes) + " [...] " +
                       message.substr(message.size() - (kMaxErrorBytes - kHeadBytes)));
}

}  // namespace

v1::Deadline Call::Updated(v1::Deadline deadline) const {
  const uint64_t here_us = (WallClock::now() - began_) / std::chrono::microseconds(1);
  const uint64_t left_us =
      deadline.allowed_us() - std::min(deadline.spent_us(), deadline.allowed_us());
  deadline.set_spent_us(deadline.allowed_us() - (left_us - std::min(here_us, left_us)));
  return deadline;
}

absl::Status RpcServer::Listen(const std::string& address,
                               std::shared_ptr<grpc::ServerCredentials> credentials) {
  grpc::ServerBuilder builder;
  // Otherwise two hosts could share a port without either noticing.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 500);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  // Notices a client whose machine vanished without closing its connection.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  builder.SetMaxReceiveMessageSize(kMaxMessageBytes);
  builder.AddListeningPort(address, std::move(credentials), &port_);
  std::apply([&](auto&... service) { (builder.RegisterService(&service), ...); }, services_);
  builder.RegisterAsyncGenericService(&unknown_methods_);
  queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
  if (server_ == nullptr) {
    return absl::UnavailableError(fmt::format(
        "cannot listen on {}: the port is in use, or the address is not this machine's. Stop what "
        "holds the port, or choose another with --listen",
        address));
  }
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
  for (grpc::ServerContext* context : public_calls_) context->TryCancel();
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

void RpcServer::KeepAccepting(const std::function<void(Exchange&)>& serve) {
  Spawn([this, serve] {
    Exchange exchange(*queue_, [&] { KeepAccepting(serve); });
    serve(exchange);
    public_calls_.erase(&exchange.context);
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
    : queue_(queue), on_accept_(std::move(on_accept)), on_done_([this](bool) {
        call.abandoned_ = true;
        for (Condition* awaited : call.awaited_) awaited->Notify();
      }) {
  context.AsyncNotifyWhenDone(&on_done_);
}

bool RpcServer::Exchange::Admit(RpcServer& server, bool hosts_only) {
  call.began_ = WallClock::now();
  on_accept_();
  call.forwarded_ = context.client_metadata().contains(kForwardedHeader) &&
                    Credentials::IsHost(*context.auth_context());
  if (!hosts_only) server.public_calls_.insert(&context);
  if (hosts_only ? call.forwarded_ : !server.closed_) return true;
  context.TryCancel();
  AwaitDone();
  return false;
}

grpc::Status RpcServer::Exchange::Report(const absl::Status& status) {
  if (status.ok()) return grpc::Status::OK;
  v1::Error error = ToError(call.has_waited_ ? AsInterruption(status) : status);
  error.set_message(Shortened(error.message()));
  context.AddTrailingMetadata(kErrorTrailer, error.SerializeAsString());
  return {static_cast<grpc::StatusCode>(CodeOf(error.reason())), error.message()};
}

void RpcServer::Exchange::Finish(const absl::Status& status, Operation send_status) {
  served_.forwarded = call.forwarded_;
  served_.seconds = SecondsSince(call.began_);
  served_.status = status;
  Complete([&](void* tag) {
    send_status(tag);
    if (observed_by_ == nullptr || observed_by_->closed_ || !observed_by_->observer_) return;
    observed_by_->observer_(served_);
  });
  AwaitDone();
}

// gRPC holds the tag until the call is done, which comes of finishing as well.
void RpcServer::Exchange::AwaitDone() {
  Condition done;
  call.Await(done, [] { return false; });
}

}  // namespace coppice
