from typing import TypeAlias

# A spectrum's values, s, background and span_s, then the tuning and the poles.
_Problem: TypeAlias = tuple[bytes, bytes, bytes, float, bytes, bytes]

def refine(
    problem: _Problem, blow_ago_s: float, /
) -> tuple[bytes, bytes, float, float, float] | None: ...
def quadratic(problem: _Problem, model: bytes, /) -> tuple[bytes, float, float] | None: ...
