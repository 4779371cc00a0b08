#include "machine/state.h"

#include <cstring>

#include "machine/boot.h"
#include "machine/cpu/hart.h"

namespace coppice {
namespace {

constexpr uint64_t kMagic = 0x3436'5652'0000'0000 | kMachineVersion;  // Ends in "RV64".
// A cluster's clock stops here, and what it has then must still load.
constexpr uint64_t kLatestNs = uint64_t{1} << 62;

struct RegistersFile {
  uint64_t magic;
  Registers registers;
};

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
  return SizeOf(*file) <= sizeof(RegistersFile) ? BytesOf(*file) : "";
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
         hart.privilege <= Privilege::kSupervisor && hart.now_ns <= kLatestNs &&
         hart.stalled_until_ns < kNever && state.registers.power <= Power::kPanicked &&
         state.memory.size_bytes() >= kMinMemoryBytes &&
         state.memory.size_bytes() <= kMaxMemoryBytes && BootPlanFits(state);
}

}  // namespace

GuestTime MachineState::now() const { return GuestTimeFromNs(registers.hart.now_ns); }

void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files) {
  const RegistersFile file = {kMagic, state.registers};
  files.insert_or_assign(prefix + "memory", state.memory);
  files.insert_or_assign(prefix + "disk", state.disk);
  files.insert_or_assign(prefix + "clock", ClockText(state));
  files.insert_or_assign(prefix + "registers",
                         std::string(reinterpret_cast<const char*>(&file), sizeof file));
}

absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix) {
  ASSIGN_OR_RETURN(PageTree memory, FindTree(files, prefix + "memory"));
  ASSIGN_OR_RETURN(PageTree disk, FindTree(files, prefix + "disk"));
  ASSIGN_OR_RETURN(const std::string clock, FindBytes(files, prefix + "clock"));
  ASSIGN_OR_RETURN(const std::string bytes, FindBytes(files, prefix + "registers"));

  RegistersFile file = {};
  if (bytes.size() == sizeof file) std::memcpy(&file, bytes.data(), sizeof file);
  if (file.magic != kMagic) {
    return absl::InvalidArgumentError(
        fmt::format("{}registers is not from machine version {}", prefix, kMachineVersion));
  }
  MachineState state{std::move(memory), std::move(disk), file.registers};
  if (!IsSound(state) || clock != ClockText(state)) {
    return absl::InvalidArgumentError(fmt::format(
        "{}registers is damaged, or does not belong with the memory, disk and clock beside it",
        prefix));
  }
  return state;
}

}  // namespace coppice
