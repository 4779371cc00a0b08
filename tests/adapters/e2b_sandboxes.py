"""E2B's SDK with sandboxes of `minimal`."""

import asyncio
import http.client
import io
import json
import random
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import e2b
import pytest
from e2b import AsyncSandbox, Sandbox
from e2b_gateway import KEY, LONG_S, ask, run, serving

import coppice

sys.path.append(str(Path(__file__).parents[1]))
from waiting import eventually  # noqa: E402

TEMPLATE = "--template=base=minimal"
SERVER = r"""perl -MIO::Socket::INET -e '$| = 1;
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 4) or die; print "up";
    while ($peer = $listener->accept) {
        $first = <$peer>; 1 while <$peer> ne "\r\n"; print $peer "HTTP/1.0 200 OK\r\n\r\n$first" ;
        close $peer }'"""


@pytest.fixture(scope="module")
def to():
    with serving(TEMPLATE) as options:
        yield options


@pytest.fixture(scope="module")
def fleet():
    with coppice.connect() as fleet:
        yield fleet


@pytest.fixture
def box(to):
    with Sandbox.create(timeout=LONG_S, envs={"A": "it's $A"}, **to) as box:
        yield box


def test_a_command_has_its_user_folder_variables_and_exit_code(box):
    script = 'echo "$A $B $(id -un) $PWD $HOME"'
    assert run(box, script) == "it's $A  root /root /root\n"
    said = run(box, script, envs={"B": "2"}, user="daemon", cwd="/tmp")
    assert said == "it's $A 2 daemon /tmp /usr/sbin\n"
    with pytest.raises(e2b.CommandExitException) as raised:
        run(box, "cat; echo out; echo no >&2; exit 3")
    assert (raised.value.exit_code, raised.value.stdout, raised.value.stderr) == (
        3,
        "out\n",
        "no\n",
    )
    for options, cause in ({"user": "absent"}, "absent"), ({"cwd": "/absent"}, "/absent"):
        with pytest.raises(e2b.InvalidArgumentException, match=cause):
            run(box, "true", **options)
    assert run(box, "yes é | head -c 6000000") == "é\n" * 2_000_000


def test_a_command_is_found_again_and_takes_input(box):
    started = run(box, "read word; echo $word $$; cat", background=True, stdin=True)
    started.disconnect()
    again = box.commands.connect(started.pid, timeout=LONG_S)
    again.send_stdin("hello\n")
    again.close_stdin()
    assert again.wait().stdout == f"hello {started.pid}\n"


def test_a_command_that_nobody_follows_runs_on_and_keeps_its_latest_output(box, to):
    """The SDK closes a connection only some time after `disconnect`, so this opens its own."""
    script = "read _; head -c 9000000 /dev/zero; echo last; touch /tmp/done; exit 4"
    body = json.dumps({"process": {"cmd": "sh", "args": ["-c", script]}, "stdin": True})
    headers = {"E2b-Sandbox-Id": box.sandbox_id, "X-Access-Token": box._envd_access_token}
    with closing(http.client.HTTPConnection(to["api_url"].removeprefix("http://"))) as connection:
        connection.request("POST", "/process.Process/Start", body, headers)
        with connection.getresponse() as response:
            first = response.read(int.from_bytes(response.read(5), "big"))
    box.commands.send_stdin(pid := json.loads(first)["event"]["start"]["pid"], "\n")
    eventually(lambda: box.files.exists("/tmp/done"), "it has printed all")
    with pytest.raises(e2b.CommandExitException) as raised:
        box.commands.connect(pid, timeout=LONG_S).wait()
    assert raised.value.exit_code == 4 and raised.value.stdout.endswith("\0last\n")


def test_a_command_is_killed_when_asked_or_out_of_time(box):
    started = run(box, "sleep 9999", background=True)
    assert started.kill()
    with pytest.raises(e2b.CommandExitException, match="137"):
        started.wait()
    assert not started.kill()
    with pytest.raises(e2b.TimeoutException):
        run(box, "sleep 9998", timeout=2)
    eventually(lambda: run(box, "pgrep -cx sleep; true") == "0\n", "it has been killed")


