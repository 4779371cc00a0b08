#include "tree/roll_call.h"

#include <algorithm>

#include "base/fault_point.h"
#include "coppice/roll_call.grpc.pb.h"
#include "tree/daemon.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr int kPortsAboveEtcd = 2;

class Service : public roll_call::Member::Service {
 public:
  explicit Service(std::function<Standing()> standing) : standing_(std::move(standing)) {}

  grpc::Status Stand(grpc::ServerContext*, const roll_call::Question*,
                     roll_call::Answer* answer) override {
    const Standing standing = standing_();
    answer->set_takes_part(standing.takes_part);
    if (standing.log_end) {
      answer->set_has_log(true);
      answer->set_term(standing.log_end->term);
      answer->set_index(standing.log_end->index);
    }
    return grpc::Status::OK;
  }

 private:
  std::function<Standing()> standing_;
};

}  // namespace

bool IsBehind(const Standing& member, std::span<const Standing> others) {
  return std::ranges::any_of(others, [&](auto& other) { return other.log_end > member.log_end; });
}

bool MayResume(const Standing& member, std::span<const Standing> others) {
  if (!member.log_end) return false;
  if (!IsBehind(member, others) || BugPlanted("etcd.any_majority")) return true;
  const size_t others_behind = std::ranges::count_if(
      others, [&](const Standing& other) { return other.takes_part && IsBehind(other, others); });
  return 2 * (others_behind + 1) <= others.size() + 1;
}

absl::StatusOr<std::unique_ptr<RollCall>> RollCall::Listen(const std::string& address,
                                                           const Credentials& tls,
                                                           std::function<Standing()> standing) {
  const std::string own = PortsAbove(address, kPortsAboveEtcd);
  RETURN_IF_ERROR(CheckAddressIsFree(own));
  std::unique_ptr<RollCall> call(new RollCall(tls));
  call->service_ = std::make_unique<Service>(std::move(standing));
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

absl::StatusOr<std::vector<Standing>> RollCall::Ask(std::span<const std::string> members) const {
  std::vector<Standing> standings;
  for (const std::string& member : members) {
    const std::string address = PortsAbove(member, kPortsAboveEtcd);
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + 5s);
    roll_call::Answer answer;
    if (!roll_call::Member::NewStub(tls_.Connect(address))->Stand(&context, {}, &answer).ok()) {
      return absl::UnavailableError(fmt::format("{} does not answer", address));
    }
    Standing& standing = standings.emplace_back(Standing{.takes_part = answer.takes_part()});
    if (answer.has_log()) standing.log_end = {answer.term(), answer.index()};
  }
  return standings;
}

}  // namespace coppice::tree
