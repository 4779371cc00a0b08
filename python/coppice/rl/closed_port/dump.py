"""Prints a machine's network state and processes as JSON. It runs in a guest, never in a trainer.

The kernel's own structures are passed on in hex, since a name can forge the text that `iptables`
or `ip` would make of them. With --firewall it prints only the firewall, and with --files it lists
the files that it needs in order to run.
"""

import ctypes
import json
import os
import struct
import sys
from _socket import AF_INET, AF_NETLINK, IPPROTO_RAW, SOCK_RAW, socket

_ROUTE, _NETFILTER = 0, 12
_ROUTING_DUMPS = {  # The protocol, the request, and its header.
    "links": (_ROUTE, 18, bytes(16)),
    "routes": (_ROUTE, 26, bytes(12)),
    "routing_rules": (_ROUTE, 34, bytes(12)),
}
_FIREWALL_DUMPS = {
    "tables": (_NETFILTER, 0xA01, bytes(4)),
    "chains": (_NETFILTER, 0xA04, bytes(4)),
    "rules": (_NETFILTER, 0xA07, bytes(4)),
}
_REQUEST_DUMP, _INTERRUPTED, _ERROR, _DONE = 0x301, 0x10, 2, 3
_GET_CONNECTIONS, _GET_EXPECTATIONS = 0x101, 0x201
_DOCKERS_NAMESPACES, _CLONE_NEWNET = "/proc/1/root/run/docker/netns", 0x40000000
_GET_QDISCS, _GET_CLASSES, _GET_FILTERS = 38, 42, 46
_CLSACT_INGRESS, _CLSACT_EGRESS = 0xFFFFFFF2, 0xFFFFFFF3
_GET_INFO, _GET_ENTRIES = 64, 65
_BPF_CALLS = {"riscv64": 280, "x86_64": 321}
_BPF_NEXT_ID, _BPF_OPEN_ID, _BPF_INFO = 11, 13, 15
_KERNEL_THREAD, _EXITING = 0x200000, 0x4
_IPV6_SETTINGS = "/proc/sys/net/ipv6/conf"
_LIMITS = ("CapEff:", "Seccomp:")
_libc = ctypes.CDLL(None)


def _read(path: str) -> str:
    try:
        with open(path, "rb", buffering=0) as file:
            return file.readall().decode(errors="replace")
    except FileNotFoundError:  # Its module is not loaded.
        return ""


def _netlink(protocol: int, request: int, header: bytes) -> list[str]:
    link = socket(AF_NETLINK, SOCK_RAW, protocol)
    link.send(struct.pack("IHHII", 16 + len(header), request, _REQUEST_DUMP, 1, 0) + header)
    found: list[str] = []
    while True:
        data = link.recv(1 << 16)
        while data:
            size, kind, flags = struct.unpack_from("IHH", data)
            if flags & _INTERRUPTED:
                return _netlink(protocol, request, header)
            if kind in (_ERROR, _DONE):
                if any(data[16:20]):
                    raise OSError(f"the kernel refused request {request}")
                return found
            found.append(data[16:size].hex())
            data = data[(size + 3) & ~3 :]


def _traffic_filters() -> list[str]:
    """Those of each qdisc and class, and on both sides of a clsact qdisc."""
    parents: set[tuple[int, ...]] = set()
    for qdisc in _netlink(_ROUTE, _GET_QDISCS, bytes(20)):
        link, handle = struct.unpack_from("4xII", bytes.fromhex(qdisc))
        parents |= {(link, handle), (link, _CLSACT_INGRESS), (link, _CLSACT_EGRESS)}
        for each in _netlink(_ROUTE, _GET_CLASSES, struct.pack("4xI12x", link)):
            parents.add(struct.unpack_from("4xII", bytes.fromhex(each)))
    asked = (struct.pack("4xI4xI4x", *each) for each in parents)
    return [each for header in asked for each in _netlink(_ROUTE, _GET_FILTERS, header)]


def _legacy_table(name: str) -> list[str]:
    raw = socket(AF_INET, SOCK_RAW, IPPROTO_RAW)

    def get(option: int, request: bytes, size: int) -> bytes:
        buffer, length = ctypes.create_string_buffer(request, size), ctypes.c_int(size)
        if _libc.getsockopt(raw.fileno(), 0, option, buffer, ctypes.byref(length)):
            raise OSError(f"cannot read table {name}")
        return buffer.raw

    info = get(_GET_INFO, name.encode(), 84)
    entries = get(_GET_ENTRIES, info[:32] + info[80:], 40 + int.from_bytes(info[80:], "little"))
    return [info.hex(), entries[40:].hex()]


def _bpf_program_types() -> list[int]:
    def bpf(command: int, *fields: int) -> tuple[int, bytes]:
        buffer = ctypes.create_string_buffer(struct.pack("IIQ", *fields), 16)
        return _libc.syscall(_BPF_CALLS[os.uname().machine], command, buffer, 16), buffer.raw

    types, number, kind = set(), 0, ctypes.c_uint32()
    while (answer := bpf(_BPF_NEXT_ID, number, 0, 0))[0] == 0:
        number = int.from_bytes(answer[1][4:8], "little")
        if (program := bpf(_BPF_OPEN_ID, number, 0, 0)[0]) >= 0:
            bpf(_BPF_INFO, program, 4, ctypes.addressof(kind))
            types.add(kind.value)
            os.close(program)
    return sorted(types)


