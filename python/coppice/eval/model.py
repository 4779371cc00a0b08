"""A model behind an OpenAI-compatible endpoint, and its play of one episode."""

import http.client
import json
import re
import time
import urllib.error
import urllib.request
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from .. import errors, rl
from ..rl.actions import NO_OUTPUT

Message = dict[str, Any]

_TIMEOUT_S = 600
_PAUSES_S = (1, 2, 4)
_WORTH_ANOTHER_TRY = (408, 429, 500, 502, 503, 504)
# No status says so, and each server has words of its own.
_CONTEXT_IS_FULL = re.compile(
    r"context.(length|size|window)|(prompt|input) is too long|max.{0,6}model.len|too many tokens",
    re.I,
)


class ModelFailed(errors.Error):
    """The endpoint gave no answer. That is no fault of the model's, so it earns no reward."""


class ContextFull(ModelFailed):
    """The conversation has outgrown the model."""


@dataclass(frozen=True)
class Model:
    base_url: str
    name: str
    api_key: str = field(default="", repr=False)
    options: Mapping[str, object] = field(default_factory=dict)
    """Further fields of each request, such as `tools` and `temperature`."""

    def answer(self, messages: list[Message]) -> Message:
        url = f"{self.base_url.rstrip('/').removesuffix('/chat/completions')}/chat/completions"
        body = json.dumps({"model": self.name, "messages": messages, **self.options}).encode()
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        if self.api_key:
            request.add_unredirected_header("Authorization", f"Bearer {self.api_key}")
        for pause_s in (*_PAUSES_S, None):
            try:
                with urllib.request.urlopen(request, timeout=_TIMEOUT_S) as response:
                    return _message(url, response.read())
            except urllib.error.HTTPError as error:
                why = f"{error.code} {error.read(500).decode(errors='replace')}"
                if error.code in (400, 413, 422) and _CONTEXT_IS_FULL.search(why):
                    raise ContextFull(f"{url} failed: {why}") from error
                if error.code not in _WORTH_ANOTHER_TRY:
                    break
            except (OSError, http.client.HTTPException) as error:
                why = str(error)
            if pause_s:
                time.sleep(pause_s)
        raise ModelFailed(f"{url} failed: {why}")

    def play(self, episode: rl.Episode, max_steps: int, messages: list[Message]) -> None:
        """Adds the conversation to `messages`, so that an error does not lose it.

        A model that fills its context has had its turn. Leaving that out would flatter it.
        """
        messages.append({"role": "user", "content": episode.prompt})
        while not episode.done and len(episode.steps) < max_steps:
            try:
                messages.append(answer := self.answer(messages))
            except ContextFull:
                if not episode.steps:
                    raise
                return
            if "tool_calls" not in answer:
                seen = episode.reply(answer["content"]).observation
                messages.append({"role": "user", "content": seen or NO_OUTPUT})
            for call in answer.get("tool_calls", []):
                if not episode.done and len(episode.steps) < max_steps:
                    step = episode.call(call["function"]["name"], call["function"]["arguments"])
                    seen = step.observation or NO_OUTPUT
                    messages.append({"role": "tool", "tool_call_id": call["id"], "content": seen})


def _message(url: str, body: bytes) -> Message:
    """With only the fields that every server takes back."""
    try:
        given = json.loads(body)["choices"][0]["message"]
        content = given.get("content") or ""
        if isinstance(content, list):
            content = "".join(part.get("text", "") for part in content)
        calls = [
            {
                "id": call.get("id", ""),
                "type": "function",
                "function": {
                    "name": str(call["function"]["name"]),
                    "arguments": call["function"].get("arguments") or "{}",
                },
            }
            for call in given.get("tool_calls") or []
        ]
    except (ValueError, LookupError, TypeError, AttributeError) as error:
        raise ModelFailed(f"{url} gave no chat completion, but {body[:200]!r}") from error
    return {
        "role": "assistant",
        "content": str(content),
        **({"tool_calls": calls} if calls else {}),
    }
