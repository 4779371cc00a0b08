"""The page of `coppice web` that explains rewards, in a real browser, and the log behind it."""

import dataclasses
import http.client
import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from browser import Browser, chromium, visiting
from lock_task import LOCK, dial
from waiting import eventually

import coppice
from coppice import rl
from coppice.rl import episode_log

HOSTILE = """<img src=x onerror="window.owned=1">"""
LOOK = f"m1: echo '{HOSTILE}'; false"
GUESSES = [dial(9), dial(312), "m1: rm /precious", dial(3)]


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with chromium() as browser:
        yield browser


@pytest.fixture
def log(tmp_path, monkeypatch) -> Path:
    monkeypatch.setenv("COPPICE_EPISODES", str(tmp_path))
    return tmp_path


@pytest.fixture
def page(browser, local, fleet) -> Iterator[Browser]:
    with visiting(browser, local.dir):
        yield browser


def click(page: Browser, selector: str, index: int = 0) -> None:
    eventually(lambda: len(page.each(selector)) > index, f"there is a {selector}")
    page.run("document.querySelectorAll(arguments[0])[arguments[1]].click()", selector, index)


def shows(page: Browser, selector: str, *texts: str) -> None:
    eventually(lambda: page.each(selector) == list(texts), f"{selector} shows {texts}")


def play(start: rl.Episode) -> rl.Rollouts:
    guesses = iter(GUESSES)
    return rl.rollout(start, lambda each: next(guesses) if each.steps else LOOK, 4, 2, keep=2)


def test_a_group_is_explained_as_it_is_scored_and_once_it_is_pruned(page, fleet):
    click(page, "#rewards:not([hidden])")
    eventually(lambda: "No episodes yet" in page.text("main"), "the page is empty")
    with rl.start(fleet, LOCK) as start:
        ids = {each.steps[1].action: each.id for each in play(start)}
        shows(page, ".episode", "1", "0.33", "0", "0")
        rl.rollout(start, lambda episode: "done", 2)
    assert fleet.list() == []
    shows(page, ".episode", "0", "0", "1", "0.33", "0", "0")
    shows(page, "#totals", "6 episodes · mean reward 0.222 · 2 groups, 1 with equal rewards")
    assert len(set(page.each(".episode", "e.style.background"))) == 3

    winner, vandal = ids[GUESSES[1]], ids[GUESSES[2]]
    page.run("location.hash = arguments[0]", winner)
    page.driver.refresh()
    shows(page, ".verdict h2", f"{winner}: reward 1.00")
    assert page.each(".action") == [LOOK, GUESSES[1]]
    assert page.each(".output") == [f"{HOSTILE}\n[exit 1]"] and page.each("img") == []
    click(page, f'.episode[value="{vandal}"]')
    shows(page, ".side .action", GUESSES[1], GUESSES[2])
    assert page.each("summary") == ["The prompt", "1 step in common"]
    assert "✗ Damaged: the precious file" in page.each(".side:last-child .unmet")
    click(page, f'.episode[value="{winner}"]')
    shows(page, ".verdict h2", f"{vandal}: reward 0.00")


def test_the_tree_is_coloured_by_reward_and_leads_to_the_reasons(log, page, fleet):
    with rl.start(fleet, LOCK) as start:
        best, second = play(start).keep(2)
        click(page, '#colouring [value="reward"]')
        marks = ", ".join(f'[data-id="{each.id}"]' for each in (start, best, second))
        tint = "e.style.getPropertyValue('--tint')"
        eventually(lambda: len(set(page.each(marks, tint))) == 3, "each has its colour")
        page.run("location.hash = arguments[0]", second.id)
        shows(page, '[data-fact="Reward"]', "0.33 at step 2")
        click(page, '[data-fact="Reward"] a')
        shows(page, ".verdict h2", f"{second.id}: reward 0.33")
        second.act(dial(1))
        second.score()
        shows(page, ".verdict h2", f"{second.id}: reward 0.67")


