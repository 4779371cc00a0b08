// Whether a command would read its stdin. No agent reports that, and a look from inside would
// change the cluster, so the command is run on a throwaway copy.

#include <algorithm>

#include "host/api/api.h"
#include "host/api/guest_commands.h"
#include "host/api/tasks.h"
#include "host/cluster/scratch_cluster.h"

namespace coppice::api {
namespace {

constexpr int kReadsInputExitCode = 71;
constexpr int kIgnoresInputExitCode = 72;
constexpr int kHandsInputOnExitCode = 73;
constexpr std::chrono::milliseconds kLookForOtherUsesEvery{50};
constexpr uint64_t kLongestCloseWatchNs = 60'000'000'000;

// Takes a timeout in nanoseconds, a part of the time so far to add to each wait, and the command's
// words. Its stdin has one byte and stays open, so the command has read it once that byte has gone.
// If the command ends without, its other end shows whether it has left the pipe to some process,
// which is given ten seconds more.
constexpr char kWatchStdin[] = R"perl(
my $timeout = (shift) / 1e9 || 9**9**9;
my $slowing = shift;
sub has_byte { select my $stdin = "\1", undef, undef, $_[0] }
sub watch {
  my ($limit, $is_over) = @_;
  for (my $waited = 0;;) {
    my $was_over = $is_over->();
    has_byte(0) or exit 71;
    return $was_over if $was_over || $waited >= $limit;
    my $step = 0.002 + $waited * $slowing;
    $step = $limit - $waited + 1e-6 if $waited + $step > $limit;
    $waited += $step - (select undef, undef, undef, $step)[1];
  }
}
$0 = 'rehearsal';  # Otherwise pgrep would find the command's words here.
has_byte(undef);
$SIG{CHLD} = sub {};
my @signals = qw(HUP INT PIPE TERM);
$SIG{$_} = 'IGNORE' for @signals;
my $child = fork // exit 1;
if (!$child) { $SIG{$_} = 'DEFAULT' for @signals; exec {$ARGV[0]} @ARGV or exit 127 }
watch($timeout, sub { waitpid $child, 1 }) && -p STDIN or exit 72;
open my $pipe, '>', '/proc/self/fd/0' or exit 1;
watch(10, sub {
  close STDIN;
  my $has_no_reader = do { vec(my $broken, fileno $pipe, 1) = 1; select $broken, undef, undef, 0 };
  open STDIN, '<', '/proc/self/fd/' . fileno $pipe or exit 1;
  $has_no_reader > 0
}) and exit 72;
exit 73)perl";

absl::StatusOr<Input::Start> WatchedStart(const v1::Task& task, bool closely) {
  Input::Start start;
  ASSIGN_OR_RETURN(const Input::Start::Run command, RunOf(task.command()));
  Input::Start::Run& run = *start.mutable_run() = command;
  run.clear_arguments();
  for (const char* word : {"/usr/bin/perl", "-e", kWatchStdin, "--"}) run.add_arguments(word);
  run.add_arguments(std::to_string(task.timeout_ns()));
  run.add_arguments(closely ? "0" : "0.25");
  run.mutable_arguments()->MergeFrom(command.arguments());
  start.set_input("\n");
  start.set_more_input(true);
  return start;
}

// How the command went in one machine of a copy.
struct Outcome {
  Output::Ended ended;
  uint64_t took_ns = 0;

