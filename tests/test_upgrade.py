"""What commit 2e434e9 saved has the same future in this build, and both can share a fleet.

That commit is really built and run: see earlier_release.py. tests/machine_versions pins the
machine's behaviour in more detail, with guests that are not Linux.
"""

import os
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

import earlier_release
import pytest
from outages import LOSSES_OF_AGENT, connect_to, kill, log_of, lose_agent, pid_of, running, stopped
from waiting import PATIENCE_S, eventually

import coppice
from coppice import errors
from coppice.local import PROGRAM, LocalFleet
from coppice.v1 import coppice_pb2 as api

OLD, NEW = earlier_release.PROGRAM, PROGRAM


@pytest.fixture(scope="module", autouse=True)
def built():
    if reason := earlier_release.why_unavailable():
        pytest.skip(reason)
    earlier_release.build()


@pytest.fixture
def local(request) -> Iterator[LocalFleet]:
    hosts = getattr(request, "param", 1)
    with LocalFleet("4GiB", hosts=hosts, threads=2, program=OLD) as local:
        yield local


three_hosts = pytest.mark.parametrize("local", [3], indirect=True, scope="function")


def restart(local: LocalFleet, program: Path, *hosts: str) -> None:
    kill(local, *hosts)
    local.program = program
    local.up()


def newest_version(fleet: coppice.Fleet) -> int:
    return max(version for host in fleet.hosts() for version in host.machine_versions)


def hosts_of(fleet: coppice.Fleet, clusters: coppice.Group) -> set[str]:
    return {fleet.get(cluster.id).host for cluster in clusters}


def give_it_a_past(cluster: coppice.Cluster) -> None:
    """It leaves a command running, frames in flight, and a large input in the store."""
    cluster["m0"].write("/root/large", os.urandom(300_000))
    cluster.delay("m1", "m2", seconds=0.05)
    cluster["m1"].start("ping -i 0.01 m2 > /root/pings")
    cluster.exec("head -c 100K /dev/urandom > /root/own; sleep 0.1")


def future_of(cluster: coppice.Cluster) -> list[object]:
    """All that a client sees of a stepped cluster, while it is given fixed inputs."""
    seen: list[object] = [cluster.digest()]

    def run(machine: str, command: str, timeout: float | None = None) -> None:
        result = cluster[machine].exec(command, timeout=timeout)
        seen.append((result.exit_code, result.stdout, result.ended_ns, cluster.digest()))

    run("m0", "date +%s%N; cat /root/* /proc/sys/kernel/random/uuid | cksum; sync")
    run("m1", "awk 'BEGIN { for (i = 1; i < 9000; i++) x += sin(i) / i; print x }'; wc /root/*")
    run("m2", "sleep 5", timeout=0.05)
    cluster.drop("m3", rate=0.5)
    run("m3", "ping -q -c 20 -i 0.002 -W 0.1 m0")
    cluster.heal()
    cluster["m0"].reboot()
    run("m0", "cksum /root/* /run/coppice/*; uname -a; ps ax")
    cluster["m4"].crash()
    cluster.advance(0.3)
    return [*seen, cluster.digest()]


@pytest.mark.parametrize("stop", ["kill -9", "down"])
def test_an_old_fleet_folder_has_the_same_future(local, stop):
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")
        give_it_a_past(root)
        twin, kept = group = root.fork(2)
        root["m0"].exec("echo later > /root/own")
        [reseeded] = root.fork(1, reseed=True)
        kept.protect()
        [live] = root.fork(1, clock="live")
        live["m2"].exec("echo live > /run/note")
        digests = fleet.group([root, reseeded]).digests()
        future = future_of(twin)

        if stop == "down":
            local.down()
        else:
            kill(local, *(path.stem for path in local.dir.glob("run/*.pid")))
        local.program = NEW
        local.up()

        assert fleet.group([root, reseeded]).digests() == digests
        assert twin.digest() == future[-1]
        assert live["m2"].exec("cat /run/note").stdout == "live\n"
        assert root.fork(1, at=group.cut.moment)[0].digest() == future[0]
        [child] = kept.fork(1)
        assert future_of(child) == future

        assert {cluster.machine_version for cluster in fleet.list()} == {2}
        fresh = fleet.create("minimal", paused=True)
        assert fresh.fork(1)[0].machine_version == newest_version(fleet) > 2
        assert local.json("inspect", child.id)["cluster"]["machine_version"] == 2
        assert fleet.check().problems == []


