// A capture listens to a replay, so the cluster itself is never tapped, and pays nothing until
// somebody wants to know.

#include "base/size.h"
#include "cluster/shape.h"
#include "host/api/api.h"
#include "host/api/past.h"
#include "host/api/views.h"
#include "host/rpc/errors.h"
#include "host/rpc/stream_slots.h"

namespace coppice::api {
namespace {

void AppendWords(std::initializer_list<uint32_t> words, std::string& pcap) {
  pcap += AsText(std::as_bytes(std::span(words)));
}

std::string PcapHeader() {
  constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
  constexpr uint32_t kVersion = 2 | 4 << 16;
  constexpr uint32_t kLongestFrame = 256_KiB;
  constexpr uint32_t kEthernet = 1;
  std::string header;
  AppendWords({kNanosecondMagic, kVersion, 0, 0, kLongestFrame, kEthernet}, header);
  return header;
}

void AppendRecord(const engine::TappedFrame& frame, uint64_t epoch_seconds, std::string& pcap) {
  const auto seconds = static_cast<uint32_t>(epoch_seconds + frame.instant_ns() / 1'000'000'000);
  const auto nanoseconds = static_cast<uint32_t>(frame.instant_ns() % 1'000'000'000);
  const auto bytes = static_cast<uint32_t>(frame.bytes().size());
  AppendWords({seconds, nanoseconds, bytes, bytes}, pcap);
  pcap += frame.bytes();
}

uint64_t CaptureStartNs(const v1::CaptureRequest& request, const Past& past, uint64_t to_ns) {
  if (request.has_from_ns()) return request.from_ns();
  const uint64_t kept_ns = to_ns - past.earliest().instant_ns();
  return to_ns - (request.has_last_ns() ? std::min(request.last_ns(), kept_ns) : kept_ns);
}

}  // namespace

absl::Status Capture(const StateParts& host, const v1::CaptureRequest& request,
                     const Writer<v1::CaptureChunk>& write, Call& call) {
  const auto slot = host.exports.Take(call);
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  engine::Tap tap;
  if (!request.machine().empty()) {
    ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
    ASSIGN_OR_RETURN(const uint32_t machine, MachineIndex(node, request.machine()));
    tap.set_machine(machine);
  }
  ASSIGN_OR_RETURN(const Past past, Past::Of(host, cluster));
  tree::Position until = past.now();
  if (request.has_to_ns()) {
    ASSIGN_OR_RETURN(until, past.Find(request.to_ns()));
  }
  const uint64_t to_ns = until.instant_ns();
  const uint64_t from_ns = CaptureStartNs(request, past, to_ns);
  if (from_ns > to_ns) {
    return Refuse(v1::Error::INVALID_REQUEST, "a capture cannot start at {} s and end at {} s",
                  FormatInstant(from_ns), FormatInstant(to_ns));
  }
  // A replay may have to stop up to a window late, and no frame must be passed over.
  const uint64_t lead_ns = std::min<uint64_t>(kMaxWindow.count(), from_ns);
  const auto is_awaited = [&] { return !call.abandoned(); };
  ASSIGN_OR_RETURN(
      const LoadedCut start,
      past.Revisit(std::max(from_ns - lead_ns, std::min(from_ns, past.earliest().instant_ns())),
                   is_awaited));
  ASSIGN_OR_RETURN(const auto inputs, past.InputsBetween(start.position, until));

  v1::CaptureChunk chunk;
  chunk.set_pcap(PcapHeader());
  chunk.set_to_ns(from_ns);
  const Replayer::Goal goal = {.life = cluster->life(), .until = until, .still_wanted = is_awaited};
  const auto send = [&](const engine::Reply& heard) {
    chunk.set_from_ns(chunk.to_ns());
    chunk.set_to_ns(std::clamp(heard.position().instant_ns(), from_ns, to_ns));
    for (const engine::TappedFrame& frame : heard.tapped()) {
      if (frame.instant_ns() < from_ns || frame.instant_ns() >= to_ns) continue;
      AppendRecord(frame, start.taken.epoch_seconds(), *chunk.mutable_pcap());
      chunk.set_frames(chunk.frames() + 1);
    }
    if (!write(chunk)) return absl::CancelledError("the client has gone");
    chunk.clear_pcap();
    chunk.clear_frames();
    return absl::OkStatus();
  };
  absl::Status status = host.replayer.Listen(goal, start, inputs, tap, send);
  if (!absl::IsDataLoss(status)) return status;
  // Nothing keeps its inputs from being collected, if what the cluster retains has moved on.
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(const Past left, Past::Of(host, cluster));
  if (tree::KeyOf(left.earliest()) <= tree::KeyOf(start.position)) return status;
  return Refuse(v1::Error::INVALID_REQUEST,
                "cluster {} was checkpointed during the capture, and now retains its history only "
                "from {} s. Capture from there, or give new clusters a longer history",
                cluster->id(), FormatInstant(left.earliest().instant_ns()));
}

}  // namespace coppice::api
