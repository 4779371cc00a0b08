"""An import, an upload or a stalled reader hurts nobody but its own client."""

import os
import re
import select
import stat
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from outages import pid_of
from waiting import eventually

import coppice
from coppice.local import PROGRAM, LocalFleet


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def test_counters_that_would_overflow_are_refused(fleet, tmp_path):
    export = fleet.create("minimal", clock="stepped").export(tmp_path / "export")
    state, agent = (export / "cluster.state").read_bytes(), (export / "m0/agent").read_bytes()

    # Of two values of a protobuf field, the later counts. This one is `commands_started`.
    (export / "m0/agent").write_bytes(agent + bytes([2 << 3]) + varint((1 << 64) - 1))
    with pytest.raises(coppice.InvalidRequest, match="m0/agent"):
        fleet.import_(export, "stepped")
    (export / "m0/agent").write_bytes(agent)

    # `console_offset` goes at the end of the first member, whose fields begin with its name.
    start = state.index(b"\x0a\x02m0")
    header = re.search(rb"\x1a([\x80-\xff]*[\x00-\x7f])$", state[:start])
    assert header is not None
    size = sum((byte & 127) << 7 * i for i, byte in enumerate(header[1]))
    member = state[start : start + size] + bytes([6 << 3]) + varint(1 << 63)
    (export / "cluster.state").write_bytes(
        state[: header.start(1)] + varint(len(member)) + member + state[start + size :]
    )
    with pytest.raises(coppice.InvalidRequest, match="cluster.state"):
        fleet.import_(export, "stepped")


def test_an_import_of_sparse_files_stays_within_the_budget(tmp_path):
    for name in "cluster.state", "a", "b":
        with open(tmp_path / name, "wb") as file:
            file.truncate((1 << 30) - 1)
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        with pytest.raises(coppice.BudgetExceeded, match="a quarter of the host's budget"):
            fleet.import_(tmp_path)
        status = Path(f"/proc/{pid_of(local, 'h0')}/status").read_text()
    assert int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) < 512 << 10


def test_an_upload_leaves_the_disks_reserve(tmp_path):
    """etcd may be on the same disk, and dies if that fills."""
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this kernel allows no mount namespace")
    disk_bytes, reserve_bytes = 256 << 20, 32 << 20
    with LocalFleet("1GiB", threads=1) as local:
        local.down()
        script = f'mount -t tmpfs -o size={disk_bytes} small "$0" && exec "$1" up --memory=1GiB'
        subprocess.run(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
            + [f"{local.dir}/hosts/h0", str(PROGRAM)],
            env={**os.environ, "COPPICE_DIR": str(local.dir)},
            check=True,
        )
        with local.connect() as fleet:
            # It would fit, but only in the reserve.
            space = os.statvfs(f"/proc/{pid_of(local, 'h0')}/root{local.dir}/hosts/h0")
            size = space.f_bavail * space.f_frsize - reserve_bytes // 2
            (tmp_path / "data").write_bytes(b"x" * size)
            (tmp_path / "environment.toml").write_text("machines = 1\n")
            with pytest.raises(coppice.DiskFull, match="receive data"):
                fleet.create(tmp_path)


def test_a_huge_file_is_not_hashed_once_its_client_has_gone(tmp_path):
    with open(tmp_path / "hole", "wb") as file:
        file.truncate(1 << 40)
    (tmp_path / "environment.toml").write_text('[[files]]\nfrom = "hole"\nto = "/hole"\n')
    with LocalFleet("1GiB", threads=1) as local:
        descriptors = Path(f"/proc/{pid_of(local, 'h0')}/fd")

        def reads_it() -> bool:
            with suppress(OSError):
                return any(
                    each.readlink().name == "hole" and not each.lstat().st_mode & stat.S_IWUSR
                    for each in descriptors.iterdir()
                )
            return False

        with subprocess.Popen([PROGRAM, "create", f"--dir={local.dir}", tmp_path]) as client:
            try:
                eventually(reads_it, "the host hashes the file")
            finally:
                client.kill()
        eventually(lambda: not any(local.dir.glob("hosts/h0/uploads/*")), "it has given up", 60)


def test_a_folder_is_not_cut_short_at_a_name_that_is_not_utf8(local, tmp_path):
    (tmp_path / "environment.toml").write_text('[[files]]\nfrom = "files"\nto = "/files"\n')
    (tmp_path / "files").mkdir()
    for name in b"a", b"caf\xe9", b"z":
        (tmp_path / "files" / os.fsdecode(name)).touch()
    words = [PROGRAM, "create", f"--dir={local.dir}", tmp_path]
    ended = subprocess.run(words, capture_output=True, timeout=300)
    assert ended.returncode != 0
    assert re.search(rb"files/caf.*must be UTF-8", ended.stderr)


def test_a_name_that_is_not_utf8_is_refused_in_plain_words(local, fleet, tmp_path):
    odd = tmp_path / os.fsdecode(b"caf\xe9")
    odd.touch()
    (tmp_path / "environment.toml").touch()
    cluster = fleet.create("minimal", clock="stepped")
    machine = cluster["m0"]
    for words in (
        ["cp", odd, f"{cluster.id}:m0:/root"],
        ["cp", f"{cluster.id}:m0:/{odd.name}", tmp_path],
        ["exec", cluster.id, "m0", "ls", odd.name],
    ):
        command = [PROGRAM, words[0], f"--dir={local.dir}", *words[1:]]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert ended.returncode != 0
        assert re.fullmatch(r"coppice: '\S*caf\\xe9' is not UTF-8.*\n", ended.stderr)
    for call in (
        lambda: machine.upload(odd, f"/root/{odd.name}"),
        lambda: machine.download(odd.name, tmp_path / "copy"),
        lambda: machine.exec(["ls", odd.name]),
        lambda: machine.exec("true", env={"FILE": odd.name}),
        lambda: fleet.create(tmp_path),
    ):
        with pytest.raises(coppice.InvalidRequest, match="caf.*is not UTF-8"):
            call()
    machine.upload(tmp_path, "/root/folder")
    assert machine.exec("ls /root/folder/caf*").ok


def test_other_users_cannot_read_the_store(local):
    assert (local.dir / "hosts/h0/store").stat().st_mode & 0o077 == 0


def test_stalled_readers_do_not_block_other_captures(local, fleet, tmp_path):
    busy = fleet.create("minimal", clock="stepped")
    busy["m0"].exec("ping -qf -c 400 -s 60000 m1").check()
    quiet = fleet.create("minimal", clock="stepped")
    words = [str(PROGRAM), "capture", f"--dir={local.dir}", busy.id, "-"]
    with ExitStack() as stack:
        readers = []
        for _ in range(8):
            readers.append(stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE)))
            stack.callback(readers[-1].kill)
        assert all(select.select([each.stdout], [], [], 120)[0] for each in readers)
        other = [PROGRAM, "capture", f"--dir={local.dir}", quiet.id, tmp_path / "quiet.pcap"]
        subprocess.run(other, check=True, timeout=150)

        # The one that was cut off gets all its bytes in the end, or an error.
        whole = subprocess.check_output(words)
        for each in readers:
            assert each.stdout is not None
            assert each.stdout.read() == whole or each.wait() != 0
