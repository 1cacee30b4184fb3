"""The gate's own plans, in a model of Raft with rejoins, starts alone, recoveries and bad disks.

A record that was acknowledged since the last mark of a loss must be in every later leader's log.
At most one disk is bad at a time, except just before an operator's recovery. The disks that a
recovery left out may come back at any time, in any number, until they have rejoined.
"""

import random
from collections import Counter
from itertools import count

import pytest
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.ledger.gate import Report, StartPlan, decide, small_quorums
from swingwatch.ledger.recovery import UNHEARD_TERMS
from swingwatch.ledger.wal import GENERATION_TERMS, LogEnd, Membership, Voters


class Entry(Struct, frozen=True):
    term: int
    voters: frozenset  # from this entry on
    number: int


class Copy(Struct, frozen=True):
    own_id: int = 0
    log: tuple = ()
    term: int = 0
    committed: int = 0
    is_alone: bool = False
    left_at: LogEnd | None = None

    @property
    def end(self):
        return LogEnd(self.log[-1].term, len(self.log), 7) if self.log else None

    def report(self, size):
        changes = [
            Voters(before.voters, index)
            for index, (before, after) in enumerate(zip(self.log, self.log[1:], strict=False), 2)
            if before.voters != after.voters
        ]
        membership = self.log and Membership(
            self.own_id, self.committed, [*changes, Voters(self.log[-1].voters)]
        )
        return Report(
            phase="waiting",
            has_history=True,
            log=self.end,
            left_at=self.left_at,
            is_alone=self.is_alone,
            membership=small_quorums(membership, size) if membership else None,
        )


