#include "machine/state.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "machine/devices/agent_port.h"

namespace coppice {
namespace {

// A cluster's clock stops here, and what it has then must still load.
constexpr uint64_t kLatestCycle = uint64_t{1} << 62;

// The file "registers" is this header, then the version's part of Registers, and then any other
// CPUs.
struct RegistersHeader {
  MachineVersion version = 0;
  uint32_t magic = 0;  // Names the architecture.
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

std::optional<AnyRegisters> BlankRegistersOf(uint32_t magic) {
  if (magic == riscv::Registers::kMagic) return riscv::Registers{};
  if (magic == x86::Registers::kMagic) return x86::Registers{};
  return {};
}

template <typename Registers>
bool BootPlanFits(const MachineState& state, const Registers& registers) {
  const uint64_t ram_pages = state.memory.page_count();
  uint64_t disk_pages =
      PagesFor(registers.disk_capacity_bytes) + PagesFor(registers.data_disks.capacity_bytes());
  for (const BootFile& file : registers.boot.files()) {
    const uint64_t first = (file.address - Registers::kRamBase) / kPageBytes;
    if (file.address % kPageBytes != 0 || first > ram_pages ||
        file.page_count > ram_pages - first) {
      return false;
    }
    disk_pages += file.page_count;
  }
  return registers.disk_capacity_bytes <= kMaxDiskBytes && disk_pages == state.disk.page_count();
}

// Files can come from anywhere. This is all that the emulator takes for granted; whatever a guest
// could have set to anything, it checks on use.
template <typename Registers>
bool IsSound(const MachineState& state, const Registers& registers) {
  return registers.ArePossible() && registers.now_cycles() <= kLatestCycle &&
         registers.power <= Power::kPanicked && registers.extra_cycles_per_ns < kMaxCpuGigahertz &&
         state.memory.size_bytes() >= kMinMemoryBytes &&
         state.memory.size_bytes() <= kMaxMemoryBytes && BootPlanFits(state, registers);
}

}  // namespace

GuestTime MachineState::now() const {
  return GuestTimeFromNs(
      std::visit([](auto& it) { return it.now_cycles() / it.cycles_per_ns(); }, registers));
}

GuestTime MachineState::end_of_time() const {
  return GuestTimeFromNs(kLatestCycle / cycles_per_ns());
}

std::string_view MachineState::register_bytes() const {
  return std::visit(
      [&](auto& it) { return AsText(std::as_bytes(std::span(&it, 1)).first(it.BytesOf(version))); },
      registers);
}

std::string MachineState::other_cpus_bytes() const {
  const auto* amd64 = std::get_if<x86::Registers>(&registers);
  return amd64 != nullptr ? amd64->SaveOtherCpus() : "";
}

DataDisks& MachineState::data_disks() {
  return std::visit([](auto& it) -> DataDisks& { return it.data_disks; }, registers);
}

uint64_t MachineState::cycles_per_ns() const {
  return std::visit([](auto& it) { return it.cycles_per_ns(); }, registers);
}

uint64_t MachineState::disk_capacity_bytes() const {
  return std::visit([](auto& it) { return it.disk_capacity_bytes; }, registers);
}

Power MachineState::power() const {
  return std::visit([](auto& it) { return it.power; }, registers);
}

uint64_t MachineState::random_seed() const {
  return std::visit([](auto& it) { return it.random.seed; }, registers);
}

std::optional<uint16_t> MachineState::AgentStalledAt() const {
  return std::visit(
      [&](auto& it) { return AgentPort::StalledAt(it.virtio[kAgentSlot], memory, it.kRamBase); },
      registers);
}

void AddStateFiles(const MachineState& state, const std::string& prefix, StateFiles& files) {
  const auto header_of = [&]<typename Registers>(const Registers& it) {
    const auto unsaved = std::as_bytes(std::span(&it, 1))
                             .first(Registers::BytesOf(kNewestMachineVersion))
                             .subspan(Registers::BytesOf(state.version));
    INVARIANT(std::ranges::all_of(unsaved, [](std::byte each) { return each == std::byte{0}; }));
    return RegistersHeader{state.version, Registers::kMagic};
  };
  const RegistersHeader header = std::visit(header_of, state.registers);
  std::string registers(AsText(std::as_bytes(std::span(&header, 1))));
  registers += state.register_bytes();
  registers += state.other_cpus_bytes();
  files.insert_or_assign(prefix + "memory", state.memory);
  files.insert_or_assign(prefix + "disk", state.disk);
  files.insert_or_assign(prefix + "clock", ClockText(state));
  files.insert_or_assign(prefix + "registers", std::move(registers));
  if (const std::string_view bytes = state.data_disks().bytes(); !bytes.empty()) {
    files.insert_or_assign(prefix + "data-disks", std::string(bytes));
  }
}

absl::StatusOr<MachineState> MachineFromStateFiles(const StateFiles& files,
                                                   const std::string& prefix) {
  ASSIGN_OR_RETURN(PageTree memory, FindTree(files, prefix + "memory"));
  ASSIGN_OR_RETURN(PageTree disk, FindTree(files, prefix + "disk"));
  ASSIGN_OR_RETURN(const std::string clock, FindBytes(files, prefix + "clock"));
  ASSIGN_OR_RETURN(const std::string bytes, FindBytes(files, prefix + "registers"));

  RegistersHeader header;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  const std::optional<AnyRegisters> blank = BlankRegistersOf(header.magic);
  if (blank) {
    RETURN_IF_ERROR(CheckMachineVersion(header.version));
    RETURN_IF_ERROR(std::visit([&](auto& it) { return it.CheckRunnable(header.version); }, *blank));
  }

  MachineState state{std::move(memory), std::move(disk), blank.value_or(AnyRegisters()),
                     header.version};
  if (const std::string name = prefix + "data-disks"; files.contains(name)) {
    ASSIGN_OR_RETURN(const std::string saved, FindBytes(files, name));
    if (header.version < 7 || !state.data_disks().Load(saved)) {
      return absl::InvalidArgumentError(name + " is damaged");
    }
  }
  const auto load = [&]<typename Registers>(Registers& registers) {
    const size_t own_bytes = Registers::BytesOf(header.version);
    if (bytes.size() < sizeof header + own_bytes) return false;
    bytes.copy(reinterpret_cast<char*>(&registers), own_bytes, sizeof header);
    const auto rest = std::string_view(bytes).substr(sizeof header + own_bytes);
    if constexpr (std::same_as<Registers, x86::Registers>) {
      if (!rest.empty() && header.version >= 7)
        return registers.LoadOtherCpus(rest) && IsSound(state, registers);
    }
    return rest.empty() && IsSound(state, registers);
  };
  if (!blank || !std::visit(load, state.registers) || clock != ClockText(state)) {
    return absl::InvalidArgumentError(fmt::format(
        "{}registers is damaged, or does not belong with the memory, disk and clock beside it",
        prefix));
  }
  return state;
}

}  // namespace coppice
