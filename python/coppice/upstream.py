"""The requests that guests send outside, and a real server that answers them."""

import http.client
import random
import ssl
import time
import zlib
from collections.abc import Callable, Mapping
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import cache
from typing import NamedTuple
from urllib.parse import urlsplit

from . import errors

MAX_BODY_BYTES = 32 << 20
# With these a server says that it is busy, and has done nothing.
_NOT_NOW = frozenset({429, 503, 529})
# With these a proxy says that its server has failed, perhaps after it had acted.
_FAILED_BEHIND = frozenset({502, 504})
_LONGEST_PAUSE_S = 5.0
_PIECE_BYTES = 1 << 20
_GZIP_MAGIC = b"\x1f\x8b"
# A shorter value is no key, and masking it would spoil ordinary text.
SHORTEST_KEY = 8


@dataclass(frozen=True)
class Request:
    """What a guest has sent to an origin that is being served."""

    cluster: str
    """The id of the guest's cluster."""
    method: str
    origin: str
    path: str
    """With its query."""
    headers: Mapping[str, str] = field(repr=False)
    """Their names are in lower case. Those that were given to `serve` replace the guest's."""
    body: bytes


@dataclass(frozen=True)
class Answer:
    """What a function that serves an origin returns."""

    body: bytes | str = b""
    """At most 32 MiB. Text is sent as UTF-8."""
    status: int = 200
    headers: Mapping[str, str] = field(default_factory=dict)
    """Several cookies take a line each of "Set-Cookie"."""


class NoAnswer(Exception):
    """The server has failed, through no doing of the guest's. The message holds no key."""


def refusal(status: int, reason: str) -> Answer:
    return Answer(f"coppice: {reason}\n".encode(), status, {"Content-Type": "text/plain"})


class Keys:
    """The headers that a client adds to requests, and that no guest may see."""

    def __init__(self, headers: Mapping[str, str]) -> None:
        self.headers = {}
        for name, value in headers.items():
            if not isinstance(name, str) or not isinstance(value, str):
                raise errors.InvalidRequest(f"the header {name!r} and its value must be strings")
            value = value.strip()  # As when it was read from a file.
            if not (name + value).isascii() or not (name + value).isprintable() or ":" in name:
                raise errors.InvalidRequest(
                    f"the header {name.partition(':')[0]!r} has a character that HTTP does not "
                    "allow. Give each as {NAME: VALUE}"
                )
            self.headers[name.strip().lower()] = value
        # The last word of "Bearer KEY" is the key.
        words = {word for value in self.headers.values() for word in (value, *value.split()[-1:])}
        self._secrets = sorted((w.encode() for w in words if len(w) >= SHORTEST_KEY), key=len)

    def mask(self, data: bytes) -> bytes:
        for secret in reversed(self._secrets):
            data = data.replace(secret, b"*" * len(secret))
        return data

    def mask_text(self, text: str) -> str:
        return self.mask(text.encode(errors="replace")).decode()


@cache
def _tls() -> ssl.SSLContext:
    return ssl.create_default_context()


class _FinalResponse(http.client.HTTPResponse):
    """It passes over every interim answer, such as 103, and not only over 100."""

    def begin(self) -> None:
        super().begin()
        while http.HTTPStatus.SWITCHING_PROTOCOLS < self.status < http.HTTPStatus.OK:
            self.headers = None  # type: ignore[assignment]
            super().begin()


class _Trouble(NamedTuple):
    """One try at a request that brought no answer."""

    how: str
    may_have_acted: bool
    for_guest: Answer | None
    """What the guest gets if its request is at fault. None if no request could be."""


def _is_better(request: Request, control: Request | None) -> bool:
    """A server can give its list of models while none of them works."""
    return control is None or (request.method == "POST" and control.method != "POST")


