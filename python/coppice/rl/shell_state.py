"""Runs each action in a new bash, which has the folder and variables that the last one left.

They are kept here and in the episode's record, where no guest can fill, delete or lose them.
shell_scripts.py says how they go to and from the guest.
"""

import re
import shlex
from dataclasses import dataclass, replace

from ..blocking import Cluster
from ..values import Result
from . import shell_scripts as scripts
from .access import ROOT

_REPORT = re.compile(re.escape(scripts.REPORT.encode()) + rb"([besz])([^\n]*)\n")
_MOST_STATE_BYTES = 1 << 17  # Well above any true report. An action can forge one.
_HUNG = "[The shell's folder does not answer, so nothing was run{}]\n"


@dataclass(frozen=True)
class Shell:
    """What one machine's shell has left."""

    state: str = ""
    """Commands that restore its folder and variables. Each character stands for one byte."""
    boot: str = ""
    """The id of the machine's boot, which the state does not outlast."""
    actions: int = 0
    has_reported: bool = True
    """If not, the last action's changes are only in the guest's scratch files."""
    goes_home: bool = False
    """Whether its folder could not be entered, which the agent has been told."""


Shells = dict[str, Shell]
"""By their machines."""


def run(
    cluster: Cluster,
    machine: str,
    text: str,
    timeout_s: float,
    max_output: int,
    user: str,
    shells: Shells,
    keeps_state: bool,
) -> Result:
    """Updates `shells`, even if it raises. Unless it `keeps_state`, it only reads them."""
    before = shells.get(machine, Shell())
    prelude = scripts.BEFORE_AN_ACTION if keeps_state else scripts.BEFORE_A_LOOK
    script = scripts.RUN_AN_ACTION if keeps_state else scripts.RUN_A_LOOK
    if user != ROOT:
        prelude = prelude.replace(scripts.SCRATCH, scripts.SCRATCH_OF_OTHERS)
    if keeps_state:
        shells[machine] = replace(before, actions=before.actions + 1, has_reported=False)
    [result] = cluster.exec(
        # Among bash's own arguments, the text would match the action's `pkill -f` and `pgrep -f`.
        ["env", f"_action={text}", "bash", "-c", script],
        machine,
        timeout=timeout_s,
        stdin=f"{_settings(before, timeout_s)}\n{prelude}".encode("latin-1"),
        user=None if user == ROOT else user,
        max_output=max_output,
    )
    reports = [
        (kind.decode(), said.decode("latin-1"))
        for kind, said in _REPORT.findall(result.stderr_bytes)
    ]
    stderr = _REPORT.sub(b"", result.stderr_bytes)
    is_hung = result.timed_out and [kind for kind, _ in reports] == ["b"]
    if is_hung:
        stderr += _HUNG.format(". You are now in your home folder" * keeps_state).encode()
    if keeps_state:
        shells[machine] = replace(before, goes_home=True) if is_hung else _after(before, reports)
    return replace(result, stderr_bytes=stderr)


def _settings(shell: Shell, timeout_s: float) -> str:
    values = {
        "most_ticks": scripts.most_ticks(timeout_s),
        "number": shell.actions + 1,
        "state": shell.state,
        "states_boot": shell.boot,
        "unreported": "" if shell.has_reported else shell.actions,
        "goes_home": "yes" * shell.goes_home,
    }
    return " ".join(f"_saver_{name}={shlex.quote(str(value))}" for name, value in values.items())


def _after(before: Shell, reports: list[tuple[str, str]]) -> Shell:
    kinds = [kind for kind, _ in reports]
    if kinds[:2] != ["b", "e"]:  # The action never began.
        return before
    boot = reports[0][1][:64] or before.boot
    state = "".join(said for kind, said in reports if kind == "s")
    if kinds[-1] == "z" and len(state) <= _MOST_STATE_BYTES:
        return Shell(state.replace(scripts.NEWLINE, "\n"), boot, before.actions + 1)
    kept = before.state if before.boot in ("", boot) else ""
    return Shell(kept, boot, before.actions + 1, has_reported=False)


def forget(cluster: Cluster) -> None:
    """Removes the state that an episode of an earlier release has left in the machines."""
    paths = [*scripts.EARLIER_FILES]
    paths += [path.replace(scripts.SCRATCH, scripts.SCRATCH_OF_OTHERS) for path in paths]
    cluster.exec(["rm", "-f", *paths], timeout=5)
