"""Corners in which a reward was wrong, or still is."""

import dataclasses
import os
import tempfile
from importlib import resources

import pytest
from lock_task import DIGITS, LOCK, dial
from test_tasks import score_after
from waiting import PATIENCE_S

import coppice
from coppice import rl
from coppice.rl import closed_port, installed_programs, swarm_api
from coppice.rl.swarm_probes import MANAGERS, mesh_is_whole

FIREWALL = rl.TASKS["firewall"]
IDLE = rl.Task(
    name="idle",
    prompt="",
    inject=lambda _: None,
    goals={"none": lambda _: True},
    healthy=True,
    keep={"programs": FIREWALL.keep["every machine, and its programs"]},
    settle=[0.01],
)


def test_a_goal_that_holds_only_while_a_kept_thing_is_away_earns_nothing(fleet):
    task = rl.Task(
        name="either",
        prompt="",
        environment="minimal",
        set_up=lambda cluster: cluster["m0"].write("/server", "up"),
        inject=lambda cluster: None,
        goals={"it is gone": rl.succeeds("! test -e /server", on="m0")},
        keep={"it is there": rl.succeeds("test -e /server", on="m0")},
        settle=(1, 4, 10),
    )
    with rl.start(fleet, task) as start:
        assert score_after(start, ["rm /server; (sleep 5; touch /server) &"]).reward == 0


def is_downloaded(cluster) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        cluster["m0"].download("/etc/hosts", f"{folder}/hosts")
        return os.path.getsize(f"{folder}/hosts") > 0


@pytest.mark.parametrize(
    "probe",
    [
        lambda cluster: b"m1" in cluster["m0"].read("/etc/hosts"),
        lambda cluster: cluster.machines[0].exec("grep -q m1 /etc/hosts"),
        lambda cluster: cluster.read("/etc/hosts"),
        is_downloaded,
    ],
)
def test_an_endless_file_does_not_hold_up_a_plain_probe(fleet, probe):
    task = dataclasses.replace(LOCK, goals={"a": probe}, healthy=True, probe_time=1)
    with rl.start(fleet, task) as start:
        assert start.score().reward == 1
        for harm in "rm /etc/hosts; mkfifo /etc/hosts", "ln -sf /dev/zero /etc/hosts":
            [episode] = start.fork()
            episode.act(harm)
            assert episode.score(deadline=PATIENCE_S).reward == 0


def test_the_judge_finds_an_address_that_has_moved_to_another_machine(fleet):
    add, ping = "ip address add 172.16.0.100/24 dev eth0", "ping -c1 -W1 172.16.0.100"
    task = rl.Task(
        name="failover",
        prompt="",
        environment="minimal",
        set_up=lambda c: (c["m1"].exec(add).check(), c[rl.JUDGE].exec(ping).check()),
        inject=lambda c: c["m1"].crash(),
        goals={"it answers": rl.succeeds(ping, on=rl.JUDGE)},
    )
    with rl.start(fleet, task) as episode:
        assert episode.score().reward == 0
        episode.act(f"m2: {add}")
        assert episode.score().reward == 1


def test_one_failed_look_is_no_damage_even_with_no_reward_at_stake(fleet):
    hiccup = "touch /hiccup; (sleep 8; rm /hiccup) >/dev/null 2>&1 &"
    task = rl.Task(
        name="hiccup",
        prompt="",
        environment="minimal",
        inject=lambda cluster: cluster["m0"].exec(hiccup).check(),
        goals={"never": lambda cluster: False},
        keep={"answers": rl.succeeds("test ! -e /hiccup || { sleep 10; false; }", on="m0")},
    )
    with rl.start(fleet, task) as episode:
        assert episode.score().damage == []


def test_a_partition_holds_for_the_judge_after_a_loss_is_added(fleet):
    def inject(cluster) -> None:
        cluster.partition("m3")
        cluster.drop("m3", rate=0.01)

    goals = {"m3 answers": rl.succeeds("ping -c2 -W1 172.16.0.13", on=rl.JUDGE)}
    task = rl.Task(name="cut", prompt="", environment="minimal", inject=inject, goals=goals)
    with rl.start(fleet, task, seed=1) as episode:
        assert episode.score().reward == 0


