"""The web page, in a real browser, on a fleet of two hosts."""

import http.client
import re
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
from browser import Browser, Gateway, chromium, visiting
from outages import kill
from selenium.webdriver import ActionChains
from waiting import eventually

from coppice.local import LocalFleet

NODES = 2000
HOSTILE = """<img src=x onerror="window.owned=1"><script>window.owned=1</script>"""


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="4GiB", hosts=2, threads=2) as local:
        yield local


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with chromium() as browser:
        yield browser


@pytest.fixture
def page(browser, local, fleet) -> Iterator[Browser]:
    with visiting(browser, local.dir):
        yield browser


def drawn(page: Browser, kind: str = "") -> set[str]:
    return set(page.each(f"#tree circle[data-id]{kind}", "e.dataset.id"))


def fact(page: Browser, name: str) -> str:
    return page.text(f'#cluster [data-fact="{name}"]')


def pick(page: Browser, cluster_id: str) -> None:
    """With the mouse, which is tried again if the tree has moved under it."""

    def click() -> bool:
        for box in page.each(f'[data-id="{cluster_id}"]', "e.getBoundingClientRect()"):
            mouse = ActionChains(page.driver, duration=0)
            mouse.w3c_actions.pointer_action.move_to_location(
                round(box["x"] + box["width"] / 2), round(box["y"] + box["height"] / 2)
            )
            mouse.click().perform()
        return page.text("#cluster .name") == cluster_id

    eventually(click, f"{cluster_id} is selected")


def get(url: str, method: str = "GET") -> http.client.HTTPResponse:
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.request(method, parts.path, headers={"Connection": "close"})
    return connection.getresponse()


def test_the_tree_grows_and_shrinks_without_a_reload(page, fleet):
    eventually(lambda: page.each("#empty", "e.hidden") == [False], "it says that it is empty")
    base = fleet.create("minimal", clock="stepped")
    group = base.fork(6, paused=True, hosts=["h0", "h1"])
    family = {base.id, *(each.id for each in group)}
    eventually(lambda: drawn(page) == family, "both hosts' clusters are drawn")

    [grandchild] = group[0].fork(1, paused=True)
    group[1].protect()
    for each in group[0], *group[2:]:
        each.prune()
    left = {base.id, group[0].id, group[1].id, grandchild.id}
    eventually(lambda: drawn(page) == left, "the pruned have gone, but for the ancestor")
    assert drawn(page, ".pruned") == {group[0].id}
    assert drawn(page, ".protected") == {group[1].id}

    eventually(lambda: page.text("#hosts").count("of 4 GiB") == 2, "each budget is shown")
    eventually(lambda: "p99 ≤" in page.text("#forks") or "over" in page.text("#forks"), "a p99")
    assert max(page.each("#forks rect", "e.height.baseVal.value")) > 0


def test_a_cluster_is_described_whichever_host_has_it(page, fleet):
    base = fleet.create("minimal", clock="stepped")
    for n, copy in enumerate(base.fork(2, hosts=["h0", "h1"])):
        copy["m1"].exec(f"head -c 32M /dev/urandom >/dev/shm/noise-{n}")
        pick(page, copy.id)
        eventually(lambda: fact(page, "Host") == fleet.get(copy.id).host, "its host is shown")
        eventually(lambda: fact(page, "State") == "stepped", "its state is shown")
        clock = f"{copy.clock_ns()['m0'] / 1e9:.3f}"[:-1]
        eventually(lambda: fact(page, "Clock").startswith(clock), f"its clock reads {clock}")
        eventually(lambda: f"noise-{n}" in page.text("#commands"), "its command is shown")
        assert f"noise-{1 - n}" not in page.text("#commands")
        memory = r"[\d.]+ \w*B private, [\d.]+ \w*B shared"
        eventually(lambda: re.fullmatch(memory, fact(page, "In RAM")), "its memory is shown")
        copy["m2"].exec("echo later")
        eventually(lambda: "echo later" in page.text("#commands"), "new commands are shown")
    copy.prune()
    eventually(lambda: fact(page, "State") == "pruned", "it is shown to have gone")


