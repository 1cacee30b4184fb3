"""Times `analyze` on simulated recordings of several lengths, and checks its answers."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil
from msgspec.structs import replace

from bench.scoring import judge
from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.drill.scoring import Score
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import Configuration, encode_configuration
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import HEADER, FrameSplitter, Kind, body_of, checksum
from swingwatch.record import Record
from swingwatch.simulator.dynamics import BLOCK_S
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation
from swingwatch.simulator.world import World

WRITE_S = 20
POLL_S = 0.25


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=400)
    add("--seconds", type=int, nargs="+", default=[120, 480], help="the recordings' lengths")
    add("--format", choices=["npz", "csv", "c37"], default="npz", help="c37: one stream")
    add("--scenario", default="forgery")
    add("--seed", type=int, default=1)
    add("--release", default=sys.executable, metavar="PYTHON", help="time that one's instead")
    add("--jobs", type=int, default=min(len(os.sched_getaffinity(0)), 8))


def run(options: argparse.Namespace) -> None:
    world = World(load_scenario(options.scenario), options.areas, options.seed)
    sensors = int(world.sensor_counts.sum())
    print(f"{options.areas} areas, {sensors} sensors, {options.format}, {options.jobs} processes\n")
    print(
        "| Length, s | File, MB | Wall, s | CPU, s | Times real time | Peak memory, MiB | Right |"
    )
    print("|---" * 7 + "|")
    for seconds in options.seconds:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, f"recording.{options.format}")
            arguments = WRITERS[options.format](world, seconds, path)
            output = Path(folder, "records.jsonl")
            wall_s, cpu_s, peak = _time(
                [*arguments, "--jobs", str(options.jobs)], output, options.release
            )
            print(
                f"| {seconds} | {path.stat().st_size / 1e6:.0f} | {wall_s:.1f} | {cpu_s:.1f}"
                f" | {seconds / wall_s:.1f} | {peak / 2**20:.0f} | {_right(world, output)} |",
                flush=True,
            )


def _all_sensors(world: World, start_s: int, end_s: int) -> Floats:
    return np.concatenate([world.samples(area, start_s, end_s) for area in range(world.areas)])


def _area_of_sensor(world: World) -> np.ndarray:
    return np.repeat(np.arange(world.areas), world.sensor_counts)


def _write_npz(world: World, seconds: int, path: Path) -> list[str]:
    areas = _area_of_sensor(world)
    frequency_hz = np.empty((len(areas), seconds * RATE_HZ), np.float32)
    for at_s in range(0, seconds, WRITE_S):
        part = _all_sensors(world, at_s, min(at_s + WRITE_S, seconds))
        frequency_hz[:, at_s * RATE_HZ :][:, : part.shape[1]] = part
    np.savez(path, freq_hz=frequency_hz, area_of_sensor=areas, rate=RATE_HZ)
    return [str(path)]


def _write_csv(world: World, seconds: int, path: Path) -> list[str]:
    areas = _area_of_sensor(world)
    area_map = path.with_name("areas.csv")
    area_map.write_text("".join(f"bus{sensor},{area}\n" for sensor, area in enumerate(areas)))
    with path.open("w") as file:
        print("time", *(f"bus{sensor}" for sensor in range(len(areas))), sep=",", file=file)
        for at_s in range(0, seconds, WRITE_S):
            part = _all_sensors(world, at_s, min(at_s + WRITE_S, seconds)).T
            np.savetxt(file, np.c_[at_s + np.arange(len(part)) / RATE_HZ, part], "%.6f", ",")
    return [str(path), "--area-map", str(area_map)]


def _write_frames(world: World, seconds: int, path: Path) -> list[str]:
    """As one concentrator would send them all, so they need one rate, and must fit a frame."""
    simulation = Simulation.of(world.scenario, world.areas, world.seed, 0)
    layouts = [simulation.layout(n) for n in range(len(simulation.stream_areas))]
    placed = zip(simulation.stream_areas, layouts, strict=True)
    areas = {station: area for area, own in placed for station in own.configuration.stations}
    stations = tuple(replace(station, idcode=n) for n, station in enumerate(areas, 1))
    (rate,) = {own.configuration.rate for own in layouts}
    whole = Layout(Configuration(1, stations, rate))
    area_map = path.with_name("areas.csv")
    area_map.write_text("".join(f"{station.name},{area}\n" for station, area in areas.items()))
    with path.open("wb") as file:
        file.write(encode_configuration(whole.configuration, Kind.CFG3))
        for at_s in range(0, seconds, BLOCK_S):
            parts = [simulation.frames(n, at_s, at_s + BLOCK_S) for n in range(len(layouts))]
            for frames in zip(*(FrameSplitter().feed(part) for part in parts), strict=True):
                head = frames[0][:2] + whole.frame_bytes.to_bytes(2) + frames[0][4 : HEADER.size]
                frame = head + b"".join(map(body_of, frames))
                file.write(frame + checksum(frame).to_bytes(2))
    return [str(path), "--area-map", str(area_map)]


WRITERS = {"npz": _write_npz, "csv": _write_csv, "c37": _write_frames}


def _time(
    arguments: list[str], output: Path, python: str = sys.executable
) -> tuple[float, float, int]:
    """Wall time, CPU time, and the peak of the processes' summed proportional set sizes."""
    command = [python, "-m", "swingwatch", "analyze", "--json", *arguments]
    before, started_s, peak = os.times(), time.monotonic(), 0
    with output.open("w") as file, subprocess.Popen(command, stdout=file) as child:
        while child.poll() is None:
            with suppress(psutil.Error, subprocess.TimeoutExpired):
                parent = psutil.Process(child.pid)
                peak = max(
                    peak, sum(p.memory_full_info().pss for p in [parent, *parent.children()])
                )
                child.wait(POLL_S)
    if child.returncode:
        raise UserError(f"analyze exited with {child.returncode}")
    after = os.times()
    cpu_s = after.children_user + after.children_system
    cpu_s -= before.children_user + before.children_system
    return time.monotonic() - started_s, cpu_s, peak


def _right(world: World, output: Path) -> str:
    score = Score()
    for line in output.read_bytes().splitlines():
        record = msgspec.json.decode(line, type=Record)
        if record.series == "window":
            score.add(judge(record, world.truth(record.window.end)))
    counts = score.counts
    return f"{counts['answered']} of {counts['answerable']}, {counts['misleading']} misleading"
