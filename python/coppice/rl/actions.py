"""What an agent can do. Actions and observations are text, as a model writes and reads them."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field

from .. import errors
from ..blocking import Cluster
from ..values import Result
from . import answers, shell_state
from .access import Access
from .shell_state import Shells

DONE = "done"
NO_OUTPUT = "[no output]"  # For a chat, in which some servers refuse an empty message.
LONGEST_ACTION = 16_384
_LONGEST_REFUSED = 4 * LONGEST_ACTION
LONGEST_OBSERVATION = 16_384
MOST_OUTPUT_BYTES = 1 << 20
DEFAULT_TIMEOUT_S = 60.0
# Well within the past that a cluster retains, so that `attach` can undo any action.
LONGEST_ACTION_S = 500

POWER_CYCLE = re.compile(r"power-cycle\s+(\S+)")
WAIT = re.compile(r"wait\s+([0-9]+(?:\.[0-9]+)?) ?(?:s|seconds?)?")
LOOK = re.compile(r"look\s+([\w.-]+:\s+.*)", re.DOTALL)
_ON_A_MACHINE = re.compile(r"([\w.-]+):\s+(.*)", re.DOTALL)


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


def instructions(cluster: Cluster, access: Access, question: str, looks: bool) -> str:
    """Tells an agent how to act. `question` is the task's `answer`."""
    forms = {
        "MACHINE: COMMAND": f"runs a bash command as {access.user}, for up to "
        f"{DEFAULT_TIMEOUT_S:g} s",
        "look MACHINE: COMMAND": looks
        and "runs it in a copy of the cluster that is then thrown away. Use it to read",
        "wait SECONDS": "lets time pass",
        "power-cycle MACHINE": access.power_cycle and "turns it off, if it is on, and on again",
        DONE: not question and "ends your turn",
        f"{DONE}: ANSWER": question and f"ends your turn with your answer. {question}",
    }
    only = f" You may act only on {', '.join(access.machines)}." if access.machines else ""
    width = 23 if looks else 21
    return (
        f"The machines are {', '.join(cluster.machines)}.{only} Answer with one action at a time:\n"
        + "".join(f"  {form:{width}}{effect}\n" for form, effect in forms.items() if effect)
        + "Each machine's bash keeps its folder and variables."
        + (" Time stands still between actions." if cluster.clock == "stepped" else "")
    )


def perform(
    cluster: Cluster,
    action: str,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    begin: Callable[[], None] = lambda: None,
    access: Access = Access(),
    takes_an_answer: bool = False,
    *,
    shells: Shells,
) -> Step:
    """Whatever an agent can get wrong is an observation. Only the fleet's failures are raised.

    `begin` is called before anything enters the cluster, and only if something will. `shells` are
    those that the earlier actions left, and are updated.
    """
    try:
        text = action.strip()
        outcome = _perform(cluster, text, timeout_s, begin, access, takes_an_answer, shells)
        return Step(action, *outcome, timeout=float(timeout_s))
    except FormatError as error:
        return refusal(action, error)


def look(copy: Cluster, action: str, timeout_s: float, access: Access, shells: Shells) -> Step:
    """Like `perform`, for an action that matches LOOK. Give it a fork."""
    try:
        _check_text(text := action.strip())
        command = LOOK.sub(r"\1", text)
        outcome = _run(copy, command, timeout_s, lambda: None, access, shells, keeps_state=False)
        return Step(action, *outcome, timeout=float(timeout_s))
    except FormatError as error:
        return refusal(action, error)


def refusal(action: str, error: FormatError) -> Step:
    reason = without_surrogates(shorten(str(error), 1000))
    kept = shorten(without_surrogates(action), _LONGEST_REFUSED)
    return Step(kept, f"[{reason}]", None, format_error=True)


def without_surrogates(text: str) -> str:
    """A model can write half of a surrogate pair in JSON. No log or message in UTF-8 takes one."""
    return text.encode(errors="backslashreplace").decode()


def escape_surrogates(value: object) -> object:
    """`without_surrogates` for each text within lists and dictionaries."""
    if isinstance(value, dict):
        return {escape_surrogates(key): escape_surrogates(each) for key, each in value.items()}
    if isinstance(value, list):
        return list(map(escape_surrogates, value))
    return without_surrogates(value) if isinstance(value, str) else value


def check_machine(cluster: Cluster, name: str, access: Access) -> str:
    if name not in cluster.machines:
        raise FormatError(f"there is no {name}, only {', '.join(cluster.machines)}")
    if name not in (allowed := access._machines_of(cluster)):
        raise FormatError(f"you may act only on {', '.join(allowed)}, and not on {name}")
    return name


def _perform(
    cluster: Cluster,
    text: str,
    timeout_s: float,
    begin: Callable[[], None],
    access: Access,
    takes_an_answer: bool,
    shells: Shells,
) -> tuple[str, int | None]:
    if text == DONE:
        return "", None
    _check_text(text)
    if takes_an_answer and answers.in_action(text):
        return "", None
    if wait := WAIT.fullmatch(text):
        if (seconds := float(wait[1])) > LONGEST_ACTION_S:
            raise FormatError(f"one wait is of {LONGEST_ACTION_S} s at most")
        begin()
        cluster.advance(seconds)
        return f"[{seconds:g} s later]", None
    if cycle := POWER_CYCLE.fullmatch(text):
        if not access.power_cycle:
            raise FormatError("you may not power-cycle a machine")
        machine = check_machine(cluster, cycle[1], access)
        begin()
        try:
            cluster[machine].reboot()
        except errors.InvalidRequest as refusal:  # It has been destroyed.
            return f"[{refusal}]", None
        return f"[{cycle[1]} is booting]", None
    return _run(cluster, text, timeout_s, begin, access, shells, keeps_state=True)


def _check_text(text: str) -> None:
    if len(text) > LONGEST_ACTION or re.search("[\0\ud800-\udfff]", text):
        raise FormatError(f"an action is text, of {LONGEST_ACTION} characters at most")


def _run(
    cluster: Cluster,
    text: str,
    timeout_s: float,
    begin: Callable[[], None],
    access: Access,
    shells: Shells,
    *,
    keeps_state: bool,
) -> tuple[str, int | None]:
    named = _ON_A_MACHINE.fullmatch(text)
    machine = check_machine(cluster, named[1], access) if named else access._machines_of(cluster)[0]
    begin()
    command = named[2] if named else text
    result = shell_state.run(
        cluster, machine, command, timeout_s, MOST_OUTPUT_BYTES, access.user, shells, keeps_state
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
