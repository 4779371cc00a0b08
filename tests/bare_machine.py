"""A machine as a lab's Slurm cluster may have: glibc 2.34, BusyBox, and little else.

Commands run as a user with no name, home or capability, in a read-only root with one scratch
folder and no network. The kernel refuses user namespaces inside a chroot.
"""

import shutil
import subprocess
from pathlib import Path

USER = 54321
ENTER = f"""
ip link set lo up
mount --bind "$0/root" "$0/root"
cd "$0/root"
mount -o remount,bind,ro .
mount --bind "$0/scratch" scratch
mount -t proc proc proc
mount -t tmpfs -o mode=755 none dev
for name in null zero urandom random; do touch dev/$name; mount --bind /dev/$name dev/$name; done
setpriv --no-new-privs --bounding-set=-all,+sys_chroot,+setuid,+setgid \
  chroot --userspec={USER}:{USER} --groups= . \
  /bin/env -i PATH=/opt/coppice/bin:/bin /bin/sh -ec "cd /scratch; $1"
"""


class BareMachine:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.root = folder / "root"
        self.scratch = folder / "scratch"
        for name in "bin", "dev", "opt", "proc", "scratch":
            (self.root / name).mkdir(parents=True)
        fetch = Path(__file__).parents[1] / "scripts/fetch-old-glibc"
        shutil.copytree(subprocess.check_output([fetch], text=True).strip(), self.root / "lib64")
        shutil.copy("/bin/busybox", self.root / "bin")
        for name in set(subprocess.check_output(["busybox", "--list"], text=True).split()):
            if name != "busybox":
                (self.root / "bin" / name).symlink_to("busybox")
        self.scratch.mkdir()
        shutil.chown(self.scratch, USER, USER)

    def run(self, script: str) -> str:
        """Whatever the script leaves running ends with it."""
        isolate = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child"]
        command = [*isolate, "sh", "-ec", ENTER, str(self._folder), script]
        return subprocess.check_output(command, text=True)
