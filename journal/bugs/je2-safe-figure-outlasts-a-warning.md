# JE2: a safe figure outlasted a ringdown's warning

**Found by** the model that read the journal for admitted flaws.

**How it showed.** A mode fell to -0.2%, and `/v1/modes` kept 6.5% as current through six windows that warned of it.

**Cause.** Only an ambient warning displaced a narrower figure, and only the newest record's withheld modes were known.

**Fix.** A gateway keeps the newest warning at each frequency. It stands against any older figure, and for 60 s against the ambient series, until a later window certifies the mode or puts its whole range over 5%.

**What failed.** Dropping the condition alone was not enough by the code: the old figure would return with the first window that did not name the mode.

**Test.** `test_je2_…` in `tests/gateway/test_modes.py`.

**Cost.** A healthy ringdown whose last word is a warning shows that range for up to a minute.
