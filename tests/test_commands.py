"""Commands, files and ports inside machines, from threads and from asyncio."""

import asyncio
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from waiting import eventually

import coppice

# Debian's essential packages include Perl, so even `minimal` can serve a port.
SHOUTING_SERVER = r"""perl -MIO::Socket::INET -e '
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 16) or die;
    exit if fork;
    while ($peer = $listener->accept) { next if fork; print $peer uc while <$peer>; exit }
    continue { close $peer }'"""


@pytest.fixture
def machine(base) -> coppice.Machine:
    return base["m1"]


def test_a_result_has_the_exit_code_and_both_outputs(machine):
    result = machine.exec("id -u; printf 'é\\377' >&2; exit 3")
    assert (result.exit_code, result.stdout, result.stderr_bytes) == (3, "0\n", b"\xc3\xa9\xff")
    with pytest.raises(coppice.TaskFailed, match="exited with 3"):
        result.check()
    assert machine.exec("kill -TERM $$").exit_code == 128 + signal.SIGTERM
    assert machine.exec(["no-such-program"]).exit_code == 127


def test_arguments_input_environment_and_folder(machine):
    assert machine.exec(["echo", "$HOME; 'a  b'"]).stdout == "$HOME; 'a  b'\n"
    assert machine.exec("echo $WORD; pwd", env={"WORD": "hi"}, cwd="/etc").stdout == "hi\n/etc\n"
    assert machine.exec("cat").stdout == ""
    data = os.urandom(3 << 20)
    assert machine.exec("cat", stdin=data).stdout_bytes == data


def test_a_command_runs_as_another_user(base):
    [copy] = group = base.fork(1)
    machine = copy["m0"]
    machine.exec(
        "echo ann:x:1234:1234::/home/ann:/bin/sh >>/etc/passwd; mkdir -p ~ann/in; "
        "sed -i '/^adm:/s/$/ann/; $a ann:x:1234:' /etc/group"
    ).check()
    ann = "uid=1234(ann) gid=1234(ann) groups=1234(ann),4(adm)\n"
    for user in "ann", 1234, "1234":
        assert machine.exec(["id"], user=user).stdout == ann
    assert group.exec("id", "m0", user="ann")[0].stdout == ann
    assert group.exec_each(["id"], "m0", user="ann")[0].stdout == ann
    assert machine.exec("id -G", user="ann:mail").stdout == "8\n"
    assert machine.exec("id; pwd", user=4321).stdout == "uid=4321 gid=4321 groups=4321\n/\n"
    assert machine.exec("id -u", user=0).stdout == "0\n"

    def said(command, **options):
        return machine.exec(command, user="ann", **options).check().stdout

    assert said("echo $HOME $USER $LOGNAME $PWD >/dev/stdout") == "/home/ann ann ann /home/ann\n"
    assert said("pwd; cat", cwd="in", stdin="typed") == "/home/ann/in\ntyped"
    variables = {"HOME": "/x", "a.b": "c=é", "LANG": "xx_YY", "PERL5OPT": "-Mabsent"}
    assert said(["printenv", *variables], env=variables).split() == list(variables.values())
    shown = [each.detail for each in copy.history() if "printenv" in each.detail]
    assert shown == [
        f"(as ann) HOME=... LANG=... PERL5OPT=... a.b=... printenv {' '.join(variables)}"
    ]
    assert said(f"echo {'x' * 200_000} | wc -c") == "200001\n"
    assert said("grep CapPrm /proc/self/status").split() == ["CapPrm:", "0" * 16]
    assert "Permission denied" in machine.exec("cat /etc/shadow", user="ann").stderr
    on_terminal = machine.start("stat -c %U $(tty)", user="ann", terminal=(24, 80))
    assert on_terminal.wait().stdout == "ann\r\n"


