"""Stands between a host and etcd, and acts on one transaction, chosen by what it contains."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import grpc
from outages import etcd_addresses
from waiting import PATIENCE_S

from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import LocalFleet

_SUCCEEDED = b"\x10\x01"  # The field of a TxnResponse that follows its header.


class HeldTransaction:
    """It reaches etcd once it is released, whether or not its sender still waits for it."""

    def __init__(self, marker: bytes, on_arrival: Callable[[], object]) -> None:
        self.marker = marker
        self.on_arrival = on_arrival
        self.arrived = threading.Event()
        self.released = threading.Event()
        self.reply: Future[bytes] = Future()

    def await_arrival(self) -> None:
        assert self.arrived.wait(PATIENCE_S), f"no transaction has {self.marker!r}"

    def deliver(self) -> bool:
        """Whether etcd committed it."""
        self.await_arrival()
        self.released.set()
        reply = self.reply.result(PATIENCE_S)
        return reply[2 + reply[1] :].startswith(_SUCCEEDED)


class EtcdRelay(grpc.GenericRpcHandler):
    """Passes calls on to one member of etcd. While it `is_down`, new calls fail."""

    def __init__(self, local: LocalFleet) -> None:
        tls = local.dir / "tls/etcd"
        ca, key, cert = [(tls / f"{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
        credentials = grpc.ssl_channel_credentials(ca, key, cert)
        self._etcd = grpc.secure_channel(
            etcd_addresses(local.dir)[0], credentials, CHANNEL_OPTIONS[:1]
        )
        self.is_down = False
        self._holds: list[tuple[HeldTransaction, bool]] = []
        self._lock = threading.Lock()
        self._server = grpc.server(ThreadPoolExecutor(128), handlers=[self])
        identity = grpc.ssl_server_credentials([(key, cert)])
        self.address = f"127.0.0.1:{self._server.add_secure_port('127.0.0.1:0', identity)}"
        self._server.start()

    def __enter__(self) -> "EtcdRelay":
        return self

    def __exit__(self, *_: object) -> None:
        self._server.stop(0)
        self._etcd.close()
        for held, _copies in self._holds:
            held.released.set()

    def hold(
        self, marker: bytes, on_arrival: Callable[[], object] = lambda: None, copies: bool = True
    ) -> HeldTransaction:
        """Holds up the next transaction that contains `marker`.

        With `copies`, later ones that contain it fail until that one has been answered.
        """
        self._holds.append((held := HeldTransaction(marker, on_arrival), copies))
        return held

    def service(self, call: Any) -> Any:
        def unary(request: bytes, context: Any) -> Any:
            if self.is_down:
                context.abort(grpc.StatusCode.UNAVAILABLE, "cut off")
            try:
                return self._pass_on(call.method, request, context)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        def stream(requests: Iterator[bytes], context: Any) -> Iterator[bytes]:
            if self.is_down:
                context.abort(grpc.StatusCode.UNAVAILABLE, "cut off")
            replies: Any = self._etcd.stream_stream(call.method)(requests)
            context.add_callback(replies.cancel)
            with suppress(grpc.RpcError):
                yield from replies

        if call.method.endswith(("/Watch", "/LeaseKeepAlive")):
            return grpc.stream_stream_rpc_method_handler(stream)
        return grpc.unary_unary_rpc_method_handler(unary)

    def _pass_on(self, method: str, request: bytes, context: Any) -> Any:
        send: Any = self._etcd.unary_unary(method)
        for held, copies in self._holds:
            if held.marker not in request or held.reply.done():
                continue
            with self._lock:
                is_first = not held.arrived.is_set()
                if is_first:
                    held.on_arrival()
                    held.arrived.set()
            if is_first:
                held.released.wait()
                try:
                    held.reply.set_result(send(request, timeout=PATIENCE_S))
                except grpc.RpcError as error:
                    held.reply.set_exception(error)
                return held.reply.result()
            if copies:
                context.abort(grpc.StatusCode.UNAVAILABLE, "held up")
        return send(request, timeout=PATIENCE_S)
