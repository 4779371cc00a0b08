// Workloads for a cluster: its windows, the switch, the agent channel, and every kind of input that
// version 2 has.

#include "machine/tests/dice.h"
#include "machine_versions/workloads.h"

namespace coppice::pins {
namespace {

using namespace std::chrono_literals;

// Compilers evaluate arguments in different orders, so no call here has two that roll the dice.
void FillStart(Dice& dice, Input::Start& start) {
  switch (dice.Below(8)) {
    case 0: start.mutable_read_file()->set_path("/from"); break;
    case 1:
      start.mutable_write_file()->set_path("/to");
      start.mutable_write_file()->set_mode(0640);
      break;
    case 2: start.mutable_connect()->set_port(80); break;
    case 3: start.mutable_connect()->set_socket("/socket"); break;
    case 4:
      start.mutable_run()->mutable_terminal()->set_rows(24);
      start.mutable_run()->mutable_terminal()->set_columns(80);
      start.mutable_run()->set_directory("/tmp");
      start.mutable_run()->add_environment("A=\xf8");
      [[fallthrough]];
    default: start.mutable_run()->add_arguments("true");
  }
  const uint64_t most_input = dice.OneIn(8) ? 600_KiB : 100;
  start.mutable_input()->resize(dice.Below(most_input), 'i');
  start.set_more_input(dice.OneIn(2));
  start.set_streaming(dice.OneIn(2));
  start.set_background(dice.OneIn(4));
  if (dice.OneIn(3)) start.set_timeout_ns(dice.Below(20'000'000));
  if (dice.OneIn(3)) start.set_output_bytes(dice.Below(100_KiB));
}

void FillLinks(Dice& dice, int members, Input::SetLinks& links) {
  for (int i = 0; i < members; ++i) links.add_targets(dice.Below(1 << members));
  switch (dice.Below(5)) {
    case 0: return links.set_partition(true);
    case 1: return links.set_delay_ns(dice.Below(3'000'000));
    case 2: return links.set_loss_ppm(dice.Below(1'000'000));
    default: return links.set_heal(true);
  }
}

// `started` has the number of each member's latest command.
Input AnyInput(Dice& dice, std::span<const uint64_t> started) {
  Input input;
  input.set_machine(dice.Below(started.size()));
  const uint64_t command = started[input.machine()] - dice.Below(2);
  switch (dice.Below(24)) {
    case 0: input.mutable_write()->set_close(true); [[fallthrough]];
    case 1:
    case 2:
      input.mutable_write()->set_command(command);
      input.mutable_write()->mutable_bytes()->resize(dice.Below(300_KiB), 'w');
      break;
    case 3:
    case 4:
      input.mutable_grant()->set_command(command);
      input.mutable_grant()->set_bytes(dice.Below(300_KiB));
      break;
    case 5:
      input.mutable_signal()->set_command(command);
      input.mutable_signal()->set_signal(15);
      break;
    case 6:
      input.mutable_resize()->set_command(command);
      input.mutable_resize()->mutable_size()->set_rows(50);
      break;
    case 7: input.mutable_cancel()->set_command(command); break;
    case 8: input.mutable_reseed()->set_seed(dice.Bits()); break;
    case 9: input.mutable_mark(); break;
    case 10: dice.OneIn(5) ? void(input.mutable_crash()) : void(input.mutable_reset()); break;
    case 11:
    case 12: FillLinks(dice, std::ssize(started), *input.mutable_set_links()); break;
    default: FillStart(dice, *input.mutable_start());
  }
  return input;
}

// To an instant that is usually within a window, or else to the end of that window.
void RunToRest(Cluster& cluster, GuestTime limit) {
  while (cluster.now() < limit || !cluster.at_rest()) {
    const auto busy = cluster.now() < limit ? cluster.BeginStep(limit, cluster.window())
                                            : cluster.BeginWindow(cluster.now() + cluster.window());
    for (const int member : busy) cluster.RunMember(member);
    cluster.EndWindow();
  }
}

Cut PowerOnErratic(Pool& pool, const Setting& setting, int members, GuestDuration window,
                   const std::string& arguments = "", uint32_t gigahertz = 0) {
  ClusterConfig config;
  config.set_kernel_arguments(arguments);
  SetVersion(config, setting.version);
  SetCpuSpeed(config, gigahertz);
  config.set_seed(members);
  config.set_window_ns(window.count());
  for (int i = 0; i < members; ++i) {
    ClusterConfig::Member& member = *config.add_members();
    member.set_name(fmt::format("m{}", i));
    member.set_memory_bytes(64_MiB);
    member.set_disk_bytes(16_MiB);
  }
  return PowerOn(FrozenImage(pool, "erratic_guest.bin"), config).value();
}

void AddOutput(Output output, Transcript& transcript) {
  if (output.has_ended()) output.mutable_ended()->clear_message();  // It may be reworded.
  transcript.Add(output.SerializeAsString());
}

std::string RunCluster(const Setting& setting, int members, GuestDuration window,
                       uint32_t gigahertz = 0) {
  constexpr int kInputs = 600;
  Pool pool;
  Cluster cluster(PowerOnErratic(pool, setting, members, window, "", gigahertz),
                  setting.code_cache);
  Dice dice(members);
  Transcript transcript;
  std::vector<uint64_t> started(members);
  for (int sequence = 0; sequence < kInputs; ++sequence) {
    const uint64_t gap_ns = dice.OneIn(4) ? 0 : dice.Below(3'000'000);
    RunToRest(cluster, cluster.now() + GuestDuration(gap_ns));
    Input input = AnyInput(dice, started);
    input.set_sequence(sequence);
    transcript.Add(static_cast<uint64_t>(cluster.Apply(input).code()));
    for (Output& output : cluster.TakeOutputs()) {
      if (output.has_started()) started[output.machine()] = output.command();
      AddOutput(std::move(output), transcript);
    }
    transcript.Add(cluster.Fingerprint());
    transcript.Add(cluster.awaited_commands());
    if (sequence % 20 != 19) continue;
    const StateFiles files = ToStateFiles(cluster.TakeCut().value());
    transcript.Add(files);
    cluster = Cluster(CutFromStateFiles(files).value(), setting.code_cache);
  }
  return transcript.Hex();
}

// The guests overdo one thing, and `count` commands with `input_bytes` each are started on one.
std::string RunToLimit(const Setting& setting, const std::string& overdo, GuestDuration duration,
                       int count = 1, size_t input_bytes = 0) {
  Pool pool;
  Cluster cluster(PowerOnErratic(pool, setting, 3, 500us, "overdo=" + overdo), setting.code_cache);
  Transcript transcript;
  Input input;
  input.mutable_start()->mutable_run()->add_arguments("true");
  input.mutable_start()->mutable_input()->resize(input_bytes);
  for (int i = 0; i < count; ++i)
    transcript.Add(static_cast<uint64_t>(cluster.Apply(input).code()));
  cluster.RunUntil(GuestTime(duration));
  for (Output& output : cluster.TakeOutputs()) AddOutput(std::move(output), transcript);
  transcript.Add(ToStateFiles(cluster.TakeCut().value()));
  return transcript.Hex();
}

}  // namespace

void AddClusterDigests(const Setting& setting, Digests& digests) {
  digests["cluster/1-member"] = RunCluster(setting, 1, 500us);
  digests["cluster/2-members"] = RunCluster(setting, 2, 30us);
  digests["cluster/3-members"] = RunCluster(setting, 3, 200us);
  digests["cluster/5-members"] = RunCluster(setting, 5, 200us);
  if (setting.version >= 4) {
    digests["cluster/at-3-ghz"] = RunCluster(setting, 2, 200us, 3);
    digests["cluster/at-4-ghz"] = RunCluster(setting, 2, 30us, 4);
  }
  digests["limit/agent-bytes"] = RunToLimit(setting, "agent", 40ms);
  digests["limit/bytes-to-agent"] = RunToLimit(setting, "listening", 5ms, 4, 1_MiB);
  digests["limit/commands"] = RunToLimit(setting, "console", 1ms, 1100);
  digests["limit/console"] = RunToLimit(setting, "console", 10ms);
  digests["limit/frame-bytes"] = RunToLimit(setting, "large-frames", 5ms);
  digests["limit/frames"] = RunToLimit(setting, "small-frames", 10ms);
  digests["limit/input"] = RunToLimit(setting, "console", 1ms, 70, 1_MiB);
  digests["limit/output"] = RunToLimit(setting, "output", 250ms);
}

}  // namespace coppice::pins
