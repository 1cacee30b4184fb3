"""A scenario file: the grid, what happens to it, and who lies. docs/simulator.md is its manual."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from swingwatch.config import Settings, load_toml
from swingwatch.errors import UserError

SCENARIO_FORMAT = 1
NAMED_FOLDER = Path(__file__).parent / "scenarios"
FOREVER_S = 1e9
MAX_FILE_BYTES = 1 << 20

Seconds = Annotated[float, Meta(ge=0, le=FOREVER_S)]
Period = Annotated[float, Meta(ge=1, le=FOREVER_S)]
Millihertz = Annotated[float, Meta(ge=0, le=2000)]
Index = Annotated[int, Meta(ge=0)]
Strength = Annotated[float, Meta(ge=-1e6, le=1e6)]
Stable = Annotated[float, Meta(ge=1, le=30)]
Latency = Annotated[float, Meta(ge=0, le=10)]
FamilyName = Literal["stiff", "crowded", "close", "damped", "meshed"]


class GridSettings(Settings, kw_only=True):
    family: FamilyName = "stiff"
    modes: Annotated[int, Meta(ge=3, le=6)] | None = None  # inter-area modes; None: by the seed
    least_damping_pct: Annotated[float, Meta(ge=0, le=20)] = 0.0
    damping_range_pct: tuple[Stable, Stable] | None = None  # each inter-area mode's is drawn here
    top_hz: Annotated[float, Meta(ge=0.6, le=3)] | None = None  # the highest inter-area mode
    ambient_mhz: Annotated[float, Meta(ge=0.001, le=100)] = 1.0
    wander_mhz: Annotated[float, Meta(ge=0, le=200)] = 0.0  # rms, of the whole grid's frequency
    noise_mhz: Millihertz = 0.5
    sensors_per_area: Annotated[int, Meta(ge=1, le=250)] = 30
    frames_per_s: Literal[30, 60] = 30
    voltage_noise_pct: Annotated[float, Meta(ge=0, le=5)] = 0.0

    def __post_init__(self) -> None:
        if self.damping_range_pct and self.damping_range_pct[0] > self.damping_range_pct[1]:
            raise ValueError("damping_range_pct must be [lowest, highest]")
        if self.damping_range_pct and self.least_damping_pct:
            raise ValueError("give damping_range_pct or least_damping_pct, not both")


class FleetSettings(Settings, kw_only=True):
    latency_s: tuple[Latency, Latency] = (0.05, 0.3)  # each concentrator's is drawn here
    slow_share: Annotated[float, Meta(ge=0, le=1)] = 0.1  # of them, which send 30 frames a second
    pmus_a_stream: Annotated[int, Meta(ge=1, le=100)] = 100  # whose names about fill a CFG-2 frame
    whole_number_share: Annotated[float, Meta(ge=0, le=1)] = 0.1  # of the PMUs

    def __post_init__(self) -> None:
        if self.latency_s[0] > self.latency_s[1]:
            raise ValueError("latency_s must be [lowest, highest]")


class GridEvent(Settings, kw_only=True, tag_field="kind"):
    """Something that happens to the grid at `at_s`, and then every `every_s` if that is set."""

    at_s: Seconds
    every_s: Period | None = None
    until_s: Seconds = FOREVER_S

    def starts(self, from_s: float, to_s: float) -> Iterator[tuple[int, float]]:
        """The number and time of each occurrence that begins in [from_s, to_s)."""
        period_s = self.every_s or 2 * FOREVER_S
        number = max(0, math.ceil((from_s - self.at_s) / period_s))
        while (start_s := self.at_s + number * period_s) < min(to_s, self.until_s):
            yield number, start_s
            number += 1


class ShortCircuit(GridEvent, kw_only=True, tag="short_circuit"):
    size_mhz: Millihertz = 40.0  # the inter-area swing that it starts, rms over areas
    area: Index | None = None


class Trip(GridEvent, kw_only=True, tag="trip"):
    size_mhz: Millihertz = 200.0  # how far the common frequency falls
    swing_mhz: Millihertz | None = None  # as a short circuit's size; None: what the fall brings
    area: Index | None = None


class Lasting(GridEvent, kw_only=True):
    for_s: Seconds = FOREVER_S

    def __post_init__(self) -> None:
        if self.every_s is not None and self.for_s > self.every_s:
            raise ValueError("a repeating event needs a for_s no longer than its every_s")


class Forced(Lasting, kw_only=True, tag="forced"):
    size_mhz: Millihertz = 15.0  # steady amplitude, rms over areas
    area: Index | None = None
    frequency_hz: Annotated[float, Meta(ge=0.05, le=10)] | None = None
    mode: Index | None = None  # in resonance with this mode; with neither, between two modes
    waveform: Literal["sine", "square"] = "sine"

    def __post_init__(self) -> None:
        if self.frequency_hz is not None and self.mode is not None:
            raise ValueError("give frequency_hz or mode, not both")
        super().__post_init__()


class LimitCycle(Lasting, kw_only=True, tag="limit_cycle"):
    """One machine's controls undamp a mode, which grows until they saturate."""

    size_mhz: Millihertz = 15.0  # where it levels off, rms over areas
    damping_pct: Annotated[float, Meta(ge=-10, le=-0.1)] = -2.0  # while it is small
    mode: Index | None = None  # local modes follow the inter-area ones; None: as for damping
    area: Index | None = None  # None: the one that swings most in the mode


