"""Understanding a rollout: its history, forks and captures of its past, and diffs."""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from decimal import Decimal
from pathlib import Path

import pytest
from system_calls import numbered

import coppice
from coppice.local import LocalFleet

LEDGER = "cat /proc/sys/kernel/random/uuid >> /root/ledger; cat /root/ledger"


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def checkpoint(local: LocalFleet, fleet: coppice.Fleet) -> None:
    """Stopping takes one of everything, and a check collects what they replace."""
    local.down()
    local.up()
    assert fleet.check().problems == []


def seconds(cluster: coppice.Cluster) -> float:
    return cluster.status().moment.seconds


def tshark(pcap: Path, wanted: str, *fields: str) -> list[list[str]]:
    command = ["tshark", "-n", "-r", str(pcap), "-Y", wanted, "-T", "fields"]
    command += [word for field in fields for word in ("-e", field)]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [line.split("\t") for line in lines.splitlines()]


def test_history_lists_inputs_through_a_pruned_ancestor(local, cluster, rng):
    cluster["m0"].exec("echo 'one' > /root/note", env={"TOKEN": "secret"})
    cluster.partition(["m0", "m1"], "m2")
    [child] = cluster.fork(1, reseed=True)
    cluster["m0"].exec("not in the child")
    cluster.prune()
    child["m1"].write("/root/big", rng.randbytes(1 << 20))
    child["m2"].exec(["printf", "a b"], stdin="hi\n")
    child.drop("m3", "m4", rate=0.25, one_way=True)
    child.heal()
    child["m4"].crash()
    child.advance(1.5)

    history = child.history()
    assert [(each.machine, each.kind, each.detail) for each in history] == [
        ("m0", "exec", "TOKEN=... echo 'one' > /root/note"),
        (None, "partition", "m0,m1 <-> m2"),
        (None, "reseed", ""),
        ("m1", "write", "/root/big < 1 MiB"),
        ("m2", "exec", "printf 'a b' < 3 B"),
        (None, "drop", "25% of m3 -> m4"),
        (None, "heal", "every link"),
        ("m4", "crash", ""),
        (None, "advance", "1.5 s"),
    ]
    assert [each.cluster_id for each in history] == [cluster.id] * 2 + [child.id] * 7
    assert (history.forgotten, history.earliest) == (0, history[2].moment)
    assert history.now == child.status().moment
    assert [each["kind"] for each in local.json("history", child.id, "-n", 2)] == [
        "crash",
        "advance",
    ]
    assert "m0,m1 <-> m2" in local.run("history", child.id).stdout


def test_a_long_history_comes_whole(local, fleet, cluster):
    for _ in range(1050):
        cluster.heal()
    counts = [each.moment.input_count for each in cluster.history()]
    assert counts == list(range(counts[0], counts[0] + 1050))
    assert len(local.json("history", cluster.id)) == 1050


@pytest.mark.parametrize("clock", ["stepped", "live"])
def test_a_fork_of_the_past_is_the_fork_that_was_taken_then(local, fleet, clock):
    """Those forks are pruned, so that the replay knows nothing of where they were."""
    cluster = fleet.create("minimal", clock=clock)
    cluster.delay("m0", seconds=0.01)
    cluster["m0"].exec("ping -i 0.002 m1 >/dev/null &").check()
    taken = []
    for _ in range(3):
        cluster["m2"].exec(LEDGER).check()
        group = cluster.fork(1, paused=True)
        taken.append((group.cut.moment, group[0].digest()))
        group.prune()
    cluster["m2"].exec(LEDGER).check()
    cluster.pause()
    checkpoint(local, fleet)

    for moment, digest in taken:
        group = cluster.fork(2, paused=True, at=moment.seconds)
        assert (group.cut.moment, group.digests()) == (moment, [digest] * 2)
    at = Decimal(taken[1][0].instant_ns).scaleb(-9)
    [copy] = local.json("fork", cluster.id, "--at", f"{at:f}", "--paused")
    cluster.prune()
    assert fleet.check().problems == []
    local.json("down", "--force")
    local.up()
    assert fleet.get(copy["id"]).digest() == taken[1][1]


