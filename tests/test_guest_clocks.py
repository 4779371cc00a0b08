"""The guests' date, jumps and skews."""

import time
import tomllib
from datetime import UTC, datetime

import pytest

import coppice

DAY_S = 86400
SMALL = 'memory = "256MiB"\n'
EARLY_UNIT = """[Unit]
DefaultDependencies=no
Before=sysinit.target
[Service]
Type=oneshot
ExecStart=/bin/sh -c 'date +%%s >/run/early'
[Install]
WantedBy=sysinit.target
"""


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


def clocks(cluster: coppice.Cluster) -> list[float]:
    """How far each wall clock is ahead of m0's. The least disturbed of several readings."""
    readings = [[int(each.stdout) for each in cluster.exec("date +%s%N")] for _ in range(5)]
    leads = [[(each - row[0]) / 1e9 for each in row] for row in readings[1:]]
    return [sorted(column)[len(column) // 2] for column in zip(*leads, strict=True)]


def now(machine: coppice.Machine) -> int:
    return int(machine.exec("date +%s").stdout)


def day(machine: coppice.Machine) -> str:
    return machine.exec("date +%F").stdout.strip()


def test_a_jump_moves_every_wall_clock_and_nothing_else(cluster):
    assert day(cluster["m0"]) == "2027-01-01"
    assert cluster["m1"].exec("(sleep 100; touch /run/woken) &").ok
    cluster["m4"].crash()
    before = cluster.clock_ns()
    cluster.jump(days=366)
    assert cluster.clock_ns() == before
    cluster["m4"].reboot()
    assert [day(cluster[name]) for name in ("m0", "m4")] == ["2028-01-02"] * 2
    cluster.advance(20)
    assert clocks(cluster) == pytest.approx([0] * 5, abs=0.001)
    assert float(cluster["m0"].exec("cut -d' ' -f1 /proc/uptime").stdout) < 100
    assert cluster["m1"].exec("test ! -e /run/woken").ok


@pytest.mark.parametrize("days", [-4000, 1, 9000], ids=["before systemd", "a day", "25 years"])
def test_a_skew_outlasts_every_kind_of_reboot_from_the_first_unit_on(cluster, days):
    machine = cluster["m2"]
    machine.write("/etc/systemd/system/early.service", EARLY_UNIT)
    assert machine.exec("systemctl enable early && sync").ok
    machine.skew(days=days, seconds=0.25)
    expected = pytest.approx([0, 0, days * DAY_S + 0.25, 0, 0], abs=0.001)
    assert clocks(cluster) == expected

    for reboot in machine.reboot, lambda: machine.exec("(sleep 0.1; systemctl reboot) &"):
        reboot()
        cluster.advance(30)
        assert clocks(cluster) == expected
        assert 0 < now(machine) - int(machine.read("/run/early")) < 40
    machine.reboot(rescue=True)
    assert now(machine) - now(cluster["m0"]) == pytest.approx(days * DAY_S, abs=2)


def test_a_shift_is_made_once_whatever_becomes_of_the_agent(cluster):
    machine = cluster["m1"]
    machine.skew(hours=1)
    assert machine.exec("date -s '+100 seconds'; (sleep 0.1; kill -9 $PPID) &").ok
    cluster.advance(5)
    assert clocks(cluster)[1] == pytest.approx(3700, abs=1)

    # This agent is killed with the message unread.
    assert machine.exec("(sleep 0.1; kill -STOP $PPID; sleep 2; kill -9 $PPID) &").ok
    cluster.advance(1)
    machine.skew(hours=-1)
    cluster.advance(5)
    assert clocks(cluster)[1] == pytest.approx(100, abs=1)


def test_forks_exports_and_replays_keep_shifts_and_siblings_stay_identical(
    fleet, cluster, tmp_path
):
    cluster["m1"].skew(seconds=-30)
    group = cluster.fork(2)
    for _ in range(2):
        group.jump(days=1, request_id="once")
    group.exec("date", "m1")
    assert group[0].digest() == group[1].digest()
    assert [(each.machine, each.kind, each.detail) for each in group[0].history()][-3:-1] == [
        ("m1", "skew", "-30 s"),
        (None, "jump", "86400 s"),
    ]
    group[0].export(tmp_path / "export")
    copy = fleet.import_(tmp_path / "export", "stepped")
    copy["m1"].reboot()
    assert now(copy["m1"]) - now(copy["m0"]) == pytest.approx(-30, abs=2)
    assert day(copy["m0"]) == "2027-01-02"


def test_a_shift_that_linux_could_not_show_is_refused_and_changes_nothing(fleet, local, cluster):
    local.json("skew", cluster.id, "m3", "--by", "-1h")
    local.json("skew", cluster.id, "m4", "--by", "36000d")
    digest = cluster.digest()
    for refused, why in [
        (lambda: cluster.jump(days=1000), "m4 may add up"),
        (lambda: cluster["m0"].skew(days=-10_000), "25 years back"),
        (lambda: cluster.jump(seconds=-1), "forward"),
        (lambda: cluster.jump(days="1"), "a number"),
        (lambda: fleet.create("minimal", machine_version=5).jump(days=1), "machine version 7"),
    ]:
        with pytest.raises(coppice.InvalidRequest, match=why):
            refused()
    assert cluster.digest() == digest
    local.json("jump", cluster.id, "--by", "2d")
    assert [day(cluster["m0"]), day(cluster["m3"])] == ["2027-01-03", "2027-01-02"]


@pytest.mark.parametrize("client", ["python", "command"])
def test_an_environment_takes_the_day_of_its_first_build_and_keeps_it(
    fleet, local, tmp_path, client
):
    def create() -> coppice.Machine:
        if client == "python":
            return fleet.create(tmp_path, "stepped")["m0"]
        return fleet.get(local.json("create", str(tmp_path))["id"])["m0"]

    (tmp_path / "environment.toml").write_text(SMALL)
    lock = tmp_path / "environment.lock"
    days = {datetime.fromtimestamp(time.time() + s, UTC).date().isoformat() for s in (0, 600)}
    first = day(create())
    assert first in days
    assert tomllib.loads(lock.read_text()) == {"date": first}

    lock.write_text('date = "2019-05-06"')
    assert day(create()) == "2019-05-06"
    earlier_release = '"docker.io/library/nginx:1" = "sha256:0"\n'
    lock.write_text(earlier_release)
    assert day(create()) == "2030-01-01"
    assert lock.read_text() == earlier_release


def test_a_stated_date_holds_for_a_spare_and_in_a_capture(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(SMALL + "date = 2045-02-03T04:00:00Z")
    cluster = fleet.create(tmp_path, "stepped", spare="judge")
    assert not (tmp_path / "environment.lock").exists()
    cluster["judge"].reboot(rescue=True)
    assert [each.stdout for each in cluster.exec("date '+%F %H'")] == ["2045-02-03 04\n"] * 2
    assert cluster["judge"].exec("ping -c 1 172.16.0.10").ok
    cluster.capture(tmp_path / "frames.pcap")
    stamp = int.from_bytes((tmp_path / "frames.pcap").read_bytes()[24:28], "little")
    assert stamp == pytest.approx(now(cluster["m0"]), abs=60)
