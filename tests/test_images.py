"""Entries that a client builds, pulls or packs. test_compose.py runs such images in a guest."""

import io
import json
import os
import signal
import subprocess
import tarfile
import tomllib
from pathlib import Path
from unittest.mock import ANY

import pytest
from registry import PASSWORD, write
from waiting import eventually

import coppice
from coppice.local import PROGRAM


@pytest.fixture
def folder(tmp_path, monkeypatch) -> Path:
    monkeypatch.setenv("COPPICE_CACHE", str(tmp_path / "cache"))
    return tmp_path / "my env"


def build(folder: Path, text: str, *options: str) -> tuple[Path, str]:
    """Returns the built folder, which exists only after a success, and what was said."""
    write(folder, {"environment.toml": f'arch = "amd64"\n{text}'})
    output = folder.with_name(f"built-{os.urandom(4).hex()}")
    done = subprocess.run(
        [PROGRAM, "build", folder, output, *options], capture_output=True, text=True
    )
    assert output.exists() == (done.returncode == 0)
    return output, done.stderr


def files_of(archive: bytes) -> dict[str, bytes]:
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        return {m.name: f.read() for m in tar if m.isfile() and (f := tar.extractfile(m))}


def images(folder: Path, text: str) -> dict[str, dict]:
    """The settings of each built image, by its name."""
    output, said = build(folder, text)
    assert output.exists(), said
    found = {}
    for path in output.glob(".built/*.tar"):
        files = files_of(path.read_bytes())
        [image] = json.loads(files["manifest.json"])
        for name in image["RepoTags"]:
            found[name.removeprefix("docker.io/library/")] = json.loads(files[image["Config"]])[
                "config"
            ]
    return found


def test_a_name_is_pinned_to_its_first_digest_and_pulled_once(registry, folder):
    name = f"{registry.address}/team/app:1"
    entry = f'images = {{pull = "{name}"}}'
    first = registry.push("team/app:1", "LABEL version=first")
    assert images(folder, entry)[name]["Labels"]["version"] == "first"
    assert tomllib.loads((folder / "environment.lock").read_text()) == {"date": ANY, name: first}

    second = registry.push("team/app:1", "LABEL version=second")
    assert images(folder, f"# {entry}") == {}
    requests = registry.request_count()
    assert images(folder, entry)[name]["Labels"]["version"] == "first"
    assert registry.request_count() == requests
    for archive in folder.parent.glob("cache/archives/*.tar"):
        archive.unlink()
    assert images(folder, entry)[name]["Labels"]["version"] == "first"
    assert registry.request_count() > requests

    (folder / "environment.lock").unlink()
    both = images(
        folder, f'images = [{{pull = "{name}"}}, {{pull = "{name}@{first}", name = "old"}}]'
    )
    assert {n: each["Labels"]["version"] for n, each in both.items()} == {
        name: "second",
        "old:latest": "first",
    }
    assert tomllib.loads((folder / "environment.lock").read_text()) == {"date": ANY, name: second}


def pulled_and_built(registry, folder: Path, name: str) -> list[dict]:
    """The labels of an image, when it is pulled and when it is the base of a build."""
    write(folder, {"app/Dockerfile": f"FROM {registry.address}/{name}\nRUN test -e /bin/sh"})
    entries = f'images = [{{pull = "{registry.address}/{name}"}}, {{build = "app"}}]'
    return [settings["Labels"] for settings in images(folder, entries).values()]


@pytest.mark.parametrize("compression", ["gzip", "zstd"])
def test_an_oci_image_may_have_gzip_or_zstd_layers(registry, folder, compression):
    registry.push("team/plain:1", "LABEL kept=yes")
    registry.recompress("team/plain:1", "team/packed:1", compression)
    pulled, built = pulled_and_built(registry, folder, "team/packed:1")
    assert pulled["kept"] == built["kept"] == "yes"


