# A check of the gateway's crowds

A model that wrote none of it read the gateway's changes since 0630d9b7, and tried to break them. Those are [catching up together](stream-to-clients.md#a-crowd-that-resumes) and the survey of several areas at once. It found no bug that they caused, one older bug ([QH1](bugs/qh1-current-label-behind-a-backlog.md)), and three tests that had become looser.

## The changed tests

| Test | Verdict |
|---|---|
| `test_rg2_one_turn…` | **It could not fail, and is mended.** It passed with a limit of 1,000 clients a turn, because its clients left the queue for the ledger's pages four at a time. They now start together, and a limit of five fails. The old limit of one was the design's number, and no promise. Four slices of 1 ms are small beside the 0.5 s between `overdue` and the deadline. |
| `test_a_client_that_does_not_read…` | **It was looser, and is mended.** It stopped publishing as soon as the client fell behind. Ten more records of 80 kB must now reach the other client, while under 256 KiB wait for the stalled one. The old demand, a drop within 200 records, cannot stay: nothing piles up any more, so the drop comes by time. |
| `test_stalled_readers_share_one_bound` | **It was looser, and is mended.** It checked only `announce`, which a healthy cluster never calls. It now checks the heartbeat too, and that a new record adds nothing to a full buffer. A new test checks the 256 KiB. The shared bound rose from 16 to 128 MiB, which no page had promised. |
| `test_qe2_a_worker…` | As strict. A real node gets a new key only with new settings, as the test now does. It fails if the worker does not reload its certificates. |
| `test_xs16…` | As strict. It fails if the write limit is set after catching up again. |
| `test_late.py` | As strict. Only a call's arguments changed. |

One meaning has changed. A client that reads more slowly than records come used to be dropped at 256 KiB. It now stays, falls further behind, and gets `overdue` and `late`.

## On the real system

The cluster was `swingwatch up` with 16 areas and TLS. The checker's clients mixed gzip, brief and HTTP/1.0, and a fifth of them kept resuming from earlier records. It checked order, bytes, `brief_of`, labels and each window's first word. Each trial ran once, except the slow link.

| Trial | Result |
|---|---|
| 400 clients connect at once | No gap, repeat or wrong form. The oldest `record` was 3.85 s old, and the latest `overdue` 3.53 s. |
| 600 clients, whose gateway is paused for 25 s and later killed | The same, with `record` at up to 3.92 s. The words for ten windows came late, as the pause demands. |
| A token is revoked under 24 streams | They got nothing after that, and then 401. A neighbour's token was refused the stream. |
| 1,500 readers stall | The gateway grew from 166 to 310 MB, and all were dropped within 35 s of the last one's start. 24 other clients had every word in time. |
| A link of 100 kbit/s | [QH1](bugs/qh1-current-label-behind-a-backlog.md), here and at 0630d9b7. |
| The survey of two periods, on copies of one cluster's data | The files of availability and terminals had the same bytes as at 0630d9b7, and a path had the same flows. |
| `restore` with both `ledger-format-1` files damaged | It gave the 97 sealed records of 162, byte for byte, and exited with 1. The next record had `gap_after`, lost ids got 409, and `audit` passed. |

## Leads that were not tried

- The survey now waits until a period has settled. With a `retention_s` under about 800, its samples can be gone by then, so it has no flows unless someone asks in time.
- On a large grid, `unread` in `/v1/flows` can be about 20 minutes old, where it was 10, if the request's own survey is slow.
- `swingwatch_dropped_subscribers` also counts a client that leaves by itself while it is behind.
- No trial had 1,000 areas' records, a backlog of over 1,024 records, or `swingwatch watch` as the client.