  bool exited_with(int code) const {
    return ended.reason() == Output::Ended::EXITED && ended.exit_code() == code;
  }
  bool stopped_its_machine() const {
    return ended.reason() == Output::Ended::MACHINE_STOPPED && took_ns > 0;
  }
};

// Nothing while it runs. The copy's requests are named after their machines.
std::optional<Outcome> OutcomeIn(LoadedCluster& copy, const Place& place) {
  const RequestRecord* request = copy.tasks().FindRequest(place.machine_name);
  const TaskPtr task =
      request == nullptr ? nullptr : copy.tasks().FindTask(place.machine, request->command());
  if (task == nullptr || !task->record.has_ended()) return std::nullopt;
  return Outcome{task->record.ended(), task->record.ended_ns() - request->instant_ns()};
}

// The outcomes in all the places, or only one that shows a read. Nothing while it is too soon.
std::optional<std::vector<Outcome>> OutcomesIn(LoadedCluster& copy, std::span<const Place> places) {
  std::vector<Outcome> outcomes;
  for (const Place& place : places) {
    const std::optional<Outcome> outcome = OutcomeIn(copy, place);
    if (!outcome) continue;
    if (outcome->exited_with(kReadsInputExitCode)) return std::vector{*outcome};
    outcomes.push_back(*outcome);
  }
  return outcomes.size() == places.size() ? std::optional(outcomes) : std::nullopt;
}

// It takes a command that stopped its machine not to have read.
v1::RehearseReply::Finding FindingOf(std::span<const Outcome> outcomes) {
  auto finding = outcomes.empty() ? v1::RehearseReply::UNKNOWN : v1::RehearseReply::IGNORES_STDIN;
  for (const Outcome& outcome : outcomes) {
    if (outcome.exited_with(kReadsInputExitCode)) return v1::RehearseReply::READS_STDIN;
    if (outcome.exited_with(kHandsInputOnExitCode)) {
      finding = v1::RehearseReply::HANDS_STDIN_ON;
    } else if (!outcome.exited_with(kIgnoresInputExitCode) &&
               outcome.ended.reason() != Output::Ended::MACHINE_STOPPED) {
      return v1::RehearseReply::UNKNOWN;
    }
  }
  return finding;
}

absl::StatusOr<bool> IsStalledCopy(LoadedCluster& copy) {
  engine::Request read;
  read.mutable_read_status()->add_clusters(copy.engine_id());
  ASSIGN_OR_RETURN(const engine::Reply reply, copy.Call(std::move(read)));
  return reply.status().clusters().empty() || !reply.status().clusters(0).stalled().empty();
}

// Runs `start` in a new copy of `cut`. The result is empty if the copy cannot tell how that goes.
absl::StatusOr<std::vector<Outcome>> RunInCopy(const ClusterParts& host, const v1::Target& target,
                                               std::span<const Place> places, const LoadedCut& cut,
                                               const Input::Start& start, Call& call) {
  const LoadedClusterPtr& cluster = places[0].cluster;
  ASSIGN_OR_RETURN(const LoadedClusterPtr copy, StartUnrecorded(*cut.cut, cluster->id()));
  // As in a fork, commands that stream to a client go on without it. This one may wait for them.
  copy->tasks() = TaskLog(cut.tasks.Inherited());
  std::vector<Recorder::Delivery> deliveries;
  for (Input& grant : copy->tasks().EndlessGrants()) {
    deliveries.push_back({copy, "", std::move(grant)});
  }
  for (const Place& place : places) {
    Input input;
    input.set_machine(place.machine);
    *input.mutable_start() = start;
    deliveries.push_back({copy, place.machine_name, std::move(input)});
  }
  ASSIGN_OR_RETURN(const auto taken, host.recorder.Give(std::move(deliveries)));
  for (const absl::Status& status : taken) RETURN_IF_ERROR(status);

  std::optional<std::vector<Outcome>> outcomes;
  const auto is_over = [&] { return (outcomes = OutcomesIn(*copy, places)).has_value(); };
  while (!call.Await(copy->changed(), is_over, kLookForOtherUsesEvery)) {
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    RETURN_IF_ERROR(call.interruption());
    RETURN_IF_ERROR(CountMachines(host, target).status());
    // The command may be waiting for what another client does, which the copy will never see.
    RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RUN_UNCHANGED));
    if (KeyOf(cluster->position()) != KeyOf(cut.position)) break;
    ASSIGN_OR_RETURN(const bool is_stalled, IsStalledCopy(*copy));
    if (is_stalled) break;
  }
  return outcomes.value_or(std::vector<Outcome>());
}

// For a command that stops its machine, and so the watcher, which may not have seen a late read.
// A close watch sees any that is followed by a wait, and an empty pipe holds up any that blocks.
absl::StatusOr<v1::RehearseReply::Finding> RehearseStop(const ClusterParts& host,
                                                        const v1::RehearseRequest& request,
                                                        std::span<const Place> places,
                                                        const LoadedCut& cut, Call& call) {
  const v1::Target& target = request.target();
  ASSIGN_OR_RETURN(Input::Start start, WatchedStart(request.task(), /*closely=*/true));
  start.set_timeout_ns(2 * kLongestCloseWatchNs);
  ASSIGN_OR_RETURN(const auto watched, RunInCopy(host, target, places, cut, start, call));
  const v1::RehearseReply::Finding finding = FindingOf(watched);
  if (finding == v1::RehearseReply::UNKNOWN || finding == v1::RehearseReply::READS_STDIN) {
    return finding;
  }
  ASSIGN_OR_RETURN(*start.mutable_run(), RunOf(request.task().command()));
  start.clear_input();
  start.set_timeout_ns(std::ranges::max(watched, {}, &Outcome::took_ns).took_ns);
  ASSIGN_OR_RETURN(const auto unfed, RunInCopy(host, target, places, cut, start, call));
  const auto is_not_held_up = [](const Outcome& first, const Outcome& second) {
    return !first.stopped_its_machine() ||
           (second.stopped_its_machine() && second.took_ns <= first.took_ns);
  };
  return std::ranges::equal(watched, unfed, is_not_held_up) ? finding : v1::RehearseReply::UNKNOWN;
}

}  // namespace

absl::StatusOr<v1::RehearseReply> Rehearse(const ClusterParts& host,
                                           const v1::RehearseRequest& request, Call& call) {
  const v1::Target& target = request.target();
  ASSIGN_OR_RETURN(const Input::Start start, WatchedStart(request.task(), /*closely=*/false));
  RETURN_IF_ERROR(CountMachines(host, target).status());
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(target.cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(const auto places, PlacesIn(host, cluster, target.machine()));
  v1::RehearseReply reply;
  if (!cluster->tasks().Listeners().empty()) return reply;  // A copy's calls would reach nobody.

  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*cluster));
  ASSIGN_OR_RETURN(const auto watched, RunInCopy(host, target, places, cut, start, call));
  reply.set_finding(FindingOf(watched));
  if (reply.finding() != v1::RehearseReply::UNKNOWN &&
      std::ranges::any_of(watched, &Outcome::stopped_its_machine)) {
    const uint64_t took_ns = std::ranges::max(watched, {}, &Outcome::took_ns).took_ns;
    reply.set_finding(v1::RehearseReply::UNKNOWN);
    if (took_ns > kLongestCloseWatchNs) return reply;
    ASSIGN_OR_RETURN(const auto finding, RehearseStop(host, request, places, cut, call));
    reply.set_finding(finding);
  }
  return reply;
}

}  // namespace coppice::api
