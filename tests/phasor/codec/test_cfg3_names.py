"""CFG-3's corrections are applied, and the names in a user's settings still hold."""

import pytest
from support.forms import EPOCH, T
from support.pmu import Device, drained, fed, frames, reading, until

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, layout_of
from swingwatch.phasor.codec.framing import Command, Kind, decode_command
from swingwatch.phasor.decoder import StreamDecoder

WHOLE = "BIRCH CREEK SWITCHYARD", "LINE TO CEDAR FALLS I1"
CUT = tuple(name[:16] for name in WHOLE)


def framed(kind, station, *currents, count=0, **correction):
    phasors = Phasor("V1"), *(Phasor(name, True, **correction) for name in currents)
    own = Station(station, 1, phasors=phasors, analogs=("TAP",), change_count=count)
    return encode_configuration(Configuration(1, (own, Station("OAK", 2))), kind)


def asked(cfg2, cfg3, **options):
    decoder = StreamDecoder(heeds_gaps=True, **options)
    for kind, answer in (Kind.CFG2, cfg2), (Kind.CFG3, cfg3):
        decoder.note_request(kind)
        decoder.feed([answer])
    return decoder


@pytest.mark.parametrize("short", [CUT, ("BIRCH_CK", "CEDAR I1")])
def test_xi1_a_correction_keeps_the_names_of_cfg2(short):
    decoder = asked(framed(Kind.CFG2, *short), framed(Kind.CFG3, *WHOLE, angle_offset_rad=0.002))
    assert decoder.configuration == framed(Kind.CFG3, *short, angle_offset_rad=0.002)
    decoder.feed([framed(Kind.CFG3, *WHOLE, count=1, float_scale=5)])
    assert decoder.configuration == framed(Kind.CFG3, *short, count=1, float_scale=5)


def test_xi1_a_later_change_has_the_names_that_a_new_connection_would():
    decoder = asked(framed(Kind.CFG2, "ASH", "I1"), framed(Kind.CFG3, "ASH", "I1"))
    decoder.feed([framed(Kind.CFG3, *WHOLE, count=1)])
    assert decoder.configuration == framed(Kind.CFG3, *CUT, count=1)
    decoder.feed([two_lines := framed(Kind.CFG3, *WHOLE, "I2", count=2)])
    assert decoder.configuration == two_lines


def test_xi1_names_that_are_needed_stay_whole():
    cfg2, cfg3 = framed(Kind.CFG2, *WHOLE), framed(Kind.CFG3, *WHOLE)
    assert asked(cfg2, cfg3, lacks_names=lambda own: own == cfg2).configuration == cfg3


def test_xi2_a_cfg3_that_comes_unasked_keeps_its_names():
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    decoder.feed([framed(Kind.CFG2, *WHOLE), cfg3 := framed(Kind.CFG3, *WHOLE)])
    assert decoder.configuration == cfg3


def test_xi2_a_file_keeps_the_names_of_its_cfg3(tmp_path):
    cfg2, cfg3 = framed(Kind.CFG2, *WHOLE), framed(Kind.CFG3, *WHOLE)
    (path := tmp_path / "a.c37").write_bytes(cfg2 + cfg3 + layout_of(cfg2).encode(EPOCH + T, 60))
    assert list(Analyzer([path], Options()).recording.terminal_names(0)) == ["/".join(WHOLE)]


def test_xi3_frames_after_a_change_wait_for_a_cfg3_that_the_device_has():
    decoder = asked(cfg2 := framed(Kind.CFG2, *CUT), framed(Kind.CFG3, *CUT))
    sent = layout_of(cfg2).encode
    fed(decoder, sent(EPOCH + T[:30], 60))
    found = fed(decoder, sent(EPOCH + T[30:60], 60, status=STAT_CONFIGURATION_CHANGE))
    found += fed(decoder, framed(Kind.CFG2, *CUT, count=1))
    found += fed(decoder, sent(EPOCH + T[60:90], 60, status=STAT_CONFIGURATION_CHANGE))
    found += fed(decoder, framed(Kind.CFG3, *CUT, count=1, float_scale=5))
    found += fed(decoder, sent(EPOCH + T[90:120], 60, status=STAT_CONFIGURATION_CHANGE))
    assert {each.stations[0].phasors[1].float_scale for each, _ in found} == {5}


@pytest.mark.parametrize("order", [(Kind.CFG2, Kind.CFG3), (Kind.CFG3, Kind.CFG2)])
@pytest.mark.parametrize(("sent", "kept"), [(WHOLE, CUT), ((*WHOLE, "I2"), (*WHOLE, "I2"))])
def test_ya1_the_names_are_the_same_if_both_forms_are_asked_for_at_once(order, sent, kept):
    decoder = StreamDecoder(heeds_gaps=True)
    decoder.note_request(Kind.CFG2)
    decoder.note_request(Kind.CFG3)
    for _ in range(2):
        decoder.feed([framed(kind, *sent) for kind in order])
        assert decoder.configuration == framed(Kind.CFG3, *kept)
        assert not decoder.wants_configuration


class Lossy(Device):
    lost = 0

    def hear(self, frame):
        if self.lost and decode_command(frame)[1] == Command.SEND_CFG2:
            self.lost -= 1
        else:
            super().hear(frame)


@pytest.mark.parametrize(("lost", "kept"), [(3, CUT), (99, WHOLE)])
async def test_ya1_a_cfg2_that_was_lost_is_asked_for_again_but_may_never_come(lost, kept):
    own = layout_of(framed(Kind.CFG3, *WHOLE)).configuration
    device = Lossy(own, (Command.SEND_CFG2, Command.SEND_CFG3))
    device.lost = lost
    async with (
        device.on_udp() as port,
        reading({"port": port, "idcode": 1, "transport": "udp"}) as reader,
    ):
        await until(lambda: Command.START in device.commands)
        device.send(frames(own, 0, 1))
        (run,) = await drained(reader, 30)
    assert layout_of(run.configuration).configuration.stations[0].name == kept[0]
