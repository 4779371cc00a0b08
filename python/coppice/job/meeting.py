"""The folder on the shared disk in which a step's tasks find each other."""

import json
import random
import shutil
import socket
import time
import uuid
from dataclasses import asdict, dataclass
from pathlib import Path

from .options import JobError, Options
from .slurm import Step

PORTS_OF_A_MEMBER = 3
MEMBERS = 3
POLL_SECONDS = 0.1
# Longer than a network file system caches a folder's listing, which is a minute by default.
SILENCE_SECONDS = 180


@dataclass(frozen=True)
class Offer:
    """Where one task can run its host, and members of etcd if the leader asks it to."""

    node: str
    host: str
    members: list[str]


class HeldPorts:
    """Free ports, which no other program can take until `release`."""

    def __init__(self, interface: str, first: int, last: int) -> None:
        self._interface = interface
        self._range = range(max(first, 1), last + 1)
        self._sockets: list[socket.socket] = []

    def take(self, count: int) -> int:
        """Returns the first of `count` in a row."""
        starts = self._range[: max(len(self._range) - count + 1, 0)]
        problem = "the range is too small"
        for start in random.sample(starts, len(starts)):
            held = len(self._sockets)
            try:
                for port in range(start, start + count):
                    self._sockets.append(socket.socket())
                    self._sockets[-1].bind((self._interface, port))
                return start
            except OSError as error:
                problem = str(error)
                self.release(keep=held)
        raise JobError(f"cannot listen on {self._interface} within --ports: {problem}")

    def release(self, keep: int = 0) -> None:
        while len(self._sockets) > keep:
            self._sockets.pop().close()


def choose_members(offers: list[Offer]) -> list[str]:
    """On as many nodes as there are."""
    nodes = list({offer.node: offer for offer in reversed(offers)}.values())[::-1]
    return [offer.members[turn] for turn in range(MEMBERS) for offer in nodes][:MEMBERS]


class Meeting:
    def __init__(self, options: Options, step: Step) -> None:
        self._step = step
        self.folder = Path(options.shared, "steps", step.name)
        self.fleet = self.folder / "fleet"
        # While this file exists, the fleet may have protected clusters that are not saved.
        self.unsaved = self.folder.with_name(f"{step.name}.unsaved")
        self._pulse = self.folder / "pulse"
        self._last_pulse = ""
        self._last_pulse_at = time.monotonic()

    def _write(self, path: Path, text: str) -> None:
        draft = path.with_suffix(".draft")
        draft.write_text(text)
        draft.rename(path)

    def offer(self, offer: Offer) -> None:
        self._write(self.folder / f"{self._step.rank}.json", json.dumps(asdict(offer)))

    def offers(self) -> list[Offer] | None:
        """By rank, once every task has made one."""
        if len(list(self.folder.glob("*.json"))) < self._step.tasks:
            return None
        files = (self.folder / f"{rank}.json" for rank in range(self._step.tasks))
        return [Offer(**json.loads(file.read_text())) for file in files]

    def beat(self) -> None:
        """Shows that the leader is alive. The first one says that the fleet's folder is whole."""
        self._write(self._pulse, uuid.uuid4().hex)

    def has_begun(self) -> bool:
        return self._pulse.exists()

    def end(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    def has_ended(self) -> bool:
        """Raises if the leader has fallen silent. Nodes' clocks may differ, so no date is read."""
        try:
            pulse = self._pulse.read_text()
        except OSError:  # A network file system may fail a read of a file that is being replaced.
            if not self.folder.exists():
                return True
            pulse = self._last_pulse
        if pulse != self._last_pulse:
            self._last_pulse, self._last_pulse_at = pulse, time.monotonic()
        if time.monotonic() - self._last_pulse_at > SILENCE_SECONDS:
            raise JobError(
                f"task 0 has written nothing to {self.folder} for {SILENCE_SECONDS} s. It has "
                "died, or --shared is not the same disk on every node"
            )
        return False
