#include "host/api/exposed_port.h"

#include "host/cluster/recorder.h"
#include "host/rpc/errors.h"

namespace coppice::api {
namespace {

// The agent can connect to a port but cannot listen, and every guest has Perl. A process for each
// connection waits for the client on a port of its own, and then copies between the two.
//
// Both sockets reset at their close until both directions have ended, so that neither a failure nor
// a kill makes half a message look whole.
constexpr char kListener[] = R"perl(use Socket qw(:DEFAULT IN6ADDR_ANY IPPROTO_TCP TCP_NODELAY);
my $port = shift;
$0 = "coppice-expose $port";
$SIG{PIPE} = 'IGNORE';
sub reset_at_close { setsockopt $_[0], SOL_SOCKET, SO_LINGER, pack 'ii', $_[1], 0 }
sub listen_at {
  socket my $socket, sockaddr_family($_[0]), SOCK_STREAM, 0 or return;
  setsockopt $socket, SOL_SOCKET, SO_REUSEADDR, 1;
  setsockopt $socket, IPPROTO_TCP, TCP_NODELAY, 1;
  reset_at_close $socket, 1;
  bind($socket, $_[0]) && listen($socket, SOMAXCONN) && $socket;
}
sub carry {
  my @ways = map { {from => $_[$_], to => $_[1 - $_], held => ''} } 0, 1;
  while (@ways = grep { $_->{from} } @ways) {
    my ($readable, $writable) = ('', '');
    for (@ways) {
      if (length $_->{held}) { vec($writable, fileno $_->{to}, 1) = 1 }
      else { vec($readable, fileno $_->{from}, 1) = 1 }
    }
    select($readable, $writable, undef, undef) > 0 or next;
    for (@ways) {
      if (vec $readable, fileno $_->{from}, 1) {
        my $size = sysread($_->{from}, $_->{held}, 1 << 18) // exit;
        if (!$size) { delete $_->{from}; shutdown $_->{to}, SHUT_WR or exit }
      }
      length $_->{held} or next;
      my $sent = send($_->{to}, $_->{held}, MSG_DONTWAIT) // ($! == 11 ? 0 : exit);
      substr $_->{held}, 0, $sent, '';
    }
  }
  reset_at_close $_, 0 for @_;
}
sub meet_client {
  my $listener = listen_at pack_sockaddr_in 0, INADDR_LOOPBACK or exit;
  my ($meeting_port) = unpack_sockaddr_in getsockname $listener;
  syswrite STDOUT, pack 'n', $meeting_port;
  vec(my $ready, fileno $listener, 1) = 1;
  select($ready, undef, undef, 600) > 0 and accept my $client, $listener or exit;
  $client;
}

my $name = "/run/coppice-expose-$port";
open my $lock, '+>>', $name or die "cannot write $name: $!\n";
until (flock $lock, 6) {
  sysseek $lock, 0, 0;
  sysread $lock, my $earlier, 16;
  kill 'KILL', -$earlier if $earlier > 1;
  select undef, undef, undef, 0.01;
}
truncate $lock, 0;
syswrite $lock, $$ or die "cannot write $name: $!\n";
my $listener;
for (1 .. 10) {
  $listener = listen_at(pack_sockaddr_in6 $port, IN6ADDR_ANY)
    || listen_at(pack_sockaddr_in $port, INADDR_ANY) and last;
  $_ < 10 or die "$!\n";
  select undef, undef, undef, 0.01;
}
open STDERR, '>', '/dev/null';
open STDIN, '<', '/dev/null';
syswrite STDOUT, "\n";

for (my $open = 0;;) {
  $open-- while waitpid(-1, $open < 128 ? 1 : 0) > 0;
  accept my $caller, $listener or next;
  my $child = fork;
  if ($child // 1) { $open++ if $child; close $caller; next }
  close $listener;
  carry $caller, meet_client;
  exit;
})perl";

constexpr std::chrono::milliseconds kLookAtStreamsEvery{2};

// The listener's first byte says that it listens. Its client answers each of the others.
bool HasOpenCall(const TaskLog::Task& listener) {
  const TaskRecord& record = listener.record;
  const uint64_t output_bytes =
      record.forgotten_stdout_bytes() + record.forgotten_stderr_bytes() + listener.output_bytes();
  return !record.has_ended() && output_bytes > record.input_bytes() + 1;
}

}  // namespace

absl::StatusOr<Input::Start::Run> ListenOn(uint32_t port) {
  if (port == 0 || port > UINT16_MAX) {
    return Refuse(v1::Error::INVALID_REQUEST, "a port is from 1 to 65535, not {}", port);
  }
  Input::Start::Run run;
  for (const char* word : {"perl", "-e", kListener}) run.add_arguments(word);
  run.add_arguments(std::to_string(port));
  return run;
}

absl::Status RenewPort(const InputParts& host, LoadedCluster& cluster, TaskLog::Task& listener,
                       std::chrono::microseconds wanted_period, Call& call) {
  if (!listener.record.is_listener()) {
    return Refuse(v1::Error::INVALID_REQUEST, "only a task that exposes a port can be renewed");
  }
  const WallClock::time_point came_at = WallClock::now();
  if (!listener.port_lease) listener.port_lease = std::make_shared<PortLease>();
  const bool had_open_call = HasOpenCall(listener);
  const auto period = std::clamp<WallClock::duration>(wanted_period, PortLease::kShortestPeriod,
                                                      PortLease::kLongestPeriod);
  const auto lease = listener.port_lease->Renew(came_at, period, had_open_call);

  const auto streams_move = [&] { return !host.recorder.HasStreamHeldUpSince(cluster, came_at); };
  while (!call.Await(cluster.changed(), streams_move, kLookAtStreamsEvery)) {
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    RETURN_IF_ERROR(call.interruption());
  }
  RETURN_IF_ERROR(host.journal.Health());
  RETURN_IF_ERROR(cluster.status());
  if (lease.count() != 0) cluster.LendTime(listener.record, lease);

  const auto due_at = came_at + (had_open_call ? period : PortLease::kIdleRenewEvery);
  const auto has_news = [&] { return !had_open_call && HasOpenCall(listener); };
  call.Await(cluster.changed(), has_news, due_at - WallClock::now());
  listener.port_lease->NoteAnswer(WallClock::now());
  return absl::OkStatus();
}

}  // namespace coppice::api
