#pragma once

#include <gtest/gtest.h>

#include "machine/code_cache.h"
#include "machine/machine.h"
#include "machine/tests/x86/arena.h"

namespace coppice::x86 {

// A test writes its guest with Xbyak's mnemonics, and calls Finish.
class ArenaTest : public testing::Test, protected Xbyak::CodeGenerator {
 protected:
  using P = FourLevelPaging;

  // Vectors, by their names in the manuals.
  static constexpr uint8_t kDe = 0, kDb = 1, kUd = 6, kDf = 8, kNp = 11, kSs = 12, kGp = 13,
                           kPf = 14;
  static constexpr uint8_t kDone = Arena::kDone;

  // What a handler found on its stack.
  struct Frame {
    uint64_t error_code, rip, cs, rflags, rsp, ss;
  };

  ArenaTest() : CodeGenerator(kPageBytes, Xbyak::DontSetProtectRWE) {}

  // Runs what has been written, and then calls kDone. Returns the first vector to halt it. The
  // interpreter and the translator must agree.
  uint8_t Finish() {
    int_(kDone);
    arena.Put(Arena::kCode, *this);
    const auto cache = CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true});
    Machine machine(arena.state), translated(arena.state, cache.get());
    const GuestTime limit = machine.now() + std::chrono::milliseconds(1);
    stop = machine.RunUntil(limit);
    EXPECT_EQ(translated.RunUntil(limit), stop);
    EXPECT_EQ(translated.fingerprint(), machine.fingerprint()) << "when it is translated";
    console = machine.outbox().console;
    arena.state = machine.Clone();

    const uint8_t vector = cpu().gpr[kR15];
    const bool has_code = vector == kDf || (vector >= 10 && vector <= kPf);
    const auto bytes = std::as_writable_bytes(std::span(&frame, 1)).subspan(has_code ? 0 : 8);
    frame = {};
    arena.state.memory.Read(cpu().gpr[kRsp] % 2_MiB, bytes);
    return vector;
  }

  void StartAgain() {
    arena = Arena(pool);
    reset();
  }

  void SetMsr(uint32_t number, uint64_t value) {
    mov(ecx, number);
    mov(eax, uint32_t(value));
    mov(edx, value >> 32);
    wrmsr();
  }
  void SetControl(uint8_t number, uint64_t value) {
    mov(rax, value);
    Bytes({uint8_t(number < 8 ? 0x40 : 0x44), 0x0f, 0x22, uint8_t(0xc0 | number % 8 << 3)});
  }
  void Bytes(std::initializer_list<uint8_t> bytes) { db(bytes.begin(), bytes.size()); }
  // It uses rbp.
  Xbyak::RegExp At(uint64_t address) {
    mov(rbp, address);
    return rbp;
  }
  // The address of the next instruction.
  uint64_t Here() { return cpu().rip + getSize(); }

  CpuState& cpu() { return arena.registers().cpu; }
  SystemState& system() { return arena.registers().system; }

  Pool pool;
  Arena arena{pool};
  Frame frame = {};
  Stop stop = {};
  std::string console;
};

}  // namespace coppice::x86
