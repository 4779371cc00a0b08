"""`coppice init --from` a Compose project."""

import json
import subprocess
import tomllib
from pathlib import Path

import pytest
from command import output
from registry import PASSWORD, write
from test_own_environment import cache, local  # noqa: F401

import coppice
from coppice.local import PROGRAM

SHOP = {
    ".env": "GREETING=hello\n",
    "compose.yaml": """\
x-quick: &quick {interval: 1s, retries: 30}
services:
  db:
    image: team/db:1
    command: sh -c 'sleep 3; cp /run/secrets/token /data; httpd -f -h /data'
    volumes: ["data:/data", "./absent:/absent"]
    secrets: [token]
    healthcheck: {<<: *quick, test: wget -qO- localhost/token}
  migrate:
    image: team/db@DIGEST
    command: sh -c 'echo $$((6 * 7)) >/data/answer'
    volumes: ["data:/data"]
    deploy: {resources: {limits: {cpus: "4"}}}
  web:
    build: ./web
    ports: ["8080:80"]
    environment: {GREETING: "${GREETING}", DEBUG: "no"}
    volumes: ["./static:/www/static:ro"]
    depends_on: {db: {condition: service_healthy}}
secrets: {token: {file: token.txt}}
volumes: {data: {external: true}}
""",
    "compose.override.yaml": "services: {web: {environment: {PRICE: $$5}}}\n",
    "token.txt": "a token\n",
    "static/page": "a page\n",
    "web/version": "one\n",
    "web/Dockerfile": """FROM team/db:1
RUN head -c 20000000 /dev/zero >/library
COPY version /www/
HEALTHCHECK --interval=1s --retries=30 CMD wget -qO- localhost/said
CMD sleep 3; (echo $GREETING $DEBUG $PRICE; wget -qO- db/token db/answer) >/www/said; \
    httpd -f -h /www
""",
}


def init(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, "init", *arguments], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("first", "second", "cpus", "memory", "is_noted"),
    [
        ("cpus: 0.5", "mem_limit: 1g", 1, "8GiB", False),
        ("cpus: 2.5", 'cpuset: "0,1"', 3, "8GiB", False),
        (
            "mem_limit: 8g",
            "deploy: {resources: {limits: {cpus: '2', memory: 4G}}}",
            2,
            "13GiB",
            False,
        ),
        ("cpus: 16", "mem_limit: 200g", 8, "64GiB", True),
    ],
)
def test_the_machine_is_as_large_as_the_services_ask(
    project_tools, tmp_path, first, second, cpus, memory, is_noted
):
    services = f"services: {{a: {{image: a, {first}}}, b: {{image: b, {second}}}}}"
    write(tmp_path, {"compose.yaml": services})
    done = init(tmp_path, "mine", "--from=compose.yaml")
    settings = tomllib.loads((tmp_path / "mine/environment.toml").read_text())
    assert (settings["cpus"], settings["memory"]) == (cpus, memory)
    assert ("8 CPUs at most" in done.stdout + done.stderr) == is_noted


def test_a_project_runs_forks_and_follows_edits(
    local, fleet, registry, tmp_path, cache, monkeypatch  # noqa: F811
):
    monkeypatch.setenv("COPPICE_CACHE", str(cache))  # The command and Python share their layers.
    digest = registry.push("team/db:1")
    project, folder = tmp_path / "My Shop", tmp_path / "environment"
    write(project, {name: text.replace("DIGEST", digest) for name, text in SHOP.items()})
    output(local, "init", folder, "--from", project / "compose.yaml")
    cluster = fleet.get(output(local, "create", folder, "--clock=stepped").strip())

    siblings = cluster.fork(3)
    ask = "curl -fsS m0:8080/said m0:8080/version m0:8080/static/page"
    answers = {result.check().stdout for result in siblings.exec(ask, "m0")}
    assert answers == {"hello no $5\na token\n42\none\na page\n"}
    assert len({sibling.digest() for sibling in siblings}) == 1
    assert cluster["m0"].exec("docker compose ps --services").stdout.split() == ["db", "web"]
    assert cluster["m0"].exec(f"grep -rl {PASSWORD} /root /srv /var/lib/docker/image").stdout == ""
    assert not any(PASSWORD.encode() in log.read_bytes() for log in local.dir.glob("logs/*"))

    write(project, {"web/version": "two\n", "static/page": "another page\n"})
    steps: list[str] = []
    edited = fleet.create(folder, "stepped", progress=steps.append)
    assert edited["m0"].exec(ask).check().stdout.endswith("two\nanother page\n")
    assert [step for step in steps if "load" in step] == [
        "cached: load team/db:1",
        f"cached: load team/db@{digest}",
        "cached: load ../My Shop/web: its base",
        "load ../My Shop/web",
    ]
    names = edited["m0"].exec("docker images --format '{{.Repository}}' | sort").stdout
    assert names.split() == ["myshop-web", "team/db", "team/db"]

    write(project, {"compose.override.yaml": "services: {migrate: {command: ls /no-table}}"})
    output(local, "init", folder, "--force", "--from", project)
    file = folder / "environment.toml"
    file.write_text(file.read_text().replace("[[ready]]", "[[ready]]\ntimeout = 3"))
    with pytest.raises(coppice.BadEnvironment, match="/no-table: No such file"):
        fleet.create(folder, "stepped")


