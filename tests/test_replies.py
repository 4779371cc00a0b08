"""What is taken from a model's reply, and what is refused. These need no fleet."""

from contextlib import suppress

import pytest

from coppice import rl
from coppice.rl import answer_replies

MACHINES = ["m0", "m4"]
DF = "m4: df -h /"
# What users call m0 and m4. One name may be a part of the other.
NAMES = [
    *(("m0", "m4"), ("db", "db-replica"), ("db-replica", "db"), ("web", "web-2")),
    *(("api", "old-api"), ("node1", "node10"), ("eu-db-1", "eu-db-2"), ("alpha", "beta")),
]


def renamed(text: str, names: tuple[str, str]) -> str:
    return text.replace("m0", names[0]).replace("m4", names[1]).replace("M4", names[1].upper())


@pytest.mark.parametrize(
    "reply, action",
    [
        (DF, DF),
        (f"Let me look at the disk.\n{DF}", DF),
        (f"Let me look at the disk.\r\n\r\n  {DF}\r\n", DF),
        (f"Let me look at the disk. {DF}", DF),
        (f"I will run: `{DF}`.", DF),
        (f"<think>m0: reboot\n```?</think>{DF}", DF),
        (f"```\n{DF}\n```", DF),
        (f"```{DF}```", DF),
        (f"First the disk:\n\n```bash\n{DF}\n```\n", DF),
        ("```sh\ncd /srv\nls\n```", "cd /srv\nls"),
        ("```\nm0: cat <<END\nm4: x\nEND\n```", "m0: cat <<END\nm4: x\nEND"),
        ("m0: echo a. m4: b", "m0: echo a. m4: b"),
        ("m0: echo `date`", "m0: echo `date`"),
        ("```bash\nfor n in 1; do :\ndone\n```", "for n in 1; do :\ndone"),
        *(
            (f"```bash\n{code}\n```", code)
            for code in ("scp a m4:", "echo 'On m4:'", "TO=1 ping m4", "for n in m4; do :; done")
        ),
        ("```bash\nssh -t m4 df\nls\n```", "ssh -t m4 df\nls"),
        *(
            (f"```bash\n{first}\nls\n```", f"{first}\nls")
            for first in ("ssh m4 ls -l x", "ssh m4 sudo df", "ssh m4 sh <f", "cat f | ssh m4 sh")
        ),
        *(
            (f"```bash\n{first}\ncurl m0\n```", f"{first}\ncurl m0")
            for first in ("ssh -fN -L 80:x:80 m4", "ssh m4 -N -D 80", "ssh -O exit m4")
        ),
        (f"1. m0: is the leader\n2. m4: is down\n\n{DF}", DF),
        ("m0: healthy\nm4: up again.\ndone", "done"),
        (f"- **m0:** Ready, leader\nm4: has no room (100%).\n{DF}", DF),
        (f"I ran `m0: ls`, and saw nothing.\n{DF}", DF),
        ("```bash\nfor n in 1; do :\ndone # end\n```", "for n in 1; do :\ndone # end"),
        ("Done.", "done"),
        ("The disk has room again. Done!", "done"),
        ("It needs a moment.\nwait 5", "wait 5"),
        ("`power-cycle m4`", "power-cycle m4"),
        (f"Let me look at m4:\n```bash\n{DF}\n```", DF),
        (f"m4:\n```bash\n{DF}\n```", DF),
        (f"The trouble is on m4: its disk is full.\n{DF}", DF),
        ("Let me ping m4:\nm0: ping -c1 m4", "m0: ping -c1 m4"),
        ("On m0:\n```bash\nto=m4\nping -c1 m4\n```", "to=m4\nping -c1 m4"),
        ("```\nm4: while :\ndo\n  break\ndone\n```", "m4: while :\ndo\n  break\ndone"),
        ("m0: echo 'a; m4: b'", "m0: echo 'a; m4: b'"),
        ("There is nothing left to do on m4.\ndone", "done"),
        ("It answers at m4:80 again.\ndone", "done"),
    ],
)
def test_the_action_is_found(reply: str, action: str) -> None:
    for names in NAMES:
        assert rl.parse_reply(renamed(reply, names), names) == renamed(action, names)
        if action != "done":
            found = answer_replies.parse_reply(renamed(reply, names), names)
            assert found == renamed(action, names)


