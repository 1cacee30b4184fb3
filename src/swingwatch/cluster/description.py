"""The short TOML description of a deployment. docs/deployment.md is its manual."""

import math
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import count
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import asdict, replace

from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.layout import (
    API_PORT,
    FIRST_PORT,
    Ports,
    simulated_areas,
)
from swingwatch.cluster.witnesses import check_repeated_pmus, sources_over_budget
from swingwatch.config import (
    ArchiveSettings,
    ClusterConfig,
    EstimatorSettings,
    GatewaySettings,
    LedgerSettings,
    Line,
    Node,
    Role,
    Settings,
    Stream,
    default_hostile_budget,
)
from swingwatch.config.desk import named_areas
from swingwatch.errors import UserError
from swingwatch.net.addresses import look_up
from swingwatch.phasor.names import folded
from swingwatch.phasor.ports import listen_port, relayed_streams

FORMER_STREAMS = 1000  # of one area
API_CERTIFICATE, API_KEY = "certificates/api.pem", "certificates/api.key"
# A store with this role takes no new samples, and hands over those that it has. Its gain was not
# measured. No store has it by default. Give it to one before you remove it: journal/switches.md.
RETIRING = "retiring-store"

Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
Host = Annotated[str, Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}\Z")]
Port = Annotated[int, Meta(ge=1, le=65530)]
MachineRole = Literal[
    "coordinator", "ledger", "store", "retiring-store", "gateway", "sensors", "simulated-areas"
]


class Machine(Settings, kw_only=True):
    host: Host
    # With sites, samples are acknowledged only once two sites have them. With one site cut off, all
    # 30 areas' ranges then came, in place of 503. It is off since it costs a round trip between
    # sites. Set it if you have two or more: journal/acknowledged-ranges.md, journal/centres.md.
    site: Name | None = None
    roles: list[MachineRole] = msgspec.field(default_factory=list)


class LocalArea(Settings, kw_only=True):
    """Besides `id`, these are a Node's fields."""

    id: Annotated[int, Meta(ge=0, le=65535)]
    label: str = ""
    streams: Annotated[list[Stream], Meta(min_length=1)]
    # Says what each current meters, so that a source can be corroborated. Its gain was not measured
    # by itself. It is empty since only you know the wiring. Fill it in for tie lines, and for
    # currents that are measured inward: journal/source-location.md.
    lines: list[Line] = msgspec.field(default_factory=list)
    # Keeps the area room on the stores that no liar can take, and bounds what it takes itself. It
    # is off since only you know the size. Set it for large areas: journal/limits-of-an-area.md.
    pmus: Annotated[int, Meta(ge=0, le=100_000)] = 0
    latitude_deg: Annotated[float, Meta(ge=-90, le=90)] | None = None
    longitude_deg: Annotated[float, Meta(ge=-180, le=180)] | None = None

    def __post_init__(self) -> None:
        if (self.latitude_deg is None) != (self.longitude_deg is None):
            raise ValueError("latitude_deg and longitude_deg go together")


class PlacedArea(LocalArea, kw_only=True):
    machine: str
    # A second machine that reads the same streams. The loss of either then costs no sample and no
    # window. It is off since the streams must reach both. Set it where they do: journal/standby.md.
    standby: str | None = None


class Simulated(Settings, kw_only=True):
    areas: Annotated[int, Meta(ge=1, le=65535)]
    scenario: str = "default"  # a name, or a path from the description's folder
    seed: Annotated[int, Meta(ge=0)] = 0
    standbys: bool = False  # gives each area a `standby`, on the next machine of simulated areas


class _Common(Settings, kw_only=True):
    format: Literal[1] = 1
    # By default a tenth of the areas, which is 0 under 10 areas. A budget keeps that many false
    # areas from misleading, but needs over three times as many areas, and costs answers. Its gain
    # on so few areas was not measured. Set 1 from 4 areas up: journal/witness-rule.md.
    hostile_budget: Annotated[int, Meta(ge=0)] | None = None
    # Hosts that may feed more areas than that, and so could forge the estimates. It is empty so
    # that nobody takes that risk unawares. List a site's only concentrator: journal/trust.md.
    trusted_sources: list[str] = msgspec.field(default_factory=list)
    estimator: EstimatorSettings = msgspec.field(default_factory=EstimatorSettings)
    ledger: LedgerSettings = msgspec.field(default_factory=LedgerSettings)
    archive: ArchiveSettings = msgspec.field(default_factory=ArchiveSettings)
    gateway: GatewaySettings = msgspec.field(default_factory=GatewaySettings)


