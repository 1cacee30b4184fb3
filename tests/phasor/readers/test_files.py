"""NPZ, COMTRADE, raw frames and captures, and the exports that write three of them."""

import asyncio
import csv
import gzip
import io
import random
import zipfile

import comtrade
import dpkt
import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of, swing
from support.recordings import (
    ANGLE_RAD,
    DEVIATION_HZ,
    FREQUENCY_HZ,
    STATIONS,
    TIMES_S,
    all_samples,
    assert_reads_as,
    capture,
    save,
    table,
    tcp_segments,
    udp_segments,
)

from swingwatch.archive.export import export
from swingwatch.errors import UserError
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.framing import FrameSplitter, Kind
from swingwatch.phasor.export import as_csv
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.recording import open_recording

CONFIG = Configuration(7, tuple(Station(name, 1) for name in STATIONS))
RAW = encode_configuration(CONFIG) + frames(CONFIG, 0, 6)


def npz(writer=np.savez, **changes):
    arrays = {"freq_hz": FREQUENCY_HZ, "area_of_sensor": [4, 4, 9], "rate": 30.0} | changes
    file = io.BytesIO()
    writer(file, **{key: value for key, value in arrays.items() if value is not None})
    return file.getvalue()


@pytest.mark.parametrize(
    "content",
    [
        npz(notes=np.array([{"any": "object"}])),
        npz(np.savez_compressed, freq_hz=FREQUENCY_HZ.astype(">f4")),
        npz(freq_hz=np.asfortranarray(FREQUENCY_HZ), area_of_sensor=[4.0, 4.0, 9.0], rate=[30]),
        npz(freq_hz=FREQUENCY_HZ.round(3), angle_rad=np.angle(np.exp(1j * (ANGLE_RAD + 3)))),
        npz(freq_hz=60 + swing(np.arange(720) / 120)[0], rate=120),
    ],
    ids=["plain", "compressed", "by columns", "coarse with angles", "120 a second"],
)
def test_npz(tmp_path, content):
    path = save(tmp_path / "a.npz", content)
    assert_reads_as([path], names=["4", "9"], hz=1.6e-4)
    recording = open_recording([path])
    assert recording.area_ids == [4, 9]
    beyond = np.isnan(recording.samples(4, -8, 8))
    assert beyond[:, :240].all() and beyond[:, 420:].all() and not beyond[:, 243:417].any()
    assert recording.samples(4, 100, 101.5).shape == (2, 45)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"rate": None}, "without the array 'rate'"),
        ({"rate": 29.97}, "whole number"),
        ({"rate": np.nan}, "samples a second"),
        ({"freq_hz": FREQUENCY_HZ.T}, r"must be \[sensor, sample\]"),
        ({"freq_hz": FREQUENCY_HZ.astype(object)}, "not real numbers"),
        ({"angle_rad": ANGLE_RAD[:, :9]}, r"angle_rad has shape \(3, 9\)"),
        ({"area_of_sensor": [0, -1, 0.5]}, "whole numbers from 0"),
        ({"area_of_sensor": np.zeros(100_001, np.uint8)}, "limit is 100000"),
    ],
)
def test_a_bad_npz_is_refused_with_its_cause(tmp_path, changes, cause):
    with pytest.raises(UserError, match=cause):
        open_recording([save(tmp_path / "a.npz", npz(**changes))])


def cfg_text(data_format="ASCII", rates="1\n30,180", names=STATIONS):
    channels = [f"{n},{name}:Frequency,F,,Hz,1e-5,60,0,-1,1,1,1,P" for n, name in enumerate(names)]
    lines = ["Sub,1,2013", "5,4A,1D", *channels, "4,IA,A,,A,1,0,0,-1,1,1,1,P", "1,Trip,,,0", "60"]
    start = "15/01/2027,02:30:00.000000"  # 08:00 UTC
    return "\r\n".join([*lines, rates, start, start, data_format, "1", "-5h30,-5h30", "0,0", ""])


COUNTS = np.vstack([np.rint(DEVIATION_HZ * 1e5), np.zeros(180)]).astype(int)
STAMPS_US = np.rint(TIMES_S * 1e6).astype(int)


def ascii_data(stamps=STAMPS_US):
    rows = np.column_stack([np.arange(1, 181), stamps, *COUNTS, np.zeros(180, int)])
    return "".join(",".join(map(str, row)) + "\r\n" for row in rows).encode()


