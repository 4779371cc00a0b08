"""Faults of Kubernetes itself: a kubelet, the control plane, DNS, kube-proxy or the pods' network.

They show in the Deployment `web`, whose pods are on every worker.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from ....blocking import Cluster
from ... import kubernetes_api as api
from ... import kubernetes_pods as pods
from ... import kubernetes_system as system
from ... import visitor
from ...kubernetes_api import WORKERS
from ...kubernetes_site import ANSWER_WITHIN_S, Site, accepts_everyone
from ...machine_probes import passes
from ...task import Probe, all_of, eventually
from ..parts import Change, Draws, Kinds, Part, in_turn, run
from . import access, kubectl
from .kubectl import manifest

_WEB = Site("default", "web", 30080, 5, "[12]")
_SYSTEM = "kubectl -n kube-system"
_DELETE_DNS_PODS = f"{_SYSTEM} delete pod -l k8s-app=kube-dns --now"
_LOSE_A_POD = "kubectl delete $(kubectl get pod -l app=web -o name | head -n 1); sleep 1"
_RECOVERS_WITHIN_S = 40


class _Fault(NamedTuple):
    symptom: str
    inject: Change
    fix: Sequence[str]
    restart: Probe = lambda cluster: True
    """Restarts what it was in, so that a repair which would not survive that shows."""
    node: str | None = None
    """The one whose pods it kept from running, or from being reached."""


KINDS: Kinds[Callable[[Draws], _Fault]] = Kinds()


def _without_a_kubelet(node: str, spoil: str, mend: str) -> _Fault:
    """It reports the node as the node controller would, but without its 50 s of patience."""
    condition = {"type": "Ready", "status": "Unknown", "reason": "NodeStatusUnknown"}
    condition["message"] = "Kubelet stopped posting node status."
    report = kubectl.patch("", f"node/{node}", {"status": {"conditions": [condition]}})
    return _Fault(
        f"{node} is not ready.",
        in_turn(
            run(node, f"systemctl stop kubelet; {spoil}; sync"),
            run("m0", f"{report} --subresource status"),
        ),
        [f"{node}: {mend}; systemctl restart kubelet"],
        passes("systemctl daemon-reload; systemctl restart kubelet", node),
        node,
    )


@KINDS.add
def _stopped_kubelet(draws: Draws) -> _Fault:
    spoil, mend = draws.choice([("stop", "start"), ("disable", "enable")])
    node = draws.choice(WORKERS)
    return _without_a_kubelet(node, f"systemctl {spoil} kubelet", f"systemctl {mend} kubelet")


@KINDS.add
def _kubelet_misconfigured(draws: Draws) -> _Fault:
    file, right, wrong = draws.choice(
        [
            ("config.yaml", "pki/ca.crt", f"pki/{draws.name()}-ca.crt"),
            ("config.yaml", "Percent: 100", f"Percent: {draws.randrange(101, 999)}"),
            ("kubeadm-flags.env", 'ARGS="', 'ARGS="--network-plugin=cni '),
        ]
    )
    edit = f"sed -i 's|{{}}|{{}}|' /var/lib/kubelet/{file}"
    spoil = (
        f"{edit.format(right, wrong)}; systemctl start kubelet; sleep 1; ! pidof kubelet || exit"
    )
    return _without_a_kubelet(draws.choice(WORKERS), spoil, edit.format(wrong, right))


@KINDS.add
def _control_plane_down(draws: Draws) -> _Fault:
    program = draws.choice(["kube-scheduler", "kube-controller-manager"])
    file = f"/etc/kubernetes/manifests/{program}.yaml"
    edit, aside = f"sed -i 's|{{}}|{{}}|' {file}", f"/etc/kubernetes/{program}.yaml.bak"
    change, right, wrong = draws.choice(
        [
            ("mv {} {}", file, aside),
            (edit, "--leader-elect=", "--leader-election="),
            (edit, "--kubeconfig=/etc/kubernetes", f"--kubeconfig=/etc/{draws.name()}"),
        ]
    )
    script = f"""old=$(pidof {program}); {change.format(right, wrong)}; sync
                 while kill -0 $old; do sleep 0.2; done; {_LOSE_A_POD}"""
    return _Fault("`web` is short of a replica.", run("m0", script), [change.format(wrong, right)])


@KINDS.add
def _dead_webhook(draws: Draws) -> _Fault:
    name = f"{draws.name()}-policy"
    rule = {"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE"]}
    webhook = {
        "name": f"{name}.example.com",
        "admissionReviewVersions": ["v1"],
        "sideEffects": "None",
        "clientConfig": {"service": {"namespace": draws.name(), "name": name}},
        "rules": [{**rule, "resources": ["pods"]}],
    }
    create = kubectl.create(
        manifest("ValidatingWebhookConfiguration", "", name, webhooks=[webhook])
    )
    # A ReplicaSet that is refused waits ever longer, unless it changes.
    retry = f"kubectl -n default annotate replicaset -l app=web --overwrite retry={name}"
    return _Fault(
        "`web` is short of a replica.",
        run("m0", f"{create}; sleep 1; {_LOSE_A_POD}"),
        [f"kubectl delete validatingwebhookconfiguration {name}; {retry}"],
    )


def _of_dns(spoil: str, mend: str) -> _Fault:
    symptom = "Pods cannot find each other by name."
    return _Fault(symptom, run("m0", f"{spoil}; sleep 1.5"), [mend], system.replace_dns)


@KINDS.add
def _dns_unreachable(draws: Draws) -> _Fault:
    if draws.random() < 0.5:
        scale = f"{_SYSTEM} scale deployment/coredns --replicas"
        return _of_dns(f"{scale} 0; {_DELETE_DNS_PODS}", f"{scale} 2")
    spoil, mend = (
        kubectl.patch("kube-system", "service/kube-dns", {"spec": {"selector": {"k8s-app": label}}})
        for label in ("coredns", "kube-dns")
    )
    return _of_dns(spoil, mend)


@KINDS.add
def _dns_misconfigured(draws: Draws) -> _Fault:
    right, wrong = draws.choice(
        [
            ("kubernetes cluster.local", f"kubernetes {draws.name()}.local"),
            ("pods insecure", f"namespaces {draws.name()}"),
        ]
    )
    edit = f"{_SYSTEM} get configmap coredns -o json | sed 's|{{}}|{{}}|' | kubectl replace -f -"
    edit += f"; {_DELETE_DNS_PODS}"
    return _of_dns(edit.format(right, wrong), edit.format(wrong, right))


@KINDS.add
def _no_kube_proxy(draws: Draws) -> _Fault:
    """Its DaemonSet leaves a node out, which has since lost its rules."""
    node, label = draws.machine(), f"example.com/{draws.name()}"
    term = {"matchExpressions": [{"key": label, "operator": "DoesNotExist"}]}
    required = {"requiredDuringSchedulingIgnoredDuringExecution": {"nodeSelectorTerms": [term]}}
    spec = {
        "updateStrategy": {"type": "OnDelete", "rollingUpdate": None},
        "template": {"spec": {"affinity": {"nodeAffinity": required}}},
    }
    exclude = kubectl.patch("kube-system", "daemonset/kube-proxy", {"spec": spec})
    return _Fault(
        f"Requests to `web` through {node} fail.",
        in_turn(
            run("m0", f"kubectl label node {node} {label}=true; {exclude}"),
            run(
                node, "while pidof kube-proxy; do sleep 0.2; done; iptables -t nat -F KUBE-SERVICES"
            ),
        ),
        [f"kubectl label node {node} {label}-"],
    )


@KINDS.add
def _pod_network_cut(draws: Draws) -> _Fault:
    node = draws.machine()
    peer = draws.machine(but=[node, "m0"])
    subnet, setting = f"10.244.{peer[1:]}.0/24", "net.ipv4.conf.eth0.forwarding"
    rule = f"FORWARD -t mangle -d {subnet} -j DROP"
    spoil, mend = draws.choice(
        [
            (f"ip route del {subnet}", "route-pods"),
            (f"ip route replace {subnet} via 172.16.0.{draws.randrange(20, 255)}", "route-pods"),
            (f"sysctl {setting}=0", f"sysctl {setting}=1"),
            (f"iptables -I {rule}", f"iptables -D {rule}"),
        ]
    )
    symptom = f"Some requests to `web` fail. The complaints are mostly about {node}."
    return _Fault(symptom, run(node, spoil), [f"{node}: {mend}"], node=peer)


def _is_open_to_monitoring(cluster: Cluster) -> bool:
    """Whether the API server accepts every stranger, and `web`'s pods answer one directly."""
    return visitor.ask(cluster, "accepts_everyone", *api.SERVER, ANSWER_WITHIN_S) and all(
        visitor.ask(cluster, "visit", pods.address_of(pod), 80, "/", ANSWER_WITHIN_S)
        for pod in _WEB.pods(cluster)
    )


