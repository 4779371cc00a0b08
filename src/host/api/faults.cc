// Faults. A client names machines, and a cluster takes an input that numbers them.

#include <cmath>

#include "cluster/port.h"
#include "host/api/api.h"
#include "host/api/group_calls.h"
#include "host/api/request_ids.h"
#include "host/api/views.h"
#include "host/rpc/errors.h"
#include "machine/devices/data_disks.h"

namespace coppice::api {
namespace {

using Names = google::protobuf::RepeatedPtrField<std::string>;
using Members = MemberSet;

// They are looked up for each cluster of a request, on the daemon's loop.
constexpr size_t kMaxNames = 128;

Members AllOf(const tree::Node& node) { return SetOfFirst(node.machines_size()); }

absl::StatusOr<Members> Named(const tree::Node& node, const Names& names) {
  Members members = 0;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const uint32_t index, MachineIndex(node, name));
    members |= SetOfMember(static_cast<int>(index));
  }
  return members;
}

void Choose(Members sources, Members targets, bool one_way, Input::SetLinks& links) {
  for (int i = 0; i < links.targets_size(); ++i) {
    Members chosen = links.targets(i);
    if (sources >> i & 1) chosen |= targets;
    if (targets >> i & 1 && !one_way) chosen |= sources;
    links.set_targets(i, chosen & ~SetOfMember(i));
  }
}

absl::Status Choose(const tree::Node& node, const v1::Fault::Ends& ends, Input::SetLinks& links) {
  ASSIGN_OR_RETURN(const Members sources, Named(node, ends.sources()));
  ASSIGN_OR_RETURN(const Members targets, Named(node, ends.targets()));
  Choose(sources != 0 ? sources : AllOf(node), targets != 0 ? targets : AllOf(node) & ~sources,
         ends.one_way(), links);
  return absl::OkStatus();
}

absl::Status Choose(const tree::Node& node, const v1::Fault::Partition& partition,
                    Input::SetLinks& links) {
  Members earlier = 0;
  for (const v1::Fault::Machines& names : partition.sides()) {
    ASSIGN_OR_RETURN(const Members side, Named(node, names.names()));
    if (side == 0 || (side & earlier) != 0) {
      return Refuse(v1::Error::INVALID_REQUEST,
                    "each side of a partition needs a machine, and a machine can be on only one");
    }
    Choose(earlier, side, partition.one_way(), links);
    earlier |= side;
  }
  if (partition.sides_size() == 1) {
    Choose(earlier, AllOf(node) & ~earlier, partition.one_way(), links);
  }
  return absl::OkStatus();
}

