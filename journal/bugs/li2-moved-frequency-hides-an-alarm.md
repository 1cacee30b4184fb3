# LI2: liars hid an alarm by moving the swing's frequency

**Found by** the model that tested lying areas.

**How it showed.** Liars reported an honest area's swing a little to one side: under 0.075 Hz, in a shelved band, or to each side
in turn. No alarm rose. On running coordinators and gateways of 0.5.0, the first two hid both alerts that the same run without
lies raised.

**Cause.** The notice stood at a median that the liars held, and the honest area's claim was left out as covered by it.

**Fix.** A warning lists a claim for every swing that it tells, and nothing else tells one. Unconfirmed alarms go by those claims.
A confirmed notice has the level that more than f witnesses reach, each by the thresholds and shelving at its own frequency. That
also stops the same trick with a named band, and its reverse, which moved a harmless swing out of a band to confirm an alarm.

**Considered and rejected.** Keeping only the claims near a band's edge needs the coordinator to know what is shelved. Keeping
only each witness's frequency would judge a faint reading outside a band at the confirmed size.

**Test.** `tests/gateway/alarms/test_hidden.py`, and `test_alarm_live.py` on real nodes.

**Cost.** A warning lists every witness's claim, so the record of a swing that all areas warn of grows from 5.7 to 17 kB at 400
areas, and from 14 to 43 kB at 1,000. Listing its notices takes 2.8 ms in place of 1.4 at 400 areas, and 6.0 in place of 3.5 at
1,000. Judging it takes a gateway 12 ms in place of 3, and 42 in place of 6. These are processor times for one made-up sustained
swing, on a busy machine. Other records are unchanged. A late warning that the confirmed figures cover now needs a revision too.
