"""The actions as tools, for a model that calls functions. It reads their docstrings."""

import inspect
import json
from collections.abc import Callable, Mapping
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster
from ..tool_schemas import Json, check_arguments, parameters_of
from . import answers
from .access import Access
from .actions import DEFAULT_TIMEOUT_S, DONE, LONGEST_ACTION_S, FormatError, check_machine


class Action(NamedTuple):
    text: str
    timeout_s: float = DEFAULT_TIMEOUT_S


def bash(machine: str, command: str, timeout: float = DEFAULT_TIMEOUT_S) -> Action:
    """Runs a bash command as root on one machine, and kills it after `timeout` seconds. Each
    machine's bash keeps its folder and variables from one call to the next.
    """
    if not command.strip():
        raise FormatError("the command is empty")
    return Action(f"{machine}: {command}", _check_seconds("timeout", timeout))


def look(machine: str, command: str, timeout: float = DEFAULT_TIMEOUT_S) -> Action:
    """Runs a bash command as root in a copy of the whole cluster, which is then thrown away. Use it
    to read. Nothing that it changes lasts, and no time passes.
    """
    action = bash(machine, command, timeout)
    return action._replace(text=f"look {action.text}")


def wait(seconds: float) -> Action:
    """Lets time pass on the machines."""
    return Action(f"wait {_check_seconds('seconds', seconds):f}".rstrip("0").rstrip("."))


def power_cycle(machine: str) -> Action:
    """Turns a machine off, if it is on, and on again."""
    return Action(f"power-cycle {machine}")


def done() -> Action:
    """Ends your turn. Call it once the repair is made."""
    return Action(DONE)


def done_with_an_answer(answer: str) -> Action:
    """Ends your turn, and hands in your answer."""
    return Action(answers.action_for(answer))


def _check_seconds(name: str, seconds: float) -> float:
    if not 0 < seconds <= LONGEST_ACTION_S:
        raise FormatError(f"{name} must be above 0, and {LONGEST_ACTION_S} at most")
    return seconds


def _functions(access: Access, question: str, looks: bool) -> dict[str, Callable[..., Action]]:
    functions: dict[str, Callable[..., Action]] = {"bash": bash}
    if looks:
        functions["look"] = look
    functions["wait"] = wait
    if access.power_cycle:
        functions["power_cycle"] = power_cycle
    return {**functions, "done": done_with_an_answer} if question else {**functions, "done": done}


def schemas(access: Access, question: str, looks: bool = False) -> list[Json]:
    """`question` is the task's `answer`."""
    found = []
    for name, function in _functions(access, question, looks).items():
        description = (inspect.getdoc(function) or "").replace("as root", f"as {access.user}")
        parameters = parameters_of(function)
        if access.machines and "machine" in parameters["properties"]:
            parameters["properties"]["machine"]["enum"] = list(map(str, access.machines))
        if function is done_with_an_answer:
            description += f" {question}"
        described = {"name": name, "description": description, "parameters": parameters}
        found.append({"type": "function", "function": described})
    return found


TOOLS: list[Json] = schemas(Access(), "")
"""Their JSON schemas, as chat templates and OpenAI-compatible servers take them. For a task with
`answer` or `access`, or with `looks`, use `Episode.tools`."""


def parse_call(
    cluster: Cluster,
    name: str,
    arguments: Mapping[str, object] | str,
    access: Access,
    question: str,
    looks: bool,
) -> Action:
    """Raises FormatError."""
    functions = _functions(access, question, looks)
    if name not in functions:
        raise FormatError(f"there is no tool {name!r}, only {', '.join(functions)}")
    try:
        given = json.loads(arguments.strip() or "{}") if isinstance(arguments, str) else arguments
    except (ValueError, RecursionError):
        given = None
    if not isinstance(given, Mapping):
        raise FormatError("a tool's arguments are a JSON object")
    try:
        check_arguments(given, parameters_of(functions[name]))
    except errors.InvalidRequest as error:
        raise FormatError(error) from error
    if "machine" in given:
        check_machine(cluster, str(given["machine"]), access)
    return functions[name](**given)
