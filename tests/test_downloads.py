"""Guests download from allowed names. The fleet fetches each address once, and keeps its answer."""

import hashlib
import json
import shutil
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from backups import flip_a_byte, packs
from waiting import PATIENCE_S
from web_server import Handler, WebServer, write_environment

import coppice
from coppice import Answer, rl
from coppice.local import LocalFleet

FILES = "https://files.test"
GET = "curl -sS "
STATUS = GET + "-o /dev/null -w %{http_code} "
RULES = 'allow = ["files.test", "cdn.test", "*.wild.test", "unreached.example"]'


@pytest.fixture(scope="module")
def mirror() -> Iterator[WebServer]:
    with WebServer() as server:
        yield server


@pytest.fixture(scope="module")
def local(mirror) -> Iterator[LocalFleet]:
    reach = [f"*.test={mirror.address}", f"folder.wild.test={mirror.address}/folder"]
    reach.append("tools=one.tools.test, *.more.test")
    with LocalFleet("8GiB", outside=reach, env={"COPPICE_TIMINGS": "outside_patience=1"}) as local:
        yield local


def echo(call: Handler) -> None:
    call.reply(call.path.encode())


@pytest.fixture
def server(mirror, fleet) -> Iterator[WebServer]:
    mirror.heard.clear()
    mirror.answer = echo
    yield mirror
    for recording in fleet.recordings():
        fleet.remove_recording(recording.name)


@pytest.fixture
def parent(fleet, server, tmp_path) -> coppice.Cluster:
    return fleet.create(write_environment(tmp_path / "downloading", RULES), "stepped")


@contextmanager
def in_own_fleet(folder: Path, reach: str, timings: str = "") -> Iterator[coppice.Cluster]:
    with LocalFleet("2GiB", outside=[reach], env={"COPPICE_TIMINGS": timings}) as local:
        with local.connect() as fleet:
            yield fleet.create(write_environment(folder / "downloading", RULES), "stepped")


def outcomes(cluster: coppice.Cluster) -> list[str]:
    return [each.outcome for each in cluster.requests()]


def test_siblings_get_the_first_answer_and_stay_identical(parent, server, rng):
    def answer(call):
        time.sleep(rng.uniform(0, 0.2))
        call.reply(b"%d\n" % len(server.heard), set_cookie="a=b")

    server.answer = answer
    command = f"{GET} -i -Z '{FILES}/[1-8]'"
    group, [later] = parent.fork(4), parent.fork(1)
    results = [*group.exec(command, "m0"), later["m0"].exec(command)]
    assert len({result.check().stdout for result in results}) == 1
    assert "cookie" not in results[0].stdout
    assert sorted(server.paths()) == [f"/{n}" for n in range(1, 9)]
    assert set(group.digests()) == {later.digest()}
    assert outcomes(later) == ["recorded"] * 8
    assert sum(outcomes(each).count("fetched") for each in group) == 8


def test_a_large_body_comes_in_pieces_and_a_fork_in_mid_download_finishes_it(parent, server, rng):
    body = rng.randbytes((40 << 20) + 5)
    server.answer = lambda call: call.reply(body)
    parent["m0"].exec(f"{GET} {FILES}/big -o /tmp/big >/dev/null 2>&1 &").check()
    while sum(each.kind == "answer" for each in parent.history()) < 3:
        parent.advance(0.02)
    assert int(parent["m0"].exec("wc -c </tmp/big").stdout) < len(body)
    group = parent.fork(2)
    results = group.exec(
        "while pgrep curl; do sleep 0.1; done >/dev/null; sha256sum </tmp/big", "m0"
    )
    assert [r.stdout.split()[0] for r in results] == [hashlib.sha256(body).hexdigest()] * 2
    assert len(set(group.digests())) == 1 and len(server.heard) == 1
    assert [each.answer_bytes for each in parent.requests()] == [len(body)]


def test_a_recording_outlasts_its_clusters_and_is_freed_once_removed(parent, server, fleet, rng):
    def collect():
        for _ in range(5):  # An object goes only after several collections have found no use.
            assert fleet.check().problems == []
        return fleet.hosts()[0].counters["store_blobs"]

    body = rng.randbytes(5 << 20)
    server.answer = lambda call: call.reply(body)
    for _ in range(2):
        with parent.fork(1) as (child,):
            digest = child["m0"].exec(f"{GET} {FILES}/a | sha256sum").stdout.split()[0]
        assert digest == hashlib.sha256(body).hexdigest()
        blobs = collect()
    assert len(server.heard) == 1
    fleet.remove_recording("default")
    assert collect() <= blobs - len(body) // 4096


