# WB4: a finished event forgets that its source was corroborated

**Found by** the model that tested the console in a browser.

**How it showed.** Other areas backed a source in 29 of 33 windows. Its finished event and the reports said that only its own measurements showed it, and the live banner flipped between the two.

**Cause.** `Totals._weigh` in `events/event.py` keeps the `Source` of the newest window that names the usual terminal.

**Fix.** A source is corroborated once three of its last nine namings were, which is what it takes to name a backed source. It stays so until another area takes over.

**Test.** `test_wb4_*` in `tests/events/test_one_event_each.py`.
