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

`analyze` reads the frames, and not the tables. They carry their signal map, their doubts and each stream's own rate. On a forced swing in 12 live areas,
it gave the same id, kind and source, and a peak of 63.47 mHz against 63.49. Of the 13 other events that began after the package's first 50 s
and that the cluster had listed by then, 12 had the same id and all had the same peak.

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
