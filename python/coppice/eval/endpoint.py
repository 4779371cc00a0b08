"""Asks an OpenAI-compatible endpoint for one reply, through OpenAI's own client library."""

import copy
import json
import time
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple

from .. import errors
from ..rl import endings
from ..rl.endings import ModelFailed
from ..rl.refusals import Message, Refusal

_Reasons = Sequence[str | None]

# The pauses double from 0.5 s to 8 s, so these outlast a limit that is counted by the minute.
DEFAULT_RETRIES = 14
_FIRST_PAUSE_S = 0.5
_LONGEST_PAUSE_S = 8
_OLD_LIMIT, _NEW_LIMIT = "max_tokens", "max_completion_tokens"
_CHECKS_OF_OLD_LIMIT = 3


class Refused(ModelFailed):
    """The endpoint answered with an error."""

    def __init__(self, url: str, refusal: Refusal, body: str) -> None:
        super().__init__(f"{url} failed: {refusal.status} {body[:500]}")
        self.refusal = refusal


class _WorthAnotherTry(Exception):
    """A passing failure whose status does not show it, so that the library has not tried again."""

    def __init__(self, failure: ModelFailed) -> None:
        self.failure = failure


class ToolCall(NamedTuple):
    id: str
    name: str
    arguments: str
    own_fields: Mapping[str, Any]
    """The provider's further fields, such as a signature, which it wants back."""


class Reply(NamedTuple):
    text: str
    calls: list[ToolCall]
    finish_reason: str | None
    own_fields: Mapping[str, Any]

    @property
    def is_cut_off(self) -> bool:
        return endings.is_cut_off(self.finish_reason)


class Endpoint:
    def __init__(
        self,
        base_url: str,
        model: str,
        api_key: str = "",
        fields: Mapping[str, object] = {},
        *,
        retries: int = DEFAULT_RETRIES,
        dropped_fields: Sequence[str] = (),
    ) -> None:
        """Each request has these further `fields`, such as `tools`. No reply keeps the others."""
        try:
            import openai
        except ImportError as error:
            raise errors.Error(
                "asking a model needs the package openai. Install the client's extra `eval`, or "
                "run `make product` in a checkout."
            ) from error
        self._openai = openai
        base_url = base_url.rstrip("/").removesuffix("/chat/completions")
        self._client = openai.OpenAI(base_url=base_url, api_key=api_key or "-", max_retries=retries)
        self._headers = {} if api_key else {"Authorization": openai.omit}
        self._url = f"{base_url}/chat/completions"
        self._fields: Mapping[str, object] = {"model": model, **fields}
        self._served_limits: set[str] = set()  # Its copies share this.
        self._retries = retries
        self._dropped_fields = dropped_fields

    def offering(self, tools: object) -> "Endpoint":
        """One that offers these tools in place of its own, if it offers any."""
        if self._fields.get("tools", tools) == tools:
            return self
        other = copy.copy(self)
        other._fields = {**self._fields, "tools": tools}
        return other

    def answer(self, messages: Sequence[Message], reasons: _Reasons = ()) -> Reply:
        """Raises ModelFailed once it has given up. `reasons` ended the earlier replies."""
        if _OLD_LIMIT not in self._fields:
            return self._ask_patiently(messages, reasons, self._fields)
        # Some servers take only the new name, and say so. Others know only the old one, and would
        # ignore the new one in silence. So the old one goes first, and stays once it is served.
        renamed = {(_NEW_LIMIT if n == _OLD_LIMIT else n): v for n, v in self._fields.items()}
        if self._served_limits == {_NEW_LIMIT}:
            return self._ask_patiently(messages, reasons, renamed)
        if reply := self._ask_with_old_limit(messages, reasons):
            return reply
        with_new_limit = self._ask_patiently(messages, reasons, renamed)
        for _ in range(_CHECKS_OF_OLD_LIMIT):  # The refusal may have been a passing one.
            if reply := self._ask_with_old_limit(messages, reasons):
                return reply
        self._served_limits.add(_NEW_LIMIT)
        return with_new_limit

    def _ask_with_old_limit(self, messages: Sequence[Message], reasons: _Reasons) -> Reply | None:
        """None for a refusal that may be of that field's name."""
        try:
            reply = self._ask_patiently(messages, reasons, self._fields)
        except Refused as refused:
            is_first_turn = all(each["role"] != "assistant" for each in messages)
            if is_first_turn and refused.refusal.may_be_about_the_request:
                if _OLD_LIMIT not in self._served_limits:
                    return None
            raise
        self._served_limits.add(_OLD_LIMIT)
        return reply

    def _ask_patiently(
        self, messages: Sequence[Message], reasons: _Reasons, fields: Mapping[str, object]
    ) -> Reply:
        retries = 0
        while True:
            try:
                return self._ask({**fields, "messages": messages}, reasons)
            except _WorthAnotherTry as passing:
                if retries == self._retries:
                    raise passing.failure from None
            time.sleep(min(_FIRST_PAUSE_S * 2 ** min(retries, 10), _LONGEST_PAUSE_S))
            retries += 1

    def _ask(self, request: Mapping[str, object], reasons: _Reasons) -> Reply:
        try:
            body = self._client.post(
                "/chat/completions", cast_to=bytes, body=request, options={"headers": self._headers}
            )
        except self._openai.APIStatusError as error:
            raise self._failure(Refusal.of_exception(error), error.response.text) from error
        except self._openai.APIError as error:
            raise ModelFailed(f"{self._url} failed: {error.__cause__ or error}") from error
        try:
            completion = json.loads(body)
            if found := completion.get("error") or completion["choices"][0].get("error"):
                raise self._failure(Refusal.of(HTTPStatus.OK, found), json.dumps(found))
            reply = self._read_reply(completion["choices"][0])
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
            failure = ModelFailed(f"{self._url} gave no chat completion, but {body[:200]!r}")
            raise _WorthAnotherTry(failure) from error
        try:
            is_empty = not (reply.text or reply.calls)
            endings.require_a_whole_reply(is_empty, [*reasons, reply.finish_reason])
        except ModelFailed as failure:
            raise _WorthAnotherTry(failure) from failure
        return reply

    def _failure(self, refusal: Refusal, body: str) -> Exception:
        refused = Refused(self._url, refusal, body)
        is_disguised = _is_passing(refusal.meaning) and not _is_passing(refusal.status)
        return _WorthAnotherTry(refused) if is_disguised else refused

    def _read_reply(self, choice: Mapping[str, Any]) -> Reply:
        message = choice["message"]
        content = message.get("content") or ""
        if isinstance(content, list):
            content = "".join(part.get("text", "") for part in content)
        calls = [self._read_call(call) for call in message.get("tool_calls") or []]
        own_fields = self._own_fields(message, "role", "content", "tool_calls")
        return Reply(str(content), calls, choice.get("finish_reason"), own_fields)

    def _read_call(self, call: Mapping[str, Any]) -> ToolCall:
        """A part that the model left out is empty, which makes the call a format error."""
        function = call.get("function") or {}
        arguments = function.get("arguments") or "{}"
        return ToolCall(
            str(call.get("id") or ""),
            str(function.get("name") or ""),
            arguments if isinstance(arguments, str) else json.dumps(arguments),
            self._own_fields(call, "id", "index", "type", "function"),
        )

    def _own_fields(self, part: Mapping[str, Any], *known: str) -> dict[str, Any]:
        unwanted = {*known, *self._dropped_fields}
        return {
            n: value for n, value in part.items() if n not in unwanted and value not in (None, [])
        }


def _is_passing(status: int | None) -> bool:
    return (
        status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS) or (status or 0) >= 500
    )
