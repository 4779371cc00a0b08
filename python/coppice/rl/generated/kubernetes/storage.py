"""An application that serves a file from a persistent volume, and what can keep it from that."""

from collections.abc import Callable
from dataclasses import replace

from ....blocking import Cluster
from ... import kubernetes_api as api
from ... import machine_probes as probes
from ...handles import secret_random
from ..parts import Draws, Kinds, Part, in_turn, run
from . import app, kubectl
from .app import App, Fault
from .kubectl import Manifest, manifest


class Volume:
    """Adds a local volume and its claim to an application. A fault changes the parts."""

    def __init__(self, it: App, draws: Draws) -> None:
        self.app, self.machine = it, it.confine(draws)
        self.name, self.folder = f"{it.name}-data", f"/srv/{it.name}-data"
        self.file, self.content = f"{draws.name()}.csv", draws.token()
        both = {"accessModes": ["ReadWriteOnce"], "storageClassName": "local"}
        node = {"key": "kubernetes.io/hostname", "operator": "In", "values": [self.machine]}
        self.spec: Manifest = {
            **both,
            "capacity": {"storage": "1Gi"},
            "local": {"path": self.folder},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [node]}]}},
        }
        self.claim: Manifest = {**both, "resources": {"requests": {"storage": "1Gi"}}}
        self.source = {"claimName": it.name}
        self.is_bound = it.kubectl(f"get pvc {it.name} | grep -w Bound")
        self.mount = {"name": "data", "mountPath": "/www/data"}
        self.claim_manifest = it.manifest("PersistentVolumeClaim", spec=self.claim)
        it.others += [manifest("PersistentVolume", "", self.name, spec=self.spec)]
        it.others += [self.claim_manifest]
        it.pod["volumes"] = [{"name": "data", "persistentVolumeClaim": self.source}]
        it.container["volumeMounts"] = [self.mount]

    def fill(self) -> str:
        return f"mkdir {self.folder}; echo {self.content} >{self.folder}/{self.file}; sync"

    def is_served(self, cluster: Cluster) -> bool:
        """It must also give a file that this has just made, so a copy will not do."""
        api.get(cluster, "persistentvolumes", "", self.name)
        secret = f"{secret_random(cluster).getrandbits(64):x}"
        script = (
            f"cd {self.folder}; test $(stat -c %d .) = $(stat -c %d /); cp {self.file} {secret}"
        )
        probes.run(cluster, self.machine, script)
        site, files = app.site(self.app), [self.file, secret] * (4 * self.app.replicas - 3)
        return all(site.visit(cluster, "m0", f"/data/{each}") == self.content for each in files)


KINDS: Kinds[Callable[[Volume, Draws], Fault]] = Kinds()


@KINDS.add
def _unbound_claim(it: Volume, draws: Draws) -> Fault:
    """What a claim asks for cannot be changed, so the fix replaces it."""
    fix = f"{it.is_bound} || {kubectl.create(it.claim_manifest, verb='replace --force')}"
    changes: list[Manifest] = [
        {"storageClassName": draws.choice(["fast", "gp3", "local-ssd"])},
        {"accessModes": ["ReadWriteMany"]},
        {"resources": {"requests": {"storage": f"{draws.randrange(2, 100)}Gi"}}},
    ]
    it.claim |= draws.choice(changes)
    return Fault([fix])


@KINDS.add
def _released_volume(it: Volume, draws: Draws) -> Fault:
    """It is still reserved for a claim that has been deleted."""
    uid = f"{draws.token()[:8]}-0000-4000-8000-{draws.token()[:12]}"
    it.spec["claimRef"] = {"namespace": it.app.namespace, "name": draws.name(), "uid": uid}
    claim = {"name": it.app.name, "uid": None}
    reserve = kubectl.patch("", f"pv/{it.name}", {"spec": {"claimRef": claim}})
    return Fault([f"{it.is_bound} || {reserve}"])


@KINDS.add
def _wrong_mount(it: Volume, draws: Draws) -> Fault:
    mounts = [it.mount, {"$patch": "replace"}]
    fix = it.app.patch_pod(
        volumes=it.app.pod["volumes"], containers=[{"name": "server", "volumeMounts": mounts}]
    )
    other = draws.name()
    if wrong := draws.choice([{"mountPath": f"/www/{other}"}, {"subPath": other}, None]):
        it.mount |= wrong
        return Fault([fix], running=it.app.replicas)
    it.source["claimName"] = other
    return Fault([fix])


def part(draws: Draws, kind: str | None) -> Part:
    it = Volume(App(draws), draws)
    fault = KINDS[kind](it, draws) if kind else None
    more = f" Under /data it should serve the volume `{it.name}`, which has the only {it.file}."
    made = app.part(it.app, draws, fault, more, it.is_served)
    return replace(made, inject=in_turn(run(it.machine, it.fill()), made.inject))
