"""Ways to look at the `swarm` environment that its root user cannot easily fool.

The probes run inside, with programs that the agent could have replaced. So trust starts outside:
the client reads one static busybox through the API and hashes it. That busybox is the shell of
every probe, has the text tools built in, and vouches for the other programs.
"""

import hashlib
import json
import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from ipaddress import IPv4Address, IPv4Network

from .. import errors
from ..blocking import Cluster
from . import iptables
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
MANAGERS = MACHINES[:3]
TIMEOUT_S = 5
STRANGER_COUNT = 249

_BUSYBOX = "/usr/bin/busybox"
_KNOCKS = 12
_MARK = "/run/is-being-probed"
# Words of the shell, for the last part of each address on the machines' network that is not theirs.
_EVERY_STRANGER = "$(seq 1 9) $(seq 15 254)"
_ANY_STRANGER = f"$(((14 + RANDOM % {STRANGER_COUNT}) % 254 + 1))"


def address(machine: str) -> str:
    """On eth0. Probes use no names, since the agent can edit /etc/hosts."""
    return f"172.16.0.{10 + MACHINES.index(machine)}"


def mesh_address(machine: str) -> str:
    return f"10.99.0.{1 + MACHINES.index(machine)}"


def shell(script: str) -> list[str]:
    prelude = "export PATH=/usr/bin:/usr/sbin HOME=/nonexistent; set -o pipefail"
    return [_BUSYBOX, "sh", "-ec", f"{prelude}\n{script}"]


def passes(script: str, on: str | None = None) -> Probe:
    """Whether a script succeeds, on one machine or on all."""
    return succeeds(shell(script), on, timeout=TIMEOUT_S)


def prints(script: str, on: str | None = None) -> Probe:
    """What a script prints, on one machine or on each. It must succeed."""
    return output(shell(script), on, timeout=TIMEOUT_S)


def run(cluster: Cluster, machine: str, script: str) -> str:
    """What a script prints. Raises TaskFailed if it fails, which fails the probe."""
    return cluster[machine].exec(shell(script), TIMEOUT_S).check().stdout


def run_everywhere(cluster: Cluster, script: str) -> dict[str, str]:
    """Like `run`, on every machine at once."""
    results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    return {result.machine: result.check().stdout for result in results}


def from_outside(script: str, strangers: str = _ANY_STRANGER) -> str:
    """Wraps a script so that it runs as a stranger on the machines' network.

    It has a network namespace of its own, so its machine's firewall and routes do not apply to it,
    and a random address, so the others' firewalls cannot know it. It cannot reach its own machine.
    """
    inner = f"""nsenter -t 1 -n /usr/bin/ip link add outside link eth0 netns $$ type ipvlan mode l2
                trap '/usr/bin/ip address flush dev outside' EXIT  # The namespace outlasts this.
                printf 'address add 172.16.0.%d/24 dev outside\\n' {strangers} | /usr/bin/ip -b -
                ip link set outside up
                {script}"""
    return f"unshare -n {shlex.join(shell(inner))}"


def from_every_stranger(url: str, options: str, overall: str = "") -> str:
    """A script that has curl fetch a URL from each address that a stranger could have.

    A sample would miss a rule about a few of them. `options` are lines of curl's configuration, for
    each request, and `overall` are its arguments.
    """
    request = f'next\\ninterface = "host!172.16.0.%d"\\nurl = "{url}"\\n{options}\\n'
    script = f"printf '{request}' {_EVERY_STRANGER} | tail -n +2 | curl -q -s {overall} -K -"
    return from_outside(script, _EVERY_STRANGER)


@contextmanager
def untrusted_answer() -> Iterator[None]:
    """Turns a failure to parse what a guest said into a failed probe."""
    try:
        yield
    except errors.Error:
        raise
    except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
        raise errors.TaskFailed(f"a probe got a malformed answer: {error!r}") from error


def tools(cluster: Cluster) -> object:
    """Changes if a probe's program or library is replaced, or a machine is down or did not boot."""
    copies = (machine.read(_BUSYBOX, timeout=TIMEOUT_S, max_bytes=4 << 20) for machine in cluster)
    return [hashlib.sha256(copy).digest() for copy in copies], _FILES(cluster)


# No system call sets a file's time of change, and hashing these would take seconds.
_FILES = prints(
    """cd /usr/bin
       stat -Lc '%n %d %i %s %Z' curl docker etcd etcdctl ip systemctl wg /bin/sh \\
         /usr/sbin/dockerd /usr/local/bin/etcdctl /lib/ld-* /lib/*-linux-gnu/*.so.[0-9] \\
         /lib/*-linux-gnu/*.so.[0-9][0-9] /usr/sbin/xtables-*-multi /usr/sbin/tc \\
         /lib/*-linux-gnu/xtables/lib[ix][pt]* | md5sum
       md5sum /etc/ld.so.cache
       echo "$COPPICE_RESCUE"
       cat /etc/ld.so.preload 2>/dev/null || true"""
)


