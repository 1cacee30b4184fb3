"""How a mode is spread over the areas. A liar can distort its own vote alone."""

import numpy as np
from scipy.special import ndtr

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.certify.backing import backed, backed_in_order
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import AMPLITUDE_MHZ, PHASE_RAD
from swingwatch.estimator.outlooks import PHASES, Outlooks
from swingwatch.native.votes import within

SURE_PCT = 95  # the least confidence at which an area is drawn on a side
BLURRED = 0.2  # of an area's coherence with the others, which says nothing of its side
_PHASORS = np.r_[0, np.exp(2j * np.pi * np.arange(255) / 255)].astype(np.complex64)
LINEAR_UP_TO = 4  # times an amplitude that some honest area reaches
_LINES_RAD = np.linspace(0, np.pi, 120, endpoint=False)
_NORMALS = np.column_stack([-np.sin(_LINES_RAD), np.cos(_LINES_RAD)])


def amplitude_mhz(peak: Peak, hostile: int) -> float:
    """At most the upper quartile of the honest witnesses, if there are any."""
    sizes = peak.ranked[AMPLITUDE_MHZ]
    return round(backed_in_order(sizes, hostile if len(sizes) > hostile else 0, share=0.25), 3)


def encode_shape(peak: Peak, roster_size: int, hostile: int) -> bytes:
    phasors = _aligned(np.exp(1j * peak.votes[:, PHASE_RAD]), peak, hostile)
    return _encoded(phasors, peak, roster_size, hostile)


def ambient_shape(
    peak: Peak, outlooks: Outlooks, roster_size: int, hostile: int
) -> dict[str, bytes]:
    """A mode's `shape` and `side_confidence`, from its voters' phases at many shared moments.

    The swing that most of them follow is the reference, and each is compared with it.
    """
    codes = np.zeros((len(outlooks), 256), np.uint8)
    moments = outlooks["last_piece"][:, None] - np.arange(PHASES, dtype=np.uint8)[::-1]  # it wraps
    np.put_along_axis(codes, moments, outlooks["phases"], 1)
    is_shared = np.count_nonzero(codes, axis=0) > min(hostile, len(codes) // 2)
    codes = codes[:, is_shared] if is_shared.any() else 0 * codes[:, :1]
    swings, counts = _PHASORS[codes], np.count_nonzero(codes, axis=1).clip(1)
    reference = _principal(swings.T @ swings.conj())
    turned = swings * np.exp(-1j * np.angle(swings @ reference.conj()))[:, None]
    others = turned.sum(0) - turned if len(codes) > 1 else turned  # no area is its own witness
    others *= 1 / np.maximum(abs(others), 1e-3)
    phasors = _aligned(np.vecdot(others, swings) / counts, peak, hostile)
    # A pair that blurs two modes follows each of them a little.
    errors = (abs(phasors.real) - BLURRED) * np.sqrt(2 * counts / (1.01 - abs(phasors) ** 2))
    with np.errstate(invalid="ignore"):  # a signalling NaN warns
        chances = ndtr(errors) * ndtr(np.nan_to_num(outlooks["side_errors"].astype(float)))
    confidence = np.zeros(roster_size, np.uint8)
    confidence[peak.areas] = (100 * chances).clip(50, 99)
    shape = _encoded(phasors, peak, roster_size, hostile)
    return {"shape": shape, "side_confidence": confidence.tobytes()}


def _principal(gram: Complexes) -> Complexes:
    """Near enough its first eigenvector: the largest column of its 32nd power."""
    for _ in range(5):
        gram = gram / max(gram.trace().real, 1e-9)
        gram = gram @ gram
    return np.asarray(gram[:, gram.diagonal().real.argmax()])


def _aligned(phasors: Complexes, peak: Peak, hostile: int) -> Complexes:
    """Phase 0 is the larger side. An area's say is its amplitude, up to what an honest one has."""
    amplitudes = peak.votes[:, AMPLITUDE_MHZ]
    weights = np.fmin(amplitudes, backed(amplitudes, hostile))
    phasors = phasors * np.exp(-0.5j * np.angle(((weights * phasors) ** 2).sum()))
    return np.asarray(-phasors if np.sign(phasors.real).sum() < 0 else phasors)


def _encoded(phasors: Complexes, peak: Peak, roster_size: int, hostile: int) -> bytes:
    """Full scale is the loudest area.

    Outsize amplitudes keep their order, but take at most half the scale, whatever a liar claims.
    """
    amplitudes = peak.votes[:, AMPLITUDE_MHZ]
    sizes = amplitudes / max(LINEAR_UP_TO * float(backed(amplitudes, hostile)), 1e-9)
    sizes = np.where(sizes < 1, sizes, 2 - 1 / np.maximum(sizes, 1))
    shape = np.zeros((roster_size, 2), np.uint8)
    shape[peak.areas, 0] = np.rint(255 * sizes / max(sizes.max(), 1e-9)).clip(1, 255)
    shape[peak.areas, 1] = np.rint(np.angle(phasors) * 128 / np.pi) % 256
    return shape.tobytes()


def quadrature(peak: Peak, hostile: int) -> float | None:
    """How far the phasors lie from one line, as a share of the amplitude: 0 for a standing wave.

    The furthest `hostile` and a tenth of the rest are left out, so liars cannot raise it at will.
    """
    if len(peak.areas) - hostile < 3:
        return None  # so few lie near one line whatever the swing is
    surely_honest = len(peak.areas) - hostile
    rank = surely_honest - 1 - surely_honest // 10

    def least_off_mhz(normals: Floats) -> float:
        (off_mhz := abs(normals @ peak.phasors)).partition(rank)
        return float(off_mhz[:, rank].min(initial=np.inf))

    # Ranking is slow, so the best line so far gives a bound, and only those within it are ranked.
    lines, least_mhz = _NORMALS, least_off_mhz(_NORMALS[::30])
    for ranked in 1, len(lines):
        within(lines, peak.phasors, least_mhz, counts := np.empty(len(lines), np.int64))
        lines = lines[(-counts).argsort()[: np.count_nonzero(counts > rank)]]
        least_mhz = min(least_mhz, least_off_mhz(lines[:ranked]))
    return round(least_mhz / max(amplitude_mhz(peak, hostile), 1e-9), 3)
