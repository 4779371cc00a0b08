#include "environment/machines.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/cut.h"
#include "cluster/shape.h"
#include "machine/devices/data_disks.h"
#include "machine/devices/limits.h"

namespace coppice {
namespace {

using std::chrono_literals::operator""us;

constexpr int64_t kDefaultZoneLatencyUs = 1000;
constexpr int64_t kMaxZoneLatencyUs = 1'000'000;

absl::Status ReadCpuSpeed(const Table& top, ClusterConfig& config) {
  const toml::node* speed = top.Find("cpu_speed");
  if (speed == nullptr) return absl::OkStatus();
  for (uint32_t gigahertz = 1; gigahertz <= kMaxCpuGigahertz; ++gigahertz) {
    if (speed->value<std::string>() != fmt::format("{}GHz", gigahertz)) continue;
    if (gigahertz > 1) config.set_cpu_gigahertz(gigahertz);  // The default keeps its cache key.
    return absl::OkStatus();
  }
  return top.ErrorIn(
      "cpu_speed",
      fmt::format(R"(expected a whole number of GHz from "1GHz" to "{}GHz")", kMaxCpuGigahertz));
}

absl::StatusOr<std::vector<std::string>> ReadNames(const Table& top) {
  std::vector<std::string> names;
  if (const toml::node* machines = top.Find("machines"); machines && machines->is_array()) {
    ASSIGN_OR_RETURN(names, top.Strings("machines"));
  } else {
    ASSIGN_OR_RETURN(const int64_t count, top.Integer("machines", 1, 1, kMaxMembers));
    for (int i = 0; i < count; ++i) names.push_back(fmt::format("m{}", i));
  }
  const absl::Status status = CheckMemberNames(names);
  if (!status.ok()) return top.ErrorIn("machines", std::string(status.message()));
  return names;
}

// A machine's own `disks` take the place of the file's.
absl::Status ReadDisks(const Table& table, ClusterConfig::Member& member) {
  if (const toml::node* disks = table.Find("disks")) {
    if (!disks->is_table() || disks->as_table()->size() > DataDisks::kMax) {
      return table.ErrorIn(
          "disks", fmt::format(R"(expected up to {} names and sizes, such as {{data = "10GiB"}})",
                               DataDisks::kMax));
    }
    member.clear_disks();
    for (const auto& [name, size] : *disks->as_table()) {
      if (!DataDisk::IsName(name.str())) {
        return ErrorAt(size, fmt::format("\"{}\" cannot name a disk: use up to {} letters, digits, "
                                         "hyphens and underscores, other than \"coppice\"",
                                         name.str(), DataDisk::kMaxNameBytes));
      }
      // A string can stand for a table with one key.
      const absl::StatusOr<Table> one = Table::Of(size, {}, name.str());
      if (!one.ok() || size.is_table())
        return ErrorAt(size, R"(expected a size in quotes, such as "10GiB")");
      ASSIGN_OR_RETURN(const uint64_t bytes, one->Size(name.str(), 0, 1_MiB, kMaxDiskBytes));
      ClusterConfig::Disk& disk = *member.add_disks();
      disk.set_name(std::string(name.str()));
      disk.set_bytes(bytes);
    }
  }
  uint64_t total_bytes = member.disk_bytes();
  for (const ClusterConfig::Disk& disk : member.disks()) total_bytes += disk.bytes();
  if (total_bytes <= kMaxDiskBytes) return absl::OkStatus();
  return table.ErrorIn("disks", "a machine's `disk` and `disks` can have 1024 GiB together");
}

// Reads the keys that both the file and a machine's own table may have. `member` has the defaults.
absl::Status ReadHardware(const Table& table, Architecture architecture,
                          ClusterConfig::Member& member) {
  ASSIGN_OR_RETURN(const uint64_t memory_bytes,
                   table.Size("memory", member.memory_bytes(), 128_MiB, 64_GiB));
  member.set_memory_bytes(memory_bytes);
  ASSIGN_OR_RETURN(const uint64_t disk_bytes,
                   table.Size("disk", member.disk_bytes(), 1_GiB, 1024_GiB));
  member.set_disk_bytes(disk_bytes);
  ASSIGN_OR_RETURN(const int64_t cpus,
                   table.Integer("cpus", std::max(member.cpus(), 1u), 1, kMaxCpus));
  if (cpus > 1 && architecture != Architecture::kAmd64) {
    return table.ErrorIn("cpus", R"(a riscv64 machine has one CPU. For more, set arch = "amd64")");
  }
  member.set_cpus(cpus > 1 ? cpus : 0);  // The default has one cache key, however it is written.
  return ReadDisks(table, member);
}

absl::Status ReadOwnTable(const toml::node& node, Architecture architecture,
                          ClusterConfig::Member& member) {
  ASSIGN_OR_RETURN(const Table table,
                   Table::Of(node, {"cpus", "memory", "disk", "disks", "zone", "off"}));
  RETURN_IF_ERROR(ReadHardware(table, architecture, member));
  ASSIGN_OR_RETURN(*member.mutable_zone(), table.String("zone", ""));
  if (const toml::node* off = table.Find("off")) {
    if (!off->is_boolean()) return table.ErrorIn("off", "expected true or false, without quotes");
    member.set_off(off->as_boolean()->get());
  }
  return absl::OkStatus();
}

absl::Status ReadOwnTables(const Table& top, const std::vector<std::string>& names,
                           ClusterConfig& config) {
  const toml::node* tables = top.Find("machine");
  if (tables == nullptr) return absl::OkStatus();
  if (!tables->is_table()) {
    return top.ErrorIn("machine",
                       fmt::format("expected a table for one machine, such as "
                                   "[machine.{}]. `machines` gives their number or names",
                                   names.front()));
  }
  for (const auto& [name, node] : *tables->as_table()) {
    const auto found = std::ranges::find(names, name.str());
    if (found == names.end()) {
      return ErrorAt(node, fmt::format("there is no machine \"{}\": they are {}", name.str(),
                                       fmt::join(names, ", ")));
    }
    RETURN_IF_ERROR(ReadOwnTable(node, ArchitectureOf(config),
                                 *config.mutable_members(static_cast<int>(found - names.begin()))));
  }
  if (!std::ranges::all_of(config.members(), &ClusterConfig::Member::off)) return absl::OkStatus();
  return top.ErrorIn("machine", "every machine is off. Leave at least one on");
}

absl::Status ReadLatencies(const Table& top, ClusterConfig& config) {
  ASSIGN_OR_RETURN(const int64_t link_us, top.Integer("link_latency_us", kDefaultWindow / 1us,
                                                      kMinWindow / 1us, kMaxWindow / 1us));
  config.set_window_ns(GuestDuration(link_us * 1us).count());
  ASSIGN_OR_RETURN(const int64_t zone_us, top.Integer("zone_latency_us", kDefaultZoneLatencyUs,
                                                      link_us, kMaxZoneLatencyUs));
  const auto has_zone = [](const ClusterConfig::Member& member) { return !member.zone().empty(); };
  if (std::ranges::any_of(config.members(), has_zone)) {
    config.set_zone_delay_ns(GuestDuration((zone_us - link_us) * 1us).count());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadMachines(const Table& top, ClusterConfig& config) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ReadNames(top));
  ClusterConfig::Member usual;
  usual.set_memory_bytes(4_GiB);
  usual.set_disk_bytes(16_GiB);
  RETURN_IF_ERROR(ReadHardware(top, ArchitectureOf(config), usual));
  for (const std::string& name : names) {
    usual.set_name(name);
    *config.add_members() = usual;
  }
  RETURN_IF_ERROR(ReadOwnTables(top, names, config));
  RETURN_IF_ERROR(ReadCpuSpeed(top, config));
  ASSIGN_OR_RETURN(const int64_t slice_us,
                   top.Integer("cpu_slice_us", 0, kMinCpuSlice / 1us, kMaxCpuSlice / 1us));
  config.set_cpu_slice_ns(GuestDuration(slice_us * 1us).count());
  RETURN_IF_ERROR(ReadLatencies(top, config));
  ASSIGN_OR_RETURN(const int64_t seed, top.Integer("seed", 0, 0, INT64_MAX));
  config.set_seed(seed);
  ASSIGN_OR_RETURN(*config.mutable_kernel_arguments(), top.String("kernel_arguments", ""));
  return absl::OkStatus();
}

}  // namespace coppice