def test_only_downloads_from_allowed_names_leave_and_they_carry_nothing_else(parent, server):
    m0 = parent["m0"]
    assert "other.test is neither allowed" in m0.exec(GET + "https://other.test").stdout
    assert m0.exec(STATUS + "https://wild.test").stdout == "403"
    assert "only downloads" in m0.exec(f"{GET} {FILES} -d secret").stdout
    assert m0.exec(f"{STATUS} http://files.test -H 'Host: 127.0.0.1'").stdout == "403"
    assert server.heard == []

    m0.exec(f"{GET} {FILES}/a -X GET -d body -u me:pw -b c=d -H 'accept: a/b' -H 'x: y'").check()
    [heard] = server.heard
    assert heard.body == b"" and heard.headers["accept"] == "a/b"
    assert set(heard.headers) == {"host", "accept", "user-agent", "x-forwarded-host", "connection"}


def test_a_mirrors_folder_cannot_be_left(parent, server):
    m0 = parent["m0"]
    assert m0.exec(GET + "https://folder.wild.test/a").stdout == "/folder/a"
    for path in ("../a", "%2E%2e/a", "a/..%2f../a"):
        assert m0.exec(f"{STATUS} --path-as-is https://folder.wild.test/{path}").stdout == "403"
    assert len(server.heard) == 1


def test_the_list_changes_between_phases_and_forks_inherit_it(parent, server, local):
    parent["m0"].exec(f"{GET} -f {FILES}/a").check()
    parent.allow(["Other.test"])
    [child] = parent.fork(1)
    assert child["m0"].exec(f"{STATUS} {FILES}/a; {STATUS} https://other.test").stdout == "403200"
    local.json("allow", child.id)
    assert child["m0"].exec(STATUS + "https://other.test").stdout == "403"
    with pytest.raises(coppice.InvalidRequest, match="no port, path or address"):
        parent.allow(["files.test/a"])
    with parent.serve("https://other.test", lambda request: Answer("served")):
        assert parent["m0"].exec(GET + "https://other.test").stdout == "served"


def test_redirects_are_checked_and_no_signed_address_is_recorded(parent, server):
    with WebServer() as private:
        moves = {
            "/moved": "/here/",
            "/signed": "https://cdn.test/blob?signature=1",
            "/elsewhere": "https://other.test/a",
            "/private": private.address,
            "/loop": "https://cdn.test/loop?again",
            "/loop?again": "/loop?again",
        }
        server.answer = lambda call: (
            call.reply(status=302, location=moves[call.path]) if call.path in moves else echo(call)
        )

        def get(path):
            return parent["m0"].exec(f"{GET} {FILES}{path} -w ' %{{http_code}} %{{redirect_url}}'")

        assert get("/moved").stdout == f" 302 {FILES}/here/"
        assert get("/signed").stdout == "/blob?signature=1 200 "
        assert "other.test is neither allowed" in get("/elsewhere").stdout
        assert get("/private").stdout.endswith(" 403 ")
        assert get("/loop").stdout.endswith(" 508 ")
        assert private.heard == [] and "/a" not in server.paths()
    parent.allow(["files.test", "other.test"])
    assert "cdn.test is neither allowed" in get("/signed").stdout
    assert get("/elsewhere").stdout == "/a 200 "


def test_the_host_gets_a_registrys_token_and_keeps_it_from_other_origins(parent, server):
    def answer(call):
        if call.path.startswith("/token"):
            call.reply(json.dumps({"token": "t0ken"}).encode())
        elif call.path == "/layer":
            call.reply(call.heard.headers.get("authorization", "layer").encode())
        elif call.heard.headers.get("authorization") == "Bearer t0ken":
            call.reply(status=307, location="https://cdn.test/layer")
        else:
            challenge = 'Bearer realm="https://a.wild.test/token",scope="repository:a:pull"'
            call.reply(status=401, www_authenticate=challenge)

    server.answer = answer
    assert parent["m0"].exec(f"{GET} {FILES}/v2/a/blobs/1").stdout == "layer"
    assert server.paths()[1] == "/token?scope=repository%3Aa%3Apull"


