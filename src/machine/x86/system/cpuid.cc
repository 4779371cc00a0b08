#include "machine/x86/system/cpuid.h"

#include <array>
#include <bit>
#include <string_view>

#include "machine/x86/cpu/cpuid_bits.h"
#include "machine/x86/system/system_state.h"

namespace coppice::x86 {
namespace {

// Linux takes the clock's rate from leaves 0x15 and 0x16 only under Intel's name, and uses an
// x2APIC without an IOMMU only under a hypervisor that it knows.
constexpr std::string_view kVendor = "GenuineIntel";
constexpr std::string_view kHypervisor = "KVMKVMKVM";
constexpr std::string_view kBrand = "Coppice x86-64-v3";
constexpr uint32_t kHaswell = 0x306c4;  // Family, model and stepping.

constexpr uint32_t kLeaf1EcxSystem = 1 << 21 |  // x2APIC
                                     1 << 24 |  // TSC deadline
                                     1U << 31;  // A hypervisor
constexpr uint32_t kLeaf1EcxOsXsave = 1 << 27;
constexpr uint32_t kLeaf1EdxSeveralCores = 1 << 28;
constexpr uint32_t kLeaf1EdxSystem = 1 << 3 |     // Large pages
                                     1 << 4 |     // TSC
                                     1 << 5 |     // MSRs
                                     1 << 6 |     // PAE
                                     1 << 9 |     // APIC
                                     1 << 13 |    // Global pages
                                     1 << 16;     // PAT
constexpr uint32_t kLeaf7EbxSystem = 1 << 0 |     // FSGSBASE
                                     1 << 7;      // SMEP
constexpr uint32_t kExtendedLeaf1Edx = 1 << 11 |  // syscall
                                       1 << 20 |  // No-execute
                                       1 << 26 |  // 1 GiB pages
                                       1 << 27 |  // rdtscp
                                       1 << 29;   // Long mode
constexpr uint32_t kTimerAlwaysRuns = 1 << 2;
constexpr uint32_t kInvariantTsc = 1 << 8;
constexpr uint32_t kCacheLineBytes = 64;

// Sixteen bytes of `text`, padded with zeros.
CpuidAnswer Spell(std::string_view text, size_t start = 0) {
  std::array<char, sizeof(CpuidAnswer)> bytes = {};
  if (start < text.size()) text.copy(bytes.data(), bytes.size(), start);
  return std::bit_cast<CpuidAnswer>(bytes);
}

// There are no caches, but libraries size their buffers by them.
CpuidAnswer DescribeCache(uint32_t index, uint32_t cores) {
  enum Type : uint32_t { kData = 1, kCode, kUnified };
  constexpr struct {
    Type type;
    uint32_t level, ways, sets;
  } kCaches[] = {
      {kData, 1, 8, 64}, {kCode, 1, 8, 64}, {kUnified, 2, 8, 512}, {kUnified, 3, 16, 8192}};
  if (index >= std::size(kCaches)) return {};
  constexpr uint32_t kSelfInitializing = 1 << 8;
  const auto& cache = kCaches[index];
  const uint32_t last_id = std::bit_ceil(cores) - 1, last_sharer = cache.level == 3 ? last_id : 0;
  return {cache.type | cache.level << 5 | kSelfInitializing | last_sharer << 14 | last_id << 26,
          (cache.ways - 1) << 22 | (kCacheLineBytes - 1), cache.sets - 1};
}

// Each level has the bits of an id that lie within it, its CPUs, and its number and type.
CpuidAnswer DescribeTopology(uint8_t level, uint32_t id, uint32_t cores) {
  constexpr uint32_t kThreads = 1 << 8, kCores = 2 << 8;
  if (level == 0) return {0, 1, kThreads, id};
  if (level == 1) return {static_cast<uint32_t>(std::bit_width(cores - 1)), cores, kCores | 1, id};
  return {0, 0, level, id};
}

CpuidAnswer DescribeXsave(uint32_t subleaf, uint64_t xcr0) {
  constexpr uint32_t kAllBytes = kXsaveAvxOffset + kXsaveAvxBytes;
  switch (subleaf) {
    case 0:
      return {kXcr0X87 | kXcr0Sse | kXcr0Avx, xcr0 & kXcr0Avx ? kAllBytes : kXsaveAvxOffset,
              kAllBytes};
    case 2: return {kXsaveAvxBytes, kXsaveAvxOffset};
    default: return {};
  }
}

}  // namespace

CpuidAnswer Cpuid(const CpuState& state, uint32_t gigahertz, uint32_t id, uint32_t cores) {
  const uint32_t leaf = state.gpr[kRax], subleaf = state.gpr[kRcx];
  switch (leaf) {
    case 0: {
      const CpuidAnswer name = Spell(kVendor);
      return {0x16, name.eax, name.ecx, name.ebx};
    }
    case 1:
      return {kHaswell, id << 24 | std::bit_ceil(cores) << 16 | kCacheLineBytes / 8 << 8,
              kLeaf1EcxInstructions | kLeaf1EcxSystem |
                  (state.cr4 & kCr4OsXsave ? kLeaf1EcxOsXsave : 0),
              kLeaf1EdxInstructions | kLeaf1EdxSystem | (cores > 1 ? kLeaf1EdxSeveralCores : 0)};
    case 2: return {0xff01};  // "See leaf 4."
    case 4: return DescribeCache(subleaf, cores);
    case 6: return {kTimerAlwaysRuns};
    case 7: return {.ebx = subleaf == 0 ? kLeaf7EbxInstructions | kLeaf7EbxSystem : 0};
    case 0xb: return cores > 1 ? DescribeTopology(subleaf, id, cores) : CpuidAnswer();
    case 0xd: return DescribeXsave(subleaf, state.xcr0);
    case 0x15: return {1, gigahertz, 1'000'000'000};  // The TSC's ratio to a crystal, and its rate.
    case 0x16: return {1000 * gigahertz, 1000 * gigahertz, 100};  // In MHz.
    case 0x4000'0000: {
      const CpuidAnswer name = Spell(kHypervisor);
      return {0x4000'0001, name.eax, name.ebx, name.ecx};  // That leaf offers no feature.
    }
    case 0x8000'0000: return {0x8000'0008};
    case 0x8000'0001: return {.ecx = kExtendedLeaf1EcxInstructions, .edx = kExtendedLeaf1Edx};
    case 0x8000'0002 ... 0x8000'0004:
      return Spell(kBrand, (leaf - 0x8000'0002) * sizeof(CpuidAnswer));
    case 0x8000'0006:
      return {.ecx = 256 << 16 | 6 << 12 | kCacheLineBytes};  // Level 2, as in leaf 4.
    case 0x8000'0007: return {.edx = kInvariantTsc};
    case 0x8000'0008: return {48 << 8 | kPhysicalAddressBits};
    default: return {};
  }
}

}  // namespace coppice::x86
