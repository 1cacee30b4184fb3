# CN18: one forcing is filed as two events

**Found by** the model that tried the console as an operator would.

**How it showed.** In `forced`, a second confirmed event lies inside the forced one, from 88 s to 104 s. The tester saw it as poorly damped, and the test sees it as sustained.

**Cause.** After a short circuit, the tone's notices stray from 0.726 to 0.686 Hz, and the tracker begins another swing for them.

**Fix.** It is that of GW10: a swing keeps its certified frequency for 20 s, and stray notices go to it first. A forced event's frequency is now the certified one, and not that of its largest notice.

**Test.** `test_one_forcing_is_one_event` in `tests/events/test_scenarios.py`.

**Cost.** None was seen. Gateways work out their events again once.
