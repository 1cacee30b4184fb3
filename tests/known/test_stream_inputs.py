"""Open bugs in how streams and tables are taken in."""

import asyncio
import json
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, T
from support.known import xfail_always
from support.pmu import until

import swingwatch
from swingwatch.config import NodeContext
from swingwatch.net.addresses import free_port
from swingwatch.nodes.splitter import Splitter
from tests.nodes.test_splitter import install_local, laid_out
from tests.phasor.test_second_voltages import HZ, voltages


@pytest.mark.slow
@xfail_always(reason="NI12: the beat of a held power is not yet found as its tone starts")
def test_ni12_a_held_power_raises_no_alarm_at_its_image(tmp_path):
    rng, seconds = np.random.default_rng(2), np.arange(50)
    mw = 200 + 100 * np.sin(2 * np.pi * 0.31 * np.maximum(seconds - 20, 0)) + rng.normal(0, 0.1, 50)
    table = {"Time": np.arange(1500) / 30, "Ash Frequency (Hz)": rng.normal(60, 3e-4, 1500)}
    table["Ash Power (MW)"] = mw.repeat(30)
    pd.DataFrame(table).to_csv(path := tmp_path / "a.csv", index=False)
    words = sys.executable, "-m", "swingwatch", "analyze", path, "--jobs", "1", "--json", "--alarms"
    changes = map(json.loads, subprocess.check_output(words).splitlines())
    assert max(each["alarm"]["frequency_hz"] for each in changes) < 0.5


@xfail_always(reason="NJ26: each station has one watched voltage")
def test_nj26_a_swing_in_a_second_voltage_gets_a_notice():
    table = {"time": EPOCH + T, "Ash:Frequency (Hz)": HZ}
    for n, kv in enumerate(voltages(130, 0, 3, 1.3), 1):
        table[f"Ash:Bus{n}:VoltageMag (kV)"] = kv
    assert swingwatch.analyze(table, jobs=1).records[-1].notices


@xfail_always(reason="QB4: the splitter closes a port before the area has opened it")
async def test_qb4_a_port_that_is_no_longer_shared_stays_open_until_its_area_has_it(tmp_path):
    shared = laid_out(*({"transport": "udp-listen", "idcode": n} for n in (1, 2)), port=free_port())
    install_local(tmp_path, shared)
    splitter = Splitter(NodeContext(tmp_path, shared, "splitter-0"))
    task, ports = asyncio.create_task(splitter.run()), splitter._connections.ports._open
    try:
        await until(lambda: sum(len(own.listeners) for own in ports.values()) == 2)
        shared.named("area-1").streams.clear()
        splitter._plan()
        for _ in range(100):  # turns of the loop, in which it follows the new plan
            await asyncio.sleep(0)
        assert ports
    finally:
        task.cancel()
        await asyncio.wait([task])
