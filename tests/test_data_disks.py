"""A machine's further disks, and their faults."""

import pytest

import coppice

DATA = "/dev/disk/by-id/virtio-data"
WRITE = f"dd if=/dev/zero of={DATA} bs=4k count=1 oflag=direct status=none"
READ = f"dd if={DATA} of=/dev/null bs=4k count=1 iflag=direct status=none"
MOUNT = f"udevadm settle; mount {DATA} /mnt"


@pytest.fixture
def cluster(fleet, tmp_path_factory) -> coppice.Cluster:
    folder = tmp_path_factory.mktemp("environment")
    (folder / "environment.toml").write_text(
        'date = "2027-01-01"\nmemory = "256MiB"\ndisks = {data = "64MiB", logs = "1GiB"}'
    )
    return fleet.create(folder, "stepped")


def seconds_for(machine: coppice.Machine, command: str) -> float:
    timed = f"began=$(date +%s%N); {command}; echo $(($(date +%s%N) - began))"
    return int(machine.exec(timed).check().stdout) / 1e9


def test_each_disk_keeps_its_own_bytes_until_the_machine_is_reimaged(cluster):
    machine = cluster["m0"]
    sizes = f"blockdev --getsize64 /dev/vda {DATA} /dev/disk/by-id/virtio-logs"
    assert machine.exec(sizes).stdout.split() == [str(16 << 30), str(64 << 20), str(1 << 30)]
    machine.exec(f"mkfs.ext4 -q {DATA} && {MOUNT} && echo kept >/mnt/file && sync").check()
    machine.exec("blkdiscard /dev/disk/by-id/virtio-logs").check()
    assert "No space" in machine.exec("cat /dev/zero >/mnt/filler").stderr
    machine.reboot()
    assert machine.exec(f"{MOUNT}; cat /mnt/file").stdout == "kept\n"

    machine.disk("data").fail()
    machine.disk("data").fill()
    machine.reimage()
    assert machine.exec(f"udevadm settle; cmp -n 1000000 {DATA} /dev/zero && {WRITE}").ok


def test_a_disk_fails_as_it_was_told_until_it_is_healed(local, cluster):
    def works() -> list[bool]:
        return [
            cluster["m0"].exec(each).ok for each in (READ, WRITE, WRITE.replace("-data", "-logs"))
        ]

    cluster["m0"].disk("data").fail(writes=1.0)
    assert works() == [True, False, True]
    cluster["m0"].reboot()
    cluster["m0"].exec("udevadm settle")
    assert works() == [True, False, True]
    local.json("fail-disk", cluster.id, "m0", "data", "--reads", "1")
    assert works() == [False, True, True]
    local.json("heal-disk", cluster.id, "m0", "data")
    assert works() == [True, True, True]
    kinds = [each.kind for each in cluster.history() if "disk" in each.kind]
    assert kinds == ["fail-disk", "fail-disk", "heal-disk"]


def test_siblings_fail_the_same_requests_unless_they_are_reseeded(cluster):
    tries = f"for i in $(seq 40); do {READ} 2>/dev/null && printf . || printf x; done"
    cluster["m0"].disk("data").fail(reads=0.5)
    [pattern] = {each.stdout for each in cluster.fork(2).exec(tries, "m0")}
    assert 8 < pattern.count("x") < 32
    assert len({each.stdout for each in cluster.fork(2, reseed=True).exec(tries, "m0")}) == 2


def test_a_slow_disk_holds_up_only_its_own_requests_and_healing_frees_them(local, cluster):
    machine = cluster["m0"]
    local.json("slow-disk", cluster.id, "m0", "data", "--by", "200ms")
    assert 0.6 <= seconds_for(machine, f"{READ}; {READ}; {READ}") < 0.7
    assert 0.2 <= seconds_for(machine, f"for i in 1 2 3 4; do {READ} & done; wait") < 0.5
    assert seconds_for(machine, "touch /file; sync /file") < 0.1

    machine.disk("data").slow(seconds=3600)
    machine.exec(f"({READ}; touch /run/read) &")
    assert not machine.exec("sleep 5; test -e /run/read").ok
    machine.disk("data").heal()
    assert machine.exec("sleep 0.1; test -e /run/read").ok


