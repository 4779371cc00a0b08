"""A model's play of one episode."""

import asyncio
import json
import re
from collections.abc import Mapping

from .. import rl
from ..rl import refusals
from ..rl.actions import NO_OUTPUT, escape_surrogates, without_surrogates
from ..rl.refusals import Message
from .endpoint import Endpoint, Refused, Reply, ToolCall

_TOOL_NAME = re.compile(r"[A-Za-z0-9_-]{1,64}")


def play(endpoint: Endpoint, episode: rl.Episode, max_steps: int, messages: list[Message]) -> None:
    """Adds the conversation to `messages`, so that an error does not lose it."""

    def goes_on() -> bool:
        return not episode.done and len(episode.steps) < max_steps

    messages.append({"role": "user", "content": episode.prompt})
    reasons: list[str | None] = []
    while goes_on() and (reply := _next_reply(endpoint, messages, reasons)):
        reasons.append(reply.finish_reason)
        messages.append(_as_message(reply))
        if not reply.calls:
            seen = episode.reply(reply.text, cut_off=reply.is_cut_off).observation
            messages.append({"role": "user", "content": seen or NO_OUTPUT})
        elif reply.is_cut_off:
            seen = episode.reply(reply.text, cut_off=True).observation
            messages.extend(_as_result(call, seen) for call in reply.calls)
            continue
        for call in reply.calls:
            if goes_on():
                seen = episode.call(call.name, call.arguments).observation
                messages.append(_as_result(call, seen))


def _next_reply(
    endpoint: Endpoint, messages: list[Message], reasons: list[str | None]
) -> Reply | None:
    """None if the model has had its turn, as by filling its context. Raises ModelFailed."""
    second_replies: list[Reply] = []

    async def ask(conversation: list[Message], replies: list[Reply]) -> refusals.Refusal | None:
        try:
            replies.append(endpoint.answer(conversation, reasons))
        except Refused as refused:
            return refused.refusal
        return None

    try:
        return endpoint.answer(messages, reasons)
    except Refused as refused:
        checking = refusals.is_policys(
            refused.refusal,
            len(reasons),
            lambda: ask(refusals.control_of(messages), []),
            lambda: ask(messages, second_replies),
        )
        if asyncio.run(checking):
            return None
        if not second_replies:
            raise
    return second_replies[0]


def _as_message(reply: Reply) -> Message:
    """In a form that every server takes back, whatever the model wrote."""
    text = without_surrogates(reply.text)
    message: Message = {"role": "assistant", **_sendable(reply.own_fields)}
    if reply.calls:
        return {**message, "content": text, "tool_calls": [*map(_as_call, reply.calls)]}
    return {**message, "content": text if text.strip() else NO_OUTPUT}


def _as_result(call: ToolCall, seen: str) -> Message:
    return {
        "role": "tool",
        "tool_call_id": without_surrogates(call.id),
        "content": seen or NO_OUTPUT,
    }


def _as_call(call: ToolCall) -> Message:
    function = {
        "name": call.name if _TOOL_NAME.fullmatch(call.name) else "unknown",
        "arguments": call.arguments if _is_strict_json_object(call.arguments) else "{}",
    }
    own_fields = _sendable(call.own_fields)
    return {
        **own_fields,
        "id": without_surrogates(call.id),
        "type": "function",
        "function": function,
    }


def _sendable(fields: Mapping[str, object]) -> Message:
    return {without_surrogates(name): escape_surrogates(value) for name, value in fields.items()}


def _is_strict_json_object(text: str) -> bool:
    """Python's parser also takes NaN and half of a surrogate pair, which others refuse."""
    try:
        parsed = json.loads(text)
        json.dumps(parsed, allow_nan=False, ensure_ascii=False).encode()
    except (ValueError, RecursionError):
        return False
    return isinstance(parsed, dict)
