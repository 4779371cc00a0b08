// The hart's fetches, loads, stores and atomics, when the TLB alone cannot serve them.

#include <cstring>
#include <utility>

#include "machine/riscv/cpu/atomics.h"
#include "machine/riscv/cpu/hart.h"

namespace coppice::riscv {
namespace {

using namespace isa;

unsigned BytesLeftOnPage(uint64_t address) { return kPageBytes - address % kPageBytes; }

// Sign extension keeps the order of 32-bit values, signed or not, so one width serves for both.
uint64_t Combine(unsigned operation, uint64_t old, uint64_t operand) {
  switch (operation) {
    case kAmoAdd: return old + operand;
    case kAmoXor: return old ^ operand;
    case kAmoOr: return old | operand;
    case kAmoAnd: return old & operand;
    case kAmoMin: return std::min(Signed(old), Signed(operand));
    case kAmoMax: return std::max(Signed(old), Signed(operand));
    case kAmoMinu: return std::min(old, operand);
    case kAmoMaxu: return std::max(old, operand);
    default: return operand;
  }
}

// memcpy of 1 to 8 bytes, without a call for the common sizes.
void CopySmall(void* to, const void* from, unsigned bytes) {
  switch (bytes) {
    case 8: std::memcpy(to, from, 8); break;
    case 4: std::memcpy(to, from, 4); break;
    default: std::memcpy(to, from, bytes);
  }
}

}  // namespace

std::optional<Mmu::Translation> Hart::TranslateToRam(uint64_t address, Access access) {
  const Mmu::Translation translation = mmu_.Translate(address, access);
  if (!translation.fault && mmu_.IsRam(translation.physical)) return translation;
  Raise(translation.fault.value_or(AccessFault(access)), address);
  return {};
}

Flow Hart::AfterSlowStore() const { return OverPageLimit() ? Flow::kYield : Flow::kRefetch; }

const std::byte* Hart::Fetch(uint64_t address) {
  if (const std::byte* host = Cached(address, 2, Access::kFetch)) return host;
  const auto translation = TranslateToRam(address, Access::kFetch);
  return translation ? mmu_.OpenForRead(address, Access::kFetch, *translation) : nullptr;
}

Flow Hart::Load(uint64_t address, unsigned bytes, uint64_t& value) {
  value = 0;
  if (bytes > BytesLeftOnPage(address)) return LoadAcrossPages(address, bytes, value);
  if (const std::byte* host = Cached(address, bytes, Access::kRead)) {
    CopySmall(&value, host, bytes);
    return Flow::kNext;
  }

  const Mmu::Translation translation = mmu_.Translate(address, Access::kRead);
  if (translation.fault) return Raise(*translation.fault, address);
  if (mmu_.IsRam(translation.physical)) {
    CopySmall(&value, mmu_.OpenForRead(address, Access::kRead, translation), bytes);
    return OverPageLimit() ? Flow::kYield : Flow::kNext;
  }
  const std::optional<uint64_t> answer = bus_.Load(translation.physical, bytes);
  if (!answer) return Raise(Exception::kLoadAccess, address);
  value = *answer & ~uint64_t{0} >> (64 - 8 * bytes);
  return Slow(Flow::kYield);
}

Flow Hart::Store(uint64_t address, unsigned bytes, uint64_t value) {
  if (bytes > BytesLeftOnPage(address)) return StoreAcrossPages(address, bytes, value);
  if (std::byte* host = Cached(address, bytes, Access::kWrite)) {
    CopySmall(host, &value, bytes);
    return Flow::kNext;
  }

  const Mmu::Translation translation = mmu_.Translate(address, Access::kWrite);
  if (translation.fault) return Raise(*translation.fault, address);
  if (mmu_.IsRam(translation.physical)) {
    CopySmall(mmu_.OpenForWrite(address, bytes, translation), &value, bytes);
    return AfterSlowStore();
  }
  return bus_.Store(translation.physical, bytes, value & ~uint64_t{0} >> (64 - 8 * bytes))
             ? Slow(Flow::kYield)
             : Raise(Exception::kStoreAccess, address);
}

// Both pages are translated before either is touched, so a fault leaves no half-done access.
std::optional<Hart::Straddle> Hart::TranslateAcrossPages(uint64_t address, Access access) {
  const unsigned first_bytes = BytesLeftOnPage(address);
  const auto first = TranslateToRam(address, access);
  if (!first) return {};
  const auto second = TranslateToRam(address + first_bytes, access);
  if (!second) return {};
  return Straddle{first->physical, second->physical, first_bytes};
}

// The next access across the same two pages then needs no walk. These walk afresh, since a store
// may have changed the tables.
void Hart::RefillBothPages(uint64_t address, Access access) {
  mmu_.Refill(address, access);
  mmu_.Refill(address + BytesLeftOnPage(address), access);
}

Flow Hart::LoadAcrossPages(uint64_t address, unsigned bytes, uint64_t& value) {
  if (mmu_.tlb().LoadAcrossPages(state_.privilege, address, bytes, value)) return Flow::kNext;
  const auto straddle = TranslateAcrossPages(address, Access::kRead);
  if (!straddle) return Flow::kDiverted;
  const auto out = std::as_writable_bytes(std::span(&value, 1)).first(bytes);
  mmu_.Read(straddle->first, out.first(straddle->first_bytes));
  mmu_.Read(straddle->second, out.subspan(straddle->first_bytes));
  RefillBothPages(address, Access::kRead);
  return Flow::kNext;
}

Flow Hart::StoreAcrossPages(uint64_t address, unsigned bytes, uint64_t value) {
  if (mmu_.tlb().StoreAcrossPages(state_.privilege, address, bytes, value)) return Flow::kNext;
  const auto straddle = TranslateAcrossPages(address, Access::kWrite);
  if (!straddle) return Flow::kDiverted;
  const auto in = std::as_bytes(std::span(&value, 1)).first(bytes);
  mmu_.Write(straddle->first, in.first(straddle->first_bytes));
  mmu_.Write(straddle->second, in.subspan(straddle->first_bytes));
  RefillBothPages(address, Access::kWrite);
  return AfterSlowStore();
}

Flow Hart::ExecuteAtomic(Word word) {
  const unsigned operation = word.funct5();
  const bool loads_only = operation == kLoadReserved;
  if (!IsLegalAtomic(word)) return ExecuteIllegal(word);
  const unsigned bytes = 1 << word.funct3();
  const uint64_t address = state_.x[word.rs1()];
  if (address % bytes != 0) {
    return Raise(loads_only ? Exception::kLoadMisaligned : Exception::kStoreMisaligned, address);
  }
  if (operation == kStoreConditional &&
      std::exchange(state_.reservation, kNoReservation) != address) {
    SetX(word.rd(), 1);
    return Flow::kNext;
  }

  const Access access = loads_only ? Access::kRead : Access::kWrite;
  std::byte* host = Cached(address, bytes, access);
  Flow flow = Flow::kNext;
  if (host == nullptr) {
    const auto translation = TranslateToRam(address, access);
    if (!translation) return Flow::kDiverted;
    if (loads_only) {
      host = const_cast<std::byte*>(mmu_.OpenForRead(address, access, *translation));
    } else {
      host = mmu_.OpenForWrite(address, bytes, *translation);
      flow = AfterSlowStore();
    }
  }

  const auto extend = [bytes](uint64_t value) { return bytes == 4 ? Extend32(value) : value; };
  uint64_t old = 0;
  CopySmall(&old, host, bytes);
  if (loads_only) {
    state_.reservation = address;
  } else {
    const uint64_t value = Combine(operation, extend(old), extend(state_.x[word.rs2()]));
    CopySmall(host, &value, bytes);
  }
  SetX(word.rd(), operation == kStoreConditional ? 0 : extend(old));
  return flow;
}

}  // namespace coppice::riscv