@pytest.mark.parametrize(
    ("variants", "chosen"), [(["v1"], "v1"), (["v4", "v3", "v2"], "v2"), (["v3", ""], "")]
)
def test_the_plainest_variant_that_the_machines_run_is_chosen(registry, folder, variants, chosen):
    registry.push_index("team/app:1", variants)
    pulled, built = pulled_and_built(registry, folder, "team/app:1")
    assert pulled["variant"] == built["variant"] == chosen


def test_a_variant_that_the_machines_cannot_run_is_refused(registry, folder):
    registry.push_index("team/app:1", ["v4"])
    output, said = build(folder, f'images = {{pull = "{registry.address}/team/app:1"}}')
    assert not output.exists() and "variant" in said


def test_a_build_follows_its_dockerfile_and_sends_neither_context_nor_password(registry, folder):
    registry.push("team/base:1")
    dockerfile = """FROM team/base:1 AS wanted
        ARG WORD
        COPY source /source
        RUN test "$(cat /source)" = good
        ENV WORD=$WORD
        HEALTHCHECK CMD true
        FROM wanted
        RUN false"""
    write(folder / "App", {"ci/Other": dockerfile, "source": "good", ".env": PASSWORD})
    entry = """[[images]]
        build = "App"
        dockerfile = "ci/Other"
        target = "wanted"
        args = {WORD = "a b; $(c), d"}"""
    settings = images(folder, entry)["app:latest"]
    assert "WORD=a b; $(c), d" in settings["Env"]
    assert settings["Healthcheck"]["Test"] == ["CMD-SHELL", "true"]

    output, said = build(folder, entry)
    assert sorted(os.listdir(output)) == [".built", "environment.lock", "environment.toml"]
    assert len(list(folder.parent.glob("cache/archives/*.tar"))) == 1
    sent = b"".join(path.read_bytes() for path in output.rglob("*.*") if path.is_file())
    assert PASSWORD.encode() not in sent + said.encode()

    write(folder, {"App/source": "edited"})
    assert "exit code: 1" in build(folder, entry)[1]


def test_a_build_can_start_from_other_entries_in_any_order(registry, folder):
    registry.push("library/base:latest", "LABEL pulled=yes")
    dockerfiles = {
        "app": """ARG TAG=1
            FROM --platform=linux/amd64 team/lib:${TAG} AS tool
            FROM tool
            COPY --from=docker.io/library/base:latest /word /copy
            RUN cmp /word /copy""",
        "lib": "from base",
        "base": "FROM base\nLABEL word=one\nRUN echo one >/word",
        "tool": "FROM app",
    }
    write(folder, {f"{name}/Dockerfile": text for name, text in dockerfiles.items()})
    entries = """images = [{build = "tool"}, {build = "app", args = {TAG = "2"}},
        {build = "lib", name = "team/lib:2"}, {build = "base"}]"""
    for word in "one", "two":
        write(folder, {"base/Dockerfile": dockerfiles["base"].replace("one", word)})
        labels = images(folder, entries)["tool:latest"]["Labels"]
        assert (labels["pulled"], labels["word"]) == ("yes", word)
    write(folder, {"base/Dockerfile": "FROM app"})
    assert "name each other" in build(folder, entries)[1]


def file_in_image(folder: Path, text: str, name: str) -> str:
    """What the topmost layer of `app` that has this file holds in it."""
    output, said = build(folder, text)
    assert output.exists(), said
    for path in output.glob(".built/*.tar"):
        files = files_of(path.read_bytes())
        [image] = json.loads(files["manifest.json"])
        if image["RepoTags"][0].endswith("app:latest"):
            layers = [files_of(files[layer]) for layer in reversed(image["Layers"])]
            return next(layer[name] for layer in layers if name in layer).decode()
    raise AssertionError("no image is named app")


