"""A cluster's configuration, and one node's view of it."""

import asyncio
import ipaddress
import tomllib
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal, TypeVar
from zlib import crc32

import msgspec
from msgspec import Struct

from swingwatch.config.control_room import EmsOutput, FlowPath, OpenId, Syslog
from swingwatch.config.desk import MOST_ROUTES, CallOut, Guide, Limit, check_tables
from swingwatch.errors import UserError
from swingwatch.system.files import read_at_most, write_durably
from swingwatch.system.locker import Locker

Role = Literal[
    "area", "standby", "coordinator", "ledger", "store", "gateway", "sensors", "splitter"
]
SixteenBits = Annotated[int, msgspec.Meta(ge=0, le=65535)]
CONFIG_FORMAT = 1
CONFIG_FILE = "cluster.json"
SIMULATION_PLAN = Path("simulation", "plan.json")
MOST_TOML_CHARACTERS = 4_000_000
Table = TypeVar("Table")


class Settings(Struct, kw_only=True, forbid_unknown_fields=True):
    """Base of every settings table: a misspelt key is an error."""


class Address(Settings, kw_only=True, omit_defaults=True):
    """A further concentrator of a stream. The keys that it leaves out are as for the first."""

    host: str
    port: SixteenBits | None = None
    idcode: SixteenBits | None = None
    listen_port: SixteenBits | None = None


class Stream(Settings, kw_only=True, omit_defaults=True):
    """A PMU or concentrator that an area reads."""

    host: str
    port: SixteenBits
    idcode: SixteenBits
    # tcp+udp: commands by TCP, data by UDP. udp-listen: `host` sends to our `port` unasked.
    transport: Literal["tcp", "udp", "tcp+udp", "udp-listen"] = "tcp"
    listen_port: SixteenBits = 0  # for UDP data. Default: any for udp, 4713 for tcp+udp
    # Lets several areas share one concentrator's stream, over one connection for each machine. Its
    # gain was not measured. It is off since only you know which station is whose. Set it when a
    # stream has stations of several areas: journal/shared-concentrator.md.
    stations: list[str | SixteenBits] = []  # names or IDCODEs. Default: all, on its own connection
    map: str = ""  # a signal map's file, from the description's folder: docs/signal-map.md
    signal_map: str = ""  # what `init` took from that file for this area
    # With a second concentrator, the loss of one costs no sample. Both are stored, which doubles
    # the disk. Only you know whether there is one. List it if so: journal/two-concentrators.md.
    also: list[Address] = []
    # Says that its PMUs are not those of another area that have the same IDCODE or name. It is off
    # since one PMU would then be two witnesses. Set it once you have checked: journal/trust.md.
    distinct: bool = False
    copy_of: str = ""  # `init` makes a stream of each of those, and names the first one here

    @property
    def name(self) -> str:
        return f"{self.host}:{self.port}/{self.idcode}"


class Line(Settings, kw_only=True):
    """What an area's terminal meters."""

    terminal: str
    current: Literal["out", "in"] = "out"  # counted out of the area, or into it
    to_area: int | None = None  # at the far end, if it is one of ours


class Node(Settings, kw_only=True):
    name: str  # ROLE-NUMBER, as in its certificate
    role: Role
    number: int  # for an area and for its standby, the id that records use
    machine: str
    host: str
    port: int = 0  # coordinator, store: links. ledger: etcd clients. gateway: HTTP. sensors: frames
    peer_port: int = 0  # ledger: etcd peers
    keeper_port: int = 0  # ledger: the other keepers
    site: str = ""  # where its machine stands, if the description says
    own_bundle: str = ""  # area, splitter: if it is kept apart from its machine's services
    label: str = ""  # the operator's name for it
    streams: list[Stream] = []
    lines: list[Line] = []
    pmus: int = 0  # area: the size for which the stores keep room, if the description says
    home_of: list[int] | msgspec.UnsetType = msgspec.UNSET  # store: areas that `init` put on it
    latitude_deg: Annotated[float, msgspec.Meta(ge=-90, le=90)] | None = None
    longitude_deg: Annotated[float, msgspec.Meta(ge=-180, le=180)] | None = None

    @property
    def is_area_or_standby(self) -> bool:
        return self.role in ("area", "standby")

    @property
    def bundle(self) -> str:
        """The name of the bundle that has its keys."""
        return self.own_bundle or self.machine

    @property
    def acts_as(self) -> Role:
        """A standby may do what an area may, and needs the same settings."""
        return "area" if self.is_area_or_standby else self.role

    def sources(self) -> set[str]:
        """Each station that it lists, and each stream that it reads whole."""
        return {f"{s.name}/{station}" for s in self.streams for station in s.stations or [""]}