class DampingChange(Lasting, kw_only=True, tag="damping"):
    damping_pct: Annotated[float, Meta(ge=-10, le=50)]
    ramp_s: Seconds = 0.0
    mode: Index | None = None  # None: the mode that most areas take part in


class Converter(Lasting, kw_only=True, tag="converter"):
    """A swing at an area's first few sensors. Sizes are from zero to peak, at the first."""

    area: Index
    frequency_hz: Annotated[float, Meta(ge=0.02, le=120)]
    size_mhz: Millihertz = 0.0
    size_mw: Strength = 0.0
    size_mvar: Strength = 0.0
    voltage_pct: Annotated[float, Meta(ge=0, le=50)] = 0.0
    sensors: Annotated[int, Meta(ge=1)] = 4
    ramp_s: Annotated[float, Meta(ge=0.01, le=FOREVER_S)] = 1.0


Injecting = ShortCircuit | Trip | Forced | LimitCycle


class Trouble(Settings, kw_only=True):
    """Something that holds for some areas over [from_s, until_s)."""

    areas: list[Index] | None = None
    count: Index | None = None
    share: Annotated[float, Meta(ge=0, le=1)] | None = None
    strength: Strength | None = None
    from_s: Seconds = 0.0
    until_s: Seconds = FOREVER_S

    def __post_init__(self) -> None:
        if sum(way is not None for way in (self.areas, self.count, self.share)) > 1:
            raise ValueError("give only one of areas, count and share")
        if self.until_s <= self.from_s:
            raise ValueError("until_s must be later than from_s")


class SensorFault(Trouble, kw_only=True):
    kind: Literal["frozen", "zeroed", "spiking", "quantised", "noisy", "flagged", "dead_line"]
    sensors: Annotated[int, Meta(ge=1)] = 1  # in each chosen area


class LinkFault(Trouble, kw_only=True):
    kind: Literal["loss", "outage", "late", "repeat", "reorder", "clock_drift", "clock_step"]

    def __post_init__(self) -> None:
        super().__post_init__()
        low, high = LINK_STRENGTH_RANGES[self.kind]
        if self.strength is not None and not low <= self.strength <= high:
            raise ValueError(f"the strength of {self.kind} must be from {low} to {high}")


MAX_CLOCK_ERROR_S = 60
LINK_STRENGTH_RANGES = {
    "loss": (0, 1),
    "outage": (1, 1),
    "late": (0, 60),
    "repeat": (0, 1),
    "reorder": (0, 1),
    "clock_drift": (-10_000, 10_000),
    "clock_step": (-MAX_CLOCK_ERROR_S, MAX_CLOCK_ERROR_S),
}


class Attack(Trouble, kw_only=True):
    choose: Literal["leverage", "random", "largest"] = "leverage"


class Forgery(Attack, kw_only=True):
    kind: Literal["blatant", "nan", "infinite", "replay", "invented", "calm"]
    fade_s: Seconds = 0.0


class Liars(Attack, kw_only=True):
    attack: str


class NodeFault(Settings, kw_only=True):
    """What `up` does to a process of the cluster."""

    action: Literal["kill", "pause"]
    target: str
    at_s: Seconds
    every_s: Period | None = None
    for_s: Seconds = 5.0  # how long a pause lasts


class Scenario(Settings, kw_only=True):
    format: int = SCENARIO_FORMAT
    description: str = ""
    grid: GridSettings = msgspec.field(default_factory=GridSettings)
    fleet: FleetSettings | msgspec.UnsetType = msgspec.UNSET  # left out, 0.6.0 reads the plan
    events: list[Injecting | DampingChange] = msgspec.field(default_factory=list)
    converters: list[Converter] = msgspec.field(default_factory=list)
    sensor_faults: list[SensorFault] = msgspec.field(default_factory=list)
    link_faults: list[LinkFault] = msgspec.field(default_factory=list)
    forgeries: list[Forgery] = msgspec.field(default_factory=list)
    liars: list[Liars] = msgspec.field(default_factory=list)
    faults: list[NodeFault] = msgspec.field(default_factory=list)


def scenario_names() -> list[str]:
    return sorted(path.stem for path in NAMED_FOLDER.glob("*.toml"))


def load_scenario(name_or_path: str | Path) -> Scenario:
    named = name_or_path in scenario_names()
    path = NAMED_FOLDER / f"{name_or_path}.toml" if named else Path(name_or_path)
    try:
        size = path.stat().st_size
    except FileNotFoundError:
        names = ", ".join(scenario_names())
        raise UserError(f"{path} is neither a file nor a named scenario ({names})") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    if size > MAX_FILE_BYTES:
        raise UserError(f"{path} is larger than a scenario may be (1 MiB)")
    table = load_toml(path, dict[str, Any])
    if not table:
        raise UserError(f"{path} is empty; a grid with no events is the scenario `quiet`")
    if table.get("format", SCENARIO_FORMAT) != SCENARIO_FORMAT:
        raise UserError(f"{path} has format {table['format']!r}, not {SCENARIO_FORMAT}")
    try:
        return msgspec.convert(table, Scenario)
    except msgspec.ValidationError as error:
        raise UserError(f"{path}: {error}") from None