# Every service is asked the same. `docker compose up` here would not read the usual override.
RESOLVED = {
    ".env": "COMPOSE_FILE=compose.yaml:prod.yaml\nCOMPOSE_PROFILES=full\n",
    "compose.yaml": """\
x-idle: &idle {command: sleep 9999, network_mode: none}
services:
  api:
    <<: *idle
    build: {context: api, args: {ROLE: api}, tags: ["team/db:1"]}
    environment: {MODE: plain}
    volumes: ["./dist:/dist", "./app.conf:/app.conf", "./repository:/repository"]
    depends_on: {unchosen: {condition: service_started, required: false}}
  worker:
    <<: *idle
    image: team/db:1
    profiles: [full]
    environment: {MODE: "$$5"}
    configs: [{source: hook, target: /hook, mode: 0750}]
    secrets: [key]
    mem_limit: 512m
    memswap_limit: -1
    ulimits: {core: 0}
  unchosen: {image: absent, profiles: [other]}
configs: {hook: {content: echo hello}}
secrets: {key: {external: true}}
""",
    "compose.override.yaml": "services: {api: {environment: {MODE: dev}}}",
    "prod.yaml": "services: {api: {environment: {MODE: prod}}}",
    "api/Dockerfile": "FROM team/db:1\nARG ROLE\nRUN echo $ROLE >>/built",
    "repository/.git/HEAD": "main",
    "dev.conf": "dev",
    "prod.conf": "prod",
}


def resolved_by_compose(project: Path) -> dict[str, dict]:
    command = ["docker-compose", "config", "--format=json"]
    return json.loads(subprocess.check_output(command, cwd=project))["services"]


def test_the_cluster_has_what_compose_resolves(local, fleet, registry, tmp_path):  # noqa: F811
    registry.push("team/db:1")
    project, folder = tmp_path / "shop", tmp_path / "environment"
    write(project, RESOLVED)
    (project / "app.conf").symlink_to("dev.conf")
    output(local, "init", folder, "--from", project)
    (project / "app.conf").unlink()
    (project / "app.conf").symlink_to("prod.conf")
    write(project, {"dist/index.html": "made later"})
    machine = fleet.create(folder, "stepped")["m0"]

    def inside(service: str, *command: str) -> str:
        return machine.exec(["docker", "exec", f"shop-{service}-1", *command]).check().stdout

    services = resolved_by_compose(project)
    running = machine.exec("docker ps --format '{{.Names}}'").stdout.split()
    assert set(running) == {f"shop-{name}-1" for name in services} and len(running) == 2
    for name, service in services.items():
        for variable, value in service["environment"].items():
            assert inside(name, "sh", "-c", f'printf %s "${variable}"') == value.replace("$$", "$")
        for config in service.get("configs", []):
            assert inside(name, "stat", "-c0%a", config["target"]).strip() == config["mode"]
        for mount in service.get("volumes", []):
            source = Path(mount["source"])
            [file] = filter(Path.is_file, [source, *source.rglob("*")])
            target = mount["target"] / file.relative_to(source)
            assert inside(name, "cat", str(target)) == file.read_text()
    assert inside("worker", "sh", "-c", "cat /built /run/secrets/key; ulimit -Hc") == "api\n0\n"


@pytest.mark.parametrize(
    "names, chosen",
    [
        ("compose.yaml compose.override.yaml compose.override.yml", ""),
        ("docker-compose.yaml docker-compose.yml compose.override.yaml", ""),
        ("deploy/a.yaml deploy/b.yaml", "export COMPOSE_FILE='deploy/b.yaml:deploy/a.yaml'"),
        ("compose.yaml b.yaml", "COMPOSE_PATH_SEPARATOR=;\nCOMPOSE_FILE=compose.yaml;b.yaml"),
    ],
)
def test_init_reads_the_files_that_compose_would(project_tools, tmp_path, names, chosen):
    files = {name: f"services: {{a: {{image: {name}}}}}" for name in names.split()}
    write(tmp_path / "shop", {".env": chosen, **files})
    assert init(tmp_path, "--from=shop").returncode == 0
    model = json.loads((tmp_path / "environment.compose.json").read_text())
    assert model["services"] == resolved_by_compose(tmp_path / "shop")


