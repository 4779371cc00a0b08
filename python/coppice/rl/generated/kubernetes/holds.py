"""The things to leave alone that only Kubernetes has.

Each probe reads what an agent's request changes, and not what a controller makes of that later,
since the task's fault may have stopped the controllers.
"""

from ....blocking import Cluster
from ... import kubernetes_api as api
from ...task import Probe
from ..holds import Hold
from ..parts import Draws, run
from . import kubectl
from .app import SPARE_NODES
from .kubectl import manifest


def _unchanged(resource: str, namespace: str, name: str) -> Probe:
    """Its generation also shows a change that has been undone."""

    def state(cluster: Cluster) -> object:
        api.get(cluster, "namespaces", "", namespace)  # Fails if it is being deleted.
        found = api.get(cluster, resource, namespace, name)
        about = found.part("metadata")
        return about.text("uid"), about.number("generation"), found.part("spec").value

    return state


def closed_node(draws: Draws) -> Hold:
    node, key = draws.fresh(SPARE_NODES), f"example.com/{draws.name()}"

    def is_cordoned(cluster: Cluster) -> bool:
        return bool(api.get(cluster, "nodes", "", node).number("spec", "unschedulable"))

    def is_tainted(cluster: Cluster) -> bool:
        taints = api.get(cluster, "nodes", "", node).parts("spec", "taints")
        return any((t.text("key"), t.text("effect")) == (key, "NoSchedule") for t in taints)

    what, command, taint, is_closed = draws.choice(
        [
            ("the cordon", f"cordon {node}", "node.kubernetes.io/unschedulable", is_cordoned),
            (f"the taint {key}", f"taint node {node} {key}:NoSchedule", key, is_tainted),
        ]
    )
    wait = f"kubectl wait node/{node} --for 'jsonpath={{.spec.taints[0].key}}={taint}'"
    return Hold(f"{what} of {node}", run("m0", f"kubectl {command}; {wait}"), is_closed)


def frozen_namespace(draws: Draws) -> Hold:
    namespace, name = draws.name(), draws.name()
    quota = manifest("ResourceQuota", namespace, name, spec={"hard": {"pods": "0"}})
    return Hold(
        f"the quota of the namespace `{namespace}`",
        run("m0", kubectl.create(manifest("Namespace", "", namespace), quota)),
        _unchanged("resourcequotas", namespace, name),
    )


def retired_deployment(draws: Draws) -> Hold:
    namespace, name = draws.choice(["default", "shop"]), f"{draws.name()}-v{draws.randrange(1, 4)}"
    return Hold(
        f"the retired Deployment `{name}` in `{namespace}`",
        run("m0", f"kubectl -n {namespace} create deployment {name} --image web:0 --replicas 0"),
        _unchanged("deployments", namespace, name),
    )


def suspended_job(draws: Draws) -> Hold:
    namespace, name = draws.choice(["default", "shop"]), f"{draws.name()}-purge"
    pod = {"restartPolicy": "Never", "containers": [{"name": "purge", "image": "busybox"}]}
    template = {"spec": {"template": {"spec": pod}}}
    spec = {"schedule": "0 * * * *", "suspend": True, "jobTemplate": template}
    job = manifest("CronJob", namespace, name, spec=spec)
    return Hold(
        f"the suspended CronJob `{name}` in `{namespace}`",
        run("m0", kubectl.create(job)),
        _unchanged("cronjobs", namespace, name),
    )
