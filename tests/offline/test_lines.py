"""The CSV file of `analyze --lines`."""

import numpy as np
import pytest

from swingwatch.config import Line
from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.lines import read_lines
from swingwatch.offline.options import Options


@pytest.fixture
def read(tmp_path):
    values = {"F (Hz)": 60, "VM (kV)": 200, "VA (deg)": 10, "IM (A)": 500, "IA (deg)": 5}
    noise = np.random.default_rng(0).normal(0, 1e-3, (2, 60))
    columns = {
        f"{station}:{channel}": value + own
        for station, own in zip(("Ash", "Elm"), noise, strict=True)
        for channel, value in values.items()
    }
    recording = Analyzer([columns], Options(rate=30)).recording

    def read(text):
        (path := tmp_path / "lines.csv").write_text(text)
        return read_lines(path, recording)

    return read


def test_columns_come_in_any_order_and_areas_by_name_or_id(read):
    assert read("Note;To area;Terminal;Current\nunit 4;elm;ASH;In\n;0;Elm;\n") == {
        0: [Line(terminal="Ash", current="in", to_area=1)],
        1: [Line(terminal="Elm", current="out", to_area=0)],
    }
    assert read("terminal,current\nAsh,in\n") == {0: [Line(terminal="Ash", current="in")]}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("terminal,direction,to_area\nAsh,in,Elm\n", "'direction', but no column current"),
        ("terminal,current,far_end\nAsh,in,Elm\n", "'far_end', but no column to_area"),
        ("terminal,current\nAsh,inwards\n", "line 2: current is 'inwards'"),
        ("terminal,current\nOak,in\n", "line 2: 0 terminals are called 'Oak'"),
        ("terminal,to_area\nAsh,Oak\n", "line 2: there is no area 'Oak'"),
        ("terminal,current\nAsh,in\nAsh,out\n", "line 3: 'Ash' has another row that differs"),
    ],
)
def test_a_file_that_could_reverse_a_flow_is_refused(read, text, cause):
    with pytest.raises(UserError, match=cause):
        read(text)
