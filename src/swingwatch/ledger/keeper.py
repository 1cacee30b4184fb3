"""Runs one etcd member, and decides whether its disk may vote.

etcd trusts any disk, and an old one looks intact. So a keeper starts etcd on the disk as it is only
if it or a witness saw etcd leave the disk that way, or under a plan made with every member stopped.
Otherwise the member gets a new identity, and copies what it lacks as a learner before it votes or
answers. A member whose copy is damaged copies everything.
"""

import asyncio
import hashlib
import logging
import random
import secrets
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.config import Node, NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import FOUNDING_TERM, Disk, Holdings
from swingwatch.ledger.far_behind import FarBehind
from swingwatch.ledger.first_centre import (
    FirstCentre,
    check_none_is_first,
    choice_of,
    may_go_unfenced,
)
from swingwatch.ledger.founding import StoresQuestion, ask_stores
from swingwatch.ledger.gate import (
    SIZES,
    Outlook,
    Report,
    StartPlan,
    decide,
    is_stranded,
    lenders_to,
    plan_for,
    promotion,
    small_quorums,
)
from swingwatch.ledger.leadership import Leadership
from swingwatch.ledger.learner import catch_up, missed_entries
from swingwatch.ledger.legacy import UNWATCHED_S, Legacy
from swingwatch.ledger.process import EtcdProcess, joining_flags, peer_url
from swingwatch.ledger.recovery import make_only_voter, starts_when_empty
from swingwatch.ledger.replacement import Replacement
from swingwatch.ledger.reports import Order, ask_keeper, ask_keepers, first_keeper, serve_reports
from swingwatch.ledger.resumes import resume_mark
from swingwatch.ledger.scrub import Scrub
from swingwatch.ledger.upkeep import Upkeep
from swingwatch.ledger.wal import GENERATION_TERMS, Log, LogEnd, end_after
from swingwatch.ledger.witness import Witness, leave_digest, may_resume, witness_of

log = logging.getLogger(__name__)

FOUNDED = "founded"  # a file in the stores, which shows that there has been a ledger
POLL_S = 0.1
PROBE_S = 0.5
SETTLE_S = 0.3  # between etcd's exit and its restart; the log must not change meanwhile
DEADLOCK_S = 60.0  # without a quorum, before giving way to a waiting keeper whoever else runs
FAILED_STARTS = 3  # in a row, before a disk counts as damaged
RETRY_S = 3.0  # with every keeper at the gate and no plan, before such a disk is tried again
ELECTING_S = 1.2  # without a leader, before anything is suspected
REJOIN_S = 3.0  # for a rejoin or a plan to begin, before a disk that is as it was left goes on
TURN_KEPT_S = 30.0  # once a rejoin is interrupted. One that always fails must not keep others out
REUSE_S = 120.0  # for a learner to catch up on the old copy, before it starts again from nothing
STEADY_S = 30.0  # an etcd that ran this long did not fail to start


