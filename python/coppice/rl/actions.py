"""What an agent can do. Actions and observations are text, as a model writes and reads them."""

import re
from dataclasses import dataclass, field

from .. import errors
from ..blocking import Cluster
from ..values import Result

DONE = "done"
NO_OUTPUT = "[no output]"  # For a chat, in which some servers refuse an empty message.
LONGEST_ACTION = 16_384
LONGEST_OBSERVATION = 16_384
MOST_OUTPUT_BYTES = 1 << 20
DEFAULT_TIMEOUT_S = 60.0
# Well within the past that a cluster retains, so that `attach` can undo any action.
LONGEST_ACTION_S = 500

POWER_CYCLE = re.compile(r"power-cycle\s+(\S+)")
WAIT = re.compile(r"wait\s+([0-9]+(?:\.[0-9]+)?) ?(?:s|seconds?)?")
_ON_A_MACHINE = re.compile(r"([\w.-]+):\s+(.*)", re.DOTALL)

# Bash reads this before each action. What it saves is in /run, so a boot forgets it.
_REMEMBER_SHELL_STATE = """unset BASH_ENV
_save_shell_state() {
  set +eu
  local IFS=$'\\n' _name
  printf 'builtin cd -- %q\\n' "$PWD"
  for _name in $(compgen -v); do
    case $_name in
    _ | _name | BASH* | COMP_* | DIRSTACK | EPOCH* | EUID | FUNCNAME | GROUPS | HISTCMD | IFS) ;;
    LINENO | OPTIND | PIPESTATUS | PPID | PWD | RANDOM | SECONDS | SHELLOPTS | SHLVL) ;;
    SRANDOM | UID) ;;
    *) declare -p "$_name" ;;
    esac
  done
}
. /run/shell-state 2>/dev/null
trap '{ _save_shell_state >|/run/shell-state; } 2>/dev/null' EXIT
"""


@dataclass(frozen=True)
class Step:
    """One action, and what came of it."""

    action: str
    observation: str
    exit_code: int | None
    """None if the action ran no command to its end."""
    format_error: bool = False
    """Whether nothing was done, because the action was not understood. The observation says why."""
    timeout: float = field(default=DEFAULT_TIMEOUT_S, compare=False, repr=False)
    """The guest seconds that the action was allowed."""


class FormatError(errors.InvalidRequest):
    """A model's reply or tool call is not an action. The message is written for the model."""


def instructions(cluster: Cluster) -> str:
    """Tells an agent how to act."""
    return (
        f"The machines are {', '.join(cluster.machines)}. Answer with one action at a time:\n"
        f"  MACHINE: COMMAND     runs a bash command as root, for up to {DEFAULT_TIMEOUT_S:g} s\n"
        "  wait SECONDS         lets time pass\n"
        "  power-cycle MACHINE  turns it off, if it is on, and on again\n"
        f"  {DONE}                 ends your turn\n"
        "Each machine's bash keeps its folder and variables."
        + (" Time stands still between actions." if cluster.clock == "stepped" else "")
    )


def perform(cluster: Cluster, action: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> Step:
    """Whatever an agent can get wrong is an observation. Only the fleet's failures are raised."""
    try:
        return Step(action, *_perform(cluster, action.strip(), timeout_s), timeout=float(timeout_s))
    except FormatError as error:
        return refusal(action, error)


def forget_shell_state(cluster: Cluster) -> None:
    """The next action on each machine has a new shell's folder and variables."""
    cluster.exec(["rm", "-f", "/run/shell-state"], timeout=5)


def refusal(action: str, error: FormatError) -> Step:
    return Step(action, f"[{shorten(str(error), 1000)}]", None, format_error=True)


def check_machine(cluster: Cluster, name: str) -> str:
    if name not in cluster.machines:
        raise FormatError(f"there is no {name}, only {', '.join(cluster.machines)}")
    return name


def _perform(cluster: Cluster, text: str, timeout_s: float) -> tuple[str, int | None]:
    if text == DONE:
        return "", None
    if len(text) > LONGEST_ACTION or re.search("[\0\ud800-\udfff]", text):
        raise FormatError(f"an action is text, of {LONGEST_ACTION} characters at most")
    if wait := WAIT.fullmatch(text):
        if (seconds := float(wait[1])) > LONGEST_ACTION_S:
            raise FormatError(f"one wait is of {LONGEST_ACTION_S} s at most")
        cluster.advance(seconds)
        return f"[{seconds:g} s later]", None
    if cycle := POWER_CYCLE.fullmatch(text):
        cluster[check_machine(cluster, cycle[1])].reboot()
        return f"[{cycle[1]} is booting]", None
    named = _ON_A_MACHINE.fullmatch(text)
    [result] = cluster.exec(
        ["bash", "-c", "--", named[2] if named else text],
        check_machine(cluster, named[1]) if named else cluster.machines[0],
        timeout=timeout_s,
        stdin=_REMEMBER_SHELL_STATE,
        env={"BASH_ENV": "/dev/stdin"},
        max_output=MOST_OUTPUT_BYTES,
    )
    # Each stream begins on a line of its own, or their ends would make words that neither printed.
    printed = _as_lines(result.stdout, result.stderr)
    exit_code = None if result.error or result.timed_out else result.exit_code
    return _as_lines(shorten(printed), _describe_end(result, timeout_s)), exit_code


def _as_lines(*texts: str) -> str:
    return "\n".join(filter(None, (text.rstrip("\n") for text in texts)))


def _describe_end(result: Result, timeout_s: float) -> str:
    """The errors' own messages name the cluster, and so would tell siblings apart."""
    error = result.error
    if isinstance(error, errors.MachineDown):
        return f"[{result.machine} is down]"
    if isinstance(error, errors.AgentDown):
        return f"[{result.machine} does not answer]"
    if isinstance(error, errors.OutputLimit):
        return f"[killed for writing over {MOST_OUTPUT_BYTES} bytes]"
    if isinstance(error, errors.TaskFailed) and not isinstance(error, errors.Cancelled):
        return f"[{result.machine} could not run the command]"
    if error:
        raise error
    if result.timed_out:
        return f"[killed after {timeout_s:g} s]"
    return "" if result.ok else f"[exit {result.exit_code}]"


def shorten(text: str, limit: int = LONGEST_OBSERVATION - 200) -> str:
    """Leaves out the middle of a long text, and says so."""
    if len(text) <= limit:
        return text
    half = limit // 2
    return f"{text[:half]}\n[{len(text) - 2 * half} characters left out]\n{text[-half:]}"