def _process(pid: str) -> dict[str, object] | None:
    """Its first thread may have exited, and left the others running."""
    for thread in os.listdir(f"/proc/{pid}/task"):
        folder = f"/proc/{pid}/task/{thread}"
        if not (stat := _read(f"{folder}/stat")):
            continue
        if int(stat.rpartition(")")[2].split()[6]) & (_KERNEL_THREAD | _EXITING):
            continue
        program = os.stat(f"{folder}/exe")
        return {
            "name": os.path.basename(os.readlink(f"{folder}/exe")),
            "file": [program.st_dev, program.st_ino, program.st_ctime_ns],
            "arguments": _read(f"{folder}/cmdline").split("\0")[:-1],
            "network": os.readlink(f"{folder}/ns/net"),
            "capabilities": _read(f"{folder}/status").split("\nCapPrm:")[1].split()[0],
        }
    return None


def _kinds_of_socket(pid: str) -> list[str]:
    """In whichever network namespace."""
    kinds = set()
    for number in os.listdir(f"/proc/{pid}/fd"):
        try:
            if os.readlink(path := f"/proc/{pid}/fd/{number}").startswith("socket:"):
                kinds.add(os.getxattr(path, "system.sockprotoname").rstrip(b"\0").decode())
        except FileNotFoundError:
            pass
    return sorted(kinds)


def _processes() -> list[dict[str, object]]:
    """Lists them until none has come or gone, so that one cannot hide by forking."""
    found: dict[str, dict[str, object] | None] = {str(os.getpid()): None}
    for _ in range(100):
        last_pid = _read("/proc/sys/kernel/ns_last_pid")
        for pid in os.listdir("/proc"):
            if pid.isdigit() and pid not in found:
                try:
                    found[pid] = _process(pid)
                except (FileNotFoundError, ProcessLookupError, IndexError):
                    pass
        if last_pid == _read("/proc/sys/kernel/ns_last_pid"):
            return [each for each in found.values() if each]
    raise OSError("processes keep starting")


def _firewall() -> dict[str, object]:
    legacy = {name: _legacy_table(name) for name in _read("/proc/net/ip_tables_names").split()}
    return {"legacy": legacy, **{name: _netlink(*each) for name, each in _FIREWALL_DUMPS.items()}}


def _network() -> dict[str, object]:
    """The state of this process's network namespace."""
    settings = "/proc/sys/net/ipv4/conf"
    return _firewall() | {
        **{name: _netlink(*request) for name, request in _ROUTING_DUMPS.items()},
        "traffic_filters": _traffic_filters(),
        "takes_martians": [
            f"{link}/{name}"
            for link in os.listdir(settings)
            for name in ("route_localnet", "accept_local")
            if _read(f"{settings}/{link}/{name}") != "0\n"
        ],
    }


def _containers_networks() -> list[dict[str, object]]:
    """This leaves the process in the last of them."""
    found = []
    for name in os.listdir(_DOCKERS_NAMESPACES):
        with open(f"{_DOCKERS_NAMESPACES}/{name}", "rb", buffering=0) as namespace:
            if _libc.setns(namespace.fileno(), _CLONE_NEWNET) == 0:
                found.append(_network())
    return found


def _state() -> dict[str, object]:
    return _network() | {
        "connections": _netlink(_NETFILTER, _GET_CONNECTIONS, bytes(4)),
        "expectations": _netlink(_NETFILTER, _GET_EXPECTATIONS, bytes(4)),
        "sockets": {
            kind: _read(f"/proc/net/{kind}").splitlines()[1:]
            for kind in ("tcp", "tcp6", "udp", "udp6")
        },
        "virtual_servers": _read("/proc/net/ip_vs").splitlines()[3:],
        "bpf": _bpf_program_types(),
        "unsigned_modules": [
            line.split()[0] for line in _read("/proc/modules").splitlines() if line.endswith(")")
        ],
        "namespaces": [os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "pid", "user")],
        "own_limits": [
            line for line in _read("/proc/self/status").splitlines() if line.startswith(_LIMITS)
        ],
        "guest_agent": _process(str(os.getppid())),
        "systemds_sockets": _kinds_of_socket("1"),
        "takes_ipv6": [
            link
            for link in os.listdir(_IPV6_SETTINGS)
            if link != "lo" and _read(f"{_IPV6_SETTINGS}/{link}/disable_ipv6") != "1\n"
        ],
        "processes": _processes(),
        "containers": _containers_networks(),
    }


def _own_files() -> set[str]:
    mapped = {line.split()[-1] for line in _read("/proc/self/maps").splitlines()}
    modules = (vars(module) for module in list(sys.modules.values()))
    imported = {each.get(name) or "" for each in modules for name in ("__file__", "__cached__")}
    return {path for path in mapped | imported if path.startswith("/") and os.path.isfile(path)}


if __name__ == "__main__":
    if "--files" in sys.argv:
        print("\n".join(sorted(_own_files())))
    else:
        print(json.dumps(_firewall() if "--firewall" in sys.argv else _state()))
