"""A host whose notes of the journal cannot be read goes on freeing what is pruned."""

from contextlib import suppress
from pathlib import Path

from backups import site, small_cluster
from failing_disk import FailingDisk
from waiting import eventually


def count_pack_bytes(host: Path) -> int:
    while True:
        with suppress(FileNotFoundError):
            return sum(pack.stat().st_size for pack in host.glob("store/*.pack"))


def test_a_file_of_notes_that_stays_unreadable_is_set_aside(tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    with site(1, **disk.env) as (local, fleet):
        host = local.dir / "hosts/h0"
        notes = host / "journal-notes"
        base = small_cluster(fleet, tmp_path, history=0)
        [copy] = base.fork(1)
        copy["m0"].exec("head -c 20M /dev/urandom >/root/hoard; sync").check()
        eventually(notes.exists, "the host has taken notes")
        local.down()
        old, before = notes.read_bytes(), count_pack_bytes(host)
        with disk.failing("read", "error", notes, notes):
            local.up()
            copy.prune()
            eventually(lambda: count_pack_bytes(host) < before - (15 << 20), "it is freed")
        assert notes.with_suffix(".unreadable").read_bytes() == old and notes.exists()