def test_files_come_back_whole_and_belong_to_their_user(box):
    data, odd = random.Random(1).randbytes(5_000_001), '/tmp/a "b" $c\\d é'
    assert box.files.write("note", "text").path == "/root/note"
    assert box.files.read("~/note") == "text"
    box.files.write("/srv/new/deep/stream", io.BytesIO(data), user="daemon", gzip=True)
    box.files.write_files([{"path": odd, "data": data}, {"path": "/tmp/empty", "data": ""}])
    for path, due in ("/srv/new/deep/stream", data), (odd, data), ("/tmp/empty", b""):
        assert box.files.read(path, format="bytes") == due
    assert run(box, "cd /srv; stat -c %U . new new/deep/*").split() == ["root", "daemon", "daemon"]
    info = box.files.get_info(odd)
    assert (info.path, info.size, info.type) == (odd, len(data), e2b.FileType.FILE)
    assert [box.files.make_dir("/a/b") for _ in range(2)] == [True, False]
    box.files.remove("/a")
    assert not box.files.exists("/a")
    with pytest.raises(e2b.FileNotFoundException):
        box.files.read("/absent")
    with pytest.raises(e2b.InvalidArgumentException, match="folder"):
        box.files.write("/tmp", "")
    with pytest.raises(e2b.SandboxException, match="No space"):
        box.files.write("/dev/full", data)


def test_a_user_writes_over_its_own_file_in_tmp(box):
    for text in "first", "second":
        box.files.write("/tmp/answer", text, user="daemon")
    assert run(box, "cat /tmp/answer; stat -c %U /tmp/answer") == "seconddaemon\n"


def test_files_that_are_written_together_keep_their_names(box):
    names = ["/srv/a\tb", "/srv/c\nd"]
    box.files.write_files([{"path": name, "data": name} for name in names])
    assert [box.files.read(name) for name in names] == names


def test_a_command_gets_variables_of_any_name(box):
    given = dict.fromkeys(["discovery.type", "MY-FLAG", "USER"], "it's given")
    said = run(box, "env", envs=given | {"OPTIND": "abc"}).splitlines()
    assert {f"{name}={value}" for name, value in given.items()} <= set(said)


def test_a_read_that_fails_midway_gives_no_part_of_the_file(box):
    box.files.write("/usr/sbin/cat", "#!/bin/sh\necho half; exit 1")
    run(box, "chmod +x /usr/sbin/cat")
    with pytest.raises(
        Exception
    ):  # Which one depends on where the SDK meets the broken connection.
        box.files.read("/etc/passwd")
    assert box.is_running()


def test_a_paused_sandbox_is_kept_and_goes_on_and_its_forks_are_apart(box, to, fleet):
    started = run(box, "cat", background=True, stdin=True)
    assert [box.pause(), box.pause(), box.is_running()] == [True, False, False]
    assert fleet.get(box.sandbox_id)._record.expires_us == 0
    with pytest.raises(e2b.SandboxException, match="paused"):
        box.set_timeout(1)
    with pytest.raises(e2b.SandboxException, match="resumes it"):
        run(box, "true")
    resumed = Sandbox.connect(box.sandbox_id, timeout=LONG_S, **to)
    assert fleet.get(box.sandbox_id)._record.expires_us > 0
    started.send_stdin("later")
    started.close_stdin()
    assert started.wait().stdout == "later"

    resumed.files.write("/note", "parent")
    first, second = resumed.fork(count=2, timeout=LONG_S)
    first.files.write("/note", "first")
    assert [run(each, "cat /note; echo $A") for each in (first, second)] == [
        *("firstit's $A\n", "parentit's $A\n")
    ]
    assert [first.kill(), first.kill(), second.kill()] == [True, False, True]


def test_a_sandbox_that_ends_gives_its_command_no_exit_code(box, to):
    started = run(box, "sleep 9999", background=True)
    box.set_timeout(1)
    with pytest.raises(e2b.SandboxNotRunningException):
        started.wait()
    assert not box.is_running()
    with pytest.raises(e2b.SandboxNotFoundException):
        Sandbox.connect(box.sandbox_id, **to)


def test_a_port_is_reached_only_by_its_own_address(box):
    assert next(iter(run(box, SERVER, background=True)))[0] == "up"
    host = box.get_host(8000)
    assert ask(host, "GET", "/page", host=host) == (200, "GET /page HTTP/1.1\r\n")
    name, token, rest = host.split(".")
    for wrong in f"{name}.{token[::-1]}.{rest}", f"{name}.{rest}", f"{name}x.{token}.{rest}":
        assert ask(host, "GET", "/", host=wrong)[0] == 403


