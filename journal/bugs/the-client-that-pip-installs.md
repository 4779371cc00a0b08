# pip installed an empty package, and its grpcio waited a minute for a frozen host

**The root `pyproject.toml` now describes `coppice-client`, and one setuptools command makes its generated parts.
The client sets `grpc.http2.ping_timeout_ms` too. No test had used the client as users get it.**

**How they showed.** `pip install git+URL` found only settings for tools, and installed `UNKNOWN-0.0.0`. And newer versions of gRPC limit the wait for a ping by an option of their own,
which is a minute by default, so a call stayed 61 s with a frozen host. Debian's grpcio 1.51 goes by the older option.

**The generated messages.**

| | |
|---|---|
| Commit `coppice_pb2.py` | Its one long line would conflict in every two changes to the API. |
| Let `grpcio-tools` write it | The module refuses any protobuf older than the protoc that pip fetched, and trainers often pin an older one. |
| Take only the descriptor from protoc | Chosen. Five fixed lines load it, on every protobuf since 4.21. |

`make wheel` takes the same path with the system's protoc, and so still needs no network. An editable install is refused, since it would lack the generated modules.

**Tests.** `test_installed_client.py`. It needs pip's index, and always takes the newest grpcio, so a release of that can fail it. That is its purpose.