@pytest.mark.parametrize(
    "dockerfile, arguments",
    [
        ("FROM base\nARG ROLE\nENV ROLE=$ROLE", 'ROLE = "WORD"'),
        ("ARG ROLE=WORD\nFROM base\narg \\\n# why\n  ROLE\nENV ROLE=$ROLE", ""),
        ("FROM base\nARG ROLE=WORD\nENV ROLE=$ROLE", ""),
        ("FROM triggers", 'ROLE = "WORD"'),
        ("FROM volume\nENV ROLE=$ROLE", 'ROLE = "WORD"'),
    ],
)
def test_a_build_has_its_own_arguments(registry, folder, dockerfile, arguments):
    registry.push("library/base:latest")
    registry.push("library/triggers:latest", "ONBUILD ARG ROLE\nONBUILD ENV ROLE=$ROLE")
    registry.push("library/volume:latest", "VOLUME /data\nONBUILD ARG ROLE")
    for word in "api", "worker":
        write(folder, {"app/Dockerfile": dockerfile.replace("WORD", word)})
        entry = f'images = {{build = "app", args = {{{arguments.replace("WORD", word)}}}}}'
        assert f"ROLE={word}" in images(folder, entry)["app:latest"]["Env"]


@pytest.mark.parametrize(
    "mount",
    ["source=word,target=/m/word", "target=/m", "from=first,target=/m", "from=lib,target=/m"],
)
def test_a_build_follows_what_it_mounts_and_is_otherwise_reused(registry, folder, mount):
    registry.push("library/base:latest")
    first = "FROM base AS first\nCOPY word /word\n"
    second = f"FROM base\nRUN --mount=type=bind,{mount} cp /m/word /copy"
    write(folder, {"app/Dockerfile": first + second, "app/lib": first})
    entries = 'images = [{build = "app"}, {build = "app", dockerfile = "lib", name = "lib"}]'
    for word in "one", "two", "two":
        write(folder, {"app/word": word})
        assert file_in_image(folder, entries, "copy") == word
    assert len(list(folder.parent.glob("cache/archives/*.tar"))) == 4


@pytest.mark.parametrize(
    "dockerfile",
    ["\ufeffFROM lib", "ARG BASE\nFROM ${BASE:-lib}", "# escape=`\r\nFROM `\r\n  lib\r\n"],
)
def test_a_base_that_is_built_is_not_taken_from_the_registry(registry, folder, dockerfile):
    registry.push("library/lib:latest", "LABEL origin=registry")
    files = {"app/Dockerfile": dockerfile, "app/Containerfile": "FROM lib\nLABEL origin=other"}
    write(folder, {**files, "lib/Containerfile": "FROM lib\nLABEL origin=built"})
    built = images(folder, 'images = [{build = "app"}, {build = "lib"}]')
    assert built["app:latest"]["Labels"]["origin"] == "built"


def test_a_build_may_use_linked_copies_and_run_here_documents(registry, folder):
    registry.push("library/base:latest", "COPY busybox/run /tmp")
    dockerfile = r"""FROM base
COPY --link word /said
RUN <<EOF
# It's no instruction:
FROM=two
printf '%s\n' "$FROM" >>/said
EOF
RUN cat <<'END' >>/said
$three\n
END
RUN <<EOF
#!/bin/awk -f
BEGIN { print "four" >>"/said" }
EOF
RUN echo $((5<<0)) >>/said
"""
    write(folder, {"app/Dockerfile": dockerfile, "app/word": "one\n"})
    said = file_in_image(folder, 'images = {build = "app"}', "said")
    assert said.split() == ["one", "two", r"$three\n", "four", "5"]


