# The check of the speed work

A model that wrote none of the code checked the changes since 5d890c66 while they landed: the packing, the locker, relays and turns, the kernels, checkpoints and the control room's interfaces. Every run is listed.

**No run of a cluster lost or altered an acknowledged record or sample, or broke P4.** Reading found three bugs, and a test confirmed each.

| Bug | What it did | State |
|---|---|---|
| [CK12](bugs/sb1-a-lying-half-and-held-samples.md) | Where two holds met, a lying half could still cost the other its held samples. | Fixed |
| CK13 | A gateway whose machine's clock was ahead deleted every session, and let nobody sign in. | Fixed |
| [CK14](bugs/ck14-liars-out-of-turn.md) | With turns, too many proven liars are refused a few windows late. | Open |

## Runs of the promise rig

The rig was unchanged, but for `pairs`, which is [the adapted copy](check-of-continuity.md#how-the-rig-was-adapted) with standbys. Each run had seed 1.
The first two shared five cores with each other and with the other trials. That was a mistake: it starved them, so their verdicts on time prove nothing.

| Plan | Areas | Commit | `overloaded` | Broken promises |
|---|---|---|---|---|
| `full`, starved | 40 | 8e7e7f7f | 6 of 561 | 15, 20, 21, 27, 28, 40, 57, 58, 60, 61, 140 |
| `pairs`, starved | 40 | 8e7e7f7f | 0 of 405 | 28, 36, 45, 57, 60, 66 |
| `calm`, with turns | 130 | cf78bef5 | 0 of 110 | None |
| `full`, alone on five cores | 40 | cc85d065 | 0 of 477 | 15, 20, 27, 28, 60, 140, as in the last check |

The last run broke these rules. One of its 1,601 modes misled, which is within the limit, and none was over 0.57 point from the honest-only estimate.

| Promise | What the history shows |
|---|---|
| 15, 20 | Every wrong time came while a machine's clock was wrong. |
| 27 | ES1. All 21 figures came within 7 s of a change, and their `describes_until` lies before it. Five followed a fall, and the rest a recovery. |
| 28 | It missed 6 of 239 answerable modes, where the last check missed 10 of 244. The goal is 1%. |
| 60 | CK1, once, as a gateway came back with an old disk. |
| 140 | Five streams were opened while the gateway was cut off or the ledger had no quorum. The gateway then begins the stream, and checks the position later. |

The two starved runs also broke these.

| Promise, rule | What the history shows |
|---|---|
| 66, `crash` | An area crashed on its stream's first few samples. Its author found that too, and 0709863f fixes it. |
| 21 | A ledger member was still copying after one fault when another's disk was filled, so no quorum was left. The rule counts only the second fault. |
| 40 | A starved machine took 32 s to start its supervisor. Its areas got no frames meanwhile. |
| 57, `alarm-lost` | In `full`, the unrecorded alarms of that outage ([CK5](bugs/ck5-unrecorded-alarm-rises-again.md)). In `pairs`, [CK4](bugs/ck4-newest-change-comes-first.md), which also broke 60. |
| 57, `alarm-hidden` | Twice a gateway that had been cut off lacked a new alarm. It says so by `current`, which the rig does not record. Once a gateway saw an alarm's end before the other did. |
| 58, 60 and 61 in `full` | Another form of [CK1](bugs/ck1-one-id-two-posts.md). A gateway got an old disk during an outage, and raised `no_records` under a reserved id that had since been used and acknowledged. It took a new id about 11 s later, once it had read the log. A receiver that drops repeats would miss that first post. |
| 36 | As before, the copy asks one half for the pair's range. That half was down, or was resting and had not shipped yet. |
| 45 | As before, 64 mHz against 21 in one window after a short circuit. |

In `pairs`, an unharmed pair was silent in 9 of 321 windows, which a starved run cannot tell from CK8. One forged span replayed with no complaint, since the honest half had been down throughout it.
No run had two centres or changed the settings, so the fixes of CK5 and CK6 still have not met the plans that found them.

## Other trials

| Trial | Result |
|---|---|
| Ten areas with real PMUs' frames: a paused and a killed relay, four kills of one area, frames 1 and 3 s late, two emptied stores and a crashed machine. Starved, on 8e7e7f7f | Most windows were missed, and the trial was stopped during its audits. The acknowledged ranges that were looked at replayed whole, byte for byte. |
| The same on cf78bef5, with one machine's relays spoiling, swapping and replaying replies | No window was missed, no mode was wrong, and no area was excluded. All 48,115 acknowledged frames of four areas were as sent. A kill cost 0.1 to 0.2 s of frames, and all 18 audits passed. |
| Those lying relays alone | They lied three times in 35 s, and no record took over 0.43 s. |
| `drill upgrade` from 0.6.0, on shared cores | It failed, as one window had no word in time (P3). That was before the first machine was upgraded, while two other clusters started on its cores. P1, P2, P4 and P5 held, with 918 replays. |
| The packing: 168,000 tables with NaN, infinities, subnormals and wrapping words, each then damaged. A fifth ran under AddressSanitizer. | All came back whole, and no damage crashed the reader. |
| 52 other kernels under AddressSanitizer, each with 750 calls of odd sizes, values and indices | None left its arrays. `try_modes` runs very long for a huge power, which is a number of its caller's own. |
| 6,109 pairs of windows with gaps, held values and rounding, through an area's monitor, after 0709863f | No crash, and no malformed report |
| Turns: 400 areas on 13 new grids, with all 40 liars in the turn | No mode moved over 0.54 point from the honest-only result. With every area asked, that was 0.51, but under 0.25 on most grids. |
| 1,500 ambient solves, with 8 of 40 votes and their outlooks hostile | No mode moved over 0.90 point, and there was no warning, confirmed notice or NaN. |
| 400 connections with odd requests to each of the DNP3 and IEC 104 listeners | Both kept serving. Their libraries log a line for each bad request. |

Checkpoints, the brief stream, the event's package and the ringdown's new rules were only read. So was sign-in, but for CK13's test.

## The changed tests

A script compared every test function of 5d890c66 with its form at 8965775e. No seed or time limit of a fault test was eased, and each test of a fixed bug was kept.

| Looser than before | Finding |
|---|---|
| `test_owed.py` cuts both ways, where it drew the direction | Its quick tests also pass with a cut outwards alone. |
| An ambient fall may take 400 s to warn, for 280 | Both falls still warn within 280 s, so that limit is put back. |
| A steady ambient mode may be withheld as `changing` | It is a real loss, which its author lists. |
| A harmonic that a fault rings need not be `forced` | Likewise. The rule and three of its tests are gone. |
| A tone that starts just after a fault is `forced` two windows later | Likewise. It is the price of not calling a growing mode forced. That rule came after the last run. |
| After a gap, a tone at 1.5 Hz need not withhold a mode at 0.6 Hz | That was CK7. |
| Areas that are always slow are silent only with two waits switched off | The product now waits for them, and a second case tests that. |
| A standby rests only if it is as slow as its area | The other case was a cause of CK8, and has its own test. |

[The new rule for drift](wakes.md#what-went-wrong-and-what-was-rejected) is weaker for P7, and no test shows it. By its author's figures, a drifting clock behind 2 ms of jitter gives a confirmed false island in 3 of 20 runs.
