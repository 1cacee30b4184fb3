# SI9: coordinators that keep restarting hide the alarm for an area with no frames

**It is open.** It breaks promise 132. The records still list the area as `silent`, and more than f such areas raise `unseen`.

**Found by** seed 199439996 of [the simulation](../simulation.md), on commit 6d85bb8a. The leader was restarted every few seconds, while one area of five had no frames for two minutes.

**Cause.** A coordinator takes an area for starting in the first 20 s of each new link, unless it reports. `stream_lost` is not raised for an area that is starting, so each restart renews that wait.

**Not tried.** The area could say how long it has run. That adds a field to a message.

**Test.** `test_a_dark_area_gets_its_alarm` in `tests/simulation/test_seeds.py`.
