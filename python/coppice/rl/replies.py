"""Finds the one action in a model's reply. It refuses a reply that can be read in two ways."""

import getopt
import re
import shlex
import textwrap
from collections.abc import Iterator, Sequence

from . import answers
from .actions import DONE, LONGEST_ACTION, WAIT, FormatError

_FENCE = "```"
_SHELLS = {"bash", "sh", "shell"}
_BACKTICKS = re.compile(r"`([^`]+)`\.?")
_ANNOUNCED = re.compile(r"\b(?:run|execute|first),? `([^`]+)`,? (?:and )?(?:then|and)\b", re.I)
_SENTENCE_END = re.compile(r"[.!?:]\s+")
_OPENS_A_LOOP = re.compile(r"(?:^|[;&)])[ \t]*do\b|\bfor \w+ do\b", re.MULTILINE)
_HERE_DOCUMENT = re.compile(r"""(?<!<)<<-?[ \t]*['"\\]?([^\s'"<>;&|()]+)""")
_WORD = re.compile(r"[^\W_]")
_FIRST_WORD = re.compile(r"\W*[^\s=]*")
# A line that begins as a sentence or a heading does, or that says "on", is not plainly a command.
_PROSE = re.compile(r"^\W*[A-Z][A-Za-z]*[\s,:]|^(?://|/\*|[-*=<])|(?<![^\s(\[])on\s")
_COPIES = re.compile(r"\b(?:scp|rsync|sftp)\s")  # To these, "NAME:" is a home folder.
_SHELL_SYNTAX = re.compile(r"[;&|$<>]|^\s*(?:for|while|until|select)\s")
_SSH = re.compile(r"(?:^|;|&&|^(?:sudo|exec|sshpass|timeout)\b[^;|]*?)\s*(?<![\w.-])ssh\s")
_SSH_OPTIONS = "46AaCfGgKkMNnqsTtVvXxYyB:b:c:D:E:e:F:I:i:J:L:l:m:O:o:P:p:Q:R:S:W:w:"
_SSH_OPTIONS_WITHOUT_A_SHELL = "fGNnOQsVW"
_OPENS_A_SHELL = re.compile(r"(?:(?:sudo|su|root|exec|(?:/bin/)?(?:ba)?sh|-[ilsu]*)(?: |$))*")
# After "MACHINE: ", these begin a remark about it. No program has such a name.
_REMARK = (
    r" +(?:is|are|was|has|had|seems|looks|appears|the|not|no|still|up|down|ok|fine|ready|"
    r"healthy|unhealthy|unreachable|leader|manager|worker)(?:,? [\w ,.()%'-]*|\.)?$"
)
_QUOTED = re.compile(r"""'[^']*'|"[^"]*\"""")
# An answer needs the colon, and no capital, since prose may begin "Done: " or "done with".
_HANDS_IN = re.compile(r"(?:done|DONE) ?:")
# These may be meant as an answer, and so cannot stand beside another action.
_LIKE_AN_ANSWER = re.compile(
    r"(?:^|[.!?:]\s)[-\t `*_>#+•()0-9]{0,20}(?:done|DONE)[`*_]{0,3} ?:"
    r"|^[\t `*_#]{0,20}Done[`*_]{0,3} ?:.*\n",
    re.MULTILINE,
)


def parse_reply(reply: str, machines: Sequence[str], *, looks: bool = False) -> str:
    """The action that a reply ends with, as `Episode.act` takes it. Raises FormatError.

    A `<think>` block and prose may come first, and the action may be in backticks or a code fence.
    A command needs a fence if it has several lines. A `bash` fence that names no machine is for the
    first, unless the prose or a comment speaks of another. With `looks`, "look " may come before a
    machine's name.
    """
    return Grammar(machines, looks, takes_an_answer=False).parse(reply)


