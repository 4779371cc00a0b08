"""Draws what one sibling does in an episode, and the reward that it must earn.

Turns and think times are log-normal, with the p50 and p90 of 444 published Terminal-Bench trials
of TMax-9B. As there, about a tenth of the commands take ten seconds or more.
"""

import math
import random
import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, TypeVar

import vocabulary
from vocabulary import Command

from coppice import rl

Choice = TypeVar("Choice")

TURNS_P50_P90, MOST_TURNS = (28, 57), 64
THINK_S_P50_P90 = 3.7, 18
_Z_OF_P90 = 1.2816

_SHARES_OF_TURNS = {"look": 76, "mistake": 7, "script": 4, "wait": 5, "sleep": 4, "poll": 4}
_SHARES_OF_ENDINGS = {"right": 45, "half": 10, "wrong": 20, "none": 25}

_SPELLINGS = (
    "{command}",
    "{command}\necho status $?",
    "set -x\n{command}\nset +x",
    "bash <<'REPAIR'\n{command}\nREPAIR",
    "cat >/dev/shm/repair.sh <<'REPAIR'\n{command}\nREPAIR\nbash /dev/shm/repair.sh",
)
_OWN_SPELLING = "cat >/dev/shm/{token}.sh <<'REPAIR'\n{command}\nREPAIR\nbash /dev/shm/{token}.sh"
_ON_A_MACHINE = re.compile(r"(m\d): (.*)", re.DOTALL)


@dataclass(frozen=True)
class Turn:
    kind: str
    machine: str
    """Empty if the action is no command."""
    text: str
    answer: str
    """A pattern that the observation must have."""
    think_s: float = 0

    @property
    def action(self) -> str:
        return f"{self.machine}: {self.text}" if self.machine else self.text

    @property
    def only_looks(self) -> bool:
        return self.kind in ("look", "mistake")


class Script(NamedTuple):
    turns: list[Turn]
    ending: str
    reward: float


def unevenly(draws: random.Random, choices: Sequence[Choice]) -> Choice:
    """By Zipf's law: the first is twice as likely as the second."""
    return draws.choices(choices, [1 / rank for rank in range(1, len(choices) + 1)])[0]


def _log_normal(draws: random.Random, p50: float, p90: float) -> float:
    return draws.lognormvariate(math.log(p50), math.log(p90 / p50) / _Z_OF_P90)


class ScriptWriter:
    """Draws scripts for one task. With `own_repairs`, no two of them spell a repair alike."""

    def __init__(self, draws: random.Random, task: rl.Task, own_repairs: bool) -> None:
        self._draws, self._task, self._own_repairs = draws, task, own_repairs
        self._vocabulary = vocabulary.VOCABULARIES[str(task.environment)]
        self._is_healthy = False

    def draw(self) -> Script:
        draws = self._draws
        self._is_healthy = not self._task.faults
        [ending] = draws.choices(list(_SHARES_OF_ENDINGS), list(_SHARES_OF_ENDINGS.values()))
        repairs, reward = self._repairs(ending)
        count = min(round(_log_normal(draws, *TURNS_P50_P90)), MOST_TURNS)
        others = max(count - len(repairs) - 1, 2)
        before = draws.randint(others // 2, others)
        turns = [self._turn() for _ in range(before)] + repairs
        self._is_healthy = self._is_healthy and not repairs
        turns += [self._turn() for _ in range(others - before)]
        turns.append(Turn("done", "", rl.DONE, "^$"))
        timed = [replace(turn, think_s=_log_normal(draws, *THINK_S_P50_P90)) for turn in turns]
        return Script(timed, ending, reward)

    def _repairs(self, ending: str) -> tuple[list[Turn], float]:
        task = self._task
        if ending == "wrong":
            command = unevenly(self._draws, self._vocabulary.wrong_repairs)
            return [self._spelt(self._filled("repair", command))], 0
        if ending == "none" or not task.faults:
            return [], float(not task.faults)
        goals = [goal for goal in task.goals.values() if isinstance(goal, rl.Goal)]
        mended = [self._draws.choice(goals)] if ending == "half" else goals
        actions = [action for goal in mended for action in goal.fix]
        return list(map(self._repair, actions)), len(mended) / len(goals)

    def _repair(self, action: str) -> Turn:
        """The reward checks these, so any observation will do."""
        if action.startswith(("wait ", "power-cycle ")):
            return Turn("repair", "", action, r"^\[")
        named = _ON_A_MACHINE.fullmatch(action)
        machine, text = named.groups() if named else ("m0", action)
        return self._spelt(Turn("repair", machine, text, ""))

    def _spelt(self, turn: Turn) -> Turn:
        # Drawn in either case, so that `own_repairs` changes nothing else in a script.
        spelling, token = unevenly(self._draws, _SPELLINGS), self._token()
        if self._own_repairs:
            spelling = _OWN_SPELLING.replace("{token}", token)
        return replace(turn, text=spelling.replace("{command}", turn.text))

    def _turn(self) -> Turn:
        draws = self._draws
        [kind] = draws.choices(list(_SHARES_OF_TURNS), list(_SHARES_OF_TURNS.values()))
        seconds = unevenly(draws, (10, 5, 15, 30, 20, 2))
        if kind == "wait":
            return Turn(kind, "", f"wait {seconds}", rf"^\[{seconds} s later\]$")
        commands = {
            "mistake": vocabulary.MISTAKES,
            "script": vocabulary.SCRIPTS,
            "poll": self._vocabulary.polls,
        }.get(kind) or draws.choice([self._vocabulary.looks, vocabulary.LINUX_LOOKS])
        turn = self._filled(kind, unevenly(draws, commands))
        return replace(turn, text=f"sleep {seconds}; {turn.text}") if kind == "sleep" else turn

    def _filled(self, kind: str, command: Command) -> Turn:
        draws = self._draws
        values = {
            "m": draws.choice(vocabulary.MACHINES),
            "n": str(unevenly(draws, (20, 30, 10, 50, 40, 15, 25, 5))),
            "word": unevenly(draws, vocabulary.WORDS),
            "token": self._token(),
        }

        def fill(text: str) -> str:
            return re.sub(r"{(m|n|word|token)}", lambda name: values[name[1]], text)

        answer = fill(command.answer)
        if command.asks_a_server and not self._is_healthy:
            answer += f"|{vocabulary.TROUBLE}"
        return Turn(kind, unevenly(draws, command.on), fill(command.text), answer)

    def _token(self) -> str:
        return f"{self._draws.getrandbits(48):012x}"
