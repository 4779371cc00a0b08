// Whether a command would read its stdin. No agent reports that, and a look from inside would
// change the cluster, so the command is run on a throwaway copy.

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

// Takes a timeout in nanoseconds and the command's words. Its stdin has one byte and stays open, so
// the command has read it once that byte has gone. If the command ends without, its other end shows
// whether it has left the pipe to some process, which is given ten seconds more.
constexpr char kWatchStdin[] = R"perl(
my $timeout = (shift) / 1e9 || 9**9**9;
sub has_byte { select my $stdin = "\1", undef, undef, $_[0] }
sub watch {
  my ($limit, $is_over) = @_;
  for (my $waited = 0;;) {
    my $was_over = $is_over->();
    has_byte(0) or exit 71;
    return $was_over if $was_over || $waited >= $limit;
    my $step = 0.002 + $waited / 4;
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

absl::StatusOr<Input::Start> WatchedStart(const v1::Task& task) {
  Input::Start start;
  ASSIGN_OR_RETURN(const Input::Start::Run command, RunOf(task.command()));
  Input::Start::Run& run = *start.mutable_run() = command;
  run.clear_arguments();
  for (const char* word : {"/usr/bin/perl", "-e", kWatchStdin, "--"}) run.add_arguments(word);
  run.add_arguments(std::to_string(task.timeout_ns()));
  run.mutable_arguments()->MergeFrom(command.arguments());
  start.set_input("\n");
  start.set_more_input(true);
  return start;
}

// Nothing while it is too soon to say. The copy's requests are named after their machines.
std::optional<v1::RehearseReply::Finding> FindingIn(LoadedCluster& copy,
                                                    std::span<const Place> places) {
  bool have_ended = true;
  bool all_ignore_it = true;
  bool is_handed_on = false;
  for (const Place& place : places) {
    const RequestRecord* request = copy.tasks().FindRequest(place.machine_name);
    const TaskPtr task =
        request == nullptr ? nullptr : copy.tasks().FindTask(place.machine, request->command());
    if (task == nullptr || !task->record.has_ended()) {
      have_ended = false;
      continue;
    }
    const Output::Ended& ended = task->record.ended();
    const int code = ended.reason() == Output::Ended::EXITED ? ended.exit_code() : 0;
    if (code == kReadsInputExitCode) return v1::RehearseReply::READS_STDIN;
    all_ignore_it &= code == kIgnoresInputExitCode || code == kHandsInputOnExitCode;
    is_handed_on |= code == kHandsInputOnExitCode;
  }
  if (!have_ended) return std::nullopt;
  if (!all_ignore_it) return v1::RehearseReply::UNKNOWN;
  return is_handed_on ? v1::RehearseReply::HANDS_STDIN_ON : v1::RehearseReply::IGNORES_STDIN;
}

absl::StatusOr<bool> IsStalledCopy(LoadedCluster& copy) {
  engine::Request read;
  read.mutable_read_status()->add_clusters(copy.engine_id());
  ASSIGN_OR_RETURN(const engine::Reply reply, copy.Call(std::move(read)));
  return reply.status().clusters().empty() || !reply.status().clusters(0).stalled().empty();
}

}  // namespace

absl::StatusOr<v1::RehearseReply> Rehearse(const ClusterParts& host,
                                           const v1::RehearseRequest& request, Call& call) {
  ASSIGN_OR_RETURN(const Input::Start start, WatchedStart(request.task()));
  RETURN_IF_ERROR(CountMachines(host, request.target()).status());
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.target().cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(const auto places, PlacesIn(host, cluster, request.target().machine()));
  v1::RehearseReply reply;
  if (!cluster->tasks().Listeners().empty()) return reply;  // A copy's calls would reach nobody.

  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*cluster));
  ASSIGN_OR_RETURN(const LoadedClusterPtr copy, StartUnrecorded(*cut.cut, cluster->id()));
  // As in a fork, commands that stream to a client go on without it. This one may wait for them.
  copy->tasks() = TaskLog(cut.tasks.Inherited());
  std::vector<Recorder::Delivery> deliveries;
  for (Input& grant : copy->tasks().EndlessGrants())
    deliveries.push_back({copy, "", std::move(grant)});
  for (const Place& place : places) {
    Input input;
    input.set_machine(place.machine);
    *input.mutable_start() = start;
    deliveries.push_back({copy, place.machine_name, std::move(input)});
  }
  ASSIGN_OR_RETURN(const auto taken, host.recorder.Give(std::move(deliveries)));
  for (const absl::Status& status : taken) RETURN_IF_ERROR(status);

  std::optional<v1::RehearseReply::Finding> finding;
  const auto is_over = [&] { return (finding = FindingIn(*copy, places)).has_value(); };
  while (!call.Await(copy->changed(), is_over, kLookForOtherUsesEvery)) {
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    RETURN_IF_ERROR(call.interruption());
    RETURN_IF_ERROR(CountMachines(host, request.target()).status());
    // The command may be waiting for what another client does, which the copy will never see.
    RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RUN_UNCHANGED));
    if (KeyOf(cluster->position()) != KeyOf(cut.position)) return reply;
    ASSIGN_OR_RETURN(const bool is_stalled, IsStalledCopy(*copy));
    if (is_stalled) return reply;
  }
  reply.set_finding(finding.value_or(v1::RehearseReply::UNKNOWN));
  return reply;
}

}  // namespace coppice::api
