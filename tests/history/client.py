"""A client whose every request and answer goes into a history."""

from collections.abc import Callable
from typing import Any

import clock_spread
from error_names import reason_name

import coppice
from coppice.v1 import coppice_pb2 as api

from . import record

Answer = dict[str, Any]

MACHINES = "m0", "m1"

# Each step leaves a megabyte that only the parent's host has, and reads back the step before's.
STEP = """echo >>/root/steps; wc -l </root/steps; date +%s%N
          touch /root/noise; cksum </root/noise; head -c 200K /dev/urandom >/root/noise"""
# Its pings wait for no answer, so a delayed link has them in flight when it ends.
WORK = """echo >>/root/works; wc -l </root/works
          head -c {}M /dev/zero | md5sum; head -c 100K /dev/urandom | tee /root/spoil | cksum
          for to in m1 m2 m3; do ping -q -c 3 -i 0.002 -W 0.01 $to | grep received; done; true"""


def whether_found(call: Callable[[], object]) -> Answer:
    try:
        call()
    except coppice.NotFound:
        return {"found": False}
    return {"found": True}


class Client:
    """Makes each kind of call from plain arguments, so that any call can be made again."""

    via = ""

    def __init__(self, fleet: coppice.Fleet, recorder: record.Recorder) -> None:
        self._fleet = fleet
        self._recorder = recorder
        self._handles: dict[str, coppice.Cluster] = {}

    def call(self, kind: str, **arguments: Any) -> Answer | None:
        began = self._recorder.begin(kind, arguments, self.via)
        try:
            answer = getattr(self, f"_{kind}")(**arguments)
        except coppice.Unavailable as error:
            self._recorder.note(f"no answer to line {began}: {error}")
            self._no_answer(kind, arguments)
            return None
        except coppice.Error as error:
            self._recorder.end(began, {"message": str(error)}, reason_name(error))
            return None
        self._recorder.end(began, answer)
        return answer

    def _no_answer(self, kind: str, arguments: dict[str, Any]) -> None:
        pass

    def _cluster(self, id: str) -> coppice.Cluster:
        return self._handles.get(id) or self._fleet.get(id)

    def _group(self, ids: list[str]) -> coppice.Group:
        return self._fleet.group(map(self._cluster, ids))

    def _remember(self, clusters: Any) -> list[str]:
        self._handles.update({cluster.id: cluster for cluster in clusters})
        return [cluster.id for cluster in clusters]

    def _create(self, request: str, environment: str) -> Answer:
        root = self._fleet.create(environment, labels={"request": request}, request_id=request)
        return {"made": self._remember([root])}

    def _fork(self, request: str, cluster: str, n: int, **settings: Any) -> Answer:
        labels = {"request": request}
        if "at" in settings:
            settings["at"] = coppice.Moment(*settings["at"])
        group = self._cluster(cluster).fork(n, labels=labels, request_id=request, **settings)
        return {"made": self._remember(group), "clock_ns": group.cut.moment.instant_ns}

    def _append(
        self, request: str, cluster: str, machine: str, padding: int = 0, linger_s: float = 0
    ) -> Answer:
        script = f"""read nonce </proc/sys/kernel/random/uuid
                     echo {request} ${{nonce%%-*}}-$(date +%N)-$(wc -c) >>/root/ledger"""
        script += f"; sleep {linger_s}" if linger_s else ""
        return self._ledger(request, cluster, machine, script, bytes(padding))

    def _read(self, request: str, cluster: str, machine: str) -> Answer:
        return self._ledger(request, cluster, machine, ": >>/root/ledger", b"")

    def _ledger(
        self, request: str, cluster: str, machine: str, script: str, stdin: bytes
    ) -> Answer:
        script += "; cat /root/ledger"
        result = self._cluster(cluster)[machine].exec(script, stdin=stdin, request_id=request)
        return {"ledger": result.check().stdout.splitlines(), "clock_ns": result.ended_ns}

    def _echo(self, cluster: str, words: list[str]) -> Answer:
        with self._cluster(cluster)[MACHINES[0]].start(["cat"]) as process:
            lines, heard = process.lines(), []
            for word in words:
                process.write(f"{word}\n")
                heard.append(next(lines, None))
            return {"heard": heard + process.wait().check().stdout.split()}

    def _advance(self, request: str, cluster: str) -> Answer:
        self._cluster(cluster).advance(0.2, request_id=request)
        return {}

    def _clock(self, cluster: str) -> Answer:
        clocks_ns = self._cluster(cluster).clock_ns().values()
        return {"clock_ns": min(clocks_ns), "spread_ns": max(clocks_ns) - min(clocks_ns)}

    def _offsets(self, cluster: str) -> Answer:
        return {"spread_ns": clock_spread.measure_ns(self._cluster(cluster))}

    def _digest(self, cluster: str) -> Answer:
        return {"digest": self._cluster(cluster).digest()}

    def _protect(self, request: str, cluster: str) -> Answer:
        self._cluster(cluster).protect(request_id=request)
        return {}

    def _prune(self, request: str, clusters: list[str], force: bool) -> Answer:
        self._group(clusters).prune(force, missing_ok=False, request_id=request)
        return {}

    def _pause(self, request: str, clusters: list[str]) -> Answer:
        self._group(clusters)._update(request, paused=True)
        return {}

    def _resume(self, request: str, clusters: list[str]) -> Answer:
        self._group(clusters)._update(request, paused=False)
        return {}

    def _digests(self, clusters: list[str], after: str) -> Answer:
        return {"digests": self._group(clusters).digests()}

    def _diff(self, clusters: list[str]) -> Answer:
        first, second = self._group(clusters)
        return {"differing": [file.path for file in first.diff(second)]}

    def _step(self, request: str, clusters: list[str], after: str, number: int) -> Answer:
        outcomes: dict[str, list[Answer]] = {}
        for result in self._group(clusters).exec(STEP, request_id=request):
            steps, date_ns, noise = result.check().stdout.splitlines()
            outcomes.setdefault(result.cluster_id, []).append(
                dict(steps=int(steps), date_ns=int(date_ns), noise=noise, ended_ns=result.ended_ns)
            )
        return {"outcomes": list(outcomes.values())}

    def _work(self, request: str, clusters: list[str], after: str, toil_mib: int) -> Answer:
        results = self._group(clusters).exec(WORK.format(toil_mib), "m0", request_id=request)
        return {"outcomes": [result.check().stdout for result in results]}

    def _inject(
        self, request: str, clusters: list[str], after: str, fault: str, ends: list[str], size: int
    ) -> Answer:
        """`size` is a delay in milliseconds, or a loss in percent."""
        link = {"sources": ends[:1], "targets": ends[1:], "one_way": True}
        kinds: dict[str, Any] = {
            "partition": {"sides": [{"names": [end]} for end in ends], "one_way": True},
            "delay": {"links": link, "delay_ns": size * 10**6},
            "drop": {"links": link, "rate": size / 100},
            "heal": {**link, "targets": []},
        }
        chosen: dict[str, Any] = {fault: kinds.get(fault, ends[0])}
        message = api.InjectRequest(request_id=request, fault=api.Fault(**chosen))
        self._group(clusters)._call("Inject", message, api.InjectReply)
        return {}

    def _links(self, cluster: str, after: str) -> Answer:
        faults, frames = {}, {}
        for link in self._cluster(cluster).links():
            name = f"{link.source} {link.target}"
            sizes = link.partitioned, link.delay_ns // 10**6, round(link.loss * 100)
            if any(sizes):
                named = zip(("partition", "delay", "drop"), sizes, strict=True)
                faults[name] = {fault: size for fault, size in named if size}
            frames[name] = link.sent, link.delivered, link.in_flight, link.dropped
        return {"faults": faults, "frames": frames}

    def _inputs(self, cluster: str, after: str) -> Answer:
        own = (each for each in self._cluster(cluster).history() if each.cluster_id == cluster)
        return {"inputs": [each.kind for each in own]}

    def _state(self, cluster: str, after: str) -> Answer:
        status = self._cluster(cluster).status()
        return {
            "moment": [status.moment.instant_ns, status.moment.input_count],
            "off": [name for name, state in status.states.items() if state != "running"],
            "digest": self._cluster(cluster).digest(),
        }

    def _doom(self, request: str, cluster: str, ttl: float) -> Answer:
        """It has no label, so that the checks of listings, which allow no expiry, pass it over."""
        try:
            group = self._cluster(cluster).fork(1, paused=True, ttl=ttl, request_id=request)
        except coppice.BudgetExceeded:
            return {"mortals": []}
        return {"mortals": self._remember(group)}

    def _renew(self, request: str, cluster: str, ttl: float) -> Answer:
        return whether_found(lambda: self._group([cluster])._update(request, ttl_us=ttl * 10**6))

    def _spare(self, request: str, cluster: str) -> Answer:
        return whether_found(lambda: self._protect(request, cluster))

    def _seek(self, cluster: str) -> Answer:
        return whether_found(lambda: self._fleet.get(cluster))

    def _list(self) -> Answer:
        clusters = self._fleet.list()
        self._remember(clusters)
        return {
            "listed": {c.id: c.labels["request"] for c in clusters if "request" in c.labels},
            "protected": [c.id for c in clusters if c.protected],
            "paused": [c.id for c in clusters if c.paused],
        }

    def _check(self) -> Answer:
        return {"problems": self._fleet.check().problems}
