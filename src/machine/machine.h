#pragma once

#include <limits>
#include <memory>
#include <string_view>
#include <variant>

#include "base/units.h"
#include "machine/devices/outbox.h"
#include "machine/state.h"

namespace coppice {

class Board;
class CodeCache;
struct KernelCode;

// Why Machine::RunUntil returned. The guest cannot tell where a run was broken off, so to carry on
// after any of these, call it again.
enum class Stop {
  kReachedLimit,
  kOutboxFull,     // Empty the outbox first.
  kPageAllowance,  // It has allocated as many pages as it was allowed.
  kRebooted,       // The guest asked to. The machine is now at the start of its next boot.
  kPoweredOff,     // Reported once. From then on time passes and nothing runs, until Reset.
  kPanicked,       // Likewise.
};

// One emulated computer, running. All that a guest can observe is in its MachineState; the rest is
// cache. So its future is a function of that state, and of what is delivered to it and when.
//
// For one thread at a time. Caches are made on first use, so constructing one is cheap.
class Machine {
 public:
  static constexpr uint64_t kNoPageLimit = std::numeric_limits<uint64_t>::max();

  // With a `code_cache`, hot code is translated to the host's. The guest sees no difference.
  // `inherited` must have been listed just when `state` was cloned.
  explicit Machine(MachineState state, CodeCache* code_cache = nullptr,
                   std::shared_ptr<const KernelCode> inherited = nullptr);
  Machine(Machine&&) noexcept;
  Machine& operator=(Machine&&) noexcept;
  ~Machine();

  // The whole state at this instant, sharing every page. The machine's future is unchanged.
  MachineState Clone();
  // What a machine that starts from a clone of this instant can inherit. It may be null.
  std::shared_ptr<const KernelCode> ListKernelCode();
  // For fuzzers: what is wrong with the TLB, or nothing.
  std::string AuditTlb();

  // Runs until the clock reads exactly `limit`, skipping idle time, or until another Stop.
  // The page allowance may be passed by one instruction's or one device notification's worth.
  Stop RunUntil(GuestTime limit, uint64_t page_allowance = kNoPageLimit);

  // What the guest has sent. The caller takes it out.
  Outbox& outbox();

  Delivery DeliverFrame(std::string_view frame);
  // Returns how many bytes the guest had room for.
  size_t DeliverToAgent(std::string_view bytes);

  // Changes what the random number device returns from now on, and the GenerationId.
  void Reseed(uint64_t seed);
  // The processor runs nothing for this long from now. Its clock and its devices go on.
  void Stall(GuestDuration duration);
  // Requires a data disk of that name, and a fault that IsPossible.
  void SetDiskFault(std::string_view name, const DiskFault& fault);
  // Requires a data disk of that name. As DataDisk::room_pages.
  void SetDiskRoom(std::string_view name, std::optional<uint64_t> pages);
  // Cuts the power and boots again. The disk and the clock carry on.
  void Reset();
  // Cuts the power until the next Reset. What was in memory is lost.
  void PowerOff();
  // Cuts the power, and makes the disk hold `contents` and then zeros. They must fit.
  // Its data disks are emptied and healed.
  void RestoreDisk(const PageTree& contents);

  MachineVersion version() const { return state().version; }
  // The version whose rules it follows: its own, unless BehaveAs has named another. A clone
  // follows its own again. Only a replay of the draft of version 3 needs that (version.h).
  MachineVersion behaviour() const { return behaviour_; }
  void BehaveAs(MachineVersion version);
  GuestTime now() const;
  // When it will next run an instruction if nothing is delivered: now(), or later if it is idle.
  GuestTime next_activity() const;
  // The part of now() in which it ran no instruction.
  GuestDuration idle_time() const;
  Power power() const;
  uint64_t instructions_retired() const;
  // A hash of the registers and clock that takes about a microsecond, to check a replay with.
  uint64_t fingerprint() const;

  // To look at only. A copy must be made by Clone, which also stops the writes to shared pages.
  const MachineState& state() const { return const_cast<Machine*>(this)->mutable_state(); }

  // Host-side figures, which are not part of the state.
  uint64_t pages_allocated() const;
  uint64_t cache_bytes() const;
  void DropCaches();

 private:
  MachineState& mutable_state();
  Board& board();

  std::unique_ptr<Outbox> outbox_;  // On the heap, since the board refers to it.
  CodeCache* code_cache_;
  MachineVersion behaviour_;
  std::shared_ptr<const KernelCode> inherited_;              // Until there is a board.
  std::variant<MachineState, std::unique_ptr<Board>> body_;  // Bare until it first has to run.
};

}  // namespace coppice
