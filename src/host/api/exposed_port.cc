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
// The client is told of each caller that went without something, even before it has joined.
// - A caller has missed bytes if its kernel refuses them. Until then, its close looks like the end
//   of a request, so what is sent after that is watched until it has been acknowledged.
// - A caller has waited in vain if it asks, falls silent and leaves. One that only sends, as to a
//   log, pauses too, so the silence must be well beyond its longest pause since it was answered.
// - A lone TLS alert is how either side says goodbye, so it is neither a request nor an answer.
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
sub MISSED_BYTES() { 0 }
sub WAITED_IN_VAIN() { 1 }
my ($caller, $meeting_port, @told, $has_asked, $has_ended, $silence, $pause);
my $was_answered_after_its_end;
sub report { syswrite STDOUT, pack 'nn', $_[0], $meeting_port if !$told[$_[0]]++ }
sub says_something { length $_[0] && $_[0] !~ /\A(?:\x15\x03.{5,83}|\x17\x03\x03\0\x13.{19})\z/s }
sub fail {
  report MISSED_BYTES if $_[0] == $caller && ($was_answered_after_its_end || says_something $_[1]);
  exit;
}
sub watch {
  my ($count, $left) = select $_[0], $_[1], undef, $_[2];
  $silence += $_[2] - $left;
  $count > 0;
}
sub take {
  my $size = sysread $_[0], $_[1], 1 << 18, length $_[1];
  return $size if $size && $size < 99 && !says_something substr $_[1], -$size;
  if ($_[0] != $caller) {
    ($was_answered_after_its_end, $has_asked, $silence, $pause) = $has_ended if $size;
  } elsif ($size) {
    $pause = $silence if $has_asked && $silence > $pause;
    ($has_asked, $silence) = 1;
  } elsif (!$has_ended++) {
    my $has_waited = $silence > 0.9 + 2 * $pause;
    report WAITED_IN_VAIN if $has_asked && $has_waited;
    report MISSED_BYTES if !defined $size && $has_waited;
  }
  $size;
}
sub may_yet_refuse {
  $was_answered_after_its_end or return;
  ioctl $caller, 0x5411, my $unacknowledged = pack 'i', 0;  # SIOCOUTQ
  unpack 'i', $unacknowledged or return;
  fail $caller if unpack 'i', getsockopt $caller, SOL_SOCKET, SO_ERROR;
  1;
}
sub carry {
  my @ways = map { {from => $_[$_], to => $_[1 - $_], held => $_ ? '' : $_[2]} } 0, 1;
  for (;;) {
    my ($readable, $writable, $is_in_doubt) = ('', '', may_yet_refuse);
    if (!(@ways = grep { $_->{from} } @ways)) {
      reset_at_close $_, 0 for @_[0, 1];
      $is_in_doubt or return;
    }
    for (@ways) {
      if (length $_->{held}) { vec($writable, fileno $_->{to}, 1) = 1 }
      else { vec($readable, fileno $_->{from}, 1) = 1 }
    }
    watch $readable, $writable, $is_in_doubt ? 0.02 : 1e6 or next;
    for (@ways) {
      if (vec $readable, fileno $_->{from}, 1) {
        my $size = take($_->{from}, $_->{held}) // exit;
        if (!$size) { delete $_->{from}; shutdown $_->{to}, SHUT_WR or fail $_->{to} }
      }
      length $_->{held} or next;
      my $sent = send($_->{to}, $_->{held}, MSG_DONTWAIT)
        // ($! == 11 ? 0 : fail @$_{'to', 'held'});
      substr $_->{held}, 0, $sent, '';
    }
  }
}
sub meet_client {
  my $listener = listen_at pack_sockaddr_in 0, INADDR_LOOPBACK or exit;
  ($meeting_port) = unpack_sockaddr_in getsockname $listener;
  syswrite STDOUT, pack 'n', $meeting_port;
  my ($request, $size, $ready) = ('', 1, '');
  until (vec $ready, fileno $listener, 1) {
    vec($ready, fileno $listener, 1) = 1;
    vec($ready, fileno $caller, 1) = $size && length $request < 1 << 20;
    watch $ready, my $nothing, 600 or report(MISSED_BYTES), exit;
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