class LedgerSettings(Settings, kw_only=True):
    heartbeat_ms: int = 100
    election_ms: int = 800  # a shorter one, as 0.6.0 saved, counts as this
    quota_mib: int = 2048  # etcd's limit; records past a sixteenth of it are sealed into the stores


class ArchiveSettings(Settings, kw_only=True):
    """docs/samples.md explains each."""

    retention_s: Annotated[int, msgspec.Meta(ge=10)] = 24 * 3600
    backlog_s: Annotated[int, msgspec.Meta(ge=10)] = 24 * 3600
    spool_bytes: Annotated[int, msgspec.Meta(ge=0)] = 1 << 40
    reserve_bytes: Annotated[int, msgspec.Meta(ge=0)] = 4 << 30
    area_bytes_per_s: Annotated[int, msgspec.Meta(ge=10_000)] = 32_000_000
    largest_share: Annotated[float, msgspec.Meta(ge=1)] = 4.0
    absent_s: Annotated[float, msgspec.Meta(ge=5)] = 60.0
    scrub_bytes_per_s: Annotated[int, msgspec.Meta(ge=100_000)] = 30_000_000
    held_bytes: Annotated[int, msgspec.Meta(ge=0)] = 16 << 30  # for events, on each store
    retiring: list[str] = []  # stores that take no new samples and hand over their old ones


class NamedMode(Settings, kw_only=True, omit_defaults=True):
    """The operator's name for the mode in a band, and any thresholds of its own."""

    name: str
    from_hz: float
    to_hz: float
    # The mode cannot be watched without these areas. If one is silent, an alarm rises.
    areas: list[int] = []
    alert_below_pct: float | None = None
    emergency_below_pct: float | None = None
    large_swing_mhz: float | None = None
    large_swing_mw: float | None = None
    large_swing_mvar: float | None = None
    large_swing_voltage_pct: float | None = None
    least_uncertified_mhz: float | None = None
    least_uncertified_mw: float | None = None
    least_uncertified_mvar: float | None = None
    least_uncertified_voltage_pct: float | None = None

    def __post_init__(self) -> None:
        if not 0 <= self.from_hz < self.to_hz:
            raise ValueError("from_hz must be below to_hz")


class C37Output(Settings, kw_only=True):
    """docs/outputs.md explains each."""

    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 4712
    idcode: Annotated[int, msgspec.Meta(ge=1, le=65534)] = 1
    rate: Annotated[int, msgspec.Meta(ge=1, le=60)] = 10
    nominal_hz: Literal[50, 60] = 60
    # Lets other machines read the stream, which has no authentication, so none may by default. List
    # the receivers that are elsewhere. It has no gain to measure: journal/switches.md.
    allow: list[str] = []  # addresses and networks that may connect, besides loopback

    def __post_init__(self) -> None:
        for network in self.allow:
            ipaddress.ip_network(network)  # its ValueError names the entry

    def open_addresses(self) -> list[str]:
        """Where one server must listen, so that the other machines in `allow` can reach it."""
        others = (each for each in map(ipaddress.ip_network, self.allow) if not each.is_loopback)
        return sorted({str(type(network.network_address)(0)) for network in others})