def test_a_build_may_copy_here_documents(registry, folder):
    registry.push("library/base:latest", "ENV INHERITED=base")
    dockerfile = r"""FROM base
ARG WORD
COPY <<EOF /one
# "$WORD" it's ${INHERITED} ${UNSET:-default} \$WORD \\ `x`

EOF
COPY --chmod=755 <<-"two" <<three /in/
<tab>$WORD \n
two
3
three
RUN cat /one /in/two /in/three >/said && ls -l /one /in/two | cut -c1-10 >>/said
"""
    write(folder, {"app/Dockerfile": dockerfile.replace("<tab>", "\t")})
    for word in "a b", "c":
        entry = f'images = {{build = "app", args = {{WORD = "{word}"}}}}'
        assert file_in_image(folder, entry, "said").splitlines() == [
            f"""# "{word}" it's base default $WORD \\ `x`""",
            *("", r"$WORD \n", "3", "-rwxr-xr-x", "-rw-r--r--"),
        ]


def test_a_mount_of_the_context_lacks_ignored_files_and_writes_to_no_project(registry, folder):
    registry.push("library/base:latest")
    write(folder / "app", {".dockerignore": "ignored", "ignored": ""})
    for word in "first", "second":
        mount = "--mount=type=bind,target=/m,rw"
        write(folder, {"Dockerfile": f"FROM base\nRUN {mount} touch /m/{word} && ls -A /m >/said"})
        entry = 'images = {build = "app", dockerfile = "../Dockerfile"}'
        assert file_in_image(folder, entry, "said").split() == [".dockerignore", word]
    assert sorted(os.listdir(folder / "app")) == [".dockerignore", "ignored"]


@pytest.mark.parametrize("mount", ["type=bind,from=first", "from=first,readwrite"])
def test_a_chosen_stage_mounts_another_as_that_was_built(registry, folder, mount):
    registry.push("library/base:latest")
    for word in "two", "three":
        dockerfile = f"""FROM base AS first
            RUN echo one >/word
            FROM base AS wanted
            RUN --mount={mount},target=/m cp /m/word /said; (echo {word} >/m/word); true
            FROM base"""
        write(folder, {"app/Dockerfile": dockerfile})
        entry = 'images = {build = "app", target = "wanted"}'
        assert file_in_image(folder, entry, "said") == "one\n"


AS_IN_DOCKER = {
    "USER later\nWORKDIR /\nENV U=7\nUSER $U\nENV U=8\nWORKDIR /a\nUSER 0\nRUN stat -c %u .": "7",
    "ENV M=1\nARG OUT=/$M\nENV M=2\nFROM first\nRUN echo $OUT": "/1",
    "ARG JSON\nENV JSON=$JSON\nFROM first\nARG JSON\nENV JSON=$JSON\nRUN echo $JSON": '["$a"]',
    "RUN --mount=source=src,target=/m stat -c %a /m": "700",
    "WORKDIR /a\nRUN --mount=source=src,target=b --mount=type=cache,dst=c echo /a/* b/*": (
        "/a/b /a/c b/deep"
    ),
    "HEALTHCHECK --start-interval=1s CMD true\nRUN --network=default echo ran": "ran",
    "RUN cat <<\\EOF >/a\n$A\nEOF\nCOPY <<EOF /b\nB\nEOF\nRUN cat /a /b": "$A B",
    "RUN echo a >/a\nFROM first\nCOPY --from=FIRST /a /b\nRUN cat /a /b": "a a",
    "VOLUME /data\nFROM first\nRUN mkdir -p /data && echo kept >/data/x\nRUN cat /data/x": "kept",
    "RUN mkdir -p /declared && echo kept >/declared/x\nRUN cat /declared/x": "kept",
    'ARG A=1 B="2 3" C=4\nENV C=5\nFROM first\nRUN echo $A $B $C': "1 2 3 5",
    "ARG LEVEL=new\nRUN echo $LEVEL": "new",
    "ARG LEVEL=new\nFROM first\nRUN echo $LEVEL": "it's old",
    "ARG LEVEL\nRUN echo $LEVEL": "it's old",
    "USER 7\nWORKDIR /bin\nWORKDIR /a/b\nCOPY . .\nUSER 0\nRUN stat -c %u .. . src /bin": "7 7 0 0",
    "COPY . /a\nRUN cd /a; find . -type f | sort": "./main.py ./src/deep/lib.py",
}