def test_retries_get_their_first_answers_across_an_upgrade_and_a_rollback(local):
    """The old version records no digest of a request, and must pass over those of the new."""
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")

        def requests(name: str) -> list[object]:
            group = root.fork(2, request_id=f"{name} fork")
            return [
                group,
                group[0].protect(request_id=f"{name} protect"),
                group[1].prune(request_id=f"{name} prune"),
                root["m0"].exec("echo x >> /run/tally; cat /run/tally", request_id=f"{name} exec"),
                group[0].advance(1, request_id=f"{name} advance"),
                group[0].digest(),
            ]

        old = requests("old")
        restart(local, NEW, "h0")
        assert requests("old") == old
        with pytest.raises(coppice.InvalidRequest, match="different request"):
            fleet.create("minimal", request_id="old prune")
        new = requests("new")
        restart(local, OLD, "h0")
        assert requests("new") == new


def test_an_old_export_has_the_same_future(local, tmp_path):
    with local.connect() as fleet:
        original = fleet.create("minimal", clock="stepped")
        give_it_a_past(original)
        export = original.export(tmp_path / "export")
        future = future_of(fleet.import_(export, clock="stepped"))

    with LocalFleet("4GiB", threads=2) as other, other.connect() as fleet:
        imported = fleet.import_(export, clock="stepped")
        assert imported.machine_version == 2
        assert future_of(imported) == future

        too_new = newest_version(fleet) + 1
        with open(export / "m0/registers", "r+b") as registers:
            registers.write(bytes([too_new]))
        advice = f"needs machine version {too_new}.*Upgrade Coppice"
        with pytest.raises(coppice.InvalidRequest, match=advice):
            fleet.import_(export)
        with pytest.raises(coppice.InvalidRequest, match=advice):
            fleet.create("minimal", machine_version=too_new)


@three_hosts
def test_new_clusters_run_on_every_host_until_the_last_is_upgraded(local):
    restart(local, NEW, "h1", "h2")
    with connect_to(local, "h1", patience=120) as fleet:
        assert [len(host.machine_versions) > 1 for host in fleet.hosts()] == [False, True, True]
        # This build boots it, so the old host meets this build's guest agent.
        root = fleet.create("minimal", clock="stepped", host="h1")
        assert root.machine_version == 2
        give_it_a_past(root)
        on_old, on_new = root.fork(2, hosts=["h0", "h2"])
        assert future_of(on_old) == future_of(on_new)
        assert not on_old.diff(on_new) and not on_new.diff(on_old)

        # The old host replays what a new one recorded.
        digest = on_new.digest()
        fleet.drain("h1")
        restart(local, OLD, "h2")
        assert on_new.digest() == digest
        fleet.drain("h1", undo=True)

        restart(local, NEW, "h2")
        kill(local, "h0")
        eventually(lambda: "h0" not in hosts_of(fleet, fleet.list()), "h0 has been replaced")
        assert fleet.create("minimal", paused=True).machine_version == 2, "h0 may come back"
        fleet.drain("h0")
        assert fleet.create("minimal", paused=True).machine_version == newest_version(fleet)


@three_hosts
def test_a_new_cluster_is_never_placed_on_an_old_host(local):
    restart(local, NEW, "h1", "h2")
    with connect_to(local, "h1", patience=120) as fleet:
        version = newest_version(fleet)
        with pytest.raises(coppice.InvalidRequest, match="host h0 runs none later than 2"):
            fleet.create("minimal", machine_version=version, host="h0")
        root = fleet.create("minimal", clock="stepped", machine_version=version, host="h1")
        with pytest.raises(coppice.InvalidRequest, match="host h0 runs none later than 2"):
            root.fork(2, hosts=["h1", "h0"])

        roots = [fleet.create("minimal", clock="stepped", machine_version=version) for _ in "abc"]
        group = fleet.group([root, *roots, *root.fork(40)])
        assert {cluster.host for cluster in group} == {"h1", "h2"}
        # Each host's memory holds at most 71. The empty old host would make room for these.
        with pytest.raises(coppice.BudgetExceeded, match="room for only .* On h[12]"):
            root.fork(2 * 71 - len(group) + 1)

        older = fleet.create("minimal", paused=True, host="h0")
        assert root.diff(older)
        with pytest.raises(coppice.InvalidRequest, match="a later machine version than its host"):
            older.diff(root)

        fleet.drain("h2")
        assert hosts_of(fleet, group) == {"h1"}
        with pytest.raises(coppice.BudgetExceeded, match=f"too old for machine version {version}"):
            fleet.drain("h1")
        assert "Gave them" not in log_of(local, "h1"), "a cluster had to be taken from h0"


