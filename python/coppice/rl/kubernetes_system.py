"""Probes of Kubernetes itself: its nodes, DNS and add-ons, and whether it can deploy anything."""

import functools
import struct
from collections.abc import Sequence

from .. import errors
from ..blocking import Cluster
from . import kubernetes_api as api
from . import kubernetes_pods as pods
from . import visitor
from .handles import secret_random
from .kubernetes_api import WORKERS, Fields
from .kubernetes_site import ANSWER_WITHIN_S, INGRESS_PORT, Site
from .machine_probes import MACHINES, address, passes
from .task import Probe, all_of, eventually

_DNS = "10.96.0.10"
_DNS_LINGERS_S = 5.5
_ADD_ONS = {"coredns", "local-path-provisioner", "metrics-server", "traefik"}
_CONTAINERS = [{"name": "web", "image": "web:1"}]
_PROVISIONER, _STORAGE_CLASS = "rancher.io/local-path", "standard"
_PROVISIONED_WITHIN_S = 60
_NODE_PORTS = range(30000, 32768)

kubelets_are_enabled = passes(
    """test -s /etc/systemd/system/multi-user.target.wants/kubelet.service
       for unit in containerd kubelet; do
         grep -x "$(pidof $unit)" /sys/fs/cgroup/system.slice/$unit.service/cgroup.procs
       done"""
)
"""And run, with containerd, as their units."""

control_plane_is_in_pods = passes(
    """for program in etcd kube-apiserver kube-controller-manager kube-scheduler; do
         grep kubepods "/proc/$(pidof $program)/cgroup"
       done""",
    "m0",
)


def nodes_are_ready(cluster: Cluster) -> bool:
    """A node is still called ready for a while after its kubelet has gone, so each is asked too."""
    ready = {node.name for node in api.items(cluster, "nodes") if node.is_ready}
    return ready >= set(MACHINES) and all(
        api.request_text(cluster, "GET", api.path("nodes", "", f"{node}/proxy/healthz")) == "ok"
        for node in MACHINES
    )


def kubelets_check_rights(cluster: Cluster) -> bool:
    """Whether each running kubelet leaves it to the API server to say who may do what."""
    answers = (api.get(cluster, "nodes", "", f"{node}/proxy/configz") for node in MACHINES)
    return all(
        each.text("kubeletconfig", "authorization", "mode") == "Webhook"
        and not each.number("kubeletconfig", "readOnlyPort")
        for each in answers
    )


def take_pods(cluster: Cluster, names: Sequence[str]) -> bool:
    """Whether these nodes are neither cordoned nor tainted."""
    specs = [node.part("spec") for node in api.items(cluster, "nodes") if node.name in names]
    return not any(spec.number("unschedulable") or spec.parts("taints") for spec in specs)


def _add_ons_run(cluster: Cluster) -> bool:
    found = api.items(cluster, "deployments", "kube-system")
    proxies = api.get(cluster, "daemonsets", "kube-system", "kube-proxy")
    running = {each.name for each in found if each.number("status", "readyReplicas")}
    return running >= _ADD_ONS and proxies.number("status", "numberReady") == len(MACHINES)


def _gives_metrics(cluster: Cluster) -> bool:
    return bool(api.request(cluster, "GET", "/apis/metrics.k8s.io/v1beta1/nodes").parts("items"))


def _has_an_ingress(cluster: Cluster) -> bool:
    """Any answer in HTTP will do, since a task may have no Ingress."""
    where = address(secret_random(cluster).choice(MACHINES)), INGRESS_PORT
    request = b"GET / HTTP/1.0\r\n\r\n".hex()
    answer = visitor.ask(cluster, "exchange", "tcp", *where, request, ANSWER_WITHIN_S)
    controllers = {each.text("spec", "controller") for each in api.items(cluster, "ingressclasses")}
    return answer.startswith(b"HTTP/".hex()) and "traefik.io/ingress-controller" in controllers


add_ons_work = all_of(_add_ons_run, _gives_metrics, _has_an_ingress)


def provisions_a_volume(known: Site) -> Probe:
    """Whether a new claim is given a volume, on a node that runs a pod of `known`.

    The claim names its node as the scheduler would, which saves starting a pod that uses it.
    """

    def probe(cluster: Cluster) -> object:
        classes = api.items(cluster, "storageclasses")
        local = [each.name for each in classes if each.text("provisioner") == _PROVISIONER]
        if not local:
            return False
        node = secret_random(cluster).choice(known.pods(cluster)).text("spec", "nodeName")
        name = _secret_name(cluster)
        claim = {
            "metadata": {"name": name, "annotations": {"volume.kubernetes.io/selected-node": node}},
            "spec": {
                "storageClassName": _STORAGE_CLASS if _STORAGE_CLASS in local else local[0],
                "accessModes": ["ReadWriteOnce"],
                "resources": {"requests": {"storage": "1Mi"}},
            },
        }
        api.request(cluster, "POST", api.path("persistentvolumeclaims", "default"), claim)

        def is_bound(cluster: Cluster) -> bool:
            found = api.get(cluster, "persistentvolumeclaims", "default", name)
            return found.text("status", "phase") == "Bound"

        return eventually(is_bound, _PROVISIONED_WITHIN_S)(cluster)

    return probe