@pytest.mark.parametrize(
    "program, options, code, reason",
    [
        ("true", {"user": "-bob"}, 126, "there is no user '-bob' on this machine"),
        ("true", {"user": 1 << 32}, 126, "there is no user '4294967296'"),
        ("true", {"user": "nobody:bobs"}, 126, "there is no group 'bobs'"),
        ("true", {"user": "nobody", "cwd": "/root"}, 126, "cannot enter /root: Permission denied"),
        ("/etc/passwd", {"user": "nobody"}, 126, "Permission denied"),
        ("absent", {"user": "nobody"}, 127, "No such file"),
    ],
)
def test_what_a_user_cannot_start_says_why(machine, program, options, code, reason):
    result = machine.exec([program], **options)
    assert result.exit_code == code and reason in result.stderr


def test_paths_and_numbers_will_do_for_strings(machine):
    machine.write(Path("/root/number"), "1")
    assert machine.read(Path("/root/number")) == b"1"
    assert machine.exec("cat number; echo $N", env={"N": 2}, cwd=Path("/root")).stdout == "12\n"


def test_a_machine_will_do_for_its_name(base, machine):
    assert base.machines == ["m0", "m1", "m2", "m3", "m4"]
    assert base.clock_ns()[machine] > 0
    [copy] = group = base.fork(1)
    assert group.exec("uname -n", machine=machine)[0].stdout == f"{machine}\n" == "m1\n"
    assert machine == base["m1"] != copy[machine]
    assert len({*base.machines, *copy.machines}) == 10


def test_a_timeout_kills_the_command(machine):
    result = machine.exec("echo early; sleep 1000", timeout=0.3)
    assert result.timed_out and not result.ok
    assert result.stdout == "early\n"
    assert not machine.exec("grep -sx sleep /proc/*/comm").stdout


def test_what_a_command_leaves_in_the_background_lives_on(machine):
    machine.exec("(sleep 0.2; echo late; touch /run/alive) &").check()
    eventually(lambda: machine.exec("test -e /run/alive").ok, "the background job has finished")


def test_many_threads_share_one_connection(base):
    def echo(number):
        return int(base[f"m{number % 5}"].exec(f"echo {number}").stdout)

    with ThreadPoolExecutor(32) as threads:
        assert list(threads.map(echo, range(300))) == list(range(300))


@pytest.mark.parametrize("size", [0, 5, 20 << 20])
def test_files(machine, size):
    data = os.urandom(size)
    machine.write("/root/new/folder/file", data, mode=0o640)
    assert machine.exec("stat -c '%a %s' /root/new/folder/file").stdout == f"640 {size}\n"
    assert machine.read("/root/new/folder/file") == data


def test_a_new_file_is_whole_or_absent_after_a_power_cycle(fleet):
    machine = fleet.create("minimal", "stepped")["m0"]
    machine.write("/root/file", "x" * 10_000)
    machine.exec("touch /root/other; sync /root/other").check()  # This commits the new name.
    machine.reboot()
    assert machine.read("/root/file") == b"x" * 10_000


def test_folders_go_up_and_come_down(machine, tmp_path):
    (tmp_path / "up/deep").mkdir(parents=True)
    (tmp_path / "up/deep/a b").write_text("one")
    (tmp_path / "up/run").write_text("#!/bin/sh\necho two")
    (tmp_path / "up/run").chmod(0o755)
    machine.upload(tmp_path / "up", "/root/there")
    assert machine.exec("/root/there/run").stdout == "two\n"
    machine.download("/root/there", tmp_path / "down")
    assert (tmp_path / "down/deep/a b").read_text() == "one"
    assert os.access(tmp_path / "down/run", os.X_OK)
    machine.download("/root/there/deep/a b", tmp_path / "single")
    assert (tmp_path / "single").read_text() == "one"


def test_a_process_answers_as_it_runs(machine):
    process = machine.start("while read line; do echo got $line; done; echo bye >&2")
    lines = process.lines()
    for word in "one", "two":
        process.write(f"{word}\n")
        assert next(lines) == f"got {word}"
    result = process.wait()
    assert (result.exit_code, result.stderr) == (0, "bye\n")


def test_a_process_takes_signals_and_a_terminal(machine):
    process = machine.start("stty size; exec sleep 1000", terminal=(30, 100))
    assert next(process.lines()).strip() == "30 100"
    process.kill(signal.SIGTERM)
    assert process.wait().exit_code == 128 + signal.SIGTERM