@three_hosts
def test_hosts_that_are_rolled_back_lose_nothing(local):
    restart(local, NEW, "h0", "h1", "h2")
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        root["m0"].exec("echo root > /run/note")
        group = fleet.group([root, *root.fork(8, hosts=["h0", "h1"])])
        assert root.machine_version > 2
        digests = group.digests()

        restart(local, OLD, "h0")
        assert group.digests() == digests
        assert "h0" not in hosts_of(fleet, group)
        assert fleet.create("minimal", paused=True).machine_version == 2

        # The old host is the first by name, so it plans this failover, and takes its share.
        kill(local, "h1")
        eventually(lambda: hosts_of(fleet, group) == {"h2"}, "all are on the one new host")
        eventually(lambda: "h1 is lost" in log_of(local, "h0"), "h0 says that it gave them away")
        assert group.digests() == digests

        # Now no host can run them. They wait, and nobody is told that they are lost.
        restart(local, OLD, "h2")
        with local.connect(patience=1) as impatient:
            with pytest.raises(coppice.Unavailable, match="machine version"):
                impatient.get(root.id).digest()
        local.program = NEW
        refused = local.run("digest", root.id, "--json", "--patience=1s")
        assert "FLEET_UNAVAILABLE" in refused.stdout + refused.stderr

        restart(local, NEW, "h1")
        assert group.digests() == digests
        assert {result.stdout for result in group.exec("cat /run/note", "m0")} == {"root\n"}


def test_a_guest_cannot_pass_its_failure_off_as_an_old_host():
    words = "cluster abc cannot be recovered: its history was recorded by machine version 3001"
    for reason, kind in ("DATA_LOSS", coppice.Unavailable), ("TASK_FAILED", coppice.TaskFailed):
        assert type(errors.from_message(api.Error(reason=reason, message=words))) is kind


def test_the_pins_of_version_2_are_what_that_commit_gives():
    pins = Path(__file__).parent / "machine_versions/version-2.txt"
    assert subprocess.check_output([earlier_release.PRINT_PINS, "2"], text=True) == pins.read_text()


@pytest.mark.parametrize("act", LOSSES_OF_AGENT)
def test_an_old_cluster_reports_agent_down_and_the_old_build_can_replay_that(local, act):
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")
        lose_agent(root, act)
        restart(local, NEW, "h0")
        assert root["m1"].exec("kill -STOP $PPID; sleep 70").ok
        group = root.fork(2)
        for sibling in group:
            with pytest.raises(coppice.AgentDown, match="machine version 2"):
                sibling["m0"].exec("true")
            with pytest.raises(coppice.AgentDown):
                sibling["m0"].write("/root/large", bytes(1 << 20))
        assert group[0].clock_ns()["m0"] - root.clock_ns()["m0"] < 30e9
        [digest] = set(group.digests())
        restart(local, OLD, "h0")
        assert group[0].digest() == digest


@pytest.mark.parametrize("local", [2], indirect=True, scope="function")
def test_the_last_old_host_joins_again_after_its_clusters_were_adopted(local):
    def is_back() -> bool:
        assert running(pid), "it has exited"
        return log_of(local, "h1").count("serves on") > 1

    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True, host="h1")
        restart(local, NEW, "h0")
        with connect_to(local, "h0", PATIENCE_S) as at_h0, stopped(pid := pid_of(local, "h1")):
            eventually(lambda: at_h0.get(cluster.id).host == "h0", "h0 has adopted it")
        eventually(is_back, "h1 has joined again")