@pytest.mark.parametrize("steps", AS_IN_DOCKER)
def test_a_step_sees_what_it_would_in_docker(registry, folder, steps):
    registry.push("library/base:latest", 'ENV LEVEL="it\'s old"\nVOLUME /declared')
    files = dict.fromkeys(["main.py", "src/deep/lib.py", "src/notes", "src/no/secret.py"], "")
    files[".dockerignore"] = "\ufeff*\r\n!**/*.py\r\nsrc/no\r\n"
    files["Dockerfile"] = f"""ARG JSON='["$a"]'\nFROM base AS first\n{steps} >/said"""
    write(folder / "app", files | {"src/no/c++/[user-id]/page.py": ""})
    (folder / "app/src").chmod(0o700)
    said = file_in_image(folder, 'images = {build = "app"}', "said")
    assert said.split() == AS_IN_DOCKER[steps].split()


def test_no_step_is_lost_after_a_long_one_or_in_a_stage_that_a_default_names(registry, folder):
    registry.push("library/base:latest")
    rows = "# it's a row\n" * 2000 + ("行" * 12_000 + "\n") * 2
    dockerfile = f"ARG STAGE=base\nFROM base AS base\nRUN cat <<EOF >/rows\n{rows}EOF\n"
    write(folder, {"app/dockerfile": dockerfile + "FROM ${STAGE}\nRUN cp /rows /said"})
    assert file_in_image(folder, 'images = {build = "app"}', "said") == rows


def test_only_a_step_that_asks_for_it_has_no_network(registry, folder):
    registry.push("library/base:latest")
    step = f"nc {registry.address.replace(':', ' ')} </dev/null; echo $? >>/said"
    dockerfile = f"FROM base\nRUN {step}\nRUN --network=none {step}\nRUN {step}"
    write(folder, {"app/Dockerfile": dockerfile})
    assert file_in_image(folder, 'images = {build = "app"}', "said").split() == ["0", "1", "0"]


def test_an_image_has_the_settings_that_docker_would_give_it(registry, folder):
    registry.push("library/base:latest", 'ENV LEVEL="it\'s old" MODE=old\nVOLUME /declared')
    dockerfile = """FROM base AS first
        VOLUME /data
        ARG LEVEL=new MODE
        ENV SEEN=$LEVEL MODE=$MODE
        SHELL ["/bin/ash", "-ec"]
        FROM first
        CMD serve
        EXPOSE 90-91/udp 80"""
    write(folder, {"app/Dockerfile": dockerfile})
    settings = images(folder, 'images = {build = "app", args = {MODE = "given"}}')["app:latest"]
    assert {"LEVEL=it's old", "SEEN=new", "MODE=given"} < set(settings["Env"])
    assert settings["Cmd"] == ["/bin/ash", "-ec", "serve"]
    assert sorted(settings["Volumes"]) == ["/data", "/declared"]
    assert sorted(settings["ExposedPorts"]) == ["80/tcp", "90/udp", "91/udp"]


def test_a_copy_keeps_a_set_user_id_bit(registry, folder):
    registry.push("library/base:latest")
    dockerfile = "FROM base\nCOPY tool /\nRUN stat -c %a /tool >/said"
    write(folder / "app", {"Dockerfile": dockerfile, "tool": ""})
    (folder / "app/tool").chmod(0o4755)
    assert file_in_image(folder, 'images = {build = "app"}', "said") == "4755\n"


def test_a_variable_may_lose_a_prefix(registry, folder):
    write(folder, {"app/Dockerfile": "FROM scratch\nARG TAG=v1\nENV VERSION=${TAG#v}"})
    assert "VERSION=1" in images(folder, 'images = {build = "app"}')["app:latest"]["Env"]


