"""Stands in for etcd and its keepers: one sound log, behind members that lag, stall and elect.

Each member is a process that serves etcd's JSON over TLS, so the ledger's client is the real one.
"""

import asyncio
import json
import operator
from base64 import b64decode
from bisect import bisect_left, bisect_right, insort
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from aiohttp import web

from bench.simulation.kernel import Process, kernel
from bench.simulation.network import network
from swingwatch.config import NodeContext
from swingwatch.ledger.keys import LEADER
from swingwatch.net.tls import tls_context

TICK_S, ELECTION_S, PATIENCE_S = 0.1, (0.8, 1.6), 7.0
SYNC_S = 0.002
FIELDS = {
    "VERSION": "version",
    "VALUE": "value",
    "MOD": "mod_revision",
    "CREATE": "create_revision",
}
RESULTS = {"EQUAL": operator.eq, "GREATER": operator.gt, "LESS": operator.lt}

Json = dict[str, Any]


class Keys:
    """Every version of every key."""

    def __init__(self) -> None:
        self.revision = 1
        self.puts: list[Json] = []
        self._sorted: list[bytes] = []
        self._versions: dict[bytes, list[tuple[int, Json]]] = {}  # a deletion has an empty pair

    def range(self, body: Json, revision: int) -> Json:
        pairs = (self.pair(key, revision) for key in self._within(body))
        found = [pair for pair in pairs if pair]
        wanted = [p for p in found if p["create_revision"] >= body.get("min_create_revision", 0)]
        wanted = [] if body.get("count_only") else wanted[: body.get("limit") or None]
        blank = {"value": ""} if body.get("keys_only") else {}
        return {"kvs": [pair | blank for pair in wanted], "count": len(found)}

    def transact(self, body: Json) -> Json:
        is_met, at = all(map(self._holds, body.get("compare", []))), self.revision + 1
        answers = []
        for step in body.get("success" if is_met else "failure", []):
            [(verb, request)] = step.items()
            answers.append(
                {"response_range": self.range(request, at)} if verb[8:] == "range" else {}
            )
            if verb == "request_put":
                key = b64decode(request["key"])
                old = self.pair(key, at) or {"version": 0, "create_revision": at}
                self.puts.append(
                    old | request | {"version": old["version"] + 1, "mod_revision": at}
                )
                self._write(key, self.puts[-1], at)
            elif verb == "request_delete_range":
                for key in [key for key in self._within(request) if self.pair(key, at)]:
                    self._write(key, {}, at)
        return {"succeeded": is_met, "responses": answers}

    def _write(self, key: bytes, pair: Json, revision: int) -> None:
        if key not in self._versions:
            insort(self._sorted, key)
        self._versions.setdefault(key, []).append((revision, pair))
        self.revision = revision

    def _within(self, body: Json) -> list[bytes]:
        key = b64decode(body["key"])
        end = b64decode(body.get("range_end", "")) or key + b"\0"
        return self._sorted[bisect_left(self._sorted, key) : bisect_left(self._sorted, end)]

    def pair(self, key: bytes, revision: int) -> Json:
        versions = reversed(self._versions.get(key, []))
        return next((pair for at, pair in versions if at <= revision), {})

    def _holds(self, test: Json) -> bool:
        own = self.pair(b64decode(test["key"]), self.revision).get(
            name := FIELDS[test["target"]], 0
        )
        return bool(RESULTS[test.get("result", "EQUAL")](own, test[name]))


@dataclass(eq=False)
class Member:
    id: int
    process: Process
    revision: int  # that it has applied
    changed: asyncio.Event = field(default_factory=asyncio.Event)