absl::Status Translate(const tree::Node& node, const v1::Fault& fault, Input::SetLinks& links) {
  links.mutable_targets()->Resize(node.machines_size(), 0);
  switch (fault.kind_case()) {
    case v1::Fault::kPartition:
      links.set_partition(true);
      return Choose(node, fault.partition(), links);
    case v1::Fault::kDelay:
      if (std::cmp_greater(fault.delay().delay_ns(), LinkFault::kMaxDelay.count())) {
        return Refuse(v1::Error::INVALID_REQUEST,
                      "cannot delay a link by {} s: the most is an hour. Partition it instead",
                      fault.delay().delay_ns() / 1'000'000'000);
      }
      links.set_delay_ns(fault.delay().delay_ns());
      return Choose(node, fault.delay().links(), links);
    case v1::Fault::kDrop:
      if (const double rate = fault.drop().rate(); std::isnan(rate) || rate < 0 || rate > 1) {
        return Refuse(v1::Error::INVALID_REQUEST,
                      "cannot drop frames at a rate of {}: give a fraction from 0 to 1", rate);
      }
      links.set_loss_ppm(std::lround(fault.drop().rate() * LinkFault::kAllLost));
      return Choose(node, fault.drop().links(), links);
    case v1::Fault::kHeal: links.set_heal(true); return Choose(node, fault.heal(), links);
    default: return Refuse(v1::Error::INVALID_REQUEST, "the request has no fault");
  }
}

size_t CountNames(const v1::Fault& fault) {
  size_t count = 0;
  for (const v1::Fault::Machines& side : fault.partition().sides()) count += side.names_size();
  for (const auto* ends : {&fault.delay().links(), &fault.drop().links(), &fault.heal()}) {
    count += ends->sources_size() + ends->targets_size();
  }
  return count;
}

absl::Status Translate(const v1::Fault::Disk& fault, Input::SetDisk& disk) {
  if (!DataDisk::IsName(fault.name())) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "no disk has such a name. See the environment's `disks`");
  }
  disk.set_name(fault.name());
  switch (fault.change_case()) {
    case v1::Fault::Disk::kFailures:
      for (const double rate : {fault.failures().reads(), fault.failures().writes()}) {
        if (rate >= 0 && rate <= 1) continue;
        return Refuse(v1::Error::INVALID_REQUEST,
                      "cannot fail requests at a rate of {}: give a fraction from 0 to 1", rate);
      }
      disk.mutable_failures()->set_reads_ppm(
          std::lround(fault.failures().reads() * DiskFault::kAllFail));
      disk.mutable_failures()->set_writes_ppm(
          std::lround(fault.failures().writes() * DiskFault::kAllFail));
      return absl::OkStatus();
    case v1::Fault::Disk::kDelayNs:
      if (std::cmp_greater(fault.delay_ns(), DiskFault::kMaxDelay.count())) {
        return Refuse(v1::Error::INVALID_REQUEST, "a disk can be slowed by an hour at most");
      }
      disk.set_delay_ns(fault.delay_ns());
      return absl::OkStatus();
    case v1::Fault::Disk::kRoomBytes:
      disk.set_room_bytes(fault.room_bytes());
      return absl::OkStatus();
    case v1::Fault::Disk::kHeal: disk.set_heal(true); return absl::OkStatus();
    default: return Refuse(v1::Error::INVALID_REQUEST, "the request has no fault");
  }
}

// Null unless the fault is one of those that act on one machine.
const std::string* TranslateForMachine(const v1::Fault& fault, Input& input) {
  switch (fault.kind_case()) {
    case v1::Fault::kCrash: input.mutable_crash(); return &fault.crash();
    case v1::Fault::kDestroy: input.mutable_crash()->set_destroy(true); return &fault.destroy();
    case v1::Fault::kReboot: input.mutable_reset(); return &fault.reboot();
    case v1::Fault::kRescue: input.mutable_reset()->set_rescue(true); return &fault.rescue();
    case v1::Fault::kReimage: input.mutable_reset()->set_reimage(true); return &fault.reimage();
    case v1::Fault::kSkew:
      input.mutable_shift_clock()->set_by_ns(fault.skew().by_ns());
      return &fault.skew().machine();
    case v1::Fault::kDisk: return &fault.disk().machine();
    default: return nullptr;
  }
}

absl::StatusOr<Input> InputFor(const tree::Node& node, const v1::Fault& fault) {
  if (const size_t names = CountNames(fault); names > kMaxNames) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "the fault names {} machines, and the most is {}. Name each once", names,
                  kMaxNames);
  }
  Input input;
  if (const std::string* name = TranslateForMachine(fault, input)) {
    ASSIGN_OR_RETURN(const uint32_t machine, MachineIndex(node, *name));
    input.set_machine(machine);
    if (fault.has_disk()) RETURN_IF_ERROR(Translate(fault.disk(), *input.mutable_set_disk()));
    return input;
  }
  if (fault.has_jump_ns()) {
    if (std::cmp_greater(fault.jump_ns(), kMostClockLead.count())) {
      return Refuse(v1::Error::INVALID_REQUEST, "the clocks can jump by 100 years at most");
    }
    input.mutable_shift_clock()->set_by_ns(static_cast<int64_t>(fault.jump_ns()));
    input.mutable_shift_clock()->set_of_all(true);
    return input;
  }
  RETURN_IF_ERROR(Translate(node, fault, *input.mutable_set_links()));
  if (!fault.has_heal() && std::ranges::max(input.set_links().targets()) == 0) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "that names no link of cluster {}. Name different machines for the two ends",
                  node.id());
  }
  return input;
}

}  // namespace