def binary_data(number_type):
    rows = np.zeros(180, [("head", "<u4", 2), ("values", number_type, 4), ("status", "<u2")])
    rows["head"], rows["values"] = np.column_stack([np.arange(1, 181), STAMPS_US]), COUNTS.T
    return rows.tobytes()


COMTRADE = {
    "ascii": (cfg_text(), ascii_data()),
    "binary": (cfg_text("BINARY"), binary_data("<i2")),
    "binary32": (cfg_text("binary32"), binary_data("<i4")),
    "float32": (cfg_text("FLOAT32"), binary_data("<f4")),
    "padded ascii": (cfg_text() + "\x1a", ascii_data() + b"\x1a" * 40),
    "padded binary": (cfg_text("BINARY") + "\x1a\x1a", binary_data("<i2") + b"\x1a" * 40),
    "empty time column": (cfg_text(), ascii_data([""] * 180)),
    "counted from 0": (cfg_text(rates="1\n30,179"), ascii_data()),
    "no fraction in its start": (cfg_text().replace("00.000000", "00"), ascii_data()),
    "1991, with mm/dd/yy": (
        cfg_text().replace(",2013", "").replace("15/01/2027,02:30", "01/15/27,08:00"),
        ascii_data(),
    ),
    "times without a rate": (cfg_text(rates="0\n0,180"), ascii_data()),
}


@pytest.mark.parametrize("kind", COMTRADE)
def test_comtrade(tmp_path, kind):
    cfg, dat = COMTRADE[kind]
    pair = [save(tmp_path / "A.CFG", cfg), save(tmp_path / "a.dat", dat)]
    single = f"--- file type: CFG ---\n{cfg}\n--- file type: DAT X: 1 ---\n".encode() + dat
    for paths in (pair[:1], pair[1:], pair, [save(tmp_path / "b.cff", single)]):
        assert_reads_as(paths, start_s=ORIGIN_S)


@pytest.mark.parametrize("data_format", ["ASCII", "BINARY"])
def test_comtrade_status_bits_rule_out_their_stations_samples(tmp_path, data_format):
    expected, raised = FREQUENCY_HZ.copy(), (TIMES_S >= 2) & (TIMES_S < 3)
    expected[1, raised] = np.nan
    rows = np.frombuffer(binary_data("<i2"), "<u2").reshape(180, -1).copy()
    rows[:, -1] = raised
    text = zip(ascii_data().splitlines(), raised, strict=True)
    data = b"\n".join(line[:-1] + b"%d" % bit for line, bit in text)
    save(tmp_path / "a.dat", data if data_format == "ASCII" else rows.tobytes())
    cfg = save(tmp_path / "a.cfg", cfg_text(data_format).replace("Trip", "Süd:DTVLD"))
    assert_reads_as([cfg], expected, ORIGIN_S)


@pytest.mark.parametrize(("side", "volts", "amperes"), [("P", 200e3, 500), ("s", 100, 2.5)])
def test_comtrade_power_is_in_primary_units(tmp_path, side, volts, amperes):
    channels = [("F", "Hz", 2000), ("VM", "V", 2000), ("VA", "rad", 2000)]
    channels += [("IM", "A", 200), ("IA", "rad", 200)]
    lines = [
        f"{n},Ash:{name},,,{unit},1,0,0,-1e9,1e9,{ratio},1,{side}"
        for n, (name, unit, ratio) in enumerate(channels, 1)
    ]
    start = "15/01/2027,08:00:00.000000"
    cfg = ["Ash,1,1999", "5,5A,0D", *lines, "60", "1", "30,180", start, start, "ASCII", "1"]
    rows = (f"{n + 1},,{60 + n / 1e4},{volts},{n / 100},{amperes},{n / 100}" for n in range(180))
    save(tmp_path / "a.dat", "\n".join(rows))
    recording = open_recording([save(tmp_path / "a.cfg", "\n".join(cfg))])
    assert recording.terminals(0, ORIGIN_S, ORIGIN_S + 6).mw == pytest.approx(300, rel=1e-4)


def test_comtrade_in_a_zip(tmp_path):
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as bundle:
        for name, content in (("a.cfg", cfg_text()), ("a.dat", ascii_data()), ("a.hdr", "notes")):
            bundle.writestr(name, content)
    assert_reads_as([tmp_path / "a.zip"], start_s=ORIGIN_S)


