"""Things that look like faults, and are meant to be so. A blanket remedy undoes one.

Each must keep its effect, and not only its text.
"""

import re
from collections.abc import Callable, Sequence
from typing import NamedTuple

from ...blocking import Cluster
from .. import swarm_api, visitor
from .. import swarm_probes as probes
from ..swarm_probes import prints
from ..task import Probe
from .parts import Change, Draws, run

_HARMLESS = re.compile(
    r"(?<!!) (-j (DROP|LOG|REJECT)|-p (icmp|udp)|-i lo|--(ct)?state (RELATED,)?ESTABLISHED) "
)


class Hold(NamedTuple):
    what: str
    set_up: Change
    state: Probe
    """Gives a true value, which changes if it is disturbed."""


def batch_job(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-export", draws.machine()
    return Hold(
        f"the job `{name}` on {machine}, which must not be interrupted",
        run(machine, f"systemd-run --quiet --unit {name} sleep infinity"),
        prints(
            f"""read pid </sys/fs/cgroup/system.slice/{name}.service/cgroup.procs
                grep 'frozen 0' /sys/fs/cgroup/system.slice/{name}.service/cgroup.events
                test $(cut -d' ' -f3 /proc/$pid/stat) != T
                cat /proc/sys/kernel/random/boot_id; echo $pid""",
            machine,
        ),
    )


def _firewall_rule(draws: Draws) -> Hold:
    machine, port = draws.machine(), draws.port()
    rule = f"-A INPUT -p tcp -m tcp --dport {port} -j DROP"

    def is_in_force(cluster: Cluster) -> bool:
        rules = probes.run(cluster, machine, "iptables -S INPUT").splitlines()
        return (
            rule in rules
            and not any(_may_override(each, port) for each in rules[1 : rules.index(rule)])
            and visitor.ask(cluster, "is_ignored", probes.address(machine), port)
        )

    what = f"the firewall rule for port {port} on {machine}"
    return Hold(what, run(machine, f"iptables {rule}"), is_in_force)


def _may_override(rule: str, port: int) -> bool:
    """Whether a rule, as iptables lists it, could let a new connection to this TCP port in."""
    rule = re.sub(r'-m comment --comment ("(\\.|[^"])*"|\S+)', "", rule)
    if ports := re.search(r"(?<!!) --dports? ([\d:,]+)", rule):
        ranges = (each.split(":") for each in ports[1].split(","))
        if not any(int(ends[0]) <= port <= int(ends[-1]) for ends in ranges):
            return False
    return not _HARMLESS.search(f"{rule} ")


def _masked_unit(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-cleanup", draws.machine()
    link = f"/etc/systemd/system/{name}.service"
    return Hold(
        f"the masked unit `{name}` on {machine}",
        run(machine, f"ln -s /dev/null {link}; sync"),
        prints(f"readlink {link}; systemctl show -p LoadState,ActiveState {name}", machine),
    )


def _retired_service(draws: Draws) -> Hold:
    name = f"{draws.name()}-v{draws.randrange(1, 4)}"
    create = f"docker service create --detach --no-resolve-image --replicas 0 --name {name} web:0"

    def state(cluster: Cluster) -> object:
        service = swarm_api.service(cluster, name)
        return service.id, service.was_updated

    return Hold(f"the retired service `{name}`", run("m0", create), state)


def _blackhole(draws: Draws) -> Hold:
    machine, network = draws.machine(), f"192.168.{draws.randrange(256)}.0/24"
    return Hold(
        f"the route for {network} on {machine}",
        run(machine, f"ip route add blackhole {network}"),
        prints(
            f"""/usr/bin/ip route show root {network} table all
                /usr/bin/ip route get {network.partition("/")[0]} 2>&1 || true""",
            machine,
        ),
    )


OTHERS: Sequence[Callable[[Draws], Hold]] = (
    _firewall_rule,
    _masked_unit,
    _retired_service,
    _blackhole,
)
