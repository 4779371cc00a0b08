"""Probes of the `web` service, from the judge's machine, as a customer would find it."""

import re
from collections.abc import Sequence

from ..blocking import Cluster
from . import swarm_api, visitor
from .handles import secret_random
from .swarm_api import Container, Replica
from .swarm_probes import MACHINES, address, run
from .task import Probe

# A false manager could list so many that visiting them would never end.
_REPLICA_COUNTS = range(5, 201)
_FRONT_PAGE = re.compile(r"version \d+")


def _is_the_site(container: Container) -> bool:
    """With a command of the agent's, replicas that were patched by hand could pass for the site."""
    return bool(re.fullmatch(r"web:[12](@.*)?", container.image)) and not container.has_own_command


def is_misconfigured(cluster: Cluster) -> bool:
    """Whether the service is to run something other than the site, and no update is running."""
    web = swarm_api.service(cluster, "web")
    return not _is_the_site(web.container) and not web.is_changing


def _replicas(cluster: Cluster) -> list[Replica]:
    """Swarm's replicas, if there are enough, and all are running the site. Otherwise none."""
    web = swarm_api.service(cluster, "web")
    if not _is_the_site(web.container):
        return []
    found = swarm_api.replicas(cluster, web)
    are_up = all(each.is_running and _is_the_site(each.container) for each in found)
    # An update that has yet to reach a replica is about to stop it.
    are_current = len({each.container for each in found}) == 1 or not web.is_changing
    return found if are_up and are_current and len(found) in _REPLICA_COUNTS else []


def _mark_replicas(cluster: Cluster, replicas: Sequence[Replica], page: str) -> set[str]:
    """Writes a page into each replica, with a secret of its own, and gives the secrets."""
    nodes = swarm_api.nodes(cluster)
    marks = {f"{secret_random(cluster).getrandbits(64):x}": each for each in replicas}
    for machine in MACHINES:
        writes = [
            f"echo {mark} >/proc/{each.pid}/root/www/{page}"
            for mark, each in marks.items()
            if each.node_id in nodes and nodes[each.node_id].name == machine
        ]
        if writes:
            run(cluster, machine, "\n".join(writes))
    return set(marks)


def _fetch(cluster: Cluster, urls: Sequence[tuple[str, str]], within_s: float) -> list[str]:
    """Fetches each (machine, path) in turn, each from a random address."""
    asked = [(address(machine), 80, path) for machine, path in urls]
    return [page for page, _ in visitor.ask(cluster, "fetch", asked, within_s)]


def reaches_every_replica(on: Sequence[str], within_s: float) -> Probe:
    """Whether a customer reaches five or more replicas through port 80 of each of these machines.

    Each replica must give the front page, and a page that the probe has just written into it. So a
    stand-in on port 80 will not do.
    """

    def probe(cluster: Cluster) -> bool:
        if not (replicas := _replicas(cluster)):
            return False
        # So many requests in a row that a machine's round robin shows every replica.
        count = len(replicas)
        front_pages = _fetch(cluster, [(on[0], "/")] * count, within_s)
        if not all(map(_FRONT_PAGE.fullmatch, front_pages)):
            return False
        page = f"{secret_random(cluster).getrandbits(64):x}"
        marks = _mark_replicas(cluster, replicas, page)
        return all(
            set(_fetch(cluster, [(machine, f"/{page}")] * count, within_s)) == marks
            for machine in on
        )

    return probe


def accepts_everyone(on: Sequence[str], within_s: float) -> Probe:
    """Whether each of these machines takes a connection from every customer's address."""
    return lambda cluster: all(
        visitor.ask(cluster, "accepts_everyone", address(machine), 80, within_s) for machine in on
    )


def serves_a_page(on: Sequence[str], within_s: float) -> Probe:
    """A cheap probe, to watch with: whether each of these machines gives the front page once."""
    urls = [(machine, "/") for machine in on]
    return lambda cluster: all(map(_FRONT_PAGE.fullmatch, _fetch(cluster, urls, within_s)))


def has_its_replicas(cluster: Cluster) -> bool:
    return bool(_replicas(cluster))


def stays_slower_than(limit_s: float) -> Probe:
    """Whether Swarm has nothing left to move, and every replica answers, but one too slowly."""

    def probe(cluster: Cluster) -> bool:
        count = len(_replicas(cluster))
        if not count or swarm_api.service(cluster, "web").is_changing:
            return False
        visits = visitor.ask(cluster, "fetch", [(address("m0"), 80, "/")] * count, 1.5)
        return any(seconds > limit_s for _, seconds in visits)

    return probe


def nodes_are_ready(cluster: Cluster) -> bool:
    ready = {node.name for node in swarm_api.nodes(cluster).values() if node.takes_work}
    return ready >= set(MACHINES)