def test_a_moment_just_before_a_checkpoint_at_the_same_instant(local, fleet, cluster):
    moment, digest = cluster.status().moment, cluster.digest()
    cluster.partition("m0")
    checkpoint(local, fleet)
    assert cluster.fork(1, paused=True, at=moment).digests() == [digest]


def test_any_instant_will_do_and_an_input_can_be_undone(cluster, rng):
    first = cluster["m0"].exec(LEDGER).check().stdout
    began = cluster.status().moment
    ended_ns = cluster["m0"].exec("head -c 200000 /dev/zero; rm /root/ledger").ended_ns
    digest = cluster.digest()

    # The last of these is in a window that has outputs, where no cut can be taken.
    for at_ns in [rng.randrange(began.instant_ns, ended_ns) for _ in range(5)] + [ended_ns - 1]:
        group = cluster.fork(1, paused=True, at=at_ns / 1e9)
        assert 0 <= group.cut.moment.instant_ns - at_ns < 200_000
        group.advance((ended_ns - group.cut.moment.instant_ns) / 1e9)
        assert group.digests() == [digest]
    [undone] = cluster.fork(1, at=cluster.history()[-1].moment)
    assert undone["m0"].read("/root/ledger").decode() == first


def test_what_is_retained_outlives_checkpoints_and_the_rest_is_collected(local, fleet):
    cluster = fleet.create("minimal", clock="stepped", history=60)
    digests = {}
    for _ in range(4):
        cluster["m0"].exec(LEDGER).check()
        digests[seconds(cluster)] = cluster.digest()
        cluster.advance(50)
        checkpoint(local, fleet)
    oldest, *_, latest = digests
    assert cluster.fork(1, paused=True, at=latest).digests() == [digests[latest]]

    history = cluster.history()
    assert len(history) == 8 and oldest < history.earliest.seconds <= seconds(cluster) - 60
    cluster.fork(1, paused=True, at=history.earliest.seconds)
    with pytest.raises(coppice.InvalidRequest, match="retains its history from .* longer history"):
        cluster.fork(1, at=oldest)
    with pytest.raises(coppice.InvalidRequest, match="no longer retained"):
        cluster.fork(1, at=history[0].moment)


def test_the_cut_of_an_earlier_fork_is_refused_once_nothing_retains_it(local, fleet):
    parent = fleet.create("minimal", clock="stepped", history=0)
    parent["m0"].exec("true").check()
    group = parent.fork(1)
    for each in parent, group[0]:
        each["m0"].exec("true").check()
    checkpoint(local, fleet)
    with pytest.raises(coppice.InvalidRequest, match="no longer retained"):
        parent.fork(1, at=group.cut.moment)


@pytest.mark.parametrize("call", ["fork", "capture", "capture from a fork's cut"])
def test_a_replay_that_a_checkpoint_overtakes_is_no_loss_of_data(fleet, rng, tmp_path, call):
    """The checkpoint lets the large inputs be collected that the replay has yet to fetch."""
    cluster = fleet.create("minimal", clock="stepped", history=0)
    if call == "capture from a fork's cut":
        cluster.fork(1)  # That point is still needed, and what follows it is not.
    cluster["m0"].exec("true", stdin=rng.randbytes(9 << 20))  # A replay is sent 8 MiB at a time.
    for _ in range(12):
        cluster["m0"].exec("head -c 30M /dev/zero | md5sum").check()
    for size in 9 << 20, 1 << 20:
        cluster["m0"].exec("true", stdin=rng.randbytes(size))
    moment = cluster.status().moment
    cluster["m0"].exec("true")
    calls = {
        "fork": lambda: cluster.fork(1, at=moment),
        "capture": lambda: cluster.capture(tmp_path / "pcap"),
    }
    with ThreadPoolExecutor(1) as thread:
        replay = thread.submit(calls[call.split()[0]])
        wait([replay], timeout=0.5)  # Either may come first, and must give one of these answers.
        cluster.protect()
        assert isinstance(replay.exception(), None | coppice.InvalidRequest)
    assert fleet.check().problems == []


