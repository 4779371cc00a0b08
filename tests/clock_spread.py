"""Measures, inside the guests, how far apart the clocks of a cluster's machines can be.

`Cluster.clock_ns` cannot show that, since a host reports one instant for every machine. Here the
first machine asks each other for its time, as NTP does. That was read between the question and the
answer, which bounds the offset from both sides. So the links must have no fault.
"""

from system_calls import numbered

import coppice

MOST_NS = 1_000_000
SCRIPT = r"""
    use IO::Socket::INET;
    sub now {
        syscall(SYS_clock_gettime, 0, my $time = "\0" x 16) == 0 or die "clock_gettime: $!";
        my ($s, $ns) = unpack "q2", $time;
        $s * 1_000_000_000 + $ns
    }
    my ($self, $first, @others) = @ARGV;
    if ($self ne $first) {
        my $asker = IO::Socket::INET->new(LocalPort => 7123, Listen => 1, ReuseAddr => 1)->accept;
        print $asker now() . "\n" while <$asker>;
        exit;
    }
    for my $other (@others) {
        my $peer;
        select undef, undef, undef, 0.05 until $peer = IO::Socket::INET->new("$other:7123");
        for (1 .. 20) {
            my $asked = now();
            print $peer "\n";
            my $theirs = <$peer> // die "$other has gone";
            print "$other ", $theirs - now(), " ", $theirs - $asked, "\n";
        }
    }
"""


def measure_ns(cluster: coppice.Cluster) -> int:
    """No two of its clocks differ by more than this."""
    script = numbered(SCRIPT, cluster)
    command = ["sh", "-c", 'exec perl -e "$0" $(uname -n) "$@"', script, *cluster.machines]
    first, *_ = [result.check() for result in cluster.exec(command, timeout=120)]
    rounds = [line.split() for line in first.stdout.splitlines()]
    bounds = [0]
    for other in cluster.machines[1:]:
        bounds.append(max(int(least) for name, least, _ in rounds if name == other))
        bounds.append(min(int(most) for name, _, most in rounds if name == other))
    return max(bounds) - min(bounds)
