// Serves the calls that come in one stream (envelopes.proto). Each has a fiber and an Exchange of
// its own, as it would have alone, so no handler can tell the difference.

#include <deque>

#include "base/units.h"
#include "host/rpc/errors.h"
#include "host/rpc/rpc_server.h"

namespace coppice {
namespace {

constexpr int kMaxEnclosedCalls = 1024;
// Answers that are ready together share a message up to this size. A larger one goes alone.
constexpr size_t kMaxSharedMessageBytes = 1_MiB;

}  // namespace

class RpcServer::Envelope {
 public:
  Envelope(RpcServer& server, const Enclosable& handlers, Call& carrier,
           const v1::EncloseRequest& first)
      : server_(server),
        handlers_(handlers),
        carrier_(carrier),
        first_(first),
        calls_(first.calls_size()),
        unended_(calls_.size()) {}

  // Returns once every call has ended, and the client has closed its side or gone.
  void Serve(const Reader<v1::EncloseRequest>& read, const Writer<v1::EncloseReply>& write) {
    constexpr size_t kOwnFibers = 3;
    InParallel(calls_.size() + kOwnFibers, [&](size_t i) {
      if (i < calls_.size()) return ServeOne(static_cast<int>(i));
      if (i == calls_.size()) return WriteAnswers(write);
      if (i == calls_.size() + 1) return ReadAbandonments(read);
      if (carrier_.Await(changed_, [&] { return unended_ == 0; })) return;
      for (size_t number = 0; number < calls_.size(); ++number) Abandon(number);
    });
  }

 private:
  using Answer = v1::EncloseReply::Answer;
  struct Unsent {
    Answer answer;
    Tag* on_sent = nullptr;
  };

  void ServeOne(int number) {
    const v1::EncloseRequest::Call& call = first_.calls(number);
    Answer answer;
    answer.set_call(number);
    Exchange exchange(server_, {*carrier_.context_, call.headers(), *answer.mutable_trailers()});
    calls_[number] = &exchange;
    const absl::Status status = RunAny(exchange, call, answer);
    Tag on_sent;
    exchange.Finish(status, [&](void* tag) {
      on_sent = [&exchange, tag](bool ok) {
        exchange.NoteDone();
        (*static_cast<Tag*>(tag))(ok);
      };
      if (exchange.call.abandoned_) return on_sent(false);
      const grpc::Status reported = exchange.Report(status);
      answer.set_code(reported.error_code());
      answer.set_message(reported.error_message());
      unsent_.push_back({std::move(answer), &on_sent});
      changed_.Notify();
    });
    calls_[number] = nullptr;
    if (--unended_ == 0) changed_.Notify();
  }

  absl::Status RunAny(Exchange& exchange, const v1::EncloseRequest::Call& call,
                      Answer& answer) const {
    if (call.has_fork()) return Run(exchange, handlers_.fork, call.fork(), answer);
    if (call.has_exec()) return Run(exchange, handlers_.exec, call.exec(), answer);
    if (call.has_environments())
      return Run(exchange, handlers_.environments, call.environments(), answer);
    return Refuse(v1::Error::INVALID_REQUEST,
                  "an enclosed call has no request that this host knows");
  }

  template <typename Reply, typename Request>
  static absl::Status Run(
      Exchange& exchange,
      const std::function<absl::StatusOr<Reply>(const Request&, Call&)>& handler,
      const Request& enclosed, Answer& answer) {
    std::optional<Request> authorized;
    if (exchange.user()) exchange.AddRefusal(exchange.Authorize(authorized.emplace(enclosed)));
    const Request& request = authorized ? *authorized : enclosed;
    exchange.Identify(request);
    ASSIGN_OR_RETURN(const Reply reply, exchange.Run<absl::StatusOr<Reply>>(handler, request));
    answer.set_reply(reply.SerializeAsString());
    return absl::OkStatus();
  }

  void WriteAnswers(const Writer<v1::EncloseReply>& write) {
    for (bool is_open = true;;) {
      changed_.Await([&] { return !unsent_.empty() || unended_ == 0; });
      if (unsent_.empty()) return;
      v1::EncloseReply message;
      std::vector<Tag*> on_sent;
      for (size_t bytes = 0; !unsent_.empty(); unsent_.pop_front()) {
        bytes += unsent_.front().answer.ByteSizeLong();
        if (bytes > kMaxSharedMessageBytes && !on_sent.empty()) break;
        *message.add_answers() = std::move(unsent_.front().answer);
        on_sent.push_back(unsent_.front().on_sent);
      }
      is_open = is_open && write(message);
      for (Tag* tag : on_sent) (*tag)(is_open);
    }
  }

  void ReadAbandonments(const Reader<v1::EncloseRequest>& read) {
    for (v1::EncloseRequest later; read(later);) {
      for (const uint32_t number : later.abandoned()) Abandon(number);
    }
  }

  void Abandon(size_t number) {
    if (number < calls_.size() && calls_[number] != nullptr) calls_[number]->NoteDone();
  }

  RpcServer& server_;
  const Enclosable& handlers_;
  Call& carrier_;
  const v1::EncloseRequest& first_;
  // Null for those that have ended. Their fibers run first, so all have begun before any other
  // does.
  std::vector<Exchange*> calls_;
  size_t unended_;
  std::deque<Unsent> unsent_;
  Condition changed_;
};

void RpcServer::ServeEnvelopes(const Enclosable& handlers) {
  Serve(&Service::RequestEnclose,
        [this, handlers](const Reader<v1::EncloseRequest>& read,
                         const Writer<v1::EncloseReply>& write, Call& carrier) {
          v1::EncloseRequest first;
          if (!read(first) || first.calls_size() > kMaxEnclosedCalls) {
            return Refuse(v1::Error::INVALID_REQUEST, "an envelope must begin with up to {} calls",
                          kMaxEnclosedCalls);
          }
          Envelope(*this, handlers, carrier, first).Serve(read, write);
          return absl::OkStatus();
        });
}

}  // namespace coppice
