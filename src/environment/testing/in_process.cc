#include "environment/testing/in_process.h"

#include <map>

#include "cluster/testing/clusters.h"
#include "image/image.h"
#include "machine/code_cache.h"

namespace coppice {

absl::StatusOr<std::vector<CommandResult>> RunToEnd(Cluster& cluster,
                                                    const std::vector<Input>& starts) {
  for (size_t i = 0; i < starts.size(); ++i) {
    Input input = starts[i];
    input.set_sequence(i);
    RETURN_IF_ERROR(cluster.Apply(input));
  }
  RunOnThreads(cluster, kEndOfTime, [&] { return cluster.awaited_commands() > 0; });

  std::vector<CommandResult> results(starts.size());
  std::map<std::pair<uint32_t, uint64_t>, CommandResult*> by_command;
  for (const Output& output : cluster.TakeOutputs()) {
    CommandResult*& result = by_command[{output.machine(), output.command()}];
    if (output.has_started()) result = &results.at(output.started().sequence());
    if (result && output.has_data()) result->output += output.data().bytes();
    if (result && output.has_ended()) result->ended = output.ended();
  }
  return results;
}

absl::StatusOr<Cut> SetUpInProcess(Pool& pool, const Environment& environment) {
  const auto print = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  const ImageSpec spec = {environment.packages, ArchitectureOf(environment.config)};
  ASSIGN_OR_RETURN(const Image image, LoadImage(pool, spec, print));
  ASSIGN_OR_RETURN(const Cut powered_on, PowerOn(image, environment.config));

  const auto code_cache = CodeCache::Create({});
  Cluster cluster(powered_on, code_cache.get());
  const auto started = std::chrono::steady_clock::now();
  const auto progress = [&](const std::string& step) {
    using Seconds = std::chrono::duration<double>;
    print(fmt::format("{:6.1f} s, {:6.2f} s in the guests: {}",
                      Seconds(std::chrono::steady_clock::now() - started).count(),
                      Seconds(cluster.now().time_since_epoch()).count(), step));
  };
  RETURN_IF_ERROR(SetUp(
      environment, [&](const std::vector<Input>& starts) { return RunToEnd(cluster, starts); },
      progress));
  progress("ready");
  return cluster.TakeCut();
}

}  // namespace coppice
