# Trials that are not in the product

Each patch was made on the code shortly before this page. Delete it once it is applied or given up.

| Patch | What it does | Why it is not applied |
|---|---|---|
| [`fast-swing-odds.patch`](fast-swing-odds.patch) | Moves a swing above 5 Hz down to 4 Hz, where the network judges it. | It [misses half as many again](../swing-odds.md#above-5-hz) as the rule that it would replace. |
| [`swing-families.patch`](swing-families.patch) | Adds close slow modes, cascades, crowded ringdowns, loud poor modes and straying tones to the training of the swings' odds. | Its weights [are slower, with no fewer false alarms](../plain-rules-for-swings.md#new-weights) than the plain rules leave. |
| [`rough-harmonics.patch`](rough-harmonics.patch) | A young swing takes over the alert of any swing that may be its harmonic. | It [takes a second plant's alarm from it](../one-right-alarm.md#a-swing-that-stands-out-in-one-area). |
| [`late-beats.patch`](late-beats.patch) | Spares a late stream the search for a slow source's beat. | It [takes some slow sources for sound ones](../shorter-path.md#smaller-changes-each-by-itself). |
| [`shorter-path.patch`](shorter-path.patch) | Sends votes before swings, or detects on the draft. | It [gains nothing, or tells swings later](../shorter-path.md#why-each-lost). |
| [`study-leaps.patch`](study-leaps.patch) | A calm area of a study looks at one window in five. That saves a third of the time in a calm archive. | It [calls windows quiet that nothing looked at](../study.md#skipping-calm-spans), and still misses the goal. |

[`three-sites.patch`](three-sites.patch) is no trial. It has the scripts that [timed three sites on one machine](../who-waits-for-whom.md).

[`first-version-as-python`](first-version-as-python) is no trial. It lets [the comparison of releases](../../docs/releases.md) score the first version.
