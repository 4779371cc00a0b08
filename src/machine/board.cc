#include "machine/board.h"

#include <utility>

#include "base/fault_point.h"
#include "machine/boot.h"
#include "machine/code_cache.h"

namespace coppice {
namespace {

constexpr size_t kMaxOutboxFrames = 1024;
constexpr size_t kMaxOutboxBytes = 1_MiB;

}  // namespace

Board::Board(MachineState state, Outbox& outbox, CodeCache* code_cache,
             std::optional<MachineVersion> behaviour, std::shared_ptr<const KernelCode> inherited)
    : state_(std::move(state)),
      stalls_(Stalls::Of(behaviour.value_or(state_.version))),
      outbox_(outbox),
      platform_(std::visit([&](auto& registers) { return MakePlatform(registers, code_cache); },
                           state_.registers)),
      inherited_(std::move(inherited)) {}

Board::Platform Board::MakePlatform(riscv::Registers& registers, CodeCache* code_cache) {
  return Platform(std::in_place_type<riscv::Platform>, registers, state_.memory, state_.disk,
                  outbox_, stalls_, state_.version,
                  code_cache != nullptr ? &code_cache->store() : nullptr);
}

Board::Platform Board::MakePlatform(x86::Registers& registers, CodeCache* code_cache) {
  return Platform(std::in_place_type<x86::Platform>, registers, state_.memory, state_.disk, outbox_,
                  stalls_, state_.version, code_cache != nullptr ? &code_cache->store() : nullptr);
}

template <typename P, typename Work>
auto Board::WithPages(P& platform, Work work) {
  const Pool::Access access(state_.memory.pool());
  if (pool_epoch_ != access.epoch()) platform.mmu().ForgetRetired(pool_epoch_, access.epoch());
  pool_epoch_ = access.epoch();
  if (inherited_ != nullptr) [[unlikely]] {
    const std::shared_ptr<const KernelCode> code = std::exchange(inherited_, nullptr);
    if (platform.runner()) platform.runner()->InheritKernelCode(*code);
  }
  auto result = work();
  platform.RouteInterrupts();
  return result;
}

uint64_t Board::cache_bytes() {
  return sizeof(Board) + std::visit([](auto& it) { return it.heap_bytes(); }, platform_);
}

MachineState Board::Clone() {
  if (!BugPlanted("stale-writable-tlb")) {
    std::visit([](auto& platform) { platform.mmu().ProtectAll(); }, platform_);
  }
  return state_;
}

std::shared_ptr<const KernelCode> Board::ListKernelCode() {
  const auto list = [](auto& platform) -> std::shared_ptr<const KernelCode> {
    if (!platform.runner()) return nullptr;
    return std::make_shared<KernelCode>(platform.runner()->ListKernelCode());
  };
  return inherited_ != nullptr ? inherited_ : std::visit(list, platform_);
}

std::string Board::AuditTlb() {
  return std::visit([&](auto& it) { return WithPages(it, [&] { return it.mmu().Audit(); }); },
                    platform_);
}

Stop Board::RunUntil(uint64_t limit_cycles, uint64_t page_allowance) {
  return std::visit([&](auto& it) { return RunOn(it, limit_cycles, page_allowance); }, platform_);
}

template <typename P>
Stop Board::RunOn(P& platform, uint64_t limit_cycles, uint64_t page_allowance) {
  const uint64_t disk_pages_before = state_.disk.pages_allocated();
  const uint64_t page_limit =
      state_.memory.pages_allocated() + std::min(page_allowance, UINT64_MAX / 2);

  typename P::Run run(platform, page_limit);
  return WithPages(platform, [&] {
    auto& registers = platform.registers();
    for (;;) {
      const uint64_t due_cycles =
          std::max(registers.data_disks.NextDueCycles(), platform.now_cycles());
      const uint64_t count = run.Prepare(std::min(limit_cycles, due_cycles));
      if (count == 0 && due_cycles >= limit_cycles) break;
      if (count == 0) {
        registers.StallUntil(due_cycles + platform.virtio().ServeDueDisks(stalls_));
        platform.RouteInterrupts();
        continue;
      }
      const uint64_t began_cycles = platform.now_cycles();
      run.Execute(Sampler::IsOn() ? sampler_.BeginRun(state_, count) : count);
      if (Sampler::IsOn()) sampler_.EndRun(state_, platform.now_cycles() - began_cycles);
      platform.mmu().NoteElapsed(platform.now_cycles() - began_cycles);
      const PowerRequest request = platform.TakePowerRequest();
      if (request != PowerRequest::kNone) return Obey(request);
      if (platform.now_cycles() == limit_cycles) break;
      if (OutboxIsFull()) return Stop::kOutboxFull;
      const uint64_t disk_pages = state_.disk.pages_allocated() - disk_pages_before;
      if (state_.memory.pages_allocated() + disk_pages >= page_limit) return Stop::kPageAllowance;
    }
    return Stop::kReachedLimit;
  });
}

Delivery Board::DeliverFrame(std::string_view frame) {
  return std::visit(
      [&](auto& it) { return WithPages(it, [&] { return it.virtio().net().Deliver(frame); }); },
      platform_);
}

size_t Board::DeliverToAgent(std::string_view bytes) {
  return std::visit(
      [&](auto& it) { return WithPages(it, [&] { return it.virtio().agent().Deliver(bytes); }); },
      platform_);
}

void Board::Reset() {
  Reboot(state_);
  EmptyTlb();
}

void Board::PowerOff() {
  Reset();
  Halt(Power::kOff);
}

void Board::EmptyTlb() {
  inherited_ = nullptr;
  std::visit([](auto& platform) { platform.mmu().ForgetAll(); }, platform_);
}

bool Board::OutboxIsFull() const {
  return outbox_.frames.size() >= kMaxOutboxFrames ||
         outbox_.agent.size() + outbox_.console.size() >= kMaxOutboxBytes;
}

Stop Board::Obey(PowerRequest request) {
  if (request == PowerRequest::kReboot) {
    Reset();
    return Stop::kRebooted;
  }
  Halt(request == PowerRequest::kOff ? Power::kOff : Power::kPanicked);
  return request == PowerRequest::kOff ? Stop::kPoweredOff : Stop::kPanicked;
}

void Board::Halt(Power power) {
  std::visit(
      [power](auto& registers) {
        registers.Halt();
        registers.power = power;
      },
      state_.registers);
}

}  // namespace coppice
