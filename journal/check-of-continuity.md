# The check of continuity

A model that wrote none of the code checked standbys, two centres, live settings and the other changes since [the check of the redesigns](check-of-the-redesigns.md), while they landed. Every run is listed.

**No run lost or altered an acknowledged record or sample, or gave one window two records.** In the rig, no pair had a gap in its samples. Two new bugs were fixed (CK3, CK6), two narrowed (CK4, CK5), and one is open (CK7).

## Runs of the promise rig

Each had 40 areas, seed 1 and four cores. "Shared" means that a second cluster ran on those cores, so its verdicts on time prove nothing.

| Plan | Commit | `overloaded` | Broken promises |
|---|---|---|---|
| `full` | 930d99e3 | | Stopped, as two machines never came back: [CK3](bugs/ck3-power-cut-after-a-copy.md) |
| `storm` | 04d565df | | Likewise, with five |
| `storm` | d6e376d2 | 0 of 229 | 27, 28, 57, 140 |
| `full` | f29b689a | 0 of 486 | 15, 20, 27, 28, 60, 140 |
| `chores` | f29b689a | 0 of 245 | 28 |
| `known` | f29b689a | 0 of 137 | 28, 60 |
| Adapted: `witness` and `pairs` | f4e79d54 | | Did not start, by a mistake in the adapted rig |
| Adapted: `witness`, shared | f4e79d54 | 8 of 276 | 17, 21, 24, 25, 28, 45, 57, 60, 140 |
| Adapted: `pairs`, shared | f4e79d54 | 1 of 323 | 28, 36, 45, 57, 60. The rig lacked its step for forging, so that was started by hand. |
| Adapted: `two` | d6e376d2 | 3 of 259 | 28, 45, 51, 57, 58, 59, 60, 140 |
| Adapted: `two-race`, shared | d6e376d2 | 2 of 119 | 17, 28, 57, 60, 140 |
| Adapted: `changes` | 3262aee9 | 0 of 206 | 28, 45, 57 |
| Adapted: `witness-flap` | f29b689a | 5 of 199 | 17, 28, 45, 57, 60, 140 |

No run has the fixes of CK5 and CK6.

### How the rig was adapted

The first six runs used it unchanged. For the others, a copy keeps samples for 1,200 s, syncs the first bundle, and has these plans. All but `changes` give each area a standby.

| Plan | Faults |
|---|---|
| `pairs` | Halves that are killed, paused, cut off, cut apart, emptied or restarted in turn. A process and a link that flap. A first half and a standby that store false frames. |
| `witness` | A centre's power cut, a centre cut off, the centres cut apart, and each centre back with empty disks |
| `witness-flap` | The centres cut off in turn with no time to catch up, a cut in one direction, and an emptied centre |
| `two` | With no witness: both centres promoted at once in a cut; a fenced promotion, after which the first starts behind a cut and asks too; a promotion with the other centre emptied |
| `two-race` | A cut just as the first centre votes again, and then its unaided promotion |
| `changes` | New limits, half-copied and truncated bundles, renewal and two new keys, during kills, a cut and a power cut |

A lost frame is now excused only if both halves were harmed. An area with a forging half is replayed from its honest half. A new rule checks each command's exit status, and it always held: promotions took 10 to 21 s, and each wrong one was refused.
Another lists unharmed areas that are silent. It fired with no standbys too, in 11 of 93 windows, so it shows slow areas and says little about pairs.

### The rules that failed