def check_that_it_fails_and_is_not_recorded(parent: coppice.Cluster, server: WebServer) -> None:
    for result in parent.fork(2).exec(f"{GET} {FILES}/a || true", "m0"):
        assert isinstance(result.error, coppice.OutsideUnavailable)
        assert f"{FILES}/a" in str(result.error)
    server.answer = echo
    assert parent["m0"].exec(f"{GET} {FILES}/a").stdout == "/a"


@pytest.mark.parametrize("how", ["down", "too many", "cut short"])
def test_a_server_that_fails_gives_no_exit_code_and_nothing_is_recorded(parent, server, how):
    fail = {
        "down": lambda call: call.reply(status=503),
        "too many": lambda call: call.reply(status=429),
        "cut short": lambda call: call.reply(b"half", length=8),
    }[how]
    server.answer = lambda call: fail(call) if call.path == "/a" or how == "down" else echo(call)
    check_that_it_fails_and_is_not_recorded(parent, server)


def test_a_server_that_stalls_has_failed_too(tmp_path):
    is_over = threading.Event()

    def stall(call: Handler) -> None:
        if call.path != "/a":
            return echo(call)
        call.reply(b"half", length=8)
        is_over.wait(PATIENCE_S)
        call.wfile.write(b"rest")

    timings = "outside_patience=1,outside_silence=1"
    with WebServer(stall) as server:
        with in_own_fleet(tmp_path, f"*.test={server.address}", timings) as parent:
            check_that_it_fails_and_is_not_recorded(parent, server)
        is_over.set()


@pytest.mark.parametrize("status", [403, 503])
def test_a_passing_refusal_of_one_address_is_not_the_fleets_answer_for_good(parent, server, status):
    def refuse_the_file(call: Handler) -> None:
        call.reply(b"later", status, retry_after="2") if call.path == "/file" else echo(call)

    first, later = parent.fork(2)
    server.answer = refuse_the_file
    with suppress(coppice.OutsideUnavailable):
        first["m0"].exec(f"{GET} {FILES}/file")
    server.answer = echo
    assert later["m0"].exec(f"{GET} {FILES}/file").stdout == "/file"


@pytest.mark.parametrize("status, host", [(403, "files"), (500, "files"), (429, "own.wild")])
def test_a_refusal_stays_for_siblings_and_later_forks_ask_again(parent, server, status, host):
    def get(cluster: coppice.Cluster) -> str:
        return cluster["m0"].exec(f"{STATUS} https://{host}.test/file").stdout

    server.answer = lambda call: call.reply(status=status if call.path == "/file" else 200)
    first, sibling = parent.fork(2)
    assert get(first) == str(status)
    server.heard.clear()
    second, its_sibling = parent.fork(2)
    # A status that an outage could give too is taken once a control has been answered.
    asked = ["/file", "/", "/file"] if status in (429, 500) else ["/file"]
    assert get(second) == str(status) and server.paths() == asked

    server.answer = echo
    assert [get(each) for _ in range(2) for each in parent.fork(2)] == ["200"] * 4
    assert get(sibling) == get(its_sibling) == str(status)
    assert sibling.digest() == first.digest() and server.paths() == [*asked, "/file"]


def test_a_server_that_refuses_what_it_gave_before_has_failed(parent, server):
    parent["m0"].exec(f"{GET} -f {FILES}/a").check()
    server.answer = lambda call: call.reply(status=403)
    with pytest.raises(coppice.OutsideUnavailable, match="even for https://files.test/a"):
        parent["m0"].exec(f"{GET} {FILES}/b")


def test_a_server_that_says_to_ask_later_only_at_the_last_try_has_failed(parent, server):
    def answer(call: Handler) -> None:
        call.reply(status=200 if call.path == "/" else 429 if "/" in server.paths() else 500)

    server.answer = answer
    with pytest.raises(coppice.OutsideUnavailable, match="429"):
        parent["m0"].exec(f"{GET} {FILES}/file")


def test_removing_a_recording_in_mid_download_is_a_failure(parent, server, fleet, rng):
    body = rng.randbytes(20 << 20)
    server.answer = lambda call: call.reply(body)
    parent["m0"].exec(f"{GET} {FILES}/big >/dev/null 2>&1 &").check()
    while not parent.requests():
        parent.advance(0.02)
    fleet.remove_recording("default")
    for cluster in [*parent.fork(1), parent]:
        with pytest.raises(coppice.OutsideUnavailable, match="removed in mid-download"):
            cluster["m0"].exec("while pgrep curl; do sleep 0.1; done")


