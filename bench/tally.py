"""Adds up what training.py measured, on one machine or on several.

    tally.py --json first.tally second.tally > run.json

Machines' wall clocks must agree to about a second.
"""

import argparse
import json
import math
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from figures import milliseconds, percentile, report, summary

OUTCOMES = "finished", "failed", "refused", "wrong_answers"
TIMES = "generator_lag", "command", "score", "keep", "pause", "wait", "node_list", "usable", "ready"
LIVE_PACE = 0.95
PERIOD_S = 10
NO_WAIT_S = 1
WARM_UP = 0.2  # Of the time for which steps arrive.

Sample = tuple[float, float]  # The Unix time at which it was taken, and its value.


@dataclass
class Tally:
    """Samples by name. An outcome's samples are numbers of rollouts."""

    samples: defaultdict[str, list[Sample]] = field(default_factory=lambda: defaultdict(list))

    def note(self, name: str, value: float = 1) -> None:
        self.samples[name].append((time.time(), value))

    def add(self, samples: dict[str, list[Sample]]) -> None:
        for name, more in samples.items():
            self.samples[name] += more

    def save(self, path: Path, options: argparse.Namespace) -> None:
        path.write_text(json.dumps({"settings": vars(options), "samples": self.samples}))

    def values(self, name: str, since: float = 0, until: float = math.inf) -> list[float]:
        return [value for at, value in self.samples[name] if since <= at < until]

    def figures(self) -> dict[str, Any]:
        """Each process notes `began` with the seconds for which its steps arrive, and `ended`."""
        began, arriving = min(self.samples["began"])
        seconds = max(max(self.samples["ended"])[0] - began, arriving)
        finished = sum(self.values("finished"))
        steady = sum(self.values("finished", began + WARM_UP * arriving, began + arriving))
        sent_mib = sum(self.values("sent_mib"))
        return {
            "series": self._series(began, seconds),
            "ready_ms_each": [round(1000 * each, 1) for each in sorted(self.values("ready"))],
            "hosts": max(self.values("serving_hosts"), default=0),
            "most_clusters": max(self.values("clusters"), default=0),
            "most_live_clusters": max(self.values("live_clusters"), default=0),
            "most_pressure": round(max(self.values("pressure"), default=0), 2),
            "sent_mib": {
                "in_all": round(sent_mib),
                "a_rollout": round(sent_mib / max(finished, 1), 2),
            },
            "seconds": round(seconds, 1),
            "rollouts": {outcome: sum(self.values(outcome)) for outcome in OUTCOMES}
            | {"unfinished": sum(self.values("started")) - finished - sum(self.values("failed"))},
            "rollouts_an_hour": round(3600 * finished / seconds),
            "steady_rollouts_an_hour": round(3600 * steady / ((1 - WARM_UP) * arriving)),
            "hosts_a_group": summary(self.values("hosts")),
            "guest_pace": {
                f"p{n}": round(percentile(self.values("pace"), n), 3) for n in (1, 5, 50)
            },
            "pace_spread_in_a_group": summary(self.values("spread")),
            "spread_but_for_idle": summary(self.values("spread_but_for_idle")),
            **{f"{name}_ms": milliseconds(self.values(name)) for name in TIMES},
            **self._host_loss(),
            "good_refused_offered": self._by_kind(),
            "good": self._good(arriving),
        } | self._recovery()

    def _recovery(self) -> dict[str, dict[str, float]]:
        if not self.samples["rate_changes_in"]:
            return {}
        changed = sum(min(self.samples["rate_changes_in"]))
        is_live = bool(self.samples["spread"])
        times = {
            "refusal": [at for at, _ in self.samples["refused"]],
            "wait": [at for at, seconds in self.samples["wait"] if seconds > NO_WAIT_S],
            "slow_rollout": [
                at for at, pace in self.samples["pace"] if is_live and pace < LIVE_PACE
            ],
        }
        last = {
            f"last_{name}": round(max([changed, *at]) - changed, 1) for name, at in times.items()
        }
        return {"seconds_after_the_change": last}

    def _host_loss(self) -> dict[str, Any]:
        """Of the first host that died. An `orphan` is dated by that, and is the time to answer."""
        if not self.samples["orphan"]:
            return {}
        died = min(self.samples["orphan"])[0]
        answers = sorted(took for at, took in self.samples["orphan"] if at == died)
        return {
            "loss_at_second": round(died - min(self.samples["began"])[0], 1),
            "loss_answered_ms": milliseconds(answers),
            "loss_answered_s_each": [round(took, 2) for took in answers],
            **{
                f"loss_{name}_{when}_ms": milliseconds(self.values(name, since, since + 60))
                for name in ("ready", "usable", "command")
                for when, since in (("minute_before", died - 60), ("minute_after", died))
            },
        }

    def _by_kind(self) -> dict[str, list[float]]:
        kinds = [name.split()[1] for name in self.samples if name.startswith("offered ")]
        counts = "good", "refused", "offered"
        return {kind: [sum(self.values(f"{each} {kind}")) for each in counts] for kind in kinds}

    def _good(self, arriving: float) -> dict[str, float]:
        """Rates are over the time for which steps arrived. A refused rollout was offered too."""
        offered, good = sum(self.values("offered")), sum(self.values("good"))
        return {
            "offered": offered,
            "good": good,
            "share": round(good / max(offered, 1), 3),
            "slow_only_for_idle": sum(self.values("slow_only_for_idle")),
            "offered_an_hour": round(3600 * offered / arriving),
            "good_an_hour": round(3600 * good / arriving),
        }

    def _series(self, began: float, seconds: float) -> list[dict[str, float]]:
        periods = [Tally() for _ in range(math.ceil(seconds / PERIOD_S))]
        for name, samples in self.samples.items():
            for at, value in samples:
                if 0 <= (index := int((at - began) // PERIOD_S)) < len(periods):
                    periods[index].samples[name].append((at, value))
        return [{"second": PERIOD_S * (i + 1)} | each._row() for i, each in enumerate(periods)]

    def _row(self) -> dict[str, float]:
        """`live_share` is of the clusters that are in a rollout, which a full host favours, and
        `live_clusters` is of them all. What has no samples is NaN."""
        paces = self.values("recent_pace")
        row = {outcome: sum(self.values(outcome)) for outcome in (*OUTCOMES, "good")} | {
            "hosts": min(self.values("serving_hosts"), default=math.nan),
            "clusters": max(self.values("clusters"), default=math.nan),
            "live_clusters": max(self.values("live_clusters"), default=math.nan),
            "live_share": sum(p >= LIVE_PACE for p in paces) / len(paces) if paces else math.nan,
            "pace": percentile(paces, 50),
        }
        for name in "ready", "usable", "command":
            row[f"{name}_p50_ms"] = 1000 * percentile(self.values(name), 50)
            row[f"{name}_p99_ms"] = 1000 * percentile(self.values(name), 99)
        return {name: round(value, 2) for name, value in row.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("files", nargs="+", help="from training.py --tally")
    parser.add_argument("--json", action="store_true", help="print the summary as JSON")
    options = parser.parse_args()
    tally = Tally()
    settings: list[dict[str, Any]] = []
    for name in options.files:
        saved = json.loads(Path(name).read_text())
        if settings:
            for whole_fleet in "sent_mib", "orphan":
                saved["samples"].pop(whole_fleet, None)
        tally.add(saved["samples"])
        settings.append(saved["settings"])
    rate = sum(each["rate"] for each in settings)
    whole = settings[0] | {"rate": rate, "machines": len(settings), "json": options.json}
    report(argparse.Namespace(**whole), tally.figures())


if __name__ == "__main__":
    main()