class GatewaySettings(Settings, kw_only=True):
    alert_below_pct: float = 5.0
    emergency_below_pct: float = 3.0
    large_swing_mhz: float = 20.0  # from here up, alarms go by the estimate and not its interval
    large_swing_mw: float = 50.0  # any one of the four makes a swing large
    large_swing_mvar: float = 50.0
    large_swing_voltage_pct: float = 2.0
    least_uncertified_mhz: float = 5.0  # under all four, a doubt about damping is no alarm
    least_uncertified_mw: float = 10.0
    least_uncertified_mvar: float = 10.0
    least_uncertified_voltage_pct: float = 0.25  # a usual planning limit is 0.5% peak to peak
    # Of the areas, silent. More than the hostile budget raise the alarm in any case.
    unseen_above_pct: Annotated[float, msgspec.Meta(ge=0, le=100)] = 20.0
    # A named mode has thresholds of its own, and its ambient damping alarms however faint it is.
    # Its gain was not measured. It is empty since the bands differ from grid to grid. Name the
    # modes that your studies know: journal/switches.md.
    modes: list[NamedMode] = []
    paths: list[FlowPath] = []  # whose flows are kept beside the modes: docs/results.md
    limits: list[Limit] = []  # for single terminals: docs/alarms.md
    guides: list[Guide] = []  # docs/alarms.md
    routes: Annotated[list[CallOut], msgspec.Meta(max_length=MOST_ROUTES)] = []  # docs/call-outs.md
    # These give the results to a historian or an EMS. Their gain was not measured. They are off
    # since they have no authentication. Turn one on for a trusted network: journal/switches.md.
    c37: C37Output | None = None
    dnp3: EmsOutput | None = None
    iec104: EmsOutput | None = None
    # Posts each change of an alarm, with the token if one is named. Its gain was not measured. It
    # is off since it needs your receiver's address. Set it to page people: journal/switches.md.
    webhook_url: str | None = None
    # Files on each gateway's machine: absolute, or relative to the cluster's folder.
    webhook_token_file: str | None = None
    # Serves HTTPS beyond loopback, with tokens. Its gain was not measured. It is off since it needs
    # a certificate. Set both when browsers must trust the gateways: journal/switches.md.
    tls_certificate: str | None = None
    tls_key: str | None = None
    # Named sign-in, and a copy of the security log. They have no gain to measure, and are off since
    # they need your servers' addresses. Set them if you have those: journal/control-room.md.
    oidc: OpenId | None = None
    syslog: Syslog | None = None

    def __post_init__(self) -> None:
        if not self.emergency_below_pct <= self.alert_below_pct:
            raise ValueError("emergency_below_pct must not be above alert_below_pct")
        if len({path.name for path in self.paths}) < len(self.paths):
            raise ValueError("two paths have the same name")
        check_tables(self.limits, self.guides, self.routes, {mode.name for mode in self.modes})
        if (self.tls_certificate is None) != (self.tls_key is None):
            raise ValueError("tls_certificate and tls_key go together")
        if self.webhook_url and not self.webhook_url.startswith(("http://", "https://")):
            raise ValueError("webhook_url must start with http:// or https://")


class EstimatorSettings(Settings, kw_only=True):
    sample_wait_s: float = 0.5  # how long after a window's end an area waits for its last frames
    ambient_window_s: Annotated[int, msgspec.Meta(ge=300, le=3600)] = 3600