class Grammar:
    """The actions of one task. Each `split` gives the text before the action, and the action."""

    def __init__(self, machines: Sequence[str], looks: bool, takes_an_answer: bool) -> None:
        self._first = machines[0]
        self._takes_an_answer = takes_an_answer
        longest_first = sorted(machines, key=len, reverse=True)  # "db" is in "db-replica".
        names = "|".join(map(re.escape, longest_first))
        look = "(?:look +)?" if looks else ""
        self._command = re.compile(rf"{look}({names}):\s+(\S.*)", re.DOTALL)
        self._verb = re.compile(rf"((?i:{DONE})|{WAIT.pattern}|power-cycle\s+(?:{names}))[.!]?")
        self._chained_command = re.compile(rf"[;&|][ \t]*{look}(?:{names}):\s")
        self._command_in_prose = re.compile(rf"(?:\n[ \t]{{0,20}}|[.!?]\s|`){look}(?:{names}):\s")
        # Whoever writes "M3", or "m9" in a cluster of five, does not mean the first machine either.
        alike = re.sub("[0-9]+", "[0-9]+", names)
        self._label = re.compile(rf"(?<![^\W_])({alike})[*_`]*:[*_`]*(?!\S)", re.IGNORECASE)
        self._remark = re.compile(self._label.pattern + _REMARK, re.IGNORECASE | re.MULTILINE)
        # Nor is `db` meant by "db2", "old-db", "db-standby", or "db replica" for `db-replica`.
        spelled = alike.replace(r"\-", "[-_ ]?")
        self._mention = re.compile(
            rf"(?:[^\W_][-_]|(?<![^\W_]))(?:{spelled})[0-9]*(?:[-_][^\W_]|(?![^\W_]))",
            re.IGNORECASE,
        )

    def parse(self, reply: str) -> str:
        text = reply.rpartition("</think>")[2].replace("\r\n", "\n").strip()
        if text.startswith("<think>"):
            raise self.error("your thinking has no end")
        if len(text) > 2 * LONGEST_ACTION:
            raise self.error(f"your reply has over {2 * LONGEST_ACTION} characters")
        lead, action = self.split_fenced(text) if _FENCE in text else self.split_plain(text)
        if self._takes_an_answer and action == DONE:
            raise self.error(f"your `{DONE}` has no answer")
        self.check_lead(lead, action)
        if self._is_an_answer(action):
            self.check_answer(action)
        else:
            self.check_command(action)
        return action

    def error(self, reason: str) -> FormatError:
        answering = f". To hand in your answer, end with the line `{DONE}: ANSWER`"
        return FormatError(
            f"{reason}, so nothing was done. End it with one action, such as "
            f"`{self._first}: uptime`, and put a command of several lines in a code fence, with "
            f"its machine's name inside{answering if self._takes_an_answer else ''}"
        )

    def find_action(self, text: str) -> str | None:
        """The action that the whole text is, if it is one."""
        text = text.strip()
        if self._takes_an_answer and (answer := _find_answer(text)) is not None:
            return answers.action_for(answer)
        if quoted := _BACKTICKS.fullmatch(text):
            text = quoted[1].strip()
        if verb := self._verb.fullmatch(text):
            return DONE if verb[1].lower() == DONE else verb[1]
        return text if self._command.fullmatch(text) else None

    def split_plain(self, text: str) -> tuple[str, str]:
        lead, _, last = text.rpartition("\n")
        for start in _sentence_starts(last):
            if action := self.find_action(last[start:]):
                return f"{lead}\n{last[:start]}", action
        raise self.error("your reply does not end with an action")

    def split_fenced(self, text: str) -> tuple[str, str]:
        lead, body, *rest = text.split(_FENCE)
        if rest != [""]:
            raise self.error("your reply does not end with the close of its only code fence")
        language, newline, code = body.partition("\n")
        is_code = _SHELL_SYNTAX.search(language) or self.find_action(language)
        if not newline or is_code or self._mention.search(language):
            language, code = "", body
        code = textwrap.dedent(code).strip()
        if action := self.find_action(code):
            return lead, action
        if code and language.strip().lower() in _SHELLS and not self._points_elsewhere(lead, code):
            return lead, code
        raise self.error("your code fence names no machine")

    def check_lead(self, lead: str, action: str) -> None:
        """Raises FormatError if the lead has an action too, or the start of this one."""
        lead = self._remark.sub("A remark.", lead)
        if self._takes_an_answer and _LIKE_AN_ANSWER.search(lead):
            raise self.error("your reply has several actions")
        for line in lead.splitlines():
            if self.find_action(line) or self._begins_a_command(line):
                raise self.error("your reply has several actions")
        for quoted in _ANNOUNCED.findall(lead):
            if self._command.fullmatch(quoted) and quoted != action:
                raise self.error("your reply has several actions")
        labels = list(self._label.finditer(lead))
        if action == DONE and (labels or _OPENS_A_LOOP.search(lead)):
            raise self.error(f"your `{DONE}` may be the end of a command")
        named = self._command.fullmatch(action)
        machine = None if self._is_an_answer(action) else named[1] if named else self._first
        opening = [each for each in labels[:1] if not _WORD.search(lead, 0, each.start())]
        closing = [each for each in labels[-1:] if not _WORD.search(lead, each.end())]
        for label in opening + closing:
            if self._is_alone(label) and label[1] != machine:
                raise self.error("your reply has a machine's name before an action for another")

    def check_answer(self, action: str) -> None:
        """Raises FormatError if the answer goes on with another action."""
        answer = answers.in_action(action) or ""
        if self._command_in_prose.search(answer) or _LIKE_AN_ANSWER.search(answer):
            raise self.error("your reply has several actions")

    def check_command(self, action: str) -> None:
        """Raises FormatError if a part of the command looks like an action of its own."""
        if self._verb.fullmatch(action):
            return
        if self._takes_an_answer and answers.in_action(action):
            raise self.error(f"your command begins with `{DONE}`")
        named = self._command.fullmatch(action)
        command = named[2] if named else action
        if _BACKTICKS.fullmatch(command):
            raise self.error("bash would run the output of a command that is in backticks")
        lines = list(_outside_here_documents(command))
        has_loop = bool(_OPENS_A_LOOP.search(command))
        for line in lines:
            code = line.partition(" #")[0].strip()
            bare = _QUOTED.sub("", line)
            is_verb = (len(lines) > 1 or not named) and self._verb.fullmatch(code)
            if (
                (is_verb and not (has_loop and code == DONE))
                or self._label.match(line)
                or self._command.match(line)
                or self._chained_command.search(bare)
                or any(self._is_an_answer(part.strip()) for part in re.split("[;&|]", bare))
            ):
                raise self.error("your reply has several actions")

    def _is_an_answer(self, text: str) -> bool:
        return self._takes_an_answer and _find_answer(text) is not None

    def _begins_a_command(self, line: str) -> bool:
        """Whether a sentence or an item of a list begins with "MACHINE: ", and goes on."""
        starts = {*_sentence_starts(line), len(line) - len(line.lstrip(" \t-*>+•()0123456789"))}
        starts |= {start + 1 for start in starts if line.startswith("`", start)}
        end = len(line.rstrip())
        return any(
            each.start() in starts and each.end() < end for each in self._label.finditer(line)
        )

    def _is_alone(self, label: re.Match[str]) -> bool:
        """Whether no word comes before it on its line."""
        return not _WORD.search(label.string[: label.start()].rpartition("\n")[2])

    def _points_elsewhere(self, lead: str, code: str) -> bool:
        """Whether prose, a comment, a label or a prompt names a machine other than the first."""
        places = [lead]
        lines = list(_outside_here_documents(code))
        places += [line for line in lines[:-1] if _logs_in(line)]
        for line in lines:
            bare = _QUOTED.sub("", line)
            places += [_FIRST_WORD.findall(line)[0], line.partition("#")[2]]
            if _PROSE.search(bare):
                places.append(bare)
            elif not _COPIES.search(bare):
                places += self._label.findall(bare)
        return any(name != self._first for name in self._mention.findall("\n".join(places)))


