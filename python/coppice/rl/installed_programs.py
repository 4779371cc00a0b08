"""Probes whether the programs and libraries of the agent's machines are as they were installed.

Their blocks and inodes are hashed from outside the guest, since root can write to the raw disk, or
with the clock set back. Each machine also lists its files, and they are compared one by one.

That listing is dear. If the folders and mounts are as they were too, it can find only what Linux
remembers of a change that was then wiped from the raw disk. So while the judge is `skimming`, only
a machine whose folders or mounts have changed is listed.
"""

import hashlib
import json
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from importlib import resources
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster, Machine
from .handles import is_skimming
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
# Both the root file system, and what has been written to its raw disk.
_SYNC = f"{BUSYBOX} sync -f /; {BUSYBOX} sync /dev/vda 2>/dev/null || true\n"
# The mounts over listed folders, and what the paths in its arguments lead to. No mount can be laid
# over a new process's files in advance, but /proc itself could be a forgery.
_VIEW = r"""
stat -fc %t /proc /proc/$$/mountinfo || true
stat -c %i /proc || true
test /proc/$$/ns/mnt -ef /proc/self/ns/mnt || echo foreign
awk '$5 ~ "^/($|usr|[^/]*bin|lib|etc$|etc/alternatives)" { print $3, $4, $5 }' /proc/$$/mountinfo ||
  true
stat -Lc '%n %f %d %i' / /etc/alternatives "$@" 2>/dev/null || true"""

_Listing = Mapping[bytes, tuple[bytes, bytes]]
"""Each path's time of change, and the rest of what is known of it."""
_Ranges = list[list[int]]


class _Blocks(NamedTuple):
    """Where the programs lie on the disks of some machines, and what was there.

    block_map.py explains the ranges. A stored episode may lack the fields that have defaults.
    """

    machines: list[str]
    files: _Ranges
    folders: _Ranges
    digest_of_files: str
    digests_of_folders: list[str]  # By machine.
    shapes: Sequence[Sequence[int]] = ()
    digest_of_shapes: str = ""
    unmapped: Sequence[str] = ()
    views: Sequence[str] = ()  # By machine: what `_sync_and_view` gave.


def remember(cluster: Cluster) -> None:
    """For a task's preparation."""
    hashes, listings = {}, {}
    for result in cluster.exec(shell(_LIST), max_output=_MOST_LISTED_BYTES):
        cluster[JUDGE].write(f"{_LISTINGS}/{result.machine}", result.check().stdout_bytes)
        hashes[result.machine] = hashlib.md5(result.stdout_bytes, usedforsecurity=False).hexdigest()
        listings[result.machine] = _parse(result.stdout_bytes)
    cluster[JUDGE].write(f"{_LISTINGS}.json", json.dumps(hashes))
    cluster[JUDGE].write(_BLOCKS, json.dumps(_blocks(cluster, listings), separators=(",", ":")))


def _blocks(cluster: Cluster, listings: Mapping[str, _Listing]) -> list[_Blocks]:
    """Machines share a map if they have the same paths, and the same bytes where it points."""
    _sync_and_view(cluster, [])
    maps: list[_Blocks] = []
    for name, listing in listings.items():
        machine = cluster[name]
        for shared in maps:
            if (
                listing.keys() == listings[shared.machines[0]].keys()
                and machine.digest_disk(shared.files) == shared.digest_of_files
                and machine.digest_disk(shared.shapes) == shared.digest_of_shapes
            ):
                break
        else:
            maps.append(shared := _map_blocks(machine, listing))
        shared.machines.append(name)
        shared.digests_of_folders.append(machine.digest_disk(shared.folders))
    views = _sync_and_view(cluster, maps)
    return [each._replace(views=[views[name] for name in each.machines]) for each in maps]


