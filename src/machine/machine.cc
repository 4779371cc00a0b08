#include "machine/machine.h"

#include <xxhash.h>

#include "base/invariant.h"
#include "machine/board.h"
#include "machine/boot.h"

namespace coppice {
namespace {

uint64_t NextActivityCycles(const auto& registers) {
  return std::min(registers.NextActivityCycles(),
                  std::max(registers.data_disks.NextDueCycles(), registers.now_cycles()));
}

}  // namespace

Machine::Machine(MachineState state, CodeCache* code_cache,
                 std::shared_ptr<const KernelCode> inherited)
    : outbox_(std::make_unique<Outbox>()),
      code_cache_(code_cache),
      behaviour_(state.version),
      inherited_(std::move(inherited)),
      body_(std::move(state)) {
  // Imported registers can hold an interrupt that was never routed, which would otherwise arrive
  // wherever a run happens to end. In any state that a machine has left, this changes nothing.
  std::visit([](auto& it) { it.RouteInterrupts(); }, mutable_state().registers);
}

Machine::Machine(Machine&&) noexcept = default;
Machine& Machine::operator=(Machine&&) noexcept = default;
Machine::~Machine() = default;

MachineState& Machine::mutable_state() {
  auto* bare = std::get_if<MachineState>(&body_);
  return bare ? *bare : std::get<std::unique_ptr<Board>>(body_)->state();
}

Board& Machine::board() {
  if (auto* bare = std::get_if<MachineState>(&body_)) {
    body_ = std::make_unique<Board>(std::move(*bare), *outbox_, code_cache_, behaviour_,
                                    std::move(inherited_));
  }
  return *std::get<std::unique_ptr<Board>>(body_);
}

void Machine::BehaveAs(MachineVersion version) {
  DropCaches();
  behaviour_ = version;
}

void Machine::DropCaches() {
  inherited_ = nullptr;
  if (cache_bytes() == 0) return;
  MachineState bare = std::move(board().state());
  body_ = std::move(bare);
}

uint64_t Machine::cache_bytes() const {
  const auto* board = std::get_if<std::unique_ptr<Board>>(&body_);
  return board != nullptr ? (*board)->cache_bytes() : 0;
}

MachineState Machine::Clone() { return cache_bytes() == 0 ? state() : board().Clone(); }

std::shared_ptr<const KernelCode> Machine::ListKernelCode() {
  return cache_bytes() == 0 ? inherited_ : board().ListKernelCode();
}

std::string Machine::AuditTlb() { return board().AuditTlb(); }

Stop Machine::RunUntil(GuestTime limit, uint64_t page_allowance) {
  INVARIANT(limit >= now());
  const uint64_t limit_cycles = ToNs(limit) * state().cycles_per_ns();
  const auto idle_to_limit = [&](auto& registers) {
    if (NextActivityCycles(registers) < limit_cycles) return false;
    if (registers.now_cycles() < limit_cycles) registers.IdleUntil(limit_cycles);
    return true;
  };
  if (std::visit(idle_to_limit, mutable_state().registers)) return Stop::kReachedLimit;
  return board().RunUntil(limit_cycles, page_allowance);
}

Outbox& Machine::outbox() { return *outbox_; }
Delivery Machine::DeliverFrame(std::string_view frame) { return board().DeliverFrame(frame); }
size_t Machine::DeliverToAgent(std::string_view bytes) { return board().DeliverToAgent(bytes); }
void Machine::Reseed(uint64_t seed) {
  const auto reseed = [&](auto& registers) {
    registers.random.Reseed(seed);
    if (!GenerationId::ExistsIn(version())) return;
    registers.generation_id.NoteReseed();
    registers.RouteInterrupts();
  };
  std::visit(reseed, mutable_state().registers);
}

void Machine::Stall(GuestDuration duration) {
  const auto stall = [&](auto& registers) {
    registers.StallUntil(registers.now_cycles() + duration.count() * registers.cycles_per_ns());
  };
  std::visit(stall, mutable_state().registers);
}

void Machine::SetDiskFault(std::string_view name, const DiskFault& fault) {
  DataDisk& disk = *mutable_state().data_disks().Find(name);
  disk.fault = fault;
  // What already waits does not wait longer than a new request would.
  if (disk.due_cycles == kNever) return;
  disk.due_cycles =
      std::min(disk.due_cycles, (ToNs(now()) + fault.delay_ns) * state().cycles_per_ns());
}

void Machine::SetDiskRoom(std::string_view name, std::optional<uint64_t> pages) {
  mutable_state().data_disks().Find(name)->set_room_pages(pages);
}

void Machine::Reset() { board().Reset(); }
void Machine::PowerOff() { board().PowerOff(); }

void Machine::RestoreDisk(const PageTree& contents) {
  PowerOff();
  WriteOverDisk(contents, mutable_state());
}

GuestTime Machine::now() const { return state().now(); }

GuestTime Machine::next_activity() const {
  const uint64_t cycles =
      std::visit([](auto& it) { return NextActivityCycles(it); }, state().registers);
  return cycles == kNever ? GuestTime::max() : GuestTimeFromNs(cycles / state().cycles_per_ns());
}

GuestDuration Machine::idle_time() const {
  return GuestDuration(std::visit([](auto& it) { return it.idle_cycles() / it.cycles_per_ns(); },
                                  state().registers));
}

Power Machine::power() const { return state().power(); }

uint64_t Machine::instructions_retired() const {
  return std::visit([](auto& it) { return it.now_cycles() - it.idle_cycles(); }, state().registers);
}

uint64_t Machine::fingerprint() const {
  const std::string_view bytes = state().register_bytes();
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  const std::string more = state().other_cpus_bytes().append(state().data_disks().bytes());
  return more.empty() ? hash : XXH3_64bits_withSeed(more.data(), more.size(), hash);
}

uint64_t Machine::pages_allocated() const {
  return state().memory.pages_allocated() + state().disk.pages_allocated();
}

}  // namespace coppice
