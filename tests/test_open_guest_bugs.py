"""Known issues of guests' clocks, ports and networks. Each test fails until its bug is fixed."""

import socket
import time
from collections.abc import Iterator

import pytest

import coppice

TWO_TAGS = """
ip link set eth0 mtu 65535
ip link add link eth0 name outer up type vlan proto 802.1ad id 5
ip link add link outer name inner up type vlan id 6
ip address add 192.0.2.{number}/24 dev inner
"""


@pytest.fixture
def cluster(fleet: coppice.Fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@pytest.fixture
def server() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        yield listener


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the advance leaves its pacer behind")
def test_a_paused_cluster_with_an_open_call_stands_still_after_an_advance(cluster, server):
    cluster.advance(60)  # Its timers are then far apart, and the clock can run only to the next.
    call = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/8000; sleep 3000' >/dev/null 2>&1 & sleep 0.3"
    with cluster["m0"].expose(8000, to=f"127.0.0.1:{server.getsockname()[1]}"):
        cluster["m0"].exec(call).check()
        with server.accept()[0]:
            cluster.pause()
            try:
                for _ in range(20):
                    began_ns = cluster.clock_ns()["m0"]
                    cluster.advance(0.1)
                    time.sleep(0.5)
                    # An advance may overshoot by the network's latency, which is 0.2 ms.
                    assert cluster.clock_ns()["m0"] - began_ns < 0.101e9
            finally:
                cluster.resume()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its warning is taken for a call")
def test_a_warning_from_a_ports_listener_leaves_a_stepped_cluster_still(cluster, server):
    cluster["m0"].write("/etc/ld.so.preload", "/usr/lib/libremoved.so\n")
    with cluster["m0"].expose(8000, to=f"127.0.0.1:{server.getsockname()[1]}"):
        began_ns = cluster.clock_ns()["m0"]
        for _ in range(100):
            time.sleep(0.2)
            assert cluster.clock_ns()["m0"] - began_ns < 0.5e9


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="TCP connects it to itself")
def test_a_closed_port_does_not_answer_with_the_request(cluster):
    # The kernel then gives the caller the very port that it calls, as it otherwise does by chance.
    cluster["m0"].exec("echo 40000 40001 >/proc/sys/net/ipv4/ip_local_port_range").check()
    with pytest.raises(coppice.TaskFailed):
        cluster["m0"].exchange(40000, b"are you up?", timeout=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the card has room for one tag")
def test_a_full_frame_with_two_vlan_tags_leaves_the_network_card_working(cluster):
    for number, name in enumerate(["m0", "m1"], 1):
        cluster[name].exec(["sh", "-ec", TWO_TAGS.format(number=number)]).check()
    cluster["m0"].exec("ping -c 1 -W 2 192.0.2.2").check()
    cluster["m0"].exec("ping -c 1 -W 2 -s 65507 192.0.2.2")
    assert cluster["m0"].exec("ping -c 3 -W 2 m1").ok
