"""Times `analyze` on simulated recordings of several lengths, and checks its answers."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from itertools import product
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import psutil
from msgspec.structs import replace

from bench.scoring import judge
from bench.stages import REST, STAGES, seconds_by_stage
from drill.scoring import Score
from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.errors import UserError
from swingwatch.offline.options import Options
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
FILE_S = 600
EPOCH = 1_780_300_800  # on the hour


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=400)
    add("--seconds", type=int, nargs="+", default=[120, 480], help="the recordings' lengths")
    add("--format", choices=WRITERS, nargs="+", default=["npz"], help="c37: one stream")
    add("--study", action="store_true", help="write files of ten minutes, and study their folder")
    add("--stages", type=Path, nargs="+", metavar="FOLDER",
        help="only say where the time goes in a study of each of these")  # fmt: skip
    add("--area-map", type=Path, metavar="CSV", help="for those folders")
    add("--scenario", default="forgery")
    add("--seed", type=int, default=1)
    add("--release", default=sys.executable, metavar="PYTHON", help="time that one's instead")
    add("--jobs", type=int, default=min(len(os.sched_getaffinity(0)), 8))


def run(options: argparse.Namespace) -> None:
    if options.stages:
        _print_stages(options.stages, Options(area_map=options.area_map))
        return
    if options.study and "npz" in options.format:
        raise UserError("a study needs dates, which NPZ lacks: give another --format")
    world = World(load_scenario(options.scenario), options.areas, options.seed)
    sensors = int(world.sensor_counts.sum())
    print(f"{options.areas} areas, {sensors} sensors, {options.jobs} processes\n")
    print("| Format | Length, s | Files, MB | Wall, s | CPU, s | Times real time |", end="")
    print(" Peak memory, MiB | Right |\n" + "|---" * 8 + "|")
    for form, seconds in product(options.format, options.seconds):
        with tempfile.TemporaryDirectory() as folder:
            (files := Path(folder, "files")).mkdir()
            epoch = EPOCH if options.study or form == "comtrade" else 0
            if options.study:
                for at_s in range(0, seconds, FILE_S):
                    path, length_s = files / f"{at_s}.{form}", min(FILE_S, seconds - at_s)
                    _, *maps = WRITERS[form](world, length_s, path, at_s, epoch)
                maps[-1] = str(Path(maps[-1]).rename(Path(folder, "areas.csv")))
                arguments = [str(files), *maps, "--out", str(Path(folder, "study"))]
            else:
                arguments = WRITERS[form](world, seconds, files / f"recording.{form}", 0, epoch)
            output, size = Path(folder, "records.jsonl"), sum(map(os.path.getsize, files.iterdir()))
            wall_s, cpu_s, peak = _time(
                [*arguments, "--jobs", str(options.jobs)], output, options.release
            )
            print(
                f"| {form} | {seconds} | {size / 1e6:.0f} | {wall_s:.1f} | {cpu_s:.1f}"
                f" | {seconds / wall_s:.1f} | {peak / 2**20:.0f}"
                f" | {_right(world, output, epoch)} |",
                flush=True,
            )


def _print_stages(folders: list[Path], options: Options) -> None:
    print("| CPU, s |", " | ".join([*STAGES, REST]), "| All |\n" + "|---" * (len(STAGES) + 3) + "|")
    for folder in folders:
        spent_s = [*seconds_by_stage(folder, options).values()]
        cells = " | ".join(f"{each:.1f}" for each in [*spent_s, sum(spent_s)])
        print(f"| {folder.name} | {cells} |", flush=True)


def _all_sensors(world: World, start_s: int, end_s: int) -> Floats:
    return np.concatenate([world.samples(area, start_s, end_s) for area in range(world.areas)])


def _area_of_sensor(world: World) -> np.ndarray:
    return np.repeat(np.arange(world.areas), world.sensor_counts)


def _write_npz(world: World, seconds: int, path: Path, *_: int) -> list[str]:
    areas = _area_of_sensor(world)
    frequency_hz = np.empty((len(areas), seconds * RATE_HZ), np.float32)
    for at_s in range(0, seconds, WRITE_S):
        part = _all_sensors(world, at_s, min(at_s + WRITE_S, seconds))
        frequency_hz[:, at_s * RATE_HZ :][:, : part.shape[1]] = part
    np.savez(path, freq_hz=frequency_hz, area_of_sensor=areas, rate=RATE_HZ)
    return [str(path)]


def _names(world: World, path: Path) -> tuple[list[str], list[str]]:
    """The sensors' names, and the arguments for a table of them at that path."""
    areas, area_map = _area_of_sensor(world), path.with_name("areas.csv")
    area_map.write_text("".join(f"bus{sensor},{area}\n" for sensor, area in enumerate(areas)))
    return [f"bus{n}" for n in range(len(areas))], [str(path), "--area-map", str(area_map)]


