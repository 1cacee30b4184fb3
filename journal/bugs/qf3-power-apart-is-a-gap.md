# QF3: a study calls a line in a file of its own unwatched

**Found by** a model that compared studies with single runs.

**How it showed.** With frequencies in one file and a line's MW in another, a study said of its whole span that some sensors had no usable samples in that area. The line was watched: its swing raised an emergency, which cleared on time. A real outage of a sensor there would not stand out.

**Cause.** A meter with no frequency has an empty row among its area's frequencies. If the area has any frequency, the records count that row in `unwatched_sensors`, as they did in b56f6088. Since [NU4](nu4-blank-station-is-no-gap.md), a study lists such spells as gaps.

**Fix.** A recording's readings now name the rows that no file gives a frequency, and the monitor leaves those out of its count. Such a row still counts while its line or its voltage has no values. So does a station whose frequency is in another file.

**Tests.** `tests/study/test_power_apart.py`.
