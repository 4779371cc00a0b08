"""An amd64 cluster and its descendants run only on hosts whose processors are known to agree."""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from command import output
from outages import connect_to, joined, kill
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

ODD_HOSTS = {"other": "other_vendor", "faulty": "disagrees", "old": "lacks_extension"}
REFUSALS = {
    "other": "stays on hosts whose processor is .* and that of host other is OtherVendor/",
    "faulty": "host faulty runs no amd64 cluster: .* does not give the results",
    "old": "host old runs no amd64 cluster: its processor lacks AES-NI",
}


def odd(name: str) -> dict[str, str]:
    return {"COPPICE_PLANT": f"amd64.{ODD_HOSTS[name]}"}


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=2) as local, ExitStack() as hosts:
        for name in ODD_HOSTS:
            hosts.enter_context(joined(local, name, env=odd(name)))
        yield local


def test_forks_moves_and_failovers_keep_to_like_hosts(local):
    with connect_to(local, "h1", patience=120) as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64", host="h0")
        root["m0"].exec("echo kept >/run/note")
        for name, refusal in REFUSALS.items():
            with pytest.raises(coppice.InvalidRequest, match=refusal):
                root.fork(1, hosts=[name])
            with pytest.raises(coppice.InvalidRequest, match=refusal):
                root.move(name)
        group = root.fork(12)
        assert {each.host for each in group} <= {"h0", "h1"}
        group[2:].prune()
        digest = root.digest()

        kill(local, "h0")
        eventually(lambda: {each.host for each in fleet.list()} == {"h1"}, "h1 has them all")
        assert set(fleet.list().digests()) == {digest}
        with pytest.raises(coppice.Error, match="suits this amd64 cluster"):
            fleet.drain("h1")
        assert root["m0"].exec("cat /run/note").stdout == "kept\n"


def test_each_host_takes_the_roots_that_it_can_run(local):
    findings = local.run("doctor").stdout
    assert "No amd64 cluster runs on faulty, old" in findings
    assert "Only other has the signature OtherVendor/" in findings and "Only h" not in findings
    with connect_to(local, "old") as fleet:
        with pytest.raises(coppice.InvalidRequest, match=REFUSALS["old"]):
            fleet.create("minimal", arch="amd64", host="old")
        assert fleet.create("minimal", clock="stepped", arch="riscv64", host="old").host == "old"
    with connect_to(local, "h0") as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64", host="other")
        assert {each.host for each in root.fork(3)} == {"other"}
        with pytest.raises(coppice.InvalidRequest, match="processor is OtherVendor/"):
            root.move("h0")


def test_a_host_that_runs_no_amd64_passes_its_creates_on(local, tmp_path):
    (tmp_path / "mine").mkdir()
    (tmp_path / "mine/note").write_text("carried" * 500_000)
    (tmp_path / "mine/environment.toml").write_text(
        'arch = "amd64"\nmemory = "256MiB"\ndisk = "1GiB"\n'
        '[[files]]\nfrom = "note"\nto = "/root/note"\n'
    )
    with connect_to(local, "old") as fleet:
        first, again = (
            fleet.create("minimal", clock="stepped", arch="amd64", request_id="once") for _ in "12"
        )
        assert first.id == again.id and len(fleet.list()) == 1
        mine = fleet.create(tmp_path / "mine", clock="stepped")
        assert mine["m0"].read("/root/note") == b"carried" * 500_000
        imported = fleet.import_(mine.export(tmp_path / "export"), clock="stepped")
        assert imported.digest() == mine.digest()
        assert {each.arch for each in (first, mine, imported)} == {"amd64"}

        (tmp_path / "mine/environment.toml").write_text('arch = "amd64"\nmemory = 1\n')
        with pytest.raises(coppice.BadEnvironment, match="mine/environment.toml:2"):
            fleet.create(tmp_path / "mine")


def test_a_fleet_with_no_suited_host_refuses_and_says_why():
    with LocalFleet("4GiB", env=odd("old")) as local, local.connect() as fleet:
        with pytest.raises(coppice.InvalidRequest, match="its processor lacks AES-NI"):
            fleet.create("minimal", arch="amd64")


def test_a_backup_is_restored_on_another_vendor_and_then_keeps_to_that(tmp_path):
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64")
        root["m0"].exec("echo kept >/run/note")
        root.protect()
        digest = root.digest()
        output(local, "backup", tmp_path / "backup")

    with LocalFleet("4GiB", threads=2, env=odd("other")) as local, local.connect() as fleet:
        output(local, "restore", tmp_path / "backup")
        restored = fleet.get(root.id)
        assert restored.digest() == digest
        assert restored["m0"].exec("cat /run/note").stdout == "kept\n"
        with joined(local, "like", env={"COPPICE_PLANT": ""}):
            with pytest.raises(coppice.InvalidRequest, match="processor is OtherVendor/"):
                restored.move("like")