class OneServer(_Common, kw_only=True):
    """For `up --streams`."""

    areas: Annotated[list[LocalArea], Meta(min_length=1)]


class Description(_Common, kw_only=True):
    # "network" serves HTTPS with the cluster's certificates, and needs tokens. Its gain was not
    # measured. It is off so that nothing is exposed unasked. Set it for clients on other machines:
    # journal/switches.md.
    api: Literal["loopback", "network"] = "loopback"
    api_port: Port = API_PORT
    first_port: Port = FIRST_PORT
    first_centre: Name | None = None
    operator_hosts: list[Host] = msgspec.field(default_factory=list)  # the firewalls admit these
    machines: dict[Name, Machine]
    areas: list[PlacedArea] = msgspec.field(default_factory=list)
    # Simulated sensors, for a trial without PMUs. It has no gain to measure, and is off since its
    # samples are not the grid's. Use it before PMUs are connected: journal/simulator.md.
    simulation: Simulated | None = None

    def having(self, *roles: str) -> list[str]:
        return [name for name, machine in self.machines.items() if set(roles) & set(machine.roles)]


def configure(description: Description, before: ClusterConfig | None) -> ClusterConfig:
    """A node that stays on its machine keeps the name that it had `before`."""
    placed = [replace(area, streams=list(_by_address(area.streams))) for area in description.areas]
    _check(description := replace(description, areas=placed))
    ports = Ports(description.first_port, description.api_port)
    nodes = []
    roles: list[Role] = ["coordinator", "ledger", "store", "gateway", "sensors"]
    for role in roles:
        machines = description.having(role, f"retiring-{role}")
        numbers = _numbered(machines, before.with_role(role) if before else [])
        nodes += [ports.node(role, n, m, description.machines[m].host) for n, m in numbers]
    areas = _areas(description, ports, [node for node in nodes if node.role == "sensors"])
    relayed = relayed_streams(areas)
    sharing = dict.fromkeys(area.machine for area in areas if area.name in relayed)
    numbers = _numbered(list(sharing), before.with_role("splitter") if before else [])
    splitters = [ports.node("splitter", n, m, description.machines[m].host) for n, m in numbers]
    ports.give_to_areas(areas + splitters, before.nodes if before else [])
    for node in nodes + areas:
        node.site = description.machines[node.machine].site or ""
    retiring = [
        n.name for n in nodes if n.role == "store" and n.machine in description.having(RETIRING)
    ]
    gateway, budget = description.gateway, description.hostile_budget
    if description.api == "network" and gateway.tls_certificate is None:
        gateway = replace(gateway, tls_certificate=API_CERTIFICATE, tls_key=API_KEY)
    voters = sum(node.role == "area" for node in areas)
    budget = default_hostile_budget(voters) if budget is None else budget
    listed = {area.id for area in description.areas}
    real = [node for node in areas if node.number in listed]
    check_repeated_pmus(real)
    return ClusterConfig(
        nodes=nodes + splitters + areas,
        hostile_budget=budget,
        trusted_sources=sources_over_budget(real, budget, description.trusted_sources),
        first_centre=description.first_centre or "",
        revoked=list(before.revoked) if before else [],
        former_streams=_former_streams(before, areas) if before else {},
        streams_noted_from=(before and before.streams_noted_from) or int(time.time()),
        estimator=description.estimator,
        ledger=description.ledger,
        archive=replace(description.archive, retiring=retiring),
        gateway=gateway,
    )