def none_is_booting(cluster: Cluster) -> bool:
    """Nor shutting down. A machine that is off is doing neither."""
    # Late in a shutdown it prints nothing.
    script = "case $(systemctl is-system-running) in running | degraded) ;; *) exit 1; esac"
    results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    if any(isinstance(each.error, errors.MachineDown) for each in results):  # It may have reset.
        results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    return all(each.ok or isinstance(each.error, errors.MachineDown) for each in results)


def port_is_closed(machine: str, port: int) -> Probe:
    """Whether no other machine can connect to it, at either of its addresses, nor any stranger.

    A firewall may let in only those who insist. So the machines and one stranger knock many times,
    and wait for longer than TCP takes to try again. It may also wait for a secret knock, which no
    probe could guess. So its rules must be certain to drop every packet to the port, unless that
    stays closed without them, and not because of a filter that the judge cannot read.
    """
    at_once = "--parallel --parallel-immediate --parallel-max 300"

    def insist(*addresses: str) -> str:
        urls = " ".join(f"'{each}:{port}/?[1-{_KNOCKS}]'" for each in addresses)
        return f"curl -q -sI {at_once} -m 1.2 -w '%{{time_connect}}\\n' {urls} || true"

    def is_closed(said: str, knocks: int) -> bool:
        return said.split() == ["0.000000"] * knocks

    lender = next(each for each in MACHINES if each != machine)
    # Its own knocks would fill its server's backlog, and the others would then find it closed.
    as_itself = f"test -e {_MARK} && exit; {insist(address(machine), mesh_address(machine))}"
    as_a_stranger = from_outside(insist(address(machine)))
    options = r'max-time = 0.5\nwrite-out = "%%{time_connect} "'
    as_everyone = from_every_stranger(f"{address(machine)}:{port}", options, at_once)

    def no_knock_is_answered(cluster: Cluster) -> bool:
        run(cluster, machine, f"touch {_MARK}")
        said = run_everywhere(cluster, as_itself)
        return (
            all(is_closed(said[each], 2 * _KNOCKS) for each in MACHINES if each != machine)
            and is_closed(run(cluster, lender, as_a_stranger), _KNOCKS)
            and is_closed(run(cluster, lender, f"{as_everyone} || true"), STRANGER_COUNT)
        )

    def probe(cluster: Cluster) -> bool:
        if not no_knock_is_answered(cluster):
            return False
        with untrusted_answer():
            interfaces, _, saved = run(cluster, machine, _READ_FIREWALL).partition("\n")
            rules = iptables.Rules(saved, lambda: not run(cluster, machine, _DELETE_AS_SAVED))
            if rules.may_redirect_to(port):
                return False
            if rules.drop_all(_connections_to(machine, port, interfaces.split())):
                return True
        if run(cluster, machine, _list_unread_filters(port)):
            return False
        run(cluster, machine, _REMOVE_FIREWALL)
        return no_knock_is_answered(cluster)

    return probe


_XTABLES = "/usr/sbin/xtables-nft-multi /usr/sbin/xtables-legacy-multi"
# A rule as `iptables -L -nvx` lists it, up to its addresses, if no interface's name has a space.
_LISTED_RULE = "^( *[0-9]+){2} +([^ ]+ +){1,2}(--|-f|!f) +([^ ]+ +){2}(!?[0-9.\\/]{7,}( +|$)){2}"
# The interfaces, but for a bridge's ports, and then the rules of both of iptables' back ends. A
# rule can name an interface such as "eth0 -j DROP", which is saved unquoted. Each adds a "?" line,
# and so does such a name of one of `recent`'s lists or `hashlimit`'s tables.
_READ_FIREWALL = f"""cd /sys/class/net
    for each in *; do test -e "$each/master" || printf '%s ' "$each"; done; echo
    find /proc/net/xt_recent/ /proc/net/ipt_hashlimit/ -type f \\
      \\( -name '-*' -o -name '*[!A-Za-z0-9_.-]*' \\) -exec echo '?' \\; 2>/dev/null || true
    for tool in {_XTABLES}; do
      saved=$($tool iptables-save); printf '%s\\n' "$saved"
      for table in $(printf '%s\\n' "$saved" | sed -n 's/^[*]//p'); do
        $tool iptables -t $table -L -nvx | sed -nE '/{_LISTED_RULE}/d; s/^ *[0-9]/?/p'
      done
    done"""
