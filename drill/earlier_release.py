"""Judges a window that an earlier release may have decided, by that release's own estimator."""

import pickle
import subprocess
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from swingwatch.arrays import Floats
from swingwatch.cli.checkout import CHECKOUT
from swingwatch.errors import UserError
from swingwatch.record import Record

# It runs under that release's Python, and may use only what that release has.
_PROGRAM = """
import msgspec, pickle, sys
try:
    from swingwatch.drill.scoring import judge_against_honest  # 0.8.0 installs the drill
except ImportError:
    sys.path.append(sys.argv[1])
    from drill.scoring import judge_against_honest
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.turns import replay
from swingwatch.record import Mode

modes, budget, roster, samples, ages_s = pickle.load(sys.stdin.buffer)
fits = {
    area: replay(lambda _: own, 0, ages_s[area]) or replay(lambda _: own, 0, 0)
    for area, own in samples.items()
}
respondents = {area: Participant(fit) for area, fit in fits.items() if fit}
verdict = solve_in_process("window", roster, budget, respondents)
print(len(judge_against_honest(msgspec.json.decode(modes, type=list[Mode]), verdict).failures))
"""


class EarlierRelease(NamedTuple):
    python: str
    ran_until_s: float

    def may_have_decided(self, record: Record) -> bool:
        return record.window.end <= self.ran_until_s

    def keeps_p4(
        self,
        record: Record,
        roster: list[int],
        samples: Mapping[int, Floats],
        ages_s: Mapping[int, float | None],
    ) -> bool:
        """Given the samples of each honest area that was heard, and the age of its fit."""
        case = msgspec.json.encode(record.modes), record.hostile_budget, roster, samples, ages_s
        command = [self.python, "-c", _PROGRAM, str(CHECKOUT)]
        done = subprocess.run(command, input=pickle.dumps(case), capture_output=True)
        if done.returncode:
            raise UserError(f"{self.python} cannot judge a window: {done.stderr[-200:]!r}")
        return int(done.stdout) == 0
