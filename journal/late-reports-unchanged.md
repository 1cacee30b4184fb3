# Carrying late reports unchanged

The entries are as this page describes them. [Confirming late windows](late-windows.md) has replaced the way in which gateways read them.

**The problem.** An area summed up the reports that were too late for their own windows as one span and one peak, and a second rule judged that.
A fault during an alert then made an emergency (ZR1), and the gap between two brief reports counted as a swing (AL63). The windows' own records could also say `quiet`, with no hint of the later entry (PC7, TM24).

**The decision.** An entry has the area's claim for each of up to 15 windows. A gateway rebuilds each window's notice from the claims of that window, weighs it by the ordinary rules, and takes the level that the windows reach together.
The span and the peak are still written, for gateways of 0.8.0. P6 keeps its wording, and each view of a window points to the later record.

| Option | Result |
|---|---|
| Replay the windows through a whole copy of the judge | Not built. Liars choose 20 entries in each record, each with up to 45 windows to replay. |
| Rebuild the notices, and use the judge's rules for one window and for lasting | Chosen. |
| Carry the areas' reports as bytes | Their format is internal, and the ledger would keep it for ever. |
| List every late report in the next record, and revise only for refits | It would change P6. |
| Keep the pointers in a table of the gateway's database | A lookup would wait for a disk that hangs. They are in the tracker, so checkpoints carry them too. |

**Measured** with the generator of `tests/gateway/alarms/test_late_as_on_time.py`: four areas, one swing whose size steps at random, and delays of 2 s to an hour.
Seeds 0 to 199 and 1000 to 1299 were looked at while it was built, and 2000 to 2299 were new.

| In 300 new cases, equal to the prompt run | Cases |
|---|---|
| The highest level of a confirmed alarm, and of any alarm | 300 |
| The events' largest confirmed size | 300 |
| Their largest size on one area's word | 299 |

**What is left.** In about one case in a hundred, the late run has a larger figure. It counts a few lone windows into an event, where the prompt run lets them pass. The test allows that for the size on one area's word.
An entry with no windows, as an area of 0.8.0 sends during an upgrade, can still show ZR1, and its alarm says so.

## Three ways in which late still differed

| Difference | Cause | Fix, and what it leaves |
|---|---|---|
| A late harmonic had an alarm of its own. | Only the rules for one window and for lasting were applied. | Each claim is weighed beside its area's largest slower swing of that time, by the ordinary tests of a harmonic. Building whole windows for the judge's own function would have cost about 100 further weighings for each claim. A periodic load's large harmonics, which on time share one alarm, still get one each. |
| A liar could raise a confirmed "Earlier swing" again and again. | Only what was confirmed on time was remembered. So any entry beside an honest area's old windows confirmed them anew, and a slightly larger lie counted as more. | What is confirmed late is remembered too, with the honest area's windows, which no liar can push out. A finding raises an alarm only at a higher level or four times the size, and otherwise just holds one up. |
| A swing that was told after 11 minutes got a second event. | Its event was final, and had left the tracker. | The tracker keeps the last 20 confirmed events, and opens one again. It keeps its id and its start, so no stored row has to be deleted. An unconfirmed event that has become final still stays beside the confirmed one. |

A healthy ringdown is known by its fits, and a late report brings none. So its event can be smaller than on time, or be joined to the next: 4.3 mHz for 5.2 in one simulated run. It raises no alarm either way.

**Wrong guesses.** Each area's entry at first counted the same windows again, which made events of swings that were too brief. And a late witness confirmed once more what its window had confirmed already.

**What it costs.** Nothing is added to a record that has no such entry. With 20 full entries from 40 liars, the judge took 96 to 177 ms for a record, by how the entries overlap. It now takes 81 to 105 ms, where 0.8.0 takes 31 to 50 ms for entries with no windows (medians of 40 records, on a busy machine).
The gain came from working the settings through once for a record, and from building one area's notice directly. What is left is spread evenly, as each entry has 45 windows weighed.
An area tells 15 windows at a time, so an hour's swing takes 120 records to tell, the gravest part first.
