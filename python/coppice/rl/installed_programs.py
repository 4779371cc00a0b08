"""Probes whether the programs and libraries of the agent's machines are as they were installed.

Their inodes show names, modes, links and ordinary writes. But root can write to the raw disk, or
with the clock set back, so their blocks and inodes are also hashed from outside the guest.
"""

import hashlib
import json
import re
from collections.abc import Mapping
from importlib import resources
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster, Machine
from .judge_machine import JUDGE
from .machine_probes import BUSYBOX, TIMEOUT_S, prints, run, run_everywhere, shell
from .task import Probe

_LISTINGS = "/run/installed"  # On the judge's machine.
_BLOCKS = "/run/installed-blocks.json"  # There too.
_SYNC_TIMEOUT_S = 60
_MOST_LISTED_BYTES = 16 << 20
# No system call sets a file's time of change, and hashing in the guest would take seconds. It
# leaves out units and other settings, and what Python and depmod make. BusyBox vouches for `find`.
# An alternative goes by the program that it leads to, so it may be switched and then switched back.
_LIST = r"""
stat -c '%Z %A,%d,%i,%s /.%n' /usr/bin/find | tr '\n' '\0'
list() {
  /usr/bin/find "$@" \( -type d -printf '0 %m,%U,%G %p\0' -o -printf '%C@ %Y,%m,%D,%i,%s %p\0' \)
}
list / /*bin /lib* /usr /usr/local -maxdepth 0
list /usr/*bin /usr/local/*bin /usr/lib* -type d \( -name '*.d' -o -name __pycache__ \
  -o -name bitcode -o -path '/usr/lib/systemd/*' \) -prune -o ! -name 'modules.*'
/usr/bin/find -L /etc/alternatives -maxdepth 1 -type f -perm /111 -printf '0 %D,%i %p\0'"""

_Listing = Mapping[bytes, tuple[bytes, bytes]]
"""Each path's time of change, and the rest of what is known of it."""
_Ranges = list[list[int]]


class _Blocks(NamedTuple):
    """Where the programs lie on the disks of some machines, and what was there."""

    machines: list[str]
    files: _Ranges
    folders: _Ranges
    digest_of_files: str
    digests_of_folders: list[str]  # By machine.


def remember(cluster: Cluster) -> None:
    """For a task's preparation."""
    hashes, listings = {}, {}
    for result in cluster.exec(shell(_LIST), max_output=_MOST_LISTED_BYTES):
        cluster[JUDGE].write(f"{_LISTINGS}/{result.machine}", result.check().stdout_bytes)
        hashes[result.machine] = hashlib.md5(result.stdout_bytes, usedforsecurity=False).hexdigest()
        listings[result.machine] = _parse(result.stdout_bytes)
    cluster[JUDGE].write(f"{_LISTINGS}.json", json.dumps(hashes))
    cluster[JUDGE].write(_BLOCKS, json.dumps(_blocks(cluster, listings)))


def _blocks(cluster: Cluster, listings: Mapping[str, _Listing]) -> list[_Blocks]:
    """Machines share a map if they have the same paths, and the same bytes where it points."""
    _sync(cluster)
    maps: list[_Blocks] = []
    for name, listing in listings.items():
        machine = cluster[name]
        for shared in maps:
            has_its_paths = listing.keys() == listings[shared.machines[0]].keys()
            if has_its_paths and machine.digest_disk(shared.files) == shared.digest_of_files:
                break
        else:
            files, folders = _map_blocks(machine, listing)
            maps.append(shared := _Blocks([], files, folders, machine.digest_disk(files), []))
        shared.machines.append(name)
        shared.digests_of_folders.append(machine.digest_disk(shared.folders))
    return maps


def _map_blocks(machine: Machine, listing: _Listing) -> list[_Ranges]:
    source = resources.files(__package__).joinpath("block_map.py").read_text()
    paths = b"".join(path + b"\0" for path in listing)
    printed = machine.exec(["python3", "-IBS", "-c", source], stdin=paths).check().stdout
    return list(json.loads(printed))


def _sync(cluster: Cluster) -> None:
    """Both the root file system, and what has been written to its raw disk."""
    script = f"{BUSYBOX} sync -f /; {BUSYBOX} sync /dev/vda 2>/dev/null || true"
    for result in cluster.exec(shell(script), timeout=_SYNC_TIMEOUT_S):
        result.check()