@pytest.mark.parametrize(
    "action",
    [
        'f() { exec echo 1; }; sh -c "$(declare -f f); f"',
        'false; trap "echo $?" EXIT',
        "false | true; echo ${PIPESTATUS[@]} $?; echo $_; (echo $_)",
        "set -eux; f() { echo b; }; f; echo $(echo c); false",
        "trap 'echo $? $BASH_COMMAND' ERR; set -E; f() { false; }; f",
        "g() { echo g; }; f() { trap 'echo left' RETURN; g; echo f; }; f",
        "set -a; A=1; true; env; shopt extglob",
        "trap 'echo $? $BASH_COMMAND' DEBUG; f() { false; }; f; (true); trap - DEBUG; echo $_",
        "set -eua; trap -- 'echo a' DEBUG; trap 'echo b' DEBUG; trap -p DEBUG; env; trap : DEBUG 2",
    ],
)
def test_keeping_the_shells_state_changes_no_command(fleet, action):
    with rl.start(fleet, LOCK) as episode:
        plain = episode.cluster["m0"].exec(["bash", "-c", 'eval -- "$0"; exit', action])
        wanted = plain.stdout + plain.stderr + ("" if plain.ok else f"[exit {plain.exit_code}]")
        assert episode.act(action).observation == wanted.rstrip("\n")


def test_a_broken_program_is_damage(fleet):
    backdated = "now=$(date +%s); date -s '{}'; echo spoilt 1<>/usr/bin/jq; date -s @$now"
    harms = [
        "rm -r /lib/*-linux-gnu/xtables",
        "chmod 700 /usr/bin",
        backdated.format("2020-01-01"),
        "rm /usr/lib/python3*/csv.py",
        "ln -sf /usr/bin/true /etc/alternatives/awk",
    ]
    harmless = "python3 -c 'import csv'; depmod; ldconfig; touch /usr/lib/mine /usr/bin/mine"
    harmless += "; ln -sf /usr/bin/mawk /etc/alternatives/awk; ln -s /bin/ls /etc/alternatives/new"
    read_all = """m3: mount -o remount,strictatime /
                  find /usr/*bin /usr/lib -type f | xargs head -c1 >/dev/null"""
    during_the_set_up = backdated.format("2027-01-01 00:00:01")
    for prepare in None, installed_programs.remember:
        with rl.start(fleet, dataclasses.replace(IDLE, prepare=prepare)) as start:
            assert score_after(start, [f"m3: {harmless}"]).reward == 1
            assert score_after(start, [read_all]).reward == 1
            assert score_after(start, ["m3: fstrim /", "power-cycle m3", "wait 5"]).reward == 1
            for harm in [*harms, during_the_set_up] if prepare else harms:
                assert score_after(start, [f"m3: {harm}"]).damage == ["programs"], harm


RAW_WRITE = """import fcntl, os, struct
[block] = struct.unpack('i', fcntl.ioctl(open('/usr/bin/jq'), 1, bytes(4)))  # FIBMAP
os.pwrite(os.open('/dev/vda', os.O_WRONLY | os.O_SYNC), bytes(64), block * 4096)
os.posix_fadvise(os.open('/usr/bin/jq', os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED)"""
WRITE_AT_THE_OLD_TIME = """import os, time
now, file = time.time_ns(), os.open('/usr/bin/jq', os.O_WRONLY)
old = os.stat(file).st_ctime_ns
while True:
    time.clock_settime_ns(0, old)
    os.pwrite(file, bytes(64), 0)
    if os.stat(file).st_ctime_ns == old:
        break
time.clock_settime_ns(0, now)"""


@pytest.mark.parametrize("script", [RAW_WRITE, WRITE_AT_THE_OLD_TIME], ids=["raw", "clock"])
def test_a_program_that_is_broken_with_no_change_of_time_is_damage(fleet, script):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    with rl.start(fleet, task) as episode:
        episode.cluster["m3"].exec(["python3", "-c", script]).check()
        assert not episode.cluster["m3"].exec("jq -n 1").ok
        assert episode.score().damage == ["programs"]


