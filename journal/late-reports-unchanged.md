# Carrying late reports unchanged

**The problem.** An area summed up the reports that were too late for their own windows as one span and one peak, and a second rule judged that.
A fault during an alert then made an emergency (ZR1), and the gap between two brief reports counted as a swing (AL63). The windows' own records could also say `quiet`, with no hint of the later entry (PC7, TM24).

**The decision.** An entry has the area's claim for each of up to 15 windows. A gateway rebuilds each window's notice from the claims of that window, weighs it by the ordinary rules, and takes the level that the windows reach together.
The span and the peak are still written, for gateways of 0.8.0. P6 keeps its wording, and each view of a window points to the later record.

| Option | Result |
|---|---|
| Replay the windows through a whole copy of the judge | Not built. Liars choose 20 entries in each record, each with up to 45 windows to replay. |
| Rebuild the notices, and use the judge's rules for one window and for lasting | Chosen. It does not ask whether a late claim is a harmonic of another, as the judge does on time. |
| Carry the areas' reports as bytes | Their format is internal, and the ledger would keep it for ever. |
| List every late report in the next record, and revise only for refits | It would change P6. |
| Keep the pointers in a table of the gateway's database | A lookup would wait for a disk that hangs. They are in the tracker, so checkpoints carry them too. |

**Measured** with the generator of `tests/gateway/test_late_as_on_time.py`: four areas, one swing whose size steps at random, and delays of 2 s to an hour.
Seeds 0 to 199 and 1000 to 1299 were looked at while it was built, and 2000 to 2299 were new.

| In 300 new cases, equal to the prompt run | Cases |
|---|---|
| The highest level of a confirmed alarm, and of any alarm | 300 |
| The events' largest confirmed size | 300 |
| Their largest size on one area's word | 299 |

**What is left.** In about one case in a hundred, the late run has a larger figure. It counts a few lone windows into an event, where the prompt run lets them pass. The test allows that for the size on one area's word.
A swing that is told after its event has become final gets a second event. An entry with no windows, as an area of 0.8.0 sends during an upgrade, can still show ZR1.

**Wrong guesses.** Each area's entry at first counted the same windows again, which made events of swings that were too brief. And a late witness confirmed once more what its window had confirmed already.

**What it costs.** Nothing is added to a record that has no such entry. With 20 full entries from 40 liars, the judge takes 144 ms for a record, where it took 33 ms.
An area tells 15 windows at a time, so an hour's swing takes 120 records to tell, the gravest part first.
