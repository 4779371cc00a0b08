#include "init/identity.h"

#include <arpa/inet.h>
#include <endian.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/timex.h>
#include <unistd.h>

#include <cmath>
#include <cstring>
#include <ctime>

#include "init/system.h"
#include "protocol/processor.h"

namespace coppice::init {
namespace {

uint64_t TimeRegister() {
  uint64_t ticks = 0;
  protocol::ReadTimeRegister(ticks);
  return ticks;
}

void SetInterface(const char* name, unsigned long request, ifreq value) {
  strcpy(value.ifr_name, name);
  Expect(ioctl(FileDescriptor(socket(AF_INET, SOCK_DGRAM, 0)).get(), request, &value), name);
}

ifreq Address(const std::string& text) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(text.c_str())}};
  ifreq value{};
  memcpy(&value.ifr_addr, &address, sizeof(address));
  return value;
}

// The kernel rounds a tick's length to a multiple of 2^-24 ns, so at 3 GHz its clocks would lose
// 5 ms a day, and a machine that had rebooted would be ahead of the others.
void CancelRoundingOfTicks(uint64_t hertz) {
  const double tick = std::ldexp(1e9 / static_cast<double>(hertz), 24);
  const double too_slow_ppm = (tick / std::round(tick) - 1) * 1e6;
  timex correction{.modes = ADJ_FREQUENCY, .freq = std::lround(std::ldexp(too_slow_ppm, 16))};
  Expect(adjtimex(&correction), "correcting the clock's rate");
}

}  // namespace

protocol::Identity ReadIdentity() {
  const char* names = protocol::Identity::kNamesFile;
  const std::string arguments =
      (access(names, F_OK) == 0 ? ReadFile(names) : "") + ReadFile("/proc/cmdline");
  return protocol::ParseKernelArguments(arguments).value_or(protocol::Identity());
}

void SetClock(const protocol::Identity& identity) {
#if defined(__riscv)
  uint32_t big_endian = 0;
  ReadFile("/sys/firmware/devicetree/base/cpus/timebase-frequency")
      .copy(reinterpret_cast<char*>(&big_endian), sizeof(big_endian));
  const uint64_t hertz = be32toh(big_endian);
#else
  // The kernel has the rate from CPUID, or under another emulator by its own means.
  const std::string cpu = ReadFile("/proc/cpuinfo");
  char* point = nullptr;
  const uint64_t megahertz = strtoul(&cpu[cpu.find(':', cpu.find("cpu MHz")) + 1], &point, 10);
  const uint64_t hertz = megahertz * 1'000'000 + strtoul(point + 1, nullptr, 10) * 1000;
#endif
  CancelRoundingOfTicks(hertz);

  // The error is at most the time that the call took, so try again if something interrupted it.
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t ticks = TimeRegister();
    const timespec now{.tv_sec = static_cast<time_t>(identity.epoch_seconds + ticks / hertz),
                       .tv_nsec = static_cast<long>(ticks % hertz * 1'000'000'000 / hertz)};
    Require(clock_settime(CLOCK_REALTIME, &now), "setting the clock");
    if (TimeRegister() - ticks < hertz / 50'000) return;
  }
}

void SetAddress(const protocol::Identity& identity) {
  // There is no router, and the kernel would go on asking for one for ever.
  WriteFile("/proc/sys/net/ipv6/conf/eth0/router_solicitations", "0");
  ifreq up{};
  up.ifr_flags = IFF_UP | IFF_MULTICAST;
  SetInterface("lo", SIOCSIFFLAGS, up);
  SetInterface("eth0", SIOCSIFADDR, Address(protocol::MemberAddress(identity.index)));
  SetInterface("eth0", SIOCSIFNETMASK, Address("255.255.255.0"));
  SetInterface("eth0", SIOCSIFFLAGS, up);
}

void SetNames(const protocol::Identity& identity) {
  if (access("/etc/hostname", F_OK) == 0) return;
  std::string hosts = "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n";
  for (size_t i = 0; i < identity.members.size(); ++i) {
    hosts += protocol::MemberAddress(i) + '\t' + identity.members[i] + '\n';
  }
  WriteFile("/etc/hosts", hosts);
  WriteFile("/etc/hostname", identity.members[identity.index] + '\n');
  sync();  // Or else an early crash leaves both empty, which the next boot would take for a choice.
}

}  // namespace coppice::init
