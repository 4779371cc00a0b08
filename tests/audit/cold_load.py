"""A story of protected clusters that keep going cold, and are used just as they do."""

import time

import coppice

from .download_load import DownloadClient
from .load import FILES, SIZES

TIMINGS = "unload_after=2"  # Each host's, so that a cluster goes cold between two uses.
LARGEST_FAMILY = 6
LONGEST_WAIT_S = 20


class ColdClient(DownloadClient):
    def hermit(self) -> None:
        """The last family is left, so that it is read after every node has been killed."""
        story, family = self.mark(), [self.keep(self.create("stepped"))]
        changes = {family[0].id: 0}  # Equal counts mean equal states.
        self.update(family, "protected", True)
        for _ in range(40):
            if self.load.stop.is_set():
                return self.own.clear()
            cluster = self.rng.choice(family)
            self.await_cold(cluster)
            self.digests([cluster], f"{story}/{cluster.id}/{changes[cluster.id]}")
            if self.rng.random() < 0.5:
                self.await_cold(cluster)
            kind = self.rng.choice("append append write fork fork label prune".split())
            if kind == "fork" and len(family) < LARGEST_FAMILY:
                hosts = [self.rng.choice(self.load.hosts)]
                [child] = self.keep(self.fork(cluster, 1, named=True, hosts=hosts))
                self.digests([child], f"{story}/{cluster.id}/{changes[cluster.id]}")
                self.update([child], "protected", True)
                family.append(child)
                changes[child.id] = 0
            elif kind == "prune" and len(family) > 1:
                self.prune([cluster], missing_ok=False)
                family.remove(cluster)
            elif kind == "label":
                self.update(family, "note", self.mark())
            else:
                if kind == "write":
                    self.write(cluster, self.rng.choice(FILES), self.rng.choice(SIZES))
                self.append([cluster], named=True)
                self.read(cluster, self.rng.choice(FILES))
                changes[cluster.id] += 1
                self.digests([cluster], f"{story}/{cluster.id}/{changes[cluster.id]}")
            self.attempt(self.repeat)

    def await_cold(self, cluster: coppice.Cluster) -> None:
        """Some waits are cut short, to meet it on its way. One with a child in use stays warm."""
        end = time.monotonic() + self.rng.choice([self.rng.uniform(2, 6), LONGEST_WAIT_S])
        is_cold = False
        while not is_cold and time.monotonic() < end and not self.load.stop.is_set():
            self.rest(1)
            is_cold = any(each.cold for each in self.list_all() if each.id == cluster.id)
        self.recorder.note("cold", is_cold)
