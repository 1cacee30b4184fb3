# An alarm ends or eases only on evidence

**The problem.** In 0.7.0, confirmed and unconfirmed alarms each had their own rule for ending, and easing had none. A gap, a lost sensor or a silent region took an alarm's grounds away, and that passed for recovery (UW1, LY2).

**What a gap looks like.** Steady tones were put through `analyze` with a gap of 45 s in all samples.

| Tone | In the gap | After it |
|---|---|---|
| 0.72 Hz | The areas are silent after 16 s. | It is `oscillating` for four windows. |
| 9 Hz | They are silent after 10 s. | It is `sustained` at once. |
| 1.5 Hz, in voltage | They are silent after 16 s. | It is `oscillating` for one window. |
| 0.12 Hz | They are never silent, but are in `unwatched_areas`. The size fades to nothing. | It has half its size again after about two cycles. |
| 0.05 Hz | The same, down to 4% of its size. | The same. |

So `silent` alone does not say who can see a swing, and an area needs some cycles before its figures count again.

**The rule** is in `alarms/absence.py`. A witness is lost if it watches less than when it last reported the swing, or did so within the last three cycles. It is compared with itself, because a real fleet always has areas with a dead PMU. An area that has gone on reporting the swing for 20 s without a sensor did not need that sensor. A record does not say which sensors an area lacks, so an area that always lacks some is lost only once it is silent or in `except_areas`.

**Options that were weighed, and not built.**

- Stopping the hold of 30 s during a gap is simpler. But every alarm would clear 24 s later after one, against the manual's three windows.
- Letting any `oscillating` notice hold an alarm up would keep it for a mode's ambient swing. It must have half the alarm's size or half the noticeable size, and no good damping beside it.
- Leaving an unconfirmed alarm for every silent witness would follow each grid-wide swing in which one link failed.

**The work for each record.** The walk back through the windows is made only for an alarm that is about to end or ease, and only while some area is impaired. With 400 areas, and 32 alarms whose areas had been lost for 27 minutes, a record took 29 ms of processor time if they were silent (19 ms in 0.7.0), and 46 ms if they lacked sensors. Those are single runs on a busy machine.
