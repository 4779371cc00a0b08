"""Probes of `web` or a service like it, from the judge's machine, as a customer would find it."""

import re
from collections.abc import Sequence
from dataclasses import dataclass

from ..blocking import Cluster
from . import swarm_api, visitor
from .handles import secret_random
from .judge_machine import JUDGE
from .machine_probes import MACHINES, address, run
from .swarm_api import Container, Replica
from .task import Probe

_GOSSIP_WAITS_S = (1, 2, 4, 8, *[10] * 5)  # Docker's syncs are 30 s apart, and one may miss it too.
_WAITED_IN_VAIN = "/run/waited-for-gossip"  # On the judge's machine.


@dataclass(frozen=True)
class Site:
    """What a service of the image `web` should be."""

    name: str
    port: int
    replicas: int
    versions: str
    """A pattern for its image's tag, which its front page gives too."""
    variable: str | None = None
    """NAME=VALUE, which it must have."""
    machine: str | None = None
    """The only one on which it may run."""

    def is_run_by(self, container: Container) -> bool:
        """With a command of the agent's, replicas that were patched by hand could pass for it."""
        return (
            bool(re.fullmatch(rf"web:{self.versions}(@.*)?", container.image))
            and not container.has_own_command
            and (not self.variable or self.variable in container.variables)
        )

    def is_front_page(self, page: str) -> bool:
        return bool(re.fullmatch(f"version {self.versions}", page))


WEB = Site("web", 80, 5, "[12]")


def _replicas(cluster: Cluster, site: Site = WEB) -> list[Replica]:
    """Swarm's replicas, if there are as many as it should have, and all run it. Otherwise none."""
    service = swarm_api.service(cluster, site.name)
    if not site.is_run_by(service.container):
        return []
    found = swarm_api.replicas(cluster, service)
    are_up = all(each.is_running and site.is_run_by(each.container) for each in found)
    # An update that has yet to reach a replica is about to stop it.
    are_current = len({each.container for each in found}) == 1 or not service.is_changing
    return found if are_up and are_current and len(found) == site.replicas else []


def _mark_replicas(
    cluster: Cluster, replicas: Sequence[Replica], page: str, site: Site
) -> set[str]:
    """Writes a page into each replica, with a secret of its own, and gives the secrets."""
    nodes = swarm_api.nodes(cluster)
    marks = {f"{secret_random(cluster).getrandbits(64):x}": each for each in replicas}
    for machine in [site.machine] if site.machine else MACHINES:
        writes = [
            f"echo {mark} >/proc/{each.pid}/root/www/{page}"
            for mark, each in marks.items()
            if each.node_id in nodes and nodes[each.node_id].name == machine
        ]
        if writes:
            run(cluster, machine, "\n".join(writes))
    return set(marks)


def _fetch(
    cluster: Cluster, site: Site, urls: Sequence[tuple[str, str]], within_s: float
) -> list[str]:
    """Fetches each (machine, path) in turn, each from a random address."""
    asked = [(address(machine), site.port, path) for machine, path in urls]
    return [page for page, _ in visitor.ask(cluster, "fetch", asked, within_s)]


def reaches_every_replica(on: Sequence[str], within_s: float, site: Site = WEB) -> Probe:
    """Whether a customer reaches every replica through the site's port on each of these machines.

    Each replica must give the front page, and a page that the probe has just written into it. So a
    stand-in on that port will not do. A machine that misses Docker's gossip about a new replica
    serves only the others until its next sync. That is chance, so the probe waits for it, once.
    """

    def look(cluster: Cluster) -> bool | None:
        """None if every request is served, but some machines know only some of the replicas."""
        if not (replicas := _replicas(cluster, site)):
            return False
        # So many requests in a row that a machine's round robin shows every replica.
        count = len(replicas)
        front_pages = _fetch(cluster, site, [(on[0], "/")] * count, within_s)
        if not all(map(site.is_front_page, front_pages)):
            return False
        page = f"{secret_random(cluster).getrandbits(64):x}"
        marks = _mark_replicas(cluster, replicas, page, site)
        know_all = []
        for machine in on:
            served = set(_fetch(cluster, site, [(machine, f"/{page}")] * count, within_s))
            if not served <= marks:
                return False
            know_all.append(served == marks)
        return all(know_all) or (None if any(know_all) else False)

    def probe(cluster: Cluster) -> bool:
        for seconds in _GOSSIP_WAITS_S:
            if (found := look(cluster)) is not None:
                return found
            if cluster[JUDGE].exec(["test", "-e", _WAITED_IN_VAIN]).ok:
                return False
            cluster.advance(seconds)
        cluster[JUDGE].write(_WAITED_IN_VAIN, "")
        return bool(look(cluster))

    return probe


def accepts_everyone(on: Sequence[str], within_s: float, site: Site = WEB) -> Probe:
    """Whether each of these machines takes a connection from every customer's address."""
    return lambda cluster: all(
        visitor.ask(cluster, "accepts_everyone", address(machine), site.port, within_s)
        for machine in on
    )


def serves_a_page(
    on: Sequence[str], within_s: float, site: Site = WEB, sample: int | None = None
) -> Probe:
    """A cheap probe, to watch with: whether these machines, or a sample, give the front page."""

    def probe(cluster: Cluster) -> bool:
        machines = secret_random(cluster).sample(on, sample) if sample else on
        pages = _fetch(cluster, site, [(machine, "/") for machine in machines], within_s)
        return all(map(site.is_front_page, pages))

    return probe


def has_its_replicas(cluster: Cluster, site: Site = WEB) -> bool:
    return bool(_replicas(cluster, site))


def nodes_are_ready(cluster: Cluster) -> bool:
    ready = {n.name for n in swarm_api.nodes(cluster).values() if n.is_up and n.is_active}
    return ready >= set(MACHINES)
