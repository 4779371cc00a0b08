"""A machine whose clock is skewed, and what can keep chrony from setting it right.

The skew is there again after every boot, so setting the clock by hand is no lasting repair.
"""

from collections.abc import Callable
from typing import NamedTuple

from ....blocking import Cluster
from ... import machine_probes as probes
from ...handles import among, secret_random
from ...judge_machine import JUDGE
from ...task import all_of, eventually
from ..parts import Draws, Kinds, Part, run
from .layout import BACK_WITHIN_S, running

_SETTINGS = "/etc/chrony/chrony.conf"
_RESTART = "systemctl reset-failed chrony; systemctl restart chrony"
# Far more than chrony can slew away in an episode, and less than the day by which certificates are
# backdated, so that etcd works in spite of it.
_SKEWS_MINUTES = range(60, 12 * 60)


class _Fault(NamedTuple):
    machine: str
    """Where the cause is."""
    spoil: str
    mend: str


KINDS: Kinds[Callable[[str, Draws], _Fault]] = Kinds()
"""Each is given the machine that is skewed."""


def _edit(machine: str, right: str, wrong: str) -> _Fault:
    edit = f"sed -i 's|^{{}}|{{}}|' {_SETTINGS}; {_RESTART}"
    return _Fault(machine, edit.format(right, wrong), edit.format(wrong, right))


@KINDS.add
def _skewed_clock(machine: str, draws: Draws) -> _Fault:
    spoil, mend = draws.choice([("disable", "enable"), ("mask", "unmask")])
    return _Fault(machine, f"systemctl {spoil} --now chrony", f"systemctl {mend} chrony")


@KINDS.add
def _no_time_server(machine: str, draws: Draws) -> _Fault:
    return draws.choice(
        [
            _edit(machine, "server m0", f"server {draws.name()}.example.com"),
            _edit(machine, "server m0", f"server 172.16.0.{draws.randrange(20, 255)}"),
            _edit("m0", "allow 172.16.0.0", f"allow 172.16.{draws.randrange(1, 256)}.0"),
            _edit("m0", "local stratum", "#local stratum"),
        ]
    )


@KINDS.add
def _clock_never_steps(machine: str, draws: Draws) -> _Fault:
    wrong = draws.choice(["#makestep 0.5", f"makestep {draws.randrange(5, 100)}0000"])
    return _edit(machine, "makestep 0.5", wrong)


def _are_right(cluster: Cluster) -> bool:
    """By the judge's clock, which no agent can set."""
    before = int(probes.run(cluster, JUDGE, "date +%s"))
    said = probes.run_everywhere(among(cluster, running(cluster)), "date +%s").values()
    after = int(probes.run(cluster, JUDGE, "date +%s"))
    return all(each in {f"{s}\n" for s in range(before - 1, after + 2)} for each in said)


def part(draws: Draws, kind: str | None) -> Part:
    machine = draws.machine(but=["m0"])
    fault = KINDS[kind](machine, draws) if kind else None
    skew_s = 60 * draws.choice(_SKEWS_MINUTES) * draws.choice([-1, 1])
    office = f"10.{draws.randrange(100, 256)}.{draws.randrange(256)}"
    allow = f"echo allow {office}.0/24 >/etc/chrony/conf.d/office.conf; {_RESTART}"

    def serves_the_office(cluster: Cluster) -> bool:
        stranger = f"10.{secret_random(cluster).randrange(100)}.0.1"
        hosts = {f"{office}.1": "allowed", f"{office}.254": "allowed", stranger: "denied"}
        checks = (f"chronyc -n accheck {host} | grep {answer}" for host, answer in hosts.items())
        return bool(probes.run(cluster, "m0", "\n".join(checks)))

    works = all_of(_are_right, serves_the_office)

    def inject(cluster: Cluster) -> None:
        if fault:
            run(fault.machine, fault.spoil)(cluster)
            cluster[machine].skew(seconds=skew_s)
        else:
            run("m0", allow)(cluster)

    def survives_restarts(cluster: Cluster) -> object:
        probes.run(cluster, "m0", _RESTART)
        if fault:
            probes.run(cluster, machine, "sync")
            cluster[machine].reboot()
        return eventually(works, BACK_WITHIN_S)(cluster)

    # A new chronyd trusts its first few samples. An old one would wait for its others to age.
    mend = [f"{fault.machine}: {fault.mend}", f"{machine}: {_RESTART}"] if fault else []
    return Part(
        name="every clock is right, and m0 serves the office its time",
        contract="Every running machine's clock should be right to within a second, as m0's is "
        f"now. m0's chrony should also serve {office}.0/24, and no other network of 10.0.0.0/8.",
        symptom=f"The times in {machine}'s logs are wrong.",
        inject=inject,
        fix=[*mend, f"m0: {allow}"] if fault else [],
        finish=[f"m0: {allow}"],
        works=works,
        is_faultless=_are_right,
        watch={"the clocks": _are_right},
        audits={"the clocks, after a restart": survives_restarts},
    )
