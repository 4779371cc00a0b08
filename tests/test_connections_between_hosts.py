"""A forwarded connection, when its cluster is forked to other hosts and when its host is lost."""

from echo_server import RESET, call, echoes, ends, serving
from outages import kill

from coppice.local import LocalFleet


def test_it_is_reset_alike_on_every_host_and_outlives_its_own(rng):
    with LocalFleet("4GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        parent = serving(fleet)
        with parent["m0"].forward(8000) as forward, call(forward.port) as peer:
            assert echoes(peer, rng.randbytes(50_000))
            children = parent.fork(3, clock="stepped", hosts=["h0", "h1", "h2"])
            kill(local, parent.host)
            assert echoes(peer, rng.randbytes(50_000))
            assert [ends(child) for child in children] == [[RESET]] * 3
            assert len(set(children.digests())) == 1
