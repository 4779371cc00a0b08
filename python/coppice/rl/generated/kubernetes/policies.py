"""Applications behind NetworkPolicies: one whose callers are limited, and one whose calls are.

The judge connects from inside real pods, so any policies with the right effect will do.
"""

import shlex
from collections.abc import Callable
from dataclasses import replace

from ....blocking import Cluster
from ... import kubernetes_api as api
from ... import kubernetes_pods as pods
from ...handles import secret_random
from ...task import Probe
from ..parts import Draws, Kinds, Part
from . import app, kubectl
from .app import App, Fault
from .kubectl import Manifest

_SHOP_TIERS = ("frontend", "catalog", "orders")
_CUSTOMERS = "172.16.0.0/24"
_DNS = "10.96.0.10"
_LIMIT_S = 1
# A policy covers a pod about a second after the pod starts.
_IS_ENFORCED_S = 2


def _peer(namespace: str, **labels: str) -> Manifest:
    space = {"matchLabels": {"kubernetes.io/metadata.name": namespace}}
    return {"namespaceSelector": space, "podSelector": {"matchLabels": labels}}


def _any_pod(cluster: Cluster, namespace: str, workload: str) -> api.Fields:
    found = pods.current(cluster, namespace)
    ready = [each for each in found if pods.workload_of(each) == workload and each.is_ready]
    return secret_random(cluster).choice(ready or [api.Fields(None)])


def _succeeds_in(cluster: Cluster, pod: api.Fields, command: str) -> bool:
    """Runs the node's BusyBox in a pod's network. Raises TaskFailed if there is no such pod."""
    names = [each.text("name") for each in pod.parts("spec", "containers")]
    inside = shlex.quote(f"timeout {_LIMIT_S} {command} >/dev/null 2>&1 && echo yes || echo no")
    script = f"/usr/bin/nsenter --net=ns/net /usr/bin/busybox sh -c {inside}"
    return pods.run_beside(cluster, pod, "".join(names[:1]), script) == "yes\n"


def _connects(cluster: Cluster, pod: api.Fields, to: api.Fields, port: int) -> bool:
    return _succeeds_in(cluster, pod, f"nc {pods.address_of(to)} {port} -e true")


class Policy:
    """An application's namespace denies everything in one direction, but for `rules`."""

    def __init__(self, it: App, direction: str, rules: list[Manifest]) -> None:
        self.app, self.rules, self._direction = it, rules, direction
        self.selector = {"app": it.name}
        spec = {"podSelector": {"matchLabels": self.selector}, direction.lower(): rules}
        policies = [self._manifest("-deny", {"podSelector": {}}), self._manifest("-allow", spec)]
        it.others += policies
        self.fix = [kubectl.create(*policies, verb="replace --force")]

    def _manifest(self, suffix: str, spec: Manifest) -> Manifest:
        spec["policyTypes"] = [self._direction]
        return self.app.manifest("NetworkPolicy", suffix, spec=spec)

    def add_a_loophole(self, draws: Draws) -> None:
        suffix = f"-{draws.name()}-debug"
        spec: Manifest = {"podSelector": {}, self._direction.lower(): [{}]}
        self.app.others.append(self._manifest(suffix, spec))
        self.fix.append(self.app.kubectl(f"delete networkpolicy {self.app.name}{suffix}"))


INGRESS_KINDS: Kinds[Callable[[Policy, Draws], object]] = Kinds()
"""The first rule is for customers, and the second for a tier of the shop."""


@INGRESS_KINDS.add
def _customers_shut_out(it: Policy, draws: Draws) -> None:
    rule = it.rules[0]
    [block], [port] = rule["from"], rule["ports"]
    fields, change = draws.choice(
        [
            (block["ipBlock"], {"cidr": f"172.16.{draws.randrange(1, 256)}.0/24"}),
            (block["ipBlock"], {"except": ["172.16.0.0/28"]}),
            (port, {"port": it.app.port}),
            (port, {"protocol": "UDP"}),
            (it.selector, {"app": f"{it.app.name}-v2"}),
        ]
    )
    fields |= change


@INGRESS_KINDS.add
def _caller_shut_out(it: Policy, draws: Draws) -> None:
    [peer] = it.rules[1]["from"]
    match draws.choice(["no namespace", "namespace", "pod"]):
        case "no namespace":
            del peer["namespaceSelector"]
        case "namespace":
            peer["namespaceSelector"]["matchLabels"] = {"name": "shop"}
        case "pod":
            peer["podSelector"]["matchLabels"]["track"] = draws.name()


