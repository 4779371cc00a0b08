"""Copies cross the network compressed against an earlier cut, and never depend on that cut."""

from outages import log_of
from test_copies import MIB, checkpoint, damage, holders, own_fleet, total, wipe
from waiting import eventually

import coppice

PAGES = 512
# It changes the first byte of each page, in place.
SCRIBBLE = f"""for i in $(seq 0 {PAGES - 1}); do
    printf x | dd of=/run/noise bs=4096 seek=$i conv=notrunc 2>/dev/null
done"""


class Scribbled:
    """A child on h0 whose noise differs a little, in every page, from its parent's checkpoint."""

    def __init__(self, fleet: coppice.Fleet) -> None:
        self._fleet = fleet
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent["m0"].exec(f"head -c {PAGES * 4096} /dev/urandom > /run/noise").check()
        self.noise = parent["m0"].read("/run/noise")
        checkpoint(fleet, parent)
        [self.child] = parent.fork(1, hosts=["h0"])
        self.child["m0"].exec(SCRIBBLE).check()

    def bytes_for_each_copy(self) -> float:
        before = total(self._fleet, "peer_sent_bytes")
        checkpoint(self._fleet, self.child)
        return (total(self._fleet, "peer_sent_bytes") - before) / 2

    def start_of(self, page: int) -> bytes:
        """As the parent has it."""
        return self.noise[page * 4096 :][:32]


def test_a_copy_costs_what_has_changed_and_outlives_damage_to_its_bases():
    with own_fleet() as (local, fleet):
        scribbled = Scribbled(fleet)
        # The sender lacks one base, and a receiver another.
        damage(local, "h0", scribbled.start_of(100))
        damage(local, "h1", scribbled.start_of(200))
        assert scribbled.bytes_for_each_copy() < MIB
        assert total(fleet, "peer_rejected_blobs") == 0
        assert holders(local, b"x" + scribbled.start_of(300)[1:]) == ["h0", "h1", "h2"]

        digest = scribbled.child.digest()
        wipe(local, "h0", "h2")
        local.up()
        noise = bytearray(scribbled.noise)
        noise[::4096] = b"x" * PAGES
        assert scribbled.child.digest() == digest
        assert scribbled.child["m0"].read("/run/noise") == noise
        assert fleet.check().problems == []


def test_a_delta_against_other_bytes_is_not_believed_and_costs_only_time():
    with own_fleet(bug="data.delta_against_wrong_bytes") as (local, fleet):
        scribbled = Scribbled(fleet)
        assert scribbled.bytes_for_each_copy() > PAGES * 4096
        assert total(fleet, "peer_rejected_blobs") > 0
        assert fleet.check().problems == []
        assert total(fleet, "store_damaged_blobs") == 0
        assert "will be tried again" not in log_of(local, "h0")


def test_hosts_that_share_only_the_environment_use_that_as_the_base():
    with own_fleet(hosts=4) as (local, fleet):
        root = fleet.create("minimal", clock="stepped", host="h0")
        root.exec("true")
        checkpoint(fleet, root)  # On three of the four hosts.
        [child] = root.fork(1, hosts=["h0"])
        child.exec("true")
        eventually(lambda: total(fleet, "environments_held") == 4, "all have the environment")
        child.move("h3")
        [receiver] = [host for host in fleet.hosts() if host.name == "h3"]
        assert receiver.counters["peer_delta_blobs"] > 0
