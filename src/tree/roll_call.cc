#include "tree/roll_call.h"

#include <future>

#include "coppice/roll_call.grpc.pb.h"
#include "tree/daemon.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr int kPortsAboveEtcd = 2;

void Encode(const Standing& standing, roll_call::Answer& answer) {
  answer.set_takes_part(standing.takes_part);
  answer.set_reserved_term(standing.reserved_term);
  answer.set_waits_for(standing.waits_for);
  if (!standing.log) return;
  answer.set_current_term(standing.log->current_term);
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
  Standing standing{.takes_part = answer.takes_part(),
                    .reserved_term = answer.reserved_term(),
                    .waits_for = answer.waits_for()};
  if (!answer.has_log()) return standing;
  EtcdLog log{.end = {answer.term(), answer.index()},
              .identity = {answer.cluster_id(), answer.member_id()},
              .committed = answer.committed(),
              .current_term = answer.current_term()};
  for (const roll_call::Roster& roster : answer.rosters()) {
    log.rosters.emplace_back(roster.voters().begin(), roster.voters().end());
  }
  standing.log = std::move(log);
  return standing;
}

grpc::Status ToReply(const absl::Status& status) {
  if (status.ok()) return grpc::Status::OK;
  return {grpc::StatusCode::FAILED_PRECONDITION, std::string(status.message())};
}

template <typename Reply, typename Method>
absl::StatusOr<Reply> Call(const Credentials& tls, const std::string& member, Method method,
                           uint64_t term = 0) {
  const std::string address = PortsAbove(member, kPortsAboveEtcd);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 5s);
  roll_call::Question question;
  question.set_term(term);
  Reply reply;
  const auto stub = roll_call::Member::NewStub(tls.Connect(address));
  const grpc::Status status = (*stub.*method)(&context, question, &reply);
  if (status.ok()) return reply;
  switch (status.error_code()) {
    case grpc::StatusCode::FAILED_PRECONDITION:
      return absl::UnavailableError(fmt::format("{} says: {}", member, status.error_message()));
    case grpc::StatusCode::UNIMPLEMENTED:
      return absl::UnavailableError(
          fmt::format("{} runs a build that must hear from every member", member));
    default:
      return absl::UnavailableError(fmt::format("{} does not answer at {}", member, address));
  }
}

class Service : public roll_call::Member::Service {
 public:
  explicit Service(RollCall::Answers answers) : answers_(std::move(answers)) {}

  grpc::Status Stand(grpc::ServerContext*, const roll_call::Question*,
                     roll_call::Answer* answer) override {
    const absl::StatusOr<Standing> standing = answers_.standing();
    if (standing.ok()) Encode(*standing, *answer);
    return ToReply(standing.status());
  }

  grpc::Status Reserve(grpc::ServerContext*, const roll_call::Question* question,
                       roll_call::Done*) override {
    return ToReply(answers_.reserve(question->term()));
  }

  grpc::Status Interrupt(grpc::ServerContext*, const roll_call::Question* question,
                         roll_call::Done*) override {
    return ToReply(answers_.interrupt(question->term()));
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
  auto call = std::make_unique<RollCall>(tls);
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

RollCall::Roll RollCall::Ask(std::span<const std::string> members) const {
  // All at once, since each that is silent takes the whole deadline.
  std::vector<std::future<absl::StatusOr<roll_call::Answer>>> answers;
  for (const std::string& member : members) {
    answers.push_back(std::async(std::launch::async, [&] {
      return Call<roll_call::Answer>(tls_, member, &roll_call::Member::Stub::Stand);
    }));
  }
  Roll roll;
  for (size_t i = 0; i < members.size(); ++i) {
    if (const absl::StatusOr<roll_call::Answer> answer = answers[i].get(); answer.ok()) {
      roll.heard.push_back(members[i]);
      roll.standings.push_back(Decode(*answer));
    } else {
      roll.silence.emplace_back(answer.status().message());
    }
  }
  return roll;
}

absl::Status RollCall::Reserve(std::span<const std::string> members, uint64_t term) const {
  for (const std::string& member : members) {
    RETURN_IF_ERROR(
        Call<roll_call::Done>(tls_, member, &roll_call::Member::Stub::Reserve, term).status());
  }
  return absl::OkStatus();
}

absl::Status RollCall::Interrupt(std::span<const std::string> members, uint64_t term) const {
  for (const std::string& member : members) {
    RETURN_IF_ERROR(
        Call<roll_call::Done>(tls_, member, &roll_call::Member::Stub::Interrupt, term).status());
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
