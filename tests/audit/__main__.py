"""Runs a fleet under load and faults, and checks the record. See README.md."""

import argparse
import importlib.util
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import earlier_release
from history.testbed import ISOLATE, Testbed, ip
from s3_server import FETCH, s3_server

from coppice import rl
from coppice.local import BUILD, PROGRAM, LocalFleet

from . import check, cold_load, download_load, faults
from .calls import ENVIRONMENT, Load, Refused
from .etcd_faults import AllFaults
from .load import Client
from .machine_load import WORKSHOP
from .program_load import SECRET
from .record import Recorder
from .sharing_load import CALLING
from .user_load import UserClient

STORIES = ["crowd"] * 8
STORIES += "twins twins mover exporter racer streamer caller sleeper lineage hog flood".split()
STORIES += "gauge events talker guardian lessee trainer contest feller vandal".split()
STORIES += "timekeeper heir packer stranger convict janitor".split()
STORIES += "learner dealer idler typist absentee deserter steward".split()
STORIES += "miser operator founder antiquary spinner".split()
STORIES += "warden gatecrasher smuggler visitor model cheat".split()
STORIES += "builder landlord gymnast surfer clerk archivist restorer".split()
STORIES += "surveyor laggard castaway importer envoy mob tenant".split()
STORIES += "choir mayfly gazer patron mechanic shopper colleague".split()
TASK_STORIES = {"examiner", "pupil", "grader"}  # Only if they are named.
SIGNALS = "(?:the engine stopped.*|(?<!the engine was ))ended by SIG(?!KILL)"
CRASHES = f".*(?:invariant broken|{SIGNALS}|terminate called|Segmentation).*"
SETTLE_S = 300
BEFORE_UPGRADE_S = 60


def go(bed: Testbed, disks, recorder: Recorder, options: argparse.Namespace) -> None:
    addresses = [host.address for host in bed.hosts]
    load = Load(bed.fleet, addresses, recorder, options.seed, options.arch)
    recorder.note("release", BUILD.name == "build")
    while not all(map(bed.votes, bed.etcd)):
        time.sleep(0.5)
    time.sleep(3)
    earlier_clients = ExitStack()
    if options.upgrade_from:
        earlier_clients.enter_context(earlier_release.earlier_clients())
    UserClient.mirror = download_load.Mirror(options.seed)
    UserClient.task_sets = options.tasks
    first = Client(load)
    nemesis = AllFaults(bed, disks, Client(load), recorder, options.seed)
    nemesis.until(lambda: sum(each.serving for each in first.fleet.hosts()) == len(bed.hosts), 60)
    first.offer([first.new_root(clock) for clock in ("stepped", "stepped", "live")])
    # All connect first. Under their load that would be slow, and would hold up the faults.
    for story, client in [(story, UserClient(load)) for story in options.stories]:
        load.start(story, client.tell)
    if options.upgrade_from:
        time.sleep(BEFORE_UPGRADE_S)
        nemesis.strike("upgrade")
        earlier_clients.close()
    nemesis.start(options.faults)
    time.sleep(60 * options.minutes)

    print("The faults end.", flush=True)
    nemesis.finish(SETTLE_S)
    nemesis.revive()
    recorder.note("calm", None)
    time.sleep(10)
    recorder.note("recovered", load.finish(SETTLE_S), what="every client ends its round")
    first.read_everything()
    nemesis.kill_everything()
    first.read_everything()
    whole = nemesis.until(nemesis.is_whole, 120)
    recorder.note("recovered", whole, what=f"`check` is content: {nemesis.problems()[:3]}")
    first.prune(first.list_all())
    first.call("close", [], lambda: first.fleet.list().prune(force=True))

    def nothing_is_left() -> bool:
        hosts = first.fleet.hosts()
        return not any(each.cluster_count or each.reserved_bytes for each in hosts)

    recorder.note("recovered", nemesis.until(nothing_is_left, 60), what="no reservation is left")


def first_program(options: argparse.Namespace) -> Path:
    if not options.upgrade_from:
        return PROGRAM
    return earlier_release.build_commit(options.upgrade_from, "coppice") / "bin/coppice"