def _find_answer(text: str) -> str | None:
    """The answer, which may be empty, if the whole text hands one in."""
    for quote in "`", "**":
        if text.startswith(quote) and text.removesuffix(".").endswith(quote):
            text = text.removesuffix(".").removesuffix(quote).removeprefix(quote)
    if not (mark := _HANDS_IN.match(text)):
        return None
    answer = text[mark.end() :].strip()
    return quoted[1] if (quoted := _BACKTICKS.fullmatch(answer)) else answer


def _logs_in(line: str) -> bool:
    """Whether it ends with an `ssh` that only opens a shell, for which later lines may be meant."""
    if not (found := _SSH.search(" ".join(line.split()))):
        return False
    try:
        words = shlex.split(found.string[found.end() :].rstrip(";"), comments=True)
        before, [_, *after_host] = getopt.getopt(words, _SSH_OPTIONS)
        after, command = getopt.getopt(after_host, _SSH_OPTIONS)
    except (ValueError, getopt.GetoptError):
        return False
    if any(option[1] in _SSH_OPTIONS_WITHOUT_A_SHELL for option, _ in before + after):
        return False
    return bool(_OPENS_A_SHELL.fullmatch(" ".join(command)))


def _sentence_starts(line: str) -> list[int]:
    return [0, *(each.end() for each in _SENTENCE_END.finditer(line))]


def _outside_here_documents(script: str) -> Iterator[str]:
    """Its lines, stripped. A `<<` whose word never comes, such as a shift, begins no document."""
    lines = [line.strip() for line in script.splitlines()]
    last_seen_at = {line: number for number, line in enumerate(lines)}
    awaited: list[str] = []
    for number, line in enumerate(lines):
        if not awaited:
            yield line
            awaited = [w for w in _HERE_DOCUMENT.findall(line) if last_seen_at.get(w, 0) > number]
        elif line == awaited[0]:
            del awaited[0]
