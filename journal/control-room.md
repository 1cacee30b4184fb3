# Reaching the control room's other systems

## The problem

A trial as a reliability coordinator found that swingwatch could sit beside a monitor, but not replace one. Nothing reached an EMS.
An event's samples took one download for each area, and the tables had no currents, so nobody could find a source from them.
Tokens never expired, and downloads left no trace. Baselines held no flows, and no report covered a day.

## An event's package

A two-minute event, with its margins, is 190 s. At 400 areas that is 300 million numbers, three times over: frames, CSV and COMTRADE.

| Step, for each number in the CSV | Cost |
|---|---|
| Printing with Python's `%`, as before | 330 ns |
| Rounding, and printing with msgspec's JSON encoder (chosen) | 129 ns |
| Deflating at level 1 | 59 ns |

Even so, 40 areas take 13 s of processor time, so one process cannot do 400 in 30 s, and the gateway's own must not try. Up to 16 processes
with a low priority read the stores themselves. Python's `zipfile` cannot take a member that another process has compressed, so each area is a zip file inside the package.
When a reader left, the packer was first asked to end and tidy up. A test caught it hanging, with one of its workers still alive. It is now killed, and the gateway tidies up.

`analyze` reads the frames, and not the tables. They carry their signal map, their doubts and each stream's own rate. On a forced swing in 12 live areas,
it gave the same id, kind and source, and a peak of 63.47 mHz against 63.49.
| `bench package`, on two cores | Result |
|---|---|
| `--stored --areas 400`, two runs | 3,572 MB in 70 and 74 s, with 120 and 126 s of processor time. The stores shared those cores. |
| `--areas 20`, live, three runs | 171 MB in 8.0 to 8.9 s, with the report. The worst of 12 records meanwhile came after 0.17 s, against 0.20 s for the 85 before. Their median was 0.10 to 0.13 s, against 0.10 s. |

## DNP3 and IEC 60870-5-104

| Library | Licence | Use |
|---|---|---|
| py1815 0.3.0 | Apache-2.0, pure Python, no dependencies | The DNP3 outstation. Its session does no I/O and asks for the values at each request, so nothing old can be served. |
| dnp3py 0.6.0 | MIT | It installs, and was not tried further. It is the spare. |
| nfm-dnp3 1.0.1 | MIT | The tests' master. |
| hat-drivers 0.10.10 | Apache-2.0. Its dependencies are Apache-2.0, MIT or BSD. | The IEC 104 station. |
| c104 2.2.1 | GPL-3 | Only the tests' master. |

- Every release of hat-drivers asks for an older aiohttp than ours. Its IEC 104 does not use aiohttp, so `./run` overrides that. Plain `pip` installs aiohttp 3.13, which we allow.
- py1815 has no floating-point events, and masters of subset level 2 read none either. So every DNP3 value is in thousandths.
- The first 104 test read only zeros. The standard answers an interrogation without time stamps, and c104 drops a value whose type differs from its point's. Every point now follows once more, with its time.
- The first DNP3 test timed out, as nfm-dnp3 asks for link confirmations without resetting the link. That is its fault, and the test turns them off.
- A listed master that flooded the 104 port with test frames held up the gateway for 4.7 s, as the library answers all that it has read without a pause. With small buffers, the worst wait was 0.03 s. Such a flood still costs processor time.
- With the coordinators stopped, both masters had every point invalid 3.51 s after the first unrecorded window's end.
- The ambient points used to outlast an overdue window by up to 30 s. Now every point needs a current window.

## Sign-in and the security log

joserfc (BSD) checks the ID token. The browser keeps the PKCE verifier, from which the state and the nonce follow, so a gateway remembers nothing of a sign-in that is under way, and there are no cookies.

| A session could be | Why not, or why |
|---|---|
| The provider's ID token, sent with each request | It lasts minutes, so a dead provider would blank every screen. |
| A token that the gateway signs | It cannot be ended before it expires. |
| A refresh token that the gateway uses | It would notice a disabled account sooner, but is a secret on disk, and providers differ in what a refresh gives. |
| One more entry in a file of tokens (chosen) | It reuses the tokens' code, survives a restart, and can be revoked. |

An expired session is removed only after the provider has answered a probe. Until then it can read, but not acknowledge.
A provider that answers the probe while its own directory is down still ends sessions, so a wall that must never ask needs a viewer's token.

The tests sign in with Chromium through Debian's Glewlwyd 2.7.5, with PKCE required. A real provider gives no forged tokens, so a small mock gives eight kinds of wrong one.

A change of settings is logged by the command that makes it, since only that knows the person. Python's `SysLogHandler` has no timeout and hides failures, so each entry is sent on a socket of its own.

## Flows and availability

Both need the raw samples, which expire after a day.

| Source | Verdict |
|---|---|
| Each area counts its frames and means its MW, and the coordinator passes that on | It would be exact, but it adds to every area's messages, and a gateway that was down could not catch up. It was not built. |
| The report reads the day's samples when it is asked for | By the morning, the first hours of yesterday have expired. |
| A process beside the gateway looks at 2 s of the stores now and then (chosen) | One mechanism gives both, and catches up for most of a day. A look at an area of 30 PMUs takes 5 ms, so 400 areas would cost each gateway 0.7% of a core. |

Availability was first a byte for each PMU and period in SQLite, with a table that numbered the PMUs (commit b192109d). A compressed file of names and shares for each period
is larger, but needs no numbering that damage could shift, and the gateway never reads it.

## A model beside the measurement

Modes were first paired by frequency, with their shapes only to break ties. On two different models of WECC, that paired modes whose shapes had a likeness of 0.00 to 0.30,
and judged their damping. They must now reach 0.5. On the Kundur and NPCC ringdowns, each compared with itself, every mode is paired with a likeness of 1.

## Size

The first version added 2,222 lines of Python. The file for each period, one loop for IEC 104, one command for both downloads and one module for sign-in took that to about 2,000.
The console adds about 100 more. The aim of 1,200 was far off: little that existed could be deleted, as none of the six jobs had been done before.

## Open ends

- The package has not been timed on a live cluster of 400 areas. Its processor time suggests 10 to 15 s on 16 cores. Run `bench package` first.
- The flows were at first only in each gateway's `history.sqlite`. They are now [sealed in the stores](checkpoints.md#the-flows) too.
- Tokens and sessions at first expired by the machine's clock, so a wrong one signed everybody out (CK13). They now go by the cluster's time, and no session is deleted while that is in doubt.
- Availability is sampled. Samples that an area delivers after the look count as unavailable, and a period that is looked at while two stores are down stays unknown.
- An ambient reading may span an hour, but is plotted against ten minutes of flow.
- `analyze` on a package was compared with the cluster only for forced swings and ringdowns, with all areas. An ambient event needs more samples than a package has.
- The tables have each station's main voltage only. The console holds a package in the browser until it is whole, which was tried only with small ones.
- DNP3 sends nothing unasked, and all points are analog. Neither protocol has its secure variant, and syslog has no TLS.
- A session outlasts the disabling of its account, until it expires or is revoked. The provider must take the client's secret in the form, and put the groups in the ID token.