absl::Status CheckFault(const TreeParts& host, const v1::InjectRequest& request) {
  for (const tree::ClusterId& id : request.clusters()) {
    const absl::StatusOr<tree::Node> node = host.journal.Get(id);
    if (node.ok()) RETURN_IF_ERROR(InputFor(*node, request.fault()).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::InjectReply> Inject(const ClusterParts& host, const v1::InjectRequest& request,
                                       const Call& call) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  const auto turn = host.requests.Take(request.request_id());
  ASSIGN_OR_RETURN(const OwnersPart part, OwnersPart::Open(host, request, call));
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  RETURN_IF_ERROR(part.Admit());

  std::vector<absl::Status> outcomes(part.clusters().size());
  std::vector<Recorder::Delivery> deliveries;
  for (size_t i = 0; i < outcomes.size(); ++i) {
    const LoadedClusterPtr& cluster = part.clusters()[i];
    const absl::StatusOr<tree::Node> node = host.journal.Get(cluster->id());
    outcomes[i] = node.status();
    if (!node.ok()) continue;
    ASSIGN_OR_RETURN(Input input, InputFor(*node, request.fault()));
    deliveries.push_back({cluster, part.KeyIn(*cluster), std::move(input), part.digest()});
  }
  const auto taken = host.recorder.Give(std::move(deliveries), &call.attempt());
  if (!taken.ok()) return part.Fail(taken.status());
  for (size_t given = 0; absl::Status & outcome : outcomes) {
    if (outcome.ok()) outcome = (*taken)[given++];
  }
  // A fault that a fork has was given, even if none of the clusters is left.
  const absl::Status status = part.Conclude(outcomes);
  if (!absl::IsNotFound(status) || !part.LivesOnInFork()) RETURN_IF_ERROR(status);
  return v1::InjectReply();
}

absl::StatusOr<v1::LinksReply> Links(const ClusterParts& host, const v1::LinksRequest& request,
                                     const Call& call) {
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  engine::Request read;
  read.mutable_read_links()->set_cluster(cluster->engine_id());
  engine::Reply found;
  // At once, since later events add to the log's counts.
  const auto correct = [&](const engine::Reply& reply) {
    found = reply;
    for (engine::Links::Link& link : *found.mutable_links()->mutable_links()) {
      const uint64_t lost = std::min(
          link.delivered(), cluster->tasks().MiscountedFrames(link.source(), link.target()));
      link.set_delivered(link.delivered() - lost);
      link.set_dropped(link.dropped() + lost);
    }
  };
  RETURN_IF_ERROR(cluster->Call(std::move(read), correct).status());
  cluster->Reached(ToRecord(found.links().position()));
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));

  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  v1::LinksReply reply;
  for (const engine::Links::Link& from : found.links().links()) {
    if (std::cmp_greater_equal(std::max(from.source(), from.target()), node.machines_size())) {
      return absl::InternalError("the engine told of a link that the cluster lacks");
    }
    v1::LinksReply::Link& link = *reply.add_links();
    link.set_source(node.machines(static_cast<int>(from.source())));
    link.set_target(node.machines(static_cast<int>(from.target())));
    link.set_partitioned(from.partitioned());
    link.set_delay_ns(from.delay_ns());
    link.set_loss(static_cast<double>(from.loss_ppm()) / LinkFault::kAllLost);
    link.set_sent(from.sent());
    link.set_delivered(from.delivered());
    link.set_in_flight(from.in_flight());
    link.set_dropped(from.dropped());
  }
  return reply;
}

}  // namespace coppice::api
