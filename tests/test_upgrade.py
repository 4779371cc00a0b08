"""What commit 2e434e9 saved has the same future in this build, and the two never serve together.

That commit is really built and run: see earlier_release.py. tests/machine_versions pins the
machine's behaviour in more detail, with guests that are not Linux.
"""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import earlier_release
import grpc
import pytest
from etcd_members import ETCD_PROGRAM
from outages import (
    LOSSES_OF_AGENT,
    PROTOCOL,
    command_of,
    etcd_addresses,
    etcdctl,
    kill,
    log_of,
    lose_agent,
    pid_of,
)
from waiting import PATIENCE_S, eventually

import coppice
from coppice import errors
from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM, LocalFleet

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
        with earlier_release.earlier_clients():
            yield local


three_hosts = pytest.mark.parametrize("local", [3], indirect=True, scope="function")


def upgrade_by_crash(local: LocalFleet) -> None:
    kill(local, *(path.stem for path in local.dir.glob("run/*.pid")))
    local.program = NEW
    local.up()


@contextmanager
def replaced(
    local: LocalFleet, host: str, program: Path, folder: Path | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Kills a host, and runs `program` with the same arguments, perhaps in another folder."""
    arguments = Path(f"/proc/{pid_of(local, host)}/cmdline").read_text().split("\0")[1:-1]
    own = local.dir / "hosts" / host
    arguments = [each.replace(str(own), str(folder or own)) for each in arguments]
    kill(local, host)
    with open(local.dir / f"logs/{host}.log", "a") as log:
        with subprocess.Popen([program, *arguments], stdout=log, stderr=log) as process:
            try:
                yield process
            finally:
                process.kill()


@contextmanager
def upgraded_etcd(local: LocalFleet) -> Iterator[None]:
    """Kills etcd's members, and runs this release's etcd with the same arguments."""
    names = [path.stem for path in local.dir.glob("run/etcd*.pid")]
    commands = [command_of(local, name) for name in names]
    kill(local, *names)
    with ExitStack() as members:
        for command in commands:
            arguments = [each.replace("--experimental-", "--") for each in command[1:]]
            member = subprocess.Popen([ETCD_PROGRAM, *arguments], env={"PATH": os.defpath})
            members.callback(members.enter_context(member).kill)
        yield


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


def test_retries_get_their_first_answers_across_an_upgrade(local):
    """The old version records no digest of a request."""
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
        upgrade_by_crash(local)
        assert requests("old") == old
        with pytest.raises(coppice.InvalidRequest, match="different request"):
            fleet.create("minimal", request_id="old prune")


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
def test_an_upgraded_host_waits_until_no_earlier_build_runs(local):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h1")
        cluster["m0"].exec("echo old > /run/note")
        digest = cluster.digest()
        with replaced(local, "h1", NEW) as upgraded:
            advice = "still runs on h0, h2. Restart every host with this build"
            eventually(lambda: advice in log_of(local, "h1"), "h1 says why it waits")
            eventually(lambda: fleet.get(cluster.id).host != "h1", "the others serve without it")
            assert upgraded.poll() is None and log_of(local, "h1").count("serves on") == 1
            assert (local.dir / "hosts/h1/lock").is_file(), "the old build could not start it again"

            kill(local, "h0", "h2")
            eventually(lambda: "needs 3.7" in log_of(local, "h1"), "h1 waits for etcd's members")
            with upgraded_etcd(local):
                eventually(lambda: log_of(local, "h1").count("serves on") == 2, "h1 has joined")
                assert cluster.digest() == digest


@three_hosts
def test_a_host_that_goes_back_to_an_earlier_build_is_evicted_and_loses_nothing(local, tmp_path):
    upgrade_by_crash(local)
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        root["m0"].exec("echo root > /run/note")
        group = fleet.group([root, *root.fork(8, hosts=["h0", "h1"])])
        assert root.machine_version > 2
        digests = group.digests()

        with replaced(local, "h0", OLD) as outdated:
            assert outdated.wait(PATIENCE_S) != 0
        assert "h0/lock" in log_of(local, "h0")
        # Only in a folder that lacks this build's lock does it get as far as the fleet.
        unlocked = tmp_path / "h0"
        shutil.copytree(local.dir / "hosts/h0", unlocked, ignore=shutil.ignore_patterns("lock"))
        local.up()
        group = fleet.group([*group, *root.fork(2, hosts=["h0"])])
        digests += digests[:1] * 2
        with replaced(local, "h0", OLD, unlocked) as outdated:
            assert outdated.wait(PATIENCE_S) != 0
        advice = "h0 runs an earlier build, and was evicted. Install this build"
        eventually(lambda: advice in log_of(local, "h1") + log_of(local, "h2"), "a host says why")
        assert group.digests() == digests
        assert "h0" not in hosts_of(fleet, group)

        local.up()
        assert root.fork(1, hosts=["h0"]).digests() == digests[:1]
        assert {result.stdout for result in group.exec("cat /run/note", "m0")} == {"root\n"}


def test_clients_change_nothing_in_an_earlier_builds_fleet_until_up_has_upgraded_it():
    with LocalFleet("4GiB", hosts=2, threads=2, program=OLD) as local, local.connect() as fleet:
        local.json("create", "minimal", "--paused")
        [root] = fleet.list()
        local.program = NEW
        with pytest.raises(coppice.Error):
            root.prune()
        assert local.run("prune", root.id).returncode != 0

        local.up()
        assert all(max(host.machine_versions) > 2 for host in fleet.hosts())
        assert set(root.fork(2, hosts=["h0", "h1"], paused=True).digests()) == {root.digest()}


def test_a_client_asks_for_no_change_of_hosts_that_state_no_protocol(monkeypatch):
    """Those of 207145a know every call, and would `keep` without protecting the winners."""
    with LocalFleet("4GiB", threads=2) as local:
        local.json("create", "minimal", "--paused")
        for kind in "aio", "blocking":
            monkeypatch.setattr(f"coppice.{kind}.connection._PROTOCOL", "no-such-trailer")
        with local.connect() as fleet:
            with pytest.raises(coppice.InvalidRequest, match="Upgrade its hosts first"):
                fleet.list().prune()
            assert len(fleet.list()) == 1


def test_a_host_refuses_a_fleet_that_has_a_later_protocol():
    record = b"\x0a\x05later" + b"\xe8\x02" + bytes([PROTOCOL + 1])  # Fields 1 and 45 of a Host.
    with LocalFleet("4GiB", threads=2) as local:
        kill(local, "h0")
        key = "coppice/tree/host/later"
        assert etcdctl(local.dir, etcd_addresses(local.dir), "put", key, os.fsdecode(record))
        refused = local.run("up")
        assert refused.returncode != 0
        assert f"upgraded to protocol {PROTOCOL + 1}" in refused.stderr
        assert "Install the build that host later has" in refused.stderr


@pytest.mark.parametrize("method", ["/coppice.peer.Peer/Echo", "/coppice.v1.Coppice/List"])
def test_a_host_refuses_calls_from_a_host_of_another_protocol(method):
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        pems = ((local.dir / f"tls/host/{name}.pem").read_bytes() for name in ("ca", "key", "cert"))
        credentials = grpc.ssl_channel_credentials(*pems)
        [host] = fleet.hosts()
        with grpc.secure_channel(host.address, credentials, CHANNEL_OPTIONS[:1]) as channel:
            call = channel.unary_unary(method)
            call(b"", PATIENCE_S, [("coppice-forwarded", str(PROTOCOL))])
            for other in "yes", str(PROTOCOL + 1):  # Builds before protocol 2 send the first.
                with pytest.raises(grpc.RpcError) as refusal:
                    call(b"", PATIENCE_S, [("coppice-forwarded", other)])
                error = errors.from_call(refusal.value)
                assert isinstance(error, coppice.Unavailable) and "the same build" in str(error)


def test_the_pins_of_version_2_are_what_that_commit_gives():
    pins = Path(__file__).parent / "machine_versions/version-2.txt"
    assert subprocess.check_output([earlier_release.PRINT_PINS, "2"], text=True) == pins.read_text()


@pytest.mark.parametrize("act", LOSSES_OF_AGENT)
def test_an_old_cluster_reports_agent_down_and_replays_that(local, act):
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")
        lose_agent(root, act)
        upgrade_by_crash(local)
        assert root["m1"].exec("kill -STOP $PPID; sleep 70").ok
        group = root.fork(2)
        for sibling in group:
            with pytest.raises(coppice.AgentDown, match="machine version 2"):
                sibling["m0"].exec("true")
            with pytest.raises(coppice.AgentDown):
                sibling["m0"].write("/root/large", bytes(1 << 20))
        assert group[0].clock_ns()["m0"] - root.clock_ns()["m0"] < 30e9
        [digest] = set(group.digests())
        kill(local, "h0")
        local.up()
        assert group[0].digest() == digest


def test_old_fleets_that_were_founded_at_one_address_refuse_each_others_hosts(local):
    def upgrade(fleet: LocalFleet) -> None:
        fleet.json("create", "minimal", "--paused")
        fleet.down()
        fleet.program = NEW
        fleet.up()
        fleet.down()

    other = LocalFleet("4GiB", threads=2, program=OLD)
    shutil.copytree(local.dir / "tls", other.dir / "tls")
    for name in "fleet.json", "etcd-endpoints":
        shutil.copy(local.dir / name, other.dir)
    upgrade(local)
    found = [str(OLD), "etcd", f"--dir={other.dir}/etcd/etcd0", "--found"]
    subprocess.run(found, env={**os.environ, "COPPICE_DIR": str(other.dir)})
    with other:
        upgrade(other)
        shutil.rmtree(other.dir / "hosts/h0")
        (local.dir / "hosts/h0").rename(other.dir / "hosts/h0")
        # Its revisions would pass too, if the other fleet had made more writes.
        (other.dir / "hosts/h0/etcd-revision").unlink()
        assert "is another fleet's" in other.run("up").stderr


def test_the_old_build_does_not_open_a_stopped_fleet_that_this_one_has_served(local):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        id, digest = cluster.id, cluster.digest()
    upgrade_by_crash(local)
    local.down()
    local.program = OLD
    refused = local.run("up")
    local.program = NEW
    # Its etcd ends at the first entry that it does not know. If there is none, its host is refused.
    assert refused.returncode != 0
    assert "etcd0 stopped" in refused.stderr or "h0/lock" in refused.stderr
    local.up()
    with local.connect() as fleet:
        assert fleet.get(id).digest() == digest