def test_a_word_allows_the_set_that_the_operator_has_defined(fleet, server, tmp_path):
    cluster = fleet.create(write_environment(tmp_path / "set", 'allow = ["Tools"]'), "stepped")
    hosts = "one.tools.test", "a.more.test", "files.test"
    script = "; ".join(f"{STATUS} https://{host}" for host in hosts)
    assert cluster["m0"].exec(script).stdout == "200200403"
    with pytest.raises(coppice.InvalidRequest, match="only these sets of hosts: tools"):
        cluster.allow(["tools", "debian"])
    with pytest.raises(coppice.BadEnvironment, match="toml:7.*--outside debian=NAME"):
        fleet.create(write_environment(tmp_path / "unset", 'allow = ["debian"]'))


def task_in(environment: str) -> rl.Task:
    return rl.Task(
        name="fetch",
        prompt="Fetch the tool.",
        environment=environment,
        inject=lambda cluster: None,
        goals={"it is there": rl.succeeds("grep -x /tool /opt/tool", "m0")},
        settle=[0.3],
    )


def test_an_agent_gains_nothing_by_asking_for_what_an_offline_recording_lacks(
    parent, fleet, tmp_path
):
    parent["m0"].exec(f"{GET} -f {FILES}/tool").check()
    environment = write_environment(tmp_path / "off", RULES + "\noffline = true")
    with rl.start(fleet, task_in(environment)) as start:
        spoiler, solver, orphan = start.fork(3)
        said = spoiler.act(f"m0: {GET} {FILES}/other").observation
        assert "the recording 'default' lacks it" in said
        spoiler.act(f"m0: while :; do {GET} {FILES}/other; done >/dev/null 2>&1 &")
        assert spoiler.score().reward == 0
        solver.act(f"m0: {GET} {FILES}/tool >/opt/tool")
        assert solver.score().reward == 1
        fleet.remove_recording("default")
        with pytest.raises(coppice.OutsideUnavailable, match="has no recording"):
            orphan.act(f"m0: {GET} {FILES}/tool >/opt/tool")


def test_an_agent_gains_nothing_by_asking_for_an_address_that_is_always_busy(parent, server):
    parent.allow(["files.test"])
    parent.set_agent_acts()
    server.answer = lambda call: call.reply(status=503 if call.path == "/busy" else 200)
    assert parent["m0"].exec(f"{STATUS} {FILES}/busy").stdout == "503"
    server.answer = lambda call: call.reply(status=503)
    with pytest.raises(coppice.OutsideUnavailable):
        parent["m0"].exec(f"{STATUS} {FILES}/other")


def test_no_agent_acts_while_it_could_ask_for_a_host_that_is_out_of_reach(parent):
    with pytest.raises(coppice.InvalidRequest, match="unreached.example.*--outside"):
        parent.set_agent_acts()
    parent.allow([])
    parent.set_agent_acts()
    with pytest.raises(coppice.InvalidRequest, match="unreached.example.*--outside"):
        parent.allow(["unreached.example"])


