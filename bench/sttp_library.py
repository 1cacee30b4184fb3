"""Measures `sttpapi`, the library for IEEE 2664, against its own publisher: journal/sttp.md.

    unshare -n sh -c 'ip link set lo up && python bench/sttp_library.py'

Run it where `sttpapi` is installed. Its publisher listens on every address, hence the namespace.
"""

import math
import multiprocessing
import os
import signal
import tempfile
import time
import xml.etree.ElementTree as ElementTree
from copy import deepcopy
from importlib import import_module
from pathlib import Path
from typing import Any
from uuid import UUID

Config, Publisher = import_module("sttp.config").Config, import_module("sttp.publisher").Publisher
Subscriber = import_module("sttp.subscriber").Subscriber
Measurement = import_module("sttp.transport.measurement").Measurement
PORT, RATE, A_PMU = 7165, 30, 6  # values: a frequency, its rate of change and two phasors
TICKS, UNIX_TICKS, VALUES = 10**7, 621_355_968_000_000_000, 90_000


def publish(count: int, folder: str) -> None:
    publisher = Publisher()
    publisher.statusmessage_logger = publisher.errormessage_logger = lambda _: None
    publisher.metadata_path = (path := str(Path(folder, f"{os.getpid()}.xml")))
    publisher.define_output_measurement(publisher.define_output_source("PMU"), "PMU:F", "")
    root = (tree := ElementTree.parse(path)).getroot()
    root.remove(model := root.findall("MeasurementDetail")[0])
    ids = [UUID(int=number + 1) for number in range(count)]
    for number, signal_id in enumerate(ids):
        root.append(row := deepcopy(model))
        for name, text in {"SignalID": signal_id, "ID": f"S:{number}", "PointTag": number}.items():
            row.findall(name)[0].text = str(text)
    tree.write(path)
    if error := publisher.load_metadata():
        raise error
    publisher.start(PORT)
    while True:
        time.sleep(-time.time() % (1 / RATE))
        ticks = UNIX_TICKS + int((now_s := time.time()) * TICKS)
        values = (60 + math.sin(now_s + number) for number in range(count))
        publisher.publish_measurements(
            [Measurement(each, value, ticks) for each, value in zip(ids, values, strict=True)]
        )


class Trial:
    def __init__(self, pmus: int, is_compressed: bool, folder: str) -> None:
        self._publishing, self.values, self.subscriber = (pmus * A_PMU, folder), 0, Subscriber()
        self.start()
        time.sleep(1 + pmus / 100)
        own, config = self.subscriber, Config(compress_payloaddata=is_compressed)
        own.statusmessage_logger = own.errormessage_logger = lambda _: None
        own.newmeasurements_receiver = self._count
        own.subscribe("FILTER ActiveMeasurements WHERE True")
        own.connect(f"127.0.0.1:{PORT}", config)

    def start(self) -> None:
        context = multiprocessing.get_context("spawn")
        self.publisher = context.Process(target=publish, args=self._publishing, daemon=True)
        self.publisher.start()

    def _count(self, measurements: list[Any]) -> None:
        self.values += len(measurements)

    def waited_s(self, values: int, most_s: float) -> float:
        """For so many more values, or NaN."""
        began_s, wanted = time.monotonic(), self.values + values
        while self.values < wanted:
            if time.monotonic() > began_s + most_s:
                return math.nan
            time.sleep(0.02)
        return time.monotonic() - began_s

    def end(self) -> None:
        self.publisher.kill()
        self.publisher.join()


def cost(pmus: int, is_compressed: bool, folder: str) -> None:
    trial = Trial(pmus, is_compressed, folder)
    first_s = trial.waited_s(1, 60)
    values, began_s = trial.values, time.process_time()
    trial.waited_s(VALUES, 20)
    each_s = (time.process_time() - began_s) / ((trial.values - values) or math.nan)
    print(
        f"{pmus} PMUs, compressed {is_compressed}: first value after {first_s:.1f} s;"
        f" {each_s * 1e6:.1f} us a value, so {each_s * pmus * A_PMU * RATE:.2f} cores",
        flush=True,
    )
    trial.end()


def reconnects(folder: str) -> None:
    trial = Trial(5, True, folder)
    trial.waited_s(1, 20)
    for down_s in 1, 1, 10:
        trial.end()
        time.sleep(down_s)
        trial.start()
        print(f"down {down_s} s: values {trial.waited_s(1, 40):.1f} s after the start", flush=True)
    os.kill(trial.publisher.pid or os.getpid(), signal.SIGSTOP)
    time.sleep(30)
    print(f"publisher silent for 30 s: connected is {trial.subscriber.connected}", flush=True)
    trial.end()


def _alone(work: Any, *given: object) -> None:
    work(*given)
    os._exit(0)  # the subscriber's threads would go on trying


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sizes = [(cost, pmus, packs) for pmus in (50, 1000) for packs in (True, False)]
        for task in [*sizes, (reconnects,)]:
            (process := multiprocessing.Process(target=_alone, args=(*task, scratch))).start()
            process.join()
