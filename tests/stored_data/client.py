"""client.py STEP FOLDER: one step of a user's program, on the fleet in FOLDER/fleet.

It prints what it was told, as JSON. Each release runs it with its own Python package, so it uses
only what all of them have.
"""

import hashlib
import json
import random
import sys
from dataclasses import asdict
from pathlib import Path
from typing import Any

import coppice

ENVIRONMENT = Path(__file__).parent / "tiny"
# Too large for the journal, so it goes to the store. It repeats, so that an archive stays small.
LARGE_FILE = random.Random(0).randbytes(1009) * 90
TTL_S = 1800


def version_of(cluster: coppice.Cluster) -> int:
    return getattr(cluster, "machine_version", 2)


def named(fleet: coppice.Fleet, family: str, role: str) -> coppice.Cluster:
    [cluster] = fleet.list({"family": family, "role": role})
    return cluster


def families(fleet: coppice.Fleet) -> list[str]:
    return [root.labels["family"] for root in fleet.list({"role": "root"})]


def told(result: coppice.Result) -> list[object]:
    return [result.exit_code, result.stdout, result.stderr, result.timed_out, result.ended_ns]


def requests_with_ids(root: coppice.Cluster, family: str) -> dict[str, object]:
    """Sent a second time, these must get their first answers and change nothing."""
    labels = {"family": family, "role": "winner"}
    group = root.fork(3, labels=labels, request_id=f"{family} fork")
    results = group.exec("rollout", request_id=f"{family} rollout")
    group[0].protect(request_id=f"{family} protect")
    group[0].advance(0.01, request_id=f"{family} advance")
    return {
        "group": [each.id for each in group],
        "results": [told(result) for result in results],
    }


def grow_family(fleet: coppice.Fleet, family: str, exports: Path, **options: Any) -> None:
    """A root, and a descendant in each state that a cluster can be saved in."""

    def fork(parent: coppice.Cluster, role: str, **how: Any) -> coppice.Cluster:
        return parent.fork(1, labels={"family": family, "role": role}, **how)[0]

    labels = {"family": family, "role": "root"}
    root = fleet.create(ENVIRONMENT, "stepped", labels=labels, **options)
    root["m0"].write("/large", LARGE_FILE)
    root["m1"].write("/small", family)
    root.delay("m1", "m2", seconds=0.005)
    root.exec("before the forks")

    for host in fleet.hosts():
        if not host.drained:
            fork(root, f"on {host.name}", hosts=[host.name])["m1"].write("/small", host.name)
    fork(root, "reseeded", reseed=True).exec("after the reseed")
    fork(root, "paused", paused=True)
    fork(root, "mortal", ttl=TTL_S)
    fork(root, "live", clock="live")["m1"].write("/small", "live")
    relabelled = fork(root, "relabelled")
    relabelled.label({"note": "größe = 大", "removed": "soon"})
    relabelled.label({"removed": ""})
    faulty = fork(root, "faulty")
    faulty.partition("m0", "m1")
    faulty.drop("m2", rate=0.5)
    faulty["m0"].reboot()
    faulty["m2"].crash()
    faulty.advance(0.02)

    with root["m2"].start("hold") as process:
        fork(root, "busy")
        root["m2"].exec("release")
        process.wait()

    # Its ancestors are pruned, and had no inputs, so a release that has stubs splices them.
    line = [fork(root, "ancestor")]
    for _ in range(5):
        line.append(fork(line[-1], "ancestor"))
    fork(line[-1], "heir").protect()
    fleet.group(line).prune()

    parent = fork(root, "pruned")
    parent["m1"].write("/small", "from a pruned parent")
    fork(parent, "orphan")
    parent.prune()

    root.export(exports / family)
    fleet.import_(exports / family, "stepped", labels={"family": family, "role": "imported"})


def grow(fleet: coppice.Fleet, folder: Path, release: str, *versions: str) -> None:
    hosts = fleet.hosts()
    (folder / "exports").mkdir(exist_ok=True)
    for version in versions:
        number, _, arch = version.partition("-")
        options: dict[str, object] = {"arch": arch} if arch else {}
        if hasattr(hosts[0], "machine_versions"):
            options["machine_version"] = int(number)
        grow_family(fleet, f"{release}-v{version}", folder / "exports", **options)
    if len(hosts) > 3:
        fleet.drain(hosts[-1].name)


def sprout(fleet: coppice.Fleet, folder: Path) -> None:
    """Clusters that a crash leaves in no checkpoint, so that their inputs must be replayed."""
    for family in families(fleet):
        [late] = named(fleet, family, "root").fork(1, labels={"family": family, "role": "late"})
        late["m0"].write("/large", LARGE_FILE[::-1])
        late.drop("m1", rate=0.3)
        late["m1"].reboot()
        late["m1"].write("/small", "late")
        late.fork(1, reseed=True, labels={"family": family, "role": "later"}).exec("at last")