def fill_cache(options: argparse.Namespace) -> None:
    """A testbed reaches no mirror of Debian's packages."""
    if "gymnast" in options.stories and not importlib.util.find_spec("gymnasium"):
        script = Path(__file__).parents[2] / "scripts/fetch-gymnasium"
        fetched = subprocess.check_output([script], text=True).strip()
        os.environ["PYTHONPATH"] = os.pathsep.join([os.environ["PYTHONPATH"], fetched])
    if options.upgrade_from:
        with LocalFleet("4GiB", program=first_program(options)) as local:
            for arch in options.arch:
                local.json("create", ENVIRONMENT, "--paused", f"--arch={arch}")
    with LocalFleet("4GiB") as local, local.connect() as fleet:
        for arch in options.arch:
            fleet.create(ENVIRONMENT, paused=True, arch=arch)
            if "surveyor" in options.stories:
                fleet.create("minimal", paused=True, arch=arch)
            if "mechanic" in options.stories:
                fleet.create(WORKSHOP, paused=True, arch=arch)
        if {"patron", "shopper"} & set(options.stories):
            fleet.create(CALLING, paused=True)
        for task_set in options.tasks if TASK_STORIES & set(options.stories) else []:
            environment = str(rl.draw(0, environment=task_set).environment)
            fleet.create(environment, paused=True).prune()
    if options.s3:
        with tempfile.TemporaryDirectory() as scratch:
            subprocess.run([FETCH, Path(scratch, "weed")], check=True)


def give_object_store(bed: Testbed, folder: Path, is_s3: bool, servers: ExitStack) -> None:
    place, variables = str(folder / "objects"), {"COPPICE_TIMINGS": cold_load.TIMINGS}
    if is_s3:
        ip(["link set lo up", f"address add {faults.S3_IP}/32 dev lo"])
        variables |= servers.enter_context(s3_server(folder, "audit", faults.S3_IP))
        place = "s3://audit/objects"
    for host in bed.hosts:
        host.options.append(f"--objects={place}")
        host.variables |= variables


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=15)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--folder", type=Path, help="for the record and the logs; it must be new")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--ephemeral", type=int, default=0, help="how many of the hosts are")
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--memory", default="1GiB", help="each host's budget")
    parser.add_argument("--threads", type=int, default=1, help="each host's")
    parser.add_argument("--standby-every", type=float, default=2, help="each host's")
    parser.add_argument(
        "--plant", default="", help="a planted bug, for the build of `make testing`"
    )
    parser.add_argument("--upgrade-from", metavar="COMMIT", help="it serves for the first minute")
    parser.add_argument("--faults", nargs="*", default=[], help="only these")
    parser.add_argument("--stories", nargs="+", default=STORIES, help="only these")
    parser.add_argument("--tasks", nargs="+", default=["swarm"], help="the sets for `pupil`")
    parser.add_argument("--s3", action="store_true", help="the store of `hermit` is SeaweedFS")
    parser.add_argument(
        "--arch",
        nargs="+",
        choices=["riscv64", "amd64"],
        default=[os.environ.get("COPPICE_ARCH", "riscv64")],
        help="new roots have each in turn, and tasks the first",
    )
    options = parser.parse_args()
    if os.getpid() != 1:
        os.environ["GRPC_VERBOSITY"] = "NONE"  # It would log each handshake that must fail.
        os.environ.pop("COPPICE_ARCH", None)
        if options.arch[0] == "amd64":  # The other is the default, but for Kubernetes.
            os.environ["COPPICE_ARCH"] = "amd64"
        fill_cache(options)
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-B", "-m", "audit", *sys.argv[1:]])
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))  # Every node ends with this process.

    folder = (options.folder or Path(tempfile.mkdtemp(prefix="coppice-audit-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    print(f"seed {options.seed}, record in {folder}", flush=True)
    recorder = Recorder(folder / "record")
    bed = Testbed(
        folder,
        options.hosts,
        options.members,
        options.memory,
        first_program(options),
        options.threads,
    )
    for host in bed.hosts:
        host.options.append(f"--standby-every={options.standby_every}")
        host.options += [download_load.OPTION] * ("shopper" in options.stories)
    for host in bed.hosts[options.hosts - options.ephemeral :]:
        host.options.append("--ephemeral")
    servers = ExitStack()
    if "hermit" in options.stories:
        give_object_store(bed, folder, options.s3, servers)
    (folder / "objects").mkdir()
    disks = faults.prepare(bed, folder, options.plant)
    tempfile.tempdir = str(folder)
    with servers, bed:
        running = ThreadPoolExecutor(1).submit(go, bed, disks, recorder, options)
        try:
            running.result(60 * options.minutes + 2 * SETTLE_S)
        except (Refused, TimeoutError) as error:
            recorder.note("recovered", False, what=f"the run comes to its end: {error!r}")
    for name in "backup", "objects", "seaweedfs":
        shutil.rmtree(folder / name, ignore_errors=True)
    for machine in bed.machines:
        with suppress(OSError):  # After a timeout, a fault may have started its node again.
            faults.empty(machine.disk)
        log = machine.log.read_text(errors="replace")
        recorder.note("secret", SECRET in log, node=machine.name, expect=False)
        for line in re.findall(CRASHES, log):
            recorder.note("exit", line, node=machine.name)
    return check.judge(folder / "record")


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    os._exit(status)  # A client that hangs must not keep the process.
