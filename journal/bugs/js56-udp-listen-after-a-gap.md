# JS56: a `udp-listen` stream is unwatched after a gap

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** After a gap of over 5 s, a `udp-listen` stream is unwatched until its next configuration. A second, separately listed concentrator that never sent raises no alarm.

**Cause.** A gap may hide a change of layout, and such a device cannot be asked. The alarm went by the share of sensors that were lost, and those of a stream that never sent are not known.

**Fix, in part.** `stream_lost` also rises if a third of an area's streams are dead and their sensors unknown. An area with 32 streams or more lists only its worst, so it still goes by sensors alone.

**Tried, and not kept.** After a gap of under 55 s with no change bit, frames that fit the last layout were read. An unchanged device had all 1,200 of its next frames read, in place of none. But so had one that came back from a gap of 19 s with two phasors swapped, and its 133 kV read as 1 kV. A device may restart for just such a change, so the wait for a configuration stays open.

**Tests.** `test_js56_` in `tests/gateway/alarms/test_statuses.py`, and in `tests/known/test_inputs.py` for what is open.
