# CN5: an open panel keeps its old figures, and hides NOT LIVE

**Found by** the model that tried the console as an operator would.

**How it shows.** "What to do" keeps the damping that it had when it was opened, although the alarm has become an emergency. If the gateway stops, the panel hides the words NOT LIVE.

**Cause.** `advise` in `panels/alarm-banner.js` fills the panel once. It is a modal dialog, which a browser draws above the cover.

**Fix.** The panel keeps only its alarm's id, and is drawn again with every answer. It says when the alarm has ended or is no longer listed. It is not modal any more, so the cover lies above it even if the scripts hang. The token dialog must stay modal, since a gateway that needs a token is not live until it has one, so it has moved clear of the cover's words. The message of a failed action is now above the cover.

**Test.** `test_cn5_*` in `tests/gateway/console/test_screens.py`.

**Cost.** The page behind the panel can be clicked.
