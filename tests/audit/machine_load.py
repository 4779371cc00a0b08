"""A story of the machines' faults, whose effects are known beforehand, across moves and backups."""

import functools
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import coppice
from coppice.local import LocalFleet

from .calls import PATIENCE_S
from .sharing_load import SharingClient

WORKSHOP = Path(__file__).parent / "workshop"
FIRST_DAY = 20_819  # Of the environment's date, since 1970.
DATA = "/dev/disk/by-id/virtio-data"
BLOCK = "bs=4k count=1 status=none"
SLOW_S = 2
# The guests run for minutes, so only jumps and skews change the day.
REPORT = f"""udevadm settle
echo $((($(date +%s) + 43200) / 86400 - {FIRST_DAY}))
cat /root/word 2>/dev/null || echo
began=$(date +%s%N)
if dd if={DATA} of=/run/block iflag=direct {BLOCK} 2>/dev/null
then tr -d '\\0' </run/block; echo
else echo unreadable; fi
test $(($(date +%s%N) - began)) -ge {SLOW_S}000000000 && echo slow || echo fast"""
WRITE = f"""udevadm settle; echo $0 >/root/word; sync /root/word /root
printf $0 | dd of={DATA} oflag=direct conv=sync {BLOCK}"""


@dataclass(frozen=True)
class Expected:
    """What m1 must report after the faults that it has been given."""

    days: int = 0
    on_first_disk: str = ""
    on_data_disk: str = ""
    fails: bool = False
    is_slow: bool = False
    is_full: bool = False

    def report(self) -> list[str]:
        read = "unreadable" if self.fails else self.on_data_disk
        return [str(self.days), self.on_first_disk, read, "slow" if self.is_slow else "fast"]


class MachineClient(SharingClient):
    def mechanic(self) -> None:
        """Siblings get the same machine faults. Each has its effect once, in every later copy."""
        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=900)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            story, arch = self.mark(), next(self.load.arches)
            create = functools.partial(lease.create, str(WORKSHOP), clock="stepped", arch=arch)
            parent = self.call("begin", [], create, bool)

            def fork(cluster: coppice.Cluster, **options: Any) -> coppice.Group:
                return self.call("lease", [], lambda: lease.fork(cluster, 2, **options), bool)

            group = fork(parent, hosts=self.rng.sample(self.load.hosts, 2), history=3600)
            expected, past = Expected(), []
            for step in range(12):
                if self.load.stop.is_set():
                    return
                expected = self.give_fault(group, expected)
                if self.rng.random() < 0.4:
                    self.attempt(self.move, group[0])
                self.digests(group, f"{story}/{step}")
                past.append((self.call("local", [], group[0].status, bool).moment, expected))
                if self.rng.random() < 0.6:  # Otherwise the guest meets several faults at once.
                    self.expect_report(group, expected)
                if self.rng.random() < 0.3:
                    then = self.rng.randrange(len(past))
                    earlier = fork(self.rng.choice(group), at=past[then][0])
                    self.digests(earlier, f"{story}/{then}")
                    self.expect_report(earlier, past[then][1])
            stack.callback(self.attempt, self.call, "close", [], group.unprotect)
            self.restore_elsewhere(group, expected, story)

    def give_fault(self, group: coppice.Group, before: Expected) -> Expected:
        kind = self.rng.choice("jump skew write write fail slow fill heal reboot reimage".split())
        days, word = self.rng.randint(1, 300), self.mark()

        def each_m1(give: Any) -> None:
            for each in group:
                self.call("machine_fault", [each], lambda: give(each["m1"]), bool, kind=kind)

        if kind == "jump":
            self.call("machine_fault", group, lambda: group.jump(days=days), bool, kind=kind)
            return replace(before, days=before.days + days)
        if kind == "skew":
            each_m1(lambda m1: m1.skew(days=-days))
            return replace(before, days=before.days - days)
        if kind == "write":
            each_m1(lambda m1: m1.exec(["bash", "-c", WRITE, word], timeout=900))
            lacks_room = before.is_full and not before.on_data_disk
            written = before.on_data_disk if before.fails or lacks_room else word
            return replace(before, on_first_disk=word, on_data_disk=written)
        if kind == "fail":
            each_m1(lambda m1: m1.disk("data").fail())
            return replace(before, fails=True)
        if kind == "slow":
            each_m1(lambda m1: m1.disk("data").slow(seconds=SLOW_S))
            return replace(before, is_slow=True)
        if kind == "fill":
            each_m1(lambda m1: m1.disk("data").fill())
            return replace(before, is_full=True)
        if kind == "heal":
            each_m1(lambda m1: m1.disk("data").heal())
            return replace(before, fails=False, is_slow=False, is_full=False)
        if kind == "reboot":
            each_m1(lambda m1: m1.reboot())
            return before
        each_m1(lambda m1: m1.reimage())
        return Expected(days=before.days)

    def expect_report(self, group: coppice.Group, expected: Expected) -> None:
        def reports() -> list[list[str]]:
            results = group.exec(REPORT, "m1", timeout=900)
            return [each.check().stdout.splitlines() for each in results]

        self.call("report", group, reports, expect=[expected.report()] * len(group))

    def restore_elsewhere(self, group: coppice.Group, expected: Expected, story: str) -> None:
        self.call("local", group[:1], group[0].protect)
        self.digests(group, f"{story}/saved")
        with (
            tempfile.TemporaryDirectory() as folder,
            LocalFleet("1GiB", threads=1) as local,
            local.connect(PATIENCE_S) as fleet,
        ):
            if group[0].id not in self.back_up(Path(folder)):
                return
            options = "--salvage", "--paused", folder
            self.call("local", [], lambda: local.json("restore", *options), bool)
            restored = fleet.group([fleet.get(group[0].id)])
            self.call("local", [], restored[0].digest, same=f"{story}/saved")
            self.call("local", [], restored.resume)
            for copies in restored, group:
                self.expect_report(copies, expected)
                self.call("local", [], copies[0].digest, same=f"{story}/after")