def test_hostile_text_is_only_text(page, fleet):
    base = fleet.create("minimal", clock="stepped", labels={"<b>": HOSTILE})
    base["m0"].exec(["true", HOSTILE])
    pick(page, base.id)
    eventually(lambda: "<script>" in page.text("#commands"), "the command is shown")
    assert HOSTILE in fact(page, "Labels")
    assert page.each("aside img, aside script, main img, main script") == []
    assert page.run("return window.owned") is None

    # Even a mistake in the page's own code could not make markup of it.
    blunder = "try { document.body.innerHTML = arguments[0] } catch (error) { return error.name }"
    assert page.run(blunder, HOSTILE) == "TypeError"
    eventually(page.complaints, "the browser has reported it")


def test_two_thousand_nodes_are_readable(page, fleet, rng):
    parents = [fleet.create("minimal", paused=True)]
    family = {parents[0].id}
    while len(family) < NODES:
        size = min(rng.choice([8, 48, 48, 96]), NODES - len(family))
        group = rng.choice(parents).fork(size, paused=True, labels={"step": str(len(family))})
        parents += group[:2]
        family |= {each.id for each in group}
    eventually(lambda: drawn(page) == family, "every one is drawn")

    boxes = page.each("#tree circle[data-id]", "e.getBoundingClientRect()")
    boxes.sort(key=lambda box: box["left"])
    for i, box in enumerate(boxes):
        assert box["width"] >= 5
        for other in boxes[i + 1 :]:
            if other["left"] >= box["right"]:
                break
            assert other["top"] >= box["bottom"] or box["top"] >= other["bottom"]

    page.driver.find_element("id", "search").send_keys(f"step={group[0].labels['step']}")
    found = {each.id for each in group}
    eventually(lambda: drawn(page, ":not(.unmatched)") == found, "one group stands out")

    page.driver.find_element("id", "zoom-fit").click()
    fits = "e.scrollWidth <= e.clientWidth && e.scrollHeight <= e.clientHeight"
    assert page.each("#window", fits) == [True]


def test_nothing_is_read_without_the_secret(local, fleet):
    with Gateway(local.dir) as gateway:
        invitation = gateway.invitation()
        server = invitation.rpartition("/")[0]
        for path in "/", "/tree", "/metrics", "/main.js", f"/{'0' * 32}/tree", "/../tree":
            assert get(server + path).status == 403

        folder = server + get(invitation).headers["Location"]
        assert get(invitation).status == 403
        assert get(gateway.invitation()).status == 303

        reply = get(folder)
        assert b"<title>Coppice" in reply.read()
        assert "default-src 'none'" in reply.headers["Content-Security-Policy"]
        assert reply.headers["Referrer-Policy"] == "no-referrer"
        assert "Set-Cookie" not in reply.headers
        assert get(folder + "tree", "POST").status == 405
        for path in "../../../../etc/passwd", "../web/main.js", "clusters/", "clusters/none/memory":
            assert get(folder + path).status == 404


def test_the_page_outlives_the_host_that_served_it(page, local, fleet):
    eventually(lambda: page.text("#hosts").count("of 4 GiB") == 2, "both are shown")
    kill(local, "h0")
    try:
        eventually(lambda: "h0down" in page.text("#hosts"), "h0 is shown as down")
        assert page.each("header .trouble") == ["h0 down"]  # The list can be out of view.
    finally:
        local.up()
    eventually(lambda: "down" not in page.text("#hosts"), "h0 is shown again")


def test_commands_are_shown_whole_however_much_was_typed_since(page, fleet):
    base = fleet.create("minimal", clock="stepped")
    script = f"echo one\n: {'long ' * 60}\nrm -f x"
    base["m0"].exec(script)
    typing = base["m0"].start("cat")
    for _ in range(115):
        typing.write("k")
    pick(page, base.id)
    eventually(lambda: script in page.text("#commands"), "the command is listed")
    assert script in page.each("#commands code", "e.innerText")[-1]
    assert not any(page.each("#commands code", "e.scrollHeight > e.clientHeight"))
    for _ in range(20):
        base.exec("true")
    eventually(
        lambda: "lists earlier ones" in page.text("#commands"), "it says that there are more"
    )


