# GW3: a shelved band silenced large swings

**Found by** the model that reviewed the gateway's code.

**How it showed.** No alarm rose for 200 MW once its damping was certified, nor for 80 mHz if a few areas said that 3 mHz of it
grew. With a large and a small mode in the band, an alarm rose and ended 2,801 times in a minute.

**Cause.** Shelving went by the size in the alarm's wording, which is that of the gravest kind. A mode has no MW.

**Fix.** `alarms/shelf.py` removes silenced findings before they are joined or worded. One large confirmed size in the last 30 s
spares everything that is confirmed of that swing. An area's claim goes by its own frequency and size, and a confirmed notice
rests on the witnesses that are not silenced. An alarm ends as shelved only when nothing holds it up, so it cannot rise again in
the same record.

**Test.** `tests/gateway/alarms/test_shelving.py`.

**Cost.** A report from just outside a band now counts, though the notice lies inside. A band must be wider than the areas'
scatter.