def work(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    """The last requests before a crash, which a client would send again after it."""
    return {each: requests_with_ids(named(fleet, each, "root"), each) for each in families(fleet)}


def strain(fleet: coppice.Fleet, folder: Path) -> None:
    """Runs a fork of each root, after an input with stdin, until another host has its standby."""

    def standbys_sent() -> int:
        return sum(host.counters.get("standbys_sent", 0) for host in fleet.hosts())

    for family in families(fleet):
        labels = {"family": family, "role": "strained"}
        [cluster] = named(fleet, family, "root").fork(1, labels=labels)
        cluster["m1"].write("/small", "strained")
        cluster["m2"].exec("listen", stdin="only a standby has heard this")
        before = standbys_sent()
        while standbys_sent() == before:
            cluster.advance(10)


def look_at_strained(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    return {each.id: describe(each) for each in fleet.list({"role": "strained"})}


def use_strained(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    return {each.id: future_of(each) for each in fleet.list({"role": "strained"})}


def describe(cluster: coppice.Cluster) -> dict[str, object]:
    names = "parent_id group_id generation clock paused protected quarantined labels".split()
    seen = {name: getattr(cluster, name) for name in names}
    seen["machines"] = [machine.name for machine in cluster.machines]
    seen["machine_version"] = version_of(cluster)
    seen["expires"] = bool(cluster._record.expires_us)
    seen["inputs"] = [
        [each.cluster_id, each.machine, each.kind, asdict(each.moment)]
        for each in cluster.history()
    ]
    if cluster.clock == "stepped":
        seen["digest"] = cluster.digest()
        seen["clock_ns"] = cluster.clock_ns()
        seen["states"] = cluster.status().states
        seen["console"] = cluster["m0"].console()
        names = "source target partitioned delay_ns loss sent delivered in_flight dropped".split()
        seen["links"] = [[getattr(link, name) for name in names] for link in cluster.links()]
    return seen


def look(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    """All that can be seen without changing anything."""
    return {
        "drained": {host.name: host.drained for host in fleet.hosts()},
        "clusters": {cluster.id: describe(cluster) for cluster in fleet.list()},
    }


def files_of(cluster: coppice.Cluster) -> list[object]:
    large = hashlib.sha256(cluster["m0"].read("/large")).hexdigest()
    return [large, cluster["m1"].read("/small").decode()]


def future_of(cluster: coppice.Cluster) -> list[object]:
    """What a fork of a stepped cluster does with fixed inputs."""
    [copy] = cluster.fork(1, labels={"role": "copy"})
    seen = [copy.digest(), *files_of(copy)]
    if copy.status().states["m2"] != "running":
        copy["m2"].reboot()
    seen += [told(result) for result in copy.exec("release")]
    copy.heal()
    copy["m0"].reboot()
    copy.advance(0.02)
    seen += [*files_of(copy), *map(told, copy.exec("at last")), copy.digest()]
    copy.prune()
    return seen


def past_of(cluster: coppice.Cluster) -> str | None:
    """Its digest before the first input of its own, if it has had one."""
    own = [each.moment for each in cluster.history() if each.cluster_id == cluster.id]
    if not own:
        return None
    with cluster.fork(1, at=own[0], labels={"role": "copy"}) as copies:
        return copies[0].digest()


def use(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    """Each cluster's files, future and past. It leaves the clusters as they were."""
    seen: dict[str, object] = {}
    for cluster in fleet.list():
        if cluster.clock == "stepped":
            seen[cluster.id] = [*future_of(cluster), past_of(cluster)]
        else:
            with cluster.fork(1, labels={"role": "copy"}) as copies:
                seen[cluster.id] = files_of(copies[0])
    return {**seen, "problems": fleet.check().problems}


def digests(fleet: coppice.Fleet, folder: Path) -> dict[str, str]:
    return {each.id: each.digest() for each in fleet.list() if each.clock == "stepped"}


def go_on(fleet: coppice.Fleet, folder: Path) -> dict[str, str]:
    """Gives each stepped cluster that is not paused one more input of its own."""
    for cluster in fleet.list():
        if cluster.clock == "stepped" and not cluster.paused:
            cluster.advance(0.02)
            cluster["m1"].write("/small", b"later")
    return digests(fleet, folder)


def compare(fleet: coppice.Fleet, folder: Path) -> list[list[bool]]:
    """Whether each root differs from each, whatever their machine versions."""
    roots = fleet.list({"role": "root"})
    return [[bool(a.diff(b)) for b in roots] for a in roots]


def import_all(fleet: coppice.Fleet, folder: Path) -> dict[str, object]:
    seen: dict[str, object] = {}
    for export in sorted((folder / "exports").iterdir()):
        with fleet.import_(export, "stepped") as cluster:
            seen[export.name] = [version_of(cluster), *future_of(cluster)]
    return seen


if __name__ == "__main__":
    step, folder, *rest = sys.argv[1:]
    with coppice.connect(Path(folder) / "fleet") as fleet:
        print(json.dumps(globals()[step](fleet, Path(folder), *rest)))
