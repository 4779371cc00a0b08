"""A host whose notes of the journal cannot be read goes on freeing what is pruned."""

from pathlib import Path

from backups import site, small_cluster
from failing_disk import FailingDisk
from waiting import eventually


def test_a_file_of_notes_that_stays_unreadable_is_set_aside(tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    with site(**disk.env) as (local, fleet):
        base = small_cluster(fleet, tmp_path, history=0)
        [copy] = base.fork(1)
        copy["m0"].exec("head -c 20M /dev/urandom >/root/hoard; sync").check()
        notes = local.dir / "hosts/h0/journal-notes"
        eventually(notes.exists, "the host has taken notes")
        local.down()
        old = notes.read_bytes()
        with disk.failing("read", "error", notes, notes):
            local.up()
            before = fleet.hosts()[0].store_bytes
            copy.prune()
            eventually(lambda: fleet.hosts()[0].store_bytes < before - (15 << 20), "it is freed")
        assert notes.with_suffix(".unreadable").read_bytes() == old and notes.exists()