def test_an_exception_reaches_an_ignored_folder_of_any_name(registry, folder):
    files = {"Dockerfile": "FROM scratch\nCOPY . /", ".dockerignore": "*\n!**/*.py"}
    write(folder / "app", files | {"a.py": "", "c++/b.py": "kept"})
    assert file_in_image(folder, 'images = {build = "app"}', "c++/b.py") == "kept"


def test_a_writable_mount_of_a_trigger_writes_to_no_project(registry, folder):
    registry.push("library/base:latest", "ONBUILD RUN --mount=type=bind,target=/m,rw touch /m/new")
    write(folder, {"app/Dockerfile": "FROM base"})
    output, said = build(folder, 'images = {build = "app"}')
    assert output.exists(), said
    assert os.listdir(folder / "app") == ["Dockerfile"]


def test_a_failure_names_its_line_quotes_the_tool_and_leaves_nothing(registry, folder):
    registry.push("library/base:1")
    dockerfile = "FROM base:1\nRUN echo $((6 * 7)) reasons; exit 3"
    write(folder, {"app/Dockerfile": dockerfile, "empty/x": ""})
    for entry, complaint in {
        'images = {build = "app"}': "42 reasons",
        'images = {build = "empty"}': "Dockerfile",
        'images = {build = "absent"}': "there is no folder",
        'images = {build = "."}': "cannot be the name of an image",
        'images = {build = "app", args = {N = 1}}': "expected strings",
        'images = {build = "app", pull = "base:1"}': "exactly one of",
        'images = {pull = "base:2"}': "manifest unknown",
        'images = {pull = "https://base"}': "expected the name of an image",
        'files = {pack = "absent", to = "/x"}': "there is no file or folder",
    }.items():
        error = build(folder, entry)[1].rpartition("coppice: ")[2]
        assert error.startswith(f"{folder}/environment.toml:2: ") and complaint in error
    registry.log_in("wrong-horse")
    said = build(folder, 'images = {pull = "base:1"}')[1]
    assert "authentication required" in said and "wrong-horse" not in said
    assert {path.suffix for path in folder.parent.glob("cache/archives/*")} <= {".lock"}
    assert set(os.listdir(folder.parent)) <= {"cache", "home", folder.name}
    assert not (folder / "environment.lock").exists()


def test_an_interrupted_build_stops_and_leaves_nothing(registry, folder):
    registry.push("library/base:1")
    mark = f"9999.{os.getpid()}"
    write(
        folder,
        {
            "app/Dockerfile": f"FROM base:1\nRUN sleep {mark}",
            "environment.toml": 'images = {build = "app"}',
        },
    )

    def is_sleeping() -> bool:
        return subprocess.run(["pgrep", "-f", f"sleep {mark}"]).returncode == 0

    with subprocess.Popen([PROGRAM, "build", "--arch=amd64", folder, folder / "output"]) as process:
        eventually(is_sleeping, "the build runs")
        process.send_signal(signal.SIGINT)
    assert process.returncode != 0
    eventually(lambda: not is_sleeping(), "the build stops")
    assert sorted(os.listdir(folder)) == ["app", "environment.toml"]


def test_packed_files_keep_their_links_modes_and_owners(fleet, tmp_path):
    source, folder = tmp_path / "it's -a $folder", tmp_path / "mine"
    write(source, {"key": "one", ".git/HEAD": ""})
    (source / "key").chmod(0o600)
    (source / "empty").mkdir(0o700)
    (source / "link").symlink_to("key")
    write(
        folder,
        {
            "environment.toml": f"""memory = "256MiB"
        files = [{{pack = "../{source.name}", to = "/srv/it's"}},
                 {{pack = "../{source.name}/key", to = "/a/b"}}]"""
        },
    )

    def create() -> coppice.Cluster:
        return fleet.create(folder, "stepped")

    first = create()
    os.utime(source / "key", (1, 1))
    assert create().digest() == first.digest()
    listing = first["m0"].exec("cat /a/b; find * .git -printf ' %p,%M,%U'", cwd="/srv/it's").stdout
    user = os.getuid()
    assert listing == f"one empty,drwx------,{user} key,-rw-------,{user} link,lrwxrwxrwx,{user}"
    write(source, {"key": "two"})
    assert create()["m0"].read("/srv/it's/link") == b"two"


