#include "machine/x86/system/turns.h"

#include <utility>

#include "machine/devices/limits.h"
#include "machine/x86/system/layout.h"
#include "machine/x86/system/processor.h"

namespace coppice::x86 {
namespace {

// The start of ACPI's multiprocessor wake-up mailbox.
struct Mailbox {
  static constexpr uint16_t kWakeUp = 1;

  uint16_t command = 0;
  uint16_t reserved = 0;
  uint32_t apic_id = 0;
  uint64_t entry_address = 0;
};

}  // namespace

void Registers::Populate(uint64_t cpus, GuestDuration slice) {
  parked.resize(cpus);
  turns.slice_ns = slice.count();
}

std::string Registers::SaveOtherCpus() const {
  if (parked.empty()) return "";
  std::string bytes(AsText(std::as_bytes(std::span(&turns, 1))));
  return bytes.append(AsText(std::as_bytes(std::span(parked))));
}

bool Registers::LoadOtherCpus(std::string_view bytes) {
  const size_t cpus = bytes.size() / sizeof(ParkedCpu);
  if (bytes.size() != sizeof turns + cpus * sizeof(ParkedCpu) || cpus < 2 || cpus > kMaxCpus) {
    return false;
  }
  parked.resize(cpus);
  bytes.copy(reinterpret_cast<char*>(&turns), sizeof turns);
  bytes.copy(reinterpret_cast<char*>(parked.data()), std::string::npos, sizeof turns);
  const GuestDuration slice(turns.slice_ns);
  return turns.current < cpus && turns.started >> cpus == 0 && IsStarted(turns.current) &&
         (turns.end_cycles == kNever || turns.end_cycles >> 32 < kNever >> 32) &&
         slice >= kMinCpuSlice && slice <= kMaxCpuSlice;
}

bool Processor::PassTurnIfDue() {
  Turns& turns = registers_.turns;
  const uint64_t now_cycles = state_.now_cycles, cpus = registers_.cpu_count();
  const bool has_work = registers_.WakeCycles(turns.current) <= now_cycles;
  if (has_work && now_cycles < turns.end_cycles) {
    // A CPU that has yet to start must look in the mailbox, so it too waits for a turn.
    const bool have_all_started = turns.started + 1 == uint64_t{1} << cpus;
    if (turns.end_cycles == kNever &&
        (!have_all_started || registers_.OthersWakeCycles() <= now_cycles)) {
      const uint64_t slice_cycles = turns.slice_ns * registers_.cycles_per_ns();
      RandomStream draws = {.seed = ~registers_.random.seed, .position = now_cycles};
      turns.end_cycles = now_cycles + slice_cycles / 2 + draws.Next() % slice_cycles;
    }
    return false;
  }
  turns.end_cycles = kNever;
  StartCpuIfAsked();
  for (uint64_t step = 1; step < cpus; ++step) {
    const uint64_t next = (turns.current + step) % cpus;
    if (registers_.WakeCycles(next) > now_cycles) continue;
    SwitchTo(next);
    break;
  }
  return true;
}

// The CPU starts in 64-bit mode on the firmware's tables, so it needs no real mode.
void Processor::StartCpuIfAsked() {
  Turns& turns = registers_.turns;
  if (turns.started + 1 == uint64_t{1} << registers_.cpu_count()) return;
  Mailbox mail;
  mmu_.Read(kMailboxAddress, std::as_writable_bytes(std::span(&mail, 1)));
  if (mail.command != Mailbox::kWakeUp || mail.apic_id >= registers_.cpu_count() ||
      registers_.IsStarted(mail.apic_id)) {
    return;
  }
  // A reset has left it as the first CPU began.
  ParkedCpu& fresh = registers_.parked[mail.apic_id];
  fresh.cpu.rip = mail.entry_address;
  fresh.system.efer |= kEferNoExecute;  // Linux's page tables use it before it sets this.
  turns.started |= uint64_t{1} << mail.apic_id;
  mail.command = 0;
  mmu_.Write(kMailboxAddress, std::as_bytes(std::span(&mail.command, 1)));
}

void Processor::SwitchTo(uint64_t next) {
  ParkedCpu& from = registers_.parked[std::exchange(registers_.turns.current, next)];
  const ParkedCpu& to = registers_.parked[next];
  from.cpu = state_;
  from.system = system_;
  from.local_apic = apic_;
  state_ = to.cpu;
  system_ = to.system;
  apic_ = to.local_apic;

  const bool is_shadowed = system_.interrupt_shadow == instructions_run();
  state_.now_cycles = from.cpu.now_cycles;
  system_.idle_cycles = from.system.idle_cycles;
  system_.stalled_until_cycles = state_.now_cycles + Turns::kSwitchCycles;
  system_.interrupt_shadow = is_shadowed ? instructions_run() : 0;

  if (((state_.cr0 ^ from.cpu.cr0) & kCr0WriteProtect) ||
      ((state_.cr4 ^ from.cpu.cr4) & kCr4Smep) ||
      ((system_.efer ^ from.system.efer) & kEferNoExecute)) {
    mmu_.ForgetAll();
  } else {
    mmu_.RootChanged(from.system.cr3 & -kPageBytes);
  }
}

// A CPU that spins waits for another, so it gives up its turn.
Flow Processor::Pause() {
  if (registers_.turns.end_cycles == kNever) return Flow::kNext;
  registers_.turns.end_cycles = 0;
  return Slow();
}

void Processor::SendInterrupt(uint64_t command) {
  for (uint64_t id = 0; id < registers_.cpu_count(); ++id) {
    if (!LocalApic::Reaches(command, registers_.turns.current, id)) continue;
    registers_.ApicOf(id).Request(command, /*level_triggered=*/false);
  }
}

}  // namespace coppice::x86