def test_a_key_or_token_opens_only_what_it_is_for(box, to, fleet):
    with pytest.raises(e2b.AuthenticationException):
        Sandbox.create(**{**to, "api_key": KEY[:-1]})
    url, id = to["api_url"], box.sandbox_id
    assert ask(url, "DELETE", f"/sandboxes/{id}")[0] == 401
    with Sandbox.create(timeout=LONG_S, **to) as other:
        tokens = "", other._envd_access_token, box._envd_access_token
    read = url, "GET", "/files?path=/etc/hostname"
    assert [ask(*read, e2b_sandbox_id=id, x_access_token=each)[0] for each in tokens] == [
        401,
        401,
        200,
    ]
    with fleet.create("minimal", "stepped") as stranger:
        assert not Sandbox.kill(stranger.id, **to) and fleet.get(stranger.id)


def test_what_is_not_supported_is_refused_by_name(box, to, fleet):
    before = fleet.list()
    for options, cause in [
        ({"template": "absent"}, "--template absent=ENV"),
        ({"lifecycle": {"on_timeout": "pause"}}, "autoPause"),
        ({"network": {"deny_out": ["10.0.0.0/8"]}}, "deny_out"),
        ({"metadata": {"image": 'a"\nb'}}, "not the name of an image"),
        ({"timeout": -1}, "timeout"),
    ]:
        with pytest.raises(e2b.SandboxException, match=cause):
            Sandbox.create(**options, **to)
    with pytest.raises(e2b.SandboxException, match="does not support .*ListDir"):
        box.files.list("/")
    for body in "[", "[]", '{"templateID": 1}', '{"templateID": "base", "envVars": {"A": 1}}':
        assert ask(to["api_url"], "POST", "/sandboxes", body, x_api_key=KEY)[0] == 400
    assert fleet.list() == before


def test_a_sandbox_and_its_commands_go_on_in_a_fork_and_after_a_restart(to, fleet):
    chatty = "until test -e /go; do sleep 0.1; done; head -c 9000000 /dev/zero; echo $A >/done"
    with serving(TEMPLATE) as first:
        parent = Sandbox.create(timeout=LONG_S, envs={"A": "kept"}, **first)
        (started := run(parent, f"{chatty}; echo end", background=True)).disconnect()
        [fork] = parent.fork(timeout=LONG_S)
        with fork:
            fork.files.write("/go", "")
            assert (
                fork.commands.connect(started.pid, timeout=LONG_S).wait().stdout.endswith("end\n")
            )
        eventually(lambda: "e2b-commands" in fleet.get(parent.sandbox_id).labels, "it is listed")
    with Sandbox.connect(parent.sandbox_id, **to) as box:
        assert run(box, "touch /go; until test -s /done; do sleep 0.1; done; echo $A") == "kept\n"


def test_the_loaders_variables_reach_only_the_sandboxs_programs(to):
    with Sandbox.create(timeout=LONG_S, envs={"LD_PRELOAD": "/absent.so"}, **to) as box:
        assert box.files.write("/a", "").path == box.files.get_info("/a").path == "/a"
        ran = box.commands.run("echo $LD_PRELOAD", shell=["sh", "-c"], timeout=LONG_S)
        assert (ran.stdout, ran.stderr.count("/absent.so")) == ("/absent.so\n", 1)


def test_the_administrators_gateway_leaves_a_users_clusters_alone(box, to, tmp_path):
    subprocess.run(["coppice", "user", "add", "ada", f"--out={tmp_path}/ada"], check=True)
    labels = {"e2b-template": "hers", "e2b-sandbox-of": "base"}
    with coppice.connect(tmp_path / "ada") as ada:
        with ada.create("minimal", "stepped", labels=labels) as hers:
            assert not e2b.Template.delete("hers", **to) and not Sandbox.kill(hers.id, **to)
            assert [*ada.list()] == [hers]


def test_many_at_once_under_asyncio_each_have_their_own_randomness(to, fleet):
    async def draw() -> str:
        async with await AsyncSandbox.create(timeout=LONG_S, **to) as box:
            return (
                await box.commands.run("cat /proc/sys/kernel/random/uuid", timeout=LONG_S)
            ).stdout

    async def main() -> list[str]:
        return await asyncio.gather(*(draw() for _ in range(4)))

    fleet.list().prune()  # The template's cluster is made again.
    assert len(set(asyncio.run(main()))) == 4 and len(fleet.list()) == 1
