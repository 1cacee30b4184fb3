# JE15: with under ten areas, one faulty PMU raises a confirmed emergency

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** One PMU of nine areas oscillated by 30 mHz, and raised a confirmed emergency within 18 s, on 3 of 3 grids.

**Cause.** The default hostile budget is then 0, so one witness confirms. A PMU that oscillates gives the same samples as a plant that does.

**Tried.** A default budget of 1 from four areas on, so that a swing needs two witnesses. On 9 grids of nine areas, the emergencies fell from 9 to none, and each grid kept an alarm.
Ringdowns that all areas see had as many figures: 212 for 187 with nine areas, and 187 for 193 with four.

**It stays open.** Those same 9 recordings are also those of a plant that swings by 30 mHz behind one PMU, and it lost its emergency in all of them. The samples are the same, so no rule can keep one emergency and drop the other, and a missed one is worse.
A budget of 0 says that every area is trusted. An operator who prefers the other side of the trade sets `hostile_budget = 1`, or `--max-hostile 1`.

**Test.** `test_je15_` in `tests/known/test_swings.py`.
