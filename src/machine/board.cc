#include "machine/board.h"

#include <utility>

#include "base/fault_point.h"
#include "machine/boot.h"
#include "machine/code_cache.h"
#include "machine/cpu/interpreter.h"

namespace coppice {
namespace {

constexpr size_t kMaxOutboxFrames = 1024;
constexpr size_t kMaxOutboxBytes = 1_MiB;

}  // namespace

Board::Board(MachineState state, Outbox& outbox, CodeCache* code_cache)
    : state_(std::move(state)),
      outbox_(outbox),
      code_cache_(code_cache),
      hart_(registers_.hart, state_.memory, *this, stalls_),
      block_(registers_.virtio[kBlockSlot], hart_.mmu(), state_.disk,
             registers_.disk_capacity_bytes),
      net_(registers_.virtio[kNetSlot], hart_.mmu(), registers_.hart, registers_.cycles_per_ns(),
           registers_.mac, outbox),
      rng_(registers_.virtio[kRngSlot], hart_.mmu(), registers_.random),
      balloon_(registers_.virtio[kBalloonSlot], hart_.mmu()),
      agent_(registers_.virtio[kAgentSlot], hart_.mmu(), outbox) {
  if (code_cache != nullptr) runner_.emplace(hart_, code_cache->store());
}

template <typename Work>
auto Board::WithPages(Work work) {
  const Pool::Access access(state_.memory.pool());
  if (pool_epoch_ != access.epoch()) hart_.mmu().ForgetRetired(pool_epoch_, access.epoch());
  pool_epoch_ = access.epoch();
  const auto result = work();
  RouteInterrupts();
  return result;
}

MachineState Board::Clone() {
  if (!BugPlanted("stale-writable-tlb")) hart_.mmu().ProtectAll();
  return state_;
}

Stop Board::RunUntil(uint64_t limit_cycles, uint64_t page_allowance) {
  const uint64_t disk_pages_before = state_.disk.pages_allocated();
  const uint64_t page_limit =
      state_.memory.pages_allocated() + std::min(page_allowance, UINT64_MAX / 2);
  hart_.set_page_limit(page_limit);

  std::optional<translator::CodeStore::Visit> visit;
  const bool translated = runner_ && visit.emplace(code_cache_->store()).admitted();
  if (translated) runner_->Synchronize();

  return WithPages([&] {
    while (const uint64_t count = hart_.Prepare(limit_cycles)) {
      const uint64_t began_cycles = registers_.hart.now_cycles;
      translated ? runner_->Run(count) : void(Interpret(hart_, count));
      hart_.BeginStall();
      hart_.mmu().NoteElapsed(registers_.hart.now_cycles - began_cycles);
      if (power_request_ != PowerRequest::kNone) return ObeyPowerRequest();
      if (registers_.hart.now_cycles == limit_cycles) break;
      if (OutboxIsFull()) return Stop::kOutboxFull;
      const uint64_t disk_pages = state_.disk.pages_allocated() - disk_pages_before;
      if (state_.memory.pages_allocated() + disk_pages >= page_limit) return Stop::kPageAllowance;
    }
    return Stop::kReachedLimit;
  });
}

bool Board::DeliverFrame(std::string_view frame) {
  return WithPages([&] { return net_.Deliver(frame); });
}

size_t Board::DeliverToAgent(std::string_view bytes) {
  return WithPages([&] { return agent_.Deliver(bytes); });
}

void Board::Reset() {
  hart_.mmu().ForgetAll();
  Reboot(state_);
}

void Board::PowerOff() {
  Reset();
  Halt(Power::kOff);
}

std::optional<uint64_t> Board::Load(uint64_t physical, unsigned bytes) {
  const std::optional<uint64_t> value = LoadFromDevice(physical, bytes);
  RouteInterrupts();
  return value;
}

bool Board::Store(uint64_t physical, unsigned bytes, uint64_t value) {
  const bool answered = StoreToDevice(physical, bytes, value);
  RouteInterrupts();
  return answered;
}

void Board::CallFirmware() {
  power_request_ = AnswerSbiCall(registers_.hart, hart_.mmu(), outbox_.console);
}

std::optional<uint64_t> Board::LoadFromDevice(uint64_t physical, unsigned bytes) {
  if (kVirtioRegion.Contains(physical)) {
    const uint64_t offset = physical - kVirtioRegion.base;
    return slots_[offset / kVirtioSlotBytes]->Load(offset % kVirtioSlotBytes, bytes);
  }
  if (kPlicRegion.Contains(physical) && bytes == 4 && physical % 4 == 0) {
    return registers_.plic.Load(physical - kPlicRegion.base, InterruptLines());
  }
  if (kUartRegion.Contains(physical)) return registers_.uart.Load(physical - kUartRegion.base);
  return {};
}

bool Board::StoreToDevice(uint64_t physical, unsigned bytes, uint64_t value) {
  if (kVirtioRegion.Contains(physical)) {
    const uint64_t offset = physical - kVirtioRegion.base;
    const std::optional<uint64_t> cost_cycles =
        slots_[offset / kVirtioSlotBytes]->Store(offset % kVirtioSlotBytes, bytes, value, stalls_);
    if (cost_cycles)
      registers_.hart.stalled_until_cycles = registers_.hart.now_cycles + *cost_cycles;
    return cost_cycles.has_value();
  }
  if (kPlicRegion.Contains(physical) && bytes == 4 && physical % 4 == 0) {
    registers_.plic.Store(physical - kPlicRegion.base, value);
    return true;
  }
  if (kUartRegion.Contains(physical)) {
    registers_.uart.Store(physical - kUartRegion.base, value, outbox_.console);
    return true;
  }
  return false;
}

uint32_t Board::InterruptLines() const {
  uint32_t lines = registers_.uart.interrupting() << kUartInterrupt;
  for (unsigned slot = 0; slot < kSlotCount; ++slot) {
    lines |= slots_[slot]->interrupting() << (kFirstVirtioInterrupt + slot);
  }
  return lines;
}

void Board::RouteInterrupts() {
  uint64_t& sip = registers_.hart.sip;
  sip = (sip & ~kExternalInterrupt) |
        (registers_.plic.Interrupting(InterruptLines()) ? kExternalInterrupt : 0);
}

bool Board::OutboxIsFull() const {
  return outbox_.frames.size() >= kMaxOutboxFrames ||
         outbox_.agent.size() + outbox_.console.size() >= kMaxOutboxBytes;
}

Stop Board::ObeyPowerRequest() {
  const PowerRequest request = std::exchange(power_request_, PowerRequest::kNone);
  if (request == PowerRequest::kReboot) {
    Reset();
    return Stop::kRebooted;
  }
  Halt(request == PowerRequest::kOff ? Power::kOff : Power::kPanicked);
  return request == PowerRequest::kOff ? Stop::kPoweredOff : Stop::kPanicked;
}

// A hart that waits with every interrupt masked never runs again.
void Board::Halt(Power power) {
  registers_.hart.waiting = true;
  registers_.hart.sie = 0;
  registers_.virtio = {};
  registers_.power = power;
}

}  // namespace coppice