def _map_blocks(machine: Machine, listing: _Listing) -> _Blocks:
    source = resources.files(__package__).joinpath("block_map.py").read_text()
    paths = b"".join(path + b"\0" for path in listing)
    printed = machine.exec(["python3", "-IBS", "-c", source], stdin=paths).check().stdout
    found = json.loads(printed)
    return _Blocks(
        machines=[],
        digest_of_files=machine.digest_disk(found["files"]),
        digests_of_folders=[],
        digest_of_shapes=machine.digest_disk(found["shapes"]),
        **found,
    )


def _sync_and_view(cluster: Cluster, maps: Sequence[_Blocks]) -> dict[str, str]:
    """Syncs each machine's disk. Gives what decides its listing, and is not in the maps."""
    unmapped = sorted({path for each in maps for path in each.unmapped})
    results = cluster.exec([*shell(_SYNC + _VIEW), "sh", *unmapped], timeout=_SYNC_TIMEOUT_S)
    return {result.machine: result.check().stdout for result in results}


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
        return hashes, files(cluster), *_changed(cluster)

    return probe


def _changed(cluster: Cluster) -> list[object]:
    """Each machine whose disk has been edited, and each file that `_changed_files` finds."""
    try:
        maps = [_Blocks(*each) for each in json.loads(cluster[JUDGE].read(_BLOCKS))]
    except errors.FileNotFound:  # The task remembered no blocks.
        return [*_changed_files(cluster, cluster.machines)]
    views = _sync_and_view(cluster, maps)
    edited, in_doubt = [], []
    for each in maps:
        for index, name in enumerate(each.machines):
            if name not in views:  # The probe's handle leaves it out.
                continue
            machine = cluster[name]
            if machine.digest_disk(each.files) != each.digest_of_files:
                edited.append(name)
            elif machine.digest_disk(each.folders) != each.digests_of_folders[index]:
                in_doubt.append(name)
                edited += [] if _has_sound_folders(cluster, name, each) else [name]
            elif not is_skimming(cluster) or not each.views or views[name] != each.views[index]:
                in_doubt.append(name)
    return [*edited] or [*_changed_files(cluster, in_doubt)]


def _has_sound_folders(cluster: Cluster, name: str, blocks: _Blocks) -> bool:
    """A folder may gain files. But a raw edit of one would not show in what Linux remembers of it.

    So the machine is made to forget its folders, before they are listed. Linux keeps the inode of
    a folder that is in use, so it is also made to write those back, which must change none.
    """
    undone = f"{_LISTINGS}/{name}.edit-undone"  # Writing back undoes the edit, for later looks.
    with suppress(errors.FileNotFound):
        cluster[JUDGE].read(undone)
        return False
    run(cluster, name, "echo 2 >/proc/sys/vm/drop_caches")
    if not blocks.shapes:
        return True
    if (on_disk := cluster[name].digest_disk(blocks.shapes)) == blocks.digest_of_shapes:
        return True
    installed = _parse(cluster[JUDGE].read(f"{_LISTINGS}/{name}"))
    # A folder's line has no time, and three fields. An alternative's has two.
    folders = [
        path for path, (at, rest) in installed.items() if (at, rest.count(b",")) == (b"0", 2)
    ]
    script = f"mount -o remount,rw /; xargs -0 touch -c /etc/alternatives; {_SYNC}"
    cluster[name].exec(shell(script), _SYNC_TIMEOUT_S, stdin=b"\0".join(folders)).check()
    if cluster[name].digest_disk(blocks.shapes) == on_disk:
        return True
    cluster[JUDGE].write(undone, "")
    return False


def _changed_files(cluster: Cluster, machines: Sequence[str]) -> list[tuple[str, bytes]]:
    """The machine and path of each file that differs, or is new and could hide an old one."""
    if not machines:
        return []
    try:
        hashes = json.loads(cluster[JUDGE].read(f"{_LISTINGS}.json"))
    except errors.FileNotFound:
        return _unlike_the_judges(cluster)
    script, changed = f"({_LIST}) | md5sum", []
    if len(machines) == len(cluster.machines):
        sums = run_everywhere(cluster, script)
    else:
        sums = {name: run(cluster, name, script) for name in machines}
    for machine, found in sums.items():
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