class Upstream:
    """A server at an http or https address. Any thread may call it."""

    def __init__(
        self, address: str, patience_s: float, timeout_s: float, is_repeatable: bool
    ) -> None:
        try:
            parts = urlsplit(address)
            self._host, self._port = parts.hostname or "", parts.port
        except ValueError:
            parts = None
        if not parts or parts.scheme not in ("http", "https") or not self._host:
            raise errors.InvalidRequest(
                "`to` must be a function, or an address such as http://127.0.0.1:8000"
            )
        if parts.path.strip("/") or parts.query or parts.username is not None:
            raise errors.InvalidRequest(
                "`to` has only a scheme, a host and a port. The guest's own path is sent, and "
                "keys go in `headers`"
            )
        self._is_secure = parts.scheme == "https"
        self._name = f"{parts.scheme}://{parts.netloc}"
        self._patience_s = patience_s
        self._timeout_s = timeout_s
        self._is_repeatable = is_repeatable
        self._control: Request | None = None  # The first that it served, if it may be repeated.

    def answer(self, request: Request, is_wanted: Callable[[], bool]) -> Answer:
        """Asks again only if the server cannot have acted on the request, or it may be repeated.

        Raises NoAnswer, unless the control shows that only this request fails.
        """
        give_up_at, pause_s = time.monotonic() + self._patience_s, 0.1
        while isinstance(outcome := self._try(request), _Trouble):
            if outcome.may_have_acted and not self._is_repeatable:
                raise NoAnswer(outcome.how)
            left_s = give_up_at - time.monotonic()
            if left_s <= 0 or not is_wanted():
                if is_wanted() and (answer := self._answer_if_guests_doing(request, outcome)):
                    return answer
                raise NoAnswer(f"{outcome.how}, after {self._patience_s:g} s of trying")
            time.sleep(min(random.uniform(pause_s / 2, pause_s), left_s))
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        if self._is_repeatable and outcome.status < 300 and _is_better(request, self._control):
            self._control = request
        return outcome

    def _answer_if_guests_doing(self, request: Request, trouble: _Trouble) -> Answer | None:
        """The server may have come back only just now, so the request follows the control too."""
        if not self._control or not trouble.for_guest:
            return None
        control = self._try(self._control)
        if isinstance(control, _Trouble) or control.status >= 300:
            return None
        again = self._try(request)
        return again.for_guest if isinstance(again, _Trouble) else again

    def _try(self, request: Request) -> Answer | _Trouble:
        with closing(self._connection()) as connection:
            try:
                connection.connect()
            except OSError as error:
                return _Trouble(f"cannot connect to {self._name}: {error}", False, None)
            try:
                answer = self._exchange(connection, request)
            except NoAnswer as error:
                return _Trouble(str(error), True, refusal(502, "the server fails for this request"))
        if answer.status not in _NOT_NOW | _FAILED_BEHIND or answer is _TOO_LARGE:
            return answer
        how = f"{self._name} answers with status {answer.status}"
        will_pass = "retry-after" in answer.headers
        return _Trouble(how, answer.status in _FAILED_BEHIND, None if will_pass else answer)

    def _connection(self) -> http.client.HTTPConnection:
        if not self._is_secure:
            return http.client.HTTPConnection(self._host, self._port, timeout=self._timeout_s)
        return http.client.HTTPSConnection(
            self._host, self._port, timeout=self._timeout_s, context=_tls()
        )

    def _as_guest_knows(self, link: str, origin: str) -> str:
        """The server speaks of itself by its own address, which no guest can reach."""
        rest = link.removeprefix(self._name)
        return origin + rest if rest != link and rest[:1] in "/?#" else link

    def _exchange(self, connection: http.client.HTTPConnection, request: Request) -> Answer:
        # A key could not be found in an answer that was compressed, or in a slice of one.
        headers = {**request.headers, "accept-encoding": "identity"}
        headers.pop("range", None)
        connection.response_class = _FinalResponse
        ends_at = time.monotonic() + self._timeout_s
        try:
            try:
                connection.request(request.method, request.path, request.body or None, headers)
            except (BrokenPipeError, ConnectionResetError):
                pass  # It may have refused a large body early, and that is an answer.
            with connection.getresponse() as response:
                body = bytearray()
                while len(body) <= MAX_BODY_BYTES and (piece := response.read1(_PIECE_BYTES)):
                    body += piece
                    if time.monotonic() > ends_at:
                        raise TimeoutError
                if len(body) > MAX_BODY_BYTES:
                    return _TOO_LARGE
                if response.length:
                    raise http.client.IncompleteRead(b"")
                kept = _kept_headers(response)
                if "location" in kept:
                    kept["location"] = self._as_guest_knows(kept["location"], request.origin)
                return _decoded(Answer(bytes(body), response.status, kept))
        except TimeoutError:
            raise NoAnswer(f"{self._name} did not answer within {self._timeout_s:g} s") from None
        except (OSError, http.client.HTTPException, zlib.error) as error:
            raise NoAnswer(f"{self._name} cut its answer short: {type(error).__name__}") from None


_TOO_LARGE = refusal(502, "the server's answer has over 32 MiB, which is the most")


def _kept_headers(response: http.client.HTTPResponse) -> dict[str, str]:
    """The date is left out, since it would tell siblings apart."""
    headers: dict[str, str] = {}
    for name, value in response.getheaders():
        name, value = name.lower(), " ".join(value.replace("\0", " ").splitlines())
        if name != "date":
            between = "\n" if name == "set-cookie" else ", "
            headers[name] = f"{headers[name]}{between}{value}" if name in headers else value
    return headers


def _decoded(answer: Answer) -> Answer:
    """Some servers compress although they were asked not to."""
    assert isinstance(answer.body, bytes)
    if answer.headers.get("content-encoding") not in ("gzip", "deflate") or not answer.body:
        return answer
    body, rest = bytearray(), answer.body
    while rest is answer.body or rest.startswith(_GZIP_MAGIC):  # It may have several members.
        decoder = zlib.decompressobj(zlib.MAX_WBITS | 32)  # It takes either header.
        body += decoder.decompress(rest, MAX_BODY_BYTES + 1 - len(body))
        if len(body) > MAX_BODY_BYTES:
            return _TOO_LARGE
        if not decoder.eof:
            raise zlib.error
        rest = decoder.unused_data
    headers = {name: value for name, value in answer.headers.items() if name != "content-encoding"}
    return replace(answer, body=bytes(body), headers=headers)
