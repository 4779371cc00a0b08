"""The protected clusters that one job leaves to the next. They are a backup on the shared disk."""

import subprocess
import sys
from pathlib import Path

from .. import connect
from ..program import PROGRAM
from .options import Options
from .servers import run_coppice, say

PATIENCE_SECONDS = 120


class Saves:
    def __init__(self, options: Options, fleet: Path) -> None:
        self._folder = Path(options.shared, "clusters")
        self._fleet = fleet
        self._salvage = options.salvage
        self._common = [f"--dir={fleet}", f"--patience={PATIENCE_SECONDS}"]
        self._running: subprocess.Popen[bytes] | None = None

    def restore(self, drafts: Path) -> None:
        if self._folder.exists():
            run_coppice("restore", self._folder, *self._common, *["--salvage"] * self._salvage)
            if not self._salvage:
                return
        # The folder gets its name only once it is a backup, which a later save cannot damage.
        draft = drafts / "clusters"
        command = [str(PROGRAM), "backup", str(draft), *self._common]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        if self._folder.exists():
            kept = self._folder.rename(self._folder.with_name(f"salvaged-{drafts.name}"))
            say(f"what the last job saved is now in {kept}")
        draft.rename(self._folder)

    def begin(self) -> None:
        """Does nothing while the last save is running."""
        if self._running is None or self._running.poll() is not None:
            self._running = self._start()

    def _start(self) -> "subprocess.Popen[bytes]":
        command = [str(PROGRAM), "backup", "--prune", str(self._folder), *self._common]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=sys.stderr)

    def make_last(self) -> bool:
        """Returns whether every protected cluster is saved."""
        if self._running is not None:
            self._running.kill()  # It began too early to have the last results.
            self._running.wait()
        with connect(self._fleet, patience=PATIENCE_SECONDS) as fleet:
            if not any(cluster.protected for cluster in fleet.list()):
                say(f"no cluster is protected, so {self._folder} stays as it was")
                return True
        while (code := self._start().wait()) < 0:
            pass  # Slurm's signal ended it, and there is still a little time.
        return code == 0
