"""Whose doing it is when a model's provider refuses a conversation.

A full context, an empty account and a message that the connector built wrongly can all be a 400, in
any words, and those words may quote the model. So an experiment decides. Say that the third request
of an episode is refused:

1. The connector sends a control. It has the same messages, calls, fields and settings, but what the
   model wrote and what its commands printed is replaced by a word. If that is refused too, the
   cause is the account or the request's form, and the episode has no reward.
2. It sends the third request again, six times over a minute. If that is ever served, the provider
   had a passing fault.
3. Otherwise the provider serves this form, and refuses what the model filled it with. The episode
   is scored as it stands.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple

Message = dict[str, Any]

STAND_IN = "(omitted)"
# A provider's other fields may be signed, so a control has them unchanged.
_PROSE = "content", "reasoning_content", "reasoning"
# Together they outlast a limit that is counted by the minute.
_PAUSES_S = 1, 2, 4, 8, 16, 32
_ABOUT_THE_REQUEST = (
    HTTPStatus.OK,
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    HTTPStatus.UNPROCESSABLE_ENTITY,
)
# The values of `error.code` by which OpenAI's API says that the request was sound.
_STATUS_OF_CODE = {
    "insufficient_quota": HTTPStatus.PAYMENT_REQUIRED,
    "rate_limit_exceeded": HTTPStatus.TOO_MANY_REQUESTS,
    "server_error": HTTPStatus.INTERNAL_SERVER_ERROR,
}


class Refusal(NamedTuple):
    status: int | None
    """HTTP's. It is 200 for an error that came in place of a reply, and None if nothing came."""
    code: object = None
    """The error's own `code`."""
    has_retry_after: bool = False
    is_a_web_page: bool = False
    """Then a gateway sent it, and not the model's API."""

    @classmethod
    def of(cls, status: int | None, body: object, headers: Mapping[str, str] = {}) -> "Refusal":
        """`body` is the parsed body, or the error in it."""
        error = body.get("error", body) if isinstance(body, dict) else None
        code = error.get("code") if isinstance(error, dict) else None
        has_retry_after = "retry-after" in headers or "retry-after-ms" in headers
        is_a_web_page = headers.get("content-type", "").startswith("text/html")
        return cls(status, code, has_retry_after, is_a_web_page)

    @classmethod
    def of_exception(cls, error: BaseException) -> "Refusal":
        """Of one that a provider's client library raised."""
        headers = getattr(getattr(error, "response", None), "headers", {})
        return cls.of(getattr(error, "status_code", None), getattr(error, "body", None), headers)

    @property
    def meaning(self) -> int | None:
        """The status that says what happened. Some providers send a rate limit as 413 or 200."""
        if self.status == HTTPStatus.OK and len(str(self.code)) == 3 and str(self.code).isdecimal():
            return int(str(self.code))
        if self.has_retry_after and self.status in _ABOUT_THE_REQUEST:
            return HTTPStatus.TOO_MANY_REQUESTS
        return _STATUS_OF_CODE.get(str(self.code), self.status)

    @property
    def may_be_about_the_request(self) -> bool:
        if self.is_a_web_page:  # A gateway knows nothing of a request but its size.
            return self.meaning == HTTPStatus.REQUEST_ENTITY_TOO_LARGE
        return self.meaning in _ABOUT_THE_REQUEST


Ask = Callable[[], Awaitable[Refusal | None]]
"""Sends one request, and gives None if it is served."""


async def is_policys(refusal: Refusal, turns: int, ask_control: Ask, ask_again: Ask) -> bool:
    """For a refusal of a conversation in which the model has had so many turns."""
    if not turns or not refusal.may_be_about_the_request or await ask_control() is not None:
        return False
    for pause_s in _PAUSES_S:
        await asyncio.sleep(pause_s)
        if (again := await ask_again()) is None or not again.may_be_about_the_request:
            return False
    return True


def control_of(messages: Sequence[Message]) -> list[Message]:
    """For messages in the form of OpenAI's API. Those before the model's first turn are kept."""
    first_turn = [each["role"] for each in messages].index("assistant")
    return [*messages[:first_turn], *map(_emptied, messages[first_turn:])]


def stand_in_for(text: str) -> str:
    """A blank text stays, since that may be what a provider refuses."""
    return STAND_IN if text.strip() else text


def _emptied(message: Message) -> Message:
    prose = {n: stand_in_for(message[n]) for n in _PROSE if isinstance(message.get(n), str)}
    calls = [
        {**call, "function": {**call["function"], "arguments": "{}"}}
        for call in message.get("tool_calls", ())
    ]
    return {**message, **prose, **({"tool_calls": calls} if calls else {})}
