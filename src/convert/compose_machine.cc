#include "convert/compose_machine.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "machine/devices/limits.h"

namespace coppice::convert {
namespace {

// Compose prints some numbers as strings. Zero if the setting is absent.
double LargestNumberIn(const ComposeProject::Json& service, const std::string& setting) {
  const auto value = service.value(ComposeProject::Pointer(setting), ComposeProject::Json(0));
  if (!value.is_string()) return value.is_number() ? value.get<double>() : 0;
  double largest = 0;
  for (const auto part : absl::StrSplit(value.get<std::string>(), absl::ByAnyChar(",-"))) {
    if (double number = 0; absl::SimpleAtod(part, &number)) largest = std::max(largest, number);
  }
  return largest;
}

}  // namespace

double ComposeMachine::CpusFor(const ComposeProject::Json& service, const std::string& setting) {
  return std::ceil(LargestNumberIn(service, setting)) + (setting == "/cpuset" ? 1 : 0);
}

ComposeMachine ComposeMachine::For(const ComposeProject::Json& services) {
  double cpus = 1, memory_bytes = 1_GiB;  // For Linux and Docker.
  for (const auto& service : services) {
    for (const char* setting : kCpuSettings) cpus = std::max(cpus, CpusFor(service, setting));
    double own_bytes = 0;
    for (const char* setting : {"/mem_limit", "/mem_reservation", "/deploy/resources/limits/memory",
                                "/deploy/resources/reservations/memory"}) {
      own_bytes = std::max(own_bytes, LargestNumberIn(service, setting));
    }
    memory_bytes += own_bytes;
  }
  const double memory_gib = std::ceil(std::min<double>(memory_bytes, kMaxMemoryBytes) / 1_GiB);
  return {static_cast<int>(std::min<double>(cpus, kMaxCpus)),
          std::max(ComposeMachine().memory_gib, static_cast<int>(memory_gib))};
}

}  // namespace coppice::convert