class ClusterConfig(Settings, kw_only=True):
    format: int = CONFIG_FORMAT
    version: int = 0  # `init` raises it with each change. It is 0 in the folders of 0.6.0
    nodes: list[Node]
    hostile_budget: int
    trusted_sources: list[str] = []  # hosts that feed more areas than that, and so must not lie
    # Of two centres with no witness, the one that may be promoted without --fenced.
    first_centre: str = ""
    first_centre_since: int = 0  # the version that last changed it
    revoked: list[str] = []  # serial numbers, in hex, of certificates that are refused
    ledger_rekeys: int = 0  # how often some of those were for etcd
    estimator: EstimatorSettings = msgspec.field(default_factory=EstimatorSettings)
    ledger: LedgerSettings = msgspec.field(default_factory=LedgerSettings)
    archive: ArchiveSettings = msgspec.field(default_factory=ArchiveSettings)
    gateway: GatewaySettings = msgspec.field(default_factory=GatewaySettings)
    added_in: dict[str, int] = {}  # the version that brought each node, unless the first did
    moved_in: dict[str, int] = {}  # the version that last moved each node, if any did
    # By area: each stream as it was before a change, with the stations that have since left it.
    former_streams: dict[int, list[Stream]] = {}
    streams_noted_from: int = 0  # the Unix time since which that is complete. 0 up to 0.7.0
    checksums: dict[str, str] = {}  # of the keys in each bundle
    tokens_checksum: str = ""  # of the tokens in the gateways' bundles, if there are any
    revoked_tokens: list[str] = []  # their hashes
    # It covers all other fields. Bundles of 0.7.0 and the folders of `up` have none.
    checksum: str = ""

    def with_role(self, *roles: Role) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def named(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise UserError(f"the cluster has no node named {name!r}")

    def area_ids(self) -> list[int]:
        return sorted(node.number for node in self.with_role("area"))

    def ledger_hosts(self) -> set[str]:
        """Those with a node that uses the ledger."""
        return {node.host for node in self.with_role("coordinator", "ledger", "store", "gateway")}

    def trusted_hosts(self) -> list[str]:
        """Those that feed or run more areas than may lie. Either half can take a pair's vote."""
        simulated = {(node.host, node.port) for node in self.with_role("sensors")}
        halves = Counter(
            node.host
            for node in self.with_role("area", "standby")
            if simulated.isdisjoint((stream.host, stream.port) for stream in node.streams)
        )
        crowded = (host for host, count in halves.items() if count > self.hostile_budget > 0)
        return sorted({*self.trusted_sources, *crowded})

    def short_checksum(self) -> int:
        """Tells apart two sets of settings that have the same version. It is 0 if unknown."""
        return int(self.checksum[:7] or "0", 16)

    def roster_checksum(self) -> int:
        return crc32(msgspec.json.encode(self.area_ids()))


class _Versioned(Struct):
    format: int = 1


def load_config(root: Path) -> ClusterConfig:
    try:
        return load_versioned(root / CONFIG_FILE, ClusterConfig, CONFIG_FORMAT)
    except FileNotFoundError:
        raise UserError(f"{root} is not a cluster's folder: it has no {CONFIG_FILE}") from None


def saved_config(root: Path) -> bytes:
    """For noticing a change. It is empty if the file cannot be read."""
    return read_at_most(root / CONFIG_FILE, -1)


def load_versioned(path: Path, shape: type[Table], newest_format: int) -> Table:
    return decode_versioned(path.read_bytes(), path, shape, newest_format)


def decode_versioned(saved: bytes, path: Path, shape: type[Table], newest_format: int) -> Table:
    """Reads JSON. The format comes first, as a newer one need not have this shape."""
    try:
        content = saved.decode("utf-8-sig")
        found = msgspec.json.decode(content, type=_Versioned).format
        if found > newest_format:
            raise UserError(f"{path} has format {found}, which needs a newer swingwatch")
        return msgspec.json.decode(content, type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UserError(f"{path}: {error}") from None


def load_toml(path: Path, shape: type[Table]) -> Table:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MOST_TOML_CHARACTERS + 1)
        if len(text) > MOST_TOML_CHARACTERS:
            raise UserError(f"{path} is over {MOST_TOML_CHARACTERS:,} characters long")
        return msgspec.convert(tomllib.loads(text), shape)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UserError(f"{path} is not UTF-8 text, which TOML requires") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise UserError(f"{path}: {error}") from None


def save_config(root: Path, config: ClusterConfig) -> None:
    write_durably(root / CONFIG_FILE, msgspec.json.format(msgspec.json.encode(config)))


@dataclass(frozen=True)
class Credentials:
    """PEM files. The certificate's common name and a DNS name in it are the holder's name."""

    authority: Path
    certificate: Path
    key: Path


class NodeContext:
    """What a process needs to act as `name`: a node, or `operator` for a command.

    A running node's `config` and `node` are replaced when its machine gets a new bundle.
    `cluster/changes.py` lists the settings that a role need not follow, since it is restarted.
    """

    def __init__(
        self, root: Path, config: ClusterConfig, name: str, bundle: Path | None = None
    ) -> None:
        """`bundle` is the folder with the configuration and the keys, if that is not `root`."""
        self.root, self.config, self.name, self.bundle = root, config, name, bundle or root
        self.locker: Locker | None = None  # from its supervisor, if it reads streams
        self._followers: list[Callable[[], object]] = []

    def __reduce__(self) -> tuple[object, ...]:
        """A copy for another process has no followers."""
        return NodeContext, (self.root, self.config, self.name, self.bundle)

    def adopt(self, config: ClusterConfig) -> None:
        self.config = config
        vars(self).pop("node", None)
        for follower in list(self._followers):
            follower()

    def follow(self, follower: Callable[[], object]) -> None:
        """Calls it now, and after each change of the settings."""
        self._followers.append(follower)
        follower()

    async def rerun(
        self, run: Callable[[], Coroutine[None, None, None]], basis: Callable[[], object]
    ) -> None:
        """Runs it until cancelled, and afresh whenever new settings change what `basis` gives."""
        outdated = asyncio.Event()

        def compare() -> None:
            if basis() != used:
                outdated.set()

        self._followers.append(compare)
        try:
            while True:
                used = basis()
                outdated.clear()
                async with asyncio.TaskGroup() as tasks:
                    task = tasks.create_task(run())
                    await outdated.wait()
                    task.cancel()
        finally:
            self._followers.remove(compare)

    @cached_property
    def node(self) -> Node:
        return self.config.named(self.name)

    @property
    def data_dir(self) -> Path:
        return self.root / "data" / self.name

    def credentials(self, trust: Literal["cluster", "ledger"] = "cluster") -> Credentials:
        """etcd admits whoever its authority signed, so it has its own, which signs no area."""
        folder = self.bundle / "certificates" / trust
        return Credentials(
            folder / "authority.pem", folder / f"{self.name}.pem", folder / f"{self.name}.key"
        )


def default_hostile_budget(areas: int) -> int:
    return areas // 10