def test_an_added_file_keeps_the_variables_of_the_project(project_tools, tmp_path):
    files = {
        ".env": "COMPOSE_FILE=deploy/a.yaml\nTAG=prod",
        "deploy/a.yaml": "services: {a: {image: 'a:${TAG:-dev}'}}",
        "more.yaml": "services: {a: {init: true}}",
    }
    write(tmp_path / "shop", files)
    assert init(tmp_path, "--from=shop", "-f", "shop/more.yaml").returncode == 0
    model = json.loads((tmp_path / "environment.compose.json").read_text())
    assert model["services"]["a"] == resolved_by_compose(tmp_path / "shop")["a"] | {"init": True}


def test_a_mount_may_begin_at_the_variable_for_the_current_folder(project_tools, tmp_path):
    text = "services: {a: {image: a, volumes: ['${PWD}/data:/data']}}"
    write(tmp_path, {"shop/compose.yaml": text})
    assert init(tmp_path, "--from=shop").returncode == 0
    assert 'pack = "shop/data"' in (tmp_path / "environment.toml").read_text()


def test_a_further_file_counts_though_the_project_has_an_environment(project_tools, tmp_path):
    files = {
        "compose.yaml": "services: {a: {image: dev}}",
        "b.yaml": "services: {a: {image: prod}}",
    }
    write(tmp_path / "shop", files)
    assert init(tmp_path, "shop", "--from=shop").returncode == 0
    assert init(tmp_path, "prod", "--from=shop", "-f", "shop/b.yaml").returncode == 0
    assert 'pull = "prod"' in (tmp_path / "prod/environment.toml").read_text()


def test_what_cannot_be_carried_over_is_named_with_its_line(project_tools, tmp_path):
    lines = [
        "x-common: &common",
        "  devices: [/dev/kvm]",
        "services:",
        "  app:",
        "    <<: *common",
        "    build:",
        "      dockerfile_inline: FROM scratch",
        "      ssh: [default]",
        "    volumes:",
        "      - .:/code",
        "      - ~/.aws:/root/.aws",
        "    platform: linux/arm64",
    ]
    # As Windows saves it.
    (tmp_path / "stack.yml").write_text("\r\n".join(lines), "utf-8-sig")
    notes = json.loads(init(tmp_path, "--json", "--from=stack.yml").stdout)["not_carried_over"]
    assert {tuple(note.split(": ")[:2]) for note in notes} == {
        ("stack.yml:2", "services.app.devices"),
        ("stack.yml:8", "services.app.build.ssh"),
        ("stack.yml:11", "services.app.volumes.1"),
        ("stack.yml:12", "services.app.platform"),
    }
    text = (tmp_path / "environment.toml").read_text()
    assert all(note in text for note in notes)
    settings = tomllib.loads(text)
    assert [entry["pack"] for entry in settings["files"] if "pack" in entry] == ["."]
    assert (tmp_path / settings["images"][0]["dockerfile"]).read_text() == "FROM scratch"


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("services:\n  a: {imag: x}", "imag"),
        ("services:\n  a: {image: '${ABSENT:?name an image}'}", "name an image"),
        ("services:\n  a: {image: x, profiles: [other]}", "COMPOSE_PROFILES"),
        ("services:\n  a:\n    build: nowhere", "compose.yaml:3: services.a.build.context"),
    ],
)
def test_a_broken_project_is_refused_and_nothing_is_written(
    project_tools, tmp_path, text, complaint
):
    write(tmp_path, {"compose.yaml": text})
    done = init(tmp_path, "mine", "--from=.")
    assert done.returncode == 1 and complaint in done.stderr
    assert not (tmp_path / "mine").exists()


def test_a_service_is_not_ready_while_it_keeps_crashing(fleet, registry, tmp_path):
    registry.push("library/box:latest")
    services = """services:
      cron: {image: box, restart: always, network_mode: none, command: sleep 8}
      late: {image: box, restart: always, network_mode: none, volumes: [./run:/run.sh],
             command: sh /run.sh}"""
    write(tmp_path / "shop", {"compose.yaml": services, "run": "sleep 6; ls /no-table"})
    assert init(tmp_path, "mine", "--from=shop").returncode == 0
    file = tmp_path / "mine/environment.toml"
    text = file.read_text()
    file.write_text(text.replace("[[ready]]", "[[ready]]\ntimeout = 16"))
    with pytest.raises(coppice.BadEnvironment, match="/no-table: No such file"):
        fleet.create(file.parent, "stepped")

    file.write_text(text)
    write(tmp_path / "shop", {"run": "mkdir /tried || exec sleep 9999; sleep 6; false"})
    machine = fleet.create(file.parent, "stepped")["m0"]
    state = machine.exec("docker inspect -f '{{.RestartCount}} {{.State.Status}}' shop-late-1")
    assert state.stdout == "1 running\n"