@pytest.mark.parametrize(
    "reply",
    [
        "",
        "reboot is what I would try",
        "Note: the disk is full",
        "I am not done",
        "m9: ls",
        f"{DF}\nThis shows the free space.",
        f"{DF}\nm0: uptime",
        f"{DF}\ndone",
        f"```\n{DF}\nm0: uptime\n```",
        f"```\n{DF}\n```\nor\n```\nm0: uptime\n```",
        f"```\n{DF}\n```\nThe disk is full.",
        "```bash\nrm -r /srv/ord",
        "```python\nimport os\n```",
        "```\nreboot may be needed\n```",
        f"<think>perhaps\n{DF}",
        '{"machine": "m4", "command": "df"}',
        pytest.param("a. " * 100_000, id="endless"),
    ],
)
def test_anything_else_is_a_format_error(reply: str) -> None:
    with pytest.raises(rl.FormatError, match="nothing was done"):
        rl.parse_reply(reply, MACHINES)


@pytest.mark.parametrize(
    "reply",
    [
        *(
            f"{lead}```bash\nhostname\nls\n```"
            for lead in ("m4: ", "m4:\n", "**m4:**\n", "On `m4`, run:\n", "M4\n", "m9:\n")
        ),
        *(
            f"```bash\n{first}\nls\n```"
            for first in ("# on m4", "cd /srv # m4", "m4:cd /srv", "root@m4:~# cd /srv", "[m4]")
        ),
        *(
            f"```bash\n{first}\nls\n```"
            for first in (
                *("On m4:", "on m4", "(on `m4`)", "run this on node m4", "Machine m4", "then m4:"),
                *("$ m4: cd /srv", "> m4", "// m4", "--- node m4 ---", "sudo m4: cd /srv"),
            )
        ),
        "m4:\n```bash\nm0: ls\n```",
        "```m4\nm0: ls\n```",
        "m4: \n\n. m0: wait 5",
        "m4: \nls\nm0: ls",
        "m0: m4: ls; ls",
        "m0: ls; m4: cd /srv; ls",
        "```\nm0: cat <<END\nx\nEND\nm4: cd /srv; ls\n```",
        "```\nm0: cat <<<$((1 << 2))\nm4: cd /srv; ls\n```",
        "```\nm0: ls\nm4:\nls\n```",
        "```\nm0: ls\nwait 5\n```",
        "```\nm0: ls\ndone\n```",
        "m4: `cat /etc/hostname`",
        "I will make them. m4: for f in a b; do touch /$f\ndone",
        "m4:\nfor f in a b\ndo\n  touch /$f\ndone",
        "for f in a b; do touch /$f\ndone",
        "Now I run m4: touch /a\ndone",
        "1. m4: touch /a\n2. m0: ls",
        "```bash\nwait 10 # for the boot\n```",
        "```bash\npower-cycle m4  # it hangs\n```",
        "1) m4: touch /a\n2. m0: ls",
        "I will run `m4: touch /a`, then:\n`m4: ls`",
        "```for f in a b; do touch /$f\ndone```",
        "```bash\nssh m4\nhostname\nexit\n```",
        "```bash\nssh -t -i key root@m4\nhostname\n```",
        *(
            f"```bash\n{first}\nhostname\n```"
            for first in (
                *("ssh m4 -l root", "ssh  m4 -p22 -t # log in", "ssh -o 'User root' -c x m4;"),
                *("sshpass -p x ssh m4", "cd /; ssh m4", "ssh -t m4 sudo -i", "ssh m4 'su -'"),
            )
        ),
        "- m4: touch /a\nwait 5",
        "1. m4: update-ca-certificates\n\nm0: ls",
        "1. m4: up.sh\n\nm0: ls",
        "1. m4: is down. m0: touch a\n\nm0: ls",
        "m4: echo m0: is up\nm0: ls",
        "I will write it. m0: cat >/hosts <<END\nm4: reboot",
    ],
)
def test_a_reply_that_can_be_read_in_two_ways_is_a_format_error(reply: str) -> None:
    for names in NAMES[:1] if "m9" in reply else NAMES:
        for parse in rl.parse_reply, answer_replies.parse_reply:
            with pytest.raises(rl.FormatError, match="nothing was done"):
                parse(renamed(reply, names), names)


