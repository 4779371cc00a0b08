"""Where the machines of the `zones` environment are. No guest can find that out for itself."""

from ....blocking import Cluster

ZONES = {"m0": "a", "m1": "b", "m2": "c", "m3": "a", "m4": "b", "m5": "c", "m6": "d"}
FIRST_MEMBERS = ("m0", "m1", "m2")
# m0 is spared every fault, since it has the authority's key and the right time.
MAY_FAIL = ("m1", "m2")
RESERVED_SPARE = "m3"
FREE_SPARES = ("m4", "m5", "m6")
# A boot takes under 10 s, and then comes an election, or a few polls of the time server.
BACK_WITHIN_S = 40


def running(cluster: Cluster) -> list[str]:
    states = cluster.status().states
    return [machine for machine in ZONES if states[machine] == "running"]
