#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <utility>

#include "machine/devices/stalls.h"
#include "machine/x86/cpu/cpu.h"
#include "machine/x86/system/breakpoints.h"
#include "machine/x86/system/descriptor.h"
#include "machine/x86/system/paging.h"
#include "machine/x86/system/registers.h"

namespace coppice::x86 {

// What lies outside the processor and its RAM. Where nothing answers, a load gives all ones.
class Chipset {
 public:
  virtual uint64_t Load(uint64_t physical, unsigned bytes) = 0;
  virtual void Store(uint64_t physical, unsigned bytes, uint64_t value) = 0;
  virtual uint8_t In(uint16_t port) = 0;
  virtual void Out(uint16_t port, uint8_t value) = 0;
  // A level-triggered interrupt has been served.
  virtual void EndInterrupt(uint8_t vector) = 0;
  virtual void TripleFault() = 0;

 protected:
  ~Chipset() = default;
};

// The system level around a Cpu: paging, exceptions, interrupts, idling and the privileged
// instructions. It has 64-bit mode alone, and rings 0 and 3. A move to anything else raises #GP.
class Processor final : private Bus {
 public:
  Processor(Registers& registers, PageTree& ram, Chipset& chipset, const Stalls& stalls,
            uint32_t machine_version);

  Cpu& cpu() { return cpu_; }
  Mmu& mmu() { return mmu_; }
  // The host address of the code at rip. A walk to it must neither fault nor set a bit.
  const std::byte* FetchCode() { return Fetch(state_.rip); }

  // The instruction after which RAM's pages_allocated() has reached this ends the run.
  void set_page_limit(uint64_t limit) { page_limit_ = limit; }
  bool OverPageLimit() const { return mmu_.ram().pages_allocated() >= page_limit_; }

  // Skips idle time and takes a pending interrupt. Returns how many instructions may then run
  // without another look, which is zero only if the clock has reached `limit_cycles`.
  uint64_t Prepare(uint64_t limit_cycles);
  // Has `run` do at most the `count` cycles that Prepare allowed, as Cpu::Run would, and delivers
  // the exception that ends it, if one does. While there are breakpoints, it interprets them
  // itself.
  void Execute(uint64_t count, absl::FunctionRef<Flow()> run);
  // For a `run` that has yielded. If that was only for a stall which ends before `before_cycles`,
  // this lets the stall pass, as Execute and Prepare would have, and the run may go on.
  bool SitOutStall(uint64_t before_cycles);

 private:
  // While it lives, memory is reached with another privilege than the running code's.
  class AccessAs {
   public:
    AccessAs(SystemState& system, Privilege privilege)
        : system_(system), privilege_(std::exchange(system.privilege, privilege)) {}
    ~AccessAs() { system_.privilege = privilege_; }

   private:
    SystemState& system_;
    const Privilege privilege_;
  };

  // What enters a handler through the IDT.
  struct Event {
    enum Source { kInstruction, kFault, kOther };

    uint8_t vector;
    Source source;
    std::optional<uint32_t> error_code;
  };

  // Any call below that returns false or nothing, but for those on MSRs, has raised a fault and
  // changed no register.

  // access.cc
  const std::byte* FindForRead(uint64_t address) override;
  std::byte* FindForWrite(uint64_t address) override;
  bool Read(uint64_t address, std::span<std::byte> data) override;
  bool Write(uint64_t address, std::span<const std::byte> data) override;
  bool ProbeWrite(uint64_t address) override;
  std::optional<Copy> BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                size_t bytes) override;
  const std::byte* Fetch(uint64_t address) override;
  std::optional<Mmu::Translation> TranslateAndMark(uint64_t address, Access access);
  void RaisePageFault(uint64_t address, Access access, FourLevelPaging::Fault fault);
  void CheckPageLimit();
  template <typename T>
  bool ReadAsSupervisor(uint64_t address, T& value) {
    const AccessAs as(system_, Privilege::kSupervisor);
    return cpu_.Load(address, value);
  }

  // events.cc
  void DeliverException(Fault fault);
  Flow Interrupt(const Event& event);
  std::optional<Gate> ReadGate(const Event& event);
  bool Deliver(const Event& event);
  std::optional<uint64_t> StackFor(const Gate& gate, unsigned new_ring);
  Flow ReturnFromInterrupt(const Instruction& in);
  Flow SystemCall();
  Flow SystemReturn(const Instruction& in);

  // segments.cc
  const SystemTable& TableOf(Selector selector) const;
  bool IsInTable(Selector selector, uint64_t offset = 0) const;
  std::optional<Descriptor> ReadDescriptor(Selector selector, uint64_t offset = 0);
  bool SetTypeBits(Selector selector, Descriptor descriptor, uint8_t bits);
  bool Admit(Selector selector, Descriptor descriptor, bool is_allowed, Exception if_absent);
  bool IsVisible(Selector selector, Descriptor descriptor) const;
  bool CheckCodeSegment(Selector selector, unsigned new_ring);
  bool CheckStackSegment(Selector selector, unsigned new_ring);
  bool LoadSegment(Segment segment, Selector value);
  void EnterCode(Selector code, unsigned new_ring, uint64_t rip);
  bool ReturnTo(Selector code, uint64_t rip, std::optional<Selector> stack, uint64_t rsp);
  bool ReadFarPointer(const Instruction& in, uint64_t& offset, Selector& selector);
  Flow FarJumpOrCall(const Instruction& in);
  Flow FarReturn(const Instruction& in);
  Flow LoadFarPointer(const Instruction& in, Segment segment);
  Flow PopSegment(const Instruction& in);
  Flow LoadSystemSegment(const Instruction& in);
  Flow LoadTable(const Instruction& in, SystemTable& table);
  Flow StoreTable(const Instruction& in, const SystemTable& table);
  Flow InspectSegment(const Instruction& in);

