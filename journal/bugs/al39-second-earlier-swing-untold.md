# AL39: of two earlier swings at one frequency, only one reached an alarm

**Found by** a model that tested the core on running clusters. It showed once there, and was then reproduced in a test of the rules.

**How it showed.** An area was cut off for 880 s and swung twice at 2.17 Hz. The records listed both swings, but the alarm gave only one's time. In another run, an alarm said "up to 24.2 mHz" for a span that held 32.1 mHz.

**Cause.** An entry counted as told if its area had an alarm at that frequency and level, whatever its time. An alarm took its span from all such entries, and its size from one.

**Fix.** A swing that lies more than 20 s outside the alarm's span widens the span and escalates the alarm. Each area can cause that once in two minutes, and its entries are kept for that long. The size is the largest of the entries.

**Test.** `test_al39_*` in `tests/gateway/alarms/test_earlier.py`. The 17-minute run was not repeated.

**Cost.** A liar can cause one more escalation in two minutes for each of its alarms. An area's third swing can wait two minutes. The span includes the calm between the swings.
