"""Whether one Swarm with a crash-looping service keeps wall pace on an idle host, and its cost."""

import time

import figures
from density import cpu_seconds_by_part
from loads import CRASH_LOOP
from training import CRASH_LOOP_LEAD_S, Stamp

import coppice


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--seconds", type=float, default=60, help="with a command in each")
    options = parser.parse_args()
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        with fleet.create(options.environment, progress=figures.note) as cluster:
            machine = cluster["m1"]
            machine.exec(f"{CRASH_LOOP} && sleep {CRASH_LOOP_LEAD_S}").check()
            [host] = fleet.hosts()
            before = cpu_seconds_by_part(host)
            first = last = Stamp.of(machine.exec("true").check())
            while last.wall - first.wall < options.seconds:
                time.sleep(1)
                last = Stamp.of(machine.exec("true").check())
            after = cpu_seconds_by_part(host)
            assert "Failed" in machine.exec("docker service ps crashing").check().stdout
    seconds = last.wall - first.wall
    cores = {part: round((after[part] - before[part]) / seconds, 3) for part in after}
    figures.report(options, {"busy_cores": cores, "guest_pace": round(last.pace_since(first), 3)})


if __name__ == "__main__":
    main()