def test_a_kept_cluster_lists_its_whole_path_unless_it_retains_nothing(local, fleet, rng):
    winners = []
    for history in None, 0:
        cluster = fleet.create("minimal", clock="stepped", history=history)
        cluster["m0"].write("/root/large", rng.randbytes(100_000))
        cluster["m0"].exec("first")
        winners.append(cluster)
    checkpoint(local, fleet)
    children = [each.fork(1)[0] for each in winners]
    fleet.group(winners).prune()
    assert fleet.check().problems == []
    whole, bare = (each.history() for each in children)
    assert (len(whole), whole[1].detail, whole.forgotten) == (2, "first", 0)
    assert (bare, bare.forgotten) == ([], 2)


def test_an_instant_that_is_not_retained_is_refused_with_the_reason(fleet, cluster, tmp_path):
    before = seconds(cluster)
    cluster.advance(1)
    [child] = cluster.fork(1)
    for at, advice in [(0, "root began later"), (before, cluster.id), (1e6, "Advance it first")]:
        with pytest.raises(coppice.InvalidRequest, match=advice):
            child.fork(1, at=at)
        with pytest.raises(coppice.InvalidRequest, match=advice):
            child.capture(tmp_path / "none.pcap", end=at)
    assert len(fleet.list()) == 2 and not list(tmp_path.iterdir())


def test_tshark_reads_a_capture_of_the_past(local, cluster, tmp_path):
    [twin] = cluster.fork(1)
    both = [cluster, twin]
    for each in both:
        each["m0"].exec("ping -c 2 -i 0.1 m1").check()
        each.delay("m0", "m1", seconds=0.05, one_way=True)
    delayed = seconds(cluster)
    cluster.capture(tmp_path / "early.pcap")
    for each in both:
        said = each["m0"].exec("ping -D -c 3 -i 0.1 m1").check().stdout
        each.partition("m1")
    parted = seconds(cluster)
    for each in both:
        each["m0"].exec("ping -c 4 -i 0.1 -W 0.1 m1")

    def pings(**which) -> list[list[str]]:
        frames = cluster.capture(pcap := tmp_path / "capture.pcap", **which)
        assert len(tshark(pcap, "frame", "frame.number")) == frames
        return tshark(pcap, "icmp", "icmp.type", "frame.time_epoch")

    assert [kind for kind, _ in pings()] == ["8", "0"] * 5 + ["8"] * 4
    assert pings(machine="m1", start=parted) == []
    at_m0 = [float(time) for _, time in pings(machine="m0", start=delayed, end=parted)]
    at_m1 = [float(time) for _, time in pings(machine="m1", start=delayed, end=parted)]
    assert at_m1[0] - at_m0[0] == pytest.approx(0.0502, abs=1e-5)
    printed = [float(line[1:].split("]")[0]) for line in said.splitlines() if line.startswith("[")]
    assert at_m0[1::2] == pytest.approx(printed, abs=0.005)

    report = local.json("capture", cluster.id, tmp_path / "cli.pcap", "--from", parted, "-m", "m0")
    assert len(tshark(tmp_path / "cli.pcap", "icmp", "icmp.seq")) == 4 <= report["frames"]
    assert cluster.digest() == twin.digest()


def test_a_large_capture_has_every_frame_once_and_in_order(cluster, tmp_path):
    def sent() -> int:
        return next(link.sent for link in cluster.links() if link.target == "m1")

    cluster["m0"].exec("ping -c 1 m1").check()
    start, before = seconds(cluster), sent()
    for _ in range(3):
        cluster["m0"].exec("ping -q -f -c 40 -s 60000 m1").check()
    cluster.capture(pcap := tmp_path / "large.pcap", start=start)
    assert pcap.stat().st_size > 12 << 20
    frames = tshark(pcap, "frame", "eth.src", "frame.time_epoch")
    assert sum(source.endswith(":01") for source, _ in frames) == sent() - before
    assert [time for _, time in frames] == sorted(time for _, time in frames)


def test_a_diff_says_where_histories_part(local, fleet, cluster):
    left, right = group = cluster.fork(2)
    group.exec("echo alike", "m0")
    left["m1"].exec("echo left > /root/note; sync")
    right["m1"].exec("echo right > /root/note; sync")

    diff = left.diff(right)
    assert "m1/disk" in [each.path for each in diff]
    assert (diff.ancestor, diff.parted) == (cluster.id, group.cut.moment)
    assert [each.detail.split()[1] for each in diff.first_inputs] == ["left", "right"]
    assert cluster.diff(left).first_inputs == (None, left.history()[0])
    assert left.diff(fleet.create("minimal", paused=True)).parted == group.cut.moment
    shown = local.run("diff", left.id, right.id)
    assert shown.returncode == 1 and "echo right" in shown.stdout and cluster.id in shown.stdout