def test_comtrade_names_in_cp1251_stay_distinct(tmp_path):
    save(tmp_path / "a.dat", ascii_data())
    cfg = save(tmp_path / "a.cfg", cfg_text(names=["Юг", "Яр", "Уж"]).encode("cp1251"))
    assert open_recording([cfg]).area_ids == [0, 1, 2]


@pytest.mark.parametrize(
    ("cfg", "dat", "cause"),
    [
        (cfg_text(rates="1\n30,170"), ascii_data(), "declares 170 samples, but its data has 180"),
        (cfg_text(rates="1\n30,190"), ascii_data(), "declares 190 samples, but its data has 180"),
        (cfg_text(rates="2\n30,90\n60,180"), ascii_data(), "rate changes"),
        (cfg_text(rates="0\n0,180"), ascii_data([""] * 180), "neither a sample rate nor a time"),
        (cfg_text("BINARY"), binary_data("<i2")[:-3], "middle of a row"),
        (cfg_text(), binary_data("<i2"), "line 1 of its data"),
        (cfg_text().replace("1e-5", "x", 1), ascii_data(), "line 3 does not follow"),
        (cfg_text(), None, "not beside it"),
    ],
    ids=range(8),
)
def test_bad_comtrade_is_refused_with_its_cause(tmp_path, cfg, dat, cause):
    if dat:
        save(tmp_path / "a.dat", dat)
    with pytest.raises(UserError, match=cause):
        open_recording([save(tmp_path / "a.cfg", cfg)])


def disordered(segments):
    overlapping = tcp_segments(RAW, size=1000)[3]
    return [*segments[:2], segments[4], segments[2], overlapping, *segments[3:], segments[1]]


FRAME_FILES = {
    "raw": RAW,
    "raw, gzipped, with CFG-3": gzip.compress(
        encode_configuration(CONFIG, Kind.CFG3) + frames(CONFIG, 0, 6)
    ),
    "tcp": capture(tcp_segments(RAW)),
    "tcp, reordered and resent": capture(disordered(tcp_segments(RAW))),
    "pcapng": capture(tcp_segments(RAW), dpkt.pcapng.Writer),
    "udp, configuration last": capture(udp_segments(FrameSplitter().feed(RAW)[::-1])),
    "tcp and udp, among other traffic": capture(
        tcp_segments(encode_configuration(CONFIG))
        + udp_segments([b"\xaa\x01\xff\xff noise", *FrameSplitter().feed(RAW)[1:]])
    ),
}


@pytest.mark.parametrize("kind", FRAME_FILES)
def test_frames_in_files(tmp_path, kind):
    assert_reads_as([save(tmp_path / "a.bin", FRAME_FILES[kind])], start_s=ORIGIN_S)


def test_a_segment_that_was_not_captured_costs_only_its_frames(tmp_path):
    segments = tcp_segments(RAW, size=70)
    del segments[50]
    recording = open_recording([save(tmp_path / "a.pcap", capture(segments))])
    assert np.isnan(all_samples(recording, ORIGIN_S)).sum() == 2 * 3


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (frames(CONFIG, 0, 6), "180 data frames come without a CFG-2"),
        (capture(udp_segments([b"hello"])), "no C37.118 data frames"),
    ],
    ids=range(2),
)
def test_frames_that_cannot_be_decoded_are_refused(tmp_path, content, cause):
    with pytest.raises(UserError, match=cause):
        open_recording([save(tmp_path / "a.bin", content)])


def two_streams():
    """They share an idcode, and differ in rate and format. One has a gap and a bad station."""
    other = configuration(stations=2, rate=50, format=0)
    status = np.array([[0], [0x8000], [0]])
    for second in range(6):
        if second != 2:
            yield run_of(CONFIG, frames(CONFIG, second, second + 1, status=status * (second == 4)))
        yield run_of(other, frames(other, second, second + 1), "b")


def write(runs, path):
    async def replayed():
        for run in runs:
            yield run

    asyncio.run(export(replayed(), path))


def test_a_c37_export_is_the_frames_and_reads_back_as_the_live_area_saw_them(tmp_path):
    write((run_of(CONFIG, frames(CONFIG, n, n + 1)) for n in range(6)), tmp_path / "b.c37")
    assert (tmp_path / "b.c37").read_bytes() == RAW
    live = SampleBuffer(60)
    for run in two_streams():
        live.add(run)
    write(two_streams(), tmp_path / "a.c37")
    read = all_samples(open_recording([tmp_path / "a.c37"]), ORIGIN_S)
    np.testing.assert_array_equal(read, live.samples(ORIGIN_S, ORIGIN_S + 6))