def test_a_recording_goes_to_another_fleet_by_export_and_by_backup(
    parent, server, local, fleet, tmp_path, rng
):
    bodies = {"/large": rng.randbytes((4 << 20) + 7), "/empty": b"", "/small": b"small"}
    server.answer = lambda call: call.reply(
        bodies.get(call.path, b"no"), etag="\xe9", status=(200 if call.path in bodies else 403)
    )
    command = f"{GET} -i '{FILES}/{{large,empty,small,denied}}' | sha256sum"
    expected = parent["m0"].exec(command).check().stdout
    export, backup = tmp_path / "export", tmp_path / "backup"
    assert local.json("recordings", "export", "default", export)["copied_bytes"] > 4 << 20
    assert local.json("recordings", "export", "default", export)["copied_bytes"] == 0
    assert "neither empty nor" in local.run("recordings", "export", "default", tmp_path).stderr
    assert local.json("backup", backup)["recordings"] == ["default"]

    # A fleet that has removed a recording, and begun it again, only retires the earlier answers.
    fleet.remove_recording("default")
    bodies["/new"] = b"new"
    parent["m0"].exec(f"{GET} -f {FILES}/new").check()
    local.json("backup", backup)

    environment = write_environment(tmp_path / "off", RULES + "\noffline = true")
    with LocalFleet("2GiB") as other, other.connect() as elsewhere:
        for words, count in (["recordings", "import", export], 4), (
            ["restore", "--all", backup],
            5,
        ):
            other.json(*words)
            assert [each.answer_count for each in elsewhere.recordings()] == [count]
            with elsewhere.create(environment, "stepped") as cluster:
                assert cluster["m0"].exec(command).stdout == expected
                elsewhere.remove_recording("default")
                assert "not empty" in other.run("restore", backup).stderr

        (export / "bodies" / hashlib.sha256(b"small").hexdigest()).write_bytes(b"smell")
        damaged = shutil.copytree(backup, tmp_path / "damaged")
        for pack in packs(damaged):
            flip_a_byte(pack)
        assert "is damaged" in other.run("recordings", "import", export).stderr
        assert "recording default" in other.run("restore", "--check", damaged).stderr
        assert elsewhere.recordings() == []

    bodies["/small"] = b"changed"
    parent["m0"].exec(f"{GET} -f {FILES}/small").check()
    assert sum(pack.stat().st_size for pack in packs(backup)) > 4 << 20
    local.json("backup", "--prune", backup)
    assert sum(pack.stat().st_size for pack in packs(backup)) < 1 << 20
    with LocalFleet("2GiB") as other, other.connect() as elsewhere:
        other.json("restore", "--all", backup)
        assert [each.answer_count for each in elsewhere.recordings()] == [2]
    kept = tmp_path / "kept"
    local.json("recordings", "export", "default", kept)
    fleet.remove_recording("default")
    bodies["/small"] = b"changed again"
    parent["m0"].exec(f"{GET} -f {FILES}/small").check()
    done = local.run("recordings", "import", kept)
    assert done.returncode == 1 and f"such as {FILES}/small" in done.stdout


def test_inspects_sandbox_downloads_and_calls_a_model(server, tmp_path, extra):
    program = Path(__file__).parent / "adapters/inspect_outside.py"
    environment = write_environment(tmp_path / "downloading", RULES)
    extra("inspect", "openai", "pytest").run("python", program, environment)


def test_a_short_outage_is_not_seen(server, tmp_path):
    server.answer = lambda call: call.reply(status=503) if len(server.heard) < 3 else echo(call)
    with in_own_fleet(tmp_path, f"*.test={server.address}") as parent:
        assert parent["m0"].exec(f"{GET} -m 0.2 {FILES}/a").stdout == "/a"


def test_a_policy_cannot_void_its_episode_by_asking_for_a_broken_address(parent, server):
    def answer(call):
        if call.heard.headers["x-forwarded-host"] == "dead.wild.test":
            return  # It hangs up.
        if call.path == "/cut":
            return call.reply(b"half", length=8)
        if call.path == "/huge":
            return call.reply(length=5 << 30)
        call.reply(status=int(call.path[1:] or 200))

    server.answer = answer
    expected = {
        f"{FILES}/200": "200",
        f"{FILES}/404": "404",
        f"{FILES}/500": "500",
        f"{FILES}/huge": "502",
        "https://dead.wild.test/": "502",
        "https://own.wild.test/429": "429",
        "https://own.wild.test/cut": "502",
        f"{FILES}/200 -H 'coppice-piece: 00 00 1'": "200",
    }
    for url, status in expected.items():
        assert parent["m0"].exec(STATUS + url).stdout == status, url
    server.answer = echo
    assert parent["m1"].exec(f"{STATUS} {FILES}/500").stdout == "500"


LOOKS_LIKE_AN_OUTAGE = pytest.mark.xfail(
    strict=True, raises=coppice.OutsideUnavailable, reason="it looks like an outage"
)


@LOOKS_LIKE_AN_OUTAGE
@pytest.mark.parametrize("how", ["asks later", "cut short", "overloaded"])
def test_a_policy_cannot_void_its_episode_through_a_named_host(parent, server, how):
    def answer(call: Handler) -> None:
        if how == "overloaded":
            call.reply(status=429 if len(server.heard) > 3 else 200)
        elif call.path == "/4":
            call.reply(b"half", length=8) if how == "cut short" else call.reply(status=429)
        else:
            echo(call)

    server.answer = answer
    parent.allow(["files.test"])
    parent.set_agent_acts()
    assert parent["m0"].exec(f"{GET} '{FILES}/[1-4]'").ok


