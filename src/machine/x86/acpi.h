#pragma once

#include <cstdint>
#include <string>

namespace coppice::x86 {

// ACPI tables that describe the board of layout.h, to be loaded at `address`. They begin with the
// root pointer, and take less than a page.
std::string MakeAcpiTables(uint64_t address, uint32_t machine_version, uint64_t cpus = 1,
                           uint64_t data_disks = 0);

}  // namespace coppice::x86