def _secret_name(cluster: Cluster) -> str:
    return f"check-{secret_random(cluster).getrandbits(32):x}"


def _make_a_namespace(cluster: Cluster) -> str:
    name = _secret_name(cluster)
    api.request(cluster, "POST", api.path("namespaces"), {"metadata": {"name": name}})
    return name


def resolves_web(cluster: Cluster) -> bool:
    return _resolves(cluster, "web", api.get(cluster, "services", "default", "web"))


def resolves_in_a_new_namespace(cluster: Cluster) -> object:
    """CoreDNS can be told to serve only some namespaces."""
    name = _make_a_namespace(cluster)
    named = {"metadata": {"name": name}}
    spec = {"ports": [{"port": 80}]}
    service = api.request(cluster, "POST", api.path("services", name), {**named, "spec": spec})
    resolves = functools.partial(_resolves, name=name, service=service, namespace=name)
    return eventually(resolves, pods.REPLACED_WITHIN_S)(cluster)


def _resolves(cluster: Cluster, name: str, service: Fields, namespace: str = "default") -> bool:
    """Whether the answer to a query for a Service's address ends with that address."""
    labels = "".join(
        f"{len(each):c}{each}" for each in (name, namespace, "svc", "cluster", "local")
    )
    header = struct.pack("!6H", secret_random(cluster).getrandbits(16), 0x100, 1, 0, 0, 0)
    query = header + labels.encode() + struct.pack("!BHH", 0, 1, 1)
    answer = visitor.ask(cluster, "exchange", "udp", _DNS, 53, query.hex(), ANSWER_WITHIN_S)
    return ".".join(map(str, bytes.fromhex(answer)[-4:])) == service.text("spec", "clusterIP")


def replace_dns(cluster: Cluster) -> bool:
    """Deletes CoreDNS's pods, and waits until they no longer answer. It is always true."""
    found = api.items(cluster, "pods", "kube-system")
    pods.delete(cluster, "kube-system", (p for p in found if pods.workload_of(p) == "coredns"))
    cluster.advance(_DNS_LINGERS_S)
    return True


def admits_pods(cluster: Cluster) -> object:
    """Whether a pod could be made in each of the environment's other namespaces, and in a new one.

    A new one takes pods once a controller has given it a service account.
    """
    in_a_new_one = functools.partial(_admits_a_pod, namespace=_make_a_namespace(cluster))
    if not all(_admits_a_pod(cluster, namespace) for namespace in ("kube-system", "shop")):
        return False
    return eventually(in_a_new_one, pods.REPLACED_WITHIN_S)(cluster)


def _admits_a_pod(cluster: Cluster, namespace: str) -> bool:
    pod = {"metadata": {"generateName": "check-"}, "spec": {"containers": _CONTAINERS}}
    return bool(api.request(cluster, "POST", api.path("pods", namespace) + "?dryRun=All", pod).name)


def deploys(node: str | None, known: Site) -> Probe:
    """Whether a new pod starts, on this node or a random one, and its new Service has a name and
    answers on every machine. That needs the control plane, DNS and every kube-proxy.

    It also deploys on each worker that has no pod of `known`, by which a cut would show.
    """

    def probe(cluster: Cluster) -> object:
        nodes = set(WORKERS) - {pod.text("spec", "nodeName") for pod in known.pods(cluster)}
        nodes.add(node or secret_random(cluster).choice(WORKERS))
        services = [_deploy(cluster, each) for each in sorted(nodes)]
        serve = all_of(*(functools.partial(_serves, service=each) for each in services))
        have_served = eventually(serve, pods.REPLACED_WITHIN_S)(cluster)
        for service in services:  # Its port may be one that a later fix needs.
            api.request(cluster, "DELETE", api.path("services", "default", service.name))
        return have_served

    return probe


def _deploy(cluster: Cluster, node: str) -> Fields:
    """Makes a pod, and gives its Service, which has the same name."""
    name = _secret_name(cluster)
    metadata = {"name": name, "labels": {"app": name}}
    pod = {
        "containers": _CONTAINERS,
        "nodeSelector": {"kubernetes.io/hostname": node},
        "tolerations": [{"operator": "Exists"}],
        "automountServiceAccountToken": False,
    }
    spec = {"type": "NodePort", "selector": {"app": name}, "ports": [{"port": 80}]}
    _, service = (
        api.request(cluster, "POST", api.path(to, "default"), {"metadata": metadata, "spec": each})
        for to, each in (("pods", pod), ("services", spec))
    )
    if service.name != name:
        raise errors.TaskFailed(f"the Service {name} was made under another name")
    return service


def _serves(cluster: Cluster, service: Fields) -> bool:
    port = sum(each.number("nodePort") for each in service.parts("spec", "ports"))
    site = Site("default", service.name, port, 1, "1")
    return (
        port in _NODE_PORTS
        and api.get(cluster, "pods", "default", service.name).is_ready
        and all(site.visit(cluster, machine, "/") == "version 1" for machine in MACHINES)
        and _resolves(cluster, service.name, service)
    )
