"""Finds the action in a model's reply, for a task that asks for an answer."""

from collections.abc import Sequence

from .replies import Grammar


def parse_reply(reply: str, machines: Sequence[str], *, looks: bool = False) -> str:
    """Like `replies.parse_reply`, for a task whose `done` takes an answer."""
    return Grammar(machines, looks, takes_an_answer=True).parse(reply)
