#pragma once

// Where the board's parts are.

#include <cstdint>

#include "base/units.h"
#include "machine/devices/generation_id.h"
#include "machine/devices/virtio_state.h"
#include "machine/memory/region.h"

namespace coppice::x86 {

// RAM starts at zero. A machine that has any under this range cannot reach that part.
inline constexpr Region kDeviceHole = {0xfec0'0000, 4_MiB};
inline constexpr Region kIoApicRegion = {0xfec0'0000, 4_KiB};
inline constexpr Region kVirtioRegion = {0xfec1'0000, kVirtioBytes};  // Data disks follow it.
inline constexpr Region kGenerationIdRegion = {0xfec2'0000, GenerationId::kBytes};
inline constexpr uint64_t kLocalApicAddress = 0xfee0'0000;  // In name only: it answers to MSRs.

// What a PC keeps for video and ROMs. Here it is RAM, and holds what the firmware tells the kernel.
inline constexpr Region kLegacyRegion = {0xa'0000, 384_KiB};
inline constexpr uint64_t kMailboxAddress = 0xd'0000;  // The kernel starts further CPUs through it.
inline constexpr uint64_t kFirmwareAddress = 0xe'0000;

// I/O ports.
inline constexpr Region kUartPorts = {0x3f8, 8};
inline constexpr uint16_t kRtcDataPort = 0x71;
inline constexpr uint16_t kSleepPort = 0x600;  // ACPI's sleep control and sleep status.
inline constexpr uint16_t kResetPort = 0x601;

inline constexpr uint8_t kSleepTypeOff = 5;
inline constexpr uint8_t kResetValue = 1;

// Pins of the I/O APIC.
inline constexpr unsigned kUartInterrupt = 4;
inline constexpr unsigned kFirstDataDiskInterrupt = 8;
inline constexpr unsigned kFirstVirtioInterrupt = 16;
inline constexpr unsigned kGenerationIdInterrupt = 23;

constexpr unsigned VirtioInterrupt(unsigned slot) {
  return slot < kSlotCount ? kFirstVirtioInterrupt + slot
                           : kFirstDataDiskInterrupt + slot - kSlotCount;
}

}  // namespace coppice::x86
