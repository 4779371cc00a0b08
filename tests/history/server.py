"""Runs one machine of a real fleet, and makes it fail by a timetable. It must be root.

    cd tests
    ../build/bin/python -m history.server ME a b c d --data DIR --logs DIR --start UNIX_TIME

The first three machines are etcd's members, and all are hosts, as in docs/deployment.md. Each draws
the same timetable from the seed, so none needs to hear from another. After a power loss, run the
same command again. It sets the machine's clock and routes, so use one that does nothing else.
"""

import argparse
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from outages import etcdctl
from waiting import eventually

from coppice.fleet_folder import FleetFolder
from coppice.local import PROGRAM

from .faults import Fault, lose_disks
from .testbed import IP, Machine, ip

TURN_S = 24
MEMBERS = 3
RULE_PRIORITY = 77

# Each fault, whom it may strike, and how many of them.
ANY_TIME = [
    ("kill_host", "hosts", 1),
    ("restart_host", "hosts", 2),
    ("kill_engine", "hosts", 1),
    ("crash_engine", "hosts", 2),
    ("pause_host", "hosts", 1),
    ("pause_engine", "hosts", 1),
    ("pause_machine", "hosts", 1),
    ("cut_off", "hosts", 1),
    ("mute", "hosts", 1),
    ("deafen", "hosts", 1),
    ("cut_one_link", "hosts", 2),
    ("jump_clock", "hosts", 2),
    ("fill_disk", "hosts", 1),
    ("drain", "hosts", 1),
    ("kill_member", "members", 1),
    ("pause_member", "members", 1),
    ("kill_quorum", "members", 2),
    ("pause_quorum", "members", 2),
    ("kill_machine", "members", 3),
]
# One disk at a time, with a turn or two between them for repair.
LOST_DISKS = [
    ("wipe_host", "hosts", 1),
    ("roll_back_member", "members", 1),
    ("roll_back_host", "hosts", 1),
    ("wipe_member", "members", 1),
    ("roll_back_machine", "members", 1),
    ("wipe_machine", "members", 1),
    ("damage_store", "hosts", 1),
    ("wipe_during_rejoin", "members", 2),
]


