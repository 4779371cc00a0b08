"""Probes of Docker Swarm and of its `web` service, as a customer would find it."""

import hashlib
import json
import re
from collections.abc import Sequence
from itertools import groupby
from typing import Any

from ..blocking import Cluster
from .swarm_probes import (
    MACHINES,
    STRANGER_COUNT,
    TIMEOUT_S,
    address,
    from_every_stranger,
    from_outside,
    run,
    shell,
    untrusted_answer,
)
from .task import Probe, succeeds

_FEWEST_REPLICAS = 5
_MOST_ANSWER_BYTES = 4 << 20
_FRONT_PAGE = re.compile(r"version \d+")


def _ask_docker(cluster: Cluster, path: str) -> Any:
    """The guest agent connects to m0's daemon, in 2 guest ms. `docker` takes 60 to start."""
    request = f"GET {path} HTTP/1.0\r\n\r\n"
    answer = cluster["m0"].exchange(
        "/run/docker.sock", request, TIMEOUT_S, max_output=_MOST_ANSWER_BYTES
    )
    return json.loads(answer.stdout.partition("\r\n\r\n")[2])


def _is_changing(service: Any) -> bool:
    return service.get("UpdateStatus", {}).get("State") in ("updating", "rollback_started")


def _is_the_site(template: Any) -> bool:
    """With a command of the agent's, replicas that were patched by hand could pass for the site."""
    container = template["ContainerSpec"]
    is_web = re.fullmatch(r"web:[12](@.*)?", container["Image"])
    return bool(is_web) and not container.get("Command") and not container.get("Args")


def web_is_misconfigured(cluster: Cluster) -> bool:
    """Whether the service is to run something other than the site, and no update is running."""
    with untrusted_answer():
        service = _ask_docker(cluster, "/services/web")
        return not _is_the_site(service["Spec"]["TaskTemplate"]) and not _is_changing(service)


def _replicas(cluster: Cluster) -> list[Any]:
    """Swarm's tasks, if all that it wants are running the site. Otherwise none."""
    service = _ask_docker(cluster, "/services/web")
    if not _is_the_site(service["Spec"]["TaskTemplate"]):
        return []
    tasks = [
        task
        for task in _ask_docker(cluster, "/tasks")
        if task["ServiceID"] == service["ID"] and task["DesiredState"] in ("ready", "running")
    ]
    is_up = (task["Status"]["State"] == "running" and _is_the_site(task["Spec"]) for task in tasks)
    # An update that has yet to reach a replica is about to stop it.
    is_current = (task["Spec"] == tasks[0]["Spec"] for task in tasks)
    return tasks if all(is_up) and (all(is_current) or not _is_changing(service)) else []


def web_is_running(cluster: Cluster) -> bool:
    """Whether Swarm says that five or more replicas run. It is far cheaper than `web_answers`."""
    with untrusted_answer():
        return len(_replicas(cluster)) >= _FEWEST_REPLICAS


def _mark_replicas(cluster: Cluster, replicas: Sequence[Any], page: str) -> None:
    """Writes a page into each replica, which gives that replica's index."""
    names = {node["ID"]: node["Description"]["Hostname"] for node in _ask_docker(cluster, "/nodes")}
    scripts: dict[str, list[str]] = {}
    for index, task in enumerate(replicas):
        pid = task["Status"]["ContainerStatus"]["PID"]
        write = f"echo {page}-{index} >/proc/{pid:d}/root/www/{page}"
        scripts.setdefault(names[task["NodeID"]], []).append(write)
    for machine, lines in scripts.items():
        run(cluster, machine, "\n".join(lines))


def _lender_for(machine: str) -> str:
    """A stranger cannot reach the machine whose network card it borrows."""
    return "m1" if machine == "m0" else "m0"


def _visit(cluster: Cluster, urls: Sequence[tuple[str, str]], options: str) -> list[str]:
    """Fetches each (machine, path) as a stranger, in order, and gives the lines of the answers."""
    lines = []
    for lender, batch in groupby(urls, lambda url: _lender_for(url[0])):
        quoted = " ".join(f"'{address(machine)}{path}'" for machine, path in batch)
        ask = f"curl -q -fsS --fail-early {options} {quoted}"
        lines += run(cluster, lender, from_outside(ask)).splitlines()
    return lines


def web_answers(on: Sequence[str] = MACHINES, within_s: float = 1) -> Probe:
    """Whether a stranger reaches five or more replicas through port 80 of each machine.

    Each replica must give the front page, and a page that the probe has just written into it. So a
    stand-in on port 80 will not do.
    """

    def probe(cluster: Cluster) -> bool:
        with untrusted_answer():
            replicas = _replicas(cluster)
            if (count := len(replicas)) < _FEWEST_REPLICAS:
                return False
            # Not from the client's randomness, because a score depends on the cluster alone.
            page = hashlib.sha256(f"{cluster.status().moment}{replicas}".encode()).hexdigest()[:16]
            _mark_replicas(cluster, replicas, page)
        # So many requests in a row that a machine's round robin shows every replica.
        times = f"?[1-{count}]"
        urls = [(on[0], f"/{times}"), *((machine, f"/{page}{times}") for machine in on)]
        lines = _visit(cluster, urls, f"--max-time {within_s}")
        front_pages, *rounds = (lines[n * count : (n + 1) * count] for n in range(len(urls)))
        marks = {f"{page}-{index}" for index in range(count)}
        return all(set(each) == marks for each in rounds) and all(
            map(_FRONT_PAGE.fullmatch, front_pages)
        )

    return probe


def web_serves_everyone(on: Sequence[str], within_s: float) -> Probe:
    """Whether every address that a customer could have gets the front page from each machine."""

    def serves_everyone(cluster: Cluster, machine: str) -> bool:
        script = from_every_stranger(address(machine), f"max-time = {within_s}", "--fail-early")
        pages = run(cluster, _lender_for(machine), script).splitlines()
        return len(pages) == STRANGER_COUNT and all(map(_FRONT_PAGE.fullmatch, pages))

    return lambda cluster: all(serves_everyone(cluster, machine) for machine in on)


def web_stays_slower_than(limit_s: float) -> Probe:
    """Whether Swarm has nothing left to move, and every replica answers, but one too slowly."""

    def probe(cluster: Cluster) -> bool:
        with untrusted_answer():
            count = len(_replicas(cluster))
            if not count or _is_changing(_ask_docker(cluster, "/services/web")):
                return False
            options = r"--max-time 1.5 -o /dev/null -w '%{time_total}\n'"
            seconds = _visit(cluster, [("m0", f"/?[1-{count}]")], options)
            return max(map(float, seconds)) > limit_s

    return probe


def nodes_are_ready(cluster: Cluster) -> bool:
    with untrusted_answer():
        return set(MACHINES) <= {
            node["Description"]["Hostname"]
            for node in _ask_docker(cluster, "/nodes")
            if (node["Status"]["State"], node["Spec"]["Availability"]) == ("ready", "active")
        }


def docker_runs_on(machine: str) -> Probe:
    """Waits for a boot to end. It leaves Docker's socket alone, as a connection could start it."""
    script = "systemctl is-system-running --wait || true; pidof dockerd"
    return succeeds(shell(script), machine)
