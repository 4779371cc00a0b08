#include "host/api/exposed_port.h"

#include "host/rpc/errors.h"

namespace coppice::api {
namespace {

// The agent can connect to a port but cannot listen, and every guest has Perl. A process for each
// connection waits for the client on a port of its own, and then copies between the two.
//
// Both sockets reset at their close until both directions have ended, so that neither a failure nor
// a kill makes half a message look whole.
//
// A call has failed if its caller leaves after waiting in vain, if an answer finds it gone, or if
// no client comes in ten minutes. The client is told at that moment, even before it has joined, so
// it knows by the time that the caller's command has ended.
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
my ($caller, $asked_at, $has_failed);
sub note_failure { syswrite STDOUT, "\0\0" if $_[0] == $caller && !$has_failed++ }
sub fail { note_failure @_; exit }
sub take {
  my $size = sysread $_[0], $_[1], 1 << 18, length $_[1];
  note_failure $_[0] if !$size && $asked_at && time > $asked_at + 1;
  $asked_at = $size && $_[0] == $caller && time;
  $size;
}
sub carry {
  my @ways = map { {from => $_[$_], to => $_[1 - $_], held => $_ ? '' : $_[2]} } 0, 1;
  while (@ways = grep { $_->{from} } @ways) {
    my ($readable, $writable) = ('', '');
    for (@ways) {
      if (length $_->{held}) { vec($writable, fileno $_->{to}, 1) = 1 }
      else { vec($readable, fileno $_->{from}, 1) = 1 }
    }
    select($readable, $writable, undef, undef) > 0 or next;
    for (@ways) {
      if (vec $readable, fileno $_->{from}, 1) {
        my $size = take($_->{from}, $_->{held}) // exit;
        if (!$size) { delete $_->{from}; shutdown $_->{to}, SHUT_WR or fail $_->{to} }
      }
      length $_->{held} or next;
      my $sent = send($_->{to}, $_->{held}, MSG_DONTWAIT) // ($! == 11 ? 0 : fail $_->{to});
      substr $_->{held}, 0, $sent, '';
    }
  }
  reset_at_close $_, 0 for @_;
}
sub meet_client {
  my $listener = listen_at pack_sockaddr_in 0, INADDR_LOOPBACK or exit;
  syswrite STDOUT, pack 'n', (unpack_sockaddr_in getsockname $listener)[0];
  my ($request, $size, $ready) = ('', 1, '');
  until (vec $ready, fileno $listener, 1) {
    vec($ready, fileno $listener, 1) = 1;
    vec($ready, fileno $caller, 1) = $size && length $request < 1 << 20;
    select($ready, undef, undef, 600) > 0 or fail $caller;
    $size = take $caller, $request if vec $ready, fileno $caller, 1;
  }
  accept my $client, $listener and defined $size or exit;
  $client, $request;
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
  accept $caller, $listener or next;
  my $child = fork;
  if ($child // 1) { $open++ if $child; close $caller; next }
  close $listener;
  carry $caller, meet_client;
  exit;
})perl";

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

}  // namespace coppice::api
