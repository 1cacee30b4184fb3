"""The coordinates of the consensus polynomial, and the bytes of a round.

A plan is K poles p. The polynomial is A(s) = A_p(s) (1 - sum_k t_k / (s - p_k) - conjugates), which
is linear in t and spans every real monic polynomial of order 2K. The solver's vector holds the real
parts of t and then the imaginary ones, each in percent of |p_k|, so that one unit moves a root by
about one point of damping.
"""

from zlib import crc32

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.model import roots

MAX_MODES = 8
TAG_BYTES = 4


class Plan:
    """The poles about which every area sets up its least-squares problem."""

    def __init__(self, poles: Complexes) -> None:
        self.poles = poles
        self.size = 2 * len(poles)
        self.unit_rad_s = np.concatenate([abs(poles) / 100] * 2)

    @classmethod
    def decode(cls, plan: bytes) -> "Plan | None":
        count, rest = divmod(len(plan), 16)
        if rest or not 0 < count <= MAX_MODES:
            return None
        poles = np.frombuffer(plan, "<c16")
        return cls(poles) if np.isfinite(poles).all() and (poles.imag > 0).all() else None

    def encode(self) -> bytes:
        return self.poles.astype("<c16").tobytes()

    def roots(self, vector: Floats) -> Complexes:
        return roots(self.poles, vector * self.unit_rad_s)

    def vector_with_roots(self, wanted: Complexes) -> Floats:
        """The inverse of `roots`: t_k is minus the residue of A / A_p at p_k."""
        here = self.poles[:, None]
        apart = here - np.r_[self.poles, self.poles.conj()]
        np.fill_diagonal(apart, 1)
        shifts = -((here - np.r_[wanted, wanted.conj()]) / apart).prod(1)
        return np.asarray(np.r_[shifts.real, shifts.imag] / self.unit_rad_s)


def tag_seed(report: bytes, plan: bytes) -> int:
    return crc32(plan, crc32(report))


def reply_tag(report: bytes, plan: bytes, target: bytes) -> bytes:
    """Ties a reply to what it answers, so that a restart or failover cannot mispair the two."""
    return crc32(target, tag_seed(report, plan)).to_bytes(TAG_BYTES, "little")


def encode_reply(report: bytes, plan: bytes, target: bytes, vector: Floats) -> bytes:
    return reply_tag(report, plan, target) + vector.astype("<f8").tobytes()


def encode_targets(points: Floats, penalty: Floats) -> bytes:
    """One for each row of `points`, end to end."""
    table = np.empty((len(points), 2, len(penalty)), "<f8")
    table[:, 0], table[:, 1] = points, penalty
    return table.tobytes()


def split_target(target: bytes) -> tuple[Floats, Floats]:
    """A target is the point to stay near, then the penalty's diagonal."""
    point, penalty = np.frombuffer(target, "<f8").reshape(2, -1)
    return point, penalty
