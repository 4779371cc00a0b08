#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace coppice::x86 {

// The processor's interrupt controller. It is always in x2APIC mode, and its timer runs only in
// TSC-deadline mode.
class LocalApic {
 public:
  static constexpr uint32_t kEndOfInterruptMsr = 0x80b;
  // The processor answers these two, and delivers a command once it has been written here.
  static constexpr uint32_t kIdMsr = 0x802, kLogicalIdMsr = 0x80d;
  static constexpr uint32_t kCommandMsr = 0x830;

  // Whether this command, from the APIC `sender`, interrupts the APIC `id`.
  static bool Reaches(uint64_t command, uint32_t sender, uint32_t id);

  // These fail where the instruction must raise #GP.
  std::optional<uint64_t> ReadMsr(uint32_t number) const;
  bool WriteMsr(uint32_t number, uint64_t value);

  void Request(uint8_t vector, bool level_triggered);
  // Whether a request outranks both the task's priority and whatever is in service.
  bool Interrupting() const;
  // Puts that request in service, and returns its vector.
  uint8_t Acknowledge();
  // Returns the vector that leaves service, if the I/O APIC must hear of it.
  std::optional<uint8_t> EndInterrupt();

  uint8_t task_priority() const { return task_priority_; }
  void set_task_priority(uint8_t priority) { task_priority_ = priority; }

  // Zero while the timer is not armed.
  uint64_t deadline_cycles() const { return deadline_cycles_; }
  void SetDeadline(uint64_t cycles);
  // When the timer fires, or kNever.
  uint64_t NextTimerCycles() const;
  void FireTimerIfDue(uint64_t now_cycles);

 private:
  struct VectorSet {
    bool Contains(uint8_t vector) const { return words[vector / 32] >> vector % 32 & 1; }
    void Assign(uint8_t vector, bool member);
    uint8_t Highest() const;  // Zero if it is empty.

    std::array<uint32_t, 8> words = {};
  };

  static constexpr uint32_t kMasked = 1 << 16;

  uint8_t ProcessorPriority() const;

  VectorSet requested_, in_service_, level_triggered_;
  uint64_t deadline_cycles_ = 0;
  uint64_t command_ = 0;
  // The timer's is first. Nothing drives the others.
  std::array<uint32_t, 6> local_vectors_ = {kMasked, kMasked, kMasked, kMasked, kMasked, kMasked};
  uint32_t task_priority_ = 0;
  uint32_t spurious_ = 0xff;
};

}  // namespace coppice::x86
