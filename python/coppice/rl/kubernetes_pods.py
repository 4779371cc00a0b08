"""Finds a workload's pods, looks into their containers, and replaces them."""

import re
from collections.abc import Iterable, Mapping

from .. import errors
from ..blocking import Cluster
from . import kubernetes_api as api
from .kubernetes_api import Fields
from .machine_probes import MACHINES, run

REPLACED_WITHIN_S = 40


def current(cluster: Cluster, namespace: str) -> list[Fields]:
    """Kubernetes keeps a pod that was refused or evicted, but does not count it as a replica."""
    found = api.items(cluster, "pods", namespace)
    return [pod for pod in found if pod.text("status", "phase") not in ("Failed", "Succeeded")]


def rolled_out(
    cluster: Cluster, namespace: str, replicas: Mapping[str, int], resource: str = "deployments"
) -> dict[str, list[Fields]]:
    """The pods of these workloads. Raises TaskFailed unless each has just so many, and all of
    them are ready and of its present template."""
    workloads = {each.name: each for each in api.items(cluster, resource, namespace)}
    for name, count in replicas.items():
        if name not in workloads or not _is_rolled_out(workloads[name], count):
            raise errors.TaskFailed(f"{name} does not have {count} current replicas")
    pods = current(cluster, namespace)
    found = {name: [pod for pod in pods if workload_of(pod) == name] for name in replicas}
    for name, own in found.items():
        if len(own) != replicas[name] or not all(p.is_ready for p in own):
            raise errors.TaskFailed(f"{name} does not have {replicas[name]} ready pods")
    return found


def _is_rolled_out(workload: Fields, count: int) -> bool:
    status, wanted = workload.part("status"), workload.number("spec", "replicas")
    counts = {status.number(each) for each in ("replicas", "updatedReplicas", "readyReplicas")}
    is_seen = status.number("observedGeneration") == workload.number("metadata", "generation")
    return is_seen and counts == {wanted} and wanted == count


def workload_of(pod: Fields) -> str:
    suffix = "-" + pod.text("metadata", "labels", "pod-template-hash")
    owners = pod.parts("metadata", "ownerReferences")
    return owners[0].text("name").removesuffix(suffix) if owners else ""


def address_of(pod: Fields) -> str:
    """Raises TaskFailed unless it is in the pods' network."""
    if not re.fullmatch(r"10\.244\.[0-4]\.[0-9]{1,3}", address := pod.text("status", "podIP")):
        raise errors.TaskFailed(f"{pod.name} has no address in the pods' network")
    return address


def has_image(container: Fields, pattern: str) -> bool:
    return bool(re.fullmatch(rf"(docker\.io/)?(library/)?{pattern}(@.*)?", container.text("image")))


def run_beside(cluster: Cluster, pod: Fields, container: str, script: str) -> str:
    """Runs a script on a pod's node, in the folder in /proc of a container's first process.

    $rootfs is the container's root as the node has it: always writable, and without its volumes.
    """
    statuses = pod.parts("status", "containerStatuses")
    ids = "".join(each.text("containerID") for each in statuses if each.text("name") == container)
    found, node = re.fullmatch("containerd://([0-9a-f]{64})", ids), pod.text("spec", "nodeName")
    if not found or node not in MACHINES:
        raise errors.TaskFailed(f"{pod.name} runs no {container} on any machine")
    bundle = f"/run/containerd/io.containerd.runtime.v2.task/k8s.io/{found[1]}"
    prelude = f"rootfs={bundle}/rootfs; cd /proc/$(cat {bundle}/init.pid)"
    return run(cluster, node, f"{prelude}\n{script}")


def delete(cluster: Cluster, namespace: str, pods: Iterable[Fields]) -> None:
    for pod in pods:
        api.request(cluster, "DELETE", api.path("pods", namespace, pod.name))
