import numpy as np
import pytest

from swingwatch.phasor.codec.configuration import (
    Component,
    Configuration,
    Phasor,
    Station,
    decode_configuration,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import (
    Command,
    FrameError,
    FrameSplitter,
    Kind,
    decode_command,
    encode_command,
)

TIMES_S = 1_800_000_000 + np.arange(45) / 30


def every_format(nominal_hz=60, component=None):
    phasors = (Phasor("I1", True, component=component), Phasor("V1", component=component))
    stations = (
        Station(f"S{code}", code, nominal_hz, code, phasors, ("MW",) * (code % 3), code % 2)
        for code in range(16)
    )
    return Configuration(7, tuple(stations))


@pytest.mark.parametrize("nominal_hz", [50, 60])
def test_every_number_format_round_trips_in_one_frame(nominal_hz):
    layout = Layout(every_format(nominal_hz))
    random = np.random.default_rng(1)
    frequency = nominal_hz + random.uniform(-1, 1, (16, 45))
    angle = random.uniform(-3.1, 3.1, (16, 45))
    frequency[:, 3] = angle[:, 4] = np.nan
    frames = layout.encode(TIMES_S, frequency, angle + 4 * np.pi, 200e3, status=0x0800)
    assert len(FrameSplitter().feed(frames)) == 45
    decoded = layout.decode(frames)
    np.testing.assert_allclose(layout.times_s(frames), TIMES_S, rtol=0, atol=1e-6)
    np.testing.assert_allclose(decoded.frequency_hz, frequency, rtol=0, atol=5.1e-4)
    np.testing.assert_allclose(decoded.angle_rad, angle, atol=1e-4)
    np.testing.assert_allclose(decoded.magnitude_v[:, 5:], 200e3, rtol=1e-4)
    assert (decoded.status == 0x0800).all()


@pytest.mark.parametrize("kind", [Kind.CFG1, Kind.CFG2, Kind.CFG3])
def test_configuration_round_trips(kind):
    sent = every_format(50, Component.PHASE_B if kind == Kind.CFG3 else None)
    assert decode_configuration(encode_configuration(sent, kind)) == sent


def test_cfg3_scales_and_turns_floating_point_phasors_too():
    scaled = Configuration(1, (Station("S", 1, phasors=(Phasor("V1", False, 10, 0.5, 2000),)),))
    plain = Layout(Configuration(1, (Station("S", 1),)))
    frames = plain.encode(TIMES_S, np.full((1, 45), 60.0), 0.75, 115.0)
    decoded = Layout(decode_configuration(encode_configuration(scaled, Kind.CFG3))).decode(frames)
    np.testing.assert_allclose(decoded.magnitude_v, 230e3)
    np.testing.assert_allclose(decoded.angle_rad, 0.25)


def test_a_long_cfg3_is_sent_in_fragments_and_needs_them_all():
    stations = tuple(Station(f"Подстанция {n} " + "x" * 200, n, phasors=()) for n in range(600))
    sent = Configuration(1, stations)
    fragments = FrameSplitter().feed(encode_configuration(sent, Kind.CFG3))
    assert len(fragments) == 3
    assert decode_configuration(b"".join(fragments)) == sent
    with pytest.raises(FrameError):
        decode_configuration(fragments[0] + fragments[2])


def test_command_round_trips():
    assert decode_command(encode_command(9, Command.START)) == (9, Command.START)