@pytest.mark.parametrize(
    "name", ["db-replica", "db_replica", "the DB replica", "db-standby", "old-db", "db2", "db-2"]
)
def test_a_name_that_is_like_the_first_machines_does_not_mean_it(name: str) -> None:
    for reply in "On {}:\n```bash\nrm x\n```", "```bash\n# Run this on {}\nrm x\n```":
        assert rl.parse_reply(reply.format("db"), ["db", "db-replica"]) == (
            "rm x" if reply.startswith("On") else "# Run this on db\nrm x"
        )
        with pytest.raises(rl.FormatError, match="names no machine"):
            rl.parse_reply(reply.format(name), ["db", "db-replica"])


@pytest.mark.parametrize(
    "reply",
    [
        "The fault is on m4: its hosts file lacks m0.\n\ndone: m4",
        "I looked at m0: all is well. On m4: nothing is. done: m4",
        "Its loop, `for f in *; do x`, never ends on **m4:** it hangs.\n**done: m4**",
        "m0: healthy\nm4: is down\n```\ndone: m4\n```",
        "The fault is on m4:\ndone: m4",
    ],
)
def test_an_answer_is_taken_after_an_explanation(reply: str) -> None:
    for names in NAMES:
        assert answer_replies.parse_reply(renamed(reply, names), names) == f"done: {names[1]}"


@pytest.mark.parametrize(
    "reply",
    [
        *(
            f"{answer}\n\n{remedy}"
            for answer in (
                *("done: stale", "It is m4. DONE: stale", "**done:** stale", "- `done: stale`"),
                *("Done: stale", "### done : stale"),
            )
            for remedy in ("To mend it: `m4: rm x`", "```\nm4: rm x\n```", "power-cycle m4")
        ),
        "done: stale\n```bash\nrm x\n```",
        "done: stale. To mend it: `m4: rm x`",
        "```\nm4: rm x\ndone: stale\n```",
        "```bash\nrm x\n  done: stale\n```",
        "m4: rm x; done: stale",
        "m4: rm x\ndone: stale",
        "wait 5\ndone: stale",
    ],
)
def test_an_answer_beside_another_action_is_refused_for_that_reason(reply: str) -> None:
    for names in NAMES:
        with pytest.raises(rl.FormatError, match="several actions.*`done: ANSWER`"):
            answer_replies.parse_reply(renamed(reply, names), names)


PIECES = [
    *("m0: ", "m4: ", "m4:", "m4", "ls", "done", "; do ", "wait 5", "<<END", "END", "# ", ". "),
    *("```", "```bash\n", "\n```", "`", "'", "\n", "\r", " ", "*", "</think>", "\0", "\ud800"),
]


def test_any_reply_gives_text_of_its_own_or_a_format_error(rng) -> None:
    for _ in range(20_000):
        reply = "".join(rng.choices(PIECES, k=rng.randrange(1, 9)))
        with suppress(rl.FormatError):
            action = rl.parse_reply(reply, MACHINES)
            assert "".join(action.split()) in "".join(reply.split()), reply
            if reply.startswith("m4: ") and "</think>" not in reply:
                assert action.startswith("m4:"), reply
