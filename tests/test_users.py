"""Users share a fleet of two hosts, and none can reach what is another's."""

import dataclasses
import json
import logging
import subprocess
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from typing import Any

import grpc
import pytest
from google.protobuf.descriptor import Descriptor, MethodDescriptor
from google.protobuf.descriptor_pool import Default
from lock_task import LOCK
from waiting import eventually
from web_server import WebServer, write_environment

import coppice
from coppice import PermissionDenied, QuotaExceeded, rl
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

METHODS = {each.name: each for each in Default().FindServiceByName("coppice.v1.Coppice").methods}
DENIED = grpc.StatusCode.PERMISSION_DENIED
# The calls that name no cluster, and that a user may make. Tests below see what each one tells.
OPEN = "Enclose Environments Events Hosts Page Recordings RemoveRecording".split()
OPEN += ["ReadPiece", "ReadRecording", "Users"]
# Those that name one, and that only the administrator may make.
CLOSED = ["Move", "Save"]
TAKE_SHARED = ["Fork", "List", "Preload"]


@pytest.fixture(scope="module")
def mirror() -> Iterator[WebServer]:
    with WebServer() as server:
        yield server


@pytest.fixture(scope="module")
def local(mirror) -> Iterator[LocalFleet]:
    with LocalFleet("8GiB", hosts=2, outside=[f"files.test={mirror.address}"]) as local:
        yield local


@dataclasses.dataclass
class User:
    name: str
    dir: Path
    fleet: coppice.Fleet
    channels: list[grpc.Channel]  # One to each host.

    def call(self, name: str, request: Any, host: int = 0) -> Any:
        """Returns the first reply."""
        reply_type = getattr(api, METHODS[name].output_type.name)
        method = self.channels[host].stream_stream(
            f"/coppice.v1.Coppice/{name}", type(request).SerializeToString, reply_type.FromString
        )
        replies = method(iter([request]), wait_for_ready=True)
        try:
            return next(replies, None)
        finally:
            replies.cancel()

    def code_of(self, name: str, request: Any, host: int = 0) -> grpc.StatusCode:
        try:
            self.call(name, request, host)
        except grpc.RpcError as error:
            return error.code()
        return grpc.StatusCode.OK

    def page(self, path: str) -> str:
        return self.call("Page", api.PageRequest(path=path)).body.decode()


_numbers = count()


@pytest.fixture
def add_user(local, fleet, tmp_path):
    with ExitStack() as stack:

        def add(*options: str, name: str = "") -> User:
            number = next(_numbers)
            name, out = name or f"user{number}", tmp_path / f"credential{number}"
            local.json("user", "add", name, f"--out={out}", *options)
            folder = FleetFolder(out)
            no_pings = CHANNEL_OPTIONS[:1]  # Those would end a call during a stall of its host.
            channels = [
                stack.enter_context(grpc.secure_channel(to, folder.credentials(), no_pings))
                for to in folder.endpoints()
            ]
            return User(
                name, out, stack.enter_context(coppice.connect(out, patience=120)), channels
            )

        yield add


def places_for_a_cluster(request: Descriptor) -> list[tuple[str, bool]]:
    """Each field that can name one, and whether it does so in a Target."""
    ids = "cluster clusters other alongside part protect".split()
    return [
        (field.name, field.message_type is not None)
        for field in request.fields
        if field.message_type is api.Target.DESCRIPTOR
        or (field.type == field.TYPE_STRING and (field.name in ids or "cluster" in field.name))
    ]


def requests_naming(method: MethodDescriptor, theirs: str, own: str) -> Iterator[Any]:
    """One for each place. The other places name the caller's own cluster."""
    places = places_for_a_cluster(method.input_type)
    for aimed, _ in places:
        fields: dict[str, Any] = {}
        for name, is_target in places:
            field = method.input_type.fields_by_name[name]
            ids = [own, theirs if name == aimed else own]
            values: list[Any]
            values = [api.Target(cluster=id, machine="m0") for id in ids] if is_target else ids
            fields[name] = values if field.label == field.LABEL_REPEATED else values[-1]
        yield getattr(api, method.input_type.name)(**fields)


