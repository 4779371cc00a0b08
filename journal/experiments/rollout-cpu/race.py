"""race.py KINDS KEEP SCRIPT 'VAR=1 ./rival' ...

Builds of race.cc take each turn at once, and change cores.
"""
import os
import statistics
import subprocess
import sys

kinds, keep, script, *names = sys.argv[1:]
cores = sorted(os.sched_getaffinity(0))
rivals = [
    subprocess.Popen(f"exec env {name} {keep} {script}", shell=True, stdin=-1, stdout=-1, bufsize=0)
    for name in names
]
for rival in rivals:
    rival.stdout.readline()


def turn(kind, count):
    for i, rival in enumerate(rivals):
        os.sched_setaffinity(rival.pid, {cores[(i + count) % len(cores)]})
        rival.stdin.write(kind.encode())
    times, fingerprints = zip(*(rival.stdout.readline().split() for rival in rivals))
    assert len(set(fingerprints)) == 1, fingerprints
    return [int(time) / 1e6 for time in times]


for kind in kinds:
    for turns in (75, 75) if kind == "c" else (40, 100):
        if kind == "c":
            turn("n", 0)
        rows = [turn(kind, count) for count in range(turns)]
    sums = [sum(column) for column in zip(*rows)]
    for i, name in enumerate(names):
        median = statistics.median(row[i] / row[0] for row in rows)
        print(
            f"{kind} {sums[i]:6.0f} ms  {sums[i] / sums[0]:.3f}  median {median:.3f}  {name}",
            flush=True,
        )
for rival in rivals:
    rival.stdin.close()
    rival.wait()