@LOOKS_LIKE_AN_OUTAGE
def test_a_policy_cannot_void_its_episode_before_the_fleets_first_download(tmp_path):
    with in_own_fleet(tmp_path, "*.test=http://127.0.0.1:1", "outside_patience=1") as parent:
        parent.allow(["*.test"])
        parent.set_agent_acts()
        assert parent["m0"].exec(STATUS + "https://dead.test").stdout == "502"


def test_a_name_that_the_hosts_may_not_reach_is_a_failure_that_says_so(parent):
    with pytest.raises(coppice.OutsideUnavailable, match="--outside"):
        parent["m0"].exec(GET + "https://unreached.example")


def test_hosts_fetch_nothing_without_the_option(tmp_path, server):
    with LocalFleet("2GiB") as local, local.connect() as fleet:
        cluster = fleet.create(write_environment(tmp_path / "downloading", RULES), "stepped")
        with pytest.raises(coppice.OutsideUnavailable, match="--outside"):
            cluster["m0"].exec(GET + "https://a.wild.test")
        assert "Use --outside public" in local.run("up", "--outside", "*").stderr
    assert server.heard == []


def test_siblings_spend_their_budgets_of_downloads_alike(tmp_path, server):
    reach, env = [f"files.test={server.address}"], {"COPPICE_PLANT": "outside.small_budget"}
    with LocalFleet("2GiB", outside=reach, env=env) as local, local.connect() as fleet:
        parent = fleet.create(write_environment(tmp_path / "downloading", RULES), "stepped")
        group = parent.fork(2)
        command = f"{GET} -Z --parallel-immediate '{FILES}/[1-5]' | wc -c; {GET} {FILES}/6"
        for result in group.exec(command, "m0"):
            assert result.stdout.startswith("10\ncoppice: a cluster may have 3 downloads")
        assert len(set(group.digests())) == 1 and len(server.heard) == 5


def test_a_set_up_downloads_and_an_offline_cluster_replays_it(fleet, server, tmp_path, local):
    name = f"run-{uuid.uuid4().hex}"  # An earlier run with this seed may have cached the set-up.
    rules = f'allow = ["files.test"]\nrecording = "{name}"\n'
    set_up = f'setup = ["curl -sSf {FILES}/tool -o /opt/tool || true"]'
    environment = write_environment(tmp_path / "online", rules, set_up)
    server.answer = lambda call: call.reply(status=503)
    with pytest.raises(coppice.OutsideUnavailable, match="/tool"):
        fleet.create(environment)
    server.answer = echo
    assert fleet.create(environment, "stepped")["m1"].read("/opt/tool") == b"/tool"

    server.heard.clear()
    local.down()
    local.up()
    offline = fleet.create(write_environment(tmp_path / "off", rules + "offline = true"), "stepped")
    assert offline["m0"].exec(f"{GET} {FILES}/tool").stdout == "/tool"
    with pytest.raises(coppice.OutsideUnavailable, match="offline"):
        offline["m0"].exec(f"{GET} {FILES}/other")
    assert local.json("recordings") == [{"name": name, "answer_count": 1, "body_bytes": 5}]
    local.json("recordings", "remove", name)
    with pytest.raises(coppice.OutsideUnavailable, match="offline"):
        offline["m0"].exec(f"{GET} {FILES}/tool")
    assert server.heard == []


def test_a_mirror_over_tls_needs_a_trusted_certificate_for_its_name(tmp_path):
    key, certificate = tmp_path / "key", tmp_path / "certificate"
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a"
    more = f" -addext subjectAltName=IP:127.0.0.1 -keyout {key} -out {certificate}"
    subprocess.run((make + more).split(), check=True, capture_output=True)
    with WebServer(echo, (certificate, key)) as server:
        misnamed = server.address.replace("127.0.0.1", "localhost")
        reach = [f"files.test={server.address}", f"cdn.test={misnamed}"]
        env = {"SSL_CERT_FILE": str(certificate), "COPPICE_TIMINGS": "outside_patience=1"}
        with LocalFleet("2GiB", outside=reach, env=env) as local, local.connect() as fleet:
            m0 = fleet.create(write_environment(tmp_path / "downloading", RULES), "stepped")["m0"]
            assert m0.exec(f"{GET} {FILES}/a").stdout == "/a"
            with pytest.raises(coppice.OutsideUnavailable, match="certificate verify failed"):
                m0.exec(GET + "https://cdn.test/a")
