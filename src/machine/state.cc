#include "machine/state.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "machine/boot.h"
#include "machine/cpu/hart.h"

namespace coppice {
namespace {

// A cluster's clock stops here, and what it has then must still load.
constexpr uint64_t kLatestCycle = uint64_t{1} << 62;

// The file "registers" is this header, and then the version's part of Registers.
struct RegistersHeader {
  static constexpr uint32_t kMagic = 0x3436'5652;  // "RV64"

  MachineVersion version = 0;
  uint32_t magic = 0;
};
// It leaves room for later versions' registers, so that their header can be read.
constexpr uint64_t kMaxSmallFileBytes = 1_MiB;

std::string ClockText(const MachineState& state) { return fmt::format("{}\n", ToNs(state.now())); }

absl::StatusOr<const StateFile*> Find(const StateFiles& files, const std::string& name) {
  const auto found = files.find(name);
  if (found == files.end()) return absl::InvalidArgumentError(fmt::format("{} is missing", name));
  return &found->second;
}

absl::StatusOr<PageTree> FindTree(const StateFiles& files, const std::string& name) {
  ASSIGN_OR_RETURN(const StateFile* file, Find(files, name));
  if (const auto* tree = std::get_if<PageTree>(file)) return *tree;
  return absl::InvalidArgumentError(
      fmt::format("{} has {} bytes, which is not a whole number of pages", name, SizeOf(*file)));
}

// A file that is too long to be one of the small ones counts as empty, and so as damaged.
absl::StatusOr<std::string> FindBytes(const StateFiles& files, const std::string& name) {
  ASSIGN_OR_RETURN(const StateFile* file, Find(files, name));
  return SizeOf(*file) <= kMaxSmallFileBytes ? BytesOf(*file) : "";
}

bool BootPlanFits(const MachineState& state) {
  const Registers& registers = state.registers;
  const uint64_t ram_pages = state.memory.page_count();
  uint64_t disk_pages = PagesFor(registers.disk_capacity_bytes);
  for (const BootPlan::File& file : registers.boot.files()) {
    const uint64_t first = (file.address - kRamBase) / kPageBytes;
    if (file.address % kPageBytes != 0 || first > ram_pages ||
        file.page_count > ram_pages - first) {
      return false;
    }
    disk_pages += file.page_count;
  }
  return registers.disk_capacity_bytes <= kMaxDiskBytes && disk_pages == state.disk.page_count() &&
         registers.boot.device_tree.page_count == 1 &&
         registers.boot.seed_offset <= kPageBytes - kBootSeedBytes;
}

// Files can come from anywhere. This is all that the emulator takes for granted; whatever a guest
// could have set to anything, it checks on use.
bool IsSound(const MachineState& state) {
  const HartState& hart = state.registers.hart;
  return hart.x[0] == 0 && hart.pc % 2 == 0 && Hart::CsrsArePossible(hart) &&
         hart.privilege <= Privilege::kSupervisor && hart.now_cycles <= kLatestCycle &&
         hart.stalled_until_cycles < kNever && state.registers.power <= Power::kPanicked &&
         state.registers.extra_cycles_per_ns < kMaxCpuGigahertz &&
         state.memory.size_bytes() >= kMinMemoryBytes &&
         state.memory.size_bytes() <= kMaxMemoryBytes && BootPlanFits(state);
}

}  // namespace

GuestTime MachineState::now() const {
  return GuestTimeFromNs(registers.hart.now_cycles / registers.cycles_per_ns());
}

GuestTime MachineState::end_of_time() const {
  return GuestTimeFromNs(kLatestCycle / registers.cycles_per_ns());
}

std::string_view MachineState::register_bytes() const {
  return AsText(std::as_bytes(std::span(&registers, 1))).substr(0, RegisterBytesOf(version));
}

void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files) {
  const auto unsaved =
      std::as_bytes(std::span(&state.registers, 1)).subspan(RegisterBytesOf(state.version));
  INVARIANT(std::ranges::all_of(unsaved, [](std::byte each) { return each == std::byte{0}; }));
  const RegistersHeader header = {state.version, RegistersHeader::kMagic};
  std::string registers(AsText(std::as_bytes(std::span(&header, 1))));
  registers += state.register_bytes();
  files.insert_or_assign(prefix + "memory", state.memory);
  files.insert_or_assign(prefix + "disk", state.disk);
  files.insert_or_assign(prefix + "clock", ClockText(state));
  files.insert_or_assign(prefix + "registers", std::move(registers));
}

absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix) {
  ASSIGN_OR_RETURN(PageTree memory, FindTree(files, prefix + "memory"));
  ASSIGN_OR_RETURN(PageTree disk, FindTree(files, prefix + "disk"));
  ASSIGN_OR_RETURN(const std::string clock, FindBytes(files, prefix + "clock"));
  ASSIGN_OR_RETURN(const std::string bytes, FindBytes(files, prefix + "registers"));

  RegistersHeader header;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  const bool has_header = header.magic == RegistersHeader::kMagic;
  if (has_header) RETURN_IF_ERROR(CheckMachineVersion(header.version));
  const bool is_whole =
      has_header && bytes.size() == sizeof header + RegisterBytesOf(header.version);

  MachineState state{std::move(memory), std::move(disk), Registers{}, header.version};
  if (is_whole)
    bytes.copy(reinterpret_cast<char*>(&state.registers), std::string::npos, sizeof header);
  if (!is_whole || !IsSound(state) || clock != ClockText(state)) {
    return absl::InvalidArgumentError(fmt::format(
        "{}registers is damaged, or does not belong with the memory, disk and clock beside it",
        prefix));
  }
  return state;
}

}  // namespace coppice
