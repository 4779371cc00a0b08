"""A server in m0 that echoes, and notes how each connection ended."""

import socket

import coppice

SERVER = r"""perl -MIO::Socket::INET -e '
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 16) or die;
    exit if fork;
    while ($peer = $listener->accept) {
        next if fork;
        print $peer $data while $size = sysread $peer, $data, 65536;
        $how = defined $size ? "closed" : $!;
        open $ends, ">>/run/ends"; print $ends "$how\n"; exit
    } continue { close $peer }'; touch /run/ends"""
RESET = "Connection reset by peer"


def serving(fleet: coppice.Fleet, clock="live") -> coppice.Cluster:
    cluster = fleet.create("minimal", clock)
    cluster["m0"].exec(SERVER).check()
    return cluster


def echoes(peer: socket.socket, text: bytes = b"hello") -> bool:
    peer.sendall(text)
    return peer.recv(len(text), socket.MSG_WAITALL) == text


def call(port: int) -> socket.socket:
    peer = socket.create_connection(("127.0.0.1", port))
    assert echoes(peer)
    return peer


def ends(cluster: coppice.Cluster) -> list[str]:
    """A stepped cluster has as long as this command takes to notice."""
    return cluster["m0"].exec("sleep 2; cat /run/ends").stdout.splitlines()
