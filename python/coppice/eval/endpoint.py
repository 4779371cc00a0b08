"""Asks an OpenAI-compatible endpoint for one reply."""

import http.client
import json
import time
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ..rl import endings
from ..rl.endings import ModelFailed

Message = dict[str, Any]
_Reasons = Sequence[str | None]

_TIMEOUT_S = 600
_PAUSES_S = (1, 2, 4)
_LONGEST_PAUSE_S = 120
_MOST_ERROR_BYTES = 2000
_BROKEN_CONNECTION = (OSError, http.client.HTTPException)


class Refused(ModelFailed):
    """The endpoint answered with an error."""

    def __init__(self, url: str, status: int, body: str, retry_after_s: int = 0) -> None:
        super().__init__(f"{url} failed: {status} {body[:500]}")
        self.status = status
        self.body = body
        self.retry_after_s = retry_after_s

    @property
    def is_worth_another_try(self) -> bool:
        return self.status in (408, 429) or self.status >= 500


class ToolCall(NamedTuple):
    id: str
    name: str
    arguments: str


class Reply(NamedTuple):
    text: str
    calls: list[ToolCall]
    finish_reason: str | None

    @property
    def is_cut_off(self) -> bool:
        return endings.is_cut_off(self.finish_reason)


@dataclass(frozen=True)
class Endpoint:
    base_url: str
    model: str
    api_key: str = field(default="", repr=False)
    options: Mapping[str, object] = field(default_factory=dict)
    """Further fields of each request, such as `tools` and `temperature`."""

    def answer(self, messages: Sequence[Message], reasons: _Reasons = ()) -> Reply:
        """Tries a few times, and then raises ModelFailed. `reasons` ended the earlier replies."""
        for pause_s in _PAUSES_S:
            try:
                return self._ask(messages, reasons)
            except Refused as refusal:
                if not refusal.is_worth_another_try:
                    raise
                time.sleep(min(max(pause_s, refusal.retry_after_s), _LONGEST_PAUSE_S))
            except ModelFailed:
                time.sleep(pause_s)
        return self._ask(messages, reasons)

    def _ask(self, messages: Sequence[Message], reasons: _Reasons) -> Reply:
        url = f"{self.base_url.rstrip('/').removesuffix('/chat/completions')}/chat/completions"
        body = json.dumps({"model": self.model, "messages": messages, **self.options}).encode()
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        if self.api_key:
            request.add_unredirected_header("Authorization", f"Bearer {self.api_key}")
        try:
            with urllib.request.urlopen(request, timeout=_TIMEOUT_S) as response:
                return _read_reply(url, response.read(), reasons)
        except urllib.error.HTTPError as error:
            raise _read_refusal(url, error) from error
        except _BROKEN_CONNECTION as error:
            raise ModelFailed(f"{url} failed: {error}") from error


def _read_refusal(url: str, error: urllib.error.HTTPError) -> Refused:
    body = "with a page that was cut short"
    with suppress(*_BROKEN_CONNECTION), error:
        body = error.read(_MOST_ERROR_BYTES).decode(errors="replace")
    pause = error.headers.get("Retry-After", "")
    return Refused(url, error.code, body, int(pause) if pause.isdecimal() else 0)


def _read_reply(url: str, body: bytes, reasons: _Reasons) -> Reply:
    """A provider that fails once it has sent the status 200 says so in the body."""
    try:
        completion = json.loads(body)
        if error := completion.get("error") or completion["choices"][0].get("error"):
            raise Refused(url, endings.status_of_error(error), json.dumps(error))
        choice = completion["choices"][0]
        if endings.is_broken_off(reason := choice.get("finish_reason")):
            raise ModelFailed(f"{url} broke off its reply, with the finish_reason {reason!r}")
        content = choice["message"].get("content") or ""
        if isinstance(content, list):
            content = "".join(part.get("text", "") for part in content)
        calls = [_read_call(call) for call in choice["message"].get("tool_calls") or []]
    except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
        raise ModelFailed(f"{url} gave no chat completion, but {body[:200]!r}") from error
    endings.require_a_whole_reply(not (content or calls), [*reasons, reason])
    return Reply(str(content), calls, reason)


def _read_call(call: Mapping[str, Any]) -> ToolCall:
    """A part that the model left out is empty, which makes the call a format error."""
    function = call.get("function") or {}
    arguments = function.get("arguments") or "{}"
    return ToolCall(
        str(call.get("id") or ""),
        str(function.get("name") or ""),
        arguments if isinstance(arguments, str) else json.dumps(arguments),
    )
