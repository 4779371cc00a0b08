#pragma once

#include "machine/jit/assembler.h"
#include "machine/jit/code_store.h"

namespace coppice::jit {

// Writes an architecture's Routines at the start of a store.
//
// A guest's calls and returns are the host's too. A call pushes the guest's return address and then
// the host's, and a return that matches the last call needs no look-up. Any other empties the
// stack.
class RoutineWriter : public Assembler {
 public:
  RoutineWriter(CodeStore& store, const Convention& convention);

  // Writes them from `position`, and moves that past them.
  Routines Write(CodeOffset& position);

 protected:
  // Between the guest's state and the host's registers. They may use `scratch` only to load.
  virtual void LoadGuestRegisters() = 0;
  virtual void StoreGuestRegisters() = 0;
  // Around a call of C++ that leaves the guest's registers where they are.
  virtual void BeforeCall() {}
  virtual void AfterCall() {}
  // Fills in routines_.own, after the rest.
  virtual void WriteOwn() = 0;

  CodeOffset Start();
  const uint8_t* At(CodeOffset routine) const { return getCode() + routine; }
  // These take a guest's return address in `scratch`.
  void JumpIfUnmatched(const Xbyak::Label& unmatched);
  void ReturnToCaller();
  void ReturnElsewhere();

  Routines routines_ = {};

 private:
  void WriteEnter();
  void WriteFind();
  void WriteBackOut();
  void WriteStep();
  void WriteRefill(Access access);
  void WriteOutOfBudget();
  void Leave(Exit exit);
  void ReturnToHost();
  void CallRunner(int32_t function, const Reg64& second_argument, const Reg64& third_argument);

  const std::byte* const executable_;
  const Address pc_ = qword[rbp + convention_.pc];
  Xbyak::Label locate_;
};

}  // namespace coppice::jit
