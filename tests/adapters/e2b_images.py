"""E2B's SDK with sandboxes of an image, from the registry that test_e2b.py has started."""

import os

import e2b
import pytest
from e2b import Sandbox, Template
from e2b_gateway import LONG_S, ask, run, serving

import coppice

IMAGE = os.environ["TEST_IMAGE"]
FETCH = "wget -qO- http://{}.test/file 2>/dev/null || echo refused"


@pytest.fixture(scope="module")
def to():
    with serving("--allow=files.test", "--allow=down.test") as options:
        yield options


def create(to, **options) -> Sandbox:
    return Sandbox.create(timeout=LONG_S, metadata={"image": IMAGE}, **options, **to)


def test_metadata_names_an_image_whose_files_and_settings_a_sandbox_has(to):
    with create(to) as box, create(to) as other:
        box.files.write("/link/note", "mine", user="user")
        assert run(box, "echo $KIND $PWD $(id -un); stat -c %U note") == "image /app root\nuser\n"
        assert run(box, "echo $HOME $(id -u) $(cat note)", user="user") == "/home/user 1000 mine\n"
        assert box.files.read("note") == "mine" and not other.files.exists("note")
        assert not box.files.exists("/usr/bin/docker") and box.files.exists("/proc/uptime")


def test_a_sandbox_downloads_by_its_own_rules(to):
    both = f"{FETCH.format('files')}; {FETCH.format('other')}"
    with create(to) as box, create(to, allow_internet_access=False) as closed:
        assert [run(each, both) for each in (box, closed)] == ["/filerefused\n", "refused\n" * 2]
        box.update_network({"allow_out": ["other.test"], "deny_out": ["0.0.0.0/0"]})
        assert run(box, both) == "refused\n/file"


def test_after_a_servers_outage_nothing_can_be_scored(to):
    with create(to) as box:
        run(box, "sleep 9999", background=True)
        for call in (
            lambda: run(box, FETCH.format("down")),
            lambda: run(box, "true"),
            lambda: box.files.read("/etc/passwd"),
            box.fork,
        ):
            with pytest.raises(e2b.SandboxException, match="OutsideUnavailable"):
                call()
        status, said = ask(box.get_host(80), "GET", "/", host=box.get_host(80))
        assert status == 502 and "OutsideUnavailable" in said


def test_a_template_is_built_used_replaced_and_deleted(to):
    def build(word: str) -> None:
        steps = Template().from_image(IMAGE).set_envs({"KIND": f"$KIND {word}"}).set_user("user")
        steps = steps.set_workdir("/srv").run_cmd("echo $KIND >built")
        Template.build(steps.set_start_cmd("sleep 2; touch up", "test -e up"), "team/own", **to)

    assert not Template.exists("team/own", **to)
    for word in "first", "second":
        build(word)
        with Sandbox.create("team/own", timeout=LONG_S, **to) as box:
            assert run(box, "id -un; cat built; ls") == f"user\nimage {word}\nbuilt\nup\n"
    with coppice.connect() as fleet:
        before = fleet.list()
        with pytest.raises(e2b.BuildException, match="exit code 3: why"):
            Template.build(
                Template().from_image(IMAGE).run_cmd("echo why; exit 3"), "team/own", **to
            )
        with pytest.raises(e2b.BuildException, match="manifest unknown"):
            Template.build(Template().from_image(f"{IMAGE}-absent"), "team/own", **to)
        assert fleet.list() == before and len(fleet.list({"e2b-template": "team/own"})) == 1
    assert [Template.delete("team/own", **to) for _ in range(2)] == [True, False]
