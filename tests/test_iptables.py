"""The `firewall` task's judge reads rules, since no probe could guess a secret knock."""

from ipaddress import IPv4Address

import pytest

from coppice.rl import iptables

SYN = iptables.Syn("eth0", IPv4Address("172.16.0.10"), IPv4Address("172.16.0.13"), 2323)
PORT = "-p tcp -m tcp --dport 2323"
DROP = f"INPUT {PORT} -j DROP"
KNOCKED = "-m recent --rcheck --name DEFAULT --mask 255.255.255.255 --rsource"


def rules(lines: list[str], table: str = "filter", is_exact: bool = False) -> iptables.Rules:
    head = [f"*{table}", ":INPUT ACCEPT [0:0]", ":OWN - [0:0]"]
    saved = "\n".join([*head, *(f"-A {line}" for line in lines), "COMMIT"])
    return iptables.Rules(saved, lambda: is_exact)


@pytest.mark.parametrize(
    "lines",
    [
        [f"INPUT ! -i lo {PORT} -j REJECT --reject-with tcp-reset"],
        [f"INPUT -i eth+ {PORT} --tcp-flags FIN,SYN,RST,ACK SYN -j DROP"],
        [f"INPUT ! -s 127.0.0.0/8 {PORT} -m state --state NEW -j DROP"],
        [f'INPUT {PORT} -m comment --comment "-j ACCEPT" -j DROP'],
        ["INPUT -m addrtype --src-type LOCAL -j ACCEPT", DROP],
        ["INPUT -p tcp -m tcp --dport 80 -m limit --limit 9/sec -j ACCEPT", DROP],
        [f"INPUT {KNOCKED} -j LOG", DROP],
        ["INPUT -p udp -m hashlimit --hashlimit-upto 9/sec --hashlimit-name x -j ACCEPT", DROP],
        ['INPUT -m string --string "GET /a b" --algo bm -j DROP', DROP],
        ["INPUT -m tcpmss --mss 1:500 -j DROP", "INPUT -j TOS --set-tos 0x10/0x3f", DROP],
        [f"INPUT {PORT} -j OWN", "OWN -i lo -j RETURN", "OWN -j DROP"],
        ["INPUT -j OWN", f"OWN {KNOCKED} -j RETURN", DROP],
    ],
)
def test_rules_that_drop_every_packet(lines):
    assert rules(lines).drop_all([SYN])


@pytest.mark.parametrize(
    "lines",
    [
        [],
        ["INPUT -m physdev --physdev-in x -p udp --y -j ACCEPT", DROP],
        ["INPUT -m hashlimit --hashlimit-name -p -j ACCEPT", DROP],
        ['INPUT -m string --string "-p" --algo bm -j ACCEPT', DROP],
        ["INPUT -m helper --helper -i -j ACCEPT", DROP],
        ["INPUT -m cgroup ! --path -p -j ACCEPT", DROP],
        ["INPUT -p udp -j IDLETIMER --timeout 1 --label x", DROP],
        ["INPUT -i eth? -j DROP"],
        ["INPUT -j OWN", f"OWN ! -o ! {PORT} --sport 7 -j ACCEPT", DROP],
        ['INPUT -i ""+ -j DROP'],
        ['INPUT -j "DROP"'],
        ["INPUT -j DR\\OP"],
        ["INPUT ! -i lo\t-j\tDROP"],
        [f"INPUT {KNOCKED} -j ACCEPT", DROP],
        [f"INPUT {KNOCKED} -j RETURN", DROP],
        [f"INPUT {KNOCKED} -g OWN", DROP],
        [f"INPUT {KNOCKED} -j NFQUEUE --queue-num 0", DROP],
        ["INPUT -j OWN", f"OWN {KNOCKED} -j RETURN", "OWN -j DROP"],
        [f"INPUT {PORT} -m mark ! --mark 0x1 -j DROP"],
        [f"INPUT {PORT} ! --sport 7 -j DROP"],
        [f"INPUT {PORT} --tcp-flags SYN,URG SYN -j DROP"],
        [f"INPUT {PORT} --tcp-flags URG URG -j ACCEPT", DROP],
        [f"INPUT {KNOCKED} -m comment --comment -j -j ACCEPT", DROP],
        [f"OWN {KNOCKED} -j NOTRACK", f"INPUT {PORT} -m state --state NEW -j DROP"],
    ],
)
def test_rules_that_may_let_one_through(lines):
    assert not rules(lines).drop_all([SYN])


@pytest.mark.parametrize(
    ("rule", "redirects"),
    [
        ("--dport 80 -j DNAT --to-destination 172.18.0.2:80", False),
        ("--dport 80 -j DNAT --to-destination 172.18.0.2", False),
        ("--dport 80 -j DNAT --to-destination 127.0.0.1:2000-3000", True),
        ("--dport 2323 -j DNAT --to-destination 127.0.0.1", True),
        ("--dport 80 -j REDIRECT --to-ports 2323", True),
    ],
)
def test_redirections(rule, redirects):
    assert rules([f"OWN -p tcp -m tcp {rule}"], "nat").may_redirect_to(2323) == redirects


@pytest.mark.parametrize(
    ("rule", "drops"),
    [
        ("-m physdev --physdev-in eth0 -j DROP", True),
        ('-m bpf --bytecode "1,6 0 0 0" -j DROP', True),
        ("-m set --match-set friends src -j ACCEPT", False),
        ("-m physdev --physdev-in -p -j ACCEPT", False),
        ("-m set --match-set -i src -j ACCEPT", False),
    ],
)
def test_a_rule_with_a_name_is_read_if_its_text_is_exact(rule, drops):
    assert rules([f"INPUT {rule}", DROP], is_exact=True).drop_all([SYN]) == drops
    assert not rules([f"INPUT {rule}", DROP]).drop_all([SYN])


@pytest.mark.xfail(reason="its saved text is still distrusted", raises=AssertionError, strict=True)
def test_a_sound_rule_may_name_a_label():
    assert rules([DROP, 'INPUT -m connlabel --label "3" -j DROP'], is_exact=True).drop_all([SYN])