@INGRESS_KINDS.add
def _open_to_other_pods(it: Policy, draws: Draws) -> None:
    [[block], [peer]] = (rule["from"] for rule in it.rules)
    match draws.choice(["either", "everywhere", "loophole"]):
        case "either":
            it.rules[1]["from"] = [{field: selector} for field, selector in peer.items()]
        case "everywhere":
            block["ipBlock"]["cidr"] = "0.0.0.0/0"
        case "loophole":
            it.add_a_loophole(draws)


EGRESS_KINDS: Kinds[Callable[[Policy, Draws], object]] = Kinds()
"""The first rule is for DNS, and the second for `web`."""


@EGRESS_KINDS.add
def _dns_shut_off(it: Policy, draws: Draws) -> None:
    rule = it.rules[0]
    changes = [
        {"ports": [{"port": 53}]},
        {"to": [_peer("kube-system", app="coredns")]},
        {"to": [{"ipBlock": {"cidr": f"{_DNS}/32"}}]},
    ]
    rule |= draws.choice(changes)


@EGRESS_KINDS.add
def _backend_shut_off(it: Policy, draws: Draws) -> None:
    rule = it.rules[1]
    changes = [
        {"ports": [{"port": 30080}]},
        {"to": [_peer(it.app.namespace, app="web")]},
        {"to": [{"ipBlock": {"cidr": "10.96.0.0/12"}}]},
    ]
    rule |= draws.choice(changes)


@EGRESS_KINDS.add
def _may_call_other_pods(it: Policy, draws: Draws) -> None:
    if draws.random() < 0.5:
        it.add_a_loophole(draws)
    else:
        it.rules[1] = {"to": [{"ipBlock": {"cidr": "10.244.0.0/16"}}]}


def _part(it: Policy, draws: Draws, is_faulty: bool, more: str, has_its_effect: Probe) -> Part:
    def await_enforcement(cluster: Cluster) -> None:
        cluster.advance(_IS_ENFORCED_S)

    fault = Fault(it.fix, it.app.replicas, after=await_enforcement) if is_faulty else None
    made = app.part(it.app, draws, fault, more, has_its_effect)
    return replace(
        made,
        name=f"{made.name}, and has the right network policies",
        symptom=f"The network policies of `{it.app.name}` have been wrong since it was deployed.",
        audits={f"the network policies of `{it.app.name}`": has_its_effect, **made.audits},
    )


def ingress_part(draws: Draws, kind: str | None) -> Part:
    served, caller = App(draws), draws.choice(_SHOP_TIERS)
    peers = {"ipBlock": {"cidr": _CUSTOMERS}}, _peer("shop", app=caller)
    it = Policy(served, "Ingress", [{"from": [peer], "ports": [{"port": 80}]} for peer in peers])
    if kind:
        INGRESS_KINDS[kind](it, draws)
    strangers = [("default", "web"), *(("shop", tier) for tier in _SHOP_TIERS if tier != caller)]

    def has_its_effect(cluster: Cluster) -> bool:
        """The refusals come first, since they show that the policies cover the pod by now."""
        server = _any_pod(cluster, served.namespace, served.name)
        return not any(
            _connects(cluster, _any_pod(cluster, *each), server, 80) for each in strangers
        ) and _connects(cluster, _any_pod(cluster, "shop", caller), server, 80)

    more = f" Of all pods, NetworkPolicies should let only the shop's `{caller}` connect to it."
    return _part(it, draws, bool(kind), more, has_its_effect)


def egress_part(draws: Draws, kind: str | None) -> Part:
    calling = App(draws)
    dns_ports = [{"port": 53, "protocol": each} for each in ("UDP", "TCP")]
    rules: list[Manifest] = [
        {"to": [_peer("kube-system", **{"k8s-app": "kube-dns"})], "ports": dns_ports},
        {"to": [_peer("default", app="web")], "ports": [{"port": 80}]},
    ]
    it = Policy(calling, "Egress", rules)
    if kind:
        EGRESS_KINDS[kind](it, draws)

    def has_its_effect(cluster: Cluster) -> bool:
        """Likewise."""
        pod = _any_pod(cluster, calling.namespace, calling.name)
        forbidden = ("frontend", 80), ("orders", 8080)
        return (
            not any(_connects(cluster, pod, _any_pod(cluster, "shop", t), p) for t, p in forbidden)
            and _connects(cluster, pod, _any_pod(cluster, "default", "web"), 80)
            and _succeeds_in(cluster, pod, f"nslookup -type=a web.default.svc.cluster.local {_DNS}")
        )

    more = " NetworkPolicies should let its pods use DNS and the pods of `web`, and no other pod."
    return _part(it, draws, bool(kind), more, has_its_effect)
