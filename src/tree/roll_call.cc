#include "tree/roll_call.h"

#include "coppice/roll_call.grpc.pb.h"
#include "tree/daemon.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr int kPortsAboveEtcd = 2;

void Encode(const Standing& standing, roll_call::Answer& answer) {
  answer.set_takes_part(standing.takes_part);
  if (!standing.log) return;
  answer.set_has_log(true);
  answer.set_term(standing.log->end.term);
  answer.set_index(standing.log->end.index);
  answer.set_cluster_id(standing.log->identity.cluster);
  answer.set_member_id(standing.log->identity.member);
  answer.set_committed(standing.log->committed);
  for (const Voters& voters : standing.log->rosters) {
    answer.add_rosters()->mutable_voters()->insert(voters.begin(), voters.end());
  }
}

Standing Decode(const roll_call::Answer& answer) {
  if (!answer.has_log()) return {.takes_part = answer.takes_part()};
  EtcdLog log{.end = {answer.term(), answer.index()},
              .identity = {answer.cluster_id(), answer.member_id()},
              .committed = answer.committed()};
  for (const roll_call::Roster& roster : answer.rosters()) {
    log.rosters.emplace_back(roster.voters().begin(), roster.voters().end());
  }
  return {std::move(log), answer.takes_part()};
}

class Service : public roll_call::Member::Service {
 public:
  explicit Service(RollCall::Answers answers) : answers_(std::move(answers)) {}

  grpc::Status Stand(grpc::ServerContext*, const roll_call::Question*,
                     roll_call::Answer* answer) override {
    const absl::StatusOr<Standing> standing = answers_.standing();
    if (!standing.ok()) {
      return {grpc::StatusCode::FAILED_PRECONDITION, std::string(standing.status().message())};
    }
    Encode(*standing, *answer);
    return grpc::Status::OK;
  }

  grpc::Status Interrupt(grpc::ServerContext*, const roll_call::Question*,
                         roll_call::Interrupted*) override {
    const absl::Status status = answers_.interrupt();
    if (status.ok()) return grpc::Status::OK;
    return {grpc::StatusCode::FAILED_PRECONDITION, std::string(status.message())};
  }

 private:
  RollCall::Answers answers_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RollCall>> RollCall::Listen(const std::string& address,
                                                           const Credentials& tls,
                                                           Answers answers) {
  const std::string own = PortsAbove(address, kPortsAboveEtcd);
  RETURN_IF_ERROR(CheckAddressIsFree(own));
  std::unique_ptr<RollCall> call(new RollCall(tls));
  call->service_ = std::make_unique<Service>(std::move(answers));
  call->server_ = grpc::ServerBuilder()
                      .AddListeningPort(own, tls.ForServer())
                      .RegisterService(call->service_.get())
                      .BuildAndStart();
  if (call->server_ == nullptr) return absl::UnavailableError("Cannot listen on " + own);
  return call;
}

RollCall::RollCall(Credentials tls) : tls_(std::move(tls)) {}

RollCall::~RollCall() {
  if (server_ != nullptr) server_->Shutdown(std::chrono::system_clock::now());
}

template <typename Reply, typename Method>
absl::StatusOr<Reply> RollCall::Call(const std::string& member, Method method) const {
  const std::string address = PortsAbove(member, kPortsAboveEtcd);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 5s);
  Reply reply;
  const auto stub = roll_call::Member::NewStub(tls_.Connect(address));
  const grpc::Status status = (*stub.*method)(&context, {}, &reply);
  if (status.ok()) return reply;
  if (status.error_code() == grpc::StatusCode::FAILED_PRECONDITION) {
    return absl::UnavailableError(status.error_message());
  }
  return absl::UnavailableError(fmt::format("{} does not answer", address));
}

absl::StatusOr<std::vector<Standing>> RollCall::Ask(std::span<const std::string> members) const {
  std::vector<Standing> standings;
  for (const std::string& member : members) {
    ASSIGN_OR_RETURN(const auto answer,
                     Call<roll_call::Answer>(member, &roll_call::Member::Stub::Stand));
    standings.push_back(Decode(answer));
  }
  return standings;
}

absl::Status RollCall::Interrupt(std::span<const std::string> members) const {
  for (const std::string& member : members) {
    RETURN_IF_ERROR(
        Call<roll_call::Interrupted>(member, &roll_call::Member::Stub::Interrupt).status());
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
