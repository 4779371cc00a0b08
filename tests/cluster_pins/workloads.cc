#include "cluster_pins/workloads.h"

#include "base/invariant.h"
#include "cluster/gateway.h"
#include "machine/tests/dice.h"

namespace coppice::pins {
namespace {

using namespace std::chrono_literals;

constexpr const char* kDiskNames[] = {"data", "spare"};

struct Shape {
  int machines = 0;
  bool has_gateway = false;
  int inputs = 0;
};

Cut PowerOnVaried(Pool& pool, const Setting& setting, const Shape& shape) {
  ClusterConfig config;
  config.set_machine_version(setting.version);
  config.set_seed(shape.machines);
  config.set_cpu_gigahertz(1 + shape.machines % 4);
  config.set_epoch_seconds(1'800'000'000 + shape.machines);
  config.set_zone_delay_ns(700'000);
  for (int i = 0; i < shape.machines; ++i) {
    ClusterConfig::Member& member = *config.add_members();
    member.set_name(fmt::format("m{}", i));
    member.set_memory_bytes((64 + i % 2 * 32) * 1_MiB);
    member.set_disk_bytes((16 + i % 3) * 1_MiB);
    member.set_zone(std::string(i % 3, 'z'));
    member.set_off(i % 4 == 3);
    for (const char* name : kDiskNames) {
      ClusterConfig::Disk& disk = *member.add_disks();
      disk.set_name(name);
      disk.set_bytes(member.disks_size() * 4_MiB);
    }
  }
  Cut cut = PowerOn(FrozenImage(pool, "varied_guest.bin"), config).value();
  if (shape.has_gateway) INVARIANT(AddGateway(cut, {{"program", "its bytes"}}, {}).ok());
  return cut;
}

// Compilers evaluate arguments in different orders, so no call here has two that roll the dice.
void FillDiskFault(Dice& dice, Input::SetDisk& disk) {
  disk.set_name(kDiskNames[dice.Below(2)]);
  switch (dice.Below(4)) {
    case 0:
      disk.mutable_failures()->set_reads_ppm(dice.Below(1'000'000));
      return disk.mutable_failures()->set_writes_ppm(dice.Below(1'000'000));
    case 1: return disk.set_delay_ns(dice.Below(2'000'000));
    case 2: return disk.set_room_bytes(dice.Below(20_KiB));
    default: return disk.set_heal(true);
  }
}

Input AnyVariedInput(Dice& dice, const Shape& shape) {
  Input input;
  input.set_machine(dice.Below(shape.machines));
  switch (dice.Below(16)) {
    case 0:
    case 1:
      input.mutable_shift_clock()->set_by_ns(int64_t(dice.Below(1'000'000'000'000)) -
                                             400'000'000'000);
      input.mutable_shift_clock()->set_of_all(dice.OneIn(2));
      break;
    case 2:
    case 3: input.mutable_reset()->set_reimage(dice.OneIn(2)); break;
    // The first two machines outlast the workload.
    case 4: input.mutable_crash()->set_destroy(input.machine() > 1 && dice.OneIn(6)); break;
    case 5: input.mutable_reseed()->set_seed(dice.Bits()); break;
    case 6: input.mutable_start()->mutable_run()->add_arguments("true"); break;
    case 7:
      for (int i = 0; i < shape.machines; ++i) {
        input.mutable_set_links()->add_targets(dice.Bits() >> (64 - shape.machines));
      }
      dice.OneIn(2) ? input.mutable_set_links()->set_delay_ns(dice.Below(1'000'000))
                    : input.mutable_set_links()->set_heal(true);
      break;
    case 8:
      input.set_machine(shape.machines);
      dice.OneIn(2) ? input.mutable_outside()->set_agent_acts(dice.OneIn(2))
                    : input.mutable_outside()->mutable_allow()->add_names("files.test");
      break;
    default: FillDiskFault(dice, *input.mutable_set_disk());
  }
  return input;
}

// The last first. Some are dropped, and some have a sequel.
std::vector<Input> AnswersTo(const Cut& held, Dice& dice) {
  std::vector<Input> answers;
  for (const saved::Gateway::Exchange& open : held.members.back().agent.gateway->open()) {
    Input& input = *answers.emplace(answers.begin());
    input.set_machine(held.machine_count());
    Input::Outside::Answer& answer = *input.mutable_outside()->mutable_answer();
    answer.set_number(open.number());
    if (!dice.OneIn(5)) answer.mutable_bytes()->resize(dice.Below(40_KiB), 'r');
    if (dice.OneIn(3)) answer.set_sequel("a");
  }
  return answers;
}

std::string RunVariedCluster(const Setting& setting, const Shape& shape) {
  Pool pool;
  Cluster cluster(PowerOnVaried(pool, setting, shape), setting.code_cache);
  Dice dice(shape.machines);
  Transcript transcript;
  const auto apply = [&](const Input& input) {
    transcript.Add(static_cast<uint64_t>(cluster.Apply(input).code()));
    for (Output& output : cluster.TakeOutputs()) {
      if (output.has_ended()) output.mutable_ended()->clear_message();  // It may be reworded.
      transcript.Add(output.SerializeAsString());
    }
    transcript.Add(cluster.Fingerprint());
  };
  for (int count = 1; count <= shape.inputs; ++count) {
    cluster.RunUntil(cluster.now() + dice.Below(12) * cluster.window());
    if (cluster.is_held() || count % 25 == 0) {
      const StateFiles files = ToStateFiles(cluster.TakeCut().value());
      transcript.Add(files);
      cluster = Cluster(CutFromStateFiles(files).value(), setting.code_cache);
    }
    if (cluster.is_held()) std::ranges::for_each(AnswersTo(cluster.TakeCut().value(), dice), apply);
    apply(AnyVariedInput(dice, shape));
  }
  return transcript.Hex();
}

}  // namespace

Digests RunVariedClusters(const Setting& setting) {
  return {
      {"2-machines", RunVariedCluster(setting, {.machines = 2, .inputs = 500})},
      {"5-machines-and-gateway",
       RunVariedCluster(setting, {.machines = 5, .has_gateway = true, .inputs = 500})},
      {"63-machines-and-gateway",
       RunVariedCluster(setting, {.machines = 63, .has_gateway = true, .inputs = 50})},
      {"64-machines", RunVariedCluster(setting, {.machines = 64, .inputs = 50})},
  };
}

}  // namespace coppice::pins