class Keeper:
    def __init__(
        self, context: NodeContext, ledger: Ledger, binary: Path, legacy: Legacy | None = None
    ) -> None:
        self._size = len(ledger.etcd.members)
        if self._size not in SIZES:
            raise UserError(f"the ledger needs 3 to 5 members, not {self._size}")
        self.context, self.node, self.etcd = context, context.node, ledger.etcd
        self.others = [node for node in self.etcd.members if node.name != context.name]
        self.disk, self._binary = Disk(context), binary
        self.process = EtcdProcess(context, binary, self.disk.etcd)
        self.report = Report()
        self._archive, self._scrub = ledger.archive, Scrub(self.etcd, self.node, self.disk)
        self._replacement = Replacement(context, ledger, self.disk)
        self.leadership = Leadership(context, self.etcd)
        self._upkeep, self._peek_head = Upkeep(context, ledger), ledger.peek_head
        self._far_behind = FarBehind(self.etcd, self.node, self.disk.etcd)
        self._stores = StoresQuestion(lambda patience_s: ask_stores(context, patience_s))
        self._order = Order()
        self._returned: set[str] = set()  # members that were declared lost, and answer again
        self._resume_mark = b""  # of this machine, when it last came to the gate
        self._doubts_copy = False  # so its next rejoin begins with an empty one
        self._failed_starts = 0
        self._was_unwritable = False  # at one of those
        self._last_words = ""  # of etcd, at the last of those
        self._turn_ends_s = 0.0  # 0 unless a rejoin was interrupted since this member last voted
        self._status: members.Status | None = None  # of the voter that runs now, if it answers
        self._has_voted, self._first_centre = False, FirstCentre(context)
        self._seen_index = 0  # the last that this etcd called committed
        self._witness, self._legacy = Witness(), legacy or Legacy(context)
        self._watched: int | None = None  # the identity of the log that a voter was stopped on

    async def run(self) -> None:
        server = await serve_reports(
            self.context, self._own_report, self._obey, self._scrub.hurry, self._hear, self._lend
        )
        try:
            await self.process.wait_for_ports()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._upkeep.run())
                tasks.create_task(self._sync_renames())
                tasks.create_task(self.process.keep_ending_strangers())
                tasks.create_task(self._first_centre.seek_consent())
                tasks.create_task(self._mark_the_stores())
                tasks.create_task(self._far_behind.keep_looking(self._is_cut_off))
                tasks.create_task(self._listen_for_the_lost())
                tasks.create_task(self.leadership.keep_off_a_slow_disk(self._leads))
                tasks.create_task(self.leadership.keep_apart(lambda: self._status, self._peek_head))
                while True:
                    await self._admit_and_supervise()
        except* Exception as errors:
            raise errors.exceptions[0] from None
        finally:
            self.process.stop()
            server.close()

    async def leave_word(self) -> None:
        """For an orderly stop, once `run` has ended."""
        with suppress(OSError):
            if not self._watched:
                return
            if found := await first_keeper(
                self.context, self.others, lambda r: r.phase == "running"
            ):
                end, _ = await asyncio.to_thread(self.disk.inspect)
                if end and end.index >= self._seen_index and self.disk.identity() == self._watched:
                    self._legacy.note_not_voting()  # of two proofs, one would outlast its use
                    await leave_digest(self.context, self.disk, found[0])

    async def _sync_renames(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            with suppress(OSError):  # etcd fails on such a disk too
                await asyncio.to_thread(self.disk.sync_renames)

    async def _mark_the_stores(self) -> None:
        """No record is sealed for hours, and every member may be replaced before that."""
        while True:
            await asyncio.sleep(PROBE_S)
            if self._has_voted:
                with suppress(ArchiveUnavailable):
                    return await self._archive.put_sealed(FOUNDED, b"1", is_urgent=True)

    async def _listen_for_the_lost(self) -> None:
        """Apart from the gate, which a question to a dead machine would hold up."""
        while True:
            await asyncio.sleep(PROBE_S)
            names = set() if self._order.promote else {*self._order.lost.split(), *self._returned}
            nodes = [node for node in self.others if node.name in names and not self._votes()]
            self._returned = set(await ask_keepers(self.context, nodes))
            self._order = self._without_the_returned(self._order)

    def _without_the_returned(self, order: Order) -> Order:
        """A promotion leaves the other centre out even if it answers."""
        lost = (name for name in order.lost.split() if name not in self._returned)
        return order if order.promote else replace(order, lost=" ".join(lost))

    def _votes(self) -> bool:
        return bool(self._status and self._status.leader)

    def _is_cut_off(self) -> bool:
        is_at_work = self.report.phase == "running" and not self._upkeep.is_defragmenting
        return is_at_work and not self.process.is_paused() and self.leadership.lacks_quorum()

    def _own_report(self) -> Report:
        damage = self._scrub.damage and f"its copy is damaged: {self._scrub.damage}"
        problem = "; ".join(filter(None, [self.report.problem, damage, self._upkeep.problem]))
        own, sync_s = self._status, self.leadership.syncs.mean_s
        return replace(
            self.report,
            outlook=own and Outlook(own.header.member_id, not own.leader, bool(damage), sync_s),
            problem=problem,
            settings_version=self.context.config.version,
            settings_checksum=self.context.config.short_checksum(),
            first_centre=choice_of(self.context.config),
            is_first=self._has_voted and self._first_centre.is_own,
            witness_of=list(self._witness.digests),
            keeps_turn=time.monotonic() < self._turn_ends_s,
        )

    async def _admit_and_supervise(self) -> None:
        try:
            try:
                await self.admit()
            finally:
                self._stores.withdraw()
            self._turn_ends_s = 0.0
            while await self._supervise():
                log.warning(
                    "%s: etcd has stopped; starting it again on the same log", self.node.name
                )
                self.start_in_place()
        except (Unavailable, OSError) as error:
            self.process.stop()
            if self.report.phase == "joining" and self.disk.is_mid_join():
                self._turn_ends_s = self._turn_ends_s or time.monotonic() + TURN_KEPT_S
            self.report = Report(problem=self.report.problem)
            self._note_problem(str(error))
            await asyncio.sleep(PROBE_S * random.uniform(0.5, 1.5))  # two may want the same turn
        self.process.stop()

    async def admit(self) -> None:
        """The start gate. Returns with etcd started as a voter."""
        self.report, self._resume_mark = Report(problem=self.report.problem), resume_mark()
        self._witness.digests.clear()  # a plan may start those members
        self._legacy.note_not_voting()
        if await self._may_go_on_after_a_crash():
            log.info("%s: the supervisor confirms that this disk is as it was left", self.node.name)
            self.report = Report(phase="running")
            return self.start_in_place()
        self.disk.settle_draft()
        fingerprint = self.disk.fingerprint()
        holdings = await asyncio.to_thread(self.disk.holdings)
        self.report = await self._report_at_gate(holdings)
        self._seen_index, self._order = 0, Order()
        hopeful_at_s, asked = time.monotonic(), dict[str, str]()
        resume_at_s = time.monotonic() + REJOIN_S
        while True:
            order, reports = self._order, await ask_keepers(self.context, self._expected())
            plan = await self._plan(reports)
            if order != self._order:
                continue
            if self.disk.fingerprint() != fingerprint:
                raise OSError(f"{self.disk.etcd} changed while etcd was stopped")
            if isinstance(plan, StartPlan) and self.node.name in plan.starters:
                return await self._start_under(plan)
            sponsor = await self._sponsor()
            if sponsor and await self._may_join(sponsor, holdings, reports):
                return await self._join(sponsor)
            is_hopeless = not sponsor and len(reports) < len(self.others)
            if (is_hopeless or time.monotonic() > resume_at_s) and (
                name := self._witness_in(reports)
            ):
                return await self._resume(name, fingerprint)
            if not sponsor and isinstance(plan, str):
                self._note_problem(plan)
                for name in lenders_to(self.report, reports):
                    if asked.get(name) != reports[name].stay:
                        asked[name] = reports[name].stay
                        await self._borrow(name, fingerprint)
            if not isinstance(plan, str) or not self._all_wait(reports):
                hopeful_at_s = time.monotonic()
            elif self.report.is_failing and time.monotonic() - hopeful_at_s > RETRY_S:
                self._failed_starts = 0
                raise Unavailable(plan)
            await asyncio.sleep(POLL_S)

    async def _may_go_on_after_a_crash(self) -> bool:
        """Before this keeper has had a stay, so that no plan can have counted on it."""
        if (left := self._legacy.take()) is None:
            return False
        resume_at_s = time.monotonic() + REJOIN_S
        while time.monotonic() < resume_at_s:
            reports, sponsor = await asyncio.gather(
                ask_keepers(self.context, self.others), self._sponsor()
            )
            if not sponsor and len(reports) < len(self.others):
                break
            # Members that all run may never come to the gate, if they cannot reach one another.
            if sponsor or any(each.phase != "running" for each in reports.values()):
                return False
            await asyncio.sleep(POLL_S)
        (fingerprint, seen_index), (end, _) = left, await asyncio.to_thread(self.disk.inspect)
        self._seen_index = seen_index  # for a second crash before etcd has a leader
        return bool(end and end.index >= seen_index) and self.disk.fingerprint() == fingerprint

    async def _report_at_gate(self, holdings: Holdings) -> Report:
        log_end, has_history = await asyncio.to_thread(self.disk.inspect)
        is_failing = has_history and not log_end and not self.disk.is_mid_join()
        left_at = await asyncio.to_thread(self.disk.left_at)
        if log_end and self._failed_starts >= FAILED_STARTS:
            words, is_failing = self._last_words, True
            log.error("%s: etcd cannot start on %s: %s", self.node.name, self.disk.etcd, words)
            if await self._is_the_copy_at_fault():  # or it is not the one bad disk, and still ranks
                log_end = None
                left_at = await asyncio.to_thread(self.disk.left_at, is_refused=True)
        membership = (
            (await asyncio.to_thread(Log, self.disk.etcd)).membership() if log_end else None
        )
        return replace(
            self.report,
            phase="waiting",
            stay=secrets.token_hex(8),
            log=log_end,
            membership=membership and small_quorums(membership, self._size),
            set_aside=await asyncio.to_thread(self.disk.set_aside_log),
            left_at=left_at,
            is_failing=is_failing,
            has_history=has_history or self.disk.founded.exists(),
            generation=self.disk.generation(),
            is_empty=not has_history,
            is_restored=self.disk.restored.exists(),
            is_recovering=self.disk.recovering.exists(),
            is_alone=self.disk.alone.exists(),
            records=holdings.newest.sequence if holdings.newest else 0,
        )

    async def _is_the_copy_at_fault(self) -> bool:
        return not self._was_unwritable and await starts_when_empty(
            self.context, self._binary, self.disk.trial
        )

    def _witness_in(self, reports: Mapping[str, Report]) -> str | None:
        can_start = self.report.log is not None and not self.report.is_failing
        return witness_of(self.node.name, reports) if can_start else None

    async def _resume(self, witness: str, fingerprint: object) -> None:
        self.report = Report()  # no plan may count on its stay any more
        is_same = await may_resume(self.context, self.disk, witness)
        if not is_same or self.disk.fingerprint() != fingerprint:
            raise Unavailable(f"{witness} cannot confirm that this disk is as it was left")
        log.info("%s: %s confirms that this disk is as it was left", self.node.name, witness)
        self.report = Report(phase="running")
        self.start_in_place()

    async def _borrow(self, lender: str, fingerprint: object) -> None:
        """Once this log has that one's last entries, the others can start without that disk."""
        assert self.report.log and self.report.membership
        order = Order(entries_after=(self.report.log, self.report.membership.own_id))
        answer = await ask_keeper(self.context, self.context.config.named(lender), order)
        if answer and answer.entries and self.disk.fingerprint() == fingerprint:
            self.report = Report()  # no plan may count on its stay any more
            Log(self.disk.etcd).append(answer.entries)
            raise Unavailable(f"took over the last {len(answer.entries)} entries of {lender}")

    def _lend(self, end: LogEnd, member_id: int) -> list[bytes]:
        """Not to a member that those entries remove, as it could never start on them. A voter
        lends only to one that rejoins."""
        is_sound = self.report.log if self.report.is_failing else self.disk.is_proved()
        with suppress(OSError):
            if not member_id and self._votes():
                return Log(self.disk.etcd).entries_after(end, in_parts=True)
            if self.report.phase == "waiting" and is_sound:
                own = Log(self.disk.etcd)
                is_voter = member_id in own.membership().voters[-1].ids
                return own.entries_after(end) if is_voter else []
        return []

    def _all_wait(self, reports: Mapping[str, Report]) -> bool:
        return [each.phase for each in reports.values()] == ["waiting"] * len(self._expected())

    async def _may_join(self, sponsor: Node, old: Holdings, reports: Mapping[str, Report]) -> bool:
        try:
            if not self.disk.founded.exists():  # it has never voted
                check_none_is_first(self.context, reports)
            await self._replacement.check_may_begin(sponsor, old)
            await self._replacement.check_turn(sponsor, reports)
        except Unavailable as error:
            self._note_problem(str(error))
            await asyncio.sleep(PROBE_S)
            return False
        return True

    async def _sponsor(self) -> Node | None:
        """The leader of a quorum that does without this member. A follower will not do: only the
        leader can bring a learner up to date, and so give it its vote back."""
        others = self._expected()
        asks = (members.can_sponsor(self.etcd, node, self.node) for node in others)
        answers = await asyncio.gather(*asks)
        return next((node for node, ok in zip(others, answers, strict=True) if ok), None)

    async def _plan(self, reports: Mapping[str, Report]) -> StartPlan | str | None:
        """Or why there is none."""
        expected = self._expected()
        if plan := plan_for(self.node.name, self.report.stay, reports):
            return plan
        if absent := [node.name for node in expected if node.name not in reports]:
            return f"waiting for a quorum, or for the keeper of {' and '.join(absent)}"
        order, everyone = self._order, {**reports, self.node.name: self._own_report()}
        if order.promote:
            centre = {node.name for node in self.etcd.members if node.site == self.node.site}
            if everyone.keys() != centre:
                return "the operator's bundle has other members in this centre: use a current one"
            is_first = may_go_unfenced(everyone.values())
            if order.is_unfenced and not is_first:
                return "both centres could publish, so this promotion needs --fenced"
            decision = promotion(everyone, accepts_loss=order.recover)
        else:
            recover_from = self.node.name if order.recover else None
            decision = decide(everyone, self._size, recover_from=recover_from, found=order.found)
        if isinstance(decision, str):
            return decision
        if decision.kind == "found" and not order.found:
            self.report.has_history, awaited = await self._stores.word()
            if self.report.has_history:
                return None
            if awaited:
                return (
                    f"waiting for {', '.join(awaited)} to say whether there has been a ledger. "
                    "If a store cannot be started, see `swingwatch ledger found --help`"
                )
        # Unchanged stays show that all were stopped at one instant, between the two questions.
        again = await ask_keepers(self.context, expected)
        stays = {name: report.stay for name, report in again.items() if report.phase == "waiting"}
        if stays == {name: report.stay for name, report in reports.items()}:
            return decision
        return plan_for(self.node.name, self.report.stay, again)

    def _expected(self) -> list[Node]:
        return [node for node in self.others if node.name not in self._order.lost.split()]

    async def _start_under(self, plan: StartPlan) -> None:
        self.report = Report(phase="running", plan=plan)
        if plan.kind == "recover":
            log.warning("%s: starting a cluster from this disk alone", self.node.name)
            await self._become_only_voter()
            return self.start_in_place()
        if plan.kind == "restart":
            log.info("%s: restarting with %s", self.node.name, ", ".join(plan.starters))
            return self.start_in_place()
        log.info("%s: no member holds a ledger; founding the ledger", self.node.name)
        self.disk.clear()
        if self.disk.generation():
            self._note_founded(0)
        token = hashlib.sha256("".join(sorted(plan.starters.values())).encode()).hexdigest()
        peers = {node.name: peer_url(node) for node in self.etcd.members}
        return self.process.start(joining_flags(peers, token=token))

    async def _become_only_voter(self) -> None:
        disk = self.disk
        disk.undo_join()
        if not disk.has_room_for_draft():
            raise Unavailable(f"{disk.lack_of_room()}: a start alone needs room for a second copy")
        has_lost = self._order.recover or disk.restored.exists() or disk.recovering.exists()
        try:
            generation = await make_only_voter(
                self.context, self._binary, has_lost=has_lost, promotes=self._order.promote
            )
        except (Unavailable, OSError) as error:
            self._note_failed_start(str(error))
            raise
        self._note_founded(generation)

    def start_in_place(self) -> None:
        # If the log vanishes just now, these flags make etcd fail: it has no peer to join.
        try:
            self.process.start(joining_flags({self.node.name: peer_url(self.node)}))
        except OSError as error:
            self._note_failed_start(str(error))
            raise

    def _note_failed_start(self, words: str) -> None:
        was_unwritable = self._was_unwritable and self._failed_starts > 0
        self._was_unwritable = was_unwritable or not self.disk.is_writable()
        self._failed_starts, self._last_words = self._failed_starts + 1, words

    async def _join(self, sponsor: Node) -> None:
        self.report = Report(phase="joining", has_history=True, problem=self.report.problem)
        reports = await ask_keepers(self.context, self.others)
        await self._replacement.check_turn(sponsor, reports)  # now that the others see this phase
        alive = [node for node in self.others if node.name in reports]
        await self._replacement.give_up_vote(sponsor, alive)
        await self._replacement.make_room(sponsor)
        self.disk.begin_copy()
        if end := await self._reusable_log(sponsor):
            await self._learn_the_rest(sponsor, end, [n for n in alive if reports[n.name].votes])
        else:
            await self._learn_all(sponsor)
        await asyncio.to_thread(self.disk.finish_join)
        self.report, self._failed_starts, self._doubts_copy = Report(phase="running"), 0, False
        log.info("%s: caught up, and voting", self.node.name)

    async def _reusable_log(self, sponsor: Node) -> LogEnd | None:
        """The end of the old copy's log, if that is an earlier state of the running ledger's."""
        if self._doubts_copy or self._failed_starts:
            return None
        end = await asyncio.to_thread(self.disk.set_aside_log)
        if not (end and (status := await members.status_of(self.etcd, sponsor))):
            return None
        running = LogEnd(status.raft_term, status.raft_index, status.header.cluster_id)
        is_same = (end.cluster, end.generation) == (running.cluster, running.generation)
        return end if is_same and end.term <= running.term else None

    async def _learn_the_rest(self, sponsor: Node, end: LogEnd, voters: list[Node]) -> None:
        """journal/rejoining.md says why the old copy is safe under a new identity."""
        self._doubts_copy = True  # unless this succeeds
        # No copy of the leader's is made, and so checked. A restart often precedes theirs, too.
        checks = (ask_keeper(self.context, node, Order(scrub=True)) for node in voters)
        await asyncio.gather(*checks)
        level = await asyncio.gather(*(members.has_quorum(self.etcd, node) for node in voters))
        lenders = [node for node, is_level in zip(voters, level, strict=True) if is_level]
        start = await asyncio.to_thread(self.disk.set_aside_committed)
        further = await missed_entries(self.context, start, lenders or [sponsor])
        if end_after(start, further) <= end:  # its own log is no further behind
            further = []
        log.info("%s: copying what it lacks as a learner: %d entries", self.node.name, len(further))
        member_id, peers = await members.add_learner(self.etcd, sponsor, self.node)
        await asyncio.to_thread(self.disk.reuse_set_aside, member_id, further)
        self.process.start(joining_flags(peers))

        async def prove() -> None:
            patience.reschedule(None)
            await self._replacement.prove_reused(sponsor)

        async with asyncio.timeout(REUSE_S) as patience:
            await catch_up(self.etcd, self.process, sponsor, self.node, member_id, prove)

    async def _learn_all(self, sponsor: Node) -> None:
        log.info("%s: copying the ledger from %s as a learner", self.node.name, sponsor.name)
        member_id, peers = await members.add_learner(self.etcd, sponsor, self.node)
        self.process.start(joining_flags(peers))
        try:
            await catch_up(
                self.etcd, self.process, sponsor, self.node, member_id, self._replacement.prove
            )
        except Unavailable:
            if self.process.failed_by_itself():
                await self._replacement.note_fatal_copy()
            raise

    async def _supervise(self) -> bool:
        """Returns with etcd stopped. True if it may start again without the gate."""
        started_s = alive_at_s = time.monotonic()
        identity = self.disk.identity()
        health = asyncio.create_task(self._until_it_must_stop())
        stall = asyncio.create_task(
            self.leadership.until_stalled(lambda: self._upkeep.is_defragmenting)
        )
        loss = asyncio.create_task(self.leadership.until_lossy(self._leads))
        scrub = asyncio.create_task(self._scrub.run())
        try:
            while self.process.is_alive() and not (health.done() or stall.done() or loss.done()):
                if scrub.done():
                    scrub.result()
                alive_at_s, identity = time.monotonic(), identity or self.disk.identity()
                if self.disk.identity() != identity:
                    log.warning("%s: the log was replaced under etcd", self.node.name)
                    return False
                if resume_mark() != self._resume_mark:
                    log.warning("%s: this machine was resumed from a snapshot", self.node.name)
                    return False
                if identity and not self._scrub.damage:
                    self._legacy.note_voting(identity, self._seen_index)
                await asyncio.sleep(POLL_S / 2)
            if health.done():
                health.result()
            if health.done() or time.monotonic() - alive_at_s > UNWATCHED_S:
                return False
        except asyncio.CancelledError:
            is_watched = self.process.is_alive() and time.monotonic() - alive_at_s < UNWATCHED_S
            self._watched = identity if is_watched and not self._scrub.damage else None
            raise
        finally:
            self._doubts_copy = bool(self._scrub.damage)
            for task in (health, stall, loss, scrub):
                task.cancel()
            self._status = None
            failed = self.process.failed_by_itself() and time.monotonic() - started_s < STEADY_S
            self.process.stop()
        if failed:
            self._note_failed_start(self.process.last_words())
        else:
            self._failed_starts = 0
        return await self._log_stays_intact(identity) and self._failed_starts < FAILED_STARTS

    def _leads(self) -> bool:
        return self._status is not None and self._status.is_leader

    async def _log_stays_intact(self, identity: int | None) -> bool:
        fingerprint = self.disk.fingerprint()
        log_end, _ = await asyncio.to_thread(self.disk.inspect)
        await asyncio.gather(asyncio.sleep(SETTLE_S), self.leadership.wait_for_a_successor())
        return (
            self.disk.has_room()
            and log_end is not None
            and log_end.index >= self._seen_index
            and (self.disk.identity(), self.disk.fingerprint()) == (identity, fingerprint)
        )

    async def _until_it_must_stop(self) -> None:
        """To rejoin, or for a new plan."""
        quorum_at_s, has_address = time.monotonic(), False
        stay = self.report.stay = secrets.token_hex(8)
        while not (self._order.stop and self._order.stay == stay):
            await asyncio.sleep(PROBE_S)
            before, status = self._status, await members.status_of(self.etcd, self.node)
            self._status, now_s = status, time.monotonic()
            if self._far_behind.is_so and await self._sponsor() and self._is_cut_off():
                log.warning("%s: rejoining, as it has missed too much", self.node.name)
                return
            if status and status.leader:
                if not before or before.leader != status.leader:
                    leader = "this member" if status.is_leader else f"member {status.leader:x}"
                    log.info("%s: %s leads", self.node.name, leader)
                self._seen_index, quorum_at_s = status.raft_index, now_s
                self._order, self._has_voted = replace(self._order, lost=""), True
                self.report = Report(phase="running", stay=stay, plan=self.report.plan)
                if status.raft_term > FOUNDING_TERM:
                    self._note_founded(status.raft_term // GENERATION_TERMS)
                with suppress(Unavailable):
                    has_address = has_address or await members.announce(
                        self.etcd, self.node, status
                    )
                if self.disk.alone.exists():
                    await self._note_company()
                if self._scrub.damage and status.is_leader:
                    await self.leadership.hand_over("this copy is damaged")
                elif self._scrub.damage and await self._can_be_spared():
                    log.warning("%s: rejoining, to replace the damaged copy", self.node.name)
                    return
            elif now_s - quorum_at_s < ELECTING_S:
                continue  # asking a keeper that is down would hold up the news of a leader
            elif await self._should_give_way(now_s - quorum_at_s):
                log.warning("%s: no quorum can form; stopping to compare disks", self.node.name)
                return

    def _note_founded(self, generation: int) -> None:
        try:
            self.disk.note_founded(generation)
        except OSError as error:
            self.report.problem = f"{self.disk.founded} cannot be written: {error.strerror}"

    async def _note_company(self) -> None:
        with suppress(Unavailable, OSError):
            if sum(not m.is_learner for m in await members.list_members(self.etcd, self.node)) > 1:
                await members.allow_reads(self.etcd, self.node)
                self.disk.alone.unlink()

    async def _can_be_spared(self) -> bool:
        """The others must be a quorum with a sound copy. Damaged members go in turn, by name."""
        reports = await ask_keepers(self.context, self.others)
        voters = [name for name, report in reports.items() if report.votes]
        damaged = [name for name in voters if reports[name].is_damaged]
        is_first = all(name > self.node.name for name in damaged)
        return is_first and len(voters) > max(self._size // 2, len(damaged))

    async def _should_give_way(self, leaderless_s: float) -> bool:
        self.report.problem = "no quorum"
        expected = self._expected()
        reports = await ask_keepers(self.context, expected)
        phases = {report.phase for report in reports.values()}
        if len(reports) < len(expected) or "waiting" not in phases:
            return False
        is_stuck = is_stranded(self.report.plan, reports, self._size)
        return (is_stuck and not self._is_starting_with_few()) or leaderless_s > DEADLOCK_S

    def _is_starting_with_few(self) -> bool:
        plan = self.report.plan
        return plan is not None and len(plan.starters) <= self._size // 2 and not self._seen_index

    def _hear(self, peer: str, order: Order) -> bool:
        return self.report.phase == "running" and self._witness.hear(peer, order)

    def _obey(self, order: Order) -> None:
        order = self._without_the_returned(order)
        if order.stay == self.report.stay and order != self._order:
            log.warning("%s: an operator ordered %s", self.node.name, order)
            self._order = order

    def _note_problem(self, problem: str) -> None:
        if not self.disk.has_room():  # the likely cause of any other
            problem = self.disk.lack_of_room()
        elif self.report.is_failing and (words := self._last_words):
            problem += f". etcd last said: {words}"
        if problem != self.report.problem:
            log.info("%s: %s", self.node.name, problem)
        self.report.problem = problem
