# NJ26: a swing in a second voltage gets no notice

**Found by** a model that checked the design of [what is stated or assumed](../stated-or-assumed.md#a-stations-second-voltages).

**How it showed.** A station's second bus swings and its first is calm. The station is named as unwatched, but there is no notice.

**Cause.** Each station has one watched voltage.

**Open.** No fix has been tried. The second voltage could be watched while it moves more than the first.

**Tests.** `tests/known/test_stream_inputs.py`.
