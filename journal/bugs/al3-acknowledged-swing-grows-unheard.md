# AL3: an acknowledged unconfirmed alarm grows unheard

**Found by** the model that tested the fixes to the alarms.

**How it showed.** One area's steady 25 mHz was acknowledged, and then grew to 400 mHz. No event was logged or posted.

**Cause.** An area was heard again only at a higher level, and an unconfirmed alarm is at most an alert. Growth and doubling were
rules for confirmed alarms alone.

**Fix.** The alarm escalates when an area's growth has lasted four windows, and is updated when its size doubles. `area_grew_at`
keeps the window of each area's last announced growth. A further growth needs a steady spell before it, and an acknowledgement or
two minutes, which bounds what liars can log. Areas that have stopped now leave an alarm in the change by which another joins it.
With that the decoys' test meets its limit of 336 changes again, which the fix of LI1 had raised to 341.

**Tried or considered.** One escalation for each area and alarm would not do: a tone is called growing as it sets in, which would
use that up.

**Test.** `tests/alarms/test_growth.py`. The test of the fullest book, in `test_alarm_attacks.py`, now fills every area's
figures, and checks that the snapshot is whole and has its 200 owed events.

**Cost.** Alarms have the new field `area_grew_at`. With it and `area_hz`, the fullest book did not fit an entry, so a snapshot
now packs the areas' figures apart, in `packed_area_figures`. That entry takes 495 kB of the 524 allowed. Release 0.5.0 ignores
the new part.
