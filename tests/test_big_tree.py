"""An uneven tree of 300 Linux clusters lives in a quarter of the memory that its pages need."""

import os
import random
import re
import signal
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import probe
import pytest
from host_meter import MIB, HostMeter
from waiting import eventually

import coppice
from coppice.local import LocalFleet

NODES = 300
WORKERS = 6
HOGS = 2


@dataclass
class Node:
    cluster: coppice.Cluster
    data: list[probe.Noise]
    """Its ancestors', and last its own."""
    protected: bool = False
    pruned: bool = False
    children: int = 0
    busy: threading.Lock = field(default_factory=threading.Lock)


class Tree:
    """Its clusters are paused but for when they are given data, or asked for it."""

    def __init__(self, fleet: coppice.Fleet, meter: HostMeter, rng: random.Random) -> None:
        self.fleet = fleet
        self.meter = meter
        self.rng = rng
        self.budget_mib = meter.host.budget_bytes // MIB
        self.nodes: list[Node] = []
        self.lock = threading.Lock()
        self.unclaimed = NODES - 1
        self.grown = threading.Event()

    def race(self, jobs: Iterable[Callable[[], None]], threads: int) -> None:
        with ThreadPoolExecutor(threads) as pool:
            unfinished = {pool.submit(job) for job in jobs}
            try:
                while unfinished:
                    done, unfinished = wait(unfinished, 0.2, return_when=FIRST_EXCEPTION)
                    self.meter.assert_engine_survives()
                    for each in done:
                        each.result()
            except BaseException:
                # The others may be waiting for guests that will never answer.
                self.grown.set()
                with suppress(ProcessLookupError):
                    os.kill(self.meter.host.pid, signal.SIGKILL)
                pool.shutdown(cancel_futures=True)
                raise

    def adopt(self, cluster: coppice.Cluster, inherited: list[probe.Noise]) -> None:
        own = probe.Noise(
            mebibytes=-(-4 * self.budget_mib // NODES),
            seed=self.rng.getrandbits(62),
            machine=str(self.rng.choice(cluster.machines)),
            folder=self.rng.choice(["/dev/shm", "/root"]),
        )
        cluster.resume()
        own.write(cluster)
        cluster.pause()
        node = Node(cluster, [*inherited, own], protected=self.rng.random() < 0.1)
        if node.protected:
            cluster.protect()
        with self.lock:
            self.nodes.append(node)

    def choose_parent(self) -> Node:
        """Locks one. The rich get richer, which makes bushes, and the newest make chains."""
        while True:
            with self.lock:
                alive = [node for node in self.nodes if not node.pruned]
                [node] = self.rng.choices(alive, [1 + 4 * node.children for node in alive])
                node = alive[-1] if self.rng.random() < 0.2 else node
            node.busy.acquire()
            if not node.pruned:
                return node
            node.busy.release()

    def grow(self) -> None:
        while not self.grown.is_set():
            with self.lock:
                count = min(self.rng.choice([1, 1, 1, 2, 3, 8]), self.unclaimed)
                self.unclaimed -= count
            if count == 0:
                return self.grown.set()
            parent = self.choose_parent()
            group = parent.cluster.fork(count, paused=True)
            parent.children += count
            # Its data lives on in the children, so the tree's distinct bytes never fall.
            doomed = not parent.protected and len(self.nodes) > 20 and self.rng.random() < 0.3
            parent.pruned = doomed
            parent.busy.release()
            if doomed:
                parent.cluster.prune()
            for child in group:
                self.adopt(child, parent.data)

    def hog(self) -> None:
        """Again and again, a live cluster takes half of the whole budget, checks it, and goes."""
        while not self.grown.is_set():
            parent = self.choose_parent()
            [hog] = parent.cluster.fork(1, clock="live")
            parent.busy.release()
            noise = probe.Noise(min(self.budget_mib // 2, 1024), self.rng.getrandbits(62))
            noise.write(hog)
            noise.verify(hog)
            hog.prune()

    def verify(self, node: Node) -> None:
        node.cluster.resume()
        for noise in node.data:
            noise.verify(node.cluster)
        node.cluster.pause()


def plant_root(fleet: coppice.Fleet) -> coppice.Cluster:
    root = fleet.create("minimal", clock="stepped")
    probe.install(root)
    return root


def settle(fleet: coppice.Fleet, meter: HostMeter) -> tuple[int, int]:
    """Memory and disk, once a host that has done some work is empty and has stopped shrinking."""
    warm = plant_root(fleet)
    probe.Noise(1, 1).write(warm)
    warm.prune()
    readings = [(meter.resident_bytes(), meter.disk_bytes())]
    while len(readings) < 4 or readings[-1][0] < readings[-4][0] - MIB:
        time.sleep(1)
        readings.append((meter.resident_bytes(), meter.disk_bytes()))
    return readings[-1]


def live_within_budget(local: LocalFleet, rng: random.Random) -> None:
    with local.connect(patience=5) as fleet, HostMeter(fleet) as meter:
        memory_before, disk_before = settle(fleet, meter)
        tree = Tree(fleet, meter, rng)
        began = time.monotonic()
        tree.adopt(plant_root(fleet), [])
        tree.race([tree.grow] * WORKERS + [tree.hog] * HOGS, WORKERS + HOGS)
        print(f"grown in {time.monotonic() - began:.0f} s")

        survivors = [node for node in tree.nodes if not node.pruned]
        distinct = {noise for node in survivors for noise in node.data}
        assert len(tree.nodes) == len(distinct) == NODES > len(survivors)
        assert sum(noise.mebibytes for noise in distinct) >= 4 * tree.budget_mib
        assert {each.id for each in fleet.list()} == {node.cluster.id for node in survivors}

        began = time.monotonic()
        tree.race([partial(tree.verify, node) for node in survivors], WORKERS + HOGS)
        print(
            f"{len(survivors)} survivors, up to {max(len(node.data) for node in survivors)} deep, "
            f"verified in {time.monotonic() - began:.0f} s; {fleet.hosts()}"
        )
        assert fleet.check().problems == []

        fleet.list().prune(force=True)
        print(f"began with {memory_before // MIB} MiB of memory and {disk_before // MIB} of disk")
        eventually(lambda: meter.disk_bytes() <= disk_before + MIB, "the disk was given back")
        eventually(
            lambda: meter.resident_bytes() <= memory_before + 64 * MIB, "the memory was given back"
        )
        print(f"ended with {meter.resident_bytes() // MIB} and {meter.disk_bytes() // MIB}")
        assert fleet.check().problems == []
        meter.assert_within_budget()


def test_a_tree_lives_within_its_budget(rng, long):
    with LocalFleet(memory="4GiB" if long else "1GiB") as local:
        live_within_budget(local, rng)


def test_a_guest_notices_one_wrong_page(base, rng):
    """The planted bug below shows as a crash, and a real one might only put wrong bytes there."""
    probe.install(base)
    noise = probe.Noise(2, rng.getrandbits(62))
    noise.write(base)
    noise.verify(base)
    swap = f"dd if={noise.path} of={noise.path} bs=4K count=1 seek={rng.randrange(1, 512)}"
    base["m0"].exec(f"{swap} conv=notrunc").check()
    with pytest.raises(AssertionError):
        noise.verify(base)


def test_that_fails_when_frames_are_freed_early(base, rng):
    """`base` puts the environment in the user's cache, where this fleet must not write its own."""
    base.pause()
    with LocalFleet(memory="1GiB", env={"COPPICE_PLANT": "early_free"}) as local:
        # A guest finds wrong bytes or dies of them, or one of the engine's own checks does.
        symptoms = AssertionError, coppice.MachineDown, coppice.DataLoss, coppice.Unavailable
        with pytest.raises(symptoms) as failure:
            live_within_budget(local, rng)
        print(failure.value)
        # But not a slow machine's timeout, a missed budget or a leak, which need no early free.
        log = (local.dir / "logs/h0.log").read_text(errors="replace")
        assert (
            isinstance(failure.value, (coppice.MachineDown, coppice.DataLoss))
            or re.search(r"Result\(.*timed_out=False", str(failure.value))
            or re.search("invariant broken|ended by SIG(?!KILL)", log)
        )
