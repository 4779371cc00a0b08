// String instructions. With `rep`, each cycle does one chunk, and rip stays at the instruction
// until the last. A chunk of a forward movs or stos is kStringChunkBytes, cut short at the end of
// either page, and its addresses are translated once. Any other chunk is one element, and so is one
// that reaches outside RAM.

#include "machine/x86/cpu/integer/string.h"

#include <algorithm>

#include "machine/x86/cpu/decode.h"
#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

enum class Kind { kMovs, kStos, kLods, kCmps, kScas };
using enum Kind;

template <typename T, Kind kKind>
class StringOperation {
 public:
  static Flow Execute(Cpu& cpu, const Instruction& in) {
    StringOperation operation(cpu, in);
    return in.repeat == Repeat::kNone ? NextIf(operation.DoElement()) : operation.DoRepeated();
  }

 private:
  static constexpr bool kUsesSource = kKind == kMovs || kKind == kLods || kKind == kCmps;
  static constexpr bool kStores = kKind == kMovs || kKind == kStos;
  static constexpr bool kCompares = kKind == kCmps || kKind == kScas;
  static constexpr uint64_t kChunkElements = kStringChunkBytes / sizeof(T);

  StringOperation(Cpu& cpu, const Instruction& in)
      : cpu_(cpu),
        state_(cpu.state()),
        in_(in),
        mask_(in.address_bytes == 8 ? UINT64_MAX : UINT32_MAX) {}

  uint64_t count() const { return state_.gpr[kRcx] & mask_; }
  uint64_t source() const { return cpu_.SegmentBase(in_.segment) + (state_.gpr[kRsi] & mask_); }
  uint64_t destination() const { return state_.gpr[kRdi] & mask_; }
  bool backward() const { return state_.rflags & kDirectionFlag; }

  void Add(unsigned reg, uint64_t amount) { state_.gpr[reg] = (state_.gpr[reg] + amount) & mask_; }
  void Advance(uint64_t bytes) {
    if (backward()) bytes = -bytes;
    if (kUsesSource) Add(kRsi, bytes);
    if (kKind != kLods) Add(kRdi, bytes);
  }

  bool DoElement() {
    T value = state_.gpr[kRax];
    if (kUsesSource && !cpu_.Load(source(), value)) return false;
    if constexpr (kStores) {
      if (!cpu_.Store(destination(), value)) return false;
    } else if constexpr (kCompares) {
      T other;
      if (!cpu_.Load(destination(), other)) return false;
      SetFlags(state_.rflags, DifferenceFlags<T>(value, other, value - other));
    } else {
      Assign(state_.gpr[kRax], value);
    }
    Advance(sizeof(T));
    return true;
  }

  bool DoCountedElement() {
    if (!DoElement()) return false;
    Add(kRcx, -1);
    return true;
  }

  Flow DoRepeated() {
    if (count() == 0) return Flow::kNext;
    const uint64_t reach = kStores && !backward() ? ElementsWithinPages() : 0;
    if (!(reach == 0 ? DoCountedElement() : DoChunks(reach))) return Flow::kFault;
    const bool equal = state_.rflags & kZeroFlag;
    const bool stopped = kCompares && equal != (in_.repeat == Repeat::kWhileEqual);
    if (count() != 0 && !stopped) state_.rip -= in_.length;
    return Flow::kJump;
  }

  uint64_t ElementsWithinPages() const {
    uint64_t bytes = Cpu::BytesLeftInPage(destination());
    if (kUsesSource) bytes = std::min(bytes, Cpu::BytesLeftInPage(source()));
    return std::min(count(), bytes / sizeof(T));
  }

  // Does as many chunks of `elements` as the run has cycles for, to the same effect as one by one.
  // It does only one if the TLB lacks a page, or if the instruction could overwrite itself.
  bool DoChunks(uint64_t elements) {
    elements = std::min(elements, std::min(cpu_.CyclesLeft(), elements) * kChunkElements);
    std::optional<Bus::Copy> copy = Bus::Copy{kUsesSource ? cpu_.FindForRead(source(), 1) : nullptr,
                                              cpu_.FindForWrite(destination(), 1)};
    const bool misses = copy->to == nullptr || (kUsesSource && copy->from == nullptr);
    if (misses || cpu_.IsOnCodePage(copy->to)) elements = std::min(elements, kChunkElements);
    const size_t bytes = elements * sizeof(T);
    if (misses) {
      copy = cpu_.BeginCopy(kUsesSource ? std::optional(source()) : std::nullopt, destination(),
                            bytes);
      if (!copy) return false;
      if (copy->to == nullptr) return DoCountedElement();
    }
    kUsesSource ? Copy(copy->to, copy->from, bytes) : Fill(copy->to, state_.gpr[kRax], bytes);
    Advance(bytes);
    Add(kRcx, -elements);
    state_.now_cycles += (elements - 1) / kChunkElements;
    return true;
  }