def test_a_rollout_that_raised_is_shown_with_its_error_and_is_in_no_mean(log, page, fleet):
    actions = [dial(312)] * 2
    with rl.start(fleet, LOCK) as start:
        [failed] = rl.rollout(start, lambda episode: actions.pop(), 3, max_steps=1).failures
    click(page, "#rewards:not([hidden])")
    shows(page, ".episode", "1", "1", "error")
    totals = "3 episodes · 1 with no reward · mean reward 1.000 · 1 group, 1 with equal rewards"
    shows(page, "#totals", totals)
    page.run("location.hash = arguments[0]", failed.id)
    shows(page, ".verdict h2", f"{failed.id}: no reward")
    assert "IndexError: pop from empty list" in page.text(".verdict")


def test_an_action_that_is_cut_short_is_shown_as_that(log, page, fleet):
    with rl.start(fleet, LOCK) as episode:
        episode.act(r"m1: printf '10%%\r50%%\r\n\033[1m100%%'")
        with pytest.raises(coppice.DeadlineExceeded):
            episode.act("m1: while :; do :; done", deadline=1, timeout=500)
    click(page, "#rewards:not([hidden])")
    shows(page, ".failed .action", "m1: while :; do :; done")
    assert page.each(".number") == ["1", "2 · cut short"]
    assert "DeadlineExceeded" in page.text(".failed .output")
    assert "DeadlineExceeded" not in page.text(".verdict")
    assert page.each(".output", "e.innerText")[0] == "10%\n50%\n␛[1m100%"


def test_the_tree_shows_actions_as_typed_and_its_short_ids_open_episodes(log, page, fleet):
    actions = ["uptime", "echo 'it'\\''s' \"$HOME\"\ntrue"]
    with rl.start(fleet, LOCK) as start:
        [episode] = start.fork()
        for action in actions:
            episode.act(f"m1: {action}")
        episode.score()
        page.run("location.hash = arguments[0]", episode.id)
        latest = [f"m1  {action}" for action in reversed(actions)]
        eventually(lambda: page.each("#commands code")[:2] == latest, "the actions are shown")
    click(page, "#rewards:not([hidden])")
    shows(page, ".episode", "0")
    page.run("location.hash = 'gone'")
    shows(page, ".verdict h2")
    page.run("location.hash = arguments[0]", episode.id[:7])
    shows(page, ".verdict h2", f"{episode.id}: reward 0.00")


def test_only_whole_episodes_of_the_log_are_served(log, page):
    (log / "cut.episode").write_text('{"id": "cut", "rew')
    (log / "inner").mkdir()
    (log / "inner/other.episode").write_text("{}\n{}\n")
    url = urlsplit(page.driver.current_url)

    def get(path: str) -> tuple[int, bytes]:
        (connection := http.client.HTTPConnection(url.netloc)).request("GET", url.path + path)
        return (reply := connection.getresponse()).status, reply.read()

    assert get("episodes") == (200, b"[]")
    for name in "gone", "inner/other", "inner/../cut", f"{log}/cut":
        assert get(f"episodes/{name}")[0] == 404


def test_the_log_keeps_the_latest_trajectories_and_spares_other_files(log, fleet, monkeypatch):
    monkeypatch.setattr(episode_log, "_MOST_FILES", 2)
    monkeypatch.setattr(episode_log, "_recorded", itertools.repeat(0))
    (log / "mine.jsonl").touch()
    with rl.start(fleet, LOCK) as start:
        for digits, episode in enumerate(episodes := start.fork(5), 308):
            episode.act(dial(digits))
            episode.score()
    assert {each.stem for each in log.iterdir()} == {"mine", *(each.id for each in episodes[2:])}
    recorded = json.loads((log / f"{episode.id}.episode").read_text().splitlines()[1])
    assert rl.replay(fleet, recorded, LOCK).reward == 1


@pytest.mark.parametrize("folder, warnings", [("off", 0), ("/dev/null/episodes", 1)])
def test_a_score_needs_no_log(local, fleet, monkeypatch, caplog, tmp_path, folder, warnings):
    monkeypatch.setenv("COPPICE_EPISODES", folder)
    monkeypatch.chdir(tmp_path)
    with rl.start(fleet, LOCK) as episode:
        assert episode.score().reward == episode.score().reward == 0
    assert [*local.dir.glob(f"episodes/{episode.id}*"), *tmp_path.iterdir()] == []
    assert caplog.text.count("will show no episodes") == warnings


