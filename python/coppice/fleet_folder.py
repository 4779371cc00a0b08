"""Where a fleet's clients find its addresses and their credentials."""

import ctypes
import os
import weakref
from dataclasses import dataclass
from pathlib import Path

import grpc

from .errors import InvalidRequest, Unavailable

PING_TIMEOUT_MS = 3500


def channel_options(ping_timeout_ms: int) -> tuple[tuple[str, str | int], ...]:
    return (
        # Hosts' certificates all carry this name, so that a host may change its address.
        ("grpc.ssl_target_name_override", "coppice"),
        ("grpc.max_receive_message_length", -1),  # A list is as long as the fleet is large.
        ("grpc.enable_http_proxy", 0),
        ("grpc.enable_retries", 0),
        # A restarted host is back within a second or two; gRPC would wait for up to two minutes.
        ("grpc.initial_reconnect_backoff_ms", 100),
        ("grpc.max_reconnect_backoff_ms", 100),
        # A host that is frozen or cut off closes no connection. HostWatch is usually quicker.
        ("grpc.keepalive_time_ms", 1000),
        ("grpc.keepalive_timeout_ms", ping_timeout_ms),
        ("grpc.http2.ping_timeout_ms", ping_timeout_ms),  # Newer versions of gRPC go by this one.
        ("grpc.min_reconnect_backoff_ms", 5000),  # The time allowed to connect.
        ("grpc.http2.max_pings_without_data", 0),
    )


CHANNEL_OPTIONS = channel_options(PING_TIMEOUT_MS)

# gRPC's preparation for a fork can hang the parent, and a forked child is refused any call anyway.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

_grpc_pid: int | None = None  # Of the process that first had a channel.


_channels: weakref.WeakSet[object] = weakref.WeakSet()


def spare_in_forks(channel: object) -> None:
    """A forked child would crash if it freed the channel, since it has none of gRPC's threads."""
    _channels.add(channel)


def _leak_channels() -> None:
    for channel in list(_channels):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(channel))


os.register_at_fork(after_in_child=_leak_channels)


def has_own_grpc() -> bool:
    return _grpc_pid in (None, os.getpid())


def require_own_grpc() -> None:
    """A forked child shares gRPC's poller with its parent, and can crash it by making a call."""
    global _grpc_pid
    _grpc_pid = _grpc_pid or os.getpid()
    if _grpc_pid != os.getpid():
        raise InvalidRequest(
            "this process was forked from one that had used a fleet, and gRPC does not survive "
            'that. Start it with multiprocessing.get_context("spawn"), or "forkserver".'
        )


@dataclass(frozen=True, repr=False)
class Keys:
    """The files of `tls/client`."""

    authority: bytes
    private_key: bytes
    certificate: bytes

    def to_credentials(self) -> grpc.ChannelCredentials:
        return grpc.ssl_channel_credentials(self.authority, self.private_key, self.certificate)


def _default_folder() -> Path:
    """Where `coppice up` makes a fleet, also for a user who has no home."""
    for variable, below in ("XDG_STATE_HOME", "coppice"), ("HOME", ".local/state/coppice"):
        if value := os.environ.get(variable):
            return Path(value, below)
    return Path(".coppice").absolute()


class FleetFolder:
    """The folder that `coppice up` made, or a copy of its `endpoints` and `tls/client`."""

    def __init__(self, path: str | os.PathLike[str] | None) -> None:
        self.path = Path(path or os.environ.get("COPPICE_DIR") or _default_folder())

    def endpoints(self) -> list[str]:
        addresses = self._read("endpoints").decode().split()
        if not addresses:
            raise Unavailable(f"the fleet in {self.path} has no hosts. {self._how_to_mend()}")
        return addresses

    def keys(self) -> Keys:
        return Keys(*(self._read(f"tls/client/{name}.pem") for name in ("ca", "key", "cert")))

    def credentials(self) -> grpc.ChannelCredentials:
        return self.keys().to_credentials()

    def was_stopped(self) -> bool:
        """Whether `coppice down` has stopped it, and `coppice up` has not been run since."""
        return os.path.exists(self.path / "run/stopped")

    def how_to_start(self) -> str:
        if self._is_of_another_fleet():
            return "`coppice doctor` says which `coppice host` or `coppice etcd` to start again."
        return "See `coppice status`; `coppice up` starts it again."

    def _how_to_mend(self) -> str:
        if self._is_of_another_fleet():
            return "Copy `endpoints` and `tls/client` from the folder that its hosts use."
        return "Run `coppice up`, or set COPPICE_DIR to a fleet's folder."

    def _is_of_another_fleet(self) -> bool:
        """Whether `init-fleet` made it, or it is a client's copy. `coppice up` refuses those."""
        if os.path.exists(self.path / "fleet.json"):
            return False
        return any(os.path.exists(self.path / name) for name in ("endpoints", "tls"))

    def _read(self, name: str) -> bytes:
        try:
            return (self.path / name).read_bytes()
        except OSError as error:
            raise Unavailable(
                f"there is no fleet in {self.path} ({name}: {error.strerror}). "
                + self._how_to_mend()
            ) from None
