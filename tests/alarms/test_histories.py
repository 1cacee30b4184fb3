"""Random histories that are rich in revisions and shelving: the rules must not fail or loop."""

import random

import pytest
from support.alarms import Shift
from support.records import mode, notice, record, withheld

from swingwatch.alarms.book import ShelvedBand, Shelving
from swingwatch.config import NamedMode
from swingwatch.record import Claim

PLANT = NamedMode(name="Plant", from_hz=0.52, to_hz=0.6, alert_below_pct=2, large_swing_mhz=60)


class RelayedShift(Shift):
    """Each change is also decided by a judge that starts afresh, as another gateway's would."""

    def see(self, seen, age_s=None):
        book = self.book.copy()
        said = super().see(seen, age_s)
        for _ in said:
            book.apply(self.judge.copy().next_event(book))
        assert book == self.book and self.judge.copy().next_event(book) is None
        return said


def draw_swing(chance):
    hz, mhz = chance.uniform(0.46, 0.56), chance.choice([1.5, 6, 19, 25, 90])
    pct = chance.choice([-1, 0.2, 2, 4, 8])
    areas, kind = chance.sample(range(8), 3), chance.choice(["growing", "sustained", "split"])
    sizes = mhz * chance.choice([1, 5]), mhz, mhz
    claims = [
        Claim(area, hz + chance.uniform(-0.029, 0.029), own, None, 50)
        for area, own in zip(areas, sizes, strict=True)
    ] * (kind != "split")
    return chance.choice(
        [
            mode(hz, pct, amplitude=mhz, kind=chance.choice(["natural", "natural", "forced"])),
            withheld(hz, mhz, (pct - 1, pct + 1)),
            notice(kind, hz, sizes[0], areas, confirmed_mhz=mhz, claims=claims),
            notice(kind, hz, sizes[0], areas[:1], confirmed=False, claims=claims[:1]),
        ]
    )


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_every_record_is_judged_in_a_few_changes(seed):
    chance, shift, known, swings = random.Random(seed), RelayedShift(modes=[PLANT]), {}, []
    for _ in range(250):
        if chance.random() < 0.12:
            swings = [draw_swing(chance) for _ in range(chance.choice([0, 0, 1, 2, 3]))]
        if chance.random() < 0.03:
            times = {"at": shift.end, "until": shift.end + chance.choice([0, 40, 400]), "by": "day"}
            band = ShelvedBand(from_hz=chance.choice([0.4, 0.5]), to_hz=0.53, **times)
            shift.book.apply(chance.choice([band, band, Shelving(areas=[1, 2], **times)]))
        silent = chance.sample(range(8), chance.choice([0, 0, 0, 3]))
        assert len(shift.windows(1, *swings, hostile_budget=1, silent=silent)) < 20
        known[shift.end] = 1, swings
        if (end := shift.end - 2 * chance.randrange(60)) in known and end > shift.end - 60:
            version, said = known[end] = known[end][0] + 1, [*known[end][1], draw_swing(chance)]
            assert len(shift.see(record(end, *said, version=version, hostile_budget=1))) < 20
        shift.judge.statements(shift.book)
