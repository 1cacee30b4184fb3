# JS9: a lying half can add frames

**Fixed, as far as it can be known.** One half's word cannot be checked, so a replay names every span in which only one half had a stream or station, and takes the map from the settings unless both stored the same one ([the reasons](../replay-remarks.md)). An addition that the settings never listed still fails the replay, and raises no alarm. The tests are in `tests/archive/test_remarks.py`.

The rest of this file is as of release 0.8.0.

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** A lying half of a pair added frames under a new stream's or station's name. Replays gave them as the area's own, with no alarm.

**Cause.** `differing` compares only what both halves have. Honest halves have other streams, stations and maps too, from when one gets a new bundle until the other does, and a reader knew only the present settings.

**Fix, in part.** `init` now notes each stream and station that an area loses, and since when it has done so. A replay takes what only one half has for a difference, unless the area's settings list it or once did (`archive/additions.py`). In the first case, `replay` now exits with 1, and the API answers 503.
Samples from before the first such `init` are read as they were.

**Still open.** `halves_differ` does not rise for an addition, since a store that gets its bundle after one half would raise it falsely. A liar can still forge a listed or former stream or station that its partner lacks, or give a false map. That takes in any station of a stream that has been read both whole and in part.

**Tried.** Counting every station that only one half has as a difference failed the replays of honest halves, in `test_halves_that_get_a_new_bundle_*`, for as long as they are kept.

The stores were also made to look for additions, first always, and then only while both halves said that they had the store's own version of the settings. Each case ran on real stores, once for either half.

| Does `halves_differ` rise? | Always | At one version |
|---|---|---|
| A liar adds a stream. | Yes | Yes |
| It also names a newer version. | Yes | No |
| An honest half gets a new stream before the store has the bundle. | Yes | No |

So the first alarms during an ordinary change, and a liar avoids the second with one number, which costs a field in every `Put`. Neither was kept.

**Test.** `test_js9_*` and the next in `tests/archive/test_pairs.py`. The one in `tests/known/test_samples.py` shows the missing alarm.

**Cost.** `cluster.json` has two more keys. A gateway that lacks the bundle which adds a stream or station refuses the spans in which only one half had that, until it gets the bundle.
