"""What happens to etcd's members. These faults share the lane of those that strike at disks."""

import os
import subprocess
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import grpc
from history.testbed import Machine
from outages import etcdctl

from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM

from .faults import Faults, copy, empty, put_back
from .guard_load import answer, channel_as

SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"  # Each is a HealthCheckResponse.


def flip_a_bit(member: Machine, pattern: str) -> None:
    """In the name of a label."""
    for path in member.disk.rglob(pattern):
        path.write_bytes(path.read_bytes().replace(b"\x04note", b"\x04notd"))


class AllFaults(Faults):
    def leader(self):
        self.all_vote()
        return self.victims([self.bed.leader() or self.bed.etcd[0]])

    def kill_leader(self) -> None:
        with self.leader() as members, self.off(members):
            self.wait(0, 8)

    def pause_leader(self) -> None:
        with self.leader() as members, self.paused(members):
            self.wait(3, 10)

    def stuttering_leader(self) -> None:
        """It runs for a tenth of the time, and never stops for long enough to be replaced."""
        with self.leader() as members:
            for _ in range(25):
                with self.paused(members):
                    self.wait(0.4, 0.7)
                self.wait(0.04, 0.08)

    def cut_off_leader(self) -> None:
        with self.leader() as members, self.cut(members, self.bed.etcd):
            self.wait(3, 10)

    def wipe_member(self) -> None:
        with self.leader() as members:
            self.replace_disks(members, roll_back=False)

    def roll_back_member(self) -> None:
        with self.leader() as members:
            self.replace_disks(members, roll_back=True)

    def full_member_disk(self) -> None:
        self.all_vote()
        with self.full(self.bed.etcd[0]):
            self.wait(15, 25)

    def lose_quorum(self) -> None:
        self.all_vote()
        with self.victims(self.bed.etcd, len(self.bed.etcd) // 2 + 1) as members:
            with self.rng.choice([self.off, self.paused])(members):
                self.wait(4, 10)

    def slow_lagging_member(self) -> None:
        """One misses some writes. Then all restart, and its etcd takes 25 s to start."""
        self.all_vote()
        with self.victims(self.bed.etcd, len(self.bed.etcd)) as [late, *others]:
            slow = Path(late.variables["SLOW_START"])
            slow.touch()
            with self.off([late]):
                self.wait(2, 5)
                with self.off(others):
                    pass
        self.all_vote()
        slow.unlink()

    def kill_everything(self) -> None:
        self.all_vote()
        with self.host_lane, self.victims(self.bed.machines, 99) as machines, self.off(machines):
            self.wait(0, 2)

    def restart_all_spoiling(self, member: Machine, spoil: Callable[[], object]) -> None:
        """No quorum is left to replace its disk. If it refuses that, it is given an empty one."""
        with self.host_lane, self.victims(self.bed.machines, 99) as machines:
            with self.off(machines):
                spoil()
            refused = not self.until(lambda: self.bed.votes(member), 45)
            self.recorder.note("refused_its_disk", refused)
            with self.off([member] if refused else []):
                if refused:
                    empty(member.disk)
        self.all_vote()

    def restart_all_with_old_member(self) -> None:
        self.all_vote()
        member = self.rng.choice(self.bed.etcd)
        with self.paused([member]):
            old = copy(member, "old")
        self.wait(4, 10)
        self.restart_all_spoiling(member, lambda: put_back(member, old))

    def restart_all_with_founder(self) -> None:
        """One member's disk is as it was before the fleet first started."""
        self.all_vote()
        member = self.rng.choice(self.bed.etcd)

        def found_again() -> None:
            empty(member.disk)
            subprocess.run([PROGRAM, "etcd", "--dir", member.disk, "--found"], check=True)

        self.restart_all_spoiling(member, found_again)

    def restart_all_with_damaged_member(self) -> None:
        """A bit is flipped in one member's database or log."""
        self.all_vote()
        member, pattern = self.rng.choice(self.bed.etcd), self.rng.choice(["db", "*.wal"])
        self.restart_all_spoiling(member, lambda: flip_a_bit(member, pattern))

    def full_etcd(self) -> None:
        """Another program fills it, to where hosts refuse inputs or else to its quota."""
        self.all_vote()
        tls = [(self.bed.fleet / f"tls/etcd/{n}.pem").read_bytes() for n in ("ca", "key", "cert")]
        addresses = [each.address for each in self.bed.etcd]
        most = self.rng.choice([800, 1200])
        credentials = grpc.ssl_channel_credentials(*tls)
        with grpc.secure_channel(addresses[1], credentials, CHANNEL_OPTIONS) as etcd:
            with suppress(grpc.RpcError):
                for count in range(most):
                    # A PutRequest, with a key of 10 bytes and a value of 256 KiB.
                    put = b"\x0a\x0aother/%04d\x12\x80\x80\x10" % count + bytes(1 << 18)
                    etcd.unary_unary("/etcdserverpb.KV/Put")(put, timeout=10)
        self.recorder.note("filled", count)
        self.wait(12, 25)
        freed = self.until(
            lambda: etcdctl(self.bed.fleet, addresses, "del", "--prefix", "other/"), 90
        )
        self.recorder.note("recovered", freed, what="the other program's keys can be deleted")

    def damage_member_log(self) -> None:
        """The others have a quorum, so it rejoins with no operator."""
        with self.leader() as members, self.off(members):
            for member in members:
                flip_a_bit(member, "*.wal")
        self.all_vote()

    def restart_all_but_one(self) -> None:
        """Four of five members come back by themselves. Three would wait for the third."""
        if len(self.bed.etcd) < 5:
            return
        self.all_vote()
        with self.victims(self.bed.etcd, 5) as [dead, *others], self.off([dead]):
            with self.off(others):
                pass
            resumed = self.until(lambda: all(map(self.bed.votes, others)), 120)
            self.recorder.note("recovered", resumed, what="four of five members vote")
        self.all_vote()

    def roll_back_all_members(self) -> None:
        """The hosts must serve nothing from those disks, and go on once the right ones are back."""
        self.all_vote()
        with self.alone(), self.victims(self.bed.machines, 99):
            with self.paused(members := self.bed.etcd):
                old = [copy(each, "old") for each in members]
            self.wait(4, 8)
            with self.off(members):
                right = [copy(each, "right") for each in members]
                for member, disk in zip(members, old):
                    put_back(member, disk)
            self.until(lambda: all(map(self.bed.votes, members)), 60)
            self.wait(6, 10)
            with self.off(members):
                for member, disk in zip(members, right):
                    put_back(member, disk)
            for host in self.bed.hosts:
                if not host.runs:  # It has refused that etcd.
                    host.start()
        self.all_vote()

    def replace_folders_under_members(self) -> None:
        """A majority runs on files that have been replaced by older ones."""
        self.all_vote()
        with self.victims(self.bed.etcd, len(self.bed.etcd) // 2 + 1) as members:
            with self.paused(members):
                old = [copy(each, "old") for each in members]
            self.wait(3, 6)
            with self.paused(members):
                for member, disk in zip(members, old):
                    put_back(member, disk)
            self.wait(8, 12)
        self.all_vote()

    def probe_health(self) -> None:
        """Hosts say that they do not serve while etcd has no quorum, and still give metrics."""

        def all_say(status: bytes) -> bool:
            self.revive()
            fleet, method = self.bed.fleet, "/grpc.health.v1.Health/Check"
            channels = (channel_as(fleet, h.address, "client", "client") for h in self.bed.hosts)
            return all(answer(each, method) == status for each in channels)

        def has_metrics() -> bool:
            variables = {**os.environ, "COPPICE_DIR": str(self.bed.fleet)}
            said = subprocess.run([PROGRAM, "metrics"], env=variables, capture_output=True)
            return b"\ncoppice_etcd_reachable 0" in said.stdout

        self.all_vote()
        with self.host_lane:
            serve = self.until(lambda: all_say(SERVING), 120)
            self.recorder.note("recovered", serve, what="every host is SERVING")
            with self.victims(self.bed.etcd, 99) as members, self.paused(members):
                right = self.until(lambda: all_say(NOT_SERVING) and has_metrics(), 25)
                self.recorder.note(
                    "recovered", right, what="every host is NOT_SERVING, with metrics"
                )
