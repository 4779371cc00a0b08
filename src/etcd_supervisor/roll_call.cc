#include "etcd_supervisor/roll_call.h"

#include <future>

#include "coppice/roll_call.grpc.pb.h"
#include "tree/daemon.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr int kPortsAboveEtcd = 2;
constexpr char kSlowPayload[] = "coppice.roll_call.slow";

void Encode(const ElectionState& election_state, roll_call::Answer& answer) {
  answer.set_takes_part(election_state.takes_part);
  answer.set_reserved_term(election_state.reserved_term);
  answer.set_waits_for(election_state.waits_for);
  answer.set_founding_token(election_state.founding_token);
  answer.set_has_own_etcd(true);
  answer.set_damage(election_state.damage);
  answer.set_is_damaged(election_state.is_damaged);
  answer.set_is_restored(election_state.is_restored);
  answer.set_retired_term(election_state.retired_end.term);
  answer.set_retired_index(election_state.retired_end.index);
  answer.set_makes_progress(election_state.makes_progress);
  answer.mutable_set_aside()->Assign(election_state.set_aside.begin(),
                                     election_state.set_aside.end());
  if (!election_state.log) return;
  answer.mutable_terms()->insert(election_state.log->terms.begin(),
                                 election_state.log->terms.end());
  answer.set_current_term(election_state.log->current_term);
  answer.set_has_log(true);
  answer.set_needs_no_snapshot(election_state.log->needs_no_snapshot);
  answer.set_fleet_token(election_state.log->fleet.token);
  answer.set_is_on_every_disk(election_state.log->fleet.is_on_every_disk);
  answer.set_term(election_state.log->end.term);
  answer.set_index(election_state.log->end.index);
  answer.set_cluster_id(election_state.log->identity.cluster);
  answer.set_member_id(election_state.log->identity.member);
  answer.set_committed(election_state.log->committed);
  for (const Voters& voters : election_state.log->rosters) {
    answer.add_rosters()->mutable_voters()->insert(voters.begin(), voters.end());
  }
}

ElectionState Decode(const roll_call::Answer& answer) {
  ElectionState election_state{.takes_part = answer.takes_part(),
                               .reserved_term = answer.reserved_term(),
                               .waits_for = answer.waits_for(),
                               .founding_token = answer.founding_token(),
                               .makes_progress = answer.makes_progress(),
                               .set_aside = {answer.set_aside().begin(), answer.set_aside().end()},
                               .damage = answer.damage(),
                               .is_restored = answer.is_restored(),
                               .is_damaged = answer.is_damaged(),
                               .retired_end = {answer.retired_term(), answer.retired_index()}};
  if (!answer.has_log()) return election_state;
  EtcdLog log{.end = {answer.term(), answer.index()},
              .identity = {answer.cluster_id(), answer.member_id()},
              .committed = answer.committed(),
              .current_term = answer.current_term(),
              .terms = {answer.terms().begin(), answer.terms().end()},
              .fleet = {answer.fleet_token(), answer.is_on_every_disk()},
              .needs_no_snapshot = answer.needs_no_snapshot()};
  for (const roll_call::Roster& roster : answer.rosters()) {
    log.rosters.emplace_back(roster.voters().begin(), roster.voters().end());
  }
  election_state.log = std::move(log);
  return election_state;
}

grpc::Status ToReply(const absl::Status& status) {
  if (status.ok()) return grpc::Status::OK;
  return {grpc::StatusCode::FAILED_PRECONDITION, std::string(status.message())};
}

roll_call::Question About(uint64_t term, bool all_are_heard = false) {
  roll_call::Question question;
  question.set_term(term);
  question.set_all_are_heard(all_are_heard);
  return question;
}

template <typename Reply, typename Method, typename Question = roll_call::Question>
absl::StatusOr<Reply> Call(const Credentials& tls, const std::string& member, Method method,
                           const Question& question = {}, std::chrono::seconds timeout = 5s) {
  const std::string address = PortsAbove(member, kPortsAboveEtcd);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  Reply reply;
  const std::shared_ptr<grpc::Channel> channel = tls.Connect(address);
  const auto stub = roll_call::Member::NewStub(channel);
  const grpc::Status status = (*stub.*method)(&context, question, &reply);
  if (status.ok()) return reply;
  // The channel is new, so only a supervisor that runs can have finished its handshake.
  if (status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED &&
      channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY) {
    absl::Status slow = absl::UnavailableError(fmt::format(
        "{} runs, but is slow to answer, as when its log is long or its disk is slow", member));
    slow.SetPayload(kSlowPayload, {});
    return slow;
  }
  return absl::UnavailableError(status.error_code() == grpc::StatusCode::FAILED_PRECONDITION
                                    ? fmt::format("{} says: {}", member, status.error_message())
                                    : fmt::format("{} does not answer at {}", member, address));
}

class Service : public roll_call::Member::Service {
 public:
  Service(RollCall::Answers answers, TlsListener& listener)
      : answers_(std::move(answers)), listener_(listener) {}

  grpc::Status Stand(grpc::ServerContext* context, const roll_call::Question*,
                     roll_call::Answer* answer) override {
    listener_.NoteCallFrom(context->peer());
    const absl::StatusOr<ElectionState> election_state = answers_.election_state();
    if (election_state.ok()) Encode(*election_state, *answer);
    return ToReply(election_state.status());
  }

  grpc::Status Reserve(grpc::ServerContext* context, const roll_call::Question* question,
                       roll_call::Done*) override {
    listener_.NoteCallFrom(context->peer());
    return ToReply(answers_.reserve(question->term(), question->all_are_heard()));
  }