def test_no_call_of_the_api_reaches_another_users_cluster(fleet, add_user):
    ada, bob = add_user(), add_user()
    hers, administrators = ada.fleet.create("minimal", "stepped"), fleet.create(
        "minimal", "stepped"
    )
    [shared], [gone] = hers.fork(1), hers.fork(1)
    gone.fork(1)  # So that its record stays.
    gone.prune()
    shared.share()
    his = bob.fleet.create("minimal", "stepped")
    theirs = fleet.group([hers, administrators, shared])
    before = theirs.digests()

    for name, method in METHODS.items():
        if not places_for_a_cluster(method.input_type):
            if name not in OPEN:
                blank = getattr(api, method.input_type.name)()
                assert bob.code_of(name, blank) == DENIED, name
            continue
        [scratch] = his.fork(1, paused=True)
        for request in requests_naming(method, scratch.id, scratch.id):
            assert (bob.code_of(name, request) == DENIED) == (name in CLOSED), name
        scratch.prune(force=True, missing_ok=True)
        for host in 0, 1:
            for cluster in hers, administrators, shared:
                for request in requests_naming(method, cluster.id, his.id):
                    is_allowed = cluster is shared and name in TAKE_SHARED
                    assert (bob.code_of(name, request, host) != DENIED) == is_allowed, request
        if [field for field, _ in places_for_a_cluster(method.input_type)] in (
            ["cluster"],
            ["target"],
        ):
            [request] = requests_naming(method, gone.id, his.id)
            assert bob.code_of(name, request) != grpc.StatusCode.OK, request

    task = api.Task(command={"argv": ["touch", "/bob"]})
    calls = [
        {"fork": api.ForkRequest(cluster=hers.id, count=1)},
        {"exec": api.ExecRequest(targets=[{"cluster": shared.id, "machine": "m0"}], task=task)},
    ]
    for call in calls:
        [answer] = bob.call("Enclose", api.EncloseRequest(calls=[call])).answers
        assert answer.code == DENIED.value[0]
    for path in f"/clusters/{hers.id}", f"/clusters/{shared.id}/commands", "/metrics", "/targets":
        assert bob.code_of("Page", api.PageRequest(path=path)) == DENIED
    assert bob.code_of("Update", api.UpdateRequest(clusters=[his.id], release=True)) == DENIED
    assert bob.code_of("Create", api.CreateRequest(saved=b"any")) == DENIED
    assert theirs.digests() == before

    # A user's certificate is no host's, even with the header that hosts send.
    forwarded = [("coppice-forwarded", "5")]
    ping = bob.channels[0].unary_unary("/coppice.peer.Peer/Echo")
    inspect = bob.channels[0].unary_unary("/coppice.v1.Coppice/Inspect")
    for send, message, code in (
        (ping, b"", grpc.StatusCode.CANCELLED),
        (inspect, api.InspectRequest(cluster=hers.id).SerializeToString(), DENIED),
    ):
        with pytest.raises(grpc.RpcError) as refused:
            send(message, metadata=forwarded)
        assert refused.value.code() == code