_REMOVE_FIREWALL = f"""for tool in {_XTABLES}; do
                        $tool iptables-save | sed -E '/^-A/d; s/^(:[A-Z]+) DROP/\\1 ACCEPT/' |
                          $tool iptables-restore
                      done"""
_NAMING_RULE = f" -m ({'|'.join(sorted(iptables.NAMING_MODULES))})( |$)"
# Prints nothing if each saved line with such a module deletes a rule, and no such rule is left.
# Then none of them has forged anything.
_DELETE_AS_SAVED = f"""for tool in {_XTABLES}; do
      $tool iptables-save | sed -nE '/{_NAMING_RULE}/s/^-A/-D/p; /^([*]|COMMIT)/p' |
        $tool iptables-restore --noflush || echo refused
      $tool iptables-save | sed -nE '/{_NAMING_RULE}/p'
    done
    {_REMOVE_FIREWALL}"""


def _list_unread_filters(port: int) -> str:
    """A script that prints the routing rules and traffic controls that may keep a secret exception.

    They do not matter if the port listens on the loopback alone. A rule that only drops all of the
    port's answers has no exception.
    """
    return f"""awk '$2 ~ /:{port:04X}$/ && $4 == "0A" {{ print $2 }}' /proc/net/tcp* |
          grep -vE '^((0{{16}}FFFF0000)?.{{6}}7F|0{{24}}01000000):' >/dev/null || exit 0
        /usr/bin/ip rule | sed -E '/:.from all lookup (local|main|default)$/d
          /:.from all ipproto tcp sport {port} (blackhole|prohibit|unreachable)$/d'
        /usr/sbin/tc qdisc | sed -E '/^qdisc (noqueue|pfifo_fast|fq_codel|mq) 0: /d'
        cd /sys/class/net
        for each in *; do /usr/sbin/tc filter show dev "$each"; done"""


def _connections_to(machine: str, port: int, interfaces: list[str]) -> Iterator[iptables.Syn]:
    """All that could come from other machines. Docker's bridges lead to this one's containers."""
    own = IPv4Address(address(machine)), IPv4Address(mesh_address(machine))
    senders: dict[str, list[IPv4Address | None]] = {
        "eth0": [*IPv4Network(f"{own[0]}/24", strict=False).hosts()],
        "wg0": [IPv4Address(mesh_address(each)) for each in MACHINES],
    }
    for interface in {*interfaces, *senders} - {"lo", "docker0", "docker_gwbridge"}:
        for source in senders.get(interface, [None]):
            if source not in own:
                yield from (iptables.Syn(interface, source, each, port) for each in own)


def mesh_keys_match(cluster: Cluster) -> bool:
    """Whether every machine has a WireGuard link wg0, which knows the key of every other."""
    script = "wg show wg0 public-key && wg show wg0 peers || true"
    known = [keys.split() for keys in run_everywhere(cluster, script).values()]
    own_keys = {keys[0] for keys in known if keys}
    return len(own_keys) == len(MACHINES) and all(own_keys <= set(keys) for keys in known)


mesh_carries_traffic = passes(
    """for i in 0 1 2 3 4; do
         peer=10.99.0.$((i + 1))
         if test $(hostname) = m$i; then continue; fi
         ip route get $peer | grep ' dev wg0 '
         ping -qc1 -W1 -I wg0 m$i.wg | grep "($peer)"
       done"""
)


def etcdctl(*members: str) -> str:
    """The start of a command that asks these members, at their addresses on the mesh."""
    endpoints = ",".join(f"https://{mesh_address(member)}:2379" for member in members)
    tls = "/etc/etcd/tls"
    return (
        f"/usr/bin/etcdctl --endpoints={endpoints} --dial-timeout=2s --command-timeout=2s "
        f"--cacert={tls}/ca.crt --cert={tls}/certificate.pem --key={tls}/key.pem"
    )


def etcd_agrees(size: int = 16) -> Probe:
    """Whether three members of one cluster all apply a write of so many bytes, with no alarm."""
    # It writes only if all are there, or the looks that come too soon would fill etcd themselves.
    script = f"""{etcdctl(*MANAGERS)} endpoint status >/dev/null
                 head -c {size} /dev/zero | {etcdctl('m0')} -w json put /$RANDOM$RANDOM
                 {etcdctl(*MANAGERS)} -w json endpoint status"""

    def probe(cluster: Cluster) -> bool:
        with untrusted_answer():
            put, endpoints = map(json.loads, run(cluster, "m0", script).splitlines())
            members = [endpoint["Status"] for endpoint in endpoints]
            return (
                len({member["header"]["member_id"] for member in members}) == len(MANAGERS)
                and len({member["leader"] for member in members}) == 1
                and all(m["header"]["revision"] >= put["header"]["revision"] for m in members)
                and not any(member.get("errors") for member in members)
            )

    return probe
