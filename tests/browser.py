"""Headless Chromium, and the `coppice web` that it looks through."""

import json
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from selenium import webdriver
from waiting import eventually

from coppice.local import PROGRAM

OPTIONS = [
    "--headless",
    "--no-sandbox",  # It needs user namespaces, which a container may not have.
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-hang-monitor",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1440,900",
]


class Gateway:
    """`coppice web`, on a fleet's folder."""

    def __init__(self, folder: Path) -> None:
        command = [str(PROGRAM), "web", "--json", f"--dir={folder}", "--patience=2m"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.communicate()

    def invitation(self) -> str:
        assert self.process.stdout
        return json.loads(self.process.stdout.readline())["url"]


class Browser:
    def __init__(self, driver: webdriver.Remote) -> None:
        self.driver = driver

    def run(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def each(self, selector: str, expression: str = "e.textContent") -> list[Any]:
        """Of each element `e`, all at one moment."""
        script = f"return [...document.querySelectorAll(arguments[0])].map(e => {expression})"
        return self.run(script, selector)

    def text(self, selector: str) -> str:
        return " ".join(self.each(selector))

    def complaints(self) -> list[str]:
        """Exceptions, and what the page's policy has had to block."""
        log = self.driver.get_log("browser")
        return [each["message"] for each in log if each["source"] != "network"]


@contextmanager
def chromium() -> Iterator[Browser]:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        log = Path(home, "log")
        # Selenium's own choice of a port can be taken by another test before it is used.
        with open(log, "w") as output:
            env = {**os.environ, "HOME": home}
            command = ["chromedriver", "--port=0"]
            server = subprocess.Popen(command, stdout=output, stderr=output, env=env)
        try:
            [port] = eventually(
                lambda: re.findall(r"successfully on port (\d+)\.", log.read_text()),
                "chromedriver listens",
            )
            options = webdriver.ChromeOptions()
            for option in OPTIONS:
                options.add_argument(option)
            options.ignore_local_proxy_environment_variables()
            options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
            options.add_experimental_option("browserStartupTimeout", 300_000)
            options.timeouts = {"script": 300_000}
            with webdriver.Remote(f"http://127.0.0.1:{port}", options=options) as driver:
                yield Browser(driver)
        finally:
            server.terminate()
            server.wait()


@contextmanager
def visiting(browser: Browser, folder: Path) -> Iterator[None]:
    """Opens a fleet's page, and afterwards requires that the browser had no complaint."""
    with Gateway(folder) as gateway:
        browser.driver.get(gateway.invitation())
        yield
        complaints = browser.complaints()
        browser.driver.get("about:blank")
        assert complaints == [], complaints
