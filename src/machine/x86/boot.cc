#include "machine/x86/boot.h"

#include <asm/bootparam.h>

#include <algorithm>

#include "base/invariant.h"
#include "machine/x86/acpi.h"
#include "machine/x86/cpu/instruction.h"
#include "machine/x86/cpu/requirements.h"
#include "machine/x86/elf_kernel.h"
#include "machine/x86/system/paging.h"
#include "pages/state_files.h"

namespace coppice::x86 {
namespace {

// Nothing here speculates, a 32-bit program could not run, and the TSC needs no watchdog.
constexpr char kOwnArguments[] = "mitigations=off ia32_emulation=0 tsc=reliable ";

constexpr uint16_t kBootCodeSelector = 0x10;
constexpr uint16_t kBootDataSelector = 0x18;

// An entry in the list that boot_params::hdr.setup_data heads.
struct SeedSetupData {
  uint64_t next = 0;
  uint32_t type = SETUP_RNG_SEED;
  uint32_t length = kBootSeedBytes;
  std::byte seed[kBootSeedBytes] = {};
};

// All that the firmware leaves for the kernel, at kFirmwareAddress.
struct Tables {
  char acpi[kPageBytes] = {};
  uint64_t root_table[512] = {};
  uint64_t gigabyte_table[512] = {};  // It maps the first 4 GiB to themselves.
  boot_params parameters = {};
  char arguments[2048] = {};
  uint64_t gdt[4] = {0, 0, 0x00af'9b00'0000'ffff, 0x00cf'9300'0000'ffff};
  SeedSetupData setup_data;
};
static_assert(sizeof(Tables) == 4 * kPageBytes + 2048 + 32 + 48, "It has no padding");

void MapFirstGigabytes(Tables& tables) {
  using P = FourLevelPaging;
  tables.root_table[0] =
      (kFirmwareAddress + offsetof(Tables, gigabyte_table)) | P::kPresent | P::kWritable;
  for (uint64_t i = 0; i < 4; ++i)
    tables.gigabyte_table[i] = i * 1_GiB | P::kPresent | P::kWritable | P::kLarge;
}

void DescribeMemory(uint64_t memory_bytes, boot_params& parameters) {
  enum : uint32_t { kUsable = 1, kReserved };
  const auto add = [&](uint64_t start, uint64_t end, uint32_t type) {
    if (start < end) parameters.e820_table[parameters.e820_entries++] = {start, end - start, type};
  };
  add(0, kLegacyRegion.base, kUsable);
  add(kLegacyRegion.base, kLegacyRegion.end(), kReserved);
  add(kLegacyRegion.end(), std::min(memory_bytes, kDeviceHole.base), kUsable);
  add(kDeviceHole.end(), memory_bytes, kUsable);
}

PageTree MakeTables(const BootRequest& request, const BootFile& initramfs) {
  const auto tables = std::make_unique<Tables>();
  const std::string acpi =
      MakeAcpiTables(kFirmwareAddress + offsetof(Tables, acpi), request.machine_version,
                     request.cpus, request.data_disks);
  const std::string arguments = kOwnArguments + request.kernel_arguments;
  INVARIANT(acpi.size() <= sizeof tables->acpi && arguments.size() < sizeof tables->arguments);
  acpi.copy(tables->acpi, acpi.size());
  arguments.copy(tables->arguments, arguments.size());
  MapFirstGigabytes(*tables);
  DescribeMemory(request.memory_bytes, tables->parameters);

  tables->parameters.acpi_rsdp_addr = kFirmwareAddress + offsetof(Tables, acpi);
  setup_header& header = tables->parameters.hdr;
  header.boot_flag = 0xaa55;
  header.header = 0x5372'6448;  // "HdrS"
  header.version = 0x020f;
  header.type_of_loader = 0xff;  // Unregistered.
  header.cmd_line_ptr = kFirmwareAddress + offsetof(Tables, arguments);
  header.setup_data = kFirmwareAddress + offsetof(Tables, setup_data);
  header.ramdisk_image = initramfs.address;
  header.ramdisk_size = initramfs.page_count * kPageBytes;
  return TreeOfBytes(request.kernel.pool(), AsText(std::as_bytes(std::span(tables.get(), 1))));
}

}  // namespace

uint64_t BootPlan::seed_address() const {
  return tables.address + offsetof(Tables, setup_data.seed);
}

// The kernel goes where it was linked, and the initramfs as high as it can below the devices.
absl::StatusOr<std::vector<PageTree>> PlanBoot(const BootRequest& request, BootPlan& plan) {
  ASSIGN_OR_RETURN(const ElfKernel kernel, ReadElfKernel(request.kernel));
  const uint64_t top = std::min(request.memory_bytes, kDeviceHole.base);
  const uint64_t needed_bytes =
      kernel.address + kernel.pages.size_bytes() + request.initramfs.size_bytes();
  if (needed_bytes > top) {
    return absl::InvalidArgumentError(fmt::format(
        "the kernel and initramfs need {} KiB of memory, and the machine has {} KiB for them",
        needed_bytes / 1_KiB, top / 1_KiB));
  }
  plan = {.kernel = {kernel.address, kernel.pages.page_count()},
          .initramfs = {top - request.initramfs.size_bytes(), request.initramfs.page_count()},
          .tables = {kFirmwareAddress, PagesFor(sizeof(Tables))},
          .entry_address = kernel.entry_address};
  return std::vector{kernel.pages, request.initramfs, MakeTables(request, plan.initramfs)};
}

PageTree KernelFileOf(const BootPlan& plan, const PageTree& pages) {
  return WriteElfKernel({pages, plan.kernel.address, plan.entry_address});
}

bool HasWholeTables(const BootPlan& plan) {
  return plan.tables.address == kFirmwareAddress &&
         plan.tables.page_count == PagesFor(sizeof(Tables));
}

void EnterKernel(const BootPlan& plan, CpuState& cpu, SystemState& system) {
  cpu.rip = plan.entry_address;
  cpu.gpr[kRsi] = kFirmwareAddress + offsetof(Tables, parameters);
  cpu.cr0 = kCr0Protection | kCr0ExtensionType | kCr0NumericError | kCr0Paging;
  cpu.cr4 = kCr4Pae;
  system.cr3 = kFirmwareAddress + offsetof(Tables, root_table);
  system.gdt = {kFirmwareAddress + offsetof(Tables, gdt), sizeof(Tables::gdt) - 1};
  system.selectors.fill(kBootDataSelector);
  system.selectors[static_cast<int>(Segment::kCs)] = kBootCodeSelector;
}

void Registers::Reset() {
  cpu = {.now_cycles = cpu.now_cycles};
  system = {.idle_cycles = system.idle_cycles};
  local_apic = {};
  io_apic = {};
  uart = {};
  generation_id = {};
  virtio = {};
  data_disks.Reset();
  EnterKernel(boot, cpu, system);
  turns = {.slice_ns = turns.slice_ns};
  for (ParkedCpu& each : parked) {
    each = {};
    EnterKernel(boot, each.cpu, each.system);
  }
}

bool Registers::ArePossible() const {
  const auto is_possible = [](const auto& it) {
    return (it.cpu.rflags & ~(kWritableFlags | kResumeFlag)) == kFixedFlag && IsPossible(it.cpu) &&
           IsPossibleXcr0(it.cpu.xcr0) && it.system.privilege <= Privilege::kSupervisor &&
           it.system.cr3 >> kPhysicalAddressBits == 0 && it.system.stalled_until_cycles < kNever;
  };
  return is_possible(*this) && std::ranges::all_of(parked, is_possible) && HasWholeTables(boot);
}

}  // namespace coppice::x86