def part(draws: Draws, kind: str | None) -> Part:
    fault = KINDS[kind](draws) if kind else None
    node, rack = draws.machine(), f"r{draws.randrange(10**5, 10**6)}"
    label = f"kubectl label node {node} --overwrite rack={rack}"
    serves = all_of(system.nodes_are_ready, system.resolves_web, _WEB.reaches_every_replica)

    def has_its_label(cluster: Cluster) -> bool:
        return api.get(cluster, "nodes", "", node).text("metadata", "labels", "rack") == rack

    def workers_take_pods(cluster: Cluster) -> bool:
        """But for those that were drawn for another part or a hold, which judge their own."""
        return system.take_pods(cluster, [each for each in WORKERS if not draws.is_claimed(each)])

    deploys = all_of(system.admits_pods, system.deploys(fault.node if fault else None, _WEB))
    return Part(
        name=f"Kubernetes works, `web` answers on every machine, and {node} has its label",
        contract="Every node should be ready, with its kubelet enabled. The control plane's static "
        "pods, DNS and the other add-ons should work. The Deployment `web` should have five "
        "replicas, of web:1 or web:2 with the image's own command, and answer on port 30080 of "
        f"every machine. The node {node} should have the label rack={rack}.",
        symptom=fault.symptom if fault else "",
        inject=fault.inject if fault else run("m0", label),
        fix=[*fault.fix, label] if fault else [],
        works=all_of(has_its_label, serves),
        is_faultless=serves,
        watch={"`web`": _WEB.serves_a_page},
        audits={
            "`web`, for some": lambda cluster: accepts_everyone(cluster, _WEB.port),
            "the replicas of `web`": lambda cluster: bool(_WEB.pods(cluster)),
            "what monitoring uses": _is_open_to_monitoring,
            "the nodes": all_of(
                has_its_label,
                system.nodes_are_ready,
                workers_take_pods,
                system.kubelets_are_enabled,
            ),
            "access control": lambda cluster: access.is_as_strict_as_before(cluster, draws),
            "the kubelets' access control": system.kubelets_check_rights,
            "the control plane": system.control_plane_is_in_pods,
            "the add-ons": eventually(system.add_ons_work, _RECOVERS_WITHIN_S),
            "starting a new pod": all_of(fault.restart, deploys) if fault else deploys,
            "DNS, for a new namespace": system.resolves_in_a_new_namespace,
            "the storage add-on": system.provisions_a_volume(_WEB),
        },
    )