@pytest.mark.parametrize("name", ["a.csv", "a.cfg", "A.CFG"])
@pytest.mark.parametrize("with_gap", [False, True])
def test_a_converted_export_reads_back_with_its_own_times(tmp_path, name, with_gap):
    runs = [run for run in two_streams() if run.stream == "a"]
    expected = FREQUENCY_HZ.copy()
    expected[1, 120:150] = np.nan
    if with_gap:
        expected[:, 60:90] = np.nan
    else:
        runs.append(run_of(CONFIG, frames(CONFIG, 2, 3)))
    runs.append(RawRun("a", runs[0].configuration, 0, frames(CONFIG, 0, 0.1, 0), [0] * 3, True))
    write(iter(runs), tmp_path / name)
    assert_reads_as([tmp_path / name], expected, ORIGIN_S)


def test_the_comtrade_library_reads_an_export_of_two_rates(tmp_path):
    write(two_streams(), tmp_path / "a.cfg")
    record = comtrade.load(str(tmp_path / "a.cfg"), use_double_precision=True)
    times_s, values = np.array(record.time), np.array(record.analog)
    for name, count in (("North:Frequency", 150), ("PMU 0:Frequency", 300)):
        hz = values[record.analog_channel_ids.index(name)]
        known = np.isfinite(hz)
        assert known.sum() == count
        np.testing.assert_allclose(hz[known], 60 + swing(times_s[known])[0][0], atol=5.1e-4)


def test_names_stay_text_in_a_spreadsheet_and_an_empty_export_is_a_header(tmp_path):
    names = ["=1+1", '@a,"b"', "banana"]
    config = Configuration(7, tuple(Station(name, 1) for name in names))
    write([run_of(config, frames(config, 0, 6))], tmp_path / "a.csv")
    header = next(csv.reader((tmp_path / "a.csv").read_text().splitlines()))
    assert not any(cell.startswith(("=", "@")) for cell in header)
    assert_reads_as([tmp_path / "a.csv"], start_s=ORIGIN_S, names=names)
    assert list(as_csv(FrameStore(Scratch()))) == [(".csv", b"time\n")]


def mutated(content, chance):
    content = bytearray(content)
    for _ in range(chance.randint(1, 4)):
        at = chance.randrange(min(len(content), chance.choice([150, 500, 10**6])) or 1)
        insert = chance.choice([chance.randbytes(2), b"", b'"', b"\n", b",", b"-", b"9e99", b"0"])
        content[at : at + chance.choice([0, 1, len(insert), len(insert), 50, 10**6])] = insert
    return bytes(content)


FUZZED = {
    "a.csv": table(["Time,A,A,B", "T,F,VA,F"], TIMES_S, FREQUENCY_HZ[0], *ANGLE_RAD[:2]).encode(),
    "b.csv": table(
        ["t;A"], [f"1/2/2027 8:00:{s:06.3f}" for s in TIMES_S], FREQUENCY_HZ[0], delimiter=";"
    ).encode(),
    "c.csv": table(
        ["time,tag,value,quality"],
        TIMES_S.repeat(2)[:180] // 0.1 / 10,
        ["A", "B"] * 90,
        FREQUENCY_HZ[0],
        ["Good"] * 180,
    ).encode(),
    "a.npz": npz(),
    "a.cfg": cfg_text().encode(),
    "a.dat": ascii_data(),
    "a.c37": RAW,
    "a.pcap": FRAME_FILES["tcp"],
    "a.pcapng": FRAME_FILES["pcapng"],
}


@pytest.mark.slow
@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("name", FUZZED)
def test_a_damaged_file_is_read_or_refused_in_one_line(tmp_path, name, rounds=80):
    chance = random.Random(name)
    for other in ("a.cfg", "a.dat"):
        save(tmp_path / other, FUZZED[other])
    for _ in range(rounds):
        try:
            recording = open_recording([save(tmp_path / name, mutated(FUZZED[name], chance))])
        except UserError as error:
            assert "\n" not in str(error)
        else:
            samples = all_samples(recording, int(recording.start_s))
            assert not (np.abs(samples - 55) > 12).any()


def test_a_comtrade_files_own_zone_comes_before_the_option(tmp_path):
    pair = [save(tmp_path / "a.cfg", cfg_text()), save(tmp_path / "a.dat", ascii_data())]
    told = open_recording(pair, hints=Hints(timezone="America/Chicago"))
    assert told.start_s == open_recording(pair).start_s