class World:
    def __init__(self, size, seed):
        self.size, self.random, self.numbers = size, random.Random(seed), count(10)
        self.names = list("abcde"[:size])
        log = (Entry(2, frozenset(range(size)), 0),)
        self.disks = {name: Copy(at, log, 2, 1) for at, name in enumerate(self.names)}
        self.owners = dict(enumerate(self.names))  # of each member id
        self.past = {name: [Copy()] for name in self.names}
        self.left_out = {}  # by the last recovery: what each of those disks may come back with
        self.bad = self.true_copy = None
        self.leader, self.running, self.holds_writes = "a", set(self.names), False
        self.acknowledged, self.seen = set(), Counter()

    def set(self, name, **changes):
        self.past[name].append(self.disks[name])
        self.disks[name] = replace(self.disks[name], **changes)

    def some(self, names, least):
        return self.random.sample(sorted(names), self.random.randint(least, len(names)))

    def voting(self):
        voters = self.disks[self.leader].log[-1].voters
        return {name for name in self.running if self.disks[name].own_id in voters}, voters

    def propose(self, voters=None, is_cut_short=False):
        """Gives the entry if a quorum has stored it."""
        own, (present, before) = self.disks[self.leader], self.voting()
        log = (*own.log, Entry(own.term, voters or before, next(self.numbers)))
        least = 0 if is_cut_short else len(before) // 2
        stored = [self.leader, *self.some(present - {self.leader}, least)]
        for name in stored:
            self.set(name, log=log, term=own.term, committed=own.committed)
        if len(stored) > len(before) // 2:
            self.set(self.leader, committed=len(log))
            return log[-1]
        return None

    def write(self, is_cut_short=False):
        _, voters = self.voting()
        if len(voters) == 1 and self.holds_writes:
            return
        if entry := self.propose(is_cut_short=is_cut_short):
            self.acknowledged.add(entry)

    def rejoin(self):
        name, (present, voters) = self.random.choice(self.names), self.voting()
        present.discard(name)
        if name == self.leader or len(present) <= len(voters) // 2:
            return
        ours = {at for at in voters if self.owners[at] == name}
        is_last_spare = len(voters) - 1 <= self.size // 2
        if ours and is_last_spare and len(voters) < self.size:
            return
        self.running.discard(name)
        if ours:
            self.propose(voters - ours)
        leader = self.disks[self.leader]
        self.set(name, log=(), is_alone=False, left_at=leader.end)
        self.left_out.pop(name, None)
        if self.bad == name:
            self.true_copy = None
        if self.random.random() < 0.6:
            own_id = next(self.numbers)
            self.owners[own_id] = name
            self.propose(voters - ours | {own_id})
            leader = self.disks[self.leader]
            self.set(name, own_id=own_id, log=leader.log, term=leader.term, left_at=None)
            self.running.add(name)
            self.propose()
            self.set(name, log=self.disks[self.leader].log, committed=len(leader.log))
            self.set(self.leader, is_alone=leader.is_alone and self.random.random() < 0.2)
            self.bad = None if self.bad == name else self.bad

    def strike(self):
        name = self.random.choice(self.names)
        is_only_copy = name == self.leader and any(
            len(last.voters) == 1 for last in self.disks[name].log[-1:]
        )
        if name in self.left_out:
            self.disks[name] = self.random.choice(self.left_out[name])
        elif name == self.bad and self.true_copy:  # its volume is mounted again
            self.disks[name], self.bad = self.true_copy, None
        elif self.bad is None and not is_only_copy:
            self.bad, self.true_copy = name, self.disks[name]
            self.disks[name] = self.random.choice([Copy(), self.random.choice(self.past[name])])

    def restart(self):
        self.write(is_cut_short=True)
        for _ in range(self.random.randint(0, 2)):
            self.strike()
        if self.random.random() < 0.15:
            return self.lose_most_disks()
        while True:
            plan = decide(reports := self.reports(), self.size)
            if self.bad:
                self.check_if_declared_lost(reports, self.bad)
            if isinstance(plan, str):
                self.seen["waits"] += 1
                return self.lose_most_disks()
            self.seen[plan.kind] += 1
            if self.bad in plan.starters:
                self.true_copy = None  # which is now an old one itself
            if plan.kind == "recover":
                [name] = plan.starters
                return self.start_alone(name, self.disks[name].end.term + UNHEARD_TERMS, True)
            if not self.elect(list(plan.starters)):
                self.seen["stuck"] += 1
                return self.lose_most_disks()
            if self.random.random() < 0.7:
                self.propose()
                return self.check()
            self.propose(is_cut_short=True)
            self.strike()

    def check_if_declared_lost(self, reports, lost):
        plan = decide({name: reports[name] for name in reports if name != lost}, self.size)
        if isinstance(plan, StartPlan) and plan.kind == "recover":
            self.seen["lost"] += 1
            assert self.acknowledged <= set(self.disks[next(iter(plan.starters))].log)

    def reports(self):
        return {name: disk.report(self.size) for name, disk in self.disks.items()}

    def elect(self, starters):
        """Any starter that a quorum of its own voters would vote for."""
        for name in self.random.sample(starters, len(starters)):
            own = self.disks[name]
            voters = own.log[-1].voters
            willing = [
                other
                for other in starters
                if self.disks[other].own_id in voters and self.disks[other].end <= own.end
            ]
            if name in willing and len(willing) > len(voters) // 2:
                term = max(self.disks[n].term for n in willing) + self.random.choice([1, 100])
                for other in willing:
                    self.set(other, term=term)
                self.leader, self.running = name, set(starters)
                self.check()
                return True
        return False

    def start_alone(self, name, term, holds_writes):
        own = self.disks[name]
        term = max(term, own.term)
        log = (*own.log, Entry(term, frozenset({own.own_id}), next(self.numbers)))
        self.set(name, log=log, term=term, committed=len(log), is_alone=True)
        self.leader, self.running, self.holds_writes = name, {name}, holds_writes
        self.check()

    def lose_most_disks(self):
        """And the operator recovers from the one that is left."""
        name = self.random.choice([name for name in self.names if self.disks[name].log] or ["a"])
        if not self.disks[name].log:
            self.disks[name] = self.past[name][1]
        others = [other for other in self.names if other != name]
        self.left_out = {other: [Copy(), self.disks[other]] for other in others}
        self.disks |= {other: Copy() for other in others}
        self.acknowledged, self.bad = set(), None
        assert decide(self.reports(), self.size, recover_from=name).kind == "recover"
        self.start_alone(name, next(self.numbers) * GENERATION_TERMS, False)

    def check(self):
        assert self.acknowledged <= set(self.disks[self.leader].log)

    def run(self, steps):
        for _ in range(steps):
            self.random.choice([self.write, self.rejoin, self.rejoin, self.restart])()
        return self.seen


@pytest.mark.parametrize("size", [3, 4, 5])
def test_no_plan_drops_a_record_without_a_mark_of_the_loss(size):
    seen = sum((World(size, seed).run(40) for seed in range(500)), Counter())
    assert min(seen["restart"], seen["recover"], seen["waits"], seen["lost"]) > 100
    assert not seen["stuck"]