def timetable(seed: int, turn: int, names: list[str]) -> tuple[float, dict[str, list[str]]]:
    """How long this turn's faults last, and the machines that each strikes."""
    rng = random.Random(f"{seed} {turn}")
    if turn % 4 == 3:
        faults = [LOST_DISKS[(seed + turn // 4) % len(LOST_DISKS)]]
    else:
        faults = rng.sample(ANY_TIME, rng.choice([1, 1, 2]))
    among = {"hosts": names, "members": names[:MEMBERS]}
    return rng.uniform(2, 14), {name: rng.sample(among[kind], n) for name, kind, n in faults}


def take_peer_port() -> socket.socket | None:
    with suppress(OSError):
        return socket.create_server(("", 7380))
    return None


class Server:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._me: str = options.me
        self._others = [name for name in options.machines if name != self._me]
        self._host = self._process("host", 7400, f"--memory={options.memory}")
        self._members = (
            [self._process("etcd", 7379)] if self._me in options.machines[:MEMBERS] else []
        )
        self._all = [self._host, *self._members]
        self._meant_off: list[Machine] = []
        self._ballast: Path = options.data / "ballast"
        self._leave: Path = options.logs / "may_stand_in"  # The operator's, until all vote again.
        self._pass_on_leave()

        # The wall clock is about to become useless, and this process may not live to put it right.
        offset = options.logs / "clock_offset"
        if not offset.exists():
            offset.write_text(str(time.time() - time.monotonic()))
        self._offset_s = float(offset.read_text())

    def _process(self, role: str, port: int, *options: str) -> Machine:
        process = Machine(self._options.logs, role, 0, "", port)
        process.address = f"{self._me}:{port}"
        process.listen = f"0.0.0.0:{port}"
        process.disk = self._options.data / role
        process.options = list(options)
        process.variables = {"COPPICE_DIR": str(FleetFolder(None).path)}
        return process

    def _now(self) -> float:
        return time.monotonic() + self._offset_s

    def _log(self, **entry: object) -> None:
        with open(self._options.logs / "faults", "a") as log:
            print(json.dumps({"machine": self._me, "ended": self._now(), **entry}), file=log)

    def _wait_until(self, moment: float) -> None:
        """Meanwhile it starts whatever has stopped of its own accord, as systemd would."""
        while (left := moment - self._now()) > 0:
            time.sleep(min(left, 1))
            for process in self._all:
                if not process.runs and process not in self._meant_off:
                    self._log(stopped=process.role)
                    process.start()

    def run(self) -> None:
        self._clear_up()
        self._log(started=True)
        for process in self._all:
            process.start()
        options = self._options
        for turn in range(int(options.seconds / TURN_S)):
            if (due := options.start + turn * TURN_S) + 5 > self._now():
                self._wait_until(due)
                self._take(turn)
        while True:
            self._wait_until(self._now() + 60)

    def _clear_up(self) -> None:
        self._ballast.unlink(missing_ok=True)
        for process in self._all:
            shutil.rmtree(f"{process.disk}.old", ignore_errors=True)
        while not subprocess.call([IP, *f"rule delete priority {RULE_PRIORITY}".split()]):
            pass
        if abs(time.time() - self._now()) > 1:
            time.clock_settime(time.CLOCK_REALTIME, self._now())
        subprocess.Popen([PROGRAM, "drain", self._host.address, "--undo"])

    def _take(self, turn: int) -> None:
        seconds, faults = timetable(self._options.seed, turn, self._options.machines)
        if self._leave.exists() and self._all_vote():
            self._leave.unlink()
            self._pass_on_leave()
        with ExitStack() as stack:
            lost = {each for fault in faults.items() for each in self._unreachable(*fault)}
            stack.enter_context(self._dropping(lost))
            for name, victims in faults.items():
                if self._me in victims and self._is_fair(name):
                    stack.enter_context(contextmanager(self._fault)(name, victims))
                    entry = dict(turn=turn, name=name, victims=victims, began=self._now())
                    stack.callback(self._log, **entry)
            self._wait_until(self._now() + seconds)

    def _unreachable(self, name: str, victims: list[str]) -> list[str]:
        if self._me not in victims:
            return victims if name in ("cut_off", "deafen") else []
        if name == "cut_one_link":
            return [each for each in victims if each != self._me]
        return self._others if name in ("cut_off", "mute") else []

    def _is_fair(self, name: str) -> bool:
        """A member's disk is lost only if all three vote, so that no losses overlap by chance."""
        if not name.startswith(("wipe", "roll_back")) or name.endswith("host"):
            return True
        return self._all_vote()

    def _all_vote(self) -> bool:
        addresses = [f"{each}:7379" for each in self._options.machines[:MEMBERS]]
        replies = etcdctl(FleetFolder(None).path, addresses, "endpoint", "status") or []
        return sum(not reply["Status"].get("isLearner") for reply in replies) == MEMBERS

    def _fault(self, name: str, victims: list[str]) -> Fault:
        act, _, part = name.rpartition("_")
        parts = {"host": [self._host], "member": self._members, "quorum": self._members}
        processes = parts.get(part, self._all)
        if part == "engine":
            signals = {"kill": signal.SIGKILL, "crash": signal.SIGSEGV, "pause": signal.SIGSTOP}
            yield from self._signal_engine(signals[act])
        elif name == "wipe_during_rejoin":
            yield from self._fail_to_rejoin() if self._me == victims[0] else self._wipe_a_voter()
        elif act == "pause":
            with self._paused(processes):
                yield
        elif act in ("kill", "restart", "wipe", "roll_back"):
            yield from self._stop(processes, act)
        elif name in ("jump_clock", "fill_disk", "damage_store", "drain"):
            yield from getattr(self, f"_{name}")()
        else:
            yield

    @contextmanager
    def _dropping(self, machines: set[str]) -> Iterator[None]:
        drop = f"priority {RULE_PRIORITY} blackhole"
        rules = [f"to {socket.gethostbyname(each)} {drop}" for each in machines]
        ip(f"rule add {rule}" for rule in rules)
        yield
        ip(f"rule delete {rule}" for rule in rules)

    @contextmanager
    def _paused(self, processes: list[Machine]) -> Iterator[None]:
        for number in signal.SIGSTOP, signal.SIGCONT:
            for process in processes:
                if process.runs:
                    process.signal(number)
            if number == signal.SIGSTOP:
                yield

    def _signal_engine(self, first: int) -> Fault:
        engines = self._host.children() if self._host.runs else []
        for number in first, signal.SIGCONT:
            for engine in engines:
                with suppress(ProcessLookupError):
                    os.kill(engine, number)
            if number == first:
                yield

    def _stop(self, processes: list[Machine], act: str) -> Fault:
        processes = [each for each in processes if each not in self._meant_off]
        if act == "roll_back":
            with self._paused(processes):
                for process in processes:
                    subprocess.run(["cp", "-a", process.disk, f"{process.disk}.old"])
            os.sync()
            self._wait_until(self._now() + 8)
        for process in processes:
            process.kill()
        if act in ("wipe", "roll_back"):
            lose_disks(processes, roll_back=act == "roll_back")
        off = [] if act == "restart" or (act != "kill" and random.random() < 0.5) else processes
        self._meant_off += off
        for process in set(processes) - set(off):
            process.start()
        yield
        for process in off:
            self._meant_off.remove(process)
            process.start()

    def _fail_to_rejoin(self) -> Fault:
        """With its port taken, a member gives up its vote and its data, and gets no further."""
        self._wait_until(self._now() + 2)  # The other victim looks whether this is fair.
        self._members[0].kill()
        port = eventually(take_peer_port, "the last thread of etcd is gone")
        assert port
        with port:
            self._members[0].start()
            self._wait_until(self._now() + 14)
        yield

    def _wipe_a_voter(self) -> Fault:
        self._wait_until(self._now() + 12)
        listed = etcdctl(FleetFolder(None).path, [f"{self._me}:7379"], "member", "list") or {}
        voters = sum(not each.get("isLearner") for each in listed.get("members", ()))
        self._log(voters=voters)
        if voters == 2:
            self._leave.touch()
            self._pass_on_leave()
        yield from self._stop(self._members if voters == 2 else [], "wipe")

    def _pass_on_leave(self) -> None:
        for member in self._members:
            member.options = ["--stand-in"] if self._leave.exists() else []

    def _jump_clock(self) -> Fault:
        jump_s = random.choice([-1, 1]) * random.choice([30, 3600, 400 * 86400])
        time.clock_settime(time.CLOCK_REALTIME, self._now() + jump_s)
        yield
        time.clock_settime(time.CLOCK_REALTIME, self._now())

    def _fill_disk(self) -> Fault:
        with open(self._ballast, "wb") as ballast:
            size, step = 0, 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2
        yield
        self._ballast.unlink()

    def _damage_store(self) -> Fault:
        packs = list(self._host.disk.rglob("*.pack"))
        for pack in random.sample(packs, min(len(packs), 20)):
            with suppress(FileNotFoundError), open(pack, "r+b") as file:
                file.seek(random.randrange(pack.stat().st_size))
                file.write(random.randbytes(8))
        yield

    def _drain(self) -> Fault:
        command = [str(PROGRAM), "drain", self._host.address]
        with subprocess.Popen(command) as draining:
            yield
            draining.kill()
        subprocess.Popen([*command, "--undo"])


def main() -> None:
    parser = argparse.ArgumentParser(
        "history.server", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("me")
    parser.add_argument("machines", nargs="+")
    parser.add_argument("--data", type=Path, required=True, help="on a disk that may be filled")
    parser.add_argument("--logs", type=Path, required=True, help="on another disk")
    parser.add_argument(
        "--start", type=float, required=True, help="the Unix time of the first turn"
    )
    parser.add_argument("--seconds", type=float, default=3600, help="after which faults end")
    parser.add_argument("--memory", default="5GiB", help="the host's budget")
    parser.add_argument("--seed", type=int, default=1)
    Server(parser.parse_args()).run()


if __name__ == "__main__":
    main()