def test_a_diff_names_the_files_that_differ_even_before_they_reach_the_disk(local, cluster):
    cluster["m0"].exec("cd /root; echo old | tee kept gone mode; ln -s kept link").check()
    cluster.advance(5)
    left, right = group = cluster.fork(2)
    for copy, letter in (left, "a"), (right, "b"):  # The same sizes, at the same instants.
        copy["m0"].exec(f"cd /root; echo {letter} > twin; echo alike > alike").check()
    right["m0"].exec("cd /root; rm gone; chmod 600 mode; ln -sf mode link; touch 'a  b'").check()
    left["m1"].crash()
    digests = group.digests()

    diff = left.diff(right, files=True)
    assert {path: how for path, how in diff.files.items() if ":/root" in path} == {
        "m0:/root/a  b": "added",
        "m0:/root/gone": "removed",
        "m0:/root/link": "changed",
        "m0:/root/mode": "changed",
        "m0:/root/twin": "changed",
    }
    [caveat] = diff.caveats
    assert "m1" in caveat and "powered off" in caveat
    assert "m0:/root/twin" in local.run("diff", "--files", left.id, right.id).stdout
    assert group.digests() == digests


# What two siblings do, with N as 1 and 2, after what their parent did.
UNSTAMPED_CHANGES = {
    "renamed folder": ("true", "mv vN current"),
    "clock set back": ("true", "date -s 2024-01-01; cp -r vN current"),
    "clock set back and forth": (
        "true",
        "date -s 2024-01-01; cp -r vN current; date -s 2027-02-01",
    ),
    "clock set back a little": ("sleep 100", "date -s '-50 seconds'; cp -r vN current"),
    "clock set back before": ("sleep 100; date -s '-50 seconds'", "cp -r vN current"),
}


@pytest.mark.parametrize("case", UNSTAMPED_CHANGES)
def test_a_diff_names_a_file_whose_time_does_not_show_its_change(fleet, case):
    before, script = UNSTAMPED_CHANGES[case]
    parent = fleet.create("minimal", "stepped")
    fill = "for n in 1 2; do mkdir v$n; echo $n >v$n/version; echo alike >v$n/alike; done"
    parent["m0"].exec(f"{fill}; sleep 3; {before}", cwd="/srv").check()
    left, right = pair = parent.fork(2)
    for each, n in zip(pair, "12"):
        each["m0"].exec(script.replace("N", n), cwd="/srv").check()
    diff = left.diff(right, files=True)
    named = {path: how for path, how in diff.files.items() if "/srv/current" in path}
    assert named == {"m0:/srv/current/version": "changed"} and not diff.caveats


def test_a_diff_says_that_a_rescued_machine_cannot_list_its_files(fleet):
    left, right = pair = fleet.create("minimal", "stepped").fork(2)
    for each, text in zip(pair, ["1", "22"]):
        each["m0"].reboot(rescue=True)
        each["m0"].exec(f"echo {text} >/root/file").check()
    caveats = left.diff(right, files=True).caveats
    assert any("m0" in each and "rescue" in each for each in caveats)


# It maps /root/db, and stores there each byte that it is sent.
MAPPER = r"""head -c 4096 /dev/zero >/root/db; mkfifo /run/in
    systemd-run perl -e 'open F, "+<", "/root/db";
        $at = syscall(SYS_mmap, 0, 4096, 3, 1, fileno(F), 0);
        open I, "+<", "/run/in"; syscall(SYS_read, fileno(I), $at, 1) while 1'
    sleep 1; printf 0 >/run/in; sleep 3"""


def test_a_diff_names_a_file_that_was_written_through_a_mapping(fleet):
    parent = fleet.create("minimal", "stepped")
    parent["m0"].exec(numbered(MAPPER, parent)).check()
    left, right = pair = parent.fork(2)
    for each, byte in zip(pair, "12"):
        each["m0"].exec(f"printf {byte} >/run/in; sleep 0.1").check()
    assert left.diff(right, files=True).files.get("m0:/root/db") == "changed"


