# LG39: after a cut, keepers restarted an etcd that was only short of processor time

**Found by** the third model that tested the core, as a lead.

**How it showed.** On starved cores, keepers restarted etcd at least six times in 17 s after a cut had healed, twice just after it had won an election.

**Cause.** A keeper restarts an etcd that has no quorum 1 s after a cut has healed ([PC11](pc11-ledger-down-after-a-cut.md)). It left out time in which a disk was busy, but not time in which etcd waited for a processor.
On a starved machine an election takes several seconds and a restart about ten, and the restarted etcd was soon judged by the same second again.

**Fix.** A keeper already looks at the states of etcd's threads twenty times a second. It now also notes whether one runs or waits to, and tells the others. While that is so of any member, time counts a fifth.
It must count for something, as on a starved machine even an idle etcd mostly waits for its turn, and connections that are really stuck need the restart.

**Measured.** The cuts are those of `bench ledger_storm --kinds cut_all`, each 8 s long, with three members on one core. Thirty busy loops share that core from the cut's end. Other work used the core at times, so the figures are rough.

| Seconds until records were taken again | Connections recover | They never do (`--for-good`) |
|---|---|---|
| Before | 6.9, 24.4, 14.6, with 13 restarts | 20.9, 4.1, 16.1 |
| With no restarts at all, as in 0.5.0 | 6.7, 6.2, 7.2, 7.1, 5.7 | not run |
| **Now** | 7.4, 6.7, 6.4, 7.3, 8.3, with no restart | 23.1, 20.9, 20.7 |

With no busy loops, `bench ledger_storm --each 3 --kinds cut_all cut_between_survivors --longest-cut-s 9 --for-good --seed 3901` took records again 3.8 to 4.8 s after each of six cuts, on one core.

**Test.** `test_an_etcd_is_restarted_later_while_a_member_wants_the_processor` in `tests/ledger/test_healing.py`.

**Cost.** On a starved machine, a restart that is needed comes after up to five times the wait. A keeper's report has one more field, which 0.5.0 ignores.