def test_the_names_that_the_tree_prints_can_be_opened_and_found(page, fleet):
    base = fleet.create("minimal", paused=True)
    [child] = base.fork(1, paused=True)
    base.prune()
    page.run("location.hash = arguments[0]", child.id[:7])
    eventually(lambda: fact(page, "State") == "paused" and fact(page, "Clock"), "it is opened")
    page.run("location.hash = 'unknown'")
    eventually(lambda: fact(page, "State") == "not in the tree", "nothing is made up")
    search = "search.value = arguments[0]; search.dispatchEvent(new Event('input'))"
    for word in "pruned", "minimal":
        page.run(search, word)
        eventually(lambda: "1 found" in page.each("#totals > span"), f"{word} is found")


def test_a_search_counts_what_a_list_would(page, fleet):
    base = fleet.create("minimal", paused=True, labels={"batch": "b1"})
    [first], [_, _] = (
        base.fork(n, paused=True, labels={"batch": batch}) for n, batch in ((1, "b1"), (2, "b10"))
    )
    first.fork(1, paused=True, labels={"batch": "c"})
    base.prune()
    eventually(lambda: len(drawn(page, ".pruned")) == 1, "the base is shown as pruned")
    search = "search.value = arguments[0]; search.dispatchEvent(new Event('input'))"
    on_its_host = sum(each.host == base.host for each in fleet.list())
    counts = {base.host: on_its_host, "batch=b1": 1, "minimal": 4, "batch=": 4, base.id[:7]: 1}
    for word, count in counts.items():
        page.run(search, word)
        eventually(lambda: f"{count} found" in page.each("#totals > span"), f"{word} is counted")


def test_a_failure_is_not_called_slowness_at_the_next_question(page):
    said = page.driver.execute_async_script(
        """const done = arguments[0], said = [], realFetch = fetch;
        const delays = [0, 3500];
        window.fetch = (path) => path !== "planted" ? realFetch(path)
          : new Promise((_, fail) => setTimeout(fail, delays.shift()));
        const judge = (error) => said.push(error) && !delays.length && done(said);
        import("./polling.js").then(({follow}) =>
          follow("planted", 1, String, judge, () => said.length < 2));"""
    )
    assert said == ["There is no answer. Is `coppice web` still running?"] * 2


def test_the_tree_tells_environments_with_long_names_apart(page):
    names = ["payments-staging", "payments-prod", "a-very-long-name-for-payments-in-prod"]
    nodes = [{"id": f"{n:012}", "environment": each, "group": ""} for n, each in enumerate(names)]
    drawn_names = page.driver.execute_async_script(
        """const [nodes, done] = arguments;
        const look = {tintOf: () => "red", matches: () => true, isNew() {}, describe: String};
        import("./tree.js").then(({drawTree}) => {
          drawTree(nodes, look);
          const right = (e) => e.getBBox().x + e.getBBox().width;
          const boxes = tree.querySelectorAll("rect");
          done([...tree.querySelectorAll("text")].map(
            (e, n) => right(e) <= right(boxes[n]) && e.textContent));
        });""",
        nodes,
    )
    assert drawn_names == [*names[:2], "a-very-long-…ents-in-prod"]


def test_every_control_fits_a_phone(page):
    page.run("document.querySelector('footer').style.width = '280px'")
    [edge] = page.each("footer", "e.getBoundingClientRect().right")
    assert max(page.each("footer button", "e.getBoundingClientRect().right")) <= edge


def test_a_warning_comes_long_before_the_gateway_gives_up(browser):
    with LocalFleet("1GiB", threads=1) as lone, visiting(browser, lone.dir):
        eventually(lambda: "h0" in browser.text("#hosts"), "the host is shown")
        kill(lone, "h0")
        eventually(lambda: "slow to answer" in browser.text("#outage"), "there is a warning")
        assert browser.each("#hosts", "getComputedStyle(e).opacity") == ["0.5"]