def test_packed_files_keep_their_order_in_time_and_spare_the_machines_folders(fleet, tmp_path):
    names = ["srv/b", "srv/c", "srv/a", "tmp/seed", "bin/tool", "srv/back\\tslash"]
    write(tmp_path / "overlay", {name: name for name in names})
    for age, name in enumerate(names):
        os.utime(tmp_path / "overlay" / name, ns=(0, 10**18 - age * 1000))
    os.link(tmp_path / "overlay/tmp/seed", tmp_path / "overlay/tmp/twin")
    settings = """memory = "256MiB"
        files = [{pack = "../overlay", to = "/"},
                 {pack = '../overlay/srv/back\\tslash', to = "/new/folder/"}]"""
    write(tmp_path, {"mine/environment.toml": settings})
    script = """ls -t /srv; stat -c '%a %F' /tmp /bin; ls /usr/bin/tool /new/folder/*
        stat -c %h /tmp/twin; cat /tmp/twin"""
    assert fleet.create(tmp_path / "mine", "stepped")["m0"].exec(script).stdout.splitlines() == [
        *("b", "c", "a", "back\\tslash"),
        *("1777 directory", "777 symbolic link"),
        *("/new/folder/back\\tslash", "/usr/bin/tool", "2", "tmp/seed"),
    ]


def test_files_of_two_packs_keep_their_order_in_time(folder):
    write(folder, {"src/edited": "", "out/old": ""})
    os.utime(folder / "out/old", (1e9, 1e9))
    output, _ = build(folder, 'files = [{pack = "src", to = "/s"}, {pack = "out", to = "/o"}]')
    times: dict[str, float] = {}
    for path in output.glob(".built/*"):
        with tarfile.open(path) as archive:
            times |= {each.name: each.mtime for each in archive}
    assert times["folder/old"] < times["folder/edited"]


def test_an_output_inside_the_context_is_not_copied_into_the_image(registry, folder):
    registry.push("library/base:latest")
    dockerfile = "FROM base\nCOPY . /app\nRUN ls /app >/said"
    write(folder.parent, {"Dockerfile": dockerfile, ".dockerignore": "home\ncache"})
    said = file_in_image(folder, 'images = {build = "..", name = "app"}', "said")
    assert said.splitlines() == ["Dockerfile", folder.name]


def test_other_users_cannot_read_what_was_built_or_packed(registry, folder):
    write(folder, {"app/Dockerfile": "FROM scratch\nCOPY key /", "app/key": "secret"})
    (archives := folder.parent / "cache/archives").mkdir(parents=True)
    archives.chmod(0o755)
    output, _ = build(folder, 'images = {build = "app"}\nfiles = {pack = "app", to = "/app"}')
    assert [each.stat().st_mode & 0o777 for each in (archives, output)] == [0o700, 0o700]


def test_a_built_folder_gives_a_host_no_more_than_a_plain_one(fleet, tmp_path):
    folder = tmp_path / "mine"
    write(tmp_path, {"outside/key": "secret", "mine/note": ""})
    (folder / "link").symlink_to("../outside")
    refusals = []
    for more in "", '{pack = "note", to = "/note"}':
        write(folder, {"environment.toml": f'files = [{{from = "link/key", to = "/key"}}, {more}]'})
        with pytest.raises(coppice.Error) as refusal:
            fleet.create(folder)
        refusals.append(str(refusal.value))
    assert refusals[0] == refusals[1]

    output, _ = build(folder, 'files = {pack = "note", to = "/note"}')
    write(output, {"environment.toml": 'files = {pack = "/etc/hostname", to = "/note"}'})
    with pytest.raises(coppice.BadEnvironment, match="toml:1: pack: this entry has not been built"):
        fleet.create(output)
