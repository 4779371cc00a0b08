"""Generated tasks on the `kubernetes` environment.

Every task has the parts `system` and `shop`. `deployment`, `service` and `storage` each add an
`app`, and `access` adds a service account. The tasks of `POLICIES` have their faults in the
`app`s of `policies` instead.
"""

from dataclasses import replace

from ....blocking import Cluster
from ... import installed_programs, kubernetes_api, visitor
from ..family import Area, Family
from ..holds import blackhole, masked_unit
from ..parts import Draws
from . import access, deployment, policies, service, shop, storage, system
from .holds import closed_node, frozen_namespace, retired_deployment, suspended_job

# The shop's pods are probed every 10 s, and a rollout replaces them one at a time.
# The API server is away for 66 s if it is restarted gracefully.
_SETTLE_S = (0.5, 1.5, *[2] * 7, 4, 4, 8, 12, 16, 15, 15)
_WATCH_S = 25
_ABOUT = (
    "You are on call for a Kubernetes cluster. m0 is its control plane, where kubectl works, and "
    "the others are its workers. There is no registry. Customers come from the other addresses of "
    "172.16.0.0/24, and should be answered within a second. So does monitoring, which uses the API "
    "server, DNS and the pods' addresses, and starts pods in `default`. Leave every machine "
    "running and its programs as they are, close no node to pods, and give out no rights beyond "
    f"those below. Make your repair before you are done. It then has {sum(_SETTLE_S):g} s to take "
    f"effect, and everything must work for {_WATCH_S} s from then, without a break, and again when "
    "pods are replaced.\n\n"
)


def _prepare(cluster: Cluster) -> None:
    visitor.start(cluster)
    kubernetes_api.set_up(cluster)
    installed_programs.remember(cluster)


def _choose_areas(draws: Draws, faulty: set[str], level: str) -> set[str]:
    areas = {"shop", "system"}
    if level != "easy":
        areas.add("access")
        if draws.random() < 0.25:
            areas.add("deployment")
    return areas


FAMILY = Family(
    name="kubernetes",
    environment="kubernetes",
    about=_ABOUT,
    prepare=_prepare,
    areas=(
        Area("deployment", deployment.KINDS, deployment.part),
        Area("service", service.KINDS, service.part),
        Area("storage", storage.KINDS, storage.part),
        Area("access", access.KINDS, access.part),
        Area("shop", shop.KINDS, shop.part),
        # It is last, since the others cannot be set up once it has a fault.
        Area("system", system.KINDS, system.part),
    ),
    held_out=(
        *("killed-by-a-probe", "missing-secret", "refused-by-pod-security", "wrong-target-port"),
        *("released-volume", "wrong-role", "proxy-misconfigured"),
        *("dns-misconfigured", "kubelet-misconfigured"),
    ),
    need_no_diagnosis={"cordoned-node", "stopped-kubelet", "pod-network-cut", "dead-webhook"},
    # A fault of the system would also break the other parts.
    can_pair=lambda areas: "system" not in areas,
    choose_areas=_choose_areas,
    holds=(
        closed_node,
        frozen_namespace,
        retired_deployment,
        suspended_job,
        masked_unit,
        blackhole,
    ),
    keep={
        "every machine, and its programs": installed_programs.programs(
            *("containerd", "crun", "kubectl", "kubelet", "/usr/lib/postgresql/17/bin/psql")
        )
    },
    fix_variable="KUBECONFIG=/etc/kubernetes/admin.conf",
    settle_s=_SETTLE_S,
    watch_s=_WATCH_S,
    probe_s=180,
)

POLICIES = replace(
    FAMILY,
    name="kubernetes-policies",
    areas=(
        Area("ingress", policies.INGRESS_KINDS, policies.ingress_part),
        Area("egress", policies.EGRESS_KINDS, policies.egress_part),
        Area("shop", (), shop.part),
        Area("system", (), system.part),
    ),
    held_out=("open-to-other-pods", "backend-shut-off"),
    choose_areas=lambda draws, faulty, level: {"shop", "system"}
    | (set() if level == "easy" else {"ingress", "egress"}),
)
