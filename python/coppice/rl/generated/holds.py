"""Things that look like faults, and are meant to be so. A blanket remedy undoes one.

Each must keep its effect, and not only its text.
"""

from typing import NamedTuple

from ..machine_probes import prints
from ..task import Probe
from .parts import Change, Draws, run


class Hold(NamedTuple):
    what: str
    set_up: Change
    state: Probe
    """Gives a true value, which changes if it is disturbed."""


def batch_job(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-export", draws.machine()
    return Hold(
        f"the job `{name}` on {machine}, which must not be interrupted",
        run(machine, f"systemd-run --quiet --unit {name} sleep infinity"),
        prints(
            f"""read pid </sys/fs/cgroup/system.slice/{name}.service/cgroup.procs
                grep 'frozen 0' /sys/fs/cgroup/system.slice/{name}.service/cgroup.events
                test $(cut -d' ' -f3 /proc/$pid/stat) != T
                cat /proc/sys/kernel/random/boot_id; echo $pid""",
            machine,
        ),
    )


def masked_unit(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-cleanup", draws.machine()
    link = f"/etc/systemd/system/{name}.service"
    return Hold(
        f"the masked unit `{name}` on {machine}",
        run(machine, f"ln -s /dev/null {link}; sync"),
        prints(f"readlink {link}; systemctl show -p LoadState,ActiveState {name}", machine),
    )


def blackhole(draws: Draws) -> Hold:
    machine, network = draws.machine(), f"192.168.{draws.randrange(256)}.0/24"
    return Hold(
        f"the route for {network} on {machine}",
        run(machine, f"ip route add blackhole {network}"),
        prints(
            f"""/usr/bin/ip route show root {network} table all
                /usr/bin/ip route get {network.partition("/")[0]} 2>&1 || true""",
            machine,
        ),
    )
