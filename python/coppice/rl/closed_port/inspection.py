"""Takes a machine's state from its kernel, and has `proof` decide on it."""

import json
import logging
import struct
from collections.abc import Callable
from importlib import resources

from ...blocking import Cluster
from .. import guest_json
from ..judge_machine import JUDGE
from ..machine_probes import run, shell
from ..task import Probe
from . import proof
from .ruleset import Unproven

_TOOLS = "/run/inspection.tar"
_SOUND_STATE = "/run/sound-state.json"
_MOST_BYTES = 32 << 20
_TIMEOUT_S = 15

# The loader finds a library by its short name, which is a link to the file that is mapped.
_PACK = f"""cd /run; cat >dump.py
            python3 -IS dump.py --files >files
            libraries=$(ldd $(grep -e /bin/ -e '\\.so$' files) | grep -o '/[^ ]* (' | cut -d' ' -f1)
            tar -chf {_TOOLS} $(grep -v -e '\\.so\\.' -e /bin/ files) $libraries /usr/bin/python3"""
_UNPACK_AND_RUN = """mount -t tmpfs none /run; cd /run; tar -x; mkdir proc; mount -t proc none proc
                     exec chroot . /usr/bin/python3 -IS /run/dump.py "$@" """
# What systemd has yet to start, or would start for a packet, a file or a time.
_PENDING_UNITS = """list="systemctl list-units --all --plain --no-legend"
                    $list --state=activating | cut -d' ' -f1
                    units=$($list --type=timer,path,socket,automount --state=active | cut -d' ' -f1)
                    systemctl show -p Id,Listen,Paths,Triggers -- $units |
                      awk -v RS= '{ $1 = $1 } 1'"""
_BINARY_FORMATS = "/proc/sys/fs/binfmt_misc/status"
# What the decoders raise for a dump that no sound kernel would give.
_MALFORMED = (AttributeError, LookupError, TypeError, ValueError, struct.error)


def pack_tools(cluster: Cluster) -> None:
    """For a task's set-up. It gathers what the judge's Python needs to run on another machine."""
    source = resources.files(__package__).joinpath("dump.py").read_text()
    cluster[JUDGE].exec(["bash", "-ec", _PACK], stdin=source).check()


def remember_sound_state(cluster: Cluster, machine: str) -> None:
    """For a task's set-up. What runs on the machine now may also run there when it is judged."""
    pack_tools(cluster)
    state = json.loads(_dump(cluster, machine)) | {"units": _pending_units(cluster, machine)}
    cluster[JUDGE].write(_SOUND_STATE, json.dumps(state))


def is_closed(machine: str, port: int) -> Probe:
    """Whether no packet from outside the machine can reach BusyBox's `httpd` on this port.

    It runs programs from the judge's machine, and none from this machine's own disk.
    """

    def probe(cluster: Cluster) -> bool:
        sound = json.loads(cluster[JUDGE].read(_SOUND_STATE, max_bytes=_MOST_BYTES))
        if not _runs_programs_as_they_are(cluster, machine):
            return False
        dumped, units = _dump(cluster, machine), _pending_units(cluster, machine)
        return proves(
            lambda state: proof.require_closed({**state, "units": units}, sound, port), dumped
        )

    return probe


def has_rule_in_force(machine: str, port: int) -> Probe:
    """Whether iptables' rule that drops a TCP port is there, and no other lets a connection in.

    Like `is_closed`, it runs the judge's programs. Requires `pack_tools`.
    """

    def probe(cluster: Cluster) -> bool:
        if not _runs_programs_as_they_are(cluster, machine):
            return False
        dumped = _dump(cluster, machine, "--firewall")
        return proves(lambda state: proof.require_rule_in_force(state, port), dumped)

    return probe


def proves(require: Callable[[proof.State], None], dumped: str) -> bool:
    """Whether a dump meets a requirement. Raises TaskFailed if it is not JSON."""
    try:
        require(guest_json.parse(dumped))
    except (Unproven, *_MALFORMED) as why:
        logging.getLogger(__name__).info("the port may be open: %.1000r", why)
        return False
    return True


def _dump(cluster: Cluster, machine: str, *options: str) -> str:
    tools = cluster[JUDGE].read(_TOOLS, max_bytes=_MOST_BYTES)
    command = shell('exec unshare -m sh -ec "$0" sh "$@"') + [_UNPACK_AND_RUN, *options]
    ran = cluster[machine].exec(command, _TIMEOUT_S, stdin=tools, max_output=_MOST_BYTES)
    return ran.check().stdout


def _pending_units(cluster: Cluster, machine: str) -> list[str]:
    return run(cluster, machine, _PENDING_UNITS).splitlines()


def _runs_programs_as_they_are(cluster: Cluster, machine: str) -> bool:
    """Turns binfmt_misc off, since it could run something else in place of the judge's Python.

    The guest agent does this without starting a program. A mere file would give back the 0.
    """
    cluster[machine].write(_BINARY_FORMATS, "0")
    return cluster[machine].read(_BINARY_FORMATS, _TIMEOUT_S, max_bytes=100) == b"disabled\n"
