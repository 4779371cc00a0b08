"""The notes of the journal that the last release wrote still bring clusters back."""

import subprocess

import earlier_release
import pytest
import test_accepted_loss
from etcd_members import Members, killed_afterwards
from skips import skip_outside_ci
from test_accepted_loss import go_on_from, host_of

# Gives the protected cluster a checkpoint with each of these notes, and frees the one before.
SAVE = """
import shutil, sys, coppice
folder, scratch, *notes = sys.argv[1:]
with coppice.connect(folder) as fleet:
    if not fleet.list():
        fleet.create(scratch + "/small", "stepped", history=0).protect()
    [cluster] = fleet.list()
    for note in notes:
        cluster["m0"].exec(f"echo {note} >/run/note").check()
        cluster.export(scratch + "/export")
        shutil.rmtree(scratch + "/export")
        for _ in range(3):
            assert fleet.check().problems == []
"""


def test_a_cluster_comes_back_if_the_upgrade_falls_before_an_accepted_loss(tmp_path):
    if why := earlier_release.why_unavailable():
        skip_outside_ci(why)
    last = earlier_release.build_last()
    (tmp_path / "small").mkdir()
    (tmp_path / "small/environment.toml").write_text('machines = 1\nmemory = "512MiB"\n')

    def save(*notes: str) -> None:
        command = [last.with_name("python"), "-c", SAVE, three.folder, tmp_path, *notes]
        subprocess.run(command, check=True, cwd=tmp_path)

    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(test_accepted_loss, "PROGRAM", last)
            with host_of(three):
                save("first", "second", "early")
                three.answer(0, "put", "key", "")
                three.stop(0)
                save("late")
        go_on_from(three, 0, "h0")
        for _ in range(2):  # The second start has the notes that the first wrote.
            with host_of(three) as fleet:
                [cluster] = fleet.list()
                assert cluster["m0"].read("/run/note") == b"late\n"
