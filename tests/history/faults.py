"""The ways in which a testbed's machines fail. Each lasts for as long as it is entered."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import product

from waiting import eventually, is_stopped

import coppice
from coppice.local import PROGRAM

from . import record
from .fleet_load import FleetLoad
from .testbed import Machine, Testbed

Fault = Iterator[None]

# The fleet must carry on through each of these, so it lasts until every cluster has answered.
SURVIVED = (
    "kill_host",
    "pause_host",
    "cut_off_host",
    "cut_off_host_one_way",
    "cut_host_from_etcd",
    "wipe_hosts",
    "roll_back_hosts",
    "jump_clocks",
    "drain_host",
    "kill_leader",
    "pause_leader",
    "cut_off_leader",
    "wipe_member",
    "roll_back_member",
)
# Through these it may stop, for a while.
ENDURED = "restart_host", "kill_engine", "drop_at_random", "lose_quorum", "kill_everything"
# These lose disks at the worst moment. The last two need standbys.
STAGED = (
    "roll_back_member_without_quorum",
    "wipe_member_without_quorum",
    "lose_host_and_heir",
    "lose_heir_of_restarted_host",
)
# These strike after a warning, or within a move. The last two need the build of `make testing`.
TIMED = (
    "stall_host",
    "stall_then_kill_host",
    "cut_host_from_peers_then_kill",
    "kill_host_and_stall_heir",
    "kill_during_drain",
    "die_at_fault_point",
    "freeze_at_fault_point",
)
FAULT_POINTS = [
    *(f"fleet.move_{step}" for step in ("reserved", "sent", "followed", "stopped", "recorded")),
    *(f"fleet.move_{step}" for step in ("opened", "replayed", "arrived")),
    *(f"fleet.{step}" for step in ("blob_lent", "room_reserved", "standby_stored")),
]
# These need five members of etcd.
POWER_CUTS = "power_cut_with_a_dead_and_an_old_member", "power_cut_with_a_dead_and_an_empty_member"
PARTITIONS = [name for name in SURVIVED + ENDURED if name.startswith(("cut", "drop"))]
ROOMY_BYTES = 4 << 30  # Hosts with this budget hold the whole load, even without one of them.


class Faults:
    def __init__(
        self,
        bed: Testbed,
        fleet: coppice.Fleet,
        load: FleetLoad,
        recorder: record.Recorder,
        rng: random.Random,
    ) -> None:
        self._bed = bed
        self._fleet = fleet
        self._load = load
        self._recorder = recorder
        self._rng = rng
        self._alone = False  # Whether the fault of the moment has struck a fleet that was whole.
        self._cramped = any(host.budget_bytes < ROOMY_BYTES for host in fleet.hosts())
        if self._cramped:
            recorder.begin("fault", {"name": "cramped"})

    def make(self, *names: str) -> None:
        """All at once, and then all undone."""
        self._alone = len(names) == 1 and names[0] in SURVIVED
        if self._alone:  # It is a single failure only if the last one is over.
            await_everyone(self._bed, self._fleet)
        with ExitStack() as stack:
            for name in names:
                stack.enter_context(self._recorded("fault", name=name))
                stack.enter_context(contextmanager(getattr(self, name))())
            time.sleep(self._rng.uniform(0, 2))
            if self._alone:
                self._load.visit_all()
                self.await_answers(50)
            elif len(names) > 1:
                time.sleep(self._rng.uniform(0, 10))
        self.await_answers(self._rng.randint(1, 200))

    def await_answers(self, count: int) -> None:
        goal = self._load.answers + count
        eventually(lambda: self._load.has_had(goal), f"clients got {count} more answers")

    def await_health(self) -> None:
        """Then every stored object has all its copies."""
        await_everyone(self._bed, self._fleet)
        eventually(lambda: not self._fleet.check().problems, "the fleet has repaired itself")

    @contextmanager
    def _recorded(self, kind: str, **arguments: object) -> Fault:
        began = self._recorder.begin(kind, arguments)
        try:
            yield
        finally:
            self._recorder.end(began, {})

    def _choose(self, machines: list[Machine], most: int = 1) -> list[Machine]:
        up = [machine for machine in machines if machine.runs]
        chosen = self._rng.sample(up, min(len(up), self._rng.randint(1, most)))
        self._recorder.note(f"chose {chosen}")
        return chosen

    def _leader(self) -> list[Machine]:
        leader = self._bed.leader()
        return self._choose([leader] if leader else self._bed.etcd)

    @contextmanager
    def _off(self, machines: list[Machine]) -> Fault:
        for machine in machines:
            machine.kill()
        try:
            yield
        finally:
            for machine in machines:
                machine.start()

    @contextmanager
    def _paused(self, machines: list[Machine]) -> Fault:
        for machine in machines:
            machine.signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for machine in machines:
                if machine.runs:
                    machine.signal(signal.SIGCONT)

    def _cut(self, these: list[Machine], those: list[Machine], one_way: bool = False) -> Fault:
        """Clients still reach these, which is what lets a deposed host give a wrong answer."""
        directions = [list(product(these, those)), list(product(those, these))]
        self._rng.shuffle(directions)
        hosts = [machine.address for machine in these]
        owned = (
            [each.id for each in self._fleet.list() if each.host in hosts] if self._alone else []
        )
        with self._bed.dropping(directions[0] + ([] if one_way else directions[1])):
            with self._recorded(
                "silence", hosts=hosts, relays=those == self._bed.etcd, owned=owned
            ):
                yield

    def _back_up(self, machines: list[Machine]) -> None:
        for machine in machines:
            with self._paused([machine]):
                subprocess.run(["cp", "-a", machine.disk, f"{machine.disk}.old"])

    def _replace_disks(self, machines: list[Machine], roll_back: bool) -> Fault:
        """Only of a healthy fleet, since what it survives is counted from there."""
        self.await_health()
        self._back_up(machines if roll_back else [])
        self.await_answers(200 if roll_back else 0)
        at_once = self._rng.random() < 0.5  # Then a host is back before anyone has missed it.
        with self._off(machines):
            lose_disks(machines, roll_back)
            if not at_once:
                yield
        if at_once:
            yield
        self.await_health()

    def restart_host(self) -> Fault:
        with self._off(self._choose(self._bed.hosts, most=2)):
            pass
        yield

    def kill_engine(self) -> Fault:
        for host in self._choose(self._bed.hosts):
            for engine in host.children():
                with suppress(ProcessLookupError):
                    os.kill(engine, signal.SIGKILL)
        yield

    def kill_host(self) -> Fault:
        with self._off(self._choose(self._bed.hosts)):
            yield

    def pause_host(self) -> Fault:
        with self._paused(self._choose(self._bed.hosts)):
            yield

    def cut_off_host(self) -> Fault:
        yield from self._cut(self._choose(self._bed.hosts), self._bed.machines)

    def cut_off_host_one_way(self) -> Fault:
        yield from self._cut(self._choose(self._bed.hosts), self._bed.machines, one_way=True)

    def cut_host_from_etcd(self) -> Fault:
        yield from self._cut(self._choose(self._bed.hosts), self._bed.etcd)

    def drop_at_random(self) -> Fault:
        every_way = product(self._bed.machines, self._bed.machines)
        ways = [way for way in every_way if self._rng.random() < 0.2]
        self._recorder.note(f"dropping {ways}")
        with self._bed.dropping(ways):
            time.sleep(self._rng.uniform(2, 10))
            yield

    def wipe_hosts(self) -> Fault:
        yield from self._replace_disks(self._choose(self._bed.hosts, most=2), roll_back=False)

    def roll_back_hosts(self) -> Fault:
        yield from self._replace_disks(self._choose(self._bed.hosts, most=2), roll_back=True)

    def jump_clocks(self) -> Fault:
        """They stay wrong, through the faults that follow."""
        hosts = self._choose(self._bed.hosts, most=len(self._bed.hosts))
        for host in hosts:
            host.set_clock(self._rng.choice([-1, 1]) * self._rng.choice([30, 3600, 400 * 86400]))
        yield

    def drain_host(self) -> Fault:
        self.await_health()
        [host] = self._choose(self._bed.hosts)
        try:
            self._fleet.drain(host.address)
        except coppice.BudgetExceeded:  # Then what has moved stays moved.
            if not self._cramped:
                raise
        yield
        self._fleet.drain(host.address, undo=True)

    def stall_host(self) -> Fault:
        """Long enough that its heirs are warned, but seldom so long that its lease lapses."""
        for _ in range(3):
            with self._paused(self._choose(self._bed.hosts)):
                time.sleep(self._rng.uniform(1, 4))
            time.sleep(self._rng.uniform(0, 2))
        yield

    def stall_then_kill_host(self) -> Fault:
        """It answers some more requests between the false warning and its death."""
        victims = self._choose(self._bed.hosts)
        with self._paused(victims):
            time.sleep(self._rng.uniform(1.5, 3))
        time.sleep(self._rng.uniform(0.05, 1))
        with self._off(victims):
            time.sleep(7)
            yield

    def cut_host_from_peers_then_kill(self) -> Fault:
        """It keeps its lease and its clients, and so overtakes its heirs' early replays."""
        victims = self._choose(self._bed.hosts)
        ways = [*product(victims, self._bed.hosts), *product(self._bed.hosts, victims)]
        with ExitStack() as stack:
            with self._bed.dropping(ways):
                time.sleep(self._rng.uniform(3, 8))
                stack.enter_context(self._off(victims))
            time.sleep(7)
            yield

    def kill_host_and_stall_heir(self) -> Fault:
        with self._off(self._choose(self._bed.hosts)):
            time.sleep(self._rng.uniform(1, 4))
            with self._paused(self._choose(self._bed.hosts)):
                time.sleep(self._rng.uniform(1, 7))
            yield

    def kill_during_drain(self) -> Fault:
        """Of the host that is being drained, or of one that is taking its clusters."""
        await_everyone(self._bed, self._fleet)
        [host] = self._choose(self._bed.hosts)
        with ThreadPoolExecutor(1) as thread:
            draining = thread.submit(self._fleet.drain, host.address)
            time.sleep(self._rng.uniform(0, 1.5))
            with self._off(self._rng.choice([[host], self._choose(self._bed.hosts)])):
                time.sleep(self._rng.uniform(0, 7))
            with suppress(coppice.BudgetExceeded):
                draining.result()
        yield
        self._fleet.drain(host.address, undo=True)

    def _reach_fault_point(self, variable: str) -> Machine:
        """Restarts a host so that it will die or freeze there. It is given 20 s to get there."""
        await_everyone(self._bed, self._fleet)
        [host] = self._choose(self._bed.hosts)
        point = f"{self._rng.choice(FAULT_POINTS)}:{self._rng.randint(1, 3)}"
        with self._off([host]):
            host.variables[variable] = point
        del host.variables[variable]
        limit = time.monotonic() + 20
        while host.runs and not host.is_frozen and time.monotonic() < limit:
            time.sleep(0.05)
        self._recorder.note(f"{point} was reached: {not host.runs or host.is_frozen}")
        return host

    def die_at_fault_point(self) -> Fault:
        with self._off([self._reach_fault_point("COPPICE_CRASH_AT")]):
            time.sleep(self._rng.choice([0, 7]))
            yield

    def freeze_at_fault_point(self) -> Fault:
        host = self._reach_fault_point("COPPICE_FREEZE_AT")
        with self._paused([host]):
            time.sleep(self._rng.choice([2, 4, 8]))
        time.sleep(3)
        with self._off([host]):  # If it was deposed, it has begun to count again.
            pass
        yield

    def _upgrade(self, stop: Callable[[Machine], None]) -> Fault:
        """Stops all hosts together, and then all members, and starts them with this build."""
        await_everyone(self._bed, self._fleet)
        for machines in self._bed.hosts, self._bed.etcd:
            with ThreadPoolExecutor(len(machines)) as threads:
                list(threads.map(stop, machines))
        for machine in self._bed.machines:
            machine.program = PROGRAM
            machine.start()
        yield

    def upgrade_fleet(self) -> Fault:
        yield from self._upgrade(Machine.stop)

    def upgrade_killed_fleet(self) -> Fault:
        yield from self._upgrade(Machine.kill)

    def _roll(self, machines: list[Machine]) -> Fault:
        """One step of an upgrade between builds of one protocol, once the fleet is whole."""
        await_everyone(self._bed, self._fleet)
        [machine] = self._choose(machines)
        machine.stop()
        machine.start()
        yield

    def roll_host(self) -> Fault:
        yield from self._roll(self._bed.hosts)

    def roll_member(self) -> Fault:
        yield from self._roll(self._bed.etcd)

    def kill_leader(self) -> Fault:
        with self._off(self._leader()):
            yield

    def pause_leader(self) -> Fault:
        with self._paused(self._leader()):
            yield

    def cut_off_leader(self) -> Fault:
        """Hosts still reach it, and it goes on thinking that it leads."""
        yield from self._cut(self._leader(), self._bed.etcd)

    def wipe_member(self) -> Fault:
        yield from self._replace_disks(self._leader(), roll_back=False)

    def roll_back_member(self) -> Fault:
        yield from self._replace_disks(self._choose(self._bed.etcd), roll_back=True)

    def lose_quorum(self) -> Fault:
        members = self._rng.sample(self._bed.etcd, len(self._bed.etcd) // 2 + 1)
        stop = self._rng.choice([self._off, self._paused])
        with stop([member for member in members if member.runs]):
            with self._recorded("silence", hosts="all", relays=False):
                time.sleep(self._rng.uniform(4, 8))
                yield

    def kill_everything(self) -> Fault:
        with self._off([machine for machine in self._bed.machines if machine.runs]):
            yield

    def _forget_without_quorum(self, roll_back: bool) -> Fault:
        """A minority misses some writes, and one member forgets them. Only those then run."""
        self.await_health()
        forgetful, *others = self._rng.sample(self._bed.etcd, len(self._bed.etcd))
        late, keepers = others[: len(others) // 2], others[len(others) // 2 :]
        self._recorder.note(f"{late} miss writes, {forgetful} forgets them, {keepers} keep them")
        self._back_up([forgetful] if roll_back else [])
        with ExitStack() as keepers_away:
            with self._off(late):  # One that was only paused would find them in its sockets.
                self.await_answers(200)
                with self._off([forgetful]):
                    # One whose etcd alone is stopped still answers a roll call.
                    away = etcd_stopped(keepers) if roll_back else self._off(keepers)
                    keepers_away.enter_context(away)
                    keepers_away.enter_context(self._recorded("silence", hosts="all", relays=False))
                    lose_disks([forgetful], roll_back)
            time.sleep(12)  # Long enough to give up on a quorum, and to hold an election.
            yield
        self.await_health()

    def roll_back_member_without_quorum(self) -> Fault:
        yield from self._forget_without_quorum(roll_back=True)

    def wipe_member_without_quorum(self) -> Fault:
        yield from self._forget_without_quorum(roll_back=False)

    def _power_cut_of_five_members(self, roll_back: bool) -> Fault:
        """Three have the last writes. One forgets them, and one stays dead, as does a host."""
        self.await_health()
        (self._bed.fleet / "allow-resume-without-one").touch()
        forgetful, dead, _, *late = self._rng.sample(self._bed.etcd, 5)
        self._recorder.note(f"{late} miss writes, {forgetful} forgets them, {dead} stays dead")
        self._back_up([dead, forgetful] if roll_back else [dead])
        for member in late:
            member.kill()
        self.await_answers(200)
        gone = [dead, *self._choose(self._bed.hosts)]
        with self._off(gone):
            with self._off([machine for machine in self._bed.machines if machine not in gone]):
                lose_disks([forgetful], roll_back)
                lose_disks([dead], roll_back=True)
            self._load.visit_all()
            self.await_answers(50)
            yield
        self.await_health()

    def power_cut_with_a_dead_and_an_old_member(self) -> Fault:
        yield from self._power_cut_of_five_members(roll_back=True)

    def power_cut_with_a_dead_and_an_empty_member(self) -> Fault:
        yield from self._power_cut_of_five_members(roll_back=False)

    def _next_standby(self) -> tuple[Machine, Machine]:
        """The next host to send a standby, and the heir that has taken it."""
        read = {host: host.log.stat().st_size for host in self._bed.hosts}
        by_name = {host.address.encode(): host for host in self._bed.hosts}

        def sent() -> list[tuple[Machine, Machine]]:
            return [
                (host, by_name[heir])
                for host, start in read.items()
                for heir in re.findall(rb"sent (\S+) a standby", host.log.read_bytes()[start:])
            ]

        pair = eventually(sent, "a host has sent a standby")[-1]
        self._recorder.note(f"chose {pair}")
        return pair

    def lose_host_and_heir(self) -> Fault:
        self.await_health()
        pair, roll_back = list(self._next_standby()), self._rng.random() < 0.5
        if roll_back:
            self._back_up(pair)
            self.await_answers(200)
        with self._off(pair):
            lose_disks(pair, roll_back)
        yield
        self.await_health()

    def lose_heir_of_restarted_host(self) -> Fault:
        """The host has just recovered from standbys there, and may not have all their pages."""
        self.await_health()
        host, heir = self._next_standby()
        with self._off([host]):
            lose_disks([host], roll_back=False)
        self._load.visit_all()
        with self._off([heir]):
            lose_disks([heir], roll_back=False)
        yield
        self.await_health()


def lose_disks(machines: list[Machine], roll_back: bool) -> None:
    for machine in machines:
        shutil.rmtree(machine.disk)
        if roll_back:
            os.rename(f"{machine.disk}.old", machine.disk)


@contextmanager
def etcd_stopped(members: list[Machine]) -> Fault:
    pids = [pid for member in members for pid in member.children()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: all(map(is_stopped, pids)), f"the etcd of {members} has stopped")
        yield
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def await_everyone(bed: Testbed, fleet: coppice.Fleet) -> None:
    def all_serve() -> bool:
        dead = [machine for machine in bed.machines if not machine.runs]
        assert not dead, f"{dead} stopped of its own accord"
        if not all(map(bed.votes, bed.etcd)):
            return False
        with suppress(coppice.Unavailable):
            return sum(host.serving for host in fleet.hosts()) == len(bed.hosts)
        return False

    eventually(all_serve, "all of etcd votes, and every host serves")
