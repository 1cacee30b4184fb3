"""Area processes that lie when the scenario says so."""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Respondent
from swingwatch.estimator.model import LocalFit
from swingwatch.nodes import Runner
from swingwatch.nodes.area import AreaNode
from swingwatch.simulator.casting import Liar
from swingwatch.simulator.liars import make_liar
from swingwatch.simulator.setup import Simulation


class Script:
    """One area's lies, and when it tells each."""

    def __init__(self, lies: Sequence[Liar], origin_s: float, seed: int) -> None:
        self._origin_s = origin_s
        self._lies = [
            (lie, make_liar(lie.attack, lie.strength, lie.area, lie.colluders, seed))
            for lie in lies
        ]

    def respondent(self, fit: LocalFit, now_s: float) -> Respondent | None:
        for lie, make in self._lies:
            if lie.from_s <= now_s - self._origin_s < lie.until_s:
                return make(fit)
        return None


class LyingArea(AreaNode):
    def __init__(self, context: NodeContext, script: Script | None) -> None:
        super().__init__(context)
        self._script = script

    def respondent(self, fit: LocalFit) -> Respondent:
        liar = self._script and self._script.respondent(fit, self.now_s())
        return liar or super().respondent(fit)


def scripts(simulation: Simulation) -> dict[int, Script]:
    lies_by_area = defaultdict(list)
    for lie in simulation.liars:
        lies_by_area[lie.area].append(lie)
    origin_s, seed = simulation.origin_s, simulation.seed
    return {area: Script(lies, origin_s, seed) for area, lies in lies_by_area.items()}


def runners(simulation: Simulation) -> dict[str, Runner]:
    return {f"area-{area}": partial(_run, script) for area, script in scripts(simulation).items()}


async def _run(script: Script, context: NodeContext) -> None:
    await LyingArea(context, script).run()
