"""What happens to the fleet. Two lanes strike at once: one at hosts, one at disks and etcd."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import product
from pathlib import Path

from failing_disk import FailingDisk
from history.testbed import WRONG_CLOCK, Machine, Testbed, ip
from outages import running

import coppice
from coppice.local import BUILD, PROGRAM

from .calls import Refused
from .detail_load import raises
from .load import FILES, Client
from .record import Recorder

HOSTS = """kill_host restart_host pause_host_past_its_lease pause_host_briefly kill_engine
    pause_engine cut_off_host cut_host_from_etcd cut_host_from_peers lose_replies lose_replies
    crash_at_point crash_at_point stop_host cut_off_clients cut_off_clients_for_long
    pause_host_amid_requests pause_host_amid_requests jump_clocks kill_daemon_alone
    kill_heir_during_handover flap_host cut_one_link vanish_ephemeral_hosts""".split()
OTHERS = """full_host_disk full_host_disk failing_host_disk failing_host_disk full_etcd
    full_member_disk wipe_host roll_back_host drain_during_failover drain_during_failover
    kill_leader pause_leader cut_off_leader wipe_member roll_back_member lose_quorum
    slow_lagging_member kill_everything restart_holders kill_host_during_drain hung_host_disk
    replace_disks_in_turn slow_clean_restart stuttering_leader hide_packs retire_host
    restart_all_with_old_member restart_all_with_founder restart_all_with_damaged_member
    damage_member_log restart_all_but_one roll_back_all_members replace_folders_under_members
    probe_health update_without_owner poison_a_cluster stop_hosts_in_turn
    cut_power cut_power move_to_a_stuck_host hung_disk_under_a_lease hide_objects""".split()
POINTS = """fork.reserved fork.recorded fork.started command.stamped command.ended
    command.confirmed command.stored prune.recorded checkpoint.stored checkpoint.recorded
    journal.after_commit fleet.pause_prepared fleet.move_stopped fleet.move_recorded
    fleet.move_arrived recovery.replayed fleet.room_reserved fleet.part_sent fleet.part_applied
    fleet.blob_lent fleet.standby_stored""".split()
FILE_FAULTS = [
    *[("read", "error", 1)] * 3,
    ("read", "error", 3),
    ("read", "wrong bytes", 3),
    ("read", "short", 1),
    ("read", "delay", 1),
    ("open", "error", 1),
    ("write", "error", 1),
    ("write", "no room", 2),
    ("sync", "error", 1),
    ("sync", "delay", 1),
    ("rename", "error", 1),
]
DISK = "4g"
S3_IP = "10.0.200.1"  # The testbed's router has it, in its own network namespace.
HUNG_DISK_S = 75
PILED_CALLS = 80
QUOTA = "256MiB"
POISON = "echo crash the engine >/dev/console; sleep 1"  # With the planted "fragile-console".
SLOW_ETCD = '#!/bin/sh\ntest -e "$SLOW_START" && sleep 25\nexec {etcd} "$@"\n'


def prepare(bed: Testbed, folder: Path, plant: str) -> dict[Machine, FailingDisk]:
    """Gives each node a small disk of its own, before the fleet starts."""
    disks = {}
    library = next(BUILD.glob("**/test/libfailing_disk.so"))
    (folder / "bin").mkdir()
    (folder / "bin/etcd").write_text(SLOW_ETCD.format(etcd=BUILD / "libexec/etcd/etcd"))
    (folder / "bin/etcd").chmod(0o755)
    for machine in bed.machines:
        machine.disk.mkdir()
        if machine.role == "host" or machine is bed.etcd[0]:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "disk", machine.disk])
        machine.variables["COPPICE_PLANT"] = f"fragile-console,{plant}"
        machine.variables["GRPC_VERBOSITY"] = "ERROR"
        if machine.role == "host":
            (orders := folder / f"{machine.name}.orders").mkdir()
            disks[machine] = FailingDisk(orders)
            machine.variables |= {**disks[machine].env, "LD_PRELOAD": f"{library} {WRONG_CLOCK}"}
        else:
            machine.options = [f"--quota={QUOTA}"] + ["--resume-without-one"] * (len(bed.etcd) == 5)
            machine.variables["COPPICE_ETCD"] = f"{folder}/bin/etcd"
            machine.variables["SLOW_START"] = f"{machine.disk}.slow"
    return disks


def sizes_in_store(host: Machine) -> dict[int, int]:
    """By inode, since a file may be renamed."""
    return {each.inode(): each.stat().st_size for each in os.scandir(host.disk / "store")}


def empty(folder: Path) -> None:
    for each in folder.iterdir():
        shutil.rmtree(each) if each.is_dir() else each.unlink()


def copy(machine: Machine, name: str) -> Path:
    subprocess.run(["cp", "-a", machine.disk, path := Path(f"{machine.disk}.{name}")])
    return path


def put_back(machine: Machine, disk: Path) -> None:
    empty(machine.disk)
    subprocess.run(["cp", "-a", f"{disk}/.", machine.disk])
    shutil.rmtree(disk)


class Faults:
    def __init__(self, bed: Testbed, disks, client: Client, recorder: Recorder, seed: int) -> None:
        self.bed, self.disks, self.client, self.recorder = bed, disks, client, recorder
        self.rng = random.Random(seed)
        self.stop = threading.Event()
        self.host_lane = threading.Lock()
        self.struck: set[Machine] = set()
        self.choosing = threading.Lock()
        self.threads: list[threading.Thread] = []

    def start(self, only: list[str]) -> None:
        for name, plan in {"hosts": HOSTS, "others": OTHERS}.items():
            if plan := [each for each in only if each in plan] if only else plan:
                rng = random.Random(self.rng.getrandbits(32))
                self.threads.append(threading.Thread(target=self.lane, args=[plan, rng], name=name))
                self.threads[-1].daemon = True
                self.threads[-1].start()

    def finish(self, seconds: float) -> None:
        self.stop.set()
        for thread in self.threads:
            thread.join(seconds)

    def lane(self, plan: list[str], rng: random.Random) -> None:
        while True:
            for name in rng.sample(plan, len(plan)):
                if self.stop.wait(rng.uniform(4, 14)):
                    return
                with self.host_lane if name in HOSTS else threading.Lock():
                    if self.stop.is_set():
                        return
                    self.revive()
                    self.strike(name)

    def strike(self, name: str) -> None:
        n = self.recorder.begin("fault", [], name=name)
        print(f"{self.recorder.now():7.1f} {name}", flush=True)
        try:
            getattr(self, name)()
        except Exception:
            self.recorder.note("mistake", traceback.format_exc())
        self.recorder.end(n)

    def revive(self) -> None:
        """As systemd would. That a node ended unasked is recorded."""
        with self.choosing:
            for machine in set(self.bed.machines) - self.struck:
                if not machine.runs:
                    last = machine.log.read_text(errors="replace")[-600:]
                    self.recorder.note("exit", last, node=machine.name)
                    machine.start()

    def wait(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))

    def until(self, condition: Callable[[], object], seconds: float) -> bool:
        end = time.monotonic() + seconds
        while not condition():
            if time.monotonic() > end:
                return False
            time.sleep(0.3)
        return True

    def all_vote(self) -> bool:
        def look() -> bool:
            self.revive()
            return all(map(self.bed.votes, self.bed.etcd))

        votes = self.until(look, 180)
        self.recorder.note("recovered", votes, what="every member of etcd votes")
        return votes

    def problems(self) -> list[str]:
        with suppress(Refused):
            return self.client.call("check", [], self.client.fleet.check, vars).problems
        return ["no answer"]

    def is_whole(self) -> bool:
        with suppress(Refused):
            hosts = self.client.call("ask", [], self.client.fleet.hosts, len)
            return all(each.serving for each in hosts) and not self.problems()
        return False

    @contextmanager
    def victims(self, among: list[Machine], count: int = 1) -> Iterator[list[Machine]]:
        with self.choosing:
            free = [each for each in among if each not in self.struck and each.runs]
            chosen = self.rng.sample(free, min(count, len(free)))
            self.struck |= set(chosen)
        self.recorder.note("struck", [each.address for each in chosen])
        try:
            yield chosen
        finally:
            self.struck -= set(chosen)

    @contextmanager
    def off(self, machines: list[Machine]) -> Iterator[None]:
        self.recorder.note("killed", [each.name for each in machines])
        for each in machines:
            each.kill()
        try:
            yield
        finally:
            for each in machines:
                each.start()

    @contextmanager
    def paused(self, machines: list[Machine]) -> Iterator[None]:
        for each in machines:
            each.signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for each in machines:
                each.signal(signal.SIGCONT)

    def cut(self, these: list[Machine], those: list[Machine]):
        ways = [list(product(these, those)), list(product(those, these))]
        return self.bed.dropping(self.rng.choice([*ways, ways[0] + ways[1], ways[0] + ways[1]]))

    @contextmanager
    def mute(self, hosts: list[Machine]) -> Iterator[None]:
        """Nothing that they send reaches a client."""

        def change(verb: str) -> None:
            for host in hosts:
                ip([f"rule {verb} to {host.ip[:-1]}1 priority 1 blackhole"], host._enter)

        change("add")
        try:
            yield
        finally:
            change("delete")

    @contextmanager
    def alone(self) -> Iterator[bool]:
        """Holds off the hosts' lane, and says whether every copy is in place."""
        with self.host_lane:
            self.revive()
            whole = self.until(self.is_whole, 45)
            self.recorder.note("whole", whole)
            yield whole

    def drain(self, host: Machine, undo: bool) -> bool:
        with suppress(Refused):
            self.client.call(
                "drain",
                [],
                lambda: self.client.fleet.drain(host.address, undo=undo),
                host=host.address,
                undo=undo,
            )
            return True
        return False

    @contextmanager
    def full(self, machine: Machine) -> Iterator[None]:
        """The disk shrinks to what it holds, and keeps shrinking as that is freed."""
        done = threading.Event()

        def resize(size: object) -> None:
            command = [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"remount,size={size}",
                "disk",
                str(machine.disk),
            ]
            subprocess.run([*command, "--options-mode=ignore"], capture_output=True)

        def shrink() -> None:
            while not done.wait(0.2):
                resize(shutil.disk_usage(machine.disk).used + 4096)

        (thread := threading.Thread(target=shrink)).start()
        try:
            yield
        finally:
            self.recorder.note("free_bytes", shutil.disk_usage(machine.disk).free)
            done.set()
            thread.join()
            resize(DISK)

    # Hosts.

    def kill_host(self) -> None:
        with self.victims(self.bed.hosts) as hosts, self.off(hosts):
            self.wait(6, 14)

    def vanish_ephemeral_hosts(self) -> None:
        """All go at once with their disks, whatever else has failed."""
        ephemeral = [each for each in self.bed.hosts if "--ephemeral" in each.options]
        with self.victims(ephemeral, len(ephemeral)) as hosts, self.off(hosts):
            for host in hosts:
                empty(host.disk)
            self.wait(0, 14 if hosts else 0)

    def restart_host(self) -> None:
        with self.victims(self.bed.hosts, self.rng.randint(1, 2)) as hosts, self.off(hosts):
            pass

    def terminate(self, host: Machine) -> None:
        assert host._process
        host._process.terminate()

    def stop_host(self) -> None:
        with self.victims(self.bed.hosts) as [host]:
            self.terminate(host)
            self.until(lambda: not host.runs, 15)
            with self.off([host]):
                self.wait(0, 3)

    def kill_heir_during_handover(self) -> None:
        with self.victims(self.bed.hosts, 2) as [host, heir]:
            self.terminate(host)
            self.wait(0.3, 3)
            with self.rng.choice([self.off, self.paused])([heir]):
                self.until(lambda: not host.runs, 8)
            with self.off([host]):
                pass

    def stop_hosts_in_turn(self) -> None:
        """As in an upgrade. Each is left to stop by itself."""
        with self.alone(), self.victims(self.bed.hosts, 3) as hosts:
            for host in hosts:
                self.terminate(host)
                has_stopped = self.until(lambda: not host.runs, 180)
                self.recorder.note("recovered", has_stopped, what=f"{host} stops when told to")
                with self.off([host]):
                    pass
                self.wait(2, 6)

    def upgrade(self) -> None:
        """From an earlier protocol, so all stop together, unless they have just crashed."""
        stop = self.rng.choice([Machine.stop, Machine.kill])
        self.recorder.note("killed", [each.name for each in self.bed.machines], how=stop.__name__)
        for machines in self.bed.hosts, self.bed.etcd:
            with ThreadPoolExecutor(len(machines)) as threads:
                list(threads.map(stop, machines))
        for machine in self.bed.machines:
            machine.program = PROGRAM
            machine.start()

    def move_to_a_stuck_host(self) -> None:
        """No replay can catch up there, so the cluster must go on answering where it is."""
        client = self.client
        with self.alone(), self.victims(self.bed.hosts, 2) as [source, target], suppress(Refused):
            [cluster] = client.fork(client.pick(), 1, clock="stepped", hosts=[source.address])
            threads = ThreadPoolExecutor(2)
            try:
                client.append([cluster])
                self.signal_engine(target, signal.SIGSTOP)
                threads.submit(client.move, client.fleet.get(cluster.id), target.address)
                self.wait(1, 3)
                answered = self.until(threads.submit(client.append, [cluster]).done, 15)
                self.recorder.note("recovered", answered, what="a move that waits stops nothing")
            finally:
                self.signal_engine(target, signal.SIGCONT)
                threads.shutdown()
                client.prune([cluster])

    def flap_host(self) -> None:
        """It wakes at about the moment at which the others give up on it."""
        for _ in range(5):
            with self.victims(self.bed.hosts) as hosts, self.paused(hosts):
                self.wait(0.7, 1.8)
            self.wait(0.1, 1)

    def pause_host_past_its_lease(self) -> None:
        with self.victims(self.bed.hosts) as hosts, self.paused(hosts):
            self.wait(5, 16)

    def pause_host_briefly(self) -> None:
        for _ in range(3):
            with self.victims(self.bed.hosts) as hosts, self.paused(hosts):
                self.wait(1, 5)

    def signal_engine(self, host: Machine, number: int) -> None:
        for engine in host.children():
            with suppress(ProcessLookupError):
                os.kill(engine, number)

    def kill_engine(self) -> None:
        with self.victims(self.bed.hosts) as [host]:
            self.signal_engine(host, signal.SIGKILL)

    def kill_daemon_alone(self) -> None:
        with self.victims(self.bed.hosts) as [host]:
            assert host._process
            engines = host.children()
            host._process.kill()
            host._process.wait()
            gone = self.until(lambda: not any(map(running, engines)), 30)
            self.recorder.note("recovered", gone, what="an engine dies with its daemon")
            host.start()

    def poison_a_cluster(self) -> None:
        """It crashes engines until it is quarantined, and is released as it was last shown."""
        client, story = self.client, self.client.mark()
        with self.alone(), suppress(Refused):
            [cluster] = client.fork(client.pick(), 1, clock="stepped")
            try:
                client.advance([cluster], 4_000_000_000)
                client.status(cluster, story)
                self.recorder.note("poisoned", cluster.id)
                if client.call(
                    "poison",
                    [cluster],
                    lambda: raises(coppice.Quarantined, lambda: cluster["m0"].exec(POISON)),
                ):
                    client.call("update", [cluster], cluster.release, key="paused", value=True)
                    client.status(cluster, story)
            finally:
                client.prune([cluster])

    def update_without_owner(self) -> None:
        """Either it is prompt, or no other host has adopted the cluster by its end."""
        client = self.client
        with self.alone(), self.victims(self.bed.hosts) as [host], suppress(Refused):
            [cluster] = client.fork(client.pick(), 1, paused=True, hosts=[host.address])
            with self.off([host]):
                began = time.monotonic()
                client.update([cluster], "note", client.mark())
                is_prompt = time.monotonic() - began < 4
                right = is_prompt or client.get(cluster.id).host == host.address
                self.recorder.note("recovered", right, what="an update waits for no owner")
                client.prune([cluster])

    def pause_engine(self) -> None:
        with self.victims(self.bed.hosts) as [host]:
            self.signal_engine(host, signal.SIGSTOP)
            self.wait(6, 16)
            self.signal_engine(host, signal.SIGCONT)

    def cut_off_host(self) -> None:
        with self.victims(self.bed.hosts) as hosts, self.cut(hosts, self.bed.machines):
            self.wait(4, 14)

    def cut_host_from_etcd(self) -> None:
        with self.victims(self.bed.hosts) as hosts, self.cut(hosts, self.bed.etcd):
            self.wait(4, 14)

    def cut_host_from_peers(self) -> None:
        with self.victims(self.bed.hosts) as hosts, self.cut(hosts, self.bed.hosts):
            self.wait(4, 14)

    def cut_one_link(self) -> None:
        """Clients, etcd and the other hosts still reach both its ends."""
        with self.victims(self.bed.hosts, 2) as hosts, self.cut(hosts[:1], hosts[1:]):
            self.wait(10, 45)

    def lose_replies(self) -> None:
        """Clients' requests reach the host, but nothing of its reaches them."""
        with self.victims(self.bed.hosts) as hosts, self.mute(hosts):
            self.wait(3, 14)

    def cut_off_clients(self) -> None:
        """For less than the 30 s within which a retry must lose nothing."""
        with self.mute(self.bed.hosts):
            self.wait(14, 19)

    def cut_off_clients_for_long(self) -> None:
        """Their commands may be killed, but none may be given a wrong answer."""
        with self.mute(self.bed.hosts):
            self.wait(38, 45)

    def pause_host_amid_requests(self) -> None:
        """It has read requests that wait for etcd, and wakes after they were settled elsewhere."""
        with self.victims(self.bed.hosts) as hosts, ExitStack() as pause:
            with self.victims(self.bed.etcd, len(self.bed.etcd)) as members, self.paused(members):
                self.wait(0.3, 0.6)
                pause.enter_context(self.paused(hosts))
            self.wait(8, 14)

    def crash_at_point(self) -> None:
        """With the release's programs, this is only a restart."""
        with self.victims(self.bed.hosts) as [host]:
            point = f"{self.rng.choice(POINTS)}:{self.rng.randint(1, 4)}"
            with self.off([host]):
                host.variables["COPPICE_CRASH_AT"] = point
            del host.variables["COPPICE_CRASH_AT"]
            self.recorder.note("point", self.until(lambda: not host.runs, 15), point=point)
            with self.off([host]):
                self.wait(0, self.rng.choice([0, 8]))

    def jump_clocks(self) -> None:
        """The wall clocks of two hosts stay wrong, through the faults that follow."""
        for host in self.rng.sample(self.bed.hosts, 2):
            host.set_clock(self.rng.choice([-1, 1]) * self.rng.choice([30, 3600, 400 * 86400]))

    # Disks.

    def full_host_disk(self) -> None:
        """The other lane may strike the same host meanwhile."""
        host = self.rng.choice(self.bed.hosts)
        self.recorder.note("struck", [host.address])
        with self.full(host):
            self.wait(15, 35)

    def failing_host_disk(self) -> None:
        host = self.rng.choice(self.bed.hosts)
        for operation, fault, every in self.rng.sample(FILE_FAULTS, 2):
            with self.disks[host].failing(operation, fault, host.disk / "store", every=every):
                self.wait(4, 24)
            hits = self.disks[host].hits
            self.recorder.note(
                "file_fault", hits, host=host.address, fault=[operation, fault, every]
            )

    def replace_disks(self, machines: list[Machine], roll_back: bool) -> None:
        old = {}
        for machine in machines if roll_back else []:
            with self.paused([machine]):
                old[machine] = copy(machine, "old")
            self.wait(6, 12)
        with self.off(machines):
            for machine in machines:
                put_back(machine, old[machine]) if roll_back else empty(machine.disk)
            self.wait(0, self.rng.choice([0, 8]))

    def lose_host_disk(self, roll_back: bool) -> None:
        """Only once the last such loss is repaired. Two are lost only while no other host fails."""
        count = self.rng.randint(1, 2)
        with ExitStack() as calm:
            calm.enter_context(self.host_lane)
            whole = self.until(self.is_whole, 45)
            self.recorder.note("whole", whole, disks=count)
            if count == 1:
                calm.close()
            with self.victims(self.bed.hosts, count if whole else 0) as hosts:
                self.replace_disks(hosts, roll_back)

    def wipe_host(self) -> None:
        self.lose_host_disk(roll_back=False)

    def roll_back_host(self) -> None:
        self.lose_host_disk(roll_back=True)

    def drain_during_failover(self) -> None:
        with self.victims(self.bed.hosts) as [dead]:
            host = self.rng.choice(self.bed.hosts)
            thread = threading.Timer(self.rng.uniform(0, 6), self.drain, [host, False])
            thread.daemon = True
            thread.start()
            self.wait(0, 2)
            with self.off([dead]):
                self.wait(6, 12)
        thread.join()
        self.wait(3, 6)
        self.drain(host, undo=True)

    def kill_host_during_drain(self) -> None:
        """If the drain succeeds all the same, the disk is not needed, and is wiped."""
        with self.alone() as whole, self.victims(self.bed.hosts) as [host]:
            draining = ThreadPoolExecutor(1).submit(self.drain, host, False)
            self.wait(0.2, 3)
            with self.off([host]):
                if self.until(draining.done, 20) and draining.result() and whole:
                    empty(host.disk)
        draining.result()
        self.drain(host, undo=True)

    def retire_host(self) -> None:
        """It can be removed only once it is drained. It joins again, on its disk or another."""
        client = self.client
        keepers = [each for each in self.bed.hosts if "--ephemeral" not in each.options]
        with self.alone(), self.victims(keepers) as [host], suppress(Refused):

            def removed() -> bool:
                return not raises(coppice.InvalidRequest, lambda: client.fleet.remove_host(name))

            name = host.address
            with self.off([host]):
                self.wait(6, 10)
                client.call("retire", [], removed, host=name, expect=False)
            self.until(self.is_whole, 45)
            if not self.drain(host, undo=False):
                return
            with self.off([host]):
                client.call("retire", [], lambda: self.until(removed, 60), host=name, expect=True)
                if self.rng.random() < 0.5:
                    empty(host.disk)
        self.until(self.is_whole, 45)

    def restart_holders(self) -> None:
        """The holders of a paused host's latest copies restart, and then its own disk is lost."""
        with self.alone() as whole, self.victims(self.bed.hosts, 3) as [sender, *holders]:
            with self.paused([sender]):
                with self.off(holders):
                    pass
                self.wait(2, 4)
            self.wait(3, 8)
            self.replace_disks([sender] if whole else [], roll_back=False)

    def doctor_sees_every_copy(self) -> bool:
        variables = {**os.environ, "COPPICE_DIR": str(self.bed.fleet)}
        said = subprocess.run([PROGRAM, "doctor"], env=variables, capture_output=True, text=True)
        with suppress(Refused):
            hosts = self.client.call("ask", [], self.client.fleet.hosts, len)
            return all(each.serving for each in hosts) and "has its copies" in said.stdout
        return False

    def replace_disks_in_turn(self) -> None:
        """As operations.md says: the next goes as soon as `doctor` misses no copy."""
        with self.alone() as whole, self.victims(self.bed.hosts, 3 if whole else 0) as hosts:
            for host in hosts:
                with self.off([host]):
                    empty(host.disk)
                self.wait(2, 3)
                if not self.until(self.doctor_sees_every_copy, 60):
                    return

    def hide_objects(self) -> None:
        """The object store is unmounted, or silent. Only the story `hermit` puts any there."""

        def change(verb: str) -> None:
            for host in hosts:
                ip([f"rule {verb} to {S3_IP} priority 1 blackhole"], host._enter)

        hosts = self.rng.choice([self.bed.hosts, self.bed.hosts[:1]])
        objects = self.bed.fleet.with_name("objects")
        away = objects.rename(objects.with_name("objects.away"))
        change("add")
        self.wait(3, 25)
        change("delete")
        shutil.rmtree(objects, ignore_errors=True)
        away.rename(objects)

    def hide_packs(self) -> None:
        """Some are not there when their host starts, and are put back later."""
        with self.alone(), self.victims(self.bed.hosts) as [host]:
            with self.off([host]):
                packs = sorted((host.disk / "store").glob("*.pack"))
                hidden = {
                    each: each.rename(host.disk / each.name)
                    for each in self.rng.sample(packs, min(5, len(packs)))
                }
            self.wait(8, 14)
            for place, pack in hidden.items():
                pack.unlink() if place.exists() else pack.rename(place)

    def hung_disk_under_a_lease(self) -> None:
        """Calls pile up behind it for longer than a lease lasts, which its renewals must not."""
        client = self.client
        with self.alone(), self.victims(self.bed.hosts) as hosts, suppress(Refused):
            [cluster] = client.fork(client.pick(), 1, clock="stepped", hosts=[hosts[0].address])
            with (
                ThreadPoolExecutor(PILED_CALLS) as threads,
                self.disks[hosts[0]].failing("write", "delay", hosts[0].disk / "store"),
            ):
                for _ in range(PILED_CALLS):
                    threads.submit(client.attempt, client.write, cluster, FILES[0], 70_000)
                time.sleep(HUNG_DISK_S)
            client.offer([cluster])

    def hung_host_disk(self) -> None:
        """Large writes must get through meanwhile, to its own clusters and to other hosts'."""
        client, operation = self.client, self.rng.choice(["write", "sync"])
        with self.alone(), self.victims(self.bed.hosts, 2) as hosts, suppress(Refused):
            group = client.fork(client.pick(), 2, clock="stepped", hosts=[h.address for h in hosts])
            threads = ThreadPoolExecutor(2)
            with self.disks[hosts[0]].failing(operation, "delay", hosts[0].disk / "store"):
                writes = [threads.submit(client.write, each, FILES[0], 70_000) for each in group]
                self.until(lambda: all(each.done() for each in writes), HUNG_DISK_S)
                for whose, write in zip(["its own", "another host's"], writes):
                    what = f"a write to {whose} cluster goes round a disk whose {operation} hangs"
                    self.recorder.note("recovered", write.done(), what=what)
            threads.shutdown()
            client.offer(group)

    def cut_power(self) -> None:
        """Of every host. No sync ends for a while first, so what is written then is lost."""
        with self.alone(), self.victims(self.bed.hosts, 99) as hosts, ExitStack() as unsynced:
            for host in hosts:
                store = host.disk / "store"
                unsynced.enter_context(self.disks[host].failing("sync", "delay", store))
            with self.paused(hosts):
                self.until(lambda: all(each.is_frozen for each in hosts), 30)
                synced = [sizes_in_store(host) for host in hosts]
            self.wait(2, 8)
            with self.off(hosts):
                unsynced.close()
                lost_bytes = 0
                for host, sizes in zip(hosts, synced):
                    for file in filter(os.DirEntry.is_file, os.scandir(host.disk / "store")):
                        size = file.stat().st_size
                        kept = min(sizes.get(file.inode(), 0), size)
                        kept = self.rng.choice([kept, self.rng.randint(kept, size)])
                        os.truncate(file, kept)
                        os.truncate(file, self.rng.choice([kept, size]))  # Its size may survive.
                        lost_bytes += size - kept
                self.recorder.note("lost_bytes", lost_bytes)

    def slow_clean_restart(self) -> None:
        """All hosts stop cleanly, and their last checkpoints take longer than a lease lasts."""
        with self.host_lane, self.victims(self.bed.hosts, len(self.bed.hosts)) as hosts:
            with ExitStack() as slow:
                for host in hosts:
                    slow.enter_context(
                        self.disks[host].failing("sync", "delay", host.disk / "store")
                    )
                    self.terminate(host)
                self.wait(33, 36)
            self.until(lambda: not any(each.runs for each in hosts), 20)
            with self.off(hosts):
                pass