| Promise, rule | What the history shows |
|---|---|
| 57, 60: the webhook | [CK4](bugs/ck4-newest-change-comes-first.md), and in `full` [CK1](bugs/ck1-one-id-two-posts.md). A fix of CK1 posted an id that the log lacked, and was undone. |
| 51, 57, 58, 59 in `two` | [CK5](bugs/ck5-unrecorded-alarm-rises-again.md) |
| 57, `metric-zero` | CK6, now fixed. Just after new settings, `/metrics` counted no alarms while two were up. A gateway that had started on an empty ledger believed for ever that it knew them. |
| 28 | 1 to 8% of the answerable modes were missed, against a goal of 1%. In `known` it was 28%, largely from a stall and [CK7](bugs/ck7-a-gap-withholds-every-mode.md). |
| 27 | ES1. In all 21 stale figures of `full`, `describes_until` lies before the change. |
| 15, 20, 140 | 0.6.0 failed them too. In `full`, every wrong time came during a wrong clock. |
| 21, 24, 25: one `p4-bound` | A mode was published at 8.00 ± 2.6%, and is truly 8.08%. The reference withheld it, and its median was 5.26%. Recomputing it shows that the nine standbys do not matter, but the kind of fit does. The reference assumes fits made before the close, and an area that is late makes none. From whole windows, the honest median is 7.08%, which is within the bound. The run did not keep which fit each area made, so this is likely and not proved. |
| 45 | Always the window 5 s after one short circuit. The reference read 64 mHz, and the record 21, as both did in the next window. It comes with no fault too, and the last check saw it. |
| 17 | The rule takes any cut of a gateway for a cut from the whole ledger. These cuts were only from the other centre. |
| 36 | The copy asked one half for the pair's whole range, though that half had been down. The answer named the missing spans. |

**CK2.** The old run's log confirms that its windows were sealed early. An entry in `earlier_swings` then loses no swing, but promise 45 is about the window's own record. So the rule stays as it is, and TM24 stays open. The last `full` passed it.

## Other trials

| Trial | Commit | Result |
|---|---|---|
| Ten areas with standbys: a crash, a rolling restart and a site's loss, shared | f4e79d54 | No sample was lost. They missed 0, 6 and 2 windows, so the last two failed. |
| Those two, apart from the rig | 3262aee9 | No sample was lost, and no window missed. |
| `drill upgrade` from 0.6.0, shared | 3262aee9 | It broke P3, with delays of up to 17 s. |
| The same, on its own cores | f29b689a | It passed. One machine at a time lost no window, and all at once lost 2. |
| Seven areas, three with two concentrators. One concentrator is lost. Streams, areas and standbys are added and removed, among crashes. | 64b01624 | All 123,000 replayed instants were as sent, with no hole. Removing a pair's first machine cost 2.2 s. One window was missed, as a rig started on its cores. One audit of seven could not judge, just after that removal. |

No trial upgraded a cluster that has standbys, delayed the link between centres, or had over 40 areas. Only the runs above tried the new alarm judge.

Reading found one race, which its author fixed at the same time: a cut within a second of the first centre's return could have let both centres publish. `two-race` ran only on the fixed code.

## The changed tests

A script compared every test function of 1b087217 with its form at 3262aee9. No seed, workload or time limit of a fault test was eased.

**Two losses are put back, and pass.** The rewrite of the lossy leader's test had dropped the cases in which a member must not restart. Release 0.6.0 had no such test. The test of PC9 with no webhook was deleted, and nobody had listed that.

| Looser than before | Is the reason true? |
|---|---|
| ES91's case has another seed | Yes. The simulator changed. Both releases were run on the old and the new recording, and agree on each. |
| An ambient fall to 1% may read 3.5%, for 3% | It is a real loss, which its author lists. |
| A slow swing's warning may come 60 s later | Likewise. It is the price of fewer false warnings. |
| SO61 accepts the area that supplies most, and ES24 a narrow band, where they wanted nothing named | Each redefines the right answer. The arguments were not checked. |
| Liars' late reports confirm an alert, for an emergency | The confirmed size is an alert's, as it is on time. |
| Checksums that 0.5.0 left out are not mended | That code is gone. |
| A swing with no ledger is not logged | That is CK5. |

The drill's judging changed too. P4's reference now has the frames that the reporting half stored, with the same limits. P6 owes either half's report if both were late, and is unchanged with no standbys.
A silent pair fails only during a fault of its own machines, and the rig does show healthy areas that are silent. The new `no-hand-over` plant drops every late report. These were read, and not run.

In the manual, the webhook's order is weaker than promise 60 (CK4). With a witness, a record may be in one centre and the witness, and not in both centres. The README no longer says that P6 needs an area not to restart, though the page on notices does.
