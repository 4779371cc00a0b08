"""Where guests spend their instructions and the host's time, by process and by function.

    guest_profile.py --environment swarm 'wait 60' 'm0: docker service ls'
    guest_profile.py --program /usr/sbin/dockerd --process dockerd 'wait 60'

Each argument is an action, which runs in one stepped cluster and gets a table of its own.
To profile anything else, start its fleet with $COPPICE_GUEST_PROFILE naming a file. Then:

    profile = Profile(file)
    profile.start(cluster)  # Any cluster of the environment. This runs one command in it.
    with profile.section() as samples:
        ...
    print(table(samples, lambda sample: sample.process))

A section has the samples of every cluster that ran meanwhile.
"""

import mmap
import os
import struct
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import figures
from guest_symbols import Symbols

import coppice

# These follow `Profile` and `Sample` in src/machine/sampler.h.
PERIOD, CURRENT_TASK_OFFSET, NAME_OFFSET, CYCLES_RUN, SAMPLE_COUNT, HEADER_WORDS = range(6)
SAMPLE = struct.Struct("<16s2QI2H")
RING_SAMPLES = 1 << 22
REASONS = ["thread", "fault", "interrupt", "soft interrupt"]

PERIOD_CYCLES = 50_021  # A prime, so that no loop keeps step with it.
MOST_TICKS = 3_000_000  # A sample that took longer had its thread preempted.


class Sample(NamedTuple):
    task: bytes
    pc: int
    detail: int
    host_ticks: int
    pages_copied: int
    machine: int

    @property
    def process(self) -> str:
        return self.task.partition(b"\0")[0].partition(b"/")[0].decode(errors="replace")

    @property
    def in_kernel(self) -> bool:
        return self.pc >> 63 == 1

    @property
    def reason(self) -> str:
        if not self.in_kernel:
            return "program"
        call = self.detail - len(REASONS)
        return REASONS[self.detail] if call < 0 else f"system call {call}"


class Profile:
    def __init__(self, file: Path) -> None:
        with file.open("r+b") as opened:
            self._map = mmap.mmap(opened.fileno(), 0)
        self._header = memoryview(self._map)[: 8 * HEADER_WORDS].cast("Q")

    def start(self, cluster: coppice.Cluster) -> None:
        """Learns the layout of this cluster's kernel. Other kernels' processes get wrong names."""
        found = cluster["m0"].exec("grep -w pcpu_hot /proc/kallsyms").stdout
        self._header[CURRENT_TASK_OFFSET] = int(found.split()[0], 16) if found else 0
        self._header[NAME_OFFSET] = 0
        self._header[PERIOD] = PERIOD_CYCLES

    @property
    def instructions(self) -> int:
        """That all guests have run since the file was made."""
        return self._header[CYCLES_RUN]

    @contextmanager
    def section(self) -> Iterator[list[Sample]]:
        """The list is filled when the block ends."""
        samples: list[Sample] = []
        first = self._header[SAMPLE_COUNT]
        yield samples
        end = self._header[SAMPLE_COUNT]
        for number in range(max(first, end - RING_SAMPLES), end):
            offset = 8 * HEADER_WORDS + number % RING_SAMPLES * SAMPLE.size
            samples.append(Sample(*SAMPLE.unpack_from(self._map, offset)))


def table(samples: list[Sample], key: Callable[[Sample], str], rows: int = 20) -> str:
    """The keys that took most of the host's time. Each figure is a percentage."""
    count: Counter[str] = Counter()
    ticks: Counter[str] = Counter()
    kernel: Counter[str] = Counter()
    pages: Counter[str] = Counter()
    for sample in samples:
        name = key(sample)
        count[name] += 1
        ticks[name] += min(sample.host_ticks, MOST_TICKS)
        kernel[name] += sample.in_kernel
        pages[name] += sample.pages_copied
    millions = len(samples) * PERIOD_CYCLES / 1e6
    lines = [f"  time instr. pages  in kernel    of {millions:.0f} million instructions"]
    for name, spent in ticks.most_common(rows):
        lines.append(
            f"{100 * spent / ticks.total():6.1f}{100 * count[name] / len(samples):6.1f}"
            f"{100 * pages[name] / max(1, pages.total()):7.1f}"
            f"{100 * kernel[name] / count[name]:11.0f}    {name}"
        )
    return "\n".join(lines)


def read_symbols(cluster: coppice.Cluster, programs: list[str]) -> Symbols:
    """It reads them in a fork, so that the cluster's own page cache stays as it is."""
    with cluster.fork(1) as [copy]:
        symbols = Symbols(copy["m0"].exec("cat /proc/kallsyms", max_output=1 << 26).stdout)
        with tempfile.TemporaryDirectory() as folder:
            for program in programs:
                copy["m0"].download(program, Path(folder, "program"))
                symbols.add_program(Path(folder, "program").read_bytes())
    return symbols


def act(cluster: coppice.Cluster, action: str) -> None:
    if action.startswith("wait "):
        cluster.advance(float(action.split()[1]))
    else:
        machine, _, command = action.partition(": ")
        cluster[machine].exec(command, timeout=600).check()


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("actions", nargs="+", help="'wait SECONDS', or 'MACHINE: COMMAND'")
    parser.add_argument("--process", action="append", default=[], help="list its functions too")
    parser.add_argument("--program", action="append", default=[], help="a Go program on m0")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        file = Path(os.environ.setdefault("COPPICE_GUEST_PROFILE", f"{folder}/profile"))
        with (
            figures.fleet_folder(options) as fleet_folder,
            coppice.connect(fleet_folder) as fleet,
            fleet.create(options.environment, clock="stepped") as cluster,
        ):
            if not file.exists():
                raise SystemExit("start the fleet with $COPPICE_GUEST_PROFILE set as it is here")
            symbols = read_symbols(cluster, options.program)
            profile = Profile(file)
            profile.start(cluster)
            for action in options.actions:
                with profile.section() as samples:
                    act(cluster, action)
                print(f"\n{action}\n{table(samples, lambda sample: sample.process)}")
                print(table(samples, lambda sample: sample.reason, rows=10))
                for process in options.process:
                    own = [sample for sample in samples if sample.process == process]
                    functions = table(own, lambda sample: symbols.name(sample.pc, sample.detail))
                    print(f"{process}\n{functions}")


if __name__ == "__main__":
    main()
