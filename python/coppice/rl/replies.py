"""Finds the one action in a model's reply. When in doubt it refuses, so that prose is not run."""

import re
import textwrap
from collections.abc import Sequence

from .actions import DONE, LONGEST_ACTION, WAIT, FormatError

_FENCE = "```"
_SHELLS = {"bash", "sh", "shell"}
_BACKTICKS = re.compile(r"`([^`]+)`\.?")
_SENTENCE_END = re.compile(r"[.!?:]\s+")


def parse_reply(reply: str, machines: Sequence[str]) -> str:
    """The action that a reply ends with, as `Episode.act` takes it. Raises FormatError.

    A `<think>` block and prose may come first, and the action may be in backticks or a code fence.
    A command needs a fence if it has several lines, and a `bash` fence if it names no machine.
    """
    grammar = _Grammar(machines)
    text = reply.rpartition("</think>")[2].replace("\r\n", "\n").strip()
    if text.startswith("<think>"):
        raise grammar.error("your thinking has no end")
    if len(text) > 2 * LONGEST_ACTION:
        raise grammar.error(f"your reply has over {2 * LONGEST_ACTION} characters")
    lead, action = grammar.split_fenced(text) if _FENCE in text else grammar.split_plain(text)
    if any(map(grammar.find_action, lead.splitlines())):
        raise grammar.error("your reply has several actions")
    return action


class _Grammar:
    """Each `split` gives the text before the action, and the action."""

    def __init__(self, machines: Sequence[str]) -> None:
        self._first = machines[0]
        names = "|".join(map(re.escape, machines))
        self._command = re.compile(rf"(?:{names}):\s+\S.*", re.DOTALL)
        self._verb = re.compile(rf"((?i:{DONE})|{WAIT.pattern}|power-cycle\s+(?:{names}))[.!]?")

    def error(self, reason: str) -> FormatError:
        return FormatError(
            f"{reason}, so nothing was done. End it with one action, such as "
            f"`{self._first}: uptime`, and put a command of several lines in a code fence"
        )

    def find_action(self, text: str) -> str | None:
        """The action that the whole text is, if it is one."""
        text = text.strip()
        if quoted := _BACKTICKS.fullmatch(text):
            text = quoted[1].strip()
        if verb := self._verb.fullmatch(text):
            return DONE if verb[1].lower() == DONE else verb[1]
        return text if self._command.fullmatch(text) else None

    def split_plain(self, text: str) -> tuple[str, str]:
        lead, _, last = text.rpartition("\n")
        for start in 0, *(each.end() for each in _SENTENCE_END.finditer(last)):
            if action := self.find_action(last[start:]):
                return lead, action
        raise self.error("your reply does not end with an action")

    def split_fenced(self, text: str) -> tuple[str, str]:
        lead, body, *rest = text.split(_FENCE)
        if rest != [""]:
            raise self.error("your reply does not end with the close of its only code fence")
        language, newline, code = body.partition("\n")
        if not newline or self.find_action(language):
            language, code = "", body
        code = textwrap.dedent(code).strip()
        # Only in a here-document can a line that looks like an action be part of a command.
        if any(map(self._command.fullmatch, code.partition("<<")[0].splitlines()[1:])):
            raise self.error("your reply has several actions")
        if action := self.find_action(code):
            return lead, action
        if code and language.strip().lower() in _SHELLS:
            return lead, code
        raise self.error("your code fence names no machine")
