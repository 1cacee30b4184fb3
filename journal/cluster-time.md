# Whose clock closes a window

## The problem

Safety needs no clock, but the deadline does. A coordinator whose clock is an hour fast would
record an hour of `missed_deadline` refusals for windows that have not happened, and records cannot
be taken back. An area with a wrong clock would put good samples in quarantine.

## What was weighed, on paper

| Source | Fails when |
|---|---|
| The median of three coordinators | One is down and another is wrong, which a restart makes likely: clocks are most often wrong just after one |
| The areas' sample times | Sensors' latency shifts it, and it is gone when the streams are |
| The areas' machine clocks | One machine holds most areas of a small deployment |
| **The median of all five votes** | Chosen. One machine holds at most two. |

Most votes, and at least two, must agree within 1 s before a coordinator believes any time. A lone
coordinator that has just started therefore writes nothing, and the gateways say `overdue`. Once
agreed, the time runs on the monotonic clock.

A process that wakes from a pause reads old messages, whose times are too early. Believing them
would let a late estimate pass as timely. So the offset is the highest of the recent ones.

Areas use their own clock while it is within 0.3 s ahead of what the coordinators say, since a told
time is late by the link's delay, and that would add to every window's delay.

## Evidence

The simulated network steps one coordinator's and one area's clock by 0.1 s to 11 days, either way,
as one of its eight single-machine faults. In 4,000 faults no window was refused or recorded early.

An area looks for a window's last frame 27 ms before the window's end, because that frame is stamped
1/30 s before it. This takes that much off every delay.

## The tests of wrong clocks

The rows of [the manual's table](../docs/architecture.md#time) are tested in `tests/protocol/test_clocks.py`, `tests/nodes/test_area_clock.py`, `tests/archive/store/test_wrong_clocks.py` and
`tests/gateway/test_wrong_clocks.py`, on one server and on several where that matters.

With no samples and no monotonic clock, a stop of over 30 s cannot be told from a time source that is ahead, which is why nothing is then recorded.
A pause shows on no clock, so an area looks at its streams' stamps every 0.4 s. Streams that died in the pause still look timely for 7 s, which is why the monitor stays blind for that long.