def test_a_host_that_returns_on_another_processor_hands_its_cluster_over():
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64")
        root["m0"].exec("echo kept >/run/note")
        digest = root.digest()
        kill(local, "h0")
        local.up(env=odd("other"))
        with pytest.raises(coppice.InvalidRequest, match="no host has now.*with OtherVendor/"):
            root["m0"].exec("true")
        with joined(local, "like"):
            assert root.digest() == digest
            assert fleet.get(root.id).host == "like"


def test_a_cluster_waits_for_a_like_host_that_is_only_down():
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64")
        with joined(local, "like") as like:
            like.kill()
        kill(local, "h0")
        local.up(env=odd("other"))
        with local.connect(patience=3) as impatient:
            with pytest.raises(coppice.Unavailable, match="that of host h0 is OtherVendor/"):
                impatient.get(root.id)["m0"].exec("true")


def test_a_lineage_goes_on_by_the_errors_advice_once_its_machine_has_been_replaced():
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64")
        root["m0"].exec("echo kept >/run/note")
        group = root.fork(2)
        digests = group.digests()
        root.prune()
        kill(local, "h0")
        local.up(env=odd("other"))
        with pytest.raises(coppice.InvalidRequest) as refusal:
            group[0].digest()
        [advice] = re.findall("`coppice (rebind .*)`", str(refusal.value))

        assert "2 clusters" in output(local, *advice.split())
        assert "No cluster" in output(local, *advice.split())
        assert group.digests() == digests
        assert group[0].fork(1)[0]["m0"].exec("cat /run/note").stdout == "kept\n"
        with joined(local, "like"), pytest.raises(coppice.InvalidRequest, match="is OtherVendor/"):
            group[0].move("like")


def test_clusters_are_rebound_only_once_no_host_of_their_kind_is_up(local):
    with connect_to(local, "other", patience=120) as fleet:
        root = fleet.create("minimal", clock="stepped", arch="amd64", host="h0")
        root["m0"].exec("echo kept >/run/note")
        digest = root.digest()
        hosts = {each.name: each for each in fleet.hosts()}
        signature = hosts["h0"].amd64_signature
        (local.dir / "endpoints").write_text(hosts["other"].address)
        assert "still has the signature" in local.run("rebind", signature, "other").stderr

        for name in "h0", "h1":
            kill(local, name)
        eventually(
            lambda: "runs no amd64 cluster" in local.run("rebind", signature, "old").stderr,
            "their leases have lapsed",
        )
        advice = f"`coppice rebind {signature} other`"
        assert advice in local.run("doctor").stdout
        with connect_to(local, "other", patience=3) as impatient:
            with pytest.raises(coppice.Unavailable, match=re.escape(advice)):
                impatient.get(root.id).digest()
            with pytest.raises(coppice.Unavailable, match=re.escape(advice)):
                impatient.drain("h0")
        assert "1 cluster" in output(local, "rebind", signature, "other")
        assert root.digest() == digest and fleet.get(root.id).host == "other"


@pytest.mark.parametrize("ending", ["killed", "stopped"])
def test_a_command_that_was_running_when_the_processor_changed_waits_for_the_rebind(ending):
    once = "echo once >>/run/tally; until test -e /run/end; do sleep 0.1; done; cat /run/tally"
    with (
        ThreadPoolExecutor() as threads,
        LocalFleet("4GiB", threads=2) as local,
        local.connect(patience=PATIENCE_S) as fleet,
    ):
        cluster = fleet.create("minimal", arch="amd64")
        machine = cluster["m0"]
        command = threads.submit(machine.exec, once, request_id="once")
        process = threads.submit(machine.start("until test -e /run/end; do sleep 0.1; done").wait)
        eventually(lambda: machine.exec("test -s /run/tally").ok, "it has begun")
        kill(local, "h0") if ending == "killed" else local.down()
        local.up(env=odd("other"))
        with pytest.raises(coppice.InvalidRequest):
            machine.exec("true")
        with local.connect(patience=3) as impatient, pytest.raises(coppice.Unavailable) as error:
            impatient.get(cluster.id)["m0"].exec(once, request_id="once")
        [advice] = re.findall("`coppice (rebind .*?)`", str(error.value))

        output(local, *advice.split())
        machine.exec("touch /run/end").check()
        assert command.result().check().stdout == "once\n"
        assert process.exception() is None
