"""What a coordinator tells gateways about the cluster. Live only: the ledger keeps none of it."""

from collections.abc import Iterable
from math import inf
from statistics import median_low

from msgspec import Struct

from swingwatch.archive.backlog import Backlog
from swingwatch.phasor.delivery import Delivery
from swingwatch.protocol.clock import AGREEMENT_S
from swingwatch.record import Record

# For 1,000 areas that each say all that they may. Most say a hundredth of that.
MOST_STATUS_BYTES = 40 << 20


class AreaStatus(Struct, array_like=True):
    area: int
    connected: bool = False
    weight: float = 1.0  # in the last solve, from 0 to 1
    clock_offset_s: float | None = None  # its machine's clock, less cluster time
    sensors: int = 0
    usable_sensors: int = 0
    problems: list[str] = []  # short sentences from the area itself: untrusted text
    ailing: list[tuple[str, str]] = []  # its first unusable sensors and their states: untrusted too
    streams: list[Delivery] = []  # its worst first
    is_behind: bool = False  # it says that it has been short of processor time in the last minute
    is_starting: bool = False  # it has just linked up, and has too few samples to report yet
    hung_s: float | None = None  # since it last spoke, if that is too long for its word to hold
    backlog: Backlog = Backlog()  # its own word too
    absent_half: str = ""  # of an area with a standby: the node that it goes on without
    halves_differ: bool = False  # a gateway fills this in, from the stores' word
    short_half: str = ""  # the node that lacks the frames of some sensors which its partner has
    band_sizes: bytes = b""  # its own word on the terminals that have limits

    @property
    def is_reporting(self) -> bool:
        return self.connected and self.hung_s is None


class CoordinatorStatus(Struct):
    """Sent twice a second to each gateway or operator linked to a coordinator's port."""

    name: str
    leading: bool
    epoch: int
    cluster_time_s: float
    areas_connected: int
    areas: list[AreaStatus] | None = None  # from the leader, once a window
    started_at: float | None = None  # its process, in Unix seconds by its machine's clock
    is_time_confirmed: bool = True  # until it is, this coordinator records nothing
    samples_ahead_s: float | None = None  # of cluster time, if no late stream explains them
    may_be_behind: bool = False  # its machine's clock has jumped ahead, as after a suspend
    unrecorded_window: Record | None = None  # with `areas`: a refusal that cannot be recorded
    # Cluster time less this gateway's monotonic clock, at most. Infinite until it has answered.
    most_offset_s: float = inf
    # For operators: its own, and that of each area that it hears.
    settings_versions: dict[str, int] = {}
    reaches_ledger: bool = True  # at its last read
    settings_checksums: dict[str, int] = {}  # beside `settings_versions`
    clock_ahead_s: float = 0.0  # its machine's clock, less cluster time


def clocks_problem(statuses: Iterable[CoordinatorStatus]) -> str | None:
    """Nothing tells a wrong step of the clocks from a correction beside late streams (JS7)."""
    ahead_s = median_low([each.clock_ahead_s for each in statuses] or [0.0])
    if ahead_s <= AGREEMENT_S:
        return None
    return (
        f"The coordinators' clocks are {ahead_s:.1f} s ahead of the cluster's time, which keeps to"
        " the samples. If those clocks are right, every estimate is that much older than it says:"
        " restart all coordinators together."
    )


class GatewayAnswer(Struct):
    """To each status."""

    steady_s: float | None = None  # its monotonic clock