  static void Copy(std::byte* to, const std::byte* from, size_t bytes) {
    const size_t distance = uintptr_t(to) - uintptr_t(from);
    if (distance >= sizeof(T) &&
        distance < bytes) {  // It rereads its stores, so a pattern repeats.
      for (size_t done = 0; done < bytes; done += distance + done)
        std::memcpy(to + done, from, std::min(distance + done, bytes - done));
    } else if (distance != 0 && distance < bytes) {
      CopyWithinElements(to, from, bytes);
    } else {
      std::memmove(to, from, bytes);
    }
  }

  // Each store changes the low bytes of the next element, which a load would have to wait for.
  static void CopyWithinElements(std::byte* to, const std::byte* from, size_t bytes) {
    const unsigned changed_bits = 8 * (to - from);
    T value, next = 0;
    std::memcpy(&value, from, sizeof value);
    for (size_t i = 0; i < bytes; i += sizeof(T)) {
      if (i + sizeof(T) < bytes) std::memcpy(&next, from + i + sizeof(T), sizeof next);
      std::memcpy(to + i, &value, sizeof value);
      value = next >> changed_bits << changed_bits | value >> (kBits<T> - changed_bits);
    }
  }

  static void Fill(std::byte* to, T value, size_t bytes) {
    if (sizeof(T) == 1 || value == 0) {
      std::memset(to, uint8_t(value), bytes);
    } else {
      for (size_t i = 0; i < bytes; i += sizeof(T)) std::memcpy(to + i, &value, sizeof(T));
    }
  }

  Cpu& cpu_;
  CpuState& state_;
  const Instruction& in_;
  const uint64_t mask_;  // Of rcx, rsi and rdi.
};

template <Kind kKind>
Handler Choose(const Instruction& in) {
  return BySize(in.operand_bytes,
                []<typename T>() -> Handler { return StringOperation<T, kKind>::Execute; });
}

Handler HandlerFor(const Instruction& in) {
  if (in.operands[0].kind != Operand::Kind::kNone) return nullptr;  // SSE2 has a movsd and a cmpsd.
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MOVSB:
    case ZYDIS_MNEMONIC_MOVSW:
    case ZYDIS_MNEMONIC_MOVSD:
    case ZYDIS_MNEMONIC_MOVSQ: return Choose<kMovs>(in);
    case ZYDIS_MNEMONIC_STOSB:
    case ZYDIS_MNEMONIC_STOSW:
    case ZYDIS_MNEMONIC_STOSD:
    case ZYDIS_MNEMONIC_STOSQ: return Choose<kStos>(in);
    case ZYDIS_MNEMONIC_LODSB:
    case ZYDIS_MNEMONIC_LODSW:
    case ZYDIS_MNEMONIC_LODSD:
    case ZYDIS_MNEMONIC_LODSQ: return Choose<kLods>(in);
    case ZYDIS_MNEMONIC_CMPSB:
    case ZYDIS_MNEMONIC_CMPSW:
    case ZYDIS_MNEMONIC_CMPSD:
    case ZYDIS_MNEMONIC_CMPSQ: return Choose<kCmps>(in);
    case ZYDIS_MNEMONIC_SCASB:
    case ZYDIS_MNEMONIC_SCASW:
    case ZYDIS_MNEMONIC_SCASD:
    case ZYDIS_MNEMONIC_SCASQ: return Choose<kScas>(in);
    default: return nullptr;
  }
}

}  // namespace

bool IsString(const Instruction& in) { return HandlerFor(in) != nullptr; }

Handler ChooseString(Instruction& in, const Encoding&) { return HandlerFor(in); }

}  // namespace coppice::x86
