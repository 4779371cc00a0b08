"""What an agent can do. Actions and observations are text, as a model writes and reads them."""

import re
from dataclasses import dataclass

from .. import errors
from ..blocking import Cluster, Machine

DONE = "done"
LONGEST_ACTION = 16_384
LONGEST_OBSERVATION = 16_384

_TIMEOUT_S = 60
_MOST_OUTPUT_BYTES = 1 << 20
_POWER_CYCLE = re.compile(r"power-cycle\s+(\S+)")
_ON_A_MACHINE = re.compile(r"([\w.-]+):\s+(.*)", re.DOTALL)


@dataclass(frozen=True)
class Step:
    """One action, and what came of it."""

    action: str
    observation: str
    exit_code: int | None
    """None if the action ran no command to its end."""


def instructions(cluster: Cluster) -> str:
    """Tells an agent how to act."""
    first, *_ = names = cluster.machines
    return (
        f"The machines are {', '.join(names)}. Answer with one action at a time:\n"
        f"  MACHINE: COMMAND     runs a shell command as root (on {first}, if you name none),"
        f" for up to {_TIMEOUT_S} s\n"
        "  power-cycle MACHINE  turns it off, if it is on, and on again\n"
        f"  {DONE}                 ends your turn"
    )


def perform(cluster: Cluster, action: str) -> Step:
    """Whatever an agent can get wrong is an observation. Only the fleet's failures are raised."""
    text = action.strip()
    if text == DONE:
        return Step(action, "", None)
    if len(text) > LONGEST_ACTION or not _is_text(text):
        return Step(action, f"[an action is text, of {LONGEST_ACTION} characters at most]", None)
    cycle, named = _POWER_CYCLE.fullmatch(text), _ON_A_MACHINE.fullmatch(text)
    name = match[1] if (match := cycle or named) else cluster.machines[0]
    if name not in cluster.machines:
        return Step(action, f"[there is no {name}, only {', '.join(cluster.machines)}]", None)
    if cycle:
        cluster[name].reboot()
        return Step(action, f"[{name} is booting]", None)
    return Step(action, *_run(cluster[name], named[2] if named else text))


def _run(machine: Machine, command: str) -> tuple[str, int | None]:
    # The errors' own messages name the cluster, and so would tell siblings apart.
    try:
        result = machine.exec(command, _TIMEOUT_S, max_output=_MOST_OUTPUT_BYTES)
    except errors.MachineDown:
        return f"[{machine} is down]", None
    except errors.AgentDown:
        return f"[{machine} does not answer]", None
    except errors.OutputLimit:
        return f"[killed for writing over {_MOST_OUTPUT_BYTES} bytes]", None
    except errors.Cancelled:
        raise
    except errors.TaskFailed:
        return f"[{machine} could not run the command]", None
    text = shorten(result.stdout + result.stderr).rstrip("\n")
    if result.timed_out:
        return f"{text}\n[killed after {_TIMEOUT_S} s]".lstrip("\n"), None
    return (
        text if result.ok else f"{text}\n[exit {result.exit_code}]".lstrip("\n"),
        result.exit_code,
    )


def _is_text(text: str) -> bool:
    return not re.search("[\0\ud800-\udfff]", text)


def shorten(text: str, limit: int = LONGEST_OBSERVATION - 100) -> str:
    """Leaves out the middle of a long text, and says so."""
    if len(text) <= limit:
        return text
    half = limit // 2
    return f"{text[:half]}\n[{len(text) - 2 * half} characters left out]\n{text[-half:]}"
