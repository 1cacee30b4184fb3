# CN16: small faults of the console and the terminal

**Found by** the model that tried the console as an operator would.

**How it shows.** `#events/123` shows a regular expression as its error, and the Overview never says that a band is shelved. The tests show these two.

The tester also saw these (with CN21), which have no test:

- A mode on a band's edge has two names in Baselines and its export.
- Shelving a large swing gives no sign that it will still alarm.
- The terminal prints an escalation as "updated".
- "Since" starts again when an excluded area is let in for one window.
- History gives a forcing 2.8 mHz where its notice has 60, and the named line changed 8 times in 73 s.
- A lack of processor time hides the name of a bad sensor.
- An export that ends in the future is named for a span that it does not hold, and a click on Export is lost after a bad time.
- Text overlaps at 1366 by 650, and Events is too wide at 768.

**Open.** No fix has been tried.

**Test.** `test_cn16_*` in `tests/known/test_console_screens.py`, which is expected to fail.
