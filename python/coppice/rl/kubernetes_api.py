"""Kubernetes's API, for a client on the judge's machine whose rights no RBAC object can revoke."""

from __future__ import annotations

import json
import re
from collections.abc import Iterable, Mapping

from .. import errors
from ..blocking import Cluster
from . import guest_json, visitor
from .judge_machine import JUDGE
from .machine_probes import MACHINES, address

WORKERS = MACHINES[1:]
SERVER = address("m0"), 6443

_LIMIT_S = 3
_PATH = re.compile("[-./?=A-Za-z0-9]{1,126}")
_FIRST_REVISION = "/run/first-revision"
_GROUPS = {
    **dict.fromkeys(["clusterrolebindings", "rolebindings"], "rbac.authorization.k8s.io"),
    **dict.fromkeys(["clusterroles", "roles"], "rbac.authorization.k8s.io"),
    "cronjobs": "batch",
    "ingressclasses": "networking.k8s.io",
    "storageclasses": "storage.k8s.io",
    **dict.fromkeys(["daemonsets", "deployments", "statefulsets"], "apps"),
    **dict.fromkeys(["selfsubjectrulesreviews", "subjectaccessreviews"], "authorization.k8s.io"),
}


class Fields:
    """JSON that a guest wrote. A field that is absent, or of another type, reads as empty."""

    def __init__(self, value: object) -> None:
        self.value = value

    def part(self, *path: str) -> Fields:
        value = self.value
        for name in path:
            value = value.get(name) if isinstance(value, dict) else None
        return Fields(value)

    def parts(self, *path: str) -> list[Fields]:
        value = self.part(*path).value
        return [Fields(each) for each in value] if isinstance(value, list) else []

    def text(self, *path: str) -> str:
        value = self.part(*path).value
        return value if isinstance(value, str) else ""

    def texts(self, *path: str) -> list[str]:
        return [each.text() for each in self.parts(*path)]

    def number(self, *path: str) -> int:
        """True is 1."""
        value = self.part(*path).value
        return value if isinstance(value, int) else 0

    @property
    def name(self) -> str:
        return self.text("metadata", "name")

    @property
    def is_ready(self) -> bool:
        """Of a pod or a node."""
        conditions = self.parts("status", "conditions")
        return any((c.text("type"), c.text("status")) == ("Ready", "True") for c in conditions)

    @property
    def is_deleted(self) -> bool:
        return bool(self.text("metadata", "deletionTimestamp"))


def set_up(cluster: Cluster) -> None:
    """Gives the judge's machine its certificate, routes to pods and Services, and a note of etcd's
    revision, for `changed`."""
    listed = cluster["m0"].exec(["kubectl", "get", "--raw", path("namespaces")]).check().stdout
    cluster[JUDGE].write(_FIRST_REVISION, json.loads(listed)["metadata"]["resourceVersion"])
    routes = [f"10.244.{n}.0/24 via {address(machine)}" for n, machine in enumerate(MACHINES)]
    routes.append(f"10.96.0.0/12 via {address('m0')}")
    script = """for part in certificate key; do
                  sed -n "s/.*client-$part-data: //p" /etc/kubernetes/super-admin.conf |
                    base64 -d >/run/kubernetes.$part
                done"""
    script += "".join(f"\n/usr/bin/ip route add {route}" for route in routes)
    cluster[JUDGE].exec(["sh", "-ec", script]).check()
    files = "/etc/kubernetes/pki/ca.crt", "/run/kubernetes.certificate", "/run/kubernetes.key"
    visitor.ask(cluster, "add_identity", "kubernetes", *files)


def path(resource: str, namespace: str = "", name: str = "") -> str:
    root = f"/apis/{_GROUPS[resource]}/v1" if resource in _GROUPS else "/api/v1"
    return "/".join(filter(None, [root, namespace and f"namespaces/{namespace}", resource, name]))


def request_text(
    cluster: Cluster, method: str, to: str, body: Mapping[str, object] | None = None, user: str = ""
) -> str:
    """The answer's body. `user` is one to impersonate."""
    if not _PATH.fullmatch(to):  # It may hold a name that a guest chose.
        raise errors.TaskFailed(f"the judge cannot ask for {to[:200]!r}")
    headers = {":method": method, ":path": to, "content-type": "application/json"}
    if user:
        headers["impersonate-user"] = user
    sent = json.dumps(body) if body else ""
    return str(visitor.ask(cluster, "request", "kubernetes", *SERVER, headers, sent, _LIMIT_S))


def request(
    cluster: Cluster, method: str, to: str, body: Mapping[str, object] | None = None, user: str = ""
) -> Fields:
    """Raises TaskFailed if it is refused."""
    answer = Fields(guest_json.parse(request_text(cluster, method, to, body, user)))
    if answer.text("status") == "Failure":
        raise errors.TaskFailed(f"{method} {to} was refused: {answer.text('message')}")
    return answer


def get(cluster: Cluster, resource: str, namespace: str, name: str) -> Fields:
    """One that is being deleted counts as gone, and raises TaskFailed."""
    found = request(cluster, "GET", path(resource, namespace, name))
    if found.is_deleted:
        raise errors.TaskFailed(f"{resource}/{name} is being deleted")
    return found


def items(cluster: Cluster, resource: str, namespace: str = "") -> list[Fields]:
    """But for those that are being deleted."""
    found = request(cluster, "GET", path(resource, namespace)).parts("items")
    return [each for each in found if not each.is_deleted]


def changed(cluster: Cluster, objects: Iterable[Fields]) -> list[Fields]:
    """Those that have been made or changed since `set_up`."""
    first = int(cluster[JUDGE].read(_FIRST_REVISION))

    def is_old(revision: str) -> bool:
        return bool(re.fullmatch("[0-9]{1,18}", revision)) and int(revision) <= first

    return [each for each in objects if not is_old(each.text("metadata", "resourceVersion"))]
