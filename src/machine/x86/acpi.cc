#include "machine/x86/acpi.h"

#include <fmt/format.h>

#include <numeric>

#include "base/invariant.h"
#include "machine/x86/system/layout.h"

namespace coppice::x86 {
namespace {

using std::string;

constexpr char kOemId[] = "COPPCE";
constexpr uint32_t kRootPointerBytes = 36;
constexpr uint32_t kHeaderBytes = 36;

string LittleEndian(uint64_t value, size_t bytes) {
  return {reinterpret_cast<const char*>(&value), bytes};
}
string U8(uint8_t value) { return LittleEndian(value, 1); }
string U16(uint16_t value) { return LittleEndian(value, 2); }
string U32(uint32_t value) { return LittleEndian(value, 4); }
string U64(uint64_t value) { return LittleEndian(value, 8); }

// The byte that makes the sum of these zero.
char Checksum(std::string_view bytes) { return -std::accumulate(bytes.begin(), bytes.end(), 0); }

string Table(const char* signature, uint8_t revision, const string& body) {
  string table = signature + U32(kHeaderBytes + body.size()) + U8(revision) + U8(0) + kOemId +
                 "COPPICE " + U32(1) + "CPPC" + U32(1) + body;
  table[9] = Checksum(table);
  return table;
}

string RootPointer(uint64_t xsdt_address) {
  string pointer = "RSD PTR " + U8(0) + kOemId + U8(2) + U32(0);
  pointer[8] = Checksum(pointer);
  pointer += U32(kRootPointerBytes) + U64(xsdt_address) + U32(0);
  pointer[32] = Checksum(pointer);
  return pointer;
}

// The few terms of ACPI's machine language that the DSDT needs, named as in its source language.
namespace aml {

// The length counts its own two bytes.
string WithLength(const string& body) {
  const size_t length = body.size() + 2;
  INVARIANT(length < 4096);
  return U8(0x40 | (length & 15)) + U8(length >> 4) + body;
}

string Byte(uint8_t value) { return U8(0x0a) + U8(value); }
string DWord(uint32_t value) { return U8(0x0c) + U32(value); }
string String(const char* text) { return U8(0x0d) + text + U8(0); }
string Name(const char* name, const string& value) { return U8(0x08) + name + value; }
string Scope(const char* name, const string& body) { return U8(0x10) + WithLength(name + body); }
string Package(uint8_t count, const string& items) {
  return U8(0x12) + WithLength(U8(count) + items);
}
string Device(const string& name, const string& body) {
  return U16(0x825b) + WithLength(name + body);
}
string Method(const char* name, uint8_t argument_count, const string& body) {
  return U8(0x14) + WithLength(name + U8(argument_count) + body);
}
string Notify(const char* device, uint8_t event) { return U8(0x86) + device + Byte(event); }

string ResourceTemplate(const string& resources) {
  const string bytes = resources + U16(0x79);
  return U8(0x11) + WithLength(Byte(bytes.size()) + bytes);
}
string Memory32Fixed(Region region) {
  return U8(0x86) + U16(9) + U8(1) + U32(region.base) + U32(region.bytes);
}
string Io(Region ports) {
  return U8(0x47) + U8(1) + U16(ports.base) + U16(ports.base) + U8(1) + U8(ports.bytes);
}
// Level-triggered, active high and not shared.
string Interrupt(unsigned pin) { return U8(0x89) + U16(6) + U8(1) + U8(1) + U32(pin); }
string EdgeInterrupt(unsigned pin) { return U8(0x89) + U16(6) + U8(3) + U8(1) + U32(pin); }

}  // namespace aml

// Under ACPI the id has no interrupt of its own, so a generic event device passes it on. That takes
// an edge, because the kernel reads the id only later, in a thread that a level would starve.
string GenerationIdDevices() {
  using namespace aml;
  constexpr uint8_t kChanged = 0x80;
  const string id = Name("_HID", String("CPPC0001")) + Name("_CID", String("VMGENCTR")) +
                    Name("ADDR", Package(2, DWord(kGenerationIdRegion.base) + DWord(0)));
  const string events = Name("_HID", String("ACPI0013")) +
                        Name("_CRS", ResourceTemplate(EdgeInterrupt(kGenerationIdInterrupt))) +
                        Method("_EVT", 1, Notify("VGEN", kChanged));
  return Device("VGEN", id) + Device("GED0", events);
}

string Dsdt(uint32_t machine_version, uint64_t data_disks) {
  using namespace aml;
  const auto device = [](const string& name, const char* kind, uint8_t id,
                         const string& resources) {
    return Device(name, Name("_HID", String(kind)) + Name("_UID", Byte(id)) +
                            Name("_CRS", ResourceTemplate(resources)));
  };
  string devices = device("COM1", "PNP0501", 0, Io(kUartPorts) + Interrupt(kUartInterrupt));
  for (unsigned slot = 0; slot < kSlotCount + data_disks; ++slot) {
    devices +=
        device(fmt::format("VIO{:X}", slot), "LNRO0005", slot,
               Memory32Fixed({kVirtioRegion.base + slot * kVirtioSlotBytes, kVirtioSlotBytes}) +
                   Interrupt(VirtioInterrupt(slot)));
  }
  if (GenerationId::ExistsIn(machine_version)) devices += GenerationIdDevices();
  return Table("DSDT", 2,
               Scope("\\_SB_", devices) + Name("_S5_", Package(2, Byte(kSleepTypeOff) + Byte(0))));
}

string Fadt(uint64_t dsdt_address) {
  constexpr uint16_t kNoVga = 1 << 2, kNoMsi = 1 << 3, kNoRtc = 1 << 5;
  constexpr uint32_t kNoButtons = 3 << 4, kHasReset = 1 << 10, kHardwareReduced = 1 << 20;
  const auto port = [](uint16_t number) { return U8(1) + U8(8) + U8(0) + U8(1) + U64(number); };

  string table(276, '\0');
  const auto set = [&](size_t offset, const string& field) {
    table.replace(offset, field.size(), field);
  };
  set(109, U16(kNoVga | kNoMsi | kNoRtc));
  set(112, U32(kNoButtons | kHasReset | kHardwareReduced));
  set(116, port(kResetPort) + U8(kResetValue));
  set(140, U64(dsdt_address));
  set(244, port(kSleepPort) + port(kSleepPort));
  return Table("FACP", 6, table.substr(kHeaderBytes));
}

// Each entry starts with its type and length.
string Madt(uint64_t cpus) {
  constexpr uint32_t kEnabled = 1;
  string processors;
  for (uint64_t id = 0; id < cpus; ++id)
    processors += U8(0) + U8(8) + U8(id) + U8(id) + U32(kEnabled);
  if (cpus > 1) processors += U8(16) + U8(16) + U16(0) + U32(0) + U64(kMailboxAddress);
  const string io_apic = U8(1) + U8(12) + U16(0) + U32(kIoApicRegion.base) + U32(0);
  return Table("APIC", 5, U32(kLocalApicAddress) + U32(0) + processors + io_apic);
}

}  // namespace

string MakeAcpiTables(uint64_t address, uint32_t machine_version, uint64_t cpus,
                      uint64_t data_disks) {
  string tables(kRootPointerBytes, '\0');
  const auto add = [&](const string& table) {
    tables.resize((tables.size() + 15) / 16 * 16);
    tables += table;
    return address + tables.size() - table.size();
  };
  const uint64_t fadt = add(Fadt(add(Dsdt(machine_version, data_disks))));
  const uint64_t madt = add(Madt(cpus));
  const uint64_t xsdt = add(Table("XSDT", 1, U64(fadt) + U64(madt)));
  return tables.replace(0, kRootPointerBytes, RootPointer(xsdt));
}

}  // namespace coppice::x86