def test_an_exchange_with_a_port_is_the_same_in_every_sibling(fleet):
    parent = fleet.create("minimal", clock="stepped")
    parent["m0"].exec(SHOUTING_SERVER).check()
    group = parent.fork(2)
    assert [each["m0"].exchange(8000, "hello\n").stdout for each in group] == ["HELLO\n"] * 2
    assert len(set(group.digests())) == 1


def test_a_file_is_read_on_every_machine_at_once(base):
    base.exec("hostname > /run/name")
    base["m3"].exec("rm /run/name").check()
    results = base.read("/run/name")
    assert [each.stdout for each in results] == ["m0\n", "m1\n", "m2\n", "", "m4\n"]
    assert isinstance(results[3].error, coppice.NotFound)


def test_a_forwarded_port_carries_connections_both_ways(machine):
    machine.exec(SHOUTING_SERVER).check()

    def shout(text):
        with socket.create_connection(("127.0.0.1", forward.port)) as peer:
            peer.sendall(text)
            peer.shutdown(socket.SHUT_WR)
            return peer.makefile("rb").read()

    texts = [b"line %d\n" % number * 5000 for number in range(4)]
    with machine.forward(8000) as forward, ThreadPoolExecutor() as threads:
        assert list(threads.map(shout, texts)) == [text.upper() for text in texts]
        left_open = socket.create_connection(("127.0.0.1", forward.port))
        left_open.sendall(b"hello\n")
        assert left_open.recv(100) == b"HELLO\n"
    with pytest.raises(ConnectionResetError):  # The guest had not ended its answer.
        left_open.recv(100)


def test_a_machine_that_goes_down_says_so_and_spares_the_others(base):
    with pytest.raises(coppice.MachineDown):
        base["m4"].exec("echo o > /proc/sysrq-trigger; sleep 10")
    assert base.status().states["m4"] == "powered off"
    assert "ower" in base["m4"].console()
    *others, down = base.exec("true")
    assert all(result.ok for result in others)
    assert isinstance(down.error, coppice.MachineDown)


def test_asyncio_has_the_same_calls(local, fleet):
    async def rollout(copy: coppice.aio.Cluster) -> bytes:
        await copy["m0"].write("/run/name", copy.id)
        async with await copy["m0"].start("cat /run/name") as process:
            assert [line async for line in process.lines()] == [copy.id]
        async with copy["m0"].forward(8000) as forward:
            reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
            writer.write(b"hello\n")
            return await reader.readline()

    async def step():
        async with coppice.aio.connect(local.dir) as fleet:
            base = await fleet.create("minimal")
            await base["m0"].exec(SHOUTING_SERVER)
            group = await base.fork(4)
            assert await asyncio.gather(*map(rollout, group)) == [b"HELLO\n"] * 4
            await group.keep(group[:1])
            with pytest.raises(coppice.NotFound):
                await group[1].exec("true")

    asyncio.run(step())
    assert len(fleet.list()) == 2


def test_a_client_carries_on_across_a_clean_restart(local, fleet, machine):
    process = machine.start("cat")
    process.write("before\n")
    lines = process.lines()
    assert next(lines) == "before"
    machine.exec("echo kept > /dev/shm/note")
    local.down()
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(machine.read, "/dev/shm/note")
        local.up()
        assert waiting.result() == b"kept\n"
    process.write("after\n")
    assert next(lines) == "after"


def test_a_started_process_moves_a_stepped_clock_only_while_it_is_read(base):
    def clocks_after_each_line(copy):
        with copy["m0"].start("while sleep 1; do echo tick; done") as process:
            lines, clocks = process.lines(), [copy.clock_ns()["m0"]]
            for _ in range(3):
                assert next(lines) == "tick"
                time.sleep(0.2)
                clocks.append(copy.clock_ns()["m0"])
        return clocks

    first, second = map(clocks_after_each_line, base.fork(2, clock="stepped"))
    assert first == second
    assert [round((clock - first[0]) / 1e9) for clock in first] == [0, 1, 2, 3]