class Etcd:
    def __init__(self, size: int) -> None:
        self.keys, self.stalls = Keys(), 0
        self.lost_share = 0.0  # of the answers to writes that have landed
        self.leader: Member | None = None
        self._members: dict[str, Member] = {}
        self._size, self._term, self._elect_at_s = size, 1, 0.0
        kernel.every(TICK_S, self._tick)

    @property
    def epoch(self) -> int:
        """How often a coordinator has taken the lead."""
        return int(self.keys.pair(LEADER, self.keys.revision).get("version", 0))

    async def run_member(self, context: NodeContext) -> None:
        before = self._members.get(context.name)
        member = Member(context.node.number + 1, kernel.process, before.revision if before else 1)
        self._members[context.name] = member
        server = web.Server(partial(self._answer, member), access_log=None, keepalive_timeout=1e6)
        tls = tls_context(context.credentials("ledger"), server=True)
        await member.process.loop.create_server(
            server, context.node.host, context.node.port, ssl=tls
        )
        await asyncio.Event().wait()

    def restore(self, keys: Keys) -> None:
        """Every member must be stopped."""
        self.keys, self.leader = keys, None
        self._members.clear()

    def _followers(self, leader: Member | None) -> list[Member]:
        """With the leader itself, or none if they are no majority."""
        if not leader or not leader.process.is_running or self.stalls:
            return []
        running = (each for each in self._members.values() if each.process.is_running)
        near = [m for m in running if network.joins(leader.process, m.process)]
        return near if len(near) > self._size // 2 else []

    def _tick(self) -> None:
        if followers := self._followers(self.leader):
            self._elect_at_s = kernel.now_s + kernel.chance.uniform(*ELECTION_S)
            self._replicate(followers)
        elif kernel.now_s >= self._elect_at_s and not self.stalls:
            able = [each for each in self._members.values() if self._followers(each)]
            self.leader = kernel.chance.choice(able) if able else None
            self._term += bool(able)
            self._elect_at_s = kernel.now_s + kernel.chance.uniform(*ELECTION_S)

    def _replicate(self, followers: list[Member]) -> None:
        for each in followers:
            if each.revision < self.keys.revision:
                each.revision = self.keys.revision
                each.process.call(each.changed.set)

    async def _agree(self, member: Member) -> None:
        """Waits for a majority. A request that waits may land long after its client has left."""
        give_up_s = kernel.now_s + PATIENCE_S
        while kernel.now_s < give_up_s:
            if member in (followers := self._followers(self.leader)):
                own = member.process
                trips_s = sorted(2 * network.delay_s(own, m.process) for m in followers)
                await asyncio.sleep(SYNC_S + trips_s[self._size // 2])
                if member in self._followers(self.leader):
                    return
            await asyncio.sleep(TICK_S / 2)
        raise web.HTTPServiceUnavailable(text="etcdserver: request timed out")

    def _header(self, member: Member) -> Json:
        own = {"member_id": member.id, "revision": member.revision}
        return {"header": own | {"cluster_id": 1, "raft_term": self._term}}

    async def _answer(self, member: Member, request: web.BaseRequest) -> web.StreamResponse:
        body, verb = json.loads(await request.read() or "{}"), request.path.removeprefix("/v3/")
        answer: Json = {}
        if verb == "watch":
            return await self._watch(member, request, body["create_request"])
        if verb == "maintenance/status":
            is_led = self.leader and member in self._followers(self.leader)
            answer = {"leader": self.leader.id if self.leader and is_led else 0}
        elif verb.startswith("kv/"):
            answer = await self._use_keys(member, verb, body)
        return web.json_response(answer | self._header(member))

    async def _use_keys(self, member: Member, verb: str, body: Json) -> Json:
        if verb == "kv/range":
            steps = [{"request_range": body}]
            outcome = await self._use_keys(member, "kv/txn", {"success": steps})
            return dict(outcome["responses"][0]["response_range"])
        if verb == "kv/deleterange":
            body = {"success": [{"request_delete_range": body}]}
        reads = [step.get("request_range", {}) for step in body["success"]]
        if reads and all(each.get("serializable") for each in reads):
            found = [self.keys.range(each, member.revision) for each in reads]
            return {"succeeded": True, "responses": [{"response_range": each} for each in found]}
        await self._agree(member)
        before, outcome = self.keys.revision, self.keys.transact(body)
        self._replicate(self._followers(self.leader))
        if self.keys.revision > before and kernel.chance.random() < self.lost_share:
            await asyncio.sleep(kernel.chance.choice([0, PATIENCE_S]))
            raise web.HTTPServiceUnavailable(text="etcdserver: request timed out")
        return outcome

    async def _watch(
        self, member: Member, request: web.BaseRequest, body: Json
    ) -> web.StreamResponse:
        start, end = b64decode(body["key"]), b64decode(body["range_end"])
        response, told, puts = web.StreamResponse(), member.revision, self.keys.puts
        events: list[Json] = []
        with suppress(ConnectionError):
            await response.prepare(request)
            while True:
                line = json.dumps({"result": {"events": events} | self._header(member)})
                await response.write(line.encode() + b"\n")
                events = []
                while not events and request.transport:
                    while told == member.revision:
                        member.changed.clear()
                        await member.changed.wait()
                    first, last = (
                        bisect_right(puts, at, key=operator.itemgetter("mod_revision"))
                        for at in (told, member.revision)
                    )
                    new, told = puts[first:last], member.revision
                    events = [{"kv": p} for p in new if start <= b64decode(p["key"]) < end]
        return response
