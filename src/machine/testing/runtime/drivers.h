#pragma once

// The virtio devices, one call for each job. Each device is started when it is first used.
// Receiving never waits: call WaitForDevices when there is nothing to do.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace bare {

inline constexpr uint32_t kSectorBytes = 512;

// These return the device's status, which is zero for success.
uint8_t ReadDisk(uint64_t sector, void* data, uint32_t bytes);
uint8_t WriteDisk(uint64_t sector, const void* data, uint32_t bytes);
uint8_t DiscardDisk(uint64_t sector, uint32_t sectors);

void ReadRandom(void* data, uint32_t bytes);

// Tells the balloon that whole pages are free.
void ReportFree(uint64_t address, uint32_t bytes);

std::array<uint8_t, 6> Mac();
void SendFrame(std::string_view frame);
// Frames of up to 2,000 bytes. What this returns is good until it is called again.
std::optional<std::string_view> ReceiveFrame();

// The agent's channel is a stream of bytes. What is received is good until the next call, and is
// empty if nothing has come.
void SendToHost(std::string_view bytes);
std::string_view ReceiveFromHost();

}  // namespace bare
