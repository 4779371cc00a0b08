"""A model's play of one episode."""

import json
import re

from .. import rl
from ..rl import endings
from ..rl.actions import NO_OUTPUT, without_surrogates
from .endpoint import Endpoint, Message, Refused, Reply, ToolCall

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
    try:
        return endpoint.answer(messages, reasons)
    except Refused as refusal:
        turns = sum(each["role"] == "assistant" for each in messages)
        owner = endings.owner_of_refusal(refusal.status, refusal.body, turns)
        if owner is endings.Owner.PROVIDER:
            raise
    if owner is endings.Owner.UNKNOWN:
        endpoint.answer(messages[:1])
    return None


def _as_message(reply: Reply) -> Message:
    """In a form that every server takes back, whatever the model wrote."""
    text = without_surrogates(reply.text)
    if reply.calls:
        return {"role": "assistant", "content": text, "tool_calls": [*map(_as_call, reply.calls)]}
    return {"role": "assistant", "content": text if text.strip() else NO_OUTPUT}


def _as_result(call: ToolCall, seen: str) -> Message:
    return {"role": "tool", "tool_call_id": call.id, "content": seen or NO_OUTPUT}


def _as_call(call: ToolCall) -> Message:
    function = {
        "name": call.name if _TOOL_NAME.fullmatch(call.name) else "unknown",
        "arguments": call.arguments if _is_strict_json_object(call.arguments) else "{}",
    }
    return {"id": call.id, "type": "function", "function": function}


def _is_strict_json_object(text: str) -> bool:
    """Python's parser also takes NaN and half of a surrogate pair, which others refuse."""
    try:
        parsed = json.loads(text)
        json.dumps(parsed, allow_nan=False, ensure_ascii=False).encode()
    except (ValueError, RecursionError):
        return False
    return isinstance(parsed, dict)
