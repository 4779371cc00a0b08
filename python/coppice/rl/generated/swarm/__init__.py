"""Generated tasks on the `swarm` environment."""

from ....blocking import Cluster
from ... import closed_port, swarm, swarm_api, swarm_ports, swarm_site
from ..family import Area, Family
from ..holds import blackhole, masked_unit
from ..parts import Draws
from . import daemon, network, service, store
from .holds import firewall_rule, retired_service


def _prepare(cluster: Cluster) -> None:
    swarm.prepare(cluster)
    closed_port.pack_tools(cluster)


def _choose_areas(draws: Draws, faulty: set[str], level: str) -> set[str]:
    areas = {"network", "store"}
    if level != "easy":
        areas.add("daemon")
        if "network" not in faulty and draws.random() < 0.25:
            areas.add("service")
    return areas


FAMILY = Family(
    name="swarm",
    environment="swarm",
    about=swarm.ABOUT,
    prepare=_prepare,
    areas=(
        Area("store", store.KINDS, store.part),
        Area("service", service.KINDS, service.part),
        Area("daemon", daemon.KINDS, daemon.part),
        Area("network", network.KINDS, network.part),
    ),
    held_out=(
        *("bad-override", "lost-data", "stale-copy", "wrong-address"),
        *("missing-folder", "missing-image", "wrong-target-port"),
        *("customers-blocked", "member-misconfigured"),
    ),
    need_no_diagnosis={
        *("link-down", "no-forwarding", "slow-interface", "overlay-blocked", "port-redirected"),
        *("customers-blocked", "port-blocked", "frozen-process", "masked-unit", "bad-override"),
        "member-locked-out",
    },
    # A fault of the network would also break a service.
    can_pair=lambda areas: not {"network", "service"} <= areas,
    choose_areas=_choose_areas,
    holds=(firewall_rule, masked_unit, retired_service, blackhole),
    keep=swarm.ALWAYS_KEPT,
    audits={
        "the replicas of `web`": swarm_site.has_its_replicas,
        "Swarm's managers": swarm_api.every_manager_answers,
        "Swarm's port, for monitoring": swarm_ports.is_open_to_monitoring(2377),
    },
    fix_variable="DOCKER_CONTEXT=default",
    settle_s=swarm.SETTLE_S,
    watch_s=swarm.WATCH_S,
    probe_s=90,
)
