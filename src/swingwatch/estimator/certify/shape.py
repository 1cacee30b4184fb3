"""How a mode is spread over the areas. A liar can distort its own vote alone."""

import numpy as np

from swingwatch.estimator.certify.backing import backed
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import AMPLITUDE_MHZ, PHASE_RAD

LINEAR_UP_TO = 4  # times an amplitude that some honest area reaches
_LINES_RAD = np.linspace(0, np.pi, 120, endpoint=False)
_NORMALS = np.column_stack([np.cos(_LINES_RAD), -np.sin(_LINES_RAD)])


def amplitude_mhz(peak: Peak, hostile: int) -> float:
    """At most the upper quartile of the honest witnesses, if there are any."""
    sizes = peak.votes[:, AMPLITUDE_MHZ]
    return round(float(backed(sizes, hostile if len(sizes) > hostile else 0, share=0.25)), 3)


def encode_shape(peak: Peak, roster_size: int, hostile: int) -> bytes:
    """Full scale is the loudest area, and phase 0 is the larger side.

    Outsize amplitudes keep their order, but take at most half the scale, whatever a liar claims.
    """
    amplitudes = peak.votes[:, AMPLITUDE_MHZ]
    sizes = amplitudes / max(LINEAR_UP_TO * float(backed(amplitudes, hostile)), 1e-9)
    sizes = np.where(sizes < 1, sizes, 2 - 1 / np.maximum(sizes, 1))
    phasors = np.exp(1j * peak.votes[:, PHASE_RAD])
    phasors *= np.exp(-0.5j * np.angle((phasors**2).sum()))
    if phasors.real.sum() < 0:
        phasors = -phasors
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
    amplitudes, phases = peak.votes[:, AMPLITUDE_MHZ], peak.votes[:, PHASE_RAD]
    off_mhz = _NORMALS @ (amplitudes * np.array([np.sin(phases), np.cos(phases)]))
    np.abs(off_mhz, out=off_mhz)
    surely_honest = len(amplitudes) - hostile
    rank = surely_honest - 1 - surely_honest // 10
    # Ranking is slow, so a few lines give a bound, and only those that match it are ranked.
    bound_mhz = np.partition(off_mhz[::10], rank)[:, rank].min()
    within = np.bitwise_count(np.packbits(off_mhz <= bound_mhz, axis=1)).sum(1)
    least_mhz = float(np.partition(off_mhz[within > rank], rank)[:, rank].min())
    return round(least_mhz / max(amplitude_mhz(peak, hostile), 1e-9), 3)