def _former_streams(before: ClusterConfig, areas: list[Node]) -> dict[int, list[Stream]]:
    """A replay needs them to tell a half that had an older bundle from one that lies."""
    former = dict(before.former_streams)
    present = {(node.number, s.name): s.stations for node in areas for s in node.streams}
    for area in before.with_role("area"):
        own = list(former.get(area.number, []))
        for stream in area.streams:
            now = present.get((area.number, stream.name))
            left = [station for station in stream.stations if station not in (now or [])]
            note = Stream(host=stream.host, port=stream.port, idcode=stream.idcode, stations=left)
            if (left or now is None or (now and not stream.stations)) and note not in own:
                own.append(note)
        former[area.number] = own[-FORMER_STREAMS:]
    return {number: own for number, own in former.items() if own}


def _by_address(streams: list[Stream]) -> Iterator[Stream]:
    for stream in streams:
        yield (first := replace(stream, also=[]))
        for address in stream.also:
            if (other := replace(first, **msgspec.to_builtins(address))).name == first.name:
                raise UserError(f"{first.name} has its own address in `also`")
            yield replace(other, copy_of=first.name)


def _check(description: Description) -> None:
    machines, gateway = description.machines, description.gateway
    if OPERATOR in machines:
        raise UserError(f"no machine may be named {OPERATOR!r}: that is your own bundle")
    if host := _repeated(machine.host.lower() for machine in machines.values()):
        raise UserError(f"two machines have the host {host}, so they would fail together")
    if number := _repeated(str(area.id) for area in description.areas):
        raise UserError(f"two areas have the id {number}")
    simulated = range(description.simulation.areas if description.simulation else 0)
    ids = {*simulated, *(area.id for area in description.areas)}
    for area in description.areas:
        if terminal := _repeated(line.terminal for line in area.lines):
            raise UserError(f"area {area.id} has two lines with the terminal {terminal!r}")
        if strays := {line.to_area for line in area.lines} - ids - {None}:
            raise UserError(f"area {area.id} has a line to area {strays.pop()}, not listed")
        if area.machine not in machines:
            raise UserError(f"area {area.id} is on {area.machine!r}, which is not in [machines]")
        if area.standby is not None and area.standby not in machines.keys() - {area.machine}:
            raise UserError(f"the standby of area {area.id} must be another of the [machines]")
        if area.id in simulated:
            raise UserError(f"area {area.id} has the id of a simulated area")
    if unknown := named_areas(gateway.limits, gateway.guides, gateway.routes) - ids:
        raise UserError(f"a limit, a guide or a route names area {min(unknown)}, not listed")
    _check_stations(description.areas)
    standbys = [replace(area, machine=area.standby) for area in description.areas if area.standby]
    _check_streams(description.areas + standbys)
    _check_settings(description)
    for role in ("sensors", "simulated-areas"):
        if bool(description.having(role)) != bool(description.simulation):
            raise UserError(f"[simulation] and a machine with the role {role!r} need each other")
    if description.archive.retiring:
        raise UserError(f"to retire a store, give its machine the role {RETIRING!r}")
    if description.api == "loopback" and description.gateway.tls_certificate:
        raise UserError('tls_certificate is for api = "network"')
    if description.api_port in Ports(description.first_port).internal:
        raise UserError(f"api_port {description.api_port} is a port that the nodes use")


def _check_settings(description: Description) -> None:
    """Here, and not in their types, so that a folder that was saved with one still opens."""
    _check_finite(msgspec.to_builtins(description), "")
    ledger = description.ledger
    for name, value, least, most in [
        ("estimator.sample_wait_s", description.estimator.sample_wait_s, 0, math.inf),
        # etcd needs five heartbeats in its own election's time, which is at most 50 s.
        ("ledger.election_ms", ledger.election_ms, 0, 50_000),
        ("ledger.heartbeat_ms", ledger.heartbeat_ms, 1, 10_000),
        ("ledger.quota_mib", ledger.quota_mib, 1, 1 << 20),
    ]:
        if not least <= value <= most:
            bound = f"at least {least}" if value < least else f"at most {most}"
            raise UserError(f"{name} must be {bound}, not {value}")


def _check_finite(value: object, name: str) -> None:
    """TOML has `inf` and `nan`, and the JSON that they would be saved in has not."""
    if isinstance(value, float) and not math.isfinite(value):
        raise UserError(f"{name} cannot be {value}: for no limit, give a large number")
    for key, inner in value.items() if isinstance(value, dict) else ():
        _check_finite(inner, f"{name}.{key}".lstrip("."))
    for inner in value if isinstance(value, list) else ():
        _check_finite(inner, name)


