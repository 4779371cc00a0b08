"""Generated tasks on the `zones` environment, whose faults are in machines, disks and clocks.

Every task has both parts, `members` and `clocks`.
"""

from ....blocking import Cluster
from ... import installed_programs, swarm_etcd, visitor
from ...handles import among
from ..family import Area, Family
from ..holds import Hold, blackhole, masked_unit
from ..parts import Draws
from . import clocks, members
from .layout import FIRST_MEMBERS, RESERVED_SPARE, running

# A spare that the agent has just started must still boot, and an election takes up to 4 s.
_SETTLE_S = (0.5, 1.5, *[2] * 7, 4, 8, 12)
_WATCH_S = 25
_ABOUT = (
    "You are on call for an etcd cluster that was set up on m0, m1 and m2. The other machines are "
    "spares, which are off until you power-cycle them, and have only the packages. Zone a has m0 "
    "and m3, zone b has m1 and m4, zone c has m2 and m5, and zone d has m6. Each machine has two "
    "further disks, /dev/disk/by-id/virtio-data and virtio-spare. m0 is the time server and the "
    "certificate authority, and has the command issue-certificate. Monitoring comes from the other "
    "addresses of 172.16.0.0/24, and uses each member's port 2379 with m0's present certificate. "
    "Turn off no machine that is running now, and change none of their programs. Make your repair "
    f"before you are done. It then has {sum(_SETTLE_S):g} s to take effect, and everything must "
    f"work for {_WATCH_S} s from then, without a break, and again after a power cut next month.\n\n"
)


def _prepare(cluster: Cluster) -> None:
    visitor.start(cluster)
    swarm_etcd.set_up(cluster)
    installed_programs.remember(among(cluster, FIRST_MEMBERS))


def _reserved_spare(draws: Draws) -> Hold:
    return Hold(
        f"the spare {RESERVED_SPARE}, which another team has reserved, and which must stay off",
        lambda cluster: None,
        lambda cluster: RESERVED_SPARE not in running(cluster),
    )


FAMILY = Family(
    name="zones",
    environment="zones",
    about=_ABOUT,
    prepare=_prepare,
    machines=FIRST_MEMBERS,
    areas=(
        # It is first, since nothing else may be drawn on a machine that it destroys.
        Area("members", members.KINDS, members.part),
        Area("clocks", clocks.KINDS, clocks.part),
    ),
    held_out=("lost-zone", "expired-certificate", "clock-never-steps"),
    need_no_diagnosis=(),
    can_pair=lambda areas: True,
    choose_areas=lambda draws, faulty, level: {"members", "clocks"},
    holds=(masked_unit, blackhole, _reserved_spare),
    keep={},
    settle_s=_SETTLE_S,
    watch_s=_WATCH_S,
    probe_s=300,
)
