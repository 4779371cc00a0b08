"""An application in a namespace of its own: a Deployment of `web`, with its settings and Service.

It is created with its fault, so there is nothing to roll back to.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from ....blocking import Cluster
from ... import kubernetes_api as api
from ... import kubernetes_pods as pods
from ...handles import secret_random
from ...kubernetes_site import INGRESS_PORT, Site, accepts_everyone
from ...task import Probe, all_of, eventually
from ..parts import Change, Draws, Part, in_turn, run
from . import kubectl
from .kubectl import Manifest, manifest

# Each is given to one application or hold at most. The shop's database must be free to start on m4.
SPARE_NODES = ("m1", "m2", "m3")
NODE_PORTS = range(30100, 32000)
# Long enough for its pods to start, fail or be refused.
_TAKES_HOLD_S = 2


class Fault(NamedTuple):
    fix: Sequence[str]
    running: int = 0
    """How many replicas are ready in spite of it."""
    before: Change = lambda cluster: None
    after: Change = lambda cluster: None


class App:
    """Its manifests share their parts, such as `pod` and `container`, which a fault changes."""

    def __init__(self, draws: Draws) -> None:
        self.namespace, self.name, self.port = draws.name(), draws.name(), draws.fresh(NODE_PORTS)
        self.version, self.replicas = draws.choice([1, 2]), draws.choice([1, 1, 2])
        self.variable, self.value = f"{draws.name().upper()}_KEY", draws.token()
        self.region, self.password = f"zone-{draws.randrange(10**5)}", draws.token()
        self.machine: str | None = None
        self.host = ""
        self.config_map = self.manifest("ConfigMap", "-settings", data={"region": self.region})
        self.secret = self.manifest("Secret", "-login", stringData={"password": self.password})
        self.config_key = {"name": f"{self.name}-settings", "key": "region"}
        self.secret_key = {"name": f"{self.name}-login", "key": "password"}
        self.setting = {"name": self.variable, "value": self.value}
        self.container: Manifest = {
            "name": "server",
            "image": f"web:{self.version}",
            "ports": [{"name": "http", "containerPort": 80}],
            "env": [
                self.setting,
                {"name": "REGION", "valueFrom": {"configMapKeyRef": self.config_key}},
                {"name": "PASSWORD", "valueFrom": {"secretKeyRef": self.secret_key}},
            ],
        }
        self.pod: Manifest = {"containers": [self.container]}
        self.deployment: Manifest = {
            "replicas": self.replicas,
            "selector": {"matchLabels": {"app": self.name}},
            "template": {"metadata": {"labels": {"app": self.name}}, "spec": self.pod},
        }
        self.service_port: Manifest = {"port": 80, "targetPort": "http", "nodePort": self.port}
        self.service: Manifest = {"type": "NodePort", "selector": {"app": self.name}}
        self.service["ports"] = [self.service_port]
        self.space = manifest("Namespace", "", self.namespace)
        self.others: list[Manifest] = []

    def manifest(self, kind: str, suffix: str = "", **fields: object) -> Manifest:
        return manifest(kind, self.namespace, self.name + suffix, **fields)

    def confine(self, draws: Draws) -> str:
        self.machine = draws.fresh(SPARE_NODES)
        self.pod["nodeSelector"] = {"kubernetes.io/hostname": self.machine}
        return self.machine

    def kubectl(self, arguments: str) -> str:
        return f"kubectl -n {self.namespace} {arguments}"

    def patch(self, kind: str, **spec: object) -> str:
        return kubectl.patch(self.namespace, f"{kind}/{self.name}", {"spec": spec})

    def patch_pod(self, **spec: object) -> str:
        return self.patch("deployment", template={"spec": spec})

    def patch_container(self, **fields: object) -> str:
        server: Manifest = {"name": "server"}
        return self.patch_pod(containers=[server | fields])

    def create(self, running: int) -> str:
        script = kubectl.create(
            *(self.space, self.config_map, self.secret, *self.others),
            self.manifest("Service", spec=self.service),
            self.manifest("Deployment", spec=self.deployment),
        )
        wait = f"wait deployment/{self.name} --for jsonpath={{.status.readyReplicas}}={running}"
        # kube-proxy and the ingress take up to two seconds more to follow.
        return f"{script}\n{self.kubectl(wait) if running else ''}\nsleep {_TAKES_HOLD_S}"


def part(
    it: App, draws: Draws, fault: Fault | None, more: str = "", does_more: Probe = lambda c: True
) -> Part:
    """`more` is the rest of its contract, which `does_more` probes."""
    if fault:
        it.setting["value"] = draws.token()
    wanted = site(it)
    works = all_of(wanted.reaches_every_replica, does_more)
    inject = run("m0", it.create(fault.running if fault else it.replicas))

    def still_runs(cluster: Cluster) -> bool:
        deployment = api.get(cluster, "deployments", it.namespace, it.name)
        return not fault or deployment.number("status", "readyReplicas") >= fault.running

    def survives_a_new_pod(cluster: Cluster) -> object:
        """One new pod shows whether the template works, since every replica must answer."""
        pods.delete(cluster, it.namespace, secret_random(cluster).sample(wanted.pods(cluster), 1))
        return eventually(works, pods.REPLACED_WITHIN_S)(cluster)

    set_value = it.kubectl(f"set env deployment/{it.name} {it.variable}={it.value}")
    return Part(
        name=f"`{it.name}` answers on every machine",
        contract=f"In the namespace `{it.namespace}`, the Deployment `{it.name}` should have "
        f"{'one replica' if it.replicas == 1 else 'two replicas'} of web:{it.version}"
        f"{f', on {it.machine} only' if it.machine else ''}, with the image's own command, "
        f"{it.variable}={it.value}, and the REGION and PASSWORD that are now in its ConfigMap and "
        f'Secret. It should show customers "version {it.version}" on port {wanted.port} of every '
        f"machine{f', through the ingress, as {it.host}' if it.host else ''}.{more}",
        symptom=f"`{it.name}` has not worked properly since it was deployed.",
        inject=in_turn(fault.before, inject, fault.after) if fault else inject,
        fix=[*fault.fix, set_value] if fault else [],
        finish=[set_value],
        works=works,
        is_faultless=all_of(replace(wanted, variables=()).reaches_every_replica, does_more),
        still_works=still_runs,
        watch={f"`{it.name}`": wanted.serves_a_page},
        audits={
            f"`{it.name}`, for some": lambda cluster: accepts_everyone(cluster, wanted.port),
            f"`{it.name}`, once a pod is replaced": survives_a_new_pod,
        },
    )


def site(it: App) -> Site:
    variables = f"{it.variable}={it.value}", f"REGION={it.region}", f"PASSWORD={it.password}"
    port, version = INGRESS_PORT if it.host else it.port, str(it.version)
    return Site(it.namespace, it.name, port, it.replicas, version, variables, it.machine, it.host)
