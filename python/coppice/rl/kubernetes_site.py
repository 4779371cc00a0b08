"""Probes of a Deployment of the image `web`, from the judge's machine, as a customer finds it."""

import re
from collections.abc import Sequence
from dataclasses import dataclass

from .. import errors
from ..blocking import Cluster
from . import kubernetes_pods as pods
from . import visitor
from .handles import secret_random
from .kubernetes_api import Fields
from .machine_probes import MACHINES, address

ANSWER_WITHIN_S = 1
INGRESS_PORT = 32080


@dataclass(frozen=True)
class Site:
    """What it should be."""

    namespace: str
    name: str
    port: int
    replicas: int
    versions: str
    """A pattern for its image's tag, which its front page gives too."""
    variables: Sequence[str] = ()
    """Each is NAME=VALUE, which its server must have."""
    machine: str | None = None
    """The only one on which it may run."""
    host: str = ""
    """The name that customers ask for, if they come through the ingress."""

    def visit(self, cluster: Cluster, machine: str, path: str) -> str:
        where = address(machine), self.port, path
        page: str = visitor.ask(cluster, "visit", *where, ANSWER_WITHIN_S, self.host)[0]
        return page

    def serves_a_page(self, cluster: Cluster) -> bool:
        """A cheap probe, to watch with: whether a random machine gives the front page."""
        page = self.visit(cluster, secret_random(cluster).choice(MACHINES), "/")
        return bool(re.fullmatch(f"version {self.versions}", page))

    def pods(self, cluster: Cluster) -> list[Fields]:
        """Raises TaskFailed unless it has its replicas, ready and of its present template."""
        return pods.rolled_out(cluster, self.namespace, {self.name: self.replicas})[self.name]

    def reaches_every_replica(self, cluster: Cluster) -> bool:
        """Through each machine. Each replica must give a page that this has just written into it,
        so a stand-in will not do."""
        replicas = self.pods(cluster)
        if not self.serves_a_page(cluster):
            return False
        page = f"{secret_random(cluster).getrandbits(64):x}"
        marks = [self._mark(cluster, pod, page) for pod in replicas]
        asked = self.port, f"/{page}", ANSWER_WITHIN_S, self.host, marks
        return all(visitor.ask(cluster, "sees_all", address(each), *asked) for each in MACHINES)

    def _mark(self, cluster: Cluster, pod: Fields, page: str) -> str:
        """Writes a secret into a pod that is as it should be. Otherwise raises TaskFailed."""
        servers = [each for each in pod.parts("spec", "containers") if self._is_its_server(each)]
        if not servers or self.machine not in (None, pod.text("spec", "nodeName")):
            raise errors.TaskFailed(f"{pod.name} is not as {self.name} should be")
        mark = f"{secret_random(cluster).getrandbits(64):x}"
        script = [
            *(f"tr '\\0' '\\n' <environ | grep -Fx {each}" for each in self.variables),
            f"grep -x 'version {self.versions}' root/www/index.html",
            f"echo {mark} >$rootfs/www/{page}",
        ]
        pods.run_beside(cluster, pod, servers[0].text("name"), "\n".join(script))
        return mark

    def _is_its_server(self, container: Fields) -> bool:
        return pods.has_image(container, f"web:{self.versions}") and not (
            container.parts("command") or container.parts("args")
        )


def accepts_everyone(cluster: Cluster, port: int) -> bool:
    """Whether each machine takes a connection from every customer's address."""
    return all(
        visitor.ask(cluster, "accepts_everyone", address(machine), port, ANSWER_WITHIN_S)
        for machine in MACHINES
    )
