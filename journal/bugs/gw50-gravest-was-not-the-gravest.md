# GW50: an ended alarm's figures were wrongly called its gravest

**Found by** the model that tested the fixes to the console and the gateway.

**How it showed.** The console said "At its gravest ... damping 4.8%" of an alarm whose damping had fallen to 3.2%. The fix of CN19 added that claim.

**Cause.** It chooses among the logged stages, and a fall within one level is not logged.

**Fix.** The console says that the figures are those logged at that time, and that later ones may have been worse. The alarm's event has their course. Logging each new extreme was not taken, as each entry is also a post to the webhook.

**Test.** `test_gw50_*` in `tests/gateway/console/test_screens.py`.

**Cost.** The list of ended alarms does not give the worst figure itself.
