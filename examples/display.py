"""How the demo looks. On a terminal it moves; in a log it is plain lines."""

import itertools
import shutil
import sys
import textwrap
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

ON_TERMINAL = sys.stdout.isatty()
ERASE_LINE = "\r\033[K" if ON_TERMINAL else ""
BOLD, DIM, RED, GREEN, YELLOW = 1, 2, 31, 32, 33


def paint(text: str, style: int) -> str:
    return f"\033[{style}m{text}\033[0m" if ON_TERMINAL else text


def size(count: int) -> str:
    return f"{count / 2**30:.1f} GiB"


def heading(text: str) -> None:
    print(f"\n{paint(text, BOLD)}", flush=True)


def line(text: str) -> None:
    print(ERASE_LINE + textwrap.indent(text.rstrip(), "  "), flush=True)


@contextmanager
def spinner(text: str) -> Iterator[Callable[[str], None]]:
    """Shows that something is going on, and gives a function that adds a line about it."""
    began, done = time.monotonic(), threading.Event()

    def spin() -> None:
        for frame in itertools.cycle("⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏"):
            if done.wait(0.1 if ON_TERMINAL else 30):
                return
            status = f"  {frame} {time.monotonic() - began:.0f} s: {text}"
            status = status[: shutil.get_terminal_size().columns - 1]
            print(ERASE_LINE + paint(status, DIM), end="" if ON_TERMINAL else "\n", flush=True)

    thread = threading.Thread(target=spin)
    thread.start()
    try:
        yield lambda news: line(paint(news, DIM))
    finally:
        done.set()
        thread.join()
        print(ERASE_LINE, end="")


class Board:
    """A grid with a cell for each rollout: first its progress, then its reward."""

    COLUMNS = 12

    def __init__(self, rollouts: int, steps: int, best_reward: int) -> None:
        self._steps = steps
        self._best_reward = best_reward
        self._progress = [0] * rollouts
        self._rewards: dict[int, int] = {}
        self._lock = threading.Lock()
        self._rows_drawn = 0

    def __enter__(self) -> "Board":
        self._redraw()
        return self

    def __exit__(self, *_: object) -> None:
        if not ON_TERMINAL:
            self._draw()

    def advance(self, index: int) -> None:
        self._progress[index] += 1
        self._redraw()

    def finish(self, index: int, reward: int) -> None:
        self._rewards[index] = reward
        self._redraw()

    def _redraw(self) -> None:
        with self._lock:
            if ON_TERMINAL:
                print("\033[F" * self._rows_drawn, end="")
                self._draw()

    def _draw(self) -> None:
        cells = [self._cell(index) for index in range(len(self._progress))]
        rows = [cells[start : start + self.COLUMNS] for start in range(0, len(cells), self.COLUMNS)]
        for row in rows:
            line(" ".join(row))
        self._rows_drawn = len(rows)

    def _cell(self, index: int) -> str:
        if (reward := self._rewards.get(index)) is None:
            return paint(("●" * self._progress[index]).ljust(self._steps, "·"), DIM)
        share = reward / self._best_reward
        return paint(
            f"{reward:^{self._steps}}", GREEN if share > 0.8 else YELLOW if share > 0.6 else RED
        )
