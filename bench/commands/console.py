"""Measures the console in Chromium, on a live cluster: its colours, or how soon baselines open."""

import argparse
import io
import shutil
import sqlite3
import statistics
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import numpy as np
from matplotlib.colors import rgb_to_hsv
from matplotlib.image import imread
from playwright.sync_api import Page, sync_playwright

from bench.live import LiveCluster
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.cluster.local import create_local
from swingwatch.gateway.history.baselines import DAY_S, STEP_S_BY_DAYS
from swingwatch.gateway.history.database import prepare
from swingwatch.gateway.history.digest import KEPT_S, PERIOD_S, READING, SERIES, start_of
from swingwatch.gateway.history.rows import insert
from swingwatch.net.addresses import free_port

# Hues from 0 to 1. The page's greys lean to blue and green, which are neither.
WARNING_HUES = {"red": (0.0, 0.05), "amber": (0.05, 0.17), "violet": (0.7, 0.85)}
MODES_HZ = (0.22, 0.32, 0.45, 0.62, 0.8, 0.97, 1.2, 1.55)
OPENINGS = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("measure", choices=("colours", "baselines"))
    parser.add_argument("--areas", type=int, default=40)
    parser.add_argument("--scenario", default="default")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--minutes", type=float, default=5, help="of colours")
    parser.add_argument("--port", type=int)


def run(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder, sync_playwright() as playwright:
        root, port = Path(folder), options.port or free_port()
        if options.measure == "baselines":
            gateway = create_local(root, options.areas, port).with_role("gateway")[0]
            invent_month(root / "data" / gateway.name / "history.sqlite", options.seed)
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1920, "height": 1080})
        given = {"scenario": options.scenario, "seed": options.seed, "port": port}
        with LiveCluster(root, options.areas, **given) as cluster:
            page.goto(cluster.urls[0])
            if options.measure == "baselines":
                time_baselines(page, cluster.urls[0])
            else:
                count_colours(page, round(60 * options.minutes / STEP_S))


def count_colours(page: Page, windows: int) -> None:
    """One screenshot of the whole page for each window, from the first that is full."""
    page.wait_for_timeout(1000 * (WINDOW_S + 2 * STEP_S))
    coloured, headlines = Counter[str](), Counter[str]()
    for _ in range(windows):
        page.wait_for_timeout(1000 * ((1.2 - time.time()) % STEP_S))
        headlines[page.inner_text("#headline")] += 1
        shot = page.screenshot(full_page=True, type="jpeg", quality=90)
        pixels = imread(io.BytesIO(shot), format="jpeg")[::2, ::2] / 255
        vivid = pixels[(np.ptp(pixels, axis=2) > 0.2)]
        hues = rgb_to_hsv(vivid)[:, 0] if len(vivid) else np.empty(0)
        seen = [name for name, (a, b) in WARNING_HUES.items() if ((a <= hues) & (hues < b)).any()]
        coloured.update(seen + ["any"] * bool(seen))
    print(f"{coloured.pop('any', 0)} of {windows} windows show a warning colour", dict(coloured))
    print("headlines:", dict(headlines))


def invent_month(path: Path, seed: int) -> None:
    """Eight modes in both series in every period, which is more than a real grid gives."""
    random, now = np.random.default_rng(seed), start_of(int(time.time()))
    path.parent.mkdir(parents=True, exist_ok=True)
    with closing(sqlite3.connect(path)) as connection, connection:
        prepare(connection)
        for start in range(now - KEPT_S, now - PERIOD_S, PERIOD_S):
            rows, load = (
                np.zeros(len(SERIES) * len(MODES_HZ), READING),
                np.sin(2 * np.pi * start / DAY_S),
            )
            rows["start"], rows["series"] = start, np.repeat(range(len(SERIES)), len(MODES_HZ))
            rows["frequency_hz"] = np.tile(MODES_HZ, 2) * random.normal(1 - 0.02 * load, 0.005)
            rows["damping_pct"] = random.normal(8 - 1.5 * load, 0.6, len(rows))
            rows["amplitude_mhz"] = random.lognormal(2 - 3 * rows["series"].astype(int), 0.3)
            insert(connection, "periods", [(start, rows.tobytes())], "IGNORE")
    print(f"30 days of {len(MODES_HZ)} modes take {path.stat().st_size / 2**20:.1f} MiB")


def time_baselines(page: Page, url: str) -> None:
    """From the address to the last chart, in a page that is loaded afresh each time."""
    for days in STEP_S_BY_DAYS:
        times_s = []
        for _ in range(OPENINGS):
            page.goto("about:blank")
            started_s = time.perf_counter()
            page.goto(f"{url}/#baselines?days={days}", wait_until="commit")
            page.wait_for_function(
                "() => document.querySelectorAll('.baseline canvas').length >= 8"
            )
            times_s.append(time.perf_counter() - started_s)
        middle_s = statistics.median(times_s)
        print(f"{days:2} days: opens in {middle_s:.2f} s, and {max(times_s):.2f} s at worst")