def _rows(world: World, seconds: int, from_s: int, epoch: int) -> Iterator[Floats]:
    """A time, and then each sensor's frequency."""
    for at_s in range(from_s, from_s + seconds, WRITE_S):
        part = _all_sensors(world, at_s, min(at_s + WRITE_S, from_s + seconds)).T
        yield np.c_[epoch + at_s + np.arange(len(part)) / RATE_HZ, part]


def _write_csv(
    world: World, seconds: int, path: Path, from_s: int = 0, epoch: int = 0
) -> list[str]:
    names, arguments = _names(world, path)
    with path.open("w") as file:
        print("time", *names, sep=",", file=file)
        for rows in _rows(world, seconds, from_s, epoch):
            np.savetxt(file, rows, "%.6f", ",")
    return arguments


def _write_parquet(world: World, seconds: int, path: Path, from_s: int, epoch: int) -> list[str]:
    names, arguments = _names(world, path)
    rows = np.concatenate(list(_rows(world, seconds, from_s, epoch)))
    pd.DataFrame(rows, columns=["time", *names]).to_parquet(path)
    return arguments


def _write_comtrade(world: World, seconds: int, path: Path, from_s: int, epoch: int) -> list[str]:
    names, arguments = _names(world, path := path.with_suffix(".cfg"))
    stamp = f"{datetime.fromtimestamp(epoch + from_s, UTC):%d/%m/%Y,%H:%M:%S}.000000"
    lines = ["BENCH,1,2013", f"{len(names)},{len(names)}A,0D"]
    lines += [f"{n},{name}:FREQ,,{name},Hz,1,0,0,0,99,1,1,P" for n, name in enumerate(names, 1)]
    lines += "60", "1", f"{RATE_HZ},{seconds * RATE_HZ}", stamp, stamp, "FLOAT32", "1", "0,0", "0,0"
    path.write_text("\r\n".join([*lines, ""]))
    rows = np.concatenate(list(_rows(world, seconds, from_s, -from_s)))
    packed = np.zeros(len(rows), [("number", "<u4"), ("us", "<u4"), ("hz", "<f4", len(names))])
    packed["number"], packed["us"] = np.arange(len(rows)) + 1, 1e6 * rows[:, 0]
    packed["hz"] = rows[:, 1:]
    packed.tofile(path.with_suffix(".dat"))
    return arguments


def _write_frames(
    world: World, seconds: int, path: Path, from_s: int = 0, epoch: int = 0
) -> list[str]:
    """As one concentrator would send them all, so they need one rate, and must fit a frame."""
    simulation = Simulation.of(world.scenario, world.areas, world.seed, epoch)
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
        for at_s in range(epoch + from_s, epoch + from_s + seconds, BLOCK_S):
            parts = [simulation.frames(n, at_s, at_s + BLOCK_S) for n in range(len(layouts))]
            for frames in zip(*(FrameSplitter().feed(part) for part in parts), strict=True):
                head = frames[0][:2] + whole.frame_bytes.to_bytes(2) + frames[0][4 : HEADER.size]
                frame = head + b"".join(map(body_of, frames))
                file.write(frame + checksum(frame).to_bytes(2))
    return [str(path), "--area-map", str(area_map)]


WRITERS: dict[str, Callable[..., list[str]]] = {
    "npz": _write_npz,
    "csv": _write_csv,
    "c37": _write_frames,
    "comtrade": _write_comtrade,
    "parquet": _write_parquet,
}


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


def _right(world: World, output: Path, epoch: int = 0) -> str:
    score = Score()
    for line in output.read_bytes().splitlines():
        record = msgspec.json.decode(line, type=Record)
        if record.series == "window":
            score.add(judge(record, world.truth(record.window.end - epoch)))
    counts = score.counts
    return f"{counts['answered']} of {counts['answerable']}, {counts['misleading']} misleading"