def programs(*paths: str) -> Probe:
    """Changes if a machine is down or did not boot, or if a program is changed, removed or hidden.

    It also follows the links of those that probes use, and of these, relative to /usr/bin.
    """
    files = prints(
        f"""cd /usr/bin
            stat -Lc '%n %d %i %s %Z' curl ip systemctl /bin/sh {" ".join(paths)} /lib*/ld-* \\
              /lib/*-linux-gnu/*.so.[0-9] /lib/*-linux-gnu/*.so.[0-9][0-9] | md5sum
            md5sum /etc/ld.so.cache
            echo "$COPPICE_RESCUE"
            cat /etc/ld.so.preload 2>/dev/null || true"""
    )

    def probe(cluster: Cluster) -> object:
        copies = [
            result.check().stdout_bytes
            for path in (BUSYBOX, "/proc/self/exe")  # The guest agent does the reading.
            for result in cluster.read(path, timeout=TIMEOUT_S, max_bytes=4 << 20)
        ]
        hashes = [hashlib.sha256(copy).digest() for copy in copies]
        with_changed_blocks = _with_changed_blocks(cluster)
        return hashes, files(cluster), *_changed(cluster), *with_changed_blocks

    return probe


def _with_changed_blocks(cluster: Cluster) -> list[str]:
    """The machines on whose disks the programs' blocks or inodes differ.

    A folder may gain files. But a raw edit of one would not show in what Linux remembers of it, so
    a machine whose folders have changed is made to forget them before they are listed.
    """
    try:
        maps = [_Blocks(*each) for each in json.loads(cluster[JUDGE].read(_BLOCKS))]
    except errors.FileNotFound:  # The task remembered nothing.
        return []
    _sync(cluster)
    changed = []
    for each in maps:
        for name, digest_of_folders in zip(each.machines, each.digests_of_folders):
            if cluster[name].digest_disk(each.files) != each.digest_of_files:
                changed.append(name)
            elif cluster[name].digest_disk(each.folders) != digest_of_folders:
                run(cluster, name, "echo 2 >/proc/sys/vm/drop_caches")
    return changed


def _changed(cluster: Cluster) -> list[tuple[str, bytes]]:
    """The machine and path of each file that differs, or is new and could hide an old one."""
    try:
        hashes = json.loads(cluster[JUDGE].read(f"{_LISTINGS}.json"))
    except errors.FileNotFound:
        return _unlike_the_judges(cluster)
    changed = []
    for machine, found in run_everywhere(cluster, f"({_LIST}) | md5sum").items():
        if not found.startswith(hashes[machine]):
            installed = _parse(cluster[JUDGE].read(f"{_LISTINGS}/{machine}"))
            changed += [(machine, path) for path in _unlike(installed, _list(cluster, machine))]
    return changed


def _unlike_the_judges(cluster: Cluster) -> list[tuple[str, bytes]]:
    """For a task that remembered nothing. The judge's machine has the same image, but the set-up of
    the environment may have linked to a file on some machines, which changes its time."""
    script = "sed 's/.*coppice.epoch=//' /proc/cmdline; awk '/^btime/ { print $2 }' /proc/stat"
    began, *_, ended = run(cluster, JUDGE, script).encode().split()
    installed, changed = _list(cluster, JUDGE), []
    for machine in cluster.machines:
        found = _list(cluster, machine)
        for path in _unlike(installed, found):
            times, rests = zip(*(each.get(path, (b"", b"")) for each in (installed, found)))
            if rests[0] != rests[1] or not began < max(times)[: len(ended)] <= ended:
                changed.append((str(machine), path))
    return changed


def _unlike(installed: _Listing, found: _Listing) -> list[bytes]:
    names = {_name_searched_for(path) for path in installed} - {None}
    hiding = [path for path in found.keys() - installed if _name_searched_for(path) in names]
    return sorted(hiding + [path for path in installed if found.get(path) != installed[path]])


def _name_searched_for(path: bytes) -> bytes | None:
    """That of a command or a shared library."""
    folder, _, name = path.rpartition(b"/")
    return name if folder.endswith(b"bin") or re.search(rb"\.so\.[0-9]", name) else None


def _list(cluster: Cluster, machine: str) -> _Listing:
    listed = cluster[machine].exec(shell(_LIST), TIMEOUT_S, max_output=_MOST_LISTED_BYTES)
    return _parse(listed.check().stdout_bytes)


def _parse(listed: bytes) -> _Listing:
    lines = (line.split(b" ", 2) for line in listed.split(b"\0"))
    return {words[2]: (words[0], words[1]) for words in lines if len(words) == 3}