  // control_registers.cc
  Flow MoveFromControl(unsigned number, uint64_t& value);
  Flow MoveToControl(unsigned number, uint64_t value);
  Flow ExtendedControl(const Instruction& in);
  uint64_t* AddressMsr(uint32_t number);
  std::optional<uint64_t> ReadMsr(uint32_t number);
  bool WriteMsr(uint32_t number, uint64_t value);
  void SetPagingControl(uint64_t& control, uint64_t value, uint64_t paging_bits);

  // debugging.cc
  uint64_t& DebugRegister(unsigned number);
  Flow MoveToDebug(unsigned number, uint64_t value);
  bool HasBreakpoints() const {
    return Breakpoints::AnyIsEnabled(system_.dr7) && breakpoints_exist_;
  }
  void SetResumeFlagAtBreakpoint();
  Flow RunWithBreakpoints(uint64_t limit_cycles);
  Flow StepOrBreak(const Breakpoints& breakpoints);
  void ReportBreakpoints(uint8_t met);

  // turns.cc
  bool PassTurnIfDue();  // True if a turn has ended. Call it only when some CPU has work.
  void StartCpuIfAsked();
  void SwitchTo(uint64_t next);
  Flow Pause() override;
  void SendInterrupt(uint64_t command);

  // ports.cc
  bool CheckPorts(uint16_t port, unsigned bytes);
  uint64_t In(uint16_t port, unsigned bytes);
  void Out(uint16_t port, unsigned bytes, uint64_t value);
  Flow PortAccess(const Instruction& in, bool is_input);
  Flow PortString(const Instruction& in, bool is_input, unsigned bytes);

  // instructions.cc
  Flow ExecuteSystem(const Instruction& in) override;
  Flow ExecutePrivileged(const Instruction& in);
  Flow Move(const Instruction& in);
  Flow SetInterruptFlag(bool enabled);
  Flow PopFlags(const Instruction& in);
  uint64_t FlagsAfterPopping(uint64_t value, unsigned bytes) const;
  Flow ReadTimeStamp(const Instruction& in);
  Flow AccessSegmentBase(const Instruction& in, uint64_t& base, bool writes);
  Flow Identify();
  // Each value takes `bytes` of the stack, and the first is the lowest. Peek leaves rsp alone.
  bool Peek(uint64_t offset, unsigned bytes, std::span<uint64_t> values);
  bool Push(unsigned bytes, std::initializer_list<uint64_t> values);

  static Privilege PrivilegeOf(unsigned ring) {
    return ring == 3 ? Privilege::kUser : Privilege::kSupervisor;
  }
  unsigned ring() const { return system_.privilege == Privilege::kUser ? 3 : 0; }
  uint16_t& selector(Segment segment) { return system_.selectors[static_cast<int>(segment)]; }
  bool HasIoPrivilege() const { return ring() <= (state_.rflags & kIoPrivilegeFlags) >> 12; }
  uint64_t EdxEax() const { return state_.gpr[kRdx] << 32 | uint32_t(state_.gpr[kRax]); }
  void SetEdxEax(uint64_t value) {
    state_.gpr[kRax] = uint32_t(value);
    state_.gpr[kRdx] = value >> 32;
  }

  uint64_t instructions_run() const { return state_.now_cycles - system_.idle_cycles; }
  void ShadowNextInstruction() { system_.interrupt_shadow = instructions_run() + 1; }
  bool InterruptDue() const { return (state_.rflags & kInterruptFlag) && apic_.Interrupting(); }

  static Flow NextIf(bool succeeded) { return succeeded ? Flow::kNext : Flow::kFault; }
  Flow Forbid(uint32_t error_code = 0) {
    return cpu_.Raise(Exception::kGeneralProtection, error_code);
  }
  // Returns `condition`, and raises the exception if it is false.
  bool Require(bool condition, uint32_t error_code = 0,
               Exception exception = Exception::kGeneralProtection) {
    if (!condition) cpu_.Raise(exception, error_code);
    return condition;
  }
  // Ends an instruction that is slow on the host.
  Flow Slow() {
    owed_cycles_ = slow_instruction_cycles_;
    return Flow::kYield;
  }
  void Stall(uint64_t cycles) override {
    owed_cycles_ += cycles;
    cpu_.RequestYield();
  }
  void BeginStall();

  Registers& registers_;
  CpuState& state_;
  SystemState& system_;
  LocalApic& apic_;
  Chipset& chipset_;
  const uint64_t slow_instruction_cycles_;
  const bool breakpoints_exist_;
  uint64_t page_limit_ = UINT64_MAX;
  // These four are clear again whenever Execute has returned.
  uint64_t owed_cycles_ = 0;
  bool single_step_ = false;     // The running instruction is to be followed by #DB.
  uint8_t met_breakpoints_ = 0;  // By its loads and stores. They too are followed by #DB.
  bool triple_faulted_ = false;
  Cpu cpu_;
  Mmu mmu_;
};

}  // namespace coppice::x86
