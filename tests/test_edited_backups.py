"""A backup is input: one that was edited, checksums and all, harms no host."""

import hashlib
import math
import struct
from pathlib import Path

from backups import refusal, site, small_cluster
from command import output

from coppice.v1 import coppice_pb2 as api


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, value: bytes | int | float) -> bytes:
    """A field that follows a message overrides or extends what that had."""
    if isinstance(value, bytes):
        return varint(number << 3 | 2) + varint(len(value)) + value
    if isinstance(value, float):
        return varint(number << 3 | 5) + struct.pack("<f", value)
    return varint(number << 3) + varint(value)


def add_blob(folder: Path, blob: bytes, is_leaf: bool = True) -> bytes:
    """Writes a pack that has it, as a zstd frame of one raw block, and returns its hash."""
    frame = b"\x28\xb5\x2f\xfd\xa0" + struct.pack("<II", len(blob), len(blob) << 3 | 1)[:7] + blob
    hash = hashlib.sha256(blob).digest()
    table = hash + struct.pack("<II", 88, len(frame) | is_leaf << 31)
    header = b"coppack1" + struct.pack("<Q", 1) + hashlib.sha256(table).digest()
    number = int(max((folder / "store").glob("*.pack")).stem) + 1
    (folder / f"store/{number:010}.pack").write_bytes(header + table + frame)
    return hash


def manifest(files: dict[str, int], root: bytes = bytes(32)) -> bytes:
    lines = (
        root + struct.pack("<QQ", size, len(name)) + name.encode() for name, size in files.items()
    )
    return b"\xff" + b"".join(lines)


def log_with_a_huge_field(folder: Path) -> bytes:
    root = add_blob(folder, b"\0" + (varint(2 << 3 | 2) + varint(3 << 28)).ljust(4096, b"\0"))
    for level in range(1, 5):
        root = add_blob(folder, bytes([level]) + root.ljust(32 * 32, b"\0"), is_leaf=False)
    return add_blob(folder, manifest({"bytes": 1 << 30}, root), is_leaf=False)


def test_an_edited_backup_is_refused(tmp_path: Path) -> None:
    folder = tmp_path / "backup"
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        output(local, "backup", folder)
        methods = fleet._connection._channel(fleet.hosts()[0].address).methods
        saved = methods["Save"](api.SaveRequest(cluster=cluster.id))
        cluster.prune(force=True)

        def write(node: bytes = saved.node, checkpoint: bytes = b"", root: bytes = b"") -> None:
            edited = api.SavedCluster(
                cluster=saved.cluster,
                node=node,
                checkpoint=saved.checkpoint + checkpoint,
                roots=saved.roots + root,
            )
            body = field(3, edited.SerializeToString())
            header = f"coppice backup 1 {hashlib.sha256(body).hexdigest()}\n"
            (folder / "index").write_bytes(header.encode() + body)

        for node, why in (
            (saved.node.replace(field(9, b"m0"), field(9, b"../../x")), "does not fit its state"),
            (saved.node + field(16, 77), "does not fit its state"),
            (saved.node + field(13, field(31, math.nan)), "not a cluster as Save"),
        ):
            write(node)
            assert why in refusal(local, "restore", folder)
        write(checkpoint=field(1, field(2, 1 << 60) + field(11, 1 << 60)))
        assert "not a cluster as Save" in refusal(local, "restore", folder)

        holes = add_blob(folder, manifest({str(n): (60 << 20) + 1 for n in range(9)}))
        for number, root in (2, holes), (5, holes), (5, log_with_a_huge_field(folder)):
            write(checkpoint=field(number, root), root=root)
            assert "budget" in refusal(local, "restore", folder)
        write()
        assert local.json("restore", folder)["restored"] == [cluster.id]