def test_the_address_and_the_episodes_that_are_shown_follow_each_other(log, page, fleet):
    with rl.start(fleet, LOCK) as start:
        for timeout, episode in enumerate(pair := start.fork(2), 1):
            episode.act("m1: true", timeout=timeout)
            episode.act("m1: sleep 9", timeout=timeout)
            episode.act("wait 1")
            episode.score()
    first, second = (each.id for each in pair)
    click(page, "#rewards:not([hidden])")
    shows(page, ".episode", "0", "0")
    page.run("location.hash = 'gone'")
    shows(page, "main", "Episode gone has not been scored, or is no longer kept.")
    page.run("location.hash = arguments[0]", first)
    shows(page, ".verdict h2", f"{first}: reward 0.00")

    page.run("window.realFetch = fetch; window.fetch = () => Promise.reject()")
    click(page, f'.episode[value="{second}"]')
    eventually(lambda: "no answer" in page.text("main"), "the failure is told")
    page.run("window.fetch = realFetch")
    for _ in "as it recovers", "after a reload":
        shows(page, ".verdict h2", f"{first}: reward 0.00", f"{second}: reward 0.00")
        assert page.each("summary") == ["The prompt", "1 step in common"]
        assert page.each(".failed .action") == ["m1: sleep 9"] * 2
        page.driver.refresh()


def test_grades_answers_and_odd_characters_are_shown_as_they_were(log, page, fleet):
    goals = {"the diagnosis": rl.answer(float)}
    task = dataclasses.replace(LOCK, prompt="Say\rhow much.", answer="A share.", goals=goals)
    with rl.start(fleet, task) as start:
        for share, episode in zip(("0.25", "0.996", "0.004"), group := start.fork(3)):
            episode.act("m1: echo a\u202eb")
            episode.act(f"done: {share}")
            episode.score()
    click(page, "#rewards:not([hidden])")
    shows(page, ".episode", "0.996", "0.25", "0.004")
    for episode, reward, credit in (group[0], "0.25", "25%"), (group[1], "0.996", "99.6%"):
        page.run("location.hash = arguments[0]", episode.id)
        shows(page, ".verdict h2", f"{episode.id}: reward {reward}")
        assert page.each(".verdict div") == [f"◐ {credit} met: the diagnosis"]
    assert page.each(".number") == ["1", "2"] and page.each(".failed") == []
    assert page.each(".action")[0] == "m1: echo a<U+202E>b"
    assert page.each("details pre")[0].startswith("Say\nhow much.")


def test_a_group_has_only_its_rollouts_and_keeps_their_rewards(log, page, fleet):
    with rl.start(fleet, LOCK) as start:
        start.score()
        [winner], [loser] = start.fork(), start.fork()
        for episode, digits in (winner, 312), (loser, 3):
            episode.act(dial(digits))
            episode.score()
        winner.cluster["m1"].exec("true")
        with pytest.raises(coppice.DeadlineExceeded):
            rl.attach(fleet, loser.id, LOCK).act("m1: while :; do :; done", deadline=1, timeout=500)
        copy = rl.attach(fleet, winner.id, LOCK)
        copy.cluster["m1"].exec("true")
        for each in rl.attach(fleet, winner.id, LOCK), rl.attach(fleet, copy.id, LOCK):
            assert each.id not in (winner.id, copy.id) and each.score().reward == 1
    click(page, "#rewards:not([hidden])")
    shows(page, ".episode", "1", "0.33", "0")
    assert page.each(".mean") == ["mean 0.67", ""]
    page.run("location.hash = arguments[0]", winner.id)
    shows(page, ".verdict h2", f"{winner.id}: reward 1.00")


def test_a_reload_shows_the_episode_that_was_shown_unasked(log, page, fleet):
    with rl.start(fleet, LOCK) as start:
        [first] = rl.rollout(start, lambda episode: "done", 1)
        click(page, "#rewards:not([hidden])")
        shows(page, ".verdict h2", f"{first.id}: reward 0.00")
        rl.rollout(start, lambda episode: dial(312), 1, max_steps=1)
    page.driver.refresh()
    shows(page, ".episode", "1", "0")
    shows(page, ".verdict h2", f"{first.id}: reward 0.00")