def _check_stations(areas: list[PlacedArea]) -> None:
    """A station in two areas would count as two witnesses."""
    uses = [(area.id, stream) for area in areas for stream in area.streams]
    shared = {stream.name: _connection(stream) for _, stream in uses if stream.stations}
    uses = [(area, stream) for area, stream in uses if stream.name in shared]
    if twice := _repeated(f"area {area} lists {stream.name}" for area, stream in uses):
        raise UserError(f"{twice} twice: put its stations in one list")
    owners: dict[tuple[str, str], int] = {}
    for area, stream in uses:
        if not stream.stations:
            raise UserError(f"area {area} must list its `stations` of {stream.name}, as others do")
        if _connection(stream) != shared[stream.name]:
            raise UserError(f"the areas that share {stream.name} must give it the same transport")
        for station in map(str, stream.stations):
            if (other := owners.setdefault((stream.name, folded(station)), area)) != area:
                raise UserError(f"the station {station!r} is in areas {other} and {area}")


def _connection(stream: Stream) -> Stream:
    return replace(stream, stations=[], distinct=False)


def _check_streams(areas: list[PlacedArea]) -> None:
    """A stream in two areas would count as two witnesses, and two that look alike would mix."""
    readers: dict[object, tuple[int, Stream]] = {}
    senders: dict[object, Stream] = {}
    streams = [stream for area in areas for stream in area.streams]
    alike = Counter(key[1:] for key in {(s.host.lower(), s.port, s.idcode) for s in streams})
    addresses = look_up({s.host.lower() for s in streams if alike[s.port, s.idcode] > 1})
    for area in areas:
        for stream in area.streams:
            host = addresses.get(stream.host.lower(), stream.host.lower())
            is_local = host in ("localhost", "::1") or host.startswith("127.")
            device = area.machine if is_local else "", host, stream.port, stream.idcode
            first, same = readers.setdefault(device, (area.id, stream))
            if first != area.id and not (stream.stations and stream.name == same.name):
                apart = "ports" if stream.transport == "udp-listen" else "host names"
                if stream.host.lower() != same.host.lower():
                    apart += f" ({stream.host} and {same.host} are both {host} on this machine)"
                raise UserError(
                    f"areas {first} and {area.id} both list {stream.name}: give each its"
                    f" `stations` of it, or give two devices different {apart}"
                )
            if port := listen_port(stream):
                other = senders.setdefault((area.machine, port, host, stream.idcode), stream)
                if other.name != stream.name:
                    raise UserError(
                        f"{other.name} and {stream.name} would both send to UDP port {port}, and"
                        " could not be told apart: give one another `listen_port`"
                    )


def _numbered(machines: list[str], before: list[Node]) -> list[tuple[int, str]]:
    kept = {node.machine: node.number for node in before if node.machine in machines}
    free = (number for number in count() if number not in kept.values())
    return sorted((kept[name] if name in kept else next(free), name) for name in machines)


def _areas(description: Description, ports: Ports, sensors: list[Node]) -> list[Node]:
    """Then their standbys."""
    machines, areas = description.machines, []
    standby_of = {area.id: area.standby for area in description.areas if area.standby}
    if description.simulation:
        places = [(name, machines[name].host) for name in description.having("simulated-areas")]
        areas = simulated_areas(description.simulation.areas, places, sensors)
        if description.simulation.standbys:
            if len(places) < 2:
                raise UserError("standbys need two machines with the role 'simulated-areas'")
            standby_of |= {n: places[(n + 1) % len(places)][0] for n in range(len(areas))}
    for area in sorted(description.areas, key=lambda area: area.id):
        node = ports.node("area", area.id, area.machine, machines[area.machine].host)
        fields = asdict(area)
        del fields["id"], fields["standby"]
        areas.append(replace(node, **fields))
    return areas + [
        replace(
            area, name=f"standby-{area.number}", role="standby", machine=m, host=machines[m].host
        )
        for area in areas
        if (m := standby_of.get(area.number))
    ]


def _repeated(values: Iterable[str]) -> str | None:
    return next((value for value, times in Counter(values).items() if times > 1), None)
