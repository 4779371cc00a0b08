// Requests that make, hash, compare or store a cut. They involve no running cluster.

#include <algorithm>
#include <array>

#include "cluster/gateway.h"
#include "cluster/planted_bugs.h"
#include "engine/blob_client.h"
#include "engine/engine.h"
#include "pages/hash.h"

namespace coppice {
namespace {

absl::StatusOr<StateFiles> Open(Pager& pager, const std::string& checkpoint) {
  const std::optional<Hash> hash = HashFromBytes(checkpoint);
  if (!hash) return absl::InvalidArgumentError("a checkpoint's name is 32 bytes long");
  return pager.Open(*hash);
}

// An empty tree if there is no such file.
PageTree TreeNamed(Pool& pool, const StateFiles& files, const std::string& name) {
  const auto file = files.find(name);
  return file == files.end() ? PageTree(pool, 0) : TreeOf(pool, file->second);
}

}  // namespace

Engine::Reply Engine::Boot(const engine::Boot& request) {
  ASSIGN_OR_RETURN(const StateFiles files, Open(pager_, request.image()));
  const Image image = {.kernel = TreeNamed(pool_, files, "kernel"),
                       .initramfs = TreeNamed(pool_, files, "initramfs"),
                       .disk = TreeNamed(pool_, files, "disk"),
                       .architecture = ArchitectureOf(request.config())};
  ASSIGN_OR_RETURN(Cut cut, PowerOn(image, request.config()));
  return KeepCut(request.cut(), std::move(cut), 0);
}

Engine::Reply Engine::AddGateway(const HeldCut& from, const engine::AddGateway& request) {
  Cut cut = from.cut;
  RETURN_IF_ERROR(coppice::AddGateway(cut, {request.programs().begin(), request.programs().end()},
                                      request.rules()));
  return KeepCut(request.cut(), std::move(cut), from.position.input_count());
}

Engine::Reply Engine::Load(const engine::Load& request) {
  ASSIGN_OR_RETURN(StateFiles files, Open(pager_, request.checkpoint()));
  if (request.is_diff()) {
    ASSIGN_OR_RETURN(files, pager_.ApplyDiff(std::move(files), scheduler_.slots()));
  }
  ASSIGN_OR_RETURN(Cut cut, CutFromStateFiles(files));
  CrashLoaderIfPlantedAndAsked(cut);
  if (!request.spare().empty()) RETURN_IF_ERROR(AddSpare(cut, request.spare()));
  ReplayCost cost;
  cost.Add(std::chrono::nanoseconds(request.replay_cost_ns()));
  return KeepCut(request.cut(), std::move(cut), request.input_count(), std::move(cost));
}

Engine::Reply Engine::KeepCut(uint64_t id, Cut cut, uint64_t input_count, ReplayCost cost) {
  RETURN_IF_ERROR(cuts_.CheckUnused(id));
  engine::Reply reply;
  for (size_t i = 0; i < cut.machine_count(); ++i) reply.add_machines(cut.members[i].name);
  reply.set_memory_bytes(MemoryBytes(cut));
  reply.set_epoch_seconds(cut.epoch_seconds);
  reply.set_machine_version(cut.version());
  reply.set_architecture(static_cast<uint32_t>(cut.architecture()));
  // The released version's monitor has noted every agent's greeting.
  reply.set_is_of_draft(cut.version() == kVersionWithDraft && cut.instant > GuestTime() &&
                        std::ranges::all_of(cut.members, [](const Cut::Member& member) {
                          return member.agent.monitor.state().ByteSizeLong() == 0;
                        }));
  engine::Position& position = *reply.mutable_position();
  position.set_instant_ns(ToNs(cut.instant));
  position.set_input_count(input_count);
  position.set_fingerprint(Cluster(cut).Fingerprint());
  cuts_.Add(id, cuts_.Adopt(
                    std::make_unique<HeldCut>(HeldCut{std::move(cut), position, std::move(cost)})));
  return reply;
}

// A guest that scans its heap would otherwise wait for a hundred pages, one by one, within a step.
// Every fork and command of its cluster would wait with it.
Engine::Reply Engine::Warm(const HeldCut& held, const engine::Warm& request) {
  // A guess about all of it must not crowd out what is in use.
  Pager::Warming how = {
      .limit_bytes = budget_.limit_bytes() / 4,
      .threads = static_cast<size_t>(std::min(scheduler_.slots(), BlobClient::kBulkReaders))};
  if (request.part() == engine::Warm::ITS_OWN) {
    how.limit_bytes = LimitForGuesses();
    how.max_parents = 1;
    how.max_pages = budget_.limit_bytes() / 32 / kPageBytes;
  } else if (request.part() == engine::Warm::ALL_AHEAD) {
    // Each of these threads keeps one of the daemon's busy too.
    how.threads = std::clamp<size_t>(scheduler_.slots() / 4, 1, how.threads);
    how.before_batch = [this] { scheduler_.GiveWayToBoosted(); };
  }
  std::vector<const PageTree*> trees;
  trees.reserve(held.cut.members.size());
  for (const Cut::Member& member : held.cut.members) trees.push_back(&member.machine.memory);
  pager_.Warm(trees, how);
  return engine::Reply();
}

// No allowance covers a guess, so it must fit in the budget's margin.
uint64_t Engine::LimitForGuesses() const {
  if (budget_.excess_bytes() > 0) return 0;
  return std::max(pool_.used_bytes() + budget_.limit_bytes() / 32, budget_.limit_bytes() / 2);
}

// A host that is short of memory would only evict something else for these.
void Engine::ReadAhead(std::vector<HeldNode>&& nodes) {
  constexpr int kMaxRegionsToRead = 24;
  if (regions_to_read_ >= kMaxRegionsToRead || budget_.RoomForGuesses() == 0) return;
  ++regions_to_read_;
  reading_ahead_.Post([this, nodes = std::move(nodes)]() mutable {
    pager_.Warm(
        std::move(nodes),
        {.limit_bytes = LimitForGuesses(), .threads = 2, .batch_blobs = 256, .reads_ahead = true});
    --regions_to_read_;
  });
}

Engine::Reply Engine::Save(const HeldCut& held) {
  const Scheduler::OutsideWork saving(scheduler_);
  const StateFiles files = ToStateFiles(held.cut);
  // Recording a checkpoint gives up the history that could recompute it.
  if (const absl::Status loaded = CutFromStateFiles(files).status(); !loaded.ok()) {
    return absl::InternalError("its checkpoint could not be loaded again, so none is made: " +
                               std::string(loaded.message()));
  }
  ASSIGN_OR_RETURN(const Hash checkpoint, pager_.Save(files));
  held.replay_cost.NoteSaved();
  engine::Reply reply;
  reply.set_machine_version(held.cut.version());
  reply.set_architecture(static_cast<uint32_t>(held.cut.architecture()));
  reply.mutable_saved()->set_checkpoint(std::string(HashBytes(checkpoint)));
  return reply;
}

Engine::Reply Engine::Spill(const HeldCut& held) {
  const Scheduler::OutsideWork saving(scheduler_);
  RETURN_IF_ERROR(pager_.Spill(ToStateFiles(held.cut)));
  return engine::Reply();
}

absl::StatusOr<StateFiles> Engine::MakeDiff(const HeldCut& held,
                                            const engine::Share::Diff& request) {
  // A later diff sends these pages again, and a load needs room for them all at once.
  const uint64_t max_bytes = std::min(384_MiB, budget_.limit_bytes() / 16);
  ASSIGN_OR_RETURN(const StateFiles base, Open(pager_, request.base()));
  ASSIGN_OR_RETURN(const StateFiles dictionary, Open(pager_, request.dictionary()));
  auto holder = std::make_unique<HeldCut>(held);
  holder->diff = pager_.MakeDiff(ToStateFiles(held.cut), base, dictionary, max_bytes / kPageBytes);
  StateFiles diff = holder->diff;
  RETURN_IF_ERROR(cuts_.CheckUnused(request.holder()));
  cuts_.Add(request.holder(), cuts_.Adopt(std::move(holder)));
  return diff;
}

Engine::Reply Engine::Share(const HeldCut& held, const engine::Share& request) {
  ASSIGN_OR_RETURN(const StateFiles files,
                   request.has_diff() ? MakeDiff(held, request.diff()) : ToStateFiles(held.cut));
  ASSIGN_OR_RETURN(Pager::Shared made,
                   pager_.Share(files, request.background() ? 1 : scheduler_.slots()));
  if (request.urgent())
    reaper_.Post([replaced = std::move(made.replaced)]() mutable { replaced = nullptr; });
  engine::Reply reply;
  reply.set_machine_version(held.cut.version());
  engine::Shared& shared = *reply.mutable_shared();
  shared.set_checkpoint(std::string(HashBytes(made.checkpoint)));
  for (std::string& blob : made.loose) shared.add_loose(std::move(blob));
  shared.set_replay_cost_ns(held.replay_cost.cost().count());
  return reply;
}

Engine::Reply Engine::Peek(const engine::Peek& request) {
  engine::Reply reply;
  for (std::string& blob : pager_.Peek(HashesFromBytes(request.hashes()))) {
    reply.mutable_peeked()->add_blobs(std::move(blob));
  }
  return reply;
}

Engine::Reply Engine::Digest(const HeldCut& held) {
  engine::Reply reply;
  reply.mutable_digest()->set_sha256(
      std::string(HashBytes(coppice::Digest(ToStateFiles(held.cut)))));
  return reply;
}

// The journal keeps these, so what is hashed here can never change.
Engine::Reply Engine::DigestDisk(const HeldCut& held, const engine::DigestDisk& request) {
  if (request.machine() >= held.cut.members.size()) {
    return absl::InvalidArgumentError("the cut has no such machine");
  }
  const PageTree& disk = held.cut.members[request.machine()].machine.disk;
  std::vector<Hash> hashes;
  std::array<std::byte, kPageBytes> buffer;
  for (const engine::DigestDisk::Range& range : request.ranges()) {
    uint64_t offset = range.offset_bytes();
    if (offset > disk.size_bytes() || range.size_bytes() > disk.size_bytes() - offset) {
      return absl::InvalidArgumentError("a range goes past the end of the disk");
    }
    for (const uint64_t end = offset + range.size_bytes(); offset < end;) {
      const uint64_t size = std::min(end - offset, kPageBytes - offset % kPageBytes);
      if (size == kPageBytes) {
        // The tree remembers this, unless the page has been written since it was last hashed.
        hashes.push_back(disk.PageHash(PageAt(offset)));
      } else {
        const std::span piece = std::span(buffer).first(size);
        disk.Read(offset, piece);
        hashes.push_back(Sha256(piece));
      }
      offset += size;
    }
  }
  engine::Reply reply;
  reply.mutable_digest()->set_sha256(
      std::string(HashBytes(Sha256(std::as_bytes(std::span(hashes))))));
  return reply;
}

Engine::Reply Engine::Diff(const HeldCut& left, const HeldCut& right) {
  engine::Reply reply;
  engine::Differences& differences = *reply.mutable_differences();
  for (const FileDifference& found :
       coppice::Diff(ToStateFiles(left.cut), ToStateFiles(right.cut))) {
    engine::Differences::File& file = *differences.add_files();
    file.set_name(found.name);
    file.set_differing_pages(found.differing_pages);
    file.set_first_offset_bytes(found.first_offset_bytes);
  }
  return reply;
}

}  // namespace coppice
