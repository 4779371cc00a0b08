// The processor's fetches, loads and stores.

#include <algorithm>
#include <cstring>

#include "machine/x86/system/processor.h"

namespace coppice::x86 {
namespace {

using Paging = FourLevelPaging;

// Code outside RAM reads as this, which is no instruction.
constexpr auto kPageOfOnes = [] {
  std::array<std::byte, kPageBytes> page;
  page.fill(std::byte{0xff});
  return page;
}();

}  // namespace

const std::byte* Processor::FindForRead(uint64_t address) {
  return mmu_.tlb().Find(system_.privilege, Access::kRead, address, 1);
}

std::byte* Processor::FindForWrite(uint64_t address) {
  return mmu_.tlb().Find(system_.privilege, Access::kWrite, address, 1);
}

bool Processor::Read(uint64_t address, std::span<std::byte> data) {
  const std::byte* host = mmu_.Find(address, 1, Access::kRead);
  if (host == nullptr) {
    const auto translation = TranslateAndMark(address, Access::kRead);
    if (!translation) return false;
    if (!mmu_.IsRam(translation->physical)) {
      std::ranges::fill(data, std::byte{0xff});
      if (data.size() <= sizeof(uint64_t)) {
        const uint64_t value = chipset_.Load(translation->physical, data.size());
        std::memcpy(data.data(), &value, data.size());
      }
      Slow();
      cpu_.RequestYield();
      return true;
    }
    host = mmu_.OpenForRead(address, Access::kRead, *translation);
    CheckPageLimit();
  }
  std::memcpy(data.data(), host, data.size());
  return true;
}

bool Processor::Write(uint64_t address, std::span<const std::byte> data) {
  std::byte* host = mmu_.Find(address, 1, Access::kWrite);
  if (host == nullptr) {
    const auto translation = TranslateAndMark(address, Access::kWrite);
    if (!translation) return false;
    if (!mmu_.IsRam(translation->physical)) {
      if (uint64_t value = 0; data.size() <= sizeof value) {
        std::memcpy(&value, data.data(), data.size());
        chipset_.Store(translation->physical, data.size(), value);
      }
      Slow();
      cpu_.RequestYield();
      return true;
    }
    host = mmu_.OpenForWrite(address, data.size(), *translation);
    CheckPageLimit();
  }
  std::memcpy(host, data.data(), data.size());
  return true;
}

bool Processor::ProbeWrite(uint64_t address) {
  return mmu_.Find(address, 1, Access::kWrite) != nullptr ||
         TranslateAndMark(address, Access::kWrite);
}

auto Processor::BeginCopy(std::optional<uint64_t> source, uint64_t destination, size_t bytes)
    -> std::optional<Copy> {
  std::optional<Mmu::Translation> from;
  if (source) {
    from = TranslateAndMark(*source, Access::kRead);
    if (!from) return {};
    if (!mmu_.IsRam(from->physical)) return Copy();
    mmu_.OpenForRead(*source, Access::kRead, *from);
  }
  const auto to = TranslateAndMark(destination, Access::kWrite);
  if (!to) return {};
  if (!mmu_.IsRam(to->physical)) return Copy();
  Copy copy = {.to = mmu_.OpenForWrite(destination, bytes, *to)};
  // Only now, since opening the same page for writing can move it to another frame.
  if (from) copy.from = mmu_.ram().ReadablePage(mmu_.PageOf(from->physical)) + *source % kPageBytes;
  CheckPageLimit();
  return copy;
}

const std::byte* Processor::Fetch(uint64_t address) {
  if (const std::byte* host = mmu_.Find(address, 1, Access::kFetch)) return host;
  const auto translation = TranslateAndMark(address, Access::kFetch);
  if (!translation) return nullptr;
  if (!mmu_.IsRam(translation->physical)) return &kPageOfOnes[address % kPageBytes];
  return mmu_.OpenForRead(address, Access::kFetch, *translation);
}

// Sets accessed and dirty bits from the root down, each by an ordinary store that the MMU watches.
// Those above an entry that faults stay set. Each round sets one, so there are five at most.
std::optional<Mmu::Translation> Processor::TranslateAndMark(uint64_t address, Access access) {
  for (;;) {
    const Mmu::Translation translation = mmu_.Translate(address, access);
    if (!translation.fault) return translation;
    const bool dirties = translation.fault == Paging::Fault::kNotDirty;
    if (!dirties && translation.fault != Paging::Fault::kNotAccessed) {
      RaisePageFault(address, access, *translation.fault);
      return {};
    }
    std::byte low_bits[1];
    mmu_.Read(translation.physical, low_bits);
    low_bits[0] |= static_cast<std::byte>(Paging::kAccessed | (dirties ? Paging::kDirty : 0));
    mmu_.Write(translation.physical, low_bits);
    CheckPageLimit();
  }
}

void Processor::RaisePageFault(uint64_t address, Access access, Paging::Fault fault) {
  enum : uint32_t { kPresent = 1, kWrite = 2, kUser = 4, kReservedBit = 8, kFetch = 16 };
  const bool tells_fetches = (system_.efer & kEferNoExecute) || (state_.cr4 & kCr4Smep);
  uint32_t code = 0;
  if (fault != Paging::Fault::kNotPresent) code |= kPresent;
  if (access == Access::kWrite) code |= kWrite;
  if (system_.privilege == Privilege::kUser) code |= kUser;
  if (fault == Paging::Fault::kReservedBit) code |= kReservedBit;
  if (access == Access::kFetch && tells_fetches) code |= kFetch;
  cpu_.Raise(Exception::kPageFault, code, address);
}

void Processor::CheckPageLimit() {
  if (OverPageLimit()) cpu_.RequestYield();
}

}  // namespace coppice::x86