  grpc::Status Interrupt(grpc::ServerContext* context, const roll_call::Question* question,
                         roll_call::Done*) override {
    listener_.NoteCallFrom(context->peer());
    return ToReply(answers_.interrupt(question->term()));
  }

  grpc::Status AllowRemoval(grpc::ServerContext* context, const roll_call::Removal* removal,
                            roll_call::Done*) override {
    listener_.NoteCallFrom(context->peer());
    return ToReply(answers_.allow_removal(removal->remover_id(), removal->removed_id()));
  }

  grpc::Status Copy(grpc::ServerContext* context, const roll_call::Stretch* stretch,
                    roll_call::Entries* reply) override {
    listener_.NoteCallFrom(context->peer());
    const absl::StatusOr<std::vector<std::string>> entries =
        answers_.copy(stretch->after_index(), {stretch->last_term(), stretch->last_index()});
    if (entries.ok()) reply->mutable_entries()->Assign(entries->begin(), entries->end());
    return ToReply(entries.status());
  }

  grpc::Status CopySnapshot(grpc::ServerContext* context, const roll_call::SnapshotOffset* offset,
                            roll_call::SnapshotPart* reply) override {
    listener_.NoteCallFrom(context->peer());
    const absl::StatusOr<EtcdSnapshotPart> part = answers_.copy_snapshot(offset->offset_bytes());
    if (!part.ok()) return ToReply(part.status());
    reply->set_term(part->last.term);
    reply->set_index(part->last.index);
    reply->set_file(part->file);
    reply->set_head(part->head);
    reply->set_bytes(part->bytes);
    return grpc::Status::OK;
  }

 private:
  RollCall::Answers answers_;
  TlsListener& listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RollCall>> RollCall::Listen(const std::string& address,
                                                           const Credentials& tls,
                                                           Answers answers) {
  const std::string own = PortsAbove(address, kPortsAboveEtcd);
  RETURN_IF_ERROR(CheckAddressIsFree(own));
  auto call = std::make_unique<RollCall>(tls);
  grpc::ServerBuilder builder;
  absl::StatusOr<std::unique_ptr<TlsListener>> listener = TlsListener::Open(own, tls, builder);
  RETURN_IF_ERROR(WithContext(listener.status(), "Cannot listen on " + own));
  call->listener_ = *std::move(listener);
  call->service_ = std::make_unique<Service>(std::move(answers), *call->listener_);
  call->server_ = builder.RegisterService(call->service_.get()).BuildAndStart();
  if (call->server_ == nullptr) return absl::UnavailableError("Cannot listen on " + own);
  call->listener_->Start();
  return call;
}

bool RollCall::WasSlow(const absl::Status& call) {
  return call.GetPayload(kSlowPayload).has_value();
}

RollCall::RollCall(Credentials tls) : tls_(std::move(tls)) {}

RollCall::~RollCall() {
  if (server_ == nullptr) return;
  listener_->Stop();
  server_->Shutdown(std::chrono::system_clock::now());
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
    const absl::StatusOr<roll_call::Answer> answer = answers[i].get();
    if (answer.ok() && !answer->has_own_etcd()) {
      roll.silence.push_back(members[i] + " has yet to be restarted with this release");
    } else if (answer.ok()) {
      roll.heard.push_back(members[i]);
      roll.election_states.push_back(Decode(*answer));
    } else {
      roll.silence.emplace_back(answer.status().message());
      if (WasSlow(answer.status())) roll.slow.push_back(members[i]);
    }
  }
  return roll;
}

absl::Status RollCall::Reserve(std::span<const std::string> members, uint64_t term,
                               bool all_are_heard) const {
  absl::Status status;
  for (const std::string& member : members) {
    status.Update(Call<roll_call::Done>(tls_, member, &roll_call::Member::Stub::Reserve,
                                        About(term, all_are_heard))
                      .status());
  }
  return status;
}

absl::Status RollCall::Interrupt(std::span<const std::string> members, uint64_t term) const {
  for (const std::string& member : members) {
    RETURN_IF_ERROR(
        Call<roll_call::Done>(tls_, member, &roll_call::Member::Stub::Interrupt, About(term))
            .status());
  }
  return absl::OkStatus();
}

absl::Status RollCall::AllowRemoval(std::span<const std::string> members, uint64_t remover,
                                    uint64_t removed) const {
  roll_call::Removal removal;
  removal.set_remover_id(remover);
  removal.set_removed_id(removed);
  for (const std::string& member : members) {
    RETURN_IF_ERROR(
        Call<roll_call::Done>(tls_, member, &roll_call::Member::Stub::AllowRemoval, removal)
            .status());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> RollCall::Copy(const std::string& member, uint64_t after,
                                                        EtcdLogEnd last) const {
  roll_call::Stretch stretch;
  stretch.set_after_index(after);
  stretch.set_last_index(last.index);
  stretch.set_last_term(last.term);
  ASSIGN_OR_RETURN(
      const auto reply,
      Call<roll_call::Entries>(tls_, member, &roll_call::Member::Stub::Copy, stretch, 60s));
  return std::vector(reply.entries().begin(), reply.entries().end());
}

absl::StatusOr<EtcdSnapshotPart> RollCall::CopySnapshot(const std::string& member,
                                                        uint64_t offset_bytes) const {
  roll_call::SnapshotOffset offset;
  offset.set_offset_bytes(offset_bytes);
  ASSIGN_OR_RETURN(const auto reply,
                   Call<roll_call::SnapshotPart>(
                       tls_, member, &roll_call::Member::Stub::CopySnapshot, offset, 60s));
  return EtcdSnapshotPart{{reply.term(), reply.index()}, reply.file(), reply.head(), reply.bytes()};
}

}  // namespace coppice::tree
