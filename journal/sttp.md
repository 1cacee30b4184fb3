# Why there is no STTP input

## The problem

Some utilities move phasors by IEEE 2664 (STTP), and an area reads only C37.118. The plan was to subscribe through `sttpapi`, and to turn its measurements into the frames that an area already stores.
The condition was that the library can carry an area of 1,000 PMUs, and reconnect soundly.

## What was measured

`bench/sttp_library.py` runs `sttpapi` 0.7.6 on Python 3.11 against its own publisher, on loopback in a network namespace. These are single runs, on two busy cores of an AMD EPYC virtual machine.
The cost is the subscriber's processor time, with a receiver that only counts the values. Each PMU has six values at 30 frames a second.

| Question | Result |
|---|---|
| Does it have a publisher? | Yes. It listens on every address, and cannot be told otherwise. |
| Cost with its default compression | 14.9 µs a value at 50 PMUs, and 14.7 µs at 1,000 |
| So 1,000 such PMUs need | 2.6 cores. It is pure Python, so one process has one core, and falls behind beyond about 380 PMUs. |
| And 1,000 PMUs of 12 phasors at 60 frames a second | 23 cores, or 43 PMUs to a process. This is worked out from the cost of a value. |
| Without compression | No value arrived from its own publisher in 60 s, at either size. The cause was not looked for. |
| The publisher is killed, and started after 1, 1 and 10 s | Values came again 2.0, 2.1 and 5.0 s after its start. |
| The publisher is paused | After 30 s the subscriber still said that it was connected. An area would need its own timer. |

## The decision

It is left out. It reconnects well enough, but is too slow by 2.6 times for the smallest PMUs, before any value has been put into a frame.

| Other option | Why not |
|---|---|
| Offer it for small areas | An area that grew past the limit would fall ever further behind. Sites with STTP usually have one large publisher. |
| Split the filter over several processes | The real fleet's largest area would take 23 cores for its input alone. |
| Decode STTP's compression in C | That is a protocol of our own to keep, with no independent publisher here to test it against. |

A site with STTP can have its concentrator give C37.118 as well. Look again if the library gets a compiled decoder: it needs under 0.5 µs a value.
