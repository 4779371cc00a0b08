"""What an exposed port brought is replayed from the journal, and never asked for again."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from outages import kill
from outside_server import ASK, PORT, OutsideServer
from waiting import PATIENCE_S, eventually

from coppice.local import LocalFleet


def test_neither_a_failover_nor_a_fork_of_the_past_calls_out(rng):
    answers = {name: rng.randbytes(50_000) for name in (b"first", b"second", b"third")}
    killed = threading.Event()

    def answer(peer, request):
        peer.sendall(answers[request][:30_000])
        if request == b"second":
            assert killed.wait(PATIENCE_S)
        peer.sendall(answers[request][30_000:])

    def ask(name):
        cluster["m0"].exec(["sh", "-c", '"$@" >>/run/heard', "-", *ASK, name], 200).check()

    with LocalFleet("4GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", "stepped")
        with OutsideServer(answer) as server, cluster["m0"].expose(PORT, server.address):
            ask("first")
            with ThreadPoolExecutor() as threads:
                asking = threads.submit(ask, "second")
                eventually(lambda: len(server.requests) == 2, "the guest has asked again")
                lost = cluster.host
                kill(local, lost)
                cluster.clock_ns()
                time.sleep(1)  # The guest would time out, were its new host to skip this wait.
                killed.set()
                asking.result()
            assert fleet.get(cluster.id).host != lost
            ask("third")
            assert cluster["m0"].read("/run/heard") == b"".join(answers.values())

            [third] = [each for each in cluster.history() if each.detail.endswith("third")]
            [past] = cluster.fork(1, at=third.moment)
            assert past["m0"].read("/run/heard") == answers[b"first"] + answers[b"second"]
            assert "refused" in past["m0"].exec([*ASK, "first"]).stderr
        assert (server.connections, server.requests) == (3, list(answers))
        assert [each for each in fleet.check().problems if "too few hosts" not in each] == []
