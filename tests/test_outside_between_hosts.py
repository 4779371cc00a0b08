"""An answer from outside is an input: no failover, move or fork of the past asks for it again."""

import hashlib
import threading
from concurrent.futures import ThreadPoolExecutor

from outages import kill
from waiting import PATIENCE_S, eventually
from web_server import MODEL, WebServer, write_environment

from coppice import Answer
from coppice.local import LocalFleet


def test_a_served_request_outlasts_a_failover_and_a_move_and_is_asked_once(tmp_path, rng):
    answers = {f"/{name}": rng.randbytes(50_000) for name in ("first", "killed", "moved", "last")}
    asked: list[str] = []
    released = {"/killed": threading.Event(), "/moved": threading.Event()}

    def answer(request):
        if request.cluster == cluster.id:
            asked.append(request.path)
            assert request.path not in released or released[request.path].wait(PATIENCE_S)
        return Answer(answers[request.path])

    def ask(whom, path):
        whom["m0"].exec(f"curl -sS -m 1 {MODEL}{path} >>/run/heard").check()

    def ask_during(path, disturb):
        with ThreadPoolExecutor() as threads:
            asking = threads.submit(ask, cluster, path)
            eventually(lambda: path in asked, "the guest has asked")
            disturb()
            released[path].set()
            asking.result()

    def move():
        [other] = {"h0", "h1", "h2"} - {lost, fleet.get(cluster.id).host}
        cluster.move(other)

    with LocalFleet("2GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        parent = fleet.create(write_environment(tmp_path / "calling"), "stepped")
        cluster, twin = group = parent.fork(2)
        with group.serve(MODEL, answer):
            for path in answers:
                ask(twin, path)
            undisturbed = twin.digest()
            ask(cluster, "/first")
            lost = cluster.host
            ask_during("/killed", lambda: kill(local, lost))
            ask_during("/moved", move)
            ask(cluster, "/last")
        assert cluster.digest() == twin.digest() == undisturbed
        assert [each.url for each in cluster.requests()] == [MODEL + path for path in answers]

        [last] = [e for e in cluster.history() if e.kind == "exec" and "/last" in e.detail]
        [past] = cluster.fork(1, at=last.moment)
        assert past["m0"].read("/run/heard") == b"".join(list(answers.values())[:3])
        assert asked == list(answers)
        assert [each for each in fleet.check().problems if "too few hosts" not in each] == []


def test_siblings_on_three_hosts_download_once_through_a_hosts_crash(tmp_path, rng):
    bodies = {f"/{n}": rng.randbytes(size) for n, size in enumerate([0, 9, 70_000, 9 << 20, 5])}
    killed = threading.Event()

    def answer(call):
        assert call.path != "/4" or killed.wait(PATIENCE_S)
        call.reply(bodies[call.path])

    with (
        WebServer(answer) as server,
        LocalFleet("2GiB", 3, 2, outside=[f"files.test={server.address}"]) as local,
        local.connect() as fleet,
        ThreadPoolExecutor() as threads,
    ):
        environment = write_environment(tmp_path / "downloading", 'allow = ["files.test"]')
        parent = fleet.create(environment, "stepped")
        group = fleet.group(c for n in range(3) for c in parent.fork(2, hosts=[f"h{n}"]))
        command = "curl -sS 'https://files.test/[0-4]' | sha256sum"
        running = threads.submit(group.exec, command, "m0")

        def all_wait():
            return all([e.url[-1] for e in each.requests()][-1:] == ["4"] for each in group)

        eventually(lambda: "/4" in server.paths() and all_wait(), "each waits for the last")
        assert server.paths() == list(bodies)
        # The host that fetched the large body is the one whose disk is lost.
        [fetcher] = [each for each in group if each.requests()[3].outcome == "fetched"]
        kill(local, fetcher.host)
        killed.set()
        expected = hashlib.sha256(b"".join(bodies.values())).hexdigest()
        assert {result.check().stdout.split()[0] for result in running.result()} == {expected}
        [later] = parent.fork(1)
        later["m0"].exec(command).check()
        assert set(group.digests()) == {later.digest()}
        # A fetch that died with its host is repeated.
        assert server.paths() in (list(bodies), [*bodies, "/4"])
        assert [each for each in fleet.check().problems if "too few hosts" not in each] == []
