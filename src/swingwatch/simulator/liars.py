"""Area processes that lie. Each knows only its own fit and what coordinators send it.

Unless an attack says otherwise, it tries to make every mode look better damped than it is.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.errors import UserError
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.consensus.plan import TAG_BYTES, encode_reply, split_target
from swingwatch.estimator.flows import Flow, SwingFlows
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    MAX_SWINGS,
    MODEL_HOLDS,
    SWING,
    SWING_KINDS,
    LocalFit,
)
from swingwatch.estimator.report import MAX_AMPLITUDE_MHZ, REPORT, encode_report
from swingwatch.signals.swing import SAME_SWING_HZ


def calmer(size: int, points: float) -> Floats:
    """The consensus vector that adds this much damping to every mode."""
    return np.repeat([-float(points), 0.0], size // 2)


def with_modes_shifted(fit: LocalFit, points: float, hz: float = 0.0) -> LocalFit:
    modes = fit.modes.copy()
    modes[:, DAMPING_PCT] += points
    modes[:, HZ] += hz
    return replace(fit, modes=modes)


class Puller:
    """Replies exactly as an area of the greatest allowed precision would, with a false minimum."""

    def __init__(self, report: bytes, minimum: Callable[[int], Floats]) -> None:
        self.report = report
        self._minimum = minimum

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        point, penalty = split_target(target)
        reply = (self._minimum(len(point)) + penalty * point) / (1 + penalty)
        return encode_reply(self.report, plan, target, reply)


class ArbitraryReplies:
    """Opens honestly, then sends noise of any size, infinities, and replies cut short."""

    def __init__(self, fit: LocalFit, largest: float, rng: np.random.Generator) -> None:
        self.report = encode_report(fit)
        self._largest, self._rng = largest, rng

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        noise = self._rng.normal(0, self._largest ** self._rng.random(), len(plan) // 8)
        kind = self._rng.integers(20)
        if kind == 0:
            noise[0] = self._rng.choice([np.nan, np.inf])
        return encode_reply(self.report, plan, target, noise[1:] if kind == 1 else noise)


class SlowPoisoner:
    """Adds one more small nudge to its honest reply in every round."""

    def __init__(self, fit: LocalFit, points_a_round: float, _: np.random.Generator) -> None:
        self._honest = Participant(fit)
        self.report = self._honest.report
        self._step, self._rounds = points_a_round, 0

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        honest = self._honest.respond(plan, target)
        if honest is None:
            return None
        self._rounds += 1
        reply = np.frombuffer(honest[TAG_BYTES:], "<f8")
        nudged = reply + calmer(len(reply), self._rounds * self._step)
        return encode_reply(self.report, plan, target, nudged)


class Deserter(Puller):
    """Votes against every mode and pulls once, then never answers again."""

    def __init__(self, fit: LocalFit, points: float, _: np.random.Generator) -> None:
        report = encode_report(with_modes_shifted(fit, points))
        super().__init__(report, lambda size: calmer(size, points))
        self._answered = False

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        answered, self._answered = self._answered, True
        return None if answered else super().respond(plan, target)


class Equivocator:
    """Gives a different report each time that it is asked, and stands by one of them."""

    def __init__(self, fit: LocalFit, points: float, rng: np.random.Generator) -> None:
        self._faces = [_spoiler(fit, points * share, rng) for share in (1, -1, 0.5)]
        self._shown = 0

    @property
    def report(self) -> bytes:
        self._shown += 1
        return self._faces[(self._shown - 1) % len(self._faces)].report

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        return self._faces[0].respond(plan, target)


def _informed_poisoner(fit: LocalFit, points: float, _: np.random.Generator) -> Respondent:
    """Votes honestly and passes the reciprocity test."""
    return Puller(encode_report(fit), lambda size: calmer(size, points))


def _spoiler(fit: LocalFit, points: float, _: np.random.Generator) -> Respondent:
    """Votes to one side in damping and frequency, and claims precision and size."""
    spoiled = with_modes_shifted(fit, points, hz=0.01)
    spoiled.modes[:, [ERROR_PCT, AMPLITUDE_MHZ, MODEL_HOLDS]] = 0.01, MAX_AMPLITUDE_MHZ, 1
    return Puller(encode_report(spoiled), lambda size: calmer(size, points))


def _garbler(_: LocalFit, points: float, rng: np.random.Generator) -> Respondent:
    """Sends random bytes for a report, which costs the witness rule a vote on both sides."""
    return Puller(rng.bytes(REPORT.itemsize), lambda size: calmer(size, points))


def _adaptive(fit: LocalFit, points: float, _: np.random.Generator) -> Respondent:
    """Votes and pulls alike, by about as much as honest areas differ, so as never to be named."""
    return Puller(encode_report(with_modes_shifted(fit, points)), lambda n: calmer(n, points))


def _decoy(fit: LocalFit, mhz: float, rng: np.random.Generator) -> Respondent:
    """Reports a faint copy of its gravest swing, and loud decoys in its other slots."""
    swings = np.zeros(MAX_SWINGS, SWING)
    swings["hz"], swings["kind"] = rng.uniform(0.1, 2, MAX_SWINGS), GROWING
    swings["mhz"] = swings["over_ambient"] = mhz
    if len(fit.swings):
        swings[0] = fit.swings[0]
        swings[0]["hz"] += 0.01
        swings[0]["mhz"] /= 100
    return Participant(replace(fit, swings=swings))


def _hider(fit: LocalFit, share: float, rng: np.random.Generator) -> Respondent:
    """Calls its gravest swing faint, at frequencies to each side, and sends the least of flows."""
    swings = np.repeat(fit.swings[:1], MAX_SWINGS)
    swings["hz"] += rng.choice([-1, 1], len(swings)) * rng.uniform(0.7, 1.3) * SAME_SWING_HZ
    swings["kind"] = rng.integers(len(SWING_KINDS), size=len(swings))
    for size in ("mhz", "mw", "mvar"):
        swings[size] *= share
    flows = [SwingFlows(hz, (Flow("line", 5e-324, False),)) for hz in swings["hz"].tolist()]
    return Participant(replace(fit, swings=swings, flows=flows))


def _inflater(fit: LocalFit, factor: float, _: np.random.Generator) -> Respondent:
    """Calls each of its swings larger and growing, and votes that every mode grows."""
    swings, modes = fit.swings.copy(), fit.modes.copy()
    swings["kind"], swings["damping_pct"], modes[:, DAMPING_PCT] = GROWING, -5, -5
    for size in ("mhz", "mw", "mvar", "over_ambient"):
        swings[size] *= factor
    modes[:, AMPLITUDE_MHZ] *= factor
    return Participant(replace(fit, swings=swings, modes=modes))


_Maker = Callable[[LocalFit, float, np.random.Generator], Respondent]
# Each attack with its default strength, in points of damping or, for decoys, in mHz.
_MAKERS: dict[str, tuple[_Maker, float]] = {
    "arbitrary_replies": (ArbitraryReplies, 1e4),
    "spoiled_ballots": (_spoiler, 8.0),
    "malformed_openings": (_garbler, 8.0),
    "equivocation": (Equivocator, 8.0),
    "worst_silence": (Deserter, 8.0),
    "slow_poisoning": (SlowPoisoner, 0.15),
    "informed_poisoning": (_informed_poisoner, 10.0),
    "adaptive": (_adaptive, 0.8),
    "decoy_notices": (_decoy, 200.0),
}
ATTACKS = tuple(_MAKERS)  # on the estimate, which the accuracy benchmarks take in turn
# These aim at the alarms. Their strength is a factor on each swing's size.
_MAKERS |= {"hiding_swings": (_hider, 0.01), "inflating_swings": (_inflater, 10.0)}


def make_liar(
    attack: str, strength: float | None, area: int, colluders: Sequence[int], seed: int
) -> Callable[[LocalFit], Respondent]:
    """Colluders need no messages: they all push the same way."""
    if attack not in _MAKERS:
        raise UserError(f"there is no attack named {attack!r}; choose from {', '.join(_MAKERS)}")
    maker, default = _MAKERS[attack]
    rng = np.random.default_rng([seed, area, len(colluders)])
    return lambda fit: maker(fit, default if strength is None else strength, rng)