def test_requests_that_wait_in_a_slow_disk_go_on_alike_in_every_copy(fleet, cluster, tmp_path):
    machine = cluster["m0"]
    machine.exec(f"mkfs.ext4 -q {DATA} && {MOUNT}").check()
    machine.disk("data").slow(seconds=0.0123)
    machine.exec("for n in 1 2 3; do seq 3000 | dd of=/mnt/$n bs=512 oflag=dsync & done 2>&-")
    cluster.advance(0.1)
    began = cluster.status().moment
    copies = [*cluster.fork(2), fleet.import_(cluster.export(tmp_path / "export"), "stepped")]
    cluster.advance(10)
    copies[0].advance(10)
    copies[2].advance(10)
    for _ in range(40):
        copies[1].advance(0.25)
    replayed = cluster.fork(1, at=began.seconds + 5)[0]
    replayed.advance(5)
    assert len({each.digest() for each in [cluster, replayed, *copies]}) == 1
    assert machine.exec("seq 3000 | cmp - /mnt/2").ok


def writes(machine: coppice.Machine, block: int, count: int) -> bool:
    noise = f"dd if=/dev/urandom of={DATA} iflag=fullblock oflag=direct,seek_bytes status=none"
    return machine.exec(f"{noise} seek={block * 4096} bs={count * 4096} count=1").ok


def test_a_disk_that_fills_does_so_in_every_copy_until_it_is_healed(
    local, fleet, cluster, tmp_path
):
    assert writes(cluster["m0"], 0, 8)
    local.json("fill-disk", cluster.id, "m0", "data", "--leaving", "16KiB")
    assert cluster.history()[-1].detail == "data, leaving 16 KiB"
    assert writes(cluster["m0"], 7, 2)
    imported = fleet.import_(cluster.export(tmp_path / "export"), "stepped")
    copies = [cluster, *cluster.fork(1), imported]
    for each in copies:
        tries = (20, 4), (20, 3), (30, 1), (0, 9)
        assert [writes(each["m0"], *where) for where in tries] == [False, True, False, True]
    [digest] = {each.digest() for each in copies}
    local.json("down", "--force")
    local.up()
    assert cluster.digest() == digest

    machine = cluster["m0"]
    machine.reboot()
    machine.exec(f"udevadm settle; {READ}; {WRITE.replace('-data', '-logs')}").check()
    assert not writes(machine, 30, 1)
    machine.disk("data").heal()
    assert writes(machine, 30, 100)


def test_a_file_system_has_room_again_once_it_is_trimmed(cluster):
    def stores(name: str, mib: int) -> bool:
        noise = "dd if=/dev/urandom bs=1M iflag=fullblock conv=fsync"
        return machine.exec(f"{noise} of=/mnt/{name} count={mib}").ok

    machine = cluster["m0"]
    machine.exec(f"mkfs.ext4 -q -O ^has_journal {DATA} && {MOUNT}").check()
    assert stores("old", 4)
    machine.disk("data").fill(leaving_bytes=1 << 20)
    assert not stores("new", 3)
    assert int(machine.exec("df -m --output=avail /mnt").stdout.split()[1]) > 40
    machine.exec("rm /mnt/old /mnt/new; sync; fstrim /mnt").check()
    assert stores("new", 3)


def test_a_fault_that_makes_no_sense_changes_nothing(cluster):
    digest, machine = cluster.digest(), cluster["m0"]
    for refused, why in [
        (machine.disk("date").heal, r"\[data, logs\]"),
        (machine.disk("/dev/vdb").fail, "no disk has such a name"),
        (lambda: machine.disk("data").fail(writes=50), "from 0 to 1"),
        (lambda: machine.disk("data").slow(seconds=7200), "an hour"),
        (lambda: machine.disk("data").fill(leaving_bytes=-1), "whole number"),
    ]:
        with pytest.raises(coppice.InvalidRequest, match=why):
            refused()
    assert cluster.digest() == digest
