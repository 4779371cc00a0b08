"""`diff --files` tells of every file as it is now, and takes little of its host's memory."""

from collections.abc import Iterator
from pathlib import Path

import pytest

import coppice
from coppice.local import LocalFleet

EPOCH_S = 1893456000  # The date in its environment.lock.

# It lists the real files, and then so many empty records more.
PADDED_FIND = r"""#!/bin/sh
/usr/bin/find "$@"
case "$*" in *%l*) seq {} | sed 's,^,O  ./,' | tr '\n' '\0' ;; esac
"""


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="2GiB", threads=4) as local:
        yield local


@pytest.fixture
def parent(fleet) -> coppice.Cluster:
    return fleet.create(Path(__file__).parent / "audit/pair", "stepped")


def in_home(diff: coppice.Diff) -> set[str]:
    return {path.removeprefix("m0:/root/") for path in diff.files if path.startswith("m0:/root/")}


def test_it_tells_of_the_present_and_of_every_kind_of_file(parent):
    before = "set -e; mkdir data; echo 0 >data/covered; ln -s /etc/hosts owned; ln -s owned alike"
    parent["m0"].exec(before).check()
    left, right = pair = parent.fork(2)
    for n, each in enumerate(pair, 1):
        script = f"""set -e; chown -h {n} owned; mknod device c 1 {n}; ln -s 'a  ./{n}' spaced
            echo {n} >data/covered; mount -t tmpfs none data; echo {n} >state; echo 0 >same
            setsid sh -c 'sleep 0.04; echo 9 >state; echo {n} >same' >/dev/null 2>&1 &"""
        each["m0"].exec(script).check()
    diff = left.diff(right, files=True)
    assert in_home(diff) == {"owned", "device", "spaced", "data/covered", "state"}
    assert not diff.caveats


def test_it_says_what_it_could_not_hold_still_or_uncover(parent):
    parent["m0"].write("/usr/local/bin/mount", "#!/bin/sh\nsleep 1; echo >/root/late; false", 0o755)
    left, right = parent.fork(2)
    left["m0"].exec("touch file").check()
    diff = left.diff(right, files=True)
    assert in_home(diff) == {"file"}
    covered, late = diff.caveats
    assert "below its mounts" in covered and "/root/late" in late and "written meanwhile" in late


def test_it_says_so_if_a_file_was_removed_before_it_could_look(parent):
    late = '#!/bin/sh\nsleep 1; rm -f /root/gone; exec /usr/bin/mount "$@"'
    parent["m0"].write("/usr/local/bin/mount", late, 0o755)
    left, right = parent.fork(2)
    left["m0"].exec("touch gone").check()
    [caveat] = left.diff(right, files=True).caveats
    assert "such as /root," in caveat


@pytest.mark.parametrize("setting", ["1 hour ago", "1 hour"])
def test_it_says_so_though_the_guests_clock_has_been_set(parent, setting):
    late = '#!/bin/sh\nsleep 1; rm -f /root/gone; exec /usr/bin/mount "$@"'
    parent["m0"].write("/usr/local/bin/mount", late, 0o755)
    parent["m0"].exec(["date", "-s", setting]).check()
    left, right = parent.fork(2)
    left["m0"].exec("touch gone").check()
    diff = left.diff(right, files=True)
    assert diff.caveats or "gone" in in_home(diff)


@pytest.mark.parametrize("setting", ["1 minute ago", "1 minute"])
def test_a_clock_that_has_been_set_puts_no_file_in_doubt(parent, setting):
    parent["m0"].exec(f"touch earlier; date -s '{setting}'").check()
    left, right = parent.fork(2)
    left["m0"].exec("touch file").check()
    diff = left.diff(right, files=True)
    assert (in_home(diff), list(diff.caveats)) == ({"file"}, [])


def test_a_write_within_a_millisecond_after_the_cut_is_left_out_or_noted(parent):
    for delay_s in "0.1", "0.101", "0.102", "0.103":  # The clock may tick between cut and write.
        writer = f"exec &>/run/then; read -t {delay_s} <> <(:); t=$EPOCHREALTIME; : >late; echo $t"
        [left] = parent.fork(1)
        left["m0"].exec(["setsid", "-f", "chrt", "-f", "1", "bash", "-c", writer]).check()
        [ahead] = left.fork(1)
        ahead.advance(1)
        written_s = float(ahead["m0"].read("/run/then")) - EPOCH_S
        left.advance((int(written_s * 1e3) * 10**6 - left.status().moment.instant_ns) / 1e9)
        diff = left.diff(parent, files=True)
        assert diff.caveats or "late" not in in_home(diff)


def test_a_long_listing_is_compared_and_an_endless_one_takes_little_memory(fleet, parent):
    parent["m0"].write("/usr/local/bin/find", PADDED_FIND.format(300_000), 0o755)
    parent["m1"].write("/usr/local/bin/find", PADDED_FIND.format(2_000_000), 0o755)
    left, right = parent.fork(2)
    left.exec("touch file")
    diff = left.diff(right, files=True)
    assert in_home(diff) == {"file"}
    assert list(diff.caveats) == ["the files of m1 could not be listed: there are too many"]
    status = Path(f"/proc/{fleet.hosts()[0].pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 768 << 10