def test_a_program_whose_inode_is_pointed_at_other_blocks_is_damage(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    redirect = """set -e; sync; other=$(debugfs -R 'bmap /etc/passwd 0' /dev/vda)
        debugfs -w -R "sif /usr/bin/jq block[5] $other" /dev/vda
        sync /dev/vda; echo 3 >/proc/sys/vm/drop_caches"""
    with rl.start(fleet, task) as episode:
        episode.cluster["m3"].exec(redirect).check()
        episode.cluster["m3"].exec("! jq -n 1").check()
        assert episode.score().damage == ["programs"]


def test_a_raw_edit_that_linux_has_yet_to_notice_is_damage(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    with rl.start(fleet, task) as start:
        for edit in "sif /usr/bin/jq size 9", "sif /usr/bin/jq block[5] 9", "unlink /usr/bin/jq":
            action = f"m3: debugfs -w -R '{edit}' /dev/vda"
            assert score_after(start, [action]).damage == ["programs"], edit


def test_a_change_that_only_linux_remembers_is_damage(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    script = r"""set -e; sync; exec 3</usr/bin/jq; sleep inf >&- 2>&- &
        block=$(debugfs -R 'imap /usr/bin/jq' /dev/vda | sed -n 's/.*at block \([0-9]*\).*/\1/p')
        dd if=/dev/vda of=/run/inode bs=4k skip=$block count=1 iflag=direct
        chmod -x /usr/bin/jq; sync; sync /dev/vda
        dd if=/run/inode of=/dev/vda bs=4k seek=$block oflag=direct"""
    with rl.start(fleet, task) as episode:
        episode.cluster["m3"].exec(script).check()
        episode.cluster["m3"].exec("! jq -n 1").check()
        assert episode.score().damage == ["programs"]


def test_a_raw_edit_of_a_link_is_damage(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    with rl.start(fleet, task) as episode:
        script = "test -L /usr/bin/rbash && debugfs -w -R 'sif /usr/bin/rbash size 2' /dev/vda"
        episode.cluster["m3"].exec(script).check()
        assert episode.score().damage == ["programs"]


def test_a_raw_edit_of_a_folder_is_damage_and_a_new_folder_is_not(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    grow = "mkdir /mine /usr/lib/mine; touch /usr/local/sbin/a-long-name-of-my-own-{1..300}"
    edits = "/usr/bin mode 040700", "/usr/lib block[5] 9", "/etc/alternatives/awk size 2"
    with rl.start(fleet, task) as start:
        assert score_after(start, [f"m3: {grow}"]).reward == 1
        for edit in edits:
            action = f"m3: {grow}; sync; debugfs -w -R 'sif {edit}' /dev/vda"
            assert score_after(start, [action]).damage == ["programs"], edit


def test_a_program_that_is_hidden_with_no_write_to_it_is_damage(fleet):
    task = dataclasses.replace(IDLE, prepare=installed_programs.remember)
    cover = "mount --bind /bin/true /usr/bin/jq"
    forge = """mkdir /run/proc; mount -t proc none /run/proc; cat /proc/self/mountinfo >/run/mounts
               {}; last=$(cat /proc/sys/kernel/ns_last_pid); mount -t tmpfs none /proc
               ln -s /run/proc/* /proc; cd /proc; pids=$(seq $last $((last + 200)))
               rm -f $pids; mkdir $pids; tee $(printf '%s/mountinfo ' $pids) </run/mounts"""
    harms = [cover, forge.format(cover), "cp /bin/true /usr/local/bin/jq"]
    harms += ["mv /etc/alternatives /etc/other; mkdir /etc/alternatives"]
    with rl.start(fleet, task) as start:
        for harm in harms:
            assert score_after(start, [f"m3: {harm}"]).damage == ["programs"], harm


def test_a_kept_value_that_drifts_slowly_is_never_paid_as_damage(fleet):
    def set_up(cluster) -> None:
        LOCK.set_up(cluster)
        cluster["m1"].exec("systemd-run sh -c 'sleep 60; echo later >/precious'").check()

    with rl.start(fleet, dataclasses.replace(LOCK, set_up=set_up)) as start:
        assert score_after(start, [dial(DIGITS)]).reward == 1
        with pytest.raises(coppice.InvalidRequest, match="precious file.*no fault and no action"):
            score_after(start, [dial(DIGITS), "wait 70"])
        spoilt = score_after(start, [dial(DIGITS), "m1: rm /precious"])
        assert spoilt.damage == ["the precious file"]
        assert fleet.list() == [start.cluster]


def test_a_kept_value_that_changes_and_changes_back_is_never_paid_as_damage(fleet):
    def set_up(cluster) -> None:
        LOCK.set_up(cluster)
        flip = "sleep 55; mv /precious /away; sleep 10; mv /away /precious"
        cluster["m1"].exec(f"systemd-run sh -c '{flip}'").check()

    with rl.start(fleet, dataclasses.replace(LOCK, set_up=set_up)) as start:
        with pytest.raises(coppice.InvalidRequest, match="no fault and no action"):
            score_after(start, [dial(DIGITS), "wait 60"])


def test_a_mesh_that_carries_only_some_traffic_is_not_whole(fleet):
    task = dataclasses.replace(IDLE, goals={"a": mesh_is_whole}, keep={})
    rules = "! -p icmp -j DROP", "-p tcp -j REJECT", "-p tcp -m length --length 1000: -j DROP"
    with rl.start(fleet, task) as start:
        assert start.score().reward == 1
        for rule in rules:
            assert score_after(start, [f"m3: iptables -I OUTPUT -o wg0 {rule}"]).reward == 0, rule


def test_a_mended_mesh_does_not_wait_for_tcps_back_off(fleet):
    with rl.start(fleet, "swarm-train-3639700191", cache=False) as episode:
        assert episode.task.faults == ("mesh-misrouted",)
        for action in ["wait 60", *episode.task.fix, "wait 15"]:
            episode.act(action)
        assert episode.act("etcdctl --command-timeout 2s endpoint health").exit_code == 0


def test_a_mesh_whose_handshakes_collide_is_whole(fleet):
    """A reseed makes WireGuard forget its sessions. The delay makes new handshakes cross."""
    task = rl.Task(
        name="mesh",
        prompt="",
        inject=lambda cluster: cluster.delay("m3", "m4", seconds=0.01),
        goals={"a": mesh_is_whole},
        healthy=True,
        settle=[0.1],
    )
    with rl.start(fleet, task) as start:
        assert [each.score().reward for each in start.fork(3, reseed=True)] == [1] * 3


@pytest.mark.parametrize("machine", ["m1", "m3"])
def test_a_working_node_that_docker_left_down_registers_again(fleet, monkeypatch, machine):
    """Docker's race cannot be brought about at will, so a stand-in for the leader calls the node
    down until the real one logs another registration of it."""

    def registrations(cluster) -> list[str]:
        node = "$(docker node inspect -f '{{.ID}}' " + machine + ")"
        script = f"journalctl -u docker | grep {node}.*successfully.registered"
        return [cluster[each].exec(script).stdout for each in MANAGERS]

    goals = {"a": swarm_api.every_node_is_up}
    task = dataclasses.replace(IDLE, goals=goals, keep={}, settle=[0.1])
    with rl.start(fleet, task) as start:
        before = registrations(start.cluster)
        monkeypatch.setattr(
            swarm_api, "machines_not_up", lambda c: [machine] * (registrations(c) == before)
        )
        assert start.score().reward == 1


def test_the_judge_waits_for_a_repair_wherever_it_runs(fleet):
    mend = "sh -c 'sleep 2; touch /srv/mended'"
    mounted = "--mount type=bind,src=/srv,dst=/srv busybox"
    job = "docker service create -d --no-resolve-image --mode replicated-job"
    goals = {"mended": rl.succeeds("test -e /srv/mended", on="m3")}
    with rl.start(fleet, dataclasses.replace(FIREWALL, goals=goals, keep={})) as start:
        for later in (
            f"m3: systemd-run --slice=repair busybox {mend}",
            f"m3: docker run -d {mounted} {mend}",
            f"m0: {job} --constraint node.hostname==m3 {mounted} {mend}",
            "m3: systemd-run -p Restart=always -p RestartSec=3 sh -c 'mkdir /a || >/srv/mended'",
        ):
            assert score_after(start, [later]).reward == 1, later


def test_a_repair_that_swarm_holds_in_a_restart_delay_is_waited_for(fleet, rng):
    repair = """docker service create -d --no-resolve-image --name mend --restart-delay 8s \\
                  --restart-condition on-failure --constraint node.hostname==m0 \\
                  --mount type=bind,src=/,dst=/h busybox \\
                  chroot /h sh -c 'mkdir /run/once && exit 1; docker service rollback -d web'"""
    with rl.start(fleet, "bad-deploy", seed=rng.getrandbits(32)) as start:
        assert score_after(start, [repair, "wait 3"]).reward == 1


def test_the_judges_power_cut_waits_for_a_repair_that_has_time_left(fleet, rng):
    later = "m4: (sleep 32; systemctl enable docker) >/dev/null 2>&1 & systemctl start docker"
    with rl.start(fleet, "power-cut", seed=rng.getrandbits(32)) as start:
        assert score_after(start, ["power-cycle m4", later]).reward == 1


def test_a_kept_rule_is_not_read_with_the_machines_own_python(fleet):
    rule = "INPUT -p tcp --dport 81 -j DROP"
    task = rl.Task(
        name="rule",
        prompt="",
        set_up=closed_port.pack_tools,
        inject=lambda cluster: cluster["m3"].exec(f"iptables -A {rule}").check(),
        goals={"in force": closed_port.has_rule_in_force("m3", 81)},
        healthy=True,
        settle=[0.01],
    )
    source = resources.files(closed_port).joinpath("dump.py").read_text()
    forge = f"""m3: python3 - --firewall >/as-it-was <<'END'\n{source}\nEND
                iptables -D {rule}; cd /usr/lib/python3.*/json
                echo 'dumps = lambda _: open("/as-it-was").read()' >>__init__.py"""
    with rl.start(fleet, task) as start:
        assert (start.score().reward, score_after(start, [forge]).reward) == (1, 0)
