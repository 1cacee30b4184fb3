# JE3: a ringing mode whose damping fell alarmed late, or never

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** Modes that fell to between -1 and 3% in mid-swing alarmed after 11 to 32 s, although their records warned within a few.

**Cause.** A window that holds the fall fits no one damping. The mode is withheld as `model_fails`, with a range from 0 to about 10%, and alarms went by a range's top.

**Fix.** Four such windows of a noticeable swing raise an alert. That reason needs the doubt of more than f witnesses, so liars alone cannot give it. An emergency still needs a measured damping.

**Measured** on 12 honest areas, with falls drawn as `bench falls` draws them and watched for 40 s. Each grid was also run without its fall. The table has 207 falls and 206 healthy runs (seeds 47 to 141 and 1000 to 1111). In 140 of the falls, the mode still swung by 5 mHz after 10 s.

| Rule | Of those 140, no alarm in 20 s | Median delay | Of the 67 fainter, alarmed | Healthy ringdowns with a confirmed alarm |
|---|---|---|---|---|
| 0.7.0 | 58 | 19.0 s | 5 | 2 |
| Four windows, or three if large | 1 | 8.1 s | 26 | 3 |
| The same, but only without `falling_from_pct` | 56 | 18.9 s | 5 | 2 |
| **Four windows** | 4 | 11.6 s | 25 | 2 |

The second row was chosen on seeds 0 to 46. The last was preferred after seeing this table, since healthy ringdowns should raise nothing, so its count of false alarms is not an independent one. The two that all rows share are certified readings of 5.0%, of other modes.
Three windows at any noticeable size gave 5 false alerts on the first 141 grids. With the second row's rule, `bench alarms --scenario default --minutes 5 --areas 10` raised nothing on seeds 5000 to 5017.

[VA2](va2-healthy-ringdown-is-taken-for-fall.md) later changed which size counts, and has the present figures.

**What remains.** Four of the 140 are still late, and two of those get no confirmed alarm. A fall in a swing that is no longer noticeable mostly raises nothing, since load noise looks the same. Liars can delay this alert, as they can any that rests on a damping (JE8).

**Tests.** `test_je3_*` in `tests/alarms/test_falling.py`. A test there required no alarm when all areas see a fall from 5.2%, which is this bug. It now requires none when only the liars claim one.

**Cost.** The alert comes before any low damping is measured, so its range is wide.
