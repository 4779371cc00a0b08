"""Random work, before and after a member of etcd goes down. The fleet then goes on from it."""

import random
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from backups import small_cluster
from etcd_members import Members, killed_afterwards
from test_accepted_loss import collect, go_on_from, host_of, save
from waiting import eventually

import coppice

# Each step rewrites these pages, so that a checkpoint makes garbage of the last.
CHURN = "head -c 3M /dev/urandom 1<>/run/churn"


@dataclass
class Work:
    """Each cluster has a log of words, which its forks inherit."""

    rng: random.Random
    folder: Path
    logs: dict[str, list[str]] = field(default_factory=dict)
    pruned: set[str] = field(default_factory=set)

    def live(self) -> list[str]:
        return [id for id in self.logs if id not in self.pruned]

    def step(self, fleet: coppice.Fleet) -> None:
        cluster = fleet.get(self.rng.choice(self.live()))
        kind = self.rng.choice("append write save save save fork fork prune prune collect".split())
        word = f"{self.rng.getrandbits(32):x}"
        append = f"echo {word} >>/run/words; {CHURN}"
        print(kind, cluster.id, word)
        if kind == "append":
            cluster["m0"].exec(append).check()
        elif kind == "save":
            save(cluster, append, self.folder)
        elif kind == "write":
            cluster["m0"].write("/run/large", self.rng.randbytes(100_000))
        elif kind == "fork":
            for fork in cluster.fork(self.rng.randint(1, 2), history=self.rng.choice([0, 0, 600])):
                print("made", fork.id)
                self.logs[fork.id] = list(self.logs[cluster.id])
        elif kind == "prune" and len(self.live()) > 1:
            cluster.prune()
            self.pruned.add(cluster.id)
        elif kind == "collect":
            collect(fleet)
        if kind in ("append", "save"):
            self.logs[cluster.id].append(word)


def read_logs(fleet: coppice.Fleet) -> dict[str, list[str]]:
    eventually(lambda: fleet.check().problems == [], "every cluster is back, or pruned again")
    return {each.id: each["m0"].read("/run/words").decode().split() for each in fleet.list()}


def test_each_cluster_comes_back_at_a_state_of_its_own_and_no_earlier(tmp_path, rng, long):
    if not long:
        pytest.skip("only with --long")
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        with host_of(three) as fleet:
            root = small_cluster(fleet, tmp_path, history=0)
            root["m0"].exec("touch /run/words").check()
        work = Work(rng, tmp_path, {root.id: []})
        for _ in range(2):
            with host_of(three) as fleet:
                for _ in range(12):
                    work.step(fleet)
                known = {id: list(work.logs[id]) for id in work.live()}
                pruned_before = set(work.pruned)
                three.answer(0, "put", "key", "")
                three.stop(0)
                print("the member is down")
                for _ in range(12):
                    work.step(fleet)
            with host_of(three) as fleet:
                for _ in range(6):
                    work.step(fleet)
                collect(fleet)
            go_on_from(three, 0, "h0")
            with host_of(three) as fleet:
                back = read_logs(fleet)
            print("known", known, "back", back)
            assert known.keys() - work.pruned <= back.keys() and not back.keys() & pruned_before
            assert back, "the family had a live cluster all along"
            for id, log in back.items():
                assert log == work.logs[id][: len(log)] and len(log) >= len(known.get(id, []))
            work = Work(rng, tmp_path, back)
            for i in range(3):
                three.answer(i, "get", "key")
        with host_of(three) as fleet:
            for _ in range(6):
                work.step(fleet)
            collect(fleet)
        with host_of(three) as fleet:
            assert read_logs(fleet) == {id: work.logs[id] for id in work.live()}
