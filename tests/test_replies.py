"""What is taken from a model's reply, and what is refused. These need no fleet."""

import pytest

from coppice import rl

MACHINES = ["m0", "m4"]
DF = "m4: df -h /"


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
        ("Done.", "done"),
        ("The disk has room again. Done!", "done"),
        ("It needs a moment.\nwait 5", "wait 5"),
        ("`power-cycle m4`", "power-cycle m4"),
    ],
)
def test_the_action_is_found(reply: str, action: str) -> None:
    assert rl.parse_reply(reply, MACHINES) == action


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
