# A smaller gateway, by fewer mechanisms

The gateway, the tracker and `analyze` had 12,030 lines. The aim was 1,500 fewer, with every documented behaviour and stored
format kept. **About 430 went, so the aim was missed.** That count includes the fixes of the same release, which added about 80.

Each change to the alarms or the tracker was checked by replaying 462 recorded runs, which include mains recordings and the
searching adversary's trials. Their 4,301 alarm changes and events stayed the same, byte for byte.

## What went

| Before | Now | Lines, roughly |
|---|---|---|
| Each handler parsed its parameters by hand, and a table described them again for OpenAPI | A handler's signature is its declaration. msgspec checks a request against it, and gives the schemas. | 230 |
| Three loops paged through the highest versions of a span, and three followed the ledger | `Feed.standing`, and `Feed.pages`. As generators, they let each caller do its own work between pages, which had been the reason for keeping them apart. | 40 |
| The feed indexed its 256 recent records by window, and kept late windows in a class of their own | It scans them. | 30 |
| A counter of replaced database files, a class that cached tokens, and the gateway's own timeouts for the ledger | The connection's identity, `lru_cache`, and the ledger client's timeout | 45 |
| Types that repeated a record's mode (`TrendPoint`, `TrendLine`, `WindowReading`), a finding (`Grade`), or the same fields for stations and for lines | The record's own `Mode`, one `Finding`, and one `Traces` | 110 |
| Three tests for "the same swing, or both a split" | `same_place` | 5 |

The price is that a bad parameter is now explained in msgspec's words, such as "Expected `int` <= 500 - at `$.limit`".

## What did not pay

| Idea | Why not |
|---|---|
| Take mode numbers from the tracker, and delete `identity.py` | They follow different things. A swing ends 20 s after it was last seen, and each gateway follows it alone. A mode's number lasts for months, gateways agree on it through the alarm log, and it is stored there. |
| Digest the baselines in the same pass as the events | It saves about 60 lines, and one reading of the last month. But the events are worked out from the ledger's first record, so after a lost disk a year-old ledger would give today's baselines hours later, where it now takes seconds. |
| Run one tracker for both the alarms and the index of events | A gateway with an empty disk would raise no alarm until it had read the whole ledger. |
| Judge an area's own claims by the same code as confirmed swings | They differ in each step: the time that they are held, how they are counted, room, and what silence means. Each difference is part of the argument for P6. It was weighed on paper only. |
| Put the events that are not final into a table, so that one query finds all | It was written, and was longer than the filter that it replaced. |
| Take the baselines' last minutes from the hour of trends | Stored periods would then need the trend's rows too. |

The console has 2,650 lines, and we found nothing in it to merge. What remains is features. The largest that nothing else needs are the
event reports (640 lines) and the baselines (530, with their view).
