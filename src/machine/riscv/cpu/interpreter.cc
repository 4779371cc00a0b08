#include "machine/riscv/cpu/interpreter.h"

#include <cstring>

namespace coppice::riscv {
namespace {

using namespace isa;

template <typename T>
T LoadFrom(const std::byte* host) {
  T value;
  std::memcpy(&value, host, sizeof value);
  return value;
}

// Threaded code: every handler ends in its own indirect jump, which the host predicts far better
// than one shared switch. Each has two entries, so that an instruction's length follows from which
// was taken, and the next fetch need not wait for this one's bits.
template <bool kOneBlock>
bool Run(Hart& hart, uint64_t count) {
#define FULL_ENTRY(name, ...) &&Full##name,
#define COMPRESSED_ENTRY(name, ...) &&Compressed##name,
  static const void* const kHandlers[] = {
      COPPICE_OPERATIONS(FULL_ENTRY) && FullIllegal, &&Undecided,
      COPPICE_OPERATIONS(COMPRESSED_ENTRY) && CompressedIllegal};

  const Decoder& decoder = Decoder::Get();
  HartState& state = hart.state();
  uint64_t* const x = state.x;
  const Tlb::Entry* const reads = hart.mmu().tlb().table(state.privilege, Access::kRead);
  const Tlb::Entry* const writes = hart.mmu().tlb().table(state.privilege, Access::kWrite);
  const uint64_t end_cycles = state.now_cycles + count;

  uint64_t page_address;  // The virtual page that the code is on,
  const std::byte* page;  // and where that is in the host.
  uint64_t offset;        // Of this instruction, in the page.
  uint64_t next;          // Of the one after it.
  Word word;
  Flow flow;

#define DISPATCH()                            \
  if (offset > kPageBytes - 4) [[unlikely]]   \
    goto EdgeOfPage;                          \
  word = {LoadFrom<uint32_t>(page + offset)}; \
  goto* kHandlers[decoder.first_look(word.bits)]

#define GO_TO(target)            \
  offset = (target);             \
  if (--count == 0) [[unlikely]] \
    goto Done;                   \
  DISPATCH()

#define JUMP_TO(target) \
  if (kOneBlock) {      \
    offset = (target);  \
    --count;            \
    goto Done;          \
  }                     \
  GO_TO(target)

#define HANDLER(name)                                    \
  Compressed##name : word = decoder.expanded(word.bits); \
  next = offset + 2;                                     \
  goto Body##name;                                       \
  Full##name : next = offset + 4;                        \
  Body##name:

#define SET_RD(value)     \
  x[word.rd()] = (value); \
  x[0] = 0

#define ASK_HART(call)                   \
  state.pc = page_address + offset;      \
  state.now_cycles = end_cycles - count; \
  flow = hart.call

#define FOLLOW_FLOW()                   \
  if (flow != Flow::kNext) [[unlikely]] \
    goto Interrupted;                   \
  GO_TO(next)

NewPage:
  offset = state.pc % kPageBytes;
  page_address = state.pc - offset;
  page = hart.Fetch(state.pc);
  if (page == nullptr) goto Diverted;
  page -= offset;
  if (offset > kPageBytes - 4) goto LastHalfWord;
  DISPATCH();

EdgeOfPage:
  if (offset >= kPageBytes) {
    if (kOneBlock) goto Done;
    state.pc = page_address + offset;
    goto NewPage;
  }
LastHalfWord:
  word = {LoadFrom<uint16_t>(page + offset)};
  if (!IsCompressed(word.bits)) {
    state.pc = page_address + offset;
    const std::byte* rest = hart.Fetch(state.pc + 2);
    if (rest == nullptr) goto Diverted;
    word.bits |= uint32_t{LoadFrom<uint16_t>(rest)} << 16;
  }
  goto* kHandlers[decoder.first_look(word.bits)];

Undecided:
  goto* kHandlers[static_cast<int>(decoder.Decode(word))];

#define COMPUTE(name, operand, result)                                \
  HANDLER(name) {                                                     \
    [[maybe_unused]] const uint64_t a = x[word.rs1()], b = (operand); \
    SET_RD(result);                                                   \
  }                                                                   \
  GO_TO(next);
#define X(name, mask, match, result) COMPUTE(name, x[word.rs2()], result)
  COPPICE_REGISTER_OPERATIONS(X)
#undef X
#define X(name, mask, match, result) COMPUTE(name, word.i(), result)
  COPPICE_IMMEDIATE_OPERATIONS(X)
#undef X
  COMPUTE(Lui, word.u(), b)
  COMPUTE(Auipc, word.u(), page_address + offset + b)

#define X(name, mask, match, taken)                                 \
  HANDLER(name)                                                     \
  if (const uint64_t a = x[word.rs1()], b = x[word.rs2()]; taken) { \
    JUMP_TO(offset + word.b());                                     \
  }                                                                 \
  JUMP_TO(next);
  COPPICE_BRANCHES(X)
#undef X

#define X(name, mask, match, Type)                                                      \
  HANDLER(name) {                                                                       \
    const uint64_t address = x[word.rs1()] + word.i();                                  \
    if (const std::byte* host = Tlb::Find(reads, Access::kRead, address, sizeof(Type))) \
        [[likely]] {                                                                    \
      SET_RD(int64_t(LoadFrom<Type>(host)));                                            \
      GO_TO(next);                                                                      \
    }                                                                                   \
    uint64_t value;                                                                     \
    ASK_HART(Load(address, sizeof(Type), value));                                       \
    if (flow == Flow::kDiverted) goto Diverted;                                         \
    SET_RD(int64_t(static_cast<Type>(value)));                                          \
  }                                                                                     \
  FOLLOW_FLOW();
  COPPICE_LOADS(X)  // NOLINT(bugprone-signed-char-misuse)
#undef X

#define X(name, mask, match, Type)                                                               \
  HANDLER(name) {                                                                                \
    const uint64_t address = x[word.rs1()] + word.s();                                           \
    if (std::byte* host = Tlb::Find(writes, Access::kWrite, address, sizeof(Type))) [[likely]] { \
      std::memcpy(host, &x[word.rs2()], sizeof(Type));                                           \
      GO_TO(next);                                                                               \
    }                                                                                            \
    ASK_HART(Store(address, sizeof(Type), x[word.rs2()]));                                       \
  }                                                                                              \
  FOLLOW_FLOW();
  COPPICE_STORES(X)
#undef X

  HANDLER(Jal)
  SET_RD(page_address + next);
  JUMP_TO(offset + word.j());

  HANDLER(Jalr) {
    const uint64_t target = (x[word.rs1()] + word.i()) & ~uint64_t{1};
    SET_RD(page_address + next);
    JUMP_TO(target - page_address);
  }

  // There is one hart, and nothing that it caches is ever stale.
  HANDLER(Fence)
  GO_TO(next);

#define X(name)                  \
  HANDLER(name)                  \
  ASK_HART(Execute##name(word)); \
  FOLLOW_FLOW();
  X(Atomic)
  X(FloatLoad)
  X(FloatStore)
  X(FloatMultiplyAdd)
  X(Float)
  X(System)
  X(Illegal)
#undef X

Interrupted:
  if (flow != Flow::kDiverted) state.pc = page_address + next;
  if (flow == Flow::kRefetch) {
    if (--count != 0 && !kOneBlock) goto NewPage;
    state.now_cycles = end_cycles - count;
    return false;
  }
Diverted:
  state.now_cycles = end_cycles - count + 1;
  return true;

Done:
  state.pc = page_address + offset;
  state.now_cycles = end_cycles - count;
  return false;
}

}  // namespace

bool Interpret(Hart& hart, uint64_t count) { return Run<false>(hart, count); }
bool InterpretBlock(Hart& hart, uint64_t count) { return Run<true>(hart, count); }

}  // namespace coppice::riscv
