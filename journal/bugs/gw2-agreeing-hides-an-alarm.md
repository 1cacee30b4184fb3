# GW2: a swing that was confirmed briefly or late raised no alarm

**Found by** the model that reviewed the gateway's code.

**How it showed.** One area's swing of 80 mHz in eight windows raised an alert, but not if liars confirmed its last four. A swing
that over f areas handed over more than 30 s late raised nothing, with no liar at all.

**Cause.** A claim was dropped for a confirmed alarm that was only about to rise. Confirmed swings were looked for only in the 30
s before the newest window.

**Fix.** Only an alarm that is up stands for a claim, and an area's claims are counted in every window
([LI2](li2-moved-frequency-hides-an-alarm.md)). What a revision adds is judged in each span of 30 s that holds its window, and
raises only a level that those windows had not reached without it. The book remembers the last ten cleared alarms, so that late
witnesses of a swing that was told raise no second alarm.

The same mistake was in two more places. An advisory at a harmonic was dropped for an emergency that might never rise. And claims
beyond a record's 100 changes were forgotten, so liars could push out the window that completed a short swing's count.

**Test.** `tests/gateway/alarms/test_hidden.py`.

**Cost.** A swing that a few areas see first now more often rises as `unconfirmed`, and escalates a window later under the same
id. In `bench alarms --areas 40 --grids 3 --minutes 4 --seed 700 --scenario forced`, that happened on all three grids. The
confirmed alarms came at the same times as before.
