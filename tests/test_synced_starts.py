"""What an environment or a task writes before its start is on the guests' disks."""

from pathlib import Path

import pytest

from coppice import MachineDown, rl

ENVIRONMENT = """machines = 3
                 memory = "256MiB"
                 files = {from = "copied", to = "/etc/copied"}
                 setup = [{on = "m2", run = "systemd-run sh -c 'sleep 1; poweroff -f'"},
                          {on = "m0", run = "sleep 3"},
                          {on = ["m0", "m1"], run = "echo made >/etc/made"}]"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory) -> Path:
    """Its m2 is off, and so cannot sync."""
    folder = tmp_path_factory.mktemp("unsynced")
    (folder / "copied").write_text("copied\n")
    (folder / "environment.toml").write_text(ENVIRONMENT)
    return folder


def test_an_environments_files_outlast_a_reboot_and_reach_the_spare(fleet, folder):
    with fleet.create(folder, "stepped", spare="spare") as cluster:
        with pytest.raises(MachineDown):
            cluster["m2"].exec("true")
        for name in "m0", "m1", "spare":
            cluster[name].reboot(rescue=True)
            assert cluster[name].exec("cat /etc/copied /etc/made").stdout == "copied\nmade\n", name


def test_a_power_cycle_undoes_nothing_that_a_task_wrote(fleet, folder):
    def inject(cluster) -> None:
        cluster["m1"].reboot()
        cluster["m1"].write("/etc/fault", "fault\n")

    task = rl.Task(
        name="unsynced",
        prompt="",
        environment=folder,
        prepare=lambda cluster: cluster["m1"].write("/etc/prepared", "prepared\n"),
        inject=inject,
        goals={"mended": rl.succeeds("test ! -s /etc/fault", on="m1")},
    )
    with rl.start(fleet, task) as episode:
        episode.act("power-cycle m1")
        assert episode.score().reward == 0
        assert episode.cluster["m1"].exec("cat /etc/prepared").stdout == "prepared\n"
        episode.act("m1: rm /etc/fault")
        assert episode.score().reward == 1