def test_a_diff_passes_over_a_file_in_doubt_that_is_too_large_to_hash(fleet):
    parent = fleet.create("minimal", "stepped")
    parent["m0"].exec("truncate -s 40G /root/sparse; sleep 5").check()
    left, right = parent.fork(2)
    left["m0"].exec("echo 1 >/root/file").check()
    diff = left.diff(right, files=True)
    assert diff.files["m0:/root/file"] == "removed"
    assert any("/root/sparse" in each for each in diff.caveats)


def test_a_diff_names_a_file_that_was_written_while_the_clock_was_briefly_set_back(fleet):
    parent = fleet.create("minimal", "stepped")
    parent.advance(200)
    left, right = pair = parent.fork(2)
    for each, n in zip(pair, "12"):
        script = f"date -s '-100 seconds'; echo {n} >/root/file; date -s '+100 seconds'"
        each["m0"].exec(script).check()
    assert "m0:/root/file" in left.diff(right, files=True).files


def test_a_diff_names_a_file_that_was_given_the_time_of_the_image(fleet):
    left, right = pair = fleet.create("minimal", "stepped").fork(2)
    for each, n in zip(pair, "12"):
        script = f"""open F, "+<", "/etc/issue"; $now = time;
            syscall(SYS_clock_settime, 0, $then = pack("qq", (stat F)[10], 0)); syswrite F, "{n}";
            syscall(SYS_clock_settime, 0, $now = pack("qq", $now + 1, 0))"""
        each["m0"].exec(["perl", "-e", numbered(script, each)]).check()
    assert "m0:/etc/issue" in left.diff(right, files=True).files


def test_a_diff_does_not_name_a_file_that_is_written_only_while_it_looks(fleet):
    parent = fleet.create("minimal", "stepped")
    # The latest files are hashed first. The job waits until the large one is.
    parent["m0"].exec("echo same >/srv/old; sleep 2; truncate -s 99M /srv/large; sleep 3").check()
    left, right = parent.fork(2)
    job = "until ls -l /proc/*/fd | grep -q /srv/large; do sleep 0.02; done; echo late >/srv/old"
    left["m0"].exec(f"({job}) >/dev/null 2>&1 &").check()
    diff = left.diff(right, files=True)
    assert "m0:/srv/old" not in diff.files and not diff.caveats
    # The job was alive, and does write once the large file is open.
    assert left["m0"].exec("sleep 2 </srv/large; cat /srv/old").stdout == "late\n"


def test_a_diff_names_what_it_can_though_older_files_take_too_long_to_hash(fleet):
    parent = fleet.create("minimal", "stepped")
    slow = '#!/bin/sh\ncase "$*" in */etc/issue*) sleep 999;; esac; exec /usr/bin/md5sum "$@"'
    parent["m0"].write("/usr/local/bin/md5sum", slow, 0o755)
    left, right = parent.fork(2)
    left["m0"].exec("echo 1 >/root/file").check()
    diff = left.diff(right, files=True)
    assert diff.files.get("m0:/root/file") == "removed" and "m0:/etc/issue" not in diff.files
    assert any("may differ too" in each for each in diff.caveats)


def test_the_time_of_a_fault_just_before_the_cut_is_ambiguous_and_both_moments_have_names(
    local, fleet, cluster
):
    cluster.partition(["m0"])
    [child] = cluster.fork(1)
    [line] = [each for each in child.history() if each.kind == "partition"]
    assert seconds(child) == line.moment.seconds
    then = child.fork(1).digests()
    child.advance(0.1)
    with pytest.raises(coppice.InvalidRequest, match=f"ambiguous.*ancestor {cluster.id}"):
        child.fork(1, at=line.moment.seconds)
    with pytest.raises(coppice.InvalidRequest):
        child.fork(1, at=line.moment)

    assert child.fork(1, at=child.history().earliest).digests() == then
    [printed] = local.json("fork", child.id, "--at-earliest")
    assert [fleet.get(printed["id"]).digest()] == then
    assert not cluster.fork(1, at=line.moment.seconds)[0].faults()