def test_a_user_works_as_ever_and_sees_only_its_own(fleet, add_user, local, tmp_path):
    ada, bob = add_user(), add_user()
    start = bob.call("Events", api.EventsRequest(with_start=True)).revision
    hers = ada.fleet.create("minimal", "stepped", labels={"run": "1"})
    group = hers.fork(4, hosts=["h0", "h1"], labels={"run": "1"})
    assert [each.stdout for each in group.exec("hostname", "m1")] == ["m1\n"] * 4
    group[0]["m0"].write("/note", "hers")
    assert group[0]["m0"].read("/note") == b"hers"
    group.advance(0.1)
    group[1].prune()
    assert {each.user for each in [*fleet.list(), *fleet.get(hers.id).fork(1)]} == {ada.name}
    hers.prune()

    his = bob.fleet.create("minimal", "stepped", labels={"run": "1"})
    assert list(bob.fleet.list()) == list(bob.fleet.list({"run": "1"})) == [his]
    asked = api.ListRequest(user=ada.name, with_pruned_ancestors=True)
    assert [each.id for each in bob.call("List", asked).clusters] == [his.id]
    assert hers.id in [each.id for each in ada.call("List", asked).clusters]
    event = bob.call("Events", api.EventsRequest(after_revision=start, user=ada.name))
    assert (event.kind, event.clusters) == ("created", [his.id])
    assert [each["id"] for each in json.loads(bob.page("/tree"))] == [his.id]
    assert json.loads(bob.page(f"/clusters/{his.id}")) and "<html" in bob.page("/")
    assert bob.fleet.activity() == []
    users = bob.call("Users", api.UsersRequest(user=ada.name))
    assert [each.name for each in users.users] == [bob.name] and not users.HasField("administrator")
    for command in ["tree"], ["status"], ["exec", his.id[:6], "m0", "--", "true"]:
        done = local.run(command[0], f"--dir={bob.dir}", *command[1:])
        assert done.returncode == 0 and group[0].id not in done.stdout, done.stderr

    claimed = api.ForkRequest(cluster=his.id, count=1, settings={"user": ada.name})
    assert bob.call("Fork", claimed).clusters[0].user == bob.name
    with pytest.raises(PermissionDenied, match="coppice share"):
        bob.fleet.get(group[0].id)
    done = local.run("prune", f"--dir={bob.dir}", "--json", group[0].id)
    assert done.returncode != 0 and "PERMISSION_DENIED" in done.stdout + done.stderr


def test_a_fork_of_a_shared_cluster_is_the_forkers(fleet, add_user):
    ada, bob = add_user(), add_user()
    hers = ada.fleet.create("minimal", "stepped")
    hers.share()
    [her_fork] = hers.fork(1)
    seen = bob.fleet.get(hers.id)
    [his] = seen.fork(1, request_id="once")
    assert (seen.user, seen.shared, his.user, his.shared) == (ada.name, True, bob.name, False)
    assert his.digest() == hers.digest() and his["m0"].exec("true").exit_code == 0
    for forbidden in lambda: seen["m0"].exec("true"), seen.prune, lambda: ada.fleet.get(his.id):
        with pytest.raises(PermissionDenied):
            forbidden()

    hers.unshare()
    eventually(lambda: bob.code_of("Preload", api.PreloadRequest(cluster=hers.id)) == DENIED, "so")
    assert list(seen.fork(1, request_id="once")) == [his]
    assert sorted(hers.prune(recursive=True)) == sorted([hers.id, her_fork.id])
    assert list(fleet.list()) == [his]


def test_request_ids_are_each_users_own(fleet, add_user):
    ada, bob = add_user(), add_user()
    clusters = [each.create("minimal", "stepped") for each in (ada.fleet, bob.fleet, fleet)]
    for id in "step-1", "random:step-1", "x" * 128:
        forks = [cluster.fork(1, request_id=id)[0] for cluster in clusters]
        assert len(set(forks)) == 3
        assert [cluster.fork(1, request_id=id)[0] for cluster in clusters] == forks
    with pytest.raises(coppice.InvalidRequest, match="128"):
        clusters[0].fork(1, request_id="x" * 129)

    outputs = [each["m0"].exec(f"echo {n}", request_id="echo") for n, each in enumerate(clusters)]
    assert [each.stdout for each in outputs] == ["0\n", "1\n", "2\n"]
    ada.call("Cancel", api.CancelRequest(cancelled_request_id="late", clusters=[clusters[0].id]))
    with pytest.raises(coppice.Cancelled):
        clusters[0]["m0"].exec("true", request_id="late")


def test_a_revoked_credential_is_refused_and_a_new_one_finds_the_clusters(fleet, add_user, local):
    ada = add_user()
    hers = ada.fleet.create("minimal", "stepped")
    watch = ada.channels[1].unary_stream("/coppice.v1.Coppice/Events")
    events = watch(api.EventsRequest(with_start=True).SerializeToString())
    next(events)
    assert "already" in local.run("user", "add", ada.name, f"--out={ada.dir}-2").stderr
    assert not Path(f"{ada.dir}-2").exists()

    assert local.json("user", "revoke", ada.name)["revoked"]
    with pytest.raises(grpc.RpcError) as ended:
        list(events)
    assert ended.value.code() == DENIED
    again = add_user(name=ada.name)
    local.down()
    local.up()
    for name, method in METHODS.items():
        assert ada.code_of(name, getattr(api, method.input_type.name)()) == DENIED, name
    with pytest.raises(PermissionDenied, match="revoked"):
        hers["m0"].exec("true")
    assert list(again.fleet.list()) == [hers]