@pytest.mark.parametrize("local", [2], indirect=True, scope="function")
def test_an_upgraded_host_joins_again_after_an_old_one_has_adopted_its_clusters(local):
    def is_back() -> bool:
        assert running(pid), "it has exited"
        return "serves on" in log_of(local, "h1").partition("Joining again")[2]

    restart(local, NEW, "h1")
    with connect_to(local, "h1", PATIENCE_S) as at_h1:
        at_h1.create("minimal", paused=True, host="h1")
    with stopped(pid := pid_of(local, "h1")):
        eventually(lambda: "h1 is lost" in log_of(local, "h0"), "h0 has adopted it")
    eventually(is_back, "h1 has joined again")


def test_old_fleets_that_were_founded_at_one_address_refuse_each_others_hosts(local):
    def upgrade(fleet: LocalFleet) -> None:
        fleet.json("create", "minimal", "--paused")
        fleet.down()
        fleet.program = NEW
        fleet.up()
        fleet.down()

    upgrade(local)
    other = LocalFleet("4GiB", threads=2, program=OLD)
    shutil.copytree(local.dir / "tls", other.dir / "tls")
    for name in "fleet.json", "etcd-endpoints":
        shutil.copy(local.dir / name, other.dir)
    found = [str(OLD), "etcd", f"--dir={other.dir}/etcd/etcd0", "--found"]
    subprocess.run(found, env={**os.environ, "COPPICE_DIR": str(other.dir)})
    with other:
        upgrade(other)
        shutil.rmtree(other.dir / "hosts/h0")
        (local.dir / "hosts/h0").rename(other.dir / "hosts/h0")
        # Its revisions would pass too, if the other fleet had made more writes.
        (other.dir / "hosts/h0/etcd-revision").unlink()
        assert "is another fleet's" in other.run("up").stderr


def test_a_lease_shortens_no_life_through_an_old_host(local):
    with local.connect() as fleet, coppice.Lease(fleet, ttl=1000) as lease:
        cluster = lease.create("minimal", clock="stepped")
        cluster.expire(86400)
        expires_us = fleet.get(cluster.id)._record.expires_us
        for _ in range(3):
            lease._renew(lease._expiring())
            assert 0 <= fleet.get(cluster.id)._record.expires_us - expires_us < 1000 * 10**6

        cluster.expire(500)
        expires_us = fleet.get(cluster.id)._record.expires_us
        lease._renew(lease._expiring())
        assert fleet.get(cluster.id)._record.expires_us >= expires_us + 499 * 10**6


def test_an_expiry_waits_for_its_own_connections_renewal_through_an_old_host(local, monkeypatch):
    def renew_late(listed: coppice.Group) -> None:
        expiries.append(threads.submit(cluster.expire, None))
        wait(expiries, timeout=2)
        renew(listed)

    expiries: list[Future[None]] = []
    with local.connect() as fleet, coppice.Lease(fleet, ttl=10_000) as lease:
        cluster, renew = lease.create("minimal", clock="stepped"), lease._renew
        monkeypatch.setattr(lease, "_renew", renew_late)
        with ThreadPoolExecutor() as threads:
            lease._renew_all()
            expiries[0].result()
        assert not fleet.get(cluster.id)._record.expires_us


@pytest.mark.xfail(
    reason="a host of an earlier release undoes another client's expire() during a renewal",
    raises=AssertionError,
    strict=False,
)
def test_a_lease_shortens_no_life_that_an_old_host_lengthens_during_a_renewal(local):
    with local.connect() as fleet, coppice.Lease(fleet, ttl=1000) as lease:
        cluster = lease.create("minimal", clock="stepped")
        listed = lease._expiring()
        with local.connect() as other:
            other.get(cluster.id).expire(86400)
        expires_us = fleet.get(cluster.id)._record.expires_us
        lease._renew(listed)
        assert fleet.get(cluster.id)._record.expires_us >= expires_us


@pytest.mark.parametrize("local", [2], indirect=True, scope="function")
def test_a_lease_shortens_no_life_through_an_old_host_that_it_has_yet_to_call(local):
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h1")
    restart(local, NEW, "h1")
    with connect_to(local, "h1", patience=PATIENCE_S) as fleet, coppice.Lease(fleet, 1000) as lease:
        eventually(lambda: all(each.serving for each in fleet.hosts()), "both hosts serve")
        _, kept = lease.fork(fleet.get(root.id), 2, hosts=["h0", "h1"])
        kept.expire(86400)
        expires_us = fleet.get(kept.id)._record.expires_us
        lease._renew(lease._expiring())
        assert fleet.get(kept.id)._record.expires_us >= expires_us