def test_a_service_that_keeps_exiting_with_0_must_still_pass_its_check(fleet, registry, tmp_path):
    registry.push("library/box:latest")
    services = """services: {a: {image: box, restart: always, network_mode: none,
      command: echo went to the background, healthcheck: {test: "false"}}}"""
    write(tmp_path / "shop", {"compose.yaml": services})
    assert init(tmp_path, "mine", "--from=shop").returncode == 0
    file = tmp_path / "mine/environment.toml"
    file.write_text(file.read_text().replace("[[ready]]", "[[ready]]\ntimeout = 10"))
    with pytest.raises(coppice.BadEnvironment, match="went to the background"):
        fleet.create(file.parent, "stepped")


def test_mounts_that_overlap_by_links_follow_them_and_share_files(fleet, registry, tmp_path):
    registry.push("library/box:latest")
    services = """services: {a: {image: box, command: sleep 9999, network_mode: none, volumes:
      [./releases:/all, ./current:/current, ./releases/data:/data, ./chosen:/chosen]}}"""
    project = tmp_path / "shop"
    write(project, {"compose.yaml": services})

    def release(number: str) -> None:
        write(tmp_path, {f"{top}/{number}/word": number for top in ("shop/releases", "disk")})
        for link, target in {
            "current": f"releases/{number}",
            "chosen": f"releases/{number}/word",
            "releases/data": f"{tmp_path}/disk/{number}",
        }.items():
            (project / link).unlink(missing_ok=True)
            (project / link).symlink_to(target)

    release("1")
    assert init(tmp_path, "mine", "--from=shop").returncode == 0
    release("2")
    with open(tmp_path / "mine/environment.toml", "a") as file:
        file.write('[[files]]\npack = "../shop/current/"\nas = "mount"\nto = "/opt"\n')
    machine = fleet.create(tmp_path / "mine", "stepped")["m0"]
    script = "cat /data/word /current/word; printf 3 >/current/word; cat /all/2/word /chosen"
    assert machine.exec(["docker", "exec", "shop-a-1", "sh", "-c", script]).stdout == "2233"
    assert machine.read("/opt/word") == b"2"


def test_a_mount_inside_another_may_become_a_link_that_leaves_it(registry, tmp_path):
    services = "services: {a: {build: ., volumes: [.:/code, ./data:/data]}}"
    write(tmp_path / "shop", {"compose.yaml": services, "Dockerfile": "FROM scratch"})
    assert init(tmp_path, "mine", "--from=shop").returncode == 0
    write(tmp_path, {"disk/rows": "moved to a disk"})
    (tmp_path / "shop/data").symlink_to("../disk")
    subprocess.run([PROGRAM, "build", "mine", "built"], cwd=tmp_path, check=True)
    assert any(b"moved to a disk" in each.read_bytes() for each in tmp_path.glob("built/.built/*"))


def test_mounts_inside_another_are_followed_wherever_they_have_gone(fleet, registry, tmp_path):
    registry.push("library/box:latest")
    services = """services: {a: {image: box, command: sleep 9999, network_mode: none, volumes:
      [.:/code, ./out:/out, ./var/db:/db, ./near:/near, ./whole:/whole, ./absent:/absent,
       ./chain:/chain, ./round:/round]}}"""
    project = tmp_path / "shop"
    write(project, {"compose.yaml": services, "kept/word": "c"})
    assert init(tmp_path, "mine", "--from=shop").returncode == 0
    write(tmp_path, {"disk/out/word": "a", "disk/var/db/word": "b", "disk/var/private": ""})
    links = {"out": "../disk/out", "var": "../disk/var", "near": "kept", "whole": project / "kept"}
    for link, target in {**links, "chain": "whole", "round": "../shop/kept"}.items():
        (project / link).symlink_to(target)
    machine = fleet.create(tmp_path / "mine", "stepped")["m0"]
    script = """cat /out/word /db/word /whole/word; printf d >/whole/word; printf e >/absent/word
        cat /near/word /code/near/word /code/absent/word /chain/word /round/word; ls /code/var"""
    assert machine.exec(["docker", "exec", "shop-a-1", "sh", "-c", script]).stdout == "abcddedddb\n"
