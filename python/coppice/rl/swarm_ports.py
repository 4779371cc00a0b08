"""Probes of whether a TCP port is open. They knock, where `closed_port` reads the rules."""

from ..blocking import Cluster
from . import visitor
from .machine_probes import MACHINES, address, run_everywhere
from .swarm_probes import MANAGERS, mesh_address
from .task import Probe

_EVERY_STRANGER = 254
_KNOCKS = 12


def is_open_to_monitoring(port: int) -> Probe:
    """Whether each manager accepts every address that belongs to no machine."""
    return lambda cluster: all(
        visitor.ask(cluster, "accepts_everyone", address(machine), port, 1) for machine in MANAGERS
    )


def is_closed_to_strangers(machine: str, port: int, count: int = _EVERY_STRANGER) -> Probe:
    """Whether it accepts none of so many addresses that belong to no machine."""
    return lambda cluster: not visitor.ask(cluster, "accepts_anyone", address(machine), port, count)


def is_closed_to_machines(machine: str, port: int) -> Probe:
    """Whether no other machine can connect to it, at either of its addresses.

    A firewall may let in only those who insist. So they knock many times, and wait for longer than
    TCP takes to try again.
    """
    hosts = address(machine), mesh_address(machine)
    urls = " ".join(f"'{host}:{port}/?[1-{_KNOCKS}]'" for host in hosts)
    # Its own knocks would fill its server's backlog, and the others would then find it closed.
    script = f"""grep -q 'coppice.index={MACHINES.index(machine)} ' /proc/cmdline && exit
                 curl -q -sI --parallel --parallel-immediate -m 1.2 -w '%{{time_connect}}\\n' \\
                   {urls} || true"""

    def probe(cluster: Cluster) -> bool:
        said = run_everywhere(cluster, script)
        unanswered = ["0.000000"] * len(hosts) * _KNOCKS
        return all(said[each].split() == unanswered for each in MACHINES if each != machine)

    return probe
