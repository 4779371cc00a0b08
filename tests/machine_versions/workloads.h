#pragma once

// Fixed guests with fixed inputs, whose digests stand for a machine version's behaviour. They need
// no download, and the compiled guests are kept as binaries, so no compiler can change them.
//
// This folder also builds within commit 2e434e9, to show that version 2's pins are that commit's.

#include <cstdint>
#include <map>
#include <string>

#include "cluster/cluster.h"
#include "machine/code_cache.h"

namespace coppice::pins {

// By workload. Each hashes all that a client or another host could compare: digests of saved
// states, fingerprints, and outputs.
using Digests = std::map<std::string, std::string>;

struct Setting {
  uint32_t version = 0;
  CodeCache* code_cache = nullptr;
};

void AddMachineDigests(const Setting& setting, Digests& digests);
void AddClusterDigests(const Setting& setting, Digests& digests);
Digests RunWorkloads(const Setting& setting);

// A line for each, as in a file of pins.
std::string ToText(const Digests& digests);

// For the workloads.

// `name` is one of the binaries in this folder.
Image FrozenImage(Pool& pool, const std::string& name);

// Hashes a sequence of observations.
class Transcript {
 public:
  void Add(std::string_view bytes);
  void Add(uint64_t number) { Add(std::to_string(number)); }
  void Add(const StateFiles& files);
  std::string Hex() const;

 private:
  Hash hash_ = {};
};

// Commit 2e434e9 has only version 2, and no field for it.
template <typename Subject>
void SetVersion(Subject& subject, uint32_t version) {
  if constexpr (requires { subject.version; }) subject.version = version;
  if constexpr (requires { subject.machine_version(); }) subject.set_machine_version(version);
}

// Nor has it a CPU's speed.
template <typename Config>
void SetCpuSpeed(Config& config, uint32_t gigahertz) {
  if constexpr (requires { config.cpu_gigahertz(); }) config.set_cpu_gigahertz(gigahertz);
}

}  // namespace coppice::pins