def test_a_certificate_that_no_host_signed_cannot_connect(add_user, tmp_path):
    ada = add_user()
    keys = ada.dir / "tls/client"
    show = ["openssl", "x509", "-in", keys / "cert.pem", "-noout", "-subject", "-nameopt", "compat"]
    subject = subprocess.check_output(show, text=True).strip().removeprefix("subject=")
    assert subject.startswith(f"/CN=user:{ada.name}:")
    sign = ["openssl", "req", "-x509", "-key", keys / "key.pem", "-subj", subject]
    subprocess.run([*sign, "-out", keys / "cert.pem"], check=True)
    with pytest.raises(coppice.Unavailable), coppice.connect(ada.dir, patience=1) as stranger:
        stranger.list()


def test_a_quota_refuses_a_fork_whole_and_holds_across_hosts(fleet, add_user, local):
    ada = add_user("--clusters=12")
    base = ada.fleet.create("minimal", "stepped")
    with pytest.raises(QuotaExceeded, match=f"clusters for {ada.name} is 12, {ada.name} has 1,"):
        base.fork(500, wait=3600)
    parents = base.fork(4, hosts=["h0", "h1"])

    def count_made(number: int) -> int:
        try:
            return len(parents[number % 4].fork(1 + number % 3 // 2, paused=True))
        except QuotaExceeded:
            return 0

    for _ in range(5):
        with ThreadPoolExecutor(24) as pool:
            made = sum(pool.map(count_made, range(24)))
        assert made == 7 == len(fleet.list()) - 5
        with pytest.raises(QuotaExceeded):
            ada.fleet.create("minimal")
        ada.fleet.group(set(ada.fleet.list()) - {base, *parents}).prune()

    last = base.fork(7, paused=True, request_id="last")
    assert list(base.fork(7, paused=True, request_id="last")) == list(last)
    assert local.json("user", "set", ada.name, "--clusters=13")["cluster_count"] == 12
    base.fork(1, paused=True)
    local.json("user", "set", ada.name, "--clusters=unlimited")
    base.fork(8, paused=True)
    [row] = [each for each in local.json("user", "list") if each["name"] == ada.name]
    assert row["cluster_count"] == 21 and row.get("max_clusters") is None


def test_a_judge_waits_for_room_in_a_quota(add_user, local, caplog):
    caplog.set_level(logging.INFO)
    ada = add_user("--clusters=8")
    with rl.start(ada.fleet, LOCK) as start, ThreadPoolExecutor(1) as thread:
        local.json("user", "set", ada.name, "--clusters=1")
        score = thread.submit(start.score)
        eventually(lambda: score.done() or "waiting for room" in caplog.text, "it is refused")
        assert not score.done()
        local.json("user", "set", ada.name, "--clusters=8")
        assert score.result().reward == 0


def test_recordings_are_each_users_own(fleet, add_user, mirror, tmp_path):
    mirror.answer = lambda call: call.reply(b"%d" % len(mirror.heard))
    get = "curl -sSf https://files.test"
    # An earlier run with this seed may have cached the set-up.
    set_up = f'setup = ["{get}/{uuid.uuid4().hex} -o /opt/tool"]'
    environment = write_environment(tmp_path / "downloading", 'allow = ["files.test"]', set_up)
    ada, bob = add_user(), add_user()
    hers, his = (each.fleet.create(environment, "stepped") for each in (ada, bob))
    read = f"cat /opt/tool; {get}/a"
    assert [each["m0"].exec(read).stdout for each in (hers, his)] == ["13", "24"]

    hers.share()  # Its forks are siblings, whoever makes them.
    assert bob.fleet.get(hers.id).fork(1)[0]["m0"].exec(read).stdout == "13"
    assert [(each.name, each.answer_count) for each in bob.fleet.recordings()] == [("default", 2)]
    with pytest.raises(coppice.NotFound):
        bob.fleet.remove_recording(f"{ada.name}:default")
    assert len(bob.call("ReadRecording", api.ReadRecordingRequest(name="default")).downloads) == 2
    [download, _] = ada.call("ReadRecording", api.ReadRecordingRequest(name="default")).downloads
    for name in "default", f"{ada.name}:default":
        piece = api.ReadPieceRequest(name=name, key=download.key, piece=download.pieces[0])
        assert bob.code_of("ReadPiece", piece) == grpc.StatusCode.NOT_FOUND
    bob.fleet.remove_recording("default")
    assert [each.name for each in fleet.recordings()] == [f"{ada.name}:default"]


def test_kept_environments_are_each_users_own(fleet, add_user, tmp_path):
    ada, bob, eve = add_user(), add_user(), add_user()
    owners = {"ada": ada.fleet, "bob": bob.fleet, "administrator": fleet}
    for name, own in owners.items():
        (folder := tmp_path / name / "hotel").mkdir(parents=True)
        text = f'base = "minimal"\nsetup = ["echo {name} >/owner"]\n'
        (folder / "environment.toml").write_text(text)
        own.create(folder, paused=True)
    for name, own in owners.items():
        assert own.create("hotel", "stepped")["m0"].exec("cat /owner").stdout == f"{name}\n"
    [hers] = [each for each in ada.fleet.environments() if each.name == "hotel"]
    assert "hotel" not in [each.name for each in eve.fleet.environments()]
    for name in "hotel", f"hotel@{hers.version}":
        with pytest.raises(coppice.NotFound):
            eve.fleet.create(name)


def test_cached_starts_are_each_users_own(fleet, add_user):
    ada, bob = add_user(), add_user()
    for name, own in (ada.name, ada.fleet), ("", fleet), (bob.name, bob.fleet):
        with rl.start(own, LOCK, seed=1, cache=True) as episode:
            assert episode.cluster.user == name


def test_a_backup_keeps_whose_a_cluster_is(add_user, local, tmp_path):
    ada = add_user()
    hers = ada.fleet.create("minimal", "stepped")
    hers.protect()
    assert "administrator" in local.run("backup", f"--dir={ada.dir}", tmp_path / "hers").stderr
    local.json("backup", tmp_path / "backup")
    with LocalFleet("2GiB") as other:
        other.json("restore", tmp_path / "backup")
        other.json("user", "add", ada.name, f"--out={tmp_path / 'there'}")
        with coppice.connect(tmp_path / "there", patience=120) as there:
            assert [each.id for each in there.list()] == [hers.id]


@pytest.mark.parametrize(
    "words, complaint",
    [
        ("add Ada --out=OUT", "lower-case"),
        ("add a:b --out=OUT", "lower-case"),
        ("add ada", "needs --out"),
        ("add ada --out=OUT --clusters=-1", "whole number"),
        ("add ada --out=OUT --cores=many", "such as 16"),
        ("add ada --out=OUT --cores=nan", "from 0 to"),
        ("add ada --out=OUT --memory=lots", "such as 64GiB"),
        ("add ada --out=OUT --share=30%", "a weight"),
        ("add ada --out=OUT --share=0", "from 0.1 to 100"),
        ("add ada --out=FULL", "not an empty folder"),
        ("set ada", "needs --clusters"),
        ("revoke nobody", "no user 'nobody'"),
    ],
)
def test_mistakes_are_named_and_leave_nothing(local, tmp_path, words, complaint):
    (tmp_path / "full").mkdir()
    (tmp_path / "full/file").touch()
    words = words.replace("OUT", str(tmp_path / "out")).replace("FULL", str(tmp_path / "full"))
    done = local.run("user", *words.split())
    assert done.returncode == 1 and complaint in done.stderr
    assert not (tmp_path / "out").exists() and (tmp_path / "full/file").exists()
    assert "ada" not in [user["name"] for user in local.json("user", "list")]
