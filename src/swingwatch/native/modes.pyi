# `terms` is the ridge and then the bias of each unknown, and `unknowns` is that of a `Regression`.
# `Ringdown` gives their order. modes.c names the arguments, and test_ringdown_kernels.py has each
# kernel in plain numpy.

def phases(*given: object) -> None:
    """exp(j (turn + ago ω)), and the slight turn of each pole's damping."""

def phase_ridge(*given: object) -> None:
    """Of each hit start's part across its phase: the inverse of its variance times its slack."""

def step_priors(*given: object) -> None:
    """The terms of the poles' steps: `least`, and each pull towards the usual decay."""

def pull_decays(*given: object) -> None:
    """The usual decays, from a weighted median in a band, and Student's pull towards each."""

def loosen(*given: object) -> None:
    """Student's new slack for each hit start, and 1 for the others."""

def read_starts(*given: object) -> None: ...
def move_modes(*given: object) -> int:
    """Takes the steps, within limits. Returns how many in a band were over a standard error."""

def shrink(*given: object) -> None:
    """MacKay's update of the ridge of each group of terms."""
