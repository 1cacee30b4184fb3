# CT17: playback changes a low rate

**Found by** the tester of streams and recordings, a model.

**How it showed.** `up --play` streams a file of under 30 rows a second at 30, so one fast swing can become two smaller ones.

**Cause.** `Recording.rate` is at least 30.

**Fix.** An area is played at the rate of its fastest source, however low. The round-trip test showed the same image where a slower station is played beside a faster one. Its rate is now raised with a filter five times as long.

**Tests.** `test_ct16_ct17_` in `tests/phasor/test_round_trip.py`.

**Cost.** A frame of such a stream may leave up to 1/30 s late. Beside a faster station, swings were tested only up to 0.38 of the slower rate.
